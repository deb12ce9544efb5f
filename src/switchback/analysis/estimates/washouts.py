"""The minutes that a kept window leaves out, which a launch would serve too.

1. A washout that follows no flip is as settled as the kept window after it. Only those are compared.
2. The effect over whole blocks is one sum over both windows, in which each cluster and hour of each window
   counts for its own requests.
3. A ratio is that of whole blocks' sums. So its values are centred on those, as `ratios` describes.
"""

import math
from functools import cached_property

import numpy as np

from switchback.analysis.estimates.contrast import row_mean
from switchback.analysis.estimates.intervals import MIN_PAIRS, Estimate, norm
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import Floats, over_slices, ratio
from switchback.ledger.values import MAX_MAGNITUDE

GROUPED_WASHOUTS = 6
"""So many in a row count as one in the error, since neighbours share a kept window and an hour."""
CLEAR_STEP, LEAST_STEP = 4, 0.01
"""Washouts have another level if that shows by so many standard errors, and by this share."""


class Washouts:
    """Arrays are by cluster and block. `weights` and every step start at the second block."""

    def __init__(self, measure: Measure) -> None:
        self._measure, self._contrast = measure, measure.contrast
        self._slices, series = slice(measure.table.washout_slices), measure.series
        self._counts = over_slices(series.counts, self._slices)
        arms, seen = measure.table.schedule.arms, measure.contrast.seen
        self._unflipped = (arms[:, 1:] == arms[:, :-1]) & seen[:, 1:] & seen[:, :-1]
        self._treated = measure.contrast.treated[:, 1:]
        self.weights: Floats = self._counts[:, 1:] * self._unflipped
        served = self._counts
        if series.washout and series.guard and not series.parts:
            # Those just after a flip may be unconfirmed, and a launch would serve them too.
            served = np.maximum(served, series.washout.counts - series.guard.counts)
        self._cells = measure.contrast.weights_for(served)
        self._traffic = measure.contrast.traffic(served)
        whole = self._traffic.sum() + measure.contrast.traffic(measure.counts).sum()
        self.share = float(self._traffic.sum() / whole)
        """Of all requests."""

    @cached_property
    def steps(self) -> Floats:
        """Each washout, less the kept windows on either side of it."""
        kept, washout = self._values
        return self._steps(self._size * kept, washout)

    @cached_property
    def step(self) -> Estimate | None:
        """How far the effect in a washout differs from that beside it. None with too few to tell."""
        return self._by_arm(self.steps, self.weights, self._traffic)

    def added(self, step: Estimate) -> Estimate:
        """What washouts with this `step` add to the effect in kept windows."""
        measure, contrast = self._measure, self._contrast
        cells = contrast.differences(self._values[0]) * (1 - self.share + self.share * self._size)
        own = contrast.differences(measure.values)
        weights = (1 - self.share) * contrast.weights + self.share * self._cells
        whole, kept = contrast.scatter(cells, weights).sum(axis=0), contrast.scatter(own).sum(axis=0)
        # It is added to the kept windows' effect as if independent, so it must cover what they share.
        shared = math.sqrt(max(norm(whole) - norm(kept), 0)) * math.sqrt(norm(whole) + norm(kept))
        moved = float((weights * cells).sum()) - contrast.mean(own)
        return step.times(self.share).plus(Estimate(moved, max(norm(whole - kept), shared), contrast.units))

    @cached_property
    def control(self) -> float:
        """Over whole blocks. It is the kept windows' unless the washouts' clearly differs."""
        measure = self._measure
        if not (self.weights.any() and self._stands_apart):
            return measure.control
        if not measure.series.parts:
            return self._level(measure.values, self._in_washout(measure.series.sums), 0, measure.control)
        top, bottom = (self._level(*part, 0, self._contrast.level(part[0], 0)) for part in self._ratio_parts)
        return top / bottom if bottom else measure.control

    @cached_property
    def levels(self) -> tuple[float, float]:
        """The least and the greatest mean of a slice of control's washouts, over the kept window's."""
        series, weights = self._measure.series, self.weights * (1 - self._treated)
        if not (weights.any() and self._stands_apart and self._measure.clear_of_zero):
            return 1.0, 1.0
        counts, sums = (
            each[:, 1:, self._slices] * (weights > 0)[..., None] for each in (series.counts, series.sums)
        )
        counts, sums = counts.sum(axis=(0, 1)), sums.sum(axis=(0, 1))
        levels = (sums[counts > 0] / counts[counts > 0] / self._measure.control).clip(min=0)
        return float(levels.min(initial=1)), float(levels.max(initial=1))

    def across_the_edge(self, before: Floats, after: Floats) -> Estimate | None:
        """How far the effect moves from `before` in one block to `after` in the next, if nothing flips."""
        counts = self._measure.counts
        steps = after[:, 1:] - before[:, :-1]
        return self._by_arm(steps, counts[:, 1:] * self._unflipped, self._contrast.traffic(counts))

    @cached_property
    def _stands_apart(self) -> bool:
        measure, on = self._measure, self.weights * self._treated
        steps = self._against_the_fleet(measure.values, self._in_washout(measure.series.sums))
        usual = np.where(self._treated, row_mean(steps, on), row_mean(steps, self.weights - on))
        if not (found := _summed(self._parts(self.weights, self._traffic), steps, steps - usual)):
            return False
        least = max(CLEAR_STEP * found.se, measure.least_error, LEAST_STEP * abs(measure.control))
        return abs(found.value) > least and abs(found.z) > CLEAR_STEP

    @cached_property
    def _values(self) -> tuple[Floats, Floats]:
        """For each request of the kept window, and of the washout."""
        measure = self._measure
        if not self._centres:
            return measure.values, self._in_washout(measure.series.sums)
        centre, size = np.moveaxis(np.array(self._centres)[1 * (self._contrast.treated > 0)], 2, 0)
        kept, washout = (
            centre + (top - centre * bottom) / size for top, bottom in zip(*self._ratio_parts, strict=True)
        )
        return kept, washout

    @cached_property
    def _size(self) -> float:
        """A ratio's denominator in washouts, over that in kept windows. A step compares like with like."""
        if not self._centres:
            return 1.0
        kept, washout = (float((self.weights * np.abs(each[:, 1:])).sum()) for each in self._ratio_parts[1])
        return washout / kept if kept else 1.0

    @cached_property
    def _ratio_parts(self) -> list[tuple[Floats, Floats]]:
        measure = self._measure
        return [
            (ratio(over_slices(part.sums, measure.kept), measure.counts), self._in_washout(part.sums))
            for part in measure.series.parts or ()
        ]

    @cached_property
    def _centres(self) -> list[tuple[float, float]]:
        """By arm: its ratio, and its denominator for each request. Empty unless both have a denominator."""
        # Only the blocks and the weights that give the effect can give its centre.
        weights = (self._contrast.block_weights * (self._contrast.treated == arm) for arm in (0, 1))
        sums = [
            [
                self._level(*part, arm, float(ratio((own * part[0]).sum(), own.sum())))
                for part in self._ratio_parts
            ]
            for arm, own in enumerate(weights)
        ]
        if not all(each and abs(each[1]) > max(abs(each[0]), 1) / MAX_MAGNITUDE for each in sums):
            return []
        return [(top / bottom, bottom) for top, bottom in sums]

    def _level(self, kept: Floats, washout: Floats, arm: int, in_kept: float) -> float:
        """An arm's mean over whole blocks, from that `in_kept` windows."""
        weights = self.weights * (self._treated == arm)
        if not weights.any():
            return in_kept
        steps = self._against_the_fleet(kept, washout)
        return in_kept + self.share * float((self._parts(weights, self._traffic) * steps).sum())

    def _against_the_fleet(self, kept: Floats, washout: Floats) -> Floats:
        """The steps, each with its cluster's level over the fleet's, since washouts may have another mix."""
        levels = self._contrast.levels(kept)
        return self._steps(kept, washout) + self._contrast.by_cluster(levels) - self._contrast.mean(levels)

    def _in_washout(self, sums: Floats) -> Floats:
        return ratio(over_slices(sums, self._slices), self._counts)

    def _steps(self, kept: Floats, washout: Floats) -> Floats:
        steps, back, weights = washout[:, 1:] - kept[:, 1:], -np.diff(kept), self.weights
        # Both windows ran one arm, so any mix of them will do. This one predicts the washout best.
        unit = np.abs(back).max(initial=0) or 1.0
        mix = ratio((weights * (steps / unit) * (back / unit)).sum(), (weights * (back / unit) ** 2).sum())
        return np.asarray(steps - mix.clip(0, 1) * back)

    def _by_arm(self, steps: Floats, weights: Floats, traffic: Floats) -> Estimate | None:
        on, off = weights * self._treated, weights * (1 - self._treated)
        traffic = traffic * (on.any(axis=1) & off.any(axis=1))
        parts = self._parts(on, traffic) - self._parts(off, traffic)
        left = steps - float((parts * steps).sum()) * self._treated
        return _summed(parts, steps, left - row_mean(left, weights))

    @staticmethod
    def _parts(weights: Floats, traffic: Floats) -> Floats:
        """They add up to 1, and each cluster that has any counts for its traffic."""
        traffic = traffic * weights.any(axis=1)
        return ratio(traffic, traffic.sum())[:, None] * ratio(weights, weights.sum(axis=1, keepdims=True))


def _summed(parts: Floats, steps: Floats, noise: Floats) -> Estimate | None:
    groups = np.arange(steps.shape[1]) // min(1 + steps.shape[1] // (4 * MIN_PAIRS), GROUPED_WASHOUTS)
    sizes = np.bincount(groups, np.abs(parts).sum(axis=0)) ** 2
    if np.count_nonzero(sizes) < MIN_PAIRS:
        return None
    df = max(float(sizes.sum() ** 2 / (sizes**2).sum()) - 1, 1.0)
    se = norm(1.0 * np.bincount(groups, (parts * noise).sum(axis=0))) * math.sqrt((df + 1) / df)
    return Estimate(float((parts * steps).sum()), se, df)
