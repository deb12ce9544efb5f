"""The levels at which a node that is cut off should leave treatment, and when they are worth storing again.

One node may differ from its cluster, so they stand far out. Each write goes to every server.
"""

from collections.abc import Iterator

import numpy as np

from switchback.schedule.suspensions import GraveLevels
from switchback.server.watch.rules.signals import Floats
from switchback.server.watch.rules.suspending import Suspender
from switchback.wire.stamp import Arm

MOVED = 0.25
"""Of the distance between a level and what is usual."""


def renewed(stored: tuple[GraveLevels, ...], suspender: Suspender) -> tuple[GraveLevels, ...]:
    version, found = suspender.on_treatment.version, []
    before = {each.metric: each for each in stored if each.version == version.number}
    for name, new, usual in _by_metric(suspender):
        old = np.array(before[name].limits if name in before else [None] * len(new), float)
        if (moved := np.isfinite(new) & ~(np.abs(new - old) <= MOVED * np.abs(new - usual))).any():
            limits = (None if np.isnan(each) else float(f"{each:.3g}") for each in np.where(moved, new, old))
            found.append(
                GraveLevels(arm=Arm.TREATMENT, metric=name, version=version.number, limits=tuple(limits))
            )
        elif name in before:
            found.append(before[name])
    return tuple(found)


def _by_metric(suspender: Suspender) -> Iterator[tuple[str, Floats, Floats]]:
    """By cluster, its level and what is usual. It is the nearer one, of a limit's and the default rule's.

    It is NaN where nothing is known, or where the file's limit will do.
    """
    thresholds, signals = suspender.monitor.thresholds, suspender.signals
    node_threshold = thresholds.node_threshold
    for name, metric in suspender.on_treatment.version.experiment.metrics.items():
        sign = 1 if metric.better == "lower" else -1
        own = [i for i, s in enumerate(signals) if s.is_of_values and (s.trip.metric, s.sign) == (name, sign)]
        if own:
            nearest = sign * np.fmin.reduce(sign * node_threshold[:, own], axis=1)
            yield (
                name,
                np.where(nearest == thresholds.limit[own[0]], np.nan, nearest),
                thresholds.usual[:, own[-1]],
            )
