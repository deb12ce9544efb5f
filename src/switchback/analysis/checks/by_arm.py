"""Comparing mishaps between the arms. The unit is the toss, so it does not matter how they cluster."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import bdtrc

from switchback.analysis.checks.shifts import SHIFT_ERROR, shifts_as_good
from switchback.analysis.estimates.intervals import Estimate, from_totals, norm
from switchback.analysis.inputs.table import HOLD_PARTS, NO_ARM, Flags, Floats, Integers, Schedule, ratio
from switchback.wire.stamp import Arm

ONE_SIDED_RATIO = 3
ONE_SIDED_LEAD = 4
"""A few events are one-sided from 4 against none, 7 against 1, or 10 against 2."""
ONE_SIDED_ERROR = 0.01
"""For more of them, by the sign test."""
CLUSTERS_ERROR = 0.001
"""For all the tests of single clusters together."""

SPANS = 13
"""Into which the longest hold is cut. By default each is six hours, as is a quarter of a usual hold."""
SURGE, SURGE_QUANTILES = 3, (0.8, 1)
"""A span with a surge has so many times the events of such a quantile of the other arm's spans."""


class Lean(NamedTuple):
    """In how many tosses one arm had more of some event, and in how many the other did."""

    own: int
    other: int

    @classmethod
    def of(cls, schedule: Schedule, events: Floats | Flags, arm: Arm, by_moment: bool = False) -> "Lean":
        """With `by_moment`, it counts the blocks of time instead."""
        signs = _signs(schedule, arm)
        if by_moment:
            net = np.sign((signs * events).sum(axis=0)) * np.abs(signs).max(axis=0)
        else:
            net = np.sign(_by_toss(schedule, signs * events))
        return cls(round(net[net > 0].sum()), round(-net[net < 0].sum()))

    @classmethod
    def in_clusters(cls, schedule: Schedule, events: Floats, arm: Arm) -> list[int]:
        """The rows of those that lean by themselves, though the others' events may drown that."""
        signs = _signs(schedule, arm)
        rows, spans, found = np.flatnonzero(events.any(axis=1)).tolist(), _spans(schedule), []
        for row in rows:
            net = np.bincount(
                np.unique(schedule.tosses[row], return_inverse=True)[1], signs[row] * events[row]
            )
            by_toss = cls(int((net > 0).sum()), int((net < 0).sum()))
            surges = cls._surges(spans, schedule.arms[[row]], events[[row]], arm)
            if min(lean.chance for lean in (by_toss, *surges)) <= CLUSTERS_ERROR / len(rows):
                found.append(row)
        return found

    @classmethod
    def of_surges(cls, schedule: Schedule, events: Floats, arm: Arm) -> "Lean":
        """In how many spans of time. Events that come only late in a long hold fall in few tosses."""
        leans = cls._surges(_spans(schedule), schedule.arms, events, arm)
        return max(leans, key=lambda lean: lean.one_sided, default=cls(0, 0))

    @classmethod
    def _surges(
        cls, spans: Integers | None, arms: NDArray[np.int8], events: Floats, arm: Arm
    ) -> list["Lean"]:
        if spans is None or not (events.any() and (arms == 1 - arm).any()):
            return []
        own, other = (
            np.bincount(spans, (events * on).sum(axis=0))[np.bincount(spans, on.sum(axis=0)) > 0]
            for on in (arms == arm, arms == 1 - arm)
        )
        bars = SURGE * np.quantile(other, SURGE_QUANTILES)
        return [cls(int((own > bar).sum()), int((other > bar).sum())) for bar in bars]

    @property
    def chance(self) -> float:
        """That a fair coin leans as far, by the sign test."""
        return float(bdtrc(self.own - 1, self.own + self.other, 0.5)) if self.own > self.other else 1.0

    @property
    def one_sided(self) -> bool:
        return self.own >= ONE_SIDED_RATIO * self.other + ONE_SIDED_LEAD or self.chance <= ONE_SIDED_ERROR


def gap_by_arm(schedule: Schedule, shares: Floats, weights: Floats) -> Estimate | None:
    """Treatment's mean share minus control's, lost blocks included. `weights` may be a column."""
    weights = weights * (schedule.arms != NO_ARM) / 2
    if not (shares.any() and weights.any()):
        return None
    signed = 2 * weights * (2.0 * schedule.arms - 1) * (shares - (shares * weights).sum() / weights.sum())
    # All clusters in one short pair are one unit, so an accident that takes many at once is one event.
    units = schedule.tosses
    if schedule.paired:
        times = units.max() + 1 + np.arange(units.shape[1]) // 2
        units = np.where(schedule.short.repeat(2, axis=1), times, units)
    else:
        units = np.indices(units.shape)[1]
    totals, sizes = (np.bincount(units.ravel(), each.ravel()) * 1.0 for each in (signed, weights))
    # A few long holds would otherwise outweigh all the pairs, and leave nothing to measure the noise with.
    roots = np.sqrt(sizes)
    if not (gap := from_totals(ratio(totals, roots), roots)):
        return None
    # In a round, one accident can take all that are on one arm. That is many tosses, but one moment.
    by_block = ratio(signed - gap.value * weights, roots[units]).sum(axis=0) / roots.sum()
    return gap.at_least(max(norm(by_block.reshape(-1, 2).sum(axis=1)), 1e-12))


def follows_flips(schedule: Schedule, events: Floats, arm: Arm) -> bool:
    """Whether they come in the blocks that flip to this arm, where a steady rate of others may drown them."""
    flips = np.diff(1 * (schedule.arms == arm), prepend=int(arm == Arm.CONTROL)) > 0
    if np.count_nonzero((events * flips).any(axis=0)) < ONE_SIDED_LEAD:
        return False
    return shifts_as_good(np.sqrt(events), flips[None]) <= SHIFT_ERROR


def _signs(schedule: Schedule, arm: Arm) -> Floats:
    """1 under this arm and -1 under the other, but less in a hold that is longer than its partner."""
    signs = (schedule.arms == arm) * 1.0 - (schedule.arms == 1 - arm)
    for each in schedule.rounds:
        signs[:, each.start : each.start + each.hold] *= each.holds[1] / each.hold
    return np.asarray(signs)


def _spans(schedule: Schedule) -> Integers | None:
    """By block: the number of its span of time. None if there are no holds."""
    held = ~schedule.short.repeat(2, axis=1)
    if not (longest := max((each.hold for each in schedule.rounds if held[:, each.blocks].any()), default=0)):
        return None
    shortest = min(each.hold for each in schedule.rounds)
    return np.arange(held.shape[1]) // max(longest // SPANS, shortest // HOLD_PARTS, 2)


def _by_toss(schedule: Schedule, values: Floats) -> Floats:
    return np.asarray(np.bincount(schedule.tosses.ravel(), values.ravel()), np.float64)
