"""Where an effect ends up: one regression of the fleet's series on the arm.

An effect may reach its end in many ways, and the data seldom says which. So each way is a shape: a term that
is zero once the effect has settled. Shapes that the data clearly shows join the model. Each of the others is
then fitted beside it in turn, and every such fit is an answer. Harm that comes after the time to settle has
shapes too, which only ever count against the treatment.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.fft import rfft

from switchback.analysis.estimates.episodes import STEPS, effect_in_an_episode
from switchback.analysis.estimates.fleet_series import FleetSeries
from switchback.analysis.estimates.intervals import Estimate
from switchback.analysis.estimates.jumps import jumpy_flips, release_size
from switchback.analysis.estimates.mix import mix_terms
from switchback.analysis.estimates.neighbour_terms import Allowance, Candidate, acting_and_rival, terms_of
from switchback.analysis.estimates.shapes import early_shapes, lags_of, late_shapes
from switchback.analysis.estimates.spectrum import SeriesFit
from switchback.analysis.estimates.spikes import Spikes, spike_heights
from switchback.analysis.inputs.table import Floats, Integers, Neighbour

MAX_SHAPES = 3
MAX_JUMPS = 48
JUMP_BLOCKS = 2
"""On either side of a jump, so many blocks show it."""
SHAPE_ERROR = 0.004
"""That one shape is clear by chance."""
LATE_ERROR, LEANING_ERROR = 0.01, 0.1
"""Late harm that is clear at the first joins every answer. At the second, a steady rise is one more."""
EARLY_SHARE = 0.01
"""Of those errors, until the longest hold has ended. Nothing ships before then, and each look would be a new
chance for noise to take a verdict away."""
CERTAIN = 4
"""Late harm rests on one hold, in which a release or an incident would look the same. So the effect without
it stays an answer, up to this many standard errors. It always does until the flip back has shown whether the
harm goes with treatment, and if nothing else shows that treatment acts."""
LOAD_ERROR, LOAD_SHIFT = 0.02, 0.01
"""Treatment moves the fleet's traffic if that is clear at this error, and by more than this share."""
HARMONICS = 3
MIN_DAYS, MIN_GUESSED_DAYS = 2, 4
"""In a shorter run, a daily cycle cannot be told from the holds. It then counts as noise."""

_ARM, _SHORT, _SLOWEST = range(3)


@dataclass(frozen=True)
class Settled:
    """Only `with_neighbours` holds the `spikes`."""

    steady: Estimate
    """The effect if it never moves. That is mostly the short run's, since flips measure it best."""
    held: Estimate | None
    """The same from the holds alone, and so independent of the short blocks."""
    answers: tuple[Estimate, ...]
    """With only the clear shapes, and then with each other shape beside them."""
    spikes: Spikes
    shapes: tuple[int, ...]
    """The numbers of those that are clear, and so in every answer."""
    moved: Estimate | None
    """How far the clearest shape moves the effect. None if no shape is clear."""
    late: Estimate | None
    """What time on treatment beyond the horizon adds, if that is clear."""
    leaning: tuple[Estimate, ...]
    """With late harm that the data only leans towards, or without one that is not certain."""
    episode: Estimate | None
    """The effect in a clear stretch of harm late in a hold."""
    with_jumps: Estimate | None = None
    """If a clear shape may be only jumps in the noise: the effect beside them."""
    with_neighbours: tuple[Estimate | None, ...] = ()
    """If there are any: the first answer, with the same shapes for each of them. None if that leaves none."""

    @property
    def allowed(self) -> list[Estimate]:
        return [*self.answers, *self.leaning, *filter(None, [self.episode])]


