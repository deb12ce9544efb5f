"""What a full launch would add to the effect that the short blocks show.

Short blocks can miss three things, and each has an estimate here: an effect through something that the
clusters share, an effect in the minutes that the washout drops, and carry-over that is slower than a block.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import cache, cached_property
from typing import NamedTuple

import numpy as np

from switchback.analysis.estimates.fleet_series import FleetSeries
from switchback.analysis.estimates.intervals import MIN_PAIRS, Estimate, norm
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.estimates.neighbour_terms import Candidate, acting_and_rival, no_surer_than
from switchback.analysis.estimates.regression import Gaps, Regression
from switchback.analysis.estimates.settling import Settled, Settling, daily_waves
from switchback.analysis.estimates.shapes import WAITS, unsettled
from switchback.analysis.estimates.spectrum import SeriesFit
from switchback.analysis.estimates.washouts import Washouts
from switchback.analysis.inputs.table import (
    ASSUMED_BLOCK_US,
    Flags,
    Floats,
    Integers,
    ran_its_arm,
    ratio,
)
from switchback.schedule.assignment import DEFAULT_HOLD_US
from switchback.schedule.durations import UNITS_US

TELLING_LAG = 0.1
"""Of the time to settle. A lag of this length shows best that an effect moves at all."""
SURELY_ACTS = 3
"""The short blocks' effect, in standard errors."""
MIN_DAYS = 4
"""In a shorter run, the clusters' daily cycles count as noise."""

NOTHING = Estimate(0.0, 0.0, math.inf)
_ALL = slice(None)


class Holds(NamedTuple):
    """What the holds show of one statistic."""

    now: Settled
    after: Callable[[int], Settled | None]
    """As it stood after so many blocks."""
    blocks: int
    horizon: float


class Beside(NamedTuple):
    """What the other experiments make of the holds. See `neighbour_terms`."""

    names: tuple[str, ...] = ()
    """Of the rival, and of those that act."""
    alone: Holds | None = None
    """If they are ignored."""
    with_rival: tuple[Holds | None, ...] = ()
    """One answer if there is a rival. It is None if the schedule cannot tell the two apart."""


