"""Which of the estimates in `launch` are clearly not zero. Those are added to the short blocks' effect.

Carry-over is added only where holds measured it, and not against the user's word that there is none.
Otherwise it withholds the verdict. `evidence` asks the other question: whether the verdict stands once every
estimate is added, clear or not.
"""

import math
from collections.abc import Iterable
from functools import cached_property, reduce
from typing import NamedTuple

from switchback.analysis.checks import carry_over
from switchback.analysis.checks.carry_over import largest, shown
from switchback.analysis.headline import amount
from switchback.analysis.intervals import MIN_PAIRS, Estimate, Look
from switchback.analysis.launch import NOTHING, Launch
from switchback.analysis.measure import Measure
from switchback.analysis.report import Check, Interval
from switchback.schedule.assignment import DEFAULT_HOLD_US
from switchback.schedule.durations import format_duration

SHARED_ERROR = 0.005
MINUTES_ERROR = 0.005
SLOW_ERROR = 0.01
SECOND_OPINION_ERROR = 0.005
CHOSEN_SHARE = 0.1
"""Of the error, for an answer that a test chose. A test that fails by chance picks one that is far off."""
BEYOND_CHANCE = 2e-4
"""A bias that is clear even at this level was not picked by chance."""
ROUNDING_GAIN = 1e4
"""A regression may magnify rounding by this much."""


class SecondOpinion(NamedTuple):
    """Carry-over measured with one assumption fewer, and so with more noise."""

    slow: Estimate
    gap: Estimate
    """Zero if that assumption holds."""
    cause: str
    """What a gap would mean, as a clause."""
    contradicts_user: bool = False


class _Finding(NamedTuple):
    check: Check
    added: Estimate = NOTHING


