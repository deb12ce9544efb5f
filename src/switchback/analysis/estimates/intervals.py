"""Estimates, and intervals that hold however often people look.

The error is split before the start: 4% for one ordinary interval at the planned end, and 1% for all other
looks together. Those use a normal-mixture confidence sequence. It assumes a known variance, so each look
takes its boundary's tail probability from Student's t instead, which widens the early looks greatly.
"""

import math
from dataclasses import dataclass, replace

import numpy as np
from scipy.special import ndtri, stdtr, stdtrit

from switchback.analysis.inputs.table import Floats
from switchback.analysis.report import MIN_PAIRS as MIN_PAIRS
from switchback.analysis.report import Interval

FINAL_ERROR = 0.04
INTERIM_ERROR = 0.01
MIXTURE_PAIRS = 6
"""Within 7% of the best boundary from 20 pairs to 1,000, so no edit of the duration has to move it."""
FINAL_BOUND, INTERIM_BOUND = 0.06, 0.03
"""The chance that a launch's effect lies beyond one end of its bound."""
EARLY_MARGIN_BOUND = 0.02
"""The same for all early looks together, where a guardrail states its margin and no holds pace the looks."""
HELD_BOUND, SHORT_RUN_BOUND, HELD_INTERIM_BOUND = 0.025, 0.002, 0.001
"""The same for the primary metric, if holds give its answer. `lasting` decides most of its early verdicts."""
MOST_Z = 20.0
"""A smaller tail cannot be turned back into a t."""
FULL_RUN, EARLY_RUN = 28, 10
"""In times to settle. The end of a shorter run than the first gets far less error, since it rests on fewer
holds, and rare harm may not have come yet. Early looks spend most of theirs near the second, when two rounds
of holds have ended."""


@dataclass(frozen=True)
class Estimate:
    value: float
    se: float
    df: float

    def half_width(self, error: float) -> float:
        """Of an interval that is looked at once."""
        return self.se * -float(stdtrit(self.df, error / 2))

    def sequence_half_width(self, error: float) -> float:
        """Of an interval that may be looked at after every pair."""
        pairs = self.df + 1
        z_squared = (1 + MIXTURE_PAIRS / pairs) * math.log((1 + pairs / MIXTURE_PAIRS) / error**2)
        return self.reach(math.sqrt(z_squared))

    @property
    def z(self) -> float:
        """How far it is from zero, in standard deviations of a normal error with the same tail."""
        if not self.se:
            return math.copysign(MOST_Z, self.value) * bool(self.value)
        return math.copysign(
            min(-float(ndtri(stdtr(self.df, -abs(self.value / self.se)))), MOST_Z), self.value
        )

    def reach(self, z: float) -> float:
        """The distance from zero at which it would have this `z`."""
        return self.half_width(math.erfc(min(z, MOST_Z) / math.sqrt(2)))

    def less(self, value: float) -> "Estimate":
        return Estimate(self.value - value, self.se, self.df)

    def at_least(self, se: float) -> "Estimate":
        return Estimate(self.value, max(self.se, se), self.df)

    def plus(self, other: "Estimate") -> "Estimate":
        """The sum with an independent estimate, whose degrees of freedom are Welch's."""
        if not (se := math.hypot(self.se, other.se)):
            return Estimate(self.value + other.value, 0.0, min(self.df, other.df))
        doubt = (self.se / se) ** 4 / self.df + (other.se / se) ** 4 / other.df
        return Estimate(self.value + other.value, se, 1 / doubt if doubt else math.inf)

    def pooled_with(self, other: "Estimate") -> "Estimate":
        """The mean with an independent estimate of the same thing, weighted by precision.

        The weights favour whichever error happens to be understated, and Meier's correction allows for that.
        """
        weight = (other.se / math.hypot(self.se, other.se)) ** 2
        mean = self.times(weight).plus(other.times(1 - weight))
        luck = 4 * weight * (1 - weight) * (1 / self.df + 1 / other.df)
        return replace(mean, se=mean.se * math.sqrt(1 + luck))

    def times(self, factor: float) -> "Estimate":
        return Estimate(self.value * factor, self.se * abs(factor), self.df)


@dataclass(frozen=True)
class Look:
    """One look at the data, and the share of its error that an interval may spend."""

    final: bool
    share: float = 1.0
    of_primary: bool = False
    at_a_margin: bool = False
    """Its bound clears a guardrail's stated margin, which harm may pass by very little."""

    def with_share(self, share: float) -> "Look":
        return replace(self, share=self.share * share)

    def unbounded(self) -> "Look":
        return self.with_share(0)

    def interval(self, estimate: Estimate | None) -> Interval:
        if estimate is None:
            return Interval()
        if not self.share:
            return Interval(estimate.value)
        if self.final:
            half = estimate.half_width(FINAL_ERROR * self.share)
        else:
            half = estimate.sequence_half_width(INTERIM_ERROR * self.share)
        return Interval(estimate.value, estimate.value - half, estimate.value + half)

    def reach(self, estimate: Estimate) -> float:
        """Half the width of its interval. 0 if this look gives none."""
        return self.interval(replace(estimate, value=0.0)).high or 0.0

    def bound(self, estimate: Estimate, length: float | None = None, declared: bool = False) -> Interval:
        """For a launch. It shares no error with other metrics, since a verdict needs all their bounds.

        `length` is the run's so far, in times to settle, if the estimate comes from holds. If that time is
        `declared`, the user vouches that no harm takes longer to come.
        """
        error = FINAL_BOUND if self.final else INTERIM_BOUND
        if length and self.of_primary:
            error = HELD_BOUND if self.final else HELD_INTERIM_BOUND
        if length and self.final:
            part = min(length / FULL_RUN, 1)
            wary = self.of_primary and not declared
            error = max(error * part**4, SHORT_RUN_BOUND) if wary else error * math.sqrt(part)
        elif length:
            error *= min(length / EARLY_RUN, EARLY_RUN / length) ** 2
        half = estimate.half_width(2 * error)
        if self.at_a_margin and not (self.final or length):
            half = estimate.sequence_half_width(2 * EARLY_MARGIN_BOUND)
        return Interval(estimate.value, estimate.value - half, estimate.value + half)


def from_totals(totals: Floats, weights: Floats) -> Estimate | None:
    """The ratio of their sums, where each element comes from its own tosses. None if there are too few."""
    units = int(np.count_nonzero(weights))
    if units < MIN_PAIRS:
        return None
    value = float(totals.sum() / weights.sum())
    se = norm(totals - value * weights) * math.sqrt(units / (units - 1)) / abs(float(weights.sum()))
    return Estimate(value, se, units - 1)


def correlation(first: Floats, second: Floats, second_se: float) -> float:
    """Of two errors, from each unit's part in them. What `second_se` adds to its parts is independent."""
    one, other = norm(first), max(norm(second), second_se)
    return float(np.clip((first / one) @ (second / other), -1, 1)) if one and other else 0.0


def norm(values: Floats) -> float:
    """The root of the sum of squares, without overflow."""
    scale = float(np.abs(values).max(initial=0))
    return scale * float(np.linalg.norm(values / scale)) if scale else 0.0
