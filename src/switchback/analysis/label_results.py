"""From an experiment's seals to the breakdown of each of its labels."""

import dataclasses
from collections.abc import Collection

import numpy as np
from msgspec.structs import replace

from switchback.analysis.estimates.by_label import ByValue, breakdown
from switchback.analysis.estimates.ratios import ratio_series
from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import Flags, Series, Table
from switchback.analysis.report import Breakdown
from switchback.analysis.results import kept_blocks, read_run
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import OTHER_VALUES, label_key
from switchback.schedule.versions import ExperimentRecord


def breakdowns(panel: Panel, record: ExperimentRecord, aside: Collection[int] = ()) -> list[Breakdown]:
    """Over the run that the results use. `aside` are the pairs that their verdict leaves out."""
    if not any(version.experiment.labels for version in record.versions):
        return []
    table = read_run(panel, record, aside)[0]
    blocks = range(table.first_block, table.first_block + 2 * table.pairs)
    labels = record.version_at(blocks.stop - 1).experiment.labels
    kept, found = kept_blocks(blocks, aside), []
    for label, values in labels.items():
        used = kept & kept_blocks(blocks, table.suspended_pairs) & _listed(record, blocks, label, values)
        by_value: ByValue = {
            value or None: {
                name: _series(panel, record, table, name, label, value, used) for name in table.series
            }
            for value in (*values, OTHER_VALUES)
        }
        found.append(breakdown(table, label, by_value, sum(1 + len(each) for each in labels.values())))
    return [replace(each, pairs_set_aside=int((~kept).sum()) // 2) for each in found]


def _listed(record: ExperimentRecord, blocks: range, label: str, values: tuple[str, ...]) -> Flags:
    """The blocks that were divided into just these values, so that shares and the rest mean one thing."""
    listed = np.zeros(len(blocks), bool)
    for version, span in record.spans(blocks.start, blocks.stop):
        same = set(version.experiment.labels.get(label, ())) == set(values)
        listed[span.start - blocks.start : span.stop - blocks.start] = same
    return listed


def _series(
    panel: Panel, record: ExperimentRecord, table: Table, name: str, label: str, value: str, used: Flags
) -> Series:
    blocks = range(table.first_block, table.first_block + len(used))

    def recorded(part: str, metric: Metric) -> Series:
        return panel.label_series(label_key(part, label, value), metric, table.clusters, blocks).only_in(used)

    metric = table.series[name].metric
    # A gauge has no labels, and a blind metric has no values.
    if metric.gauge or not table.series[name].counts.any():
        used = np.zeros_like(used)

    if metric.ratio is None:
        edges = [recorded(edge, metric).histograms for edge in metric.edge_names(name) or ()]
        low, high = edges or (None, None)
        return dataclasses.replace(recorded(name, metric), edges=(low, high) if low and high else None)
    top, bottom = (recorded(part, metric) for part in metric.ratio)
    requests = np.maximum(top.counts, bottom.counts)
    return ratio_series(metric, top, bottom, requests, table.schedule.arms, slice(0, 1))
