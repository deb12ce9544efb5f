"""Whether a candidate crashes or hangs. Its slow requests then leave no measurement, so it looks fast.

In each round a cluster runs the candidate and control in a tossed order, so the unit is a cluster's round.
One accident is then one event, however many nodes it takes.
"""

from collections.abc import Iterable

import numpy as np

from switchback.analysis.candidates.readings import Readings
from switchback.analysis.checks.by_arm import Lean

CLEAR_LEVEL, LAST_LEVEL, SUSPECT_LEVEL = 0.002, 0.02, 0.1
"""Of the sign test. The first takes nine rounds against none, and the second, when time is up, six."""
WARY_ROUNDS = 8
SAME_SHARE = 1e-4
"""Shares of unrecorded requests that are so close are alike."""


def leans(readings: Readings, rounds: Iterable[range], name: str) -> list[Lean]:
    """Against control: for its deaths, and for its unrecorded requests."""
    arm, more, fewer = readings.names.index(name), np.zeros(2, int), np.zeros(2, int)
    for blocks in rounds:
        span = slice(blocks.start, blocks.stop)
        failures, arms = readings.failures[..., span], readings.arms[:, span]
        means = []
        for each in (arm, 0):
            known = np.isfinite(failures) & (arms == each)
            turns = known.sum(axis=2)
            means.append(np.where(known, failures, 0).sum(axis=2) / np.where(turns, turns, np.nan))
        more += (means[0] - means[1] > SAME_SHARE).sum(axis=1)
        fewer += (means[1] - means[0] > SAME_SHARE).sum(axis=1)
    return [*map(Lean, more.tolist(), fewer.tolist())]


def is_failing(found: Iterable[Lean], is_over: bool) -> bool:
    return any(lean.chance <= (LAST_LEVEL if is_over else CLEAR_LEVEL) for lean in found)


def is_suspect(found: Iterable[Lean], rounds: int) -> bool:
    """A screen can be over in two rounds, so at first it is enough to fail as often as control."""
    if rounds < WARY_ROUNDS:
        return any(lean.own >= max(lean.other, 1) for lean in found)
    return any(lean.chance <= SUSPECT_LEVEL or lean.own >= 2 * lean.other + 2 for lean in found)
