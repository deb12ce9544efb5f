"""Treatment minus control, from the short blocks.

A cell is one cluster in one unit of time: a pair, or a single block under independent coins. Each cell has a
difference d, whose expectation over its toss is the effect, and a weight w, its requests. The effect is the
weighted mean of d. Its error comes from how the units' totals scatter, which rests on the tosses alone and
so allows any correlation in the noise, over time or between clusters.

Each block counts for its own requests. Where a pair's blocks have unequal traffic, the busier one's excess
is compared with the level of the pairs on either side, which no toss of its own can move.

A cluster's weights are scaled up for the time that it was held or lost, or had yet to join, so that it keeps
its share of the fleet's traffic. `weights_for` is the one function that gives them.

Noise that could have been predicted is then taken out: from the blocks on either side, and from the other
matches at the same time. A prediction enters multiplied by the cell's toss, on which it does not depend. So
a poor prediction costs precision but adds no bias, and the error is still measured, not modelled.
"""

import math
from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np

from switchback.analysis.estimates.intervals import MIN_PAIRS, Estimate, norm
from switchback.analysis.inputs.table import (
    ASSUMED_BLOCK_US,
    NO_ARM,
    Flags,
    Floats,
    Integers,
    Schedule,
    ratio,
)
from switchback.schedule.durations import UNITS_US

MIN_ADJUSTED_UNITS = 30
"""With fewer, fitting the predictions costs more than it saves."""
MIN_EDGED_UNITS = 60
"""The same, for the further predictions that come from the edges of kept windows."""
MAX_SCALE = 4.0
"""A few surviving cells may not speak for a whole cluster."""
UNEVENNESS = 1.5
"""Weights may be this uneven over time, as under a daily cycle, at no cost in degrees of freedom."""
LEVERAGE = 0.25
"""A unit with more of the weight pulls the mean so close to itself that its scatter hides its noise."""
SLIGHT_SHARE = 0.01
PARTS_OF_A_DAY = 12
RESOLUTION = 1e-12
"""Differences below this share of the values are rounding."""


class Edges(NamedTuple):
    """By cluster and block: the first and the last third of the kept window, less the whole window."""

    early: Floats
    late: Floats
    settled: bool
    """The effect is taken to settle in the washout, so that other clusters' slopes are noise."""