class LongRunEffect:
    """Each estimate is in the metric's units, and None if this schedule cannot show it."""

    def __init__(self, measure: Measure, counts: Floats | None = None) -> None:
        """`counts` are by cluster and block: the values that the holds rest on, unless that is all."""
        self._counts = measure.counts if counts is None else counts
        self._measure, self._table, self._contrast = measure, measure.table, measure.contrast
        self._schedule, self._seen = measure.table.schedule, measure.contrast.seen
        self._treated, self._gaps = measure.contrast.treated, Gaps(self._seen)
        self._fleet_share = measure.contrast.shares[None] @ self._treated
        self._differ = not self._schedule.together.all()
        self._declared_us = None if self._table.settles_in_washout else self._table.settles_within_us
        self.block_us = self._table.block_us or ASSUMED_BLOCK_US

    @cached_property
    def horizon(self) -> float:
        """The time to settle, in blocks. It is at least one, since holds show nothing that is shorter."""
        return max((self._declared_us or DEFAULT_HOLD_US) / self.block_us, 1.0)

    @cached_property
    def shared(self) -> Estimate | None:
        """From how the clusters respond to the share of the fleet's traffic that is treated."""
        if not self._differ or self._schedule.only_together:
            return NOTHING
        if self._schedule.sides is not None:
            return None
        fit = self._by_cluster(self._values, self._fleet_share, [self._treated])
        return fit.slope(self._shown(self._treated) - self._shown(self._fleet_share))

    @cached_property
    def washouts(self) -> Washouts:
        return Washouts(self._measure)

    @cached_property
    def neighbours_in_washouts(self) -> tuple[tuple[str, ...], Estimate]:
        """Those whose arms may explain how washouts differ, and what is left to our arm beside them."""
        if not (self._table.washout_slices and self._table.neighbours and self._schedule.only_together):
            return (), NOTHING
        steps, weights = self.washouts.steps, self.washouts.weights
        if (used := weights.any(axis=0)).sum() < MIN_PAIRS:
            return (), NOTHING
        values, own = (np.average(a[:, used], 0, weights[:, used]) for a in (steps, self._treated[:, 1:]))
        candidates = [Candidate(name, [arm[1:][used]]) for name, arm in self._table.neighbours_treated]
        acting, rival = acting_and_rival(values, [own], [0], [], candidates)
        alone, beside = (
            SeriesFit(values, [own], others, [0]).sum_of_slopes([0], [0])
            for others in ((), acting.terms + rival.terms)
        )
        if not (alone and (names := rival.names + acting.names)):
            return (), NOTHING
        # Where the schedule cannot tell, all of it may be theirs.
        return names, beside or alone.at_least(abs(alone.value))

    @cached_property
    def minutes(self) -> Estimate | None:
        """From the washouts that follow no flip."""
        if not self._table.washout_slices:
            return NOTHING
        if not (alone := self.washouts.step):
            return None
        names, beside_them = self.neighbours_in_washouts
        return self.washouts.added(no_surer_than(alone, beside_them) if names else alone)

    @cached_property
    def unexplained_minutes(self) -> Estimate:
        """What `minutes` has beyond an effect that is of one size throughout, or of one share."""
        if not (minutes := self.minutes) or minutes is NOTHING:
            return NOTHING
        measure = self._measure
        in_proportion = (
            measure.effect.value * (self.washouts.control / measure.control - 1)
            if measure.clear_of_zero
            else 0.0
        )
        return minutes.less(sorted((0.0, minutes.value, in_proportion))[1])

    @cached_property
    def fleet(self) -> FleetSeries:
        measure, table = self._measure, self._table
        applied = self._treated * ran_its_arm(measure.confirmed, measure.excluded)
        applied = applied if table.suspended is None else applied * ~table.suspended
        counts = self._counts * self._seen * (measure.ratio.has_data if measure.ratio else 1)
        return FleetSeries(applied, self._schedule.short.repeat(2, axis=1), counts, self._schedule.sides)

    @cached_property
    def _settling(self) -> Settling:
        requests = (self._measure.confirmed + self._measure.excluded) * self._seen
        usual = ratio(requests.sum(axis=1), self._seen.sum(axis=1))
        load = ratio(requests.sum(axis=0), usual @ self._seen)
        acts = abs(self._measure.effect.z) > SURELY_ACTS
        declared, may_ship = self._declared_us is not None, not self._table.longest_hold_left_us
        return Settling(
            self.fleet,
            load,
            self.horizon,
            self._day,
            declared,
            acts,
            may_ship,
            self._table.stage == "planned_end",
            self._table.neighbours,
        )

    @cached_property
    def phases(self) -> Integers:
        """By block, a number for the fleet's arm and whether it is in short pairs, settling or settled."""
        fleet = self.fleet
        treated, held = fleet.treated > 0.5 * (fleet.sides is None), fleet.short < 0.5
        clock = np.arange(len(held))
        stay = 1 + clock - np.maximum.accumulate(clock * np.diff(treated, prepend=treated[0]))
        return np.asarray(treated + 2 * held * (1 + (stay > max(WAITS) * self.horizon)))

    @cached_property
    def _for_those_to_come(self) -> Floats:
        """By block: what clusters that had yet to join would have added to the fleet's short-run effect."""
        contrast = self._contrast
        present = contrast.shares[:, None] * (
            np.arange(self._seen.shape[1]) >= self._schedule.joined[:, None]
        )
        effects = contrast.by_cluster(self._measure.cells) - contrast.mean(self._measure.cells)
        missing = (contrast.shares[:, None] - present) * effects
        return ratio(missing.sum(axis=0), present.sum(axis=0))

    @cached_property
    def doubt_of_those_to_come(self) -> Estimate:
        """The error of that, which the fleet's series cannot show."""
        contrast, joined = self._contrast, self._schedule.joined
        if not joined.any():
            return NOTHING
        unseen = np.sqrt(joined / self._seen.shape[1])[:, None] * contrast.scatter(self._measure.cells)
        return Estimate(0.0, norm(unseen.sum(axis=0)), max(int(unseen.any(axis=0).sum()) - 1, 1))

    def holds_of_mean(self) -> tuple[Holds | None, Beside]:
        """Each cluster's own level is left out, so that losing one moves nothing."""
        if not self._was_held:
            return None, Beside()
        measure, counts, sides = self._measure, self.fleet.counts, self._schedule.sides
        values = measure.ratio.over_the_holds() if measure.ratio else measure.values
        values = values + self._for_those_to_come * self._treated
        values = values - ratio((values * counts).sum(axis=1), counts.sum(axis=1))[:, None]
        if sides is None:
            return self.holds_of(self.fleet.of(values))
        halves = (self._weights[:, None] * (counts > 0) * (sides == side) for side in (1, -1))
        first, second = (ratio((each * values).sum(axis=0), each.sum(axis=0)) for each in halves)
        return self.holds_of(self.fleet.of(values), evenly=self.fleet.bridged((first - second) / 2))

    def holds_of(
        self, by_block: Floats, q: float | None = None, evenly: Floats | None = None
    ) -> tuple[Holds | None, Beside]:
        """Of a mean, or of the quantile `q`. None until the whole fleet has had the time to settle.

        The first allows for the neighbours that act.

        Between two halves, the noise is mostly the busiest clusters'. A series that weighs the clusters more
        `evenly` shows better whether there is an effect, though not the average request's.
        """
        if not self._was_held:
            return None, Beside()
        worse = 1 if self._measure.series.metric.better == "lower" else -1
        by_block, settling = self.fleet.bridged(by_block), self._settling

        def beside(theirs: Sequence[Floats] | None) -> Holds | None:
            @cache
            def after(blocks: int) -> Settled | None:
                if evenly is None or not (even := settling.settled(evenly[:blocks], worse, theirs=theirs)):
                    return settling.settled(by_block[:blocks], worse, q, theirs=theirs)
                settled = settling.settled(by_block[:blocks], worse, q, even.shapes, theirs)
                return settled and replace(settled, steady=min(even.answers, key=lambda each: abs(each.z)))

            now = after(len(by_block))
            return Holds(now, after, len(by_block), self.horizon) if now else None

        if not self._table.neighbours:
            return beside(None), Beside()
        acting, rival = settling.acting_and_rival(by_block, q)
        with_rival = (beside(acting.terms + rival.terms),) if rival.names else ()
        names = tuple(dict.fromkeys(rival.names + acting.names))
        return beside(acting.terms), Beside(names, beside(None), with_rival)

    @cached_property
    def _was_held(self) -> bool:
        return not self._table.settles_in_washout and self.fleet.was_seen_after(self.horizon)

    @cached_property
    def sign_of_carry_over(self) -> Estimate | None:
        """How far one lag moves the effect, in the fleet as one and between its clusters.

        It cannot tell where the effect ends. It checks the user's word that there is no carry-over.
        """
        lag = min(self.horizon, self._seen.shape[1]) * TELLING_LAG
        term = unsettled(self._treated, lag)
        moves = -self._shown(term)
        own = (
            self._fit_apart(term).slope(moves)
            if self._differ and self._in_company.sum() >= 2 * MIN_PAIRS
            else None
        )
        whole = self._fit_fleet(term, lag).slope(moves)
        return own.pooled_with(whole) if own and whole and own.se and whole.se else own or whole

    def _fit_apart(self, term: Floats) -> Regression:
        # Holds and short pairs may cover the hours unequally, and the effect may differ by hour.
        treated, pooled = self._treated, self._pooled(self._values)
        by_hour = [self._apart(each) for each in (*self._in_short_pairs, *(treated * w for w in self._waves))]
        nuisances = [treated, self._pooled(treated), treated * self._load, pooled, *self._waves[:2]]
        return self._by_cluster(
            self._apart(self._values), self._apart(term), nuisances, by_hour, self._in_company
        )

    def _fit_fleet(self, term: Floats, lag: float) -> Regression:
        share, term, *short = (self._weights[None] @ a for a in (self._treated, term, *self._in_short_pairs))
        seen = self._weights[None] @ self._seen > 0.5
        # No toss decided that control came before the start, so what fades from then on is no evidence.
        fading = np.exp(-np.arange(seen.shape[1]) / lag)[None]
        nuisances = [share, share * self._load, fading, *self._waves, *short]
        return Regression(self._pooled(self._left), [term], nuisances, seen, np.ones(1))

    @cached_property
    def _in_short_pairs(self) -> list[Floats]:
        """One array by cluster and block, or none if there are no holds to tell them from."""
        short = self._schedule.short
        return [short.repeat(2, axis=1) * 1.0] if self._schedule.rounds and not short.all() else []

    def _shown(self, term: Floats) -> float:
        """How much of a term with a slope of 1 the short blocks' effect holds."""
        return self._contrast.mean(self._contrast.differences(term * self._scales))

    def _by_cluster(
        self,
        values: Floats,
        term: Floats,
        nuisances: Sequence[Floats],
        common: Sequence[Floats] = (),
        blocks: Flags | slice = _ALL,
    ) -> Regression:
        terms, nuisances = (
            [self._gaps.filled(each)[:, blocks] for each in group] for group in ((term, *common), nuisances)
        )
        return Regression(values[:, blocks], terms, nuisances, self._seen[:, blocks], self._weights)

    @cached_property
    def _in_company(self) -> Flags:
        """By block. A cluster that runs alone is the fleet, and would seem to have no noise of its own."""
        return np.asarray(self._seen.sum(axis=0) > 1)

    def _pooled(self, array: Floats) -> Floats:
        return np.asarray(self._weights[None] @ self._gaps.filled(array))

    def _apart(self, array: Floats) -> Floats:
        return self._gaps.filled(array) - self._pooled(array)

    @cached_property
    def _levels(self) -> Floats:
        measure = self._measure
        return ratio((measure.values * measure.counts).sum(axis=1), measure.counts.sum(axis=1))

    @cached_property
    def _scales(self) -> Floats:
        """A column. Where every cluster's level is positive, effects are taken to be in proportion to it."""
        levels, shares = self._levels, self._contrast.shares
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

    @property
    def _day(self) -> float | None:
        """In blocks."""
        return UNITS_US["d"] / self._table.block_us if self._table.block_us else None

    @cached_property
    def _waves(self) -> list[Floats]:
        return [wave[None] for wave in daily_waves(self._pooled(self._left)[0], self._day, MIN_DAYS)]
