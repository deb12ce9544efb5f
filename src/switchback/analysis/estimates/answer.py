"""The one interval for what a full launch would do.

It is the smallest that holds two things. One is the likeliest answer with a strict interval, which keeps
verdicts on no effect rare. That answer is the short blocks' effect, plus any bias that is clearly not zero.
The other is a bound on every answer that the data allows, with each bias added whether it is clear or not.
So a schedule that can see nothing proves nothing.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from functools import cached_property, reduce

from switchback.analysis.checks.biases import BEYOND_CHANCE, Biases
from switchback.analysis.estimates.intervals import FULL_RUN, MIN_PAIRS, Estimate, Look
from switchback.analysis.estimates.long_run_effect import NOTHING, Beside, Holds
from switchback.analysis.estimates.settling import Settled
from switchback.analysis.report import Interval

CHOSEN_SHARE = 0.1
"""Of the error, for an answer that a test chose. A test that fails by chance picks one that is far off."""
HELD_FINAL_SHARE = 0.75
"""Of the primary metric's error at the planned end, once holds join the answer with their rougher error."""
NOISE_ERROR = 0.001
"""Nearly four standard errors, so that a bound on no effect seldom lies beyond them."""


@dataclass(frozen=True)
class Answer:
    """For one statistic. A `scale` turns the mean's units into its own.

    Washouts have no histograms. So they add doubt to an answer `of_quantile`, and never move it.
    """

    biases: Biases
    short: Estimate
    holds: Holds | None
    look: Look
    scale: float = 1.0
    beside: Beside = field(default_factory=Beside)
    of_quantile: bool = False

    @cached_property
    def short_run(self) -> Estimate:
        """The short blocks' effect, with what their washouts clearly add."""
        return self._plus(self.short, [self._clear_minutes])

    @property
    def _clear_minutes(self) -> Estimate:
        return NOTHING if self.of_quantile else self.biases.minutes

    @cached_property
    def _minutes(self) -> Estimate:
        launch = self.biases.launch
        if not self.of_quantile:
            return launch.minutes or NOTHING
        found = launch.unexplained_minutes
        return found if found is NOTHING else Estimate(0.0, max(found.se, abs(found.value) / 2), found.df)

    @property
    def neighbours(self) -> tuple[str, ...]:
        """The other experiments that show in the data."""
        return tuple(dict.fromkeys(self.beside.names + self.biases.launch.neighbours_in_washouts[0]))

    @property
    def alone(self) -> "Answer":
        """With holds that ignore them."""
        return replace(self, holds=self.beside.alone, beside=Beside())

    @cached_property
    def with_rival(self) -> list["Answer"]:
        return [replace(self, holds=each, beside=Beside()) for each in self.beside.with_rival]

    @property
    def settled(self) -> Settled | None:
        return self.holds.now if self.holds else None

    @cached_property
    def interval(self) -> Interval:
        return hull(self.likeliest, self.launch, self._if_only_jumps())

    def _if_only_jumps(self) -> Interval:
        """The short blocks' answer, if jumps in the noise could be all that moved the effect away from it."""
        strict, short = self.look.with_share(CHOSEN_SHARE), self.short
        beside = self.settled and self.settled.with_jumps
        doubts = (self._least_known, beside) if beside else ()
        if any(abs(each.value - short.value) < strict.reach(each.plus(short)) for each in doubts):
            return self.look.interval(self.short_run)
        return Interval()

    @cached_property
    def likeliest(self) -> Interval:
        return hull(self._likeliest(), *(each.likeliest for each in self.with_rival))

    @cached_property
    def _likeliest_effect(self) -> tuple[Estimate, Look]:
        settled, found = self.settled, [self.biases.shared]
        effect = self._plus(self.short, found)
        if settled and self.from_holds:
            found = [each for each in (settled.moved, settled.late) if each]
            effect = settled.held if settled.held and not found else settled.answers[0]
            effect = effect.plus(settled.spikes.effect)
        elif settled and settled.held and effect.se:
            effect = effect.pooled_with(settled.held.plus(settled.spikes.effect))
        chosen = any(abs(each.value) < each.half_width(BEYOND_CHANCE) for each in found)
        look = self.look.with_share(CHOSEN_SHARE) if chosen else self.look
        if settled and look.of_primary and look.final and not chosen:
            look = look.with_share(HELD_FINAL_SHARE)
        return effect, look

    def _likeliest(self) -> Interval:
        biases, (effect, look) = self.biases, self._likeliest_effect
        interval = look.interval(self._plus(effect, [self._clear_minutes]))
        if self.beside_all:
            found, its_look = self.beside_all
            interval = hull(interval, its_look.interval(found))
        if not self.from_holds or self._short_blocks_agree(effect):
            return interval
        strict = self.look.with_share(CHOSEN_SHARE)
        interval = hull(interval, strict.interval(self._least_known))
        # One round cannot tell a hold's effect from an incident that lasted as long.
        one_round = len(biases.table.schedule.ended_rounds) < 2 and biases.table.running
        return hull(interval, self.look.interval(self.short_run)) if one_round else interval

    @cached_property
    def beside_all(self) -> tuple[Estimate, Look] | None:
        """The likeliest effect with every neighbour fitted, and the look for it. None if there are none.

        Many neighbours may leave it unable to tell that effect from none. The short blocks then stand in if
        they show it, since they have tosses enough for any number of neighbours.
        """
        if not (self.settled and self.settled.with_neighbours):
            return None
        (found,), (effect, look) = self.settled.with_neighbours, self._likeliest_effect
        says_nothing = found and max(abs(found.value), abs(found.value - effect.value)) < look.reach(found)
        if not found or (says_nothing and self._short_blocks_agree(effect)):
            found, look = self.short, self.look
        return self._plus(found, [self._clear_minutes]), look

    def _short_blocks_agree(self, effect: Estimate) -> bool:
        """By themselves they show an effect of this sign, so it does not rest on a few flips."""
        short = self.look.interval(self.short)
        return (short.low or 0) > 0 if effect.value > 0 else (short.high or 0) < 0

    @property
    def from_holds(self) -> bool:
        """The effect clearly moves, so the short blocks do not give it."""
        return bool(self.settled and (self.settled.moved or self.settled.late or self.biases.drifts))

    @cached_property
    def launch(self) -> Interval:
        """Empty if this schedule cannot tell what a launch would do."""
        if not (self.look.share and all(each.allowed for each in (self, *self.with_rival))):
            return Interval()
        return hull(*map(self._bound, self.allowed), *(each.launch for each in self.with_rival))

    @property
    def noise(self) -> float:
        """How far from the truth a full run's bound may well end. A guardrail need not rule out less.

        What the neighbours' terms add to that excuses no harm.
        """
        return min(self._noise, self.alone._noise) if self.beside.names else self._noise

    @property
    def _noise(self) -> float:
        """That of a full run.

        A shorter run has a larger error and knows it less well, but haste excuses no more harm. So the error
        is scaled to what a full run would have. Its freedom grows about as fast as the error falls.
        """
        if self.launch.high is None:
            return math.inf
        estimate = self._least_known
        root = math.sqrt(min((self._length or FULL_RUN) / FULL_RUN, 1))
        in_full = Estimate(estimate.value, estimate.se * root, estimate.df / root)
        reach = in_full.half_width(NOISE_ERROR * self.look.share)
        if self.look.final or not self._length:
            return reach
        # Waiting is cheap, so one standard error towards harm is too much.
        return min(reach, (self._bound(estimate).high or 0) - estimate.value + estimate.se)

    @property
    def _least_known(self) -> Estimate:
        """Of the ways to settle."""
        return max(self.allowed[: len(self.settled.answers) if self.settled else 1], key=lambda each: each.se)

    def _bound(self, estimate: Estimate) -> Interval:
        return self.look.bound(estimate, self._length, self.biases.table.settles_within_us is not None)

    @property
    def _length(self) -> float | None:
        return 2 * self.biases.table.pairs / self.biases.launch.horizon if self.settled else None

    @cached_property
    def allowed(self) -> list[Estimate]:
        """Every answer that the data allows."""
        biases, launch = self.biases, self.biases.launch
        if settled := self.settled:
            both = settled.spikes.effect, settled.spikes.with_unseen
            return [self.with_minutes(each.plus(spikes)) for spikes in both for each in settled.allowed]
        if not biases.table.settles_in_washout:
            return []
        # To choose a coin that never flips the fleet, and declare no memory, is to vouch for what it shares.
        shared = launch.shared if biases.table.schedule.together.sum() >= MIN_PAIRS else biases.shared
        if shared is None:
            return []
        effect = self._plus(self.short, [shared, self._minutes])
        return [effect, *(effect.less(-self.scale * move) for move in biases.possible_moves)]

    def with_minutes(self, effect: Estimate) -> Estimate:
        return self._plus(effect, [self._minutes, self.biases.launch.doubt_of_those_to_come])

    def _plus(self, effect: Estimate, biases: Iterable[Estimate]) -> Estimate:
        total = reduce(Estimate.plus, (b.times(self.scale) for b in biases if b is not NOTHING), effect)
        return total.at_least(min(self.biases.least_error * self.scale, self.short.se))


def hull(first: Interval, *others: Interval) -> Interval:
    """With the first one's effect. Others that have no ends are left out."""
    low, high = first.low, first.high
    for each in others:
        if not (low is None or high is None or each.low is None or each.high is None):
            low, high = min(low, each.low), max(high, each.high)
    return Interval(first.effect, low, high)