class Contrast:
    """Compares any values by cluster and block, over the blocks that have requests."""

    def __init__(
        self,
        schedule: Schedule,
        counts: Floats,
        idle: Flags | None = None,
        sizes: Floats | None = None,
        block_us: int = ASSUMED_BLOCK_US,
    ) -> None:
        """An empty block is taken to be lost, unless it is `idle`.

        `sizes` are a ratio's denominators for each request. They say which cells the evidence is in.
        """
        self.schedule = schedule
        self.seen: Flags = (counts > 0) & (schedule.arms != NO_ARM)
        self.treated: Floats = (schedule.arms == 1).astype(np.float64)
        self._counts = counts = counts * self.seen
        self._block_us = block_us
        if schedule.paired:
            whole = self.seen[:, 0::2] & self.seen[:, 1::2]
            self._flipping: Flags = (schedule.short & whole).repeat(2, axis=1)
            self.used: Flags = schedule.compared & whole
            self.signs: Floats = (2 * self.treated[:, 0::2] - 1) * self.used
        else:
            share = row_mean(self.treated, counts)
            self.used = self.seen & (share > 0) & (share < 1) & (self.seen.sum(axis=1, keepdims=True) > 2)
            self._flipping = self.used
            self.signs = ratio(self.treated - share, share * (1 - share)) * self.used
        self._listed: Flags = schedule.arms != NO_ARM
        self._busy = self._listed & (True if idle is None else ~idle)
        self.weights = self.weights_for(counts)
        """By cell. They add up to 1."""
        self.shares: Floats = self.weights.sum(axis=1)
        self.units = int(self.used.any(axis=0).sum())
        self.pairs = self.units if schedule.paired else self.units // 2
        self._loads = self.weights[None]
        """How much each cell counts in the effect, or for a ratio, in each arm."""
        if sizes is not None:
            loads = np.stack([self.block_weights * sizes * (schedule.arms == arm) for arm in (0, 1)])
            self._loads = loads[..., 0::2] + loads[..., 1::2] if schedule.paired else loads
            self.pairs = min(self.pairs, int(self._loads.any(axis=1).sum(axis=1).min()))

    def traffic(self, counts: Floats) -> Floats:
        """By cluster: so many requests it would have had, if none were lost and it had always been listed."""
        listed = self._listed.sum(axis=1)
        blocks = ratio(self._busy.sum(axis=1) * (listed + self.schedule.joined), listed)
        return np.asarray(row_mean(counts, self.seen * 1.0)[:, 0] * blocks)

    def weights_for(self, counts: Floats) -> Floats:
        """By cell, for requests that are counted by cluster and block. They add up to 1."""
        weights = (counts[:, 0::2] + counts[:, 1::2] if self.schedule.paired else counts) * self.used
        used, joined = np.asarray(self.used.any(axis=0)), self.schedule.joined // (1 + self.schedule.paired)
        since = np.append(used[::-1].cumsum()[::-1], 0)[joined]
        scale = np.minimum(
            ratio(self.traffic(counts), weights.sum(axis=1)), MAX_SCALE * len(used) / since.clip(min=1)
        )
        weights = weights * scale[:, None]
        return ratio(weights, np.asarray(weights.sum()))

    @cached_property
    def complete_from(self) -> int:
        """The first block that had today's clusters, but for a few whose traffic is slight."""
        traffic, joined = self.traffic(self._counts), self.schedule.joined
        order = np.argsort(-joined, kind="stable")
        return int(joined[order][traffic[order].cumsum() > SLIGHT_SHARE * traffic.sum()].max(initial=0))

    @cached_property
    def block_weights(self) -> Floats:
        """By cluster and block. An effect is the difference between the arms' means with these weights."""
        if not self.schedule.paired:
            return np.asarray(self.weights * np.abs(self.signs))
        return np.stack([self.weights * (1 + side * self._tilt) for side in (1, -1)], 2).reshape(
            self.seen.shape
        )

    def plain_differences(self, values: Floats) -> Floats:
        """Both blocks of a pair count alike. That suits values which are no means over their requests."""
        return (
            self.signs * (values[:, 0::2] - values[:, 1::2])
            if self.schedule.paired
            else self.differences(values)
        )

    def differences(self, values: Floats) -> Floats:
        if self.schedule.paired:
            halfway = (values[:, 0::2] + values[:, 1::2]) / 2
            excess = 2 * self.signs * self._tilt * (halfway - self._beside(halfway))
            return np.asarray(self.plain_differences(values) + excess)
        centred = values - row_mean(values, self.weights)
        effects = row_mean(self.signs * centred, self.weights)
        left = centred - effects * (self.treated - row_mean(self.treated, self.weights))
        # The cluster's level took a degree of freedom that `estimate` does not know about.
        blocks = self.used.sum(axis=1, keepdims=True)
        return np.asarray((effects + self.signs * left * np.sqrt(ratio(blocks - 1, blocks - 2))) * self.used)

    def levels(self, values: Floats) -> Floats:
        """By cell: halfway between the arms."""
        if self.schedule.paired:
            return (values[:, 0::2] + values[:, 1::2] + self._tilt * (values[:, 0::2] - values[:, 1::2])) / 2
        return values - (self.treated - 0.5) * self.by_cluster(self.differences(values))

    def plain_levels(self, values: Floats) -> Floats:
        return (values[:, 0::2] + values[:, 1::2]) / 2 if self.schedule.paired else self.levels(values)

    def level(self, values: Floats, arm: int) -> float:
        """The mean of an arm's own blocks, held ones too. Each hour of the day counts for its traffic."""
        own = self._counts * (self.schedule.arms == arm)
        part = np.arange(own.shape[1]) * self._block_us * PARTS_OF_A_DAY // UNITS_US["d"] % PARTS_OF_A_DAY
        in_parts = 1.0 * (part[:, None] == np.arange(PARTS_OF_A_DAY))
        weights = own * ratio(self._counts @ in_parts, own @ in_parts)[:, part]
        shares = self.shares * weights.any(axis=1)
        return float(ratio(shares, shares.sum()) @ row_mean(values, weights)[:, 0])

    def mean(self, cells: Floats) -> float:
        return float((self.weights * cells).sum())

    def by_cluster(self, cells: Floats) -> Floats:
        """A column of weighted means."""
        return row_mean(cells, self.weights)

    def estimate(self, cells: Floats, fitted: int = 0) -> Estimate:
        """Needs MIN_PAIRS units. `fitted` is the degrees of freedom that the cells have lost."""
        se = norm(self.scatter(cells).sum(axis=0)) * math.sqrt((self.units - 1) / (self.units - 1 - fitted))
        return Estimate(self.mean(cells), se, max(self._telling_units - 1 - fitted, 1))

    def estimates_by_cluster(self, cells: Floats) -> list[Estimate | None]:
        """None for a cluster with too few cells."""
        effects, sizes = self.by_cluster(cells), (self._loads > 0).sum(axis=2).min(axis=0).tolist()
        parts = ratio(self.weights, self.shares[:, None]) * (cells - effects) * _hidden_scatter(self._loads)
        telling = _telling(self._loads, 2).tolist()
        return [
            Estimate(effect, norm(own) * math.sqrt(size / (size - 1)), max(min(size, most) - 1, 1))
            if size >= MIN_PAIRS
            else None
            for effect, own, size, most in zip(effects[:, 0].tolist(), parts, sizes, telling, strict=True)
        ]

    def compare(self, values: Floats) -> Estimate:
        return self.estimate(self.differences(values)).at_least(self.rounding(values))

    def rounding(self, values: Floats) -> float:
        return RESOLUTION * float(np.abs(values[self.seen]).max(initial=0))

    def scatter(self, cells: Floats, weights: Floats | None = None) -> Floats:
        """Each cell's part in the error. Centred by cluster, since each cluster's share is fixed."""
        weights = self.weights if weights is None else weights
        parts = weights * (cells - (weights * cells).sum())
        size = self._cells
        centre = ratio(parts.sum(axis=1, keepdims=True), size) * (size > 1)
        return np.asarray(
            (parts - centre) * self.used * np.sqrt(size / np.maximum(size - 1, 1)) * self._hidden
        )

    def without_arms(self, values: Floats, differences: Floats) -> Floats:
        """By block: what is left of the values without each cluster's level and effect."""
        effects = np.where(self._cells > 0, self.by_cluster(differences), self.mean(differences))
        left = values - effects * self.treated
        return np.asarray((left - row_mean(left, self.seen * 1.0)) * self.seen)

    def adjusted(self, values: Floats, edges: Edges | None = None) -> tuple[Floats, int]:
        """The differences less their predictable noise, and the degrees of freedom that this cost."""
        differences = self.differences(values)
        # A short run of a cluster leaves too much of its own noise in its fitted effect.
        steady = self.signs * (self._cells >= MIN_PAIRS)
        predictions = self._predictions(self.without_arms(values, differences))
        if edges and self.schedule.paired and self.units >= MIN_EDGED_UNITS:
            predictions += self._edge_predictions(edges)
        return self.less(differences, [steady * each for each in predictions])

    def less(self, cells: Floats, predictions: Sequence[Floats]) -> tuple[Floats, int]:
        """Take out the best fit of predictions that are zero on average. Also gives its cost in freedom."""
        if self.pairs * (1 if self.schedule.paired else 2) < MIN_ADJUSTED_UNITS or self._hidden.max() > 1:
            return cells, 0
        inputs = np.stack([self.scatter(each).sum(axis=0) for each in predictions], axis=1)
        slopes, _, rank, _ = np.linalg.lstsq(inputs, self.scatter(cells).sum(axis=0), rcond=1e-6)
        for slope, each in zip(slopes, predictions, strict=True):
            cells = cells - slope * each
        # Each slope costs a degree of freedom, and about as much again in the variance of the mean.
        return cells, 2 * int(rank)

    def _predictions(self, left: Floats) -> list[Floats]:
        # Held blocks are left out: under carry-over their effect is not the short blocks' effect.
        known = self._flipping
        if self.schedule.paired:
            return [self._sides(left, left), self._in_others(left[:, 0::2] - left[:, 1::2])]
        near, usable = np.pad(left * known, ((0, 0), (1, 1))), np.pad(known, ((0, 0), (1, 1)))
        beside = ratio(near[:, :-2] + near[:, 2:], usable[:, :-2] * 1.0 + usable[:, 2:])
        # Centred as the differences are. A constant left between them would count as error, and is none.
        return [
            each - self.by_cluster(each)
            for each in (beside, mean_of_others(left, self.used, self.schedule.matches))
        ]

    def _edge_predictions(self, edges: Edges) -> list[Floats]:
        outer = self._sides(edges.late, edges.early)
        if not edges.settled:
            return [outer]
        # A pair's own slopes depend on its toss wherever the effect keeps to the clock.
        return [outer, self._in_others(edges.late[:, 0::2] - edges.early[:, 1::2])]

    @cached_property
    def _tilt(self) -> Floats:
        """By pair: how many more requests its first block had than its second, over both."""
        first, second = self._counts[:, 0::2], self._counts[:, 1::2]
        return ratio(first - second, first + second) * self.used

    def _beside(self, cells: Floats) -> Floats:
        """The mean of the cluster's nearest cells on either side. A lone cell has its own value."""
        before, after = (np.take_along_axis(cells, each, axis=1) for each in self._nearest)
        return np.asarray((before + after) / 2)

    @cached_property
    def _nearest(self) -> tuple[Integers, Integers]:
        end = self.used.shape[1]
        clock, edge = np.arange(end), ((0, 0), (1, 1))
        before = np.pad(np.where(self.used, clock, -1), edge, constant_values=-1)[:, :-2]
        after = np.pad(np.where(self.used, clock, end), edge, constant_values=end)[:, 2:]
        before = np.maximum.accumulate(before, axis=1)
        after = np.minimum.accumulate(after[:, ::-1], axis=1)[:, ::-1]
        either = np.where(before >= 0, before, np.where(after < end, after, clock))
        return either, np.where(after < end, after, either)

    def _sides(self, before: Floats, after: Floats) -> Floats:
        """By pair: one value of the block before it, less another of the block after it."""
        edge = ((0, 0), (1, 1))
        before, after, usable = np.pad(before, edge), np.pad(after, edge), np.pad(self._flipping, edge)
        return np.asarray((before[:, :-2:2] - after[:, 3::2]) * (usable[:, :-2:2] * usable[:, 3::2]))

    def _in_others(self, cells: Floats) -> Floats:
        return mean_of_others(cells, self.used, self.schedule.matches[:, 0::2])

    @cached_property
    def _telling_units(self) -> float:
        """Fewer than `units` when a few carry most of the weight, as when a big cluster leaves a hold."""
        loads = ratio(self._loads, self._loads.max(axis=(1, 2), keepdims=True))
        return min(self.units, float(_telling((loads**2).sum(axis=1), 1)))

    @cached_property
    def _hidden(self) -> Floats:
        return _hidden_scatter(self._loads.sum(axis=1))

    @cached_property
    def _cells(self) -> Floats:
        return np.asarray(self.used.sum(axis=1, keepdims=True), np.float64)


