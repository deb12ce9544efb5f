"""What a full launch would add to the effect that the short blocks show.

Short blocks can miss three things, and each has an estimate here: an effect through something that the
clusters share, an effect in the minutes that the washout drops, and carry-over that is slower than a block.

Carry-over is measured by how far each block is from having settled: its arm, smoothed over the past, less the
arm itself. The smoothing has several time constants, whose mixtures fit most ways of settling. If there are
holds, the short blocks get a term of their own, so that the settled effect comes from the holds.
"""

import math
from collections.abc import Sequence
from functools import cached_property

import numpy as np
from scipy.fft import rfft
from scipy.signal import lfilter

from switchback.analysis.intervals import MIN_PAIRS, Estimate, norm
from switchback.analysis.measure import Measure
from switchback.analysis.regression import Gaps, Regression
from switchback.analysis.table import ASSUMED_BLOCK_US, Floats, over_slices, ratio
from switchback.schedule.assignment import DEFAULT_HOLD_US
from switchback.schedule.durations import UNITS_US

SETTLING_CONSTANTS = 4
"""A change has settled after this many of the longest time constant."""
CONSTANT_RATIO = 2.5
"""From one time constant to the next."""
MAX_CONSTANTS = 3
SHORTEST_CONSTANT = 0.4
"""In blocks."""
LONG_STAY = 1 / 3
"""Of the time to settle."""
MIN_LONG_STAYS = 0.01
"""Of all blocks. Fewer are accidents of the coin."""
GROUPED_WASHOUTS = 6
"""So many in a row count as one in the error, since neighbours share a kept window and an hour."""
HARMONICS = 3
MIN_DAYS = 4
"""In a shorter run, a daily cycle cannot be told from a round of holds. It then counts as noise."""

NOTHING = Estimate(0.0, 0.0, math.inf)