class Settling:
    """What the schedule and the traffic give. It serves any statistic of the fleet, by block."""

    def __init__(
        self,
        fleet: FleetSeries,
        load: Floats,
        horizon: float,
        day: float | None,
        declared: bool,
        acts: bool,
        may_ship: bool,
        final: bool,
        neighbours: Sequence[Neighbour] = (),
    ) -> None:
        """`horizon` and `day` are in blocks.

        If the user `declared` the horizon, late shapes only test that, and do not enter the answer. Unless
        the short blocks show that treatment `acts` at all, a shape may be only releases at the holds' flips.
        """
        self._fleet, self._requests, self._acts = fleet, load, acts
        self._horizon, self._day, self._declared = horizon, day, declared
        self._late_share = 1.0 if may_ship else EARLY_SHARE
        self._final, self._neighbours = final, neighbours

    def acting_and_rival(self, values: Floats, q: float | None) -> tuple[Allowance, Allowance]:
        """Among the neighbours. See `neighbour_terms`."""
        own = [*self._early, *self._late, *self._steps]
        signal = self._signal(range(len(self._early), len(self._early) + len(self._late)))
        return acting_and_rival(values, own, sorted(signal), self._nuisances(values, q), self._candidates)

    def settled(
        self,
        values: Floats,
        worse: int,
        q: float | None = None,
        shapes: Sequence[int] = (),
        theirs: Sequence[Floats] | None = None,
    ) -> Settled | None:
        """`values` are means by block, or else the quantile `q`. `worse` is the sign of harm.

        With fewer values than blocks, it is an earlier look, and late harm is not looked for. `shapes` are
        known to be there, and so are `theirs`, which are neighbours' terms. Without those, neighbours are
        ignored. None if the schedule cannot tell.
        """
        blocks, fleet = len(values), self._fleet
        whole = blocks == len(fleet.requests)
        terms = [each[:blocks] for each in (*self._early, *self._late * whole)]
        if not (np.ptp(terms[_ARM]) and fleet.requests[:blocks].any()):
            return None
        early, lates = range(1, len(self._early)), range(len(self._early), len(terms))
        nuisances = [*self._nuisances(values, q), *(each[:blocks] for each in theirs or ())]
        # The vague wait is only ever one more answer. In the model, it would take the place of late harm.
        sharp = [each for at, each in enumerate(terms) if at != early[-1]]
        heights = spike_heights(values, [*sharp, *nuisances], 2 * max(round(self._horizon / 3), 2) + 1)
        values, spikes = values - heights, Spikes.of(heights, terms[_ARM], fleet.requests[:blocks])

        signal = self._signal(lates)
        fit = SeriesFit(values, terms, nuisances, sorted(signal))
        model = _with_clear_shapes(fit, [_ARM, *shapes], early[:-1])
        found = list(self._late_harm(fit, model, lates, worse))
        clear = [each for each, is_clear in found if is_clear][:1]
        if (kept := {_SHORT, _SLOWEST, *clear, *model}) != signal:
            fit = SeriesFit(values, terms, nuisances, sorted(kept))
        on_time, model, summed = model, [*model, *clear], [_ARM, *clear * (not self._declared)]
        jumpy = jumpy_flips(values, terms[_ARM], fleet.short[:blocks], nuisances, self._day)
        flips = np.isin(np.arange(blocks), jumpy[:, None] + np.arange(-JUMP_BLOCKS, JUMP_BLOCKS)) & (
            not self._acts
        )
        steady, likeliest = (fit.sum_of_slopes(each, summed, flips) for each in ([_ARM], model))
        others = fit.sums_of_slopes([[*model, each] for each in early if each not in model], summed, flips)
        if not (steady and likeliest) or None in others:
            return None
        leaning = [
            fit.sum_of_slopes([*model, each], [_ARM, each])
            for each, _ in found
            if not clear and each == lates[0]
        ]
        if late := fit.sum_of_slopes(model, clear, flips) if clear else None:
            # It may rest on two jumps: where it begins, and the flip back.
            late = late.at_least(release_size(values, [terms[_ARM], *nuisances], self._day) / math.sqrt(2))
        if late and not self._declared and not (abs(late.z) >= CERTAIN and self._acts and self._may_convict):
            leaning = [fit.sum_of_slopes(model, [_ARM], flips), None if self._acts else steady]
        elif late and not self._declared:
            leaning = [self._at_the_flip_back(values, [terms[each] for each in on_time], nuisances)]
        known = [terms[each] for each in sorted({_SHORT, _SLOWEST, *on_time})]
        with_neighbours = []
        if theirs is not None and whole:
            wider = self._with_faster_lags(model)
            beside_all = SeriesFit(values, terms, [*nuisances, *self._like_ours(wider)], sorted(kept))
            effect = beside_all.sum_of_slopes(wider, summed, flips)
            with_neighbours = [effect and effect.plus(spikes.effect)]
        return Settled(
            steady,
            fit.sum_of_slopes([_ARM, _SHORT], [_ARM], flips),
            (likeliest, *filter(None, others)),
            spikes,
            tuple(on_time[1:]),
            fit.sum_of_slopes(on_time[:2], on_time[1:2]) if on_time[1:] else None,
            fit.sum_of_slopes(model, clear) if clear else None,
            tuple(filter(None, leaning)),
            effect_in_an_episode(values + heights, known, nuisances, self._steps, worse, self._late_share)
            if whole
            else None,
            _beside_jumps(values, terms, nuisances, sorted(kept), model, summed, jumpy) if whole else None,
            tuple(with_neighbours),
        )

    def _at_the_flip_back(
        self, values: Floats, on_time: list[Floats], nuisances: list[Floats]
    ) -> Estimate | None:
        """The effect as the longest stay ends. An incident that was over by then fits a late shape too."""
        fleet = self._fleet
        last = fleet.by_stay(lambda stay: stay > fleet.longest_stay - max(self._horizon / 3, 1))
        terms = [*on_time, *self._steps[:-1], *(each - last for each in self._steps[-1:]), last]
        every = range(len(terms))
        return SeriesFit(values, terms, nuisances, every).sum_of_slopes(every, [_ARM, every[-1]])

    def _signal(self, lates: range) -> set[int]:
        """A shape that was left in the residuals would pass for slow noise, and so hide itself."""
        return {_ARM, _SHORT, _SLOWEST, *lates[: 2 * (not self._declared)]}

    @cached_property
    def _candidates(self) -> list[Candidate]:
        fleet = self._fleet
        return [
            Candidate(each.name, [*map(fleet.bridged, terms_of(each, len(fleet.requests), self._horizon))])
            for each in self._neighbours
        ]

    def _with_faster_lags(self, model: list[int]) -> list[int]:
        """A true time constant lies between two of ours, and a neighbour's misfit could pass for ours."""
        lags = range(_SLOWEST, _SLOWEST + len(lags_of(self._horizon)) - 1)
        return sorted({*model, *(each + 1 for each in model if each in lags)})

    def _like_ours(self, model: list[int]) -> Iterator[Floats]:
        """Every neighbour's terms that are like these of ours. Their late shapes follow their own holds."""
        early = len(self._early)
        on_time = {each - _SLOWEST for each in model if _SLOWEST <= each < early} | {*[0] * (len(model) > 1)}
        for _, (arm, *terms) in self._candidates:
            yield from (arm, *(terms[each] for each in on_time))
            if max(model) >= early:
                yield from terms[early - _SLOWEST :]

    def _late_harm(
        self, fit: SeriesFit, model: list[int], lates: Sequence[int], worse: int
    ) -> Iterator[tuple[int, bool]]:
        """The late shapes that the data leans towards, the likeliest first, and whether each is clear."""
        if not (models := [[*model, each] for each in lates]):
            return
        slopes = fit.sums_of_slopes(models, lates)
        for at in np.argsort(-fit.explained(models)):
            if not (slope := slopes[at]):
                continue
            if self._declared:
                if abs(slope.value) > slope.half_width(SHAPE_ERROR):
                    yield lates[at], True
            elif worse * slope.value > slope.half_width(LEANING_ERROR * self._late_share):
                yield lates[at], worse * slope.value > slope.half_width(LATE_ERROR * self._late_share)

    @cached_property
    def _early(self) -> list[Floats]:
        """The arm, the arm in short pairs, and then the shapes."""
        fleet = self._fleet
        return [
            fleet.treated,
            -fleet.arm_in_short_pairs,
            *early_shapes(fleet.treated, fleet.by_stay, self._horizon),
        ]

    @cached_property
    def _late(self) -> list[Floats]:
        fleet = self._fleet
        return late_shapes(fleet.treated, fleet.by_stay, self._horizon, fleet.longest_stay, self._declared)

    @cached_property
    def _may_convict(self) -> bool:
        """The fleet has settled since a stay that was nearly the longest, or no later look will come."""
        is_late = np.abs(self._late[-1]) > np.abs(self._late[-1]).max() / 2
        last = np.flatnonzero(is_late[:-1] & ~is_late[1:])
        return self._final or bool(last.size and len(is_late) - 1 - last[0] >= self._horizon)

    @cached_property
    def _steps(self) -> list[Floats]:
        """The time on treatment beyond the horizon, in equal parts of at least a third of the horizon."""
        fleet, horizon = self._fleet, self._horizon
        count = min(int((fleet.longest_stay - horizon) / max(horizon / 3, 1)), STEPS)

        def after(blocks: float) -> Floats:
            return fleet.by_stay(lambda stay: stay > blocks)

        return list(-np.diff([*map(after, np.linspace(horizon, fleet.longest_stay, count + 1))], axis=0))

    def _nuisances(self, values: Floats, q: float | None) -> list[Floats]:
        """An effect may follow the load and the hour, and is wanted where the average request meets it."""
        fleet, blocks, waves = self._fleet, len(values), self._waves(values)
        load = [each[:blocks] for each in self._load]
        centred = [each - np.average(each, weights=fleet.requests[:blocks]) for each in (*load, *waves[:2])]
        arm = fleet.treated[:blocks] - 0.5 * (fleet.sides is None)
        mix = [] if q is None else mix_terms(fleet.counts[:, :blocks], q, self._horizon, waves)
        mix = [
            fleet.bridged(np.pad(each, (0, len(fleet.requests) - blocks), "edge"))[:blocks] for each in mix
        ]
        return [fleet.short[:blocks], *load, *waves, *(arm * each for each in centred), *mix]

    @cached_property
    def _load(self) -> list[Floats]:
        """It explains weekends and other slow noise. If treatment moves it, it explains the effect too."""
        load = self._fleet.bridged(self._requests)
        load = load / load.mean()
        fit = SeriesFit(load, [self._early[_ARM], self._early[_SLOWEST]], self._waves(load), (0, 1))
        shift = fit.sum_of_slopes((0, 1), (0,))
        return [] if shift and abs(shift.value) > max(shift.half_width(LOAD_ERROR), LOAD_SHIFT) else [load]

    def _waves(self, series: Floats) -> list[Floats]:
        share = self._fleet.treated[: len(series)]
        left = series if self._day else series - np.polyval(np.polyfit(share, series, 1), share)
        return daily_waves(left, self._day, MIN_DAYS)


