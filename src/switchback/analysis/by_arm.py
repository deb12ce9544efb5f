"""Comparing mishaps between the arms. The unit is the toss, so it does not matter how they cluster."""

from typing import NamedTuple

import numpy as np
from scipy.special import bdtrc

from switchback.analysis.intervals import Estimate, from_totals
from switchback.analysis.table import NO_ARM, Flags, Floats, Schedule
from switchback.wire.stamp import Arm

ONE_SIDED_RATIO = 3
ONE_SIDED_LEAD = 4
"""A few events are one-sided from 4 against none, 7 against 1, or 10 against 2."""
ONE_SIDED_ERROR = 0.01
"""For more of them, by the sign test."""


class Lean(NamedTuple):
    """In how many tosses one arm had more of some event, and in how many the other did."""

    own: int
    other: int

    @classmethod
    def of(cls, schedule: Schedule, events: Floats | Flags, arm: Arm) -> "Lean":
        signs = (schedule.arms == arm) * 1.0 - (schedule.arms == 1 - arm)
        net = _by_toss(schedule, signs * events)
        return cls(int((net > 0).sum()), int((net < 0).sum()))

    @property
    def one_sided(self) -> bool:
        own, other = self
        if own >= ONE_SIDED_RATIO * other + ONE_SIDED_LEAD:
            return True
        return own > other and bool(bdtrc(own - 1, own + other, 0.5) <= ONE_SIDED_ERROR)


def gap_by_arm(schedule: Schedule, shares: Floats, weights: Floats) -> Estimate | None:
    """Treatment's mean share minus control's, lost blocks included. `weights` may be a column."""
    weights = weights * (schedule.arms != NO_ARM) / 2
    if not (shares.any() and weights.any()):
        return None
    signed = 2 * weights * (2.0 * schedule.arms - 1) * (shares - (shares * weights).sum() / weights.sum())
    # Tosses that begin together are one unit, so an accident that takes many clusters at once is one event.
    starts = np.full(schedule.tosses.max() + 1, schedule.arms.shape[1])
    np.minimum.at(starts, schedule.tosses.ravel(), np.indices(schedule.arms.shape)[1].ravel())
    gap = from_totals(*(np.bincount(starts, _by_toss(schedule, each)) * 1.0 for each in (signed, weights)))
    return gap and gap.at_least(1e-12)


def _by_toss(schedule: Schedule, values: Floats) -> Floats:
    return np.asarray(np.bincount(schedule.tosses.ravel(), values.ravel()), np.float64)
