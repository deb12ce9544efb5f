"""The levels at which a node that is cut off should leave treatment, and when they are worth storing again.

One node may differ from its cluster, so they stand far out. Each write goes to every server.

Nodes hold blocks a lease ahead, and may be cut off before those begin. So a version that watches anything new
gets its first levels as soon as it is granted, from what its clusters report by then.
"""

from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from switchback.schedule.suspensions import GraveLevels
from switchback.schedule.thresholds import levels_of, with_levels
from switchback.schedule.versions import ExperimentRecord, Version
from switchback.server.watch.rules.probes import BLUR_US
from switchback.server.watch.rules.signals import Floats
from switchback.server.watch.rules.suspending import Suspender
from switchback.wire.stamp import Arm

MOVED = 0.25
"""Of the distance between a level and what is usual."""


def coming(record: ExperimentRecord, now_us: int) -> Version | None:
    """The version that is granted and has yet to begin, if it watches anything that is not watched now."""
    grid, state = record.experiment, record.state(now_us)
    if state not in ("waiting", "running") or not record.horizon:
        return None
    version = record.version_at(record.horizon - 1)
    new, old = version.experiment, record.version_at(grid.block_at(now_us)).experiment
    if grid.start_of(version.first_block) < now_us + BLUR_US or not with_levels(new):
        return None
    is_covered = (
        new.weights.keys() <= old.weights.keys() and with_levels(new).items() <= with_levels(old).items()
    )
    return None if state == "running" and is_covered else version


def renewed(record: ExperimentRecord, suspender: Suspender, now_us: int) -> tuple[GraveLevels, ...]:
    """For a version that has yet to begin, it only fills in what is missing."""
    version, new = suspender.on_treatment.version, {}
    held, clusters = levels_of(record, version), list(suspender.on_treatment.rows)
    has_begun = version.experiment.start_of(version.first_block) <= now_us
    for name, level, usual, limit in _by_metric(suspender):
        old = np.array([held.get(name, {}).get(cluster) for cluster in clusters], float)
        is_near = np.abs(level - old) <= MOVED * np.abs(level - usual)
        is_stated = level == limit
        moves = np.where(is_stated, np.isfinite(usual), np.isfinite(level) & ~is_near)
        levels = np.where(moves & (has_begun | np.isnan(old)), np.where(is_stated, np.nan, level), old)
        if not np.array_equal(levels, old, equal_nan=True):
            limits = tuple(None if np.isnan(each) else float(f"{each:.3g}") for each in levels)
            new[name] = GraveLevels(arm=Arm.TREATMENT, metric=name, version=version.number, limits=limits)
    replaced = range(0 if has_begun else version.number, version.number + 1)
    kept = (one for one in record.grave_levels if not (one.metric in new and one.version in replaced))
    return *kept, *new.values()


def fills_a_gap(record: ExperimentRecord, levels: tuple[GraveLevels, ...], version: Version) -> bool:
    """Whether some cluster and metric would have a level that has none."""
    old, new = levels_of(record, version), levels_of(replace(record, grave_levels=levels), version)
    return any(its.keys() - old.get(name, {}).keys() for name, its in new.items())


def _by_metric(suspender: Suspender) -> Iterator[tuple[str, Floats, Floats, float]]:
    """By cluster, its level and what is usual, and then the file's limit. Each is NaN if there is none.

    The level is the nearer one, of a limit's and the default rule's.
    """
    thresholds, signals = suspender.monitor.thresholds, suspender.signals
    node_threshold = thresholds.node_threshold
    for name, metric in suspender.on_treatment.version.experiment.metrics.items():
        sign = 1 if metric.better == "lower" else -1
        own = [i for i, s in enumerate(signals) if s.is_of_values and (s.trip.metric, s.sign) == (name, sign)]
        if own:
            nearest = sign * np.fmin.reduce(sign * node_threshold[:, own], axis=1)
            yield name, nearest, thresholds.usual[:, own[-1]], thresholds.limit[own[0]]