class Biases:
    """A `scale` turns the mean's units into those of the statistic in question."""

    def __init__(self, measure: Measure) -> None:
        self._measure, self.table = measure, measure.table
        self.declared = self.table.settles_in_washout
        settles_us = (not self.declared and self.table.settles_within_us) or DEFAULT_HOLD_US
        self.launch = Launch(measure, settles_us)
        self.follows_holds = not self.declared and self.launch.has_held and bool(self.launch.slow)

        quick = [carry_over.check_slices(measure), carry_over.check_previous_arm(measure)]
        shared, minutes, slow = self._shared(), self._minutes(), self._slow()
        self._chosen = any(
            abs(each.added.value) < each.added.half_width(BEYOND_CHANCE) for each in (shared, slow)
        )
        if self.follows_holds:
            if slow.added is NOTHING and any(check.status == "failed" for check in quick):
                slow = slow._replace(added=self.launch.slow or NOTHING)
            quick = [_allowed_for(check) for check in quick]
        self.checks = [*quick, shared.check, minutes.check, slow.check]
        if (
            self.table.stage == "running"
            and self.table.schedule.rounds
            and not (self.declared or self.follows_holds)
        ):
            self.checks = [_until_the_holds(check) for check in self.checks]
        self.from_holds = slow.added is not NOTHING
        self._found = shared.added, minutes.added, slow.added

    def answer(self, short: Estimate, look: Look, scale: float = 1.0) -> Interval:
        """The short blocks' effect, plus the biases that were found."""
        look = look.with_share(CHOSEN_SHARE) if self._chosen else look
        return look.interval(_total(short, self._found, scale))

    def settled(self, short: Estimate, scale: float = 1.0, slow: Estimate | None = None) -> Estimate | None:
        """The short blocks' effect plus every bias, found or not. None if one of them cannot be measured."""
        launch, shared = self.launch, self.launch.shared
        if self.declared and self.table.schedule.together.sum() < MIN_PAIRS:
            shared = self._found[0]  # To choose such a coin, and to declare no memory, is to vouch for this.
        if shared is None or not (self.declared or self.follows_holds):
            return None
        slow = slow or (self._found[2] if self.from_holds or self.declared else launch.slow)
        return _total(short, [shared, launch.minutes or NOTHING, slow or NOTHING], scale)

    @cached_property
    def second_opinions(self) -> list[SecondOpinion]:
        launch, opinions = self.launch, []
        wrong = "`settles_within` is wrong"
        if self.declared:
            slow, sign = launch.slow, launch.sign_of_carry_over
            return [SecondOpinion(slow, sign, wrong, True)] if slow and sign else []
        if launch.settles_us < DEFAULT_HOLD_US and launch.slow and (longer := Launch(self._measure).slow):
            gap = Estimate(longer.value - launch.slow.value, max(longer.se, launch.slow.se), longer.df)
            opinions.append(SecondOpinion(longer, gap, wrong, True))
        if not launch.slow_apart:
            return opinions
        if (whole := launch.slow_in_fleet) and (sign := launch.sign_of_slow_sharing):
            opinions.append(
                SecondOpinion(whole, sign, "something that the clusters share is slow to respond")
            )
        if by_traffic := launch.slow_by_traffic:
            opinions.append(
                SecondOpinion(*by_traffic, "the busiest clusters settle differently from the rest")
            )
        return opinions

    @property
    def horizon(self) -> str:
        """How long carry-over is allowed for."""
        blocks = f"{math.ceil(self.launch.horizon)} blocks"
        return format_duration(self.launch.settles_us) if self.table.block_us else blocks

    def _shared(self) -> _Finding:
        if (shared := self.launch.shared) is NOTHING:
            return _Finding(Check("shared", "passed", "The effect is that of the whole fleet changing arm."))
        assumed = "This takes the clusters to share nothing that the change affects"
        if shared is None:
            return _Finding(Check("shared", "untested", f"{assumed}, which this schedule cannot show."))
        found = f"The change also acts through something that the clusters share, by {shown(shared)}."
        missed = f"{assumed}. An effect of {amount(largest(shared))} could be missed."
        passed = Check("shared", "passed", missed, bears=self.declared)
        return self._finding("shared", shared, SHARED_ERROR, found) or _Finding(passed)

    def _minutes(self) -> _Finding:
        if not (minutes := self.launch.minutes):
            unseen = "The effect in the minutes that the washout drops went untested."
            return _Finding(Check("minutes", "untested", unseen))
        found = f"The effect differs in the minutes that the washout drops, which adds {shown(minutes)}."
        passed = Check("minutes", "passed", "The effect is the same in the minutes that the washout drops.")
        return self._finding("minutes", minutes, MINUTES_ERROR, found) or _Finding(passed)

    def _slow(self) -> _Finding:
        if not (slow := self.launch.slow):
            return _Finding(
                Check("long_holds", "untested", "Carry-over that outlasts a block went untested.")
            )
        for each in self.second_opinions:
            found = (
                f"The effect goes on moving, because {each.cause}. In all, it moves by {shown(each.slow)}."
            )
            if finding := self._carry_over(
                each.gap, SECOND_OPINION_ERROR, found, each.slow, each.contradicts_user
            ):
                return finding
        found = f"The effect takes longer than a block to settle, and moves by {shown(slow)} as it does."
        if not self.declared and (finding := self._carry_over(slow, SLOW_ERROR, found, slow)):
            return finding
        limit = f"Carry-over of up to {self.horizon} could move the effect by {amount(largest(slow))}"
        if self.launch.slow_apart:
            whole = self.launch.slow_in_fleet
            most = f"{amount(largest(whole))}" if whole else "any amount"
            limit += f", and by {most} in something that the clusters share"
        blind = not (self.declared or self.launch.slow_in_fleet)
        return _Finding(Check("long_holds", "passed", f"{limit}.", bears=blind))

    def _carry_over(
        self, sign: Estimate, error: float, found: str, slow: Estimate, contradicts_user: bool = False
    ) -> _Finding | None:
        if not (finding := self._finding("long_holds", sign, error, found)):
            return None
        usable = self.follows_holds and not contradicts_user
        if finding.check.status == "suspect":
            return None if usable else finding  # The evidence for a launch already allows for it.
        if usable:
            return finding._replace(added=slow)
        step = "Run a new experiment with the default `coin` and `hold`, and without `settles_within`."
        return _Finding(Check("long_holds", "failed", found, step))

    def _finding(self, name: str, bias: Estimate, error: float, found: str) -> _Finding | None:
        """None if the bias may be noise, or is less than the error of the effect that it would correct."""
        measure = self._measure
        floored = bias.at_least(measure.contrast.rounding(measure.values) * ROUNDING_GAIN)
        check = measure.judge(name, floored, error, max(measure.tolerance, measure.effect.se), found, "")
        if not check:
            return None
        return _Finding(_allowed_for(check), bias) if check.status == "failed" else _Finding(check)


def _total(short: Estimate, biases: Iterable[Estimate], scale: float) -> Estimate:
    return reduce(Estimate.plus, (each.times(scale) for each in biases if each is not NOTHING), short)


def _allowed_for(check: Check) -> Check:
    """A bias that has been measured is no fault."""
    if check.status == "failed":
        return Check(check.name, "passed", f"{check.finding} The answer allows for that.", bears=True)
    return Check(check.name, "passed", check.finding) if check.status == "suspect" else check


def _until_the_holds(check: Check) -> Check:
    """Carry-over only delays the verdict while the holds that will measure it are still to come."""
    step = "Let the experiment run into its long holds."
    return Check(check.name, "suspect", check.finding, step) if check.status == "failed" else check
