"""The other experiments that ran beside an experiment, and their arms during its blocks."""

from collections.abc import Iterable, Iterator, Mapping
from itertools import islice

import msgspec
import numpy as np

from switchback.analysis.inputs.table import Floats, Integers, Neighbour
from switchback.schedule.experiment import Experiment
from switchback.schedule.versions import ExperimentRecord

MOST_ELSEWHERE = 16


def overlapping(
    record: ExperimentRecord, records: Iterable[ExperimentRecord]
) -> tuple[ExperimentRecord, ...]:
    """Those that share some time with it. The answer stays equal while their horizons move.

    On other clusters only holds can pass for ours, and most of all those of experiments that began with it.
    """
    clusters, start_us = record.clusters(), record.experiment.start_us
    near, elsewhere = list[ExperimentRecord](), list[ExperimentRecord]()
    for other in sorted(records, key=lambda each: each.name):
        overlaps = other.experiment.start_us < record.end_us and start_us < other.end_us
        if overlaps and other.name != record.name:
            (near if clusters & other.clusters() else elsewhere).append(other)
    elsewhere.sort(key=lambda each: abs(each.experiment.start_us - start_us))
    if elsewhere and _has_holds(record):
        near += islice(filter(_has_holds, elsewhere), MOST_ELSEWHERE)
    return tuple(msgspec.structs.replace(other, horizon=other.blocks) for other in near)


def _has_holds(record: ExperimentRecord) -> bool:
    return any(next(version.experiment.design.rounds(), None) for version in record.versions)


def neighbours_in(
    grid: Experiment, blocks: range, traffic: Mapping[str, float], others: Iterable[ExperimentRecord]
) -> Iterator[Neighbour]:
    """`traffic` has each cluster's requests.

    Each candidate, and each edit of the arms, makes another neighbour of that name. So does each half of a
    fleet that runs in halves, since the series is then one half less the other.
    """
    for other in others if blocks else ():
        lead = min(max(blocks.start - grid.block_at(other.experiment.start_us), 0), grid.blocks)
        starts_us = grid.start_us + grid.block_us * np.arange(blocks.start - lead, blocks.stop)
        kept_us = starts_us + np.array([[grid.washout_us], [grid.block_us - grid.guard_us]])
        if elsewhere := other.clusters().isdisjoint(traffic):
            parts = [{name: w for each in other.versions for name, w in each.experiment.weights.items()}]
        else:
            shared, half = [*filter(traffic.get, sorted(other.clusters()))], grid.design.second_half
            parts = [{name: traffic[name] for name in shared if (name in half) == side} for side in (0, 1)]
        found = (treated for part in filter(None, parts) for treated in _treated(other, part, kept_us))
        for treated in {each.tobytes(): each for each in found if np.ptp(each)}.values():
            yield Neighbour(other.name, treated, lead, elsewhere)


def _treated(other: ExperimentRecord, traffic: Mapping[str, float], windows_us: Integers) -> Iterable[Floats]:
    """For each of its treatments, the share of the traffic that had it between each start and end."""
    grid, total, by_settings = other.experiment, sum(traffic.values()), dict[bytes, Floats]()
    end_us = min(each for each in (other.end_us, other.halted_us, other.stopped_us) if each is not None)
    withdrawals = [(one, one.from_us, one.until_us or end_us) for one in other.withdrawals]
    first, last = grid.block_at(int(windows_us.min())), grid.block_at(int(windows_us.max()))
    for version, span in other.spans(first, last + 1):
        experiment, assignment = version.experiment, version.experiment.assignment()
        flips_us = grid.start_us + grid.block_us * np.arange(span.start, span.stop + 1)
        edges_us = np.union1d(flips_us, [end_us, *(edge for _, *edges in withdrawals for edge in edges)])
        edges_us = edges_us[(flips_us[0] <= edges_us) & (edges_us <= flips_us[-1])]
        names, from_us = list(experiment.arms), edges_us[:-1]
        block, shares = (from_us - flips_us[0]) // grid.block_us, np.zeros((len(names), len(from_us)))
        for cluster in filter(experiment.weights.__contains__, traffic):
            arms = np.frombuffer(assignment(cluster, span.start, len(span)), np.uint8)[block]
            on_arm = arms == np.arange(len(names))[:, None]
            for one, *edges in withdrawals:
                withdrawn = [one.covers(cluster) and one.candidate in ("", name) for name in names]
                on_arm[withdrawn, slice(*from_us.searchsorted(edges))] = False
            shares += traffic[cluster] / total * on_arm
        for name, share in zip(names[1:], shares[1:], strict=True):
            so_far_us = np.append(0, (share * (from_us < end_us) * np.diff(edges_us)).cumsum())
            begun, ended = np.interp(windows_us, edges_us, so_far_us)
            in_windows = ((ended - begun) / (windows_us[1] - windows_us[0])).round(6)
            # Candidates that apps tell apart by name may all have the same settings.
            key = msgspec.json.encode((name, experiment.control, experiment.arms[name]), order="sorted")
            by_settings[key] = by_settings.get(key, 0) + in_windows
    return by_settings.values()