def _beside_jumps(
    values: Floats,
    terms: list[Floats],
    nuisances: list[Floats],
    signal: list[int],
    model: list[int],
    summed: list[int],
    flips: Integers,
) -> Estimate | None:
    """With a free jump at each of the `flips`. None if there is none, or no shape that they could explain."""
    if not (model[1:] and len(flips)):
        return None
    jumps = [1.0 * (np.arange(len(values)) >= flip) for flip in flips[:MAX_JUMPS]]
    fit, free = (
        SeriesFit(values, [*terms, *jumps], nuisances, signal),
        range(len(terms), len(terms) + len(jumps)),
    )
    # Shapes that jumps can stand in for altogether leave only the short blocks' answer.
    return fit.sum_of_slopes([*model, *free], summed) or fit.sum_of_slopes([_ARM, *free], [_ARM])


def _with_clear_shapes(fit: SeriesFit, model: list[int], shapes: Sequence[int]) -> list[int]:
    """The clearest joins first."""
    for _ in range(MAX_SHAPES):
        best = shapes[int(fit.explained([[*model, each] for each in shapes]).argmax())]
        slope = None if best in model else fit.sum_of_slopes([*model, best], [best])
        if not slope or abs(slope.value) <= slope.half_width(SHAPE_ERROR):
            break
        model = [*model, best]
    return model


def daily_waves(series: Floats, day: float | None, min_days: float) -> list[Floats]:
    """They add up to a daily cycle. With no `day` in blocks, it is the strongest cycle of the series."""
    blocks, fine = len(series), 16
    if day:
        days = blocks / day
    else:
        strength = np.abs(rfft(series - series.mean(), fine * blocks))
        days = float((strength * (np.arange(len(strength)) >= fine * MIN_GUESSED_DAYS)).argmax()) / fine
    angles = 2 * np.pi * days * np.arange(blocks) / blocks
    harmonics = [n for n in range(1, HARMONICS + 1) if min_days <= days < blocks / (7 * n)]
    return [wave(n * angles) for n in harmonics for wave in (np.sin, np.cos)]