class Launch:
    """Each estimate is in the metric's units, and None if this schedule cannot show it."""

    def __init__(self, measure: Measure, settles_us: int = DEFAULT_HOLD_US) -> None:
        """`settles_us` is how long the change may take to settle."""
        self.settles_us = settles_us
        self._measure, self._table, self._contrast = measure, measure.table, measure.contrast
        self._schedule, self._seen = measure.table.schedule, measure.contrast.seen
        self._treated, self._gaps = measure.contrast.treated, Gaps(self._seen)
        self._fleet_share = measure.contrast.shares[None] @ self._treated
        self._differ = not self._schedule.together.all()

    @cached_property
    def horizon(self) -> float:
        """The time to settle, in blocks."""
        if self._table.block_us:
            return self.settles_us / self._table.block_us
        # Holds are no shorter than the time to settle, so a hold of few blocks means long blocks.
        return min([self.settles_us / ASSUMED_BLOCK_US, *(each.hold for each in self._schedule.ended_rounds)])

    @cached_property
    def shared(self) -> Estimate | None:
        """From how the clusters respond to the share of the fleet's traffic that is treated."""
        if not self._differ or self._schedule.only_together:
            return NOTHING
        fit = self._by_cluster(self._values, [self._fleet_share], [self._treated])
        return fit.sum_of_slopes(np.array([self._shown(self._treated) - self._shown(self._fleet_share)]))

    @cached_property
    def minutes(self) -> Estimate | None:
        """From washouts that follow no flip, each against the kept windows on either side of it."""
        if not self._table.washout_slices:
            return NOTHING
        measure, washout = self._measure, slice(self._table.washout_slices)
        counts, sums = (over_slices(each, washout) for each in (measure.series.counts, measure.series.sums))
        arms, seen = self._schedule.arms, self._seen
        weights = counts[:, 1:] * ((arms[:, 1:] == arms[:, :-1]) & seen[:, 1:] & seen[:, :-1])
        steps, back = ratio(sums, counts)[:, 1:] - measure.values[:, 1:], -np.diff(measure.values)
        # Both windows ran one arm, so any mix of them will do. This one predicts the washout best.
        unit = np.abs(back).max(initial=0) or 1.0
        mix = ratio((weights * (steps / unit) * (back / unit)).sum(), (weights * (back / unit) ** 2).sum())
        steps = steps - mix.clip(0, 1) * back
        treated = self._treated[:, 1:]
        on, off = (
            ratio(each, each.sum(axis=1, keepdims=True))
            for each in (weights * treated, weights * (1 - treated))
        )
        shares = self._contrast.shares * (on.any(axis=1) & off.any(axis=1))
        parts = ratio(shares, shares.sum())[:, None] * (on - off)
        groups = np.arange(steps.shape[1]) // min(1 + steps.shape[1] // (4 * MIN_PAIRS), GROUPED_WASHOUTS)
        sizes = np.bincount(groups, np.abs(parts).sum(axis=0)) ** 2
        if np.count_nonzero(sizes) < MIN_PAIRS:
            return None
        value = float((parts * steps).sum())
        left = steps - value * treated
        left -= ratio((left * weights).sum(axis=1, keepdims=True), weights.sum(axis=1, keepdims=True))
        df = max(float(sizes.sum() ** 2 / (sizes**2).sum()) - 1, 1.0)
        se = norm(1.0 * np.bincount(groups, (parts * left).sum(axis=0))) * math.sqrt((df + 1) / df)
        dropped = float((counts * seen).sum() / ((counts + measure.counts) * seen).sum())
        return Estimate(value, se, df).times(dropped)

    @cached_property
    def slow(self) -> Estimate | None:
        """Carry-over, if it is the same whether one cluster changes arm or all do. Weighted by precision."""
        return _pooled_by_precision(self.slow_apart, self.slow_in_fleet)

    @cached_property
    def slow_apart(self) -> Estimate | None:
        """Each cluster's own carry-over, from how clusters on different arms move apart."""
        return self._fit_apart.sum_of_slopes(self._to_settled) if self._differ else None

    @cached_property
    def slow_by_traffic(self) -> tuple[Estimate, Estimate] | None:
        """The same with each cluster counted by its traffic, and how far that is from `slow_apart`."""
        fit = self._fit_apart
        pooled, by_traffic = (fit.weights(self._to_settled, each) for each in (None, self._contrast.shares))
        if pooled is None or by_traffic is None:
            return None
        slow, gap = fit.estimate(by_traffic), fit.estimate(by_traffic - pooled)
        return (slow, gap) if slow and gap else None

    @cached_property
    def slow_in_fleet(self) -> Estimate | None:
        """All carry-over, in whatever the clusters share too, from the fleet as one. It is far noisier."""
        if self._differ and not (self._schedule.together & ~self._schedule.short.any(axis=0)).any():
            return None
        return self._fit_fleet.sum_of_slopes(self._to_settled)

    @cached_property
    def sign_of_carry_over(self) -> Estimate | None:
        own = self._fit_apart.sum_of_slopes(self._sharpest(self._fit_apart)) if self._differ else None
        return _pooled_by_precision(own, self._fit_fleet.sum_of_slopes(self._sharpest(self._fit_fleet)))

    @cached_property
    def sign_of_slow_sharing(self) -> Estimate | None:
        """How much more the fleet as one carries over than its clusters do apart."""
        multiples = self._sharpest(self._fit_fleet)
        own, whole = (fit.sum_of_slopes(multiples) for fit in (self._fit_apart, self._fit_fleet))
        return own and whole and whole.plus(own.times(-1))

    def _sharpest(self, fit: Regression) -> Floats:
        """One time constant cannot tell where an effect ends, but it best shows that it moves at all."""
        middle = len(self._decays) // 2
        return np.asarray(fit.alone(middle)[: len(self._unsettled)] * self._to_settled[middle])

    @cached_property
    def _to_settled(self) -> Floats:
        """The multiples of the slopes that lead from the short blocks' effect to the settled one."""
        return np.array([-self._shown(term) for term in self._unsettled])

    @cached_property
    def _fit_apart(self) -> Regression:
        # Holds and short pairs may cover the hours unequally, and the effect may differ by hour.
        by_hour = [self._treated * wave for wave in self._day]
        values, *terms = map(self._apart, (self._values, *self._unsettled, *self._in_short_pairs, *by_hour))
        nuisances = [self._treated, self._pooled(self._treated), self._treated * self._load]
        nuisances += [self._pooled(self._values), *self._day[:2]]
        return self._by_cluster(values, terms, nuisances)

    @cached_property
    def _fit_fleet(self) -> Regression:
        share, *terms = (self._weights[None] @ each for each in (self._treated, *self._unsettled))
        seen = self._weights[None] @ self._seen > 0.5
        # No toss decided that control came before the start, so what fades from then on is no evidence.
        fading = [kept ** np.arange(seen.shape[1])[None] for kept in self._decays]
        short = [self._weights[None] @ each for each in self._in_short_pairs]
        nuisances = [share, share * self._load, *fading, *self._day, *short]
        return Regression(self._pooled(self._left), terms, nuisances, seen, np.ones(1))

    @cached_property
    def has_held(self) -> bool:
        """Whether clusters have stayed on treatment for long enough to show where its effect is going."""
        clock = np.arange(self._treated.shape[1])
        stayed = clock - np.maximum.accumulate(np.where(self._treated, -1, clock), axis=1)
        long = (stayed >= self.horizon * LONG_STAY) & self._seen
        return bool(self._contrast.shares @ long.mean(axis=1) >= MIN_LONG_STAYS)

    @cached_property
    def _decays(self) -> list[float]:
        """For each time constant, the share of a change that is still to come after one block."""
        longest = min(self.horizon, self._seen.shape[1]) / SETTLING_CONSTANTS
        count = min(1 + int(math.log(max(longest / SHORTEST_CONSTANT, 1), CONSTANT_RATIO)), MAX_CONSTANTS)
        return [math.exp(-(CONSTANT_RATIO**step) / longest) for step in range(count)]

    @cached_property
    def _unsettled(self) -> list[Floats]:
        """Terms that are all zero once a cluster has long been on one arm."""
        treated = self._treated
        terms: list[Floats] = [lfilter([0, 1 - kept], [1, -kept], treated) - treated for kept in self._decays]
        return terms + [short * (treated - 0.5) for short in self._in_short_pairs]

    @cached_property
    def _in_short_pairs(self) -> list[Floats]:
        """One array by cluster and block, or none if there are no holds to tell them from."""
        short = self._schedule.short
        return [short.repeat(2, axis=1) * 1.0] if self._schedule.rounds and not short.all() else []

    def _shown(self, term: Floats) -> float:
        """How much of a term with a slope of 1 the short blocks' effect holds."""
        return self._contrast.mean(self._contrast.differences(term * self._scales))

    def _by_cluster(self, values: Floats, terms: Sequence[Floats], nuisances: Sequence[Floats]) -> Regression:
        terms, nuisances = ([self._gaps.filled(each) for each in group] for group in (terms, nuisances))
        return Regression(values, terms, nuisances, self._seen, self._weights)

    def _pooled(self, array: Floats) -> Floats:
        return np.asarray(self._weights[None] @ self._gaps.filled(array))

    def _apart(self, array: Floats) -> Floats:
        return self._gaps.filled(array) - self._pooled(array)

    @cached_property
    def _scales(self) -> Floats:
        """A column. Where every cluster's level is positive, effects are taken to be in proportion to it."""
        measure, shares = self._measure, self._contrast.shares
        levels = ratio((measure.values * measure.counts).sum(axis=1), measure.counts.sum(axis=1))
        if (levels[shares > 0] <= 0).any():
            return np.ones((len(levels), 1))
        return np.where(shares > 0, levels / (shares @ levels), 1.0)[:, None]

    @cached_property
    def _values(self) -> Floats:
        return self._gaps.filled(self._measure.values / self._scales)

    @cached_property
    def _left(self) -> Floats:
        """The values without each cluster's level and short-run effect."""
        return self._contrast.without_arms(self._measure.values, self._measure.cells) / self._scales

    @cached_property
    def _weights(self) -> Floats:
        """By cluster. Halfway between traffic, which leaves much noise, and counting all clusters alike."""
        steps = np.diff(self._values)
        noise = ratio((ratio(steps, np.abs(steps).max()) ** 2).sum(axis=1), self._seen.sum(axis=1))
        present = self._contrast.shares > 0
        noise = np.maximum(noise, np.median(noise[present]) or 1.0)
        weights = np.sqrt(self._contrast.shares) / noise
        return np.asarray(weights / weights.sum())

    @cached_property
    def _load(self) -> Floats:
        """The fleet's traffic over its mean, less 1. An effect often follows it."""
        counts = self._gaps.filled(self._measure.counts).sum(axis=0, keepdims=True)
        return np.asarray(counts / counts.mean() - 1)

    @cached_property
    def _day(self) -> list[Floats]:
        """Waves that add up to a daily cycle. With no block length, the day is the strongest cycle."""
        blocks = self._seen.shape[1]
        if self._table.block_us:
            days = blocks * self._table.block_us / UNITS_US["d"]
        else:
            fine = 16
            strength = np.abs(rfft(self._pooled(self._left)[0], fine * blocks))
            days = float((strength * (np.arange(len(strength)) >= fine * MIN_DAYS)).argmax()) / fine
        angles = 2 * np.pi * days * np.arange(blocks)[None] / blocks
        harmonics = [n for n in range(1, HARMONICS + 1) if MIN_DAYS <= days < blocks / (8 * n)]
        return [wave(n * angles) for n in harmonics for wave in (np.sin, np.cos)]


def _pooled_by_precision(own: Estimate | None, whole: Estimate | None) -> Estimate | None:
    return own.pooled_with(whole) if own and whole and own.se and whole.se else own or whole