def _telling(loads: Floats, power: int) -> Floats:
    """How many equal units would know the error as well, where each has a variance of its load to `power`."""
    variances = ratio(loads, loads.max(axis=-1, keepdims=True)) ** power
    return np.asarray(
        UNEVENNESS * ratio(variances.sum(axis=-1) ** 2, (variances**2).sum(axis=-1)).min(axis=0)
    )


def _hidden_scatter(loads: Floats) -> Floats:
    """By unit, a multiple of its scatter. Past LEVERAGE, that measures it against the others alone."""
    shares = ratio(loads, loads.sum(axis=-1, keepdims=True)).max(axis=0)
    return np.asarray(np.maximum((1 - LEVERAGE) / np.maximum(1 - shares, RESOLUTION), 1))


def mean_of_others(values: Floats, known: Flags, matches: Integers) -> Floats:
    """For each cell, the mean of the known cells in its column that do not share its coin."""
    columns = values.shape[1]
    ids = matches * columns + np.arange(columns)

    def outside(array: Floats) -> Floats:
        return np.asarray(array.sum(axis=0) - np.bincount(ids.ravel(), array.ravel())[ids])

    return ratio(outside(values * known), outside(known * 1.0))


def row_mean(values: Floats, weights: Floats) -> Floats:
    return ratio((values * weights).sum(axis=1, keepdims=True), weights.sum(axis=1, keepdims=True))
