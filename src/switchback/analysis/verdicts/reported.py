"""What a result shows beside its verdict: the metrics that only report, and what each change is worth.

Nothing here can change a verdict. A reported metric is kept apart from `Experiment.metrics`, so no check, and
no rule of the harm watch, ever sees it.
"""

import dataclasses

import numpy as np
from msgspec.structs import replace

from switchback.analysis.inputs.table import NO_ARM, Series, Table, over_slices, ratio
from switchback.analysis.report import MetricResult, Worth
from switchback.analysis.verdicts.decision import case_of
from switchback.clock import SECOND_US
from switchback.schedule.experiment import Experiment
from switchback.schedule.plan import KEPT

MONTH_US = 30 * 24 * 3600 * SECOND_US


def reported_rows(table: Table, series: dict[str, Series]) -> tuple[MetricResult, ...]:
    """Each is estimated and checked as a guardrail would be, and then has no verdict but `withheld`."""
    if not series:
        return ()
    primary = table.series[table.primary]
    primary = dataclasses.replace(primary, metric=replace(primary.metric, quantiles=()))
    beside = dataclasses.replace(table, series={table.primary: primary, **series}, primary_quantile=None)
    return tuple(
        replace(
            row,
            verdict="withheld" if row.verdict == "withheld" else "undecided",
            reasons=row.reasons if row.verdict == "withheld" or row.effect is None else (),
            next_steps=(),
            guard=None,
            margin=None,
            tolerated=None,
            reports=True,
        )
        for row in case_of(beside).numbers.metrics[1:]
    )


def with_worth(row: MetricResult, series: Series, table: Table, experiment: Experiment) -> MetricResult:
    """The effect, times a month of the traffic that this run has seen, times the price in the file."""
    metric = experiment.all_metrics.get(row.metric)
    if not (metric and metric.worth and row.name == row.metric and row.effect is not None):
        return row
    assert table.kept is not None
    if series.parts:
        amounts = over_slices(series.parts[1].sums, KEPT)
        left_out = series.parts[1].excluded and series.parts[1].excluded.sums
    else:
        amounts, left_out = over_slices(series.counts, KEPT), series.excluded and series.excluded.counts
    seen = (table.schedule.arms != NO_ARM) & table.kept
    in_a_block = ratio(
        np.sum((amounts + (0 if left_out is None else left_out)) * seen, axis=1), seen.sum(axis=1)
    )
    edges_us = experiment.edges_us
    in_a_month = float(in_a_block.sum()) * MONTH_US / (edges_us[KEPT.stop] - edges_us[KEPT.start])
    price, currency = metric.worth
    rate = in_a_month * price * (-1 if metric.better == "lower" else 1)
    return replace(row, worth=Worth(currency=currency, rate=rate).of(row.interval))
