"""Which of the estimates in `launch` are clearly not zero, and the words for them.

Carry-over is no fault where holds measured it. It withholds the verdict where they cannot, or where it
contradicts the user's word. Each test has false alarms, so only a sign beyond chance does that. A lesser one
widens the interval, and a clear effect still gets its verdict.
"""

from switchback.analysis.checks import carry_over
from switchback.analysis.checks.carry_over import could_miss, largest, shown
from switchback.analysis.estimates.intervals import Estimate
from switchback.analysis.estimates.long_run_effect import NOTHING, LongRunEffect
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.report import Check
from switchback.analysis.verdicts.headline import amount
from switchback.schedule.durations import format_duration

SHARED_ERROR = 0.005
MINUTES_ERROR = 0.005
DECLARED_ERROR = 0.005
BEYOND_CHANCE = 2e-4
"""A bias that is clear even at this level was not picked by chance."""
FADING_ERROR = 0.025
"""One-sided. In a run with holds, a false sign that a loss fades only leaves its verdict to them."""
OBJECTION_ERROR = 0.05
SIGN_REACH = 3
"""A sign of carry-over is measured with one lag, so slower carry-over may be this many times as large."""
ROUNDING_GAIN = 1e4
"""A regression may magnify rounding by this much."""
MISFIT = 0.2
"""Of the clearest shape's move. A late shape may add this much just by mending that shape's fit."""
NAMES = ("carry_over", "previous_arm", "shared", "minutes", "long_holds", "launch")
"""These ask how a launch would differ from the short blocks."""


class Biases:
    """`shared` and `minutes` are NOTHING unless they are clear."""

    def __init__(self, measure: Measure) -> None:
        self._measure, self.table = measure, measure.table
        self.launch = LongRunEffect(measure)
        self.holds, self.beside = self.launch.holds_of_mean()
        self.settled = self.holds.now if self.holds else None
        self.least_error, self.of_guardrail = measure.least_error, bool(measure.guardrails)
        self.tolerance = max(measure.tolerance, measure.effect.se)
        """A smaller bias does not matter, or is less than the error of the effect that it would correct."""

        self._quick = [
            carry_over.check_slices(measure, self.launch.washouts),
            carry_over.check_previous_arm(measure),
        ]
        quick = [self._unless_by_chance(*each) for each in self._quick]
        error = FADING_ERROR if self.table.holds_to_come or self.settled else BEYOND_CHANCE / 2
        moved = self.settled.moved.value if self.settled and self.settled.moved else 0.0
        recovers = moved * (1 if measure.series.metric.better == "higher" else -1) > 0
        self.fades = recovers or carry_over.is_fading(measure, self._quick[0].sign, error)
        """A loss in the short blocks may be a flip's own cost, which a launch pays once."""
        self.drifts = any(check.status == "failed" for check in quick)
        (shared, self.shared), (minutes, self.minutes) = self._shared(), self._minutes()
        if self.settled:
            quick = [_allowed_for(check) for check in quick]
        elif self.table.holds_to_come:
            quick = [_until_the_holds(check) for check in quick]
        self.checks = [*quick, shared, minutes, self._slow()]

    @property
    def possible_moves(self) -> list[float]:
        """How far the signs of carry-over say that the effect may move, though the user says it has settled.

        Short pairs show slow carry-over so roughly that its false alarms would undo even a huge effect.
        """
        signs = [sign for check, sign in self._quick if sign and check.status != "passed"]
        slow = (
            self.launch.sign_of_carry_over if self.table.schedule.rounds and not self.of_guardrail else None
        )
        if slow and abs(slow.value) > max(slow.half_width(OBJECTION_ERROR), self.tolerance):
            signs.append(slow)
        return [SIGN_REACH * each.value for each in signs]

    @property
    def horizon_us(self) -> int:
        """How long carry-over is allowed for."""
        return round(self.launch.horizon * self.launch.block_us)

    @property
    def longest_stay_us(self) -> int:
        return self.launch.fleet.longest_stay * self.launch.block_us

    @property
    def covers_us(self) -> int | None:
        """The time on treatment after which the effect is known."""
        if self.table.settles_in_washout:
            return self.launch.fleet.usual_longest_stay * self.launch.block_us
        if not self.settled:
            return None
        return self.longest_stay_us if self.settled.late else self.horizon_us

    def _shared(self) -> tuple[Check, Estimate]:
        if (shared := self.launch.shared) is NOTHING:
            return Check("shared", "passed", "The effect is that of the whole fleet changing arm."), NOTHING
        assumed = "This takes the clusters to share nothing that the change affects"
        if shared is None:
            return Check("shared", "untested", f"{assumed}, which this schedule cannot show."), NOTHING
        found = f"The change also acts through something that the clusters share, by {shown(shared)}."
        missed = f"{assumed}. An effect of {amount(largest(shared))} could be missed."
        passed = Check("shared", "passed", missed, bears=self.table.settles_in_washout)
        return self._added(passed, shared, SHARED_ERROR, found)

    def _minutes(self) -> tuple[Check, Estimate]:
        if not (minutes := self.launch.minutes):
            unseen = "The effect during the washout went untested."
            return Check("minutes", "untested", unseen), NOTHING
        found = f"The effect differs during the washout, which adds {shown(minutes)}."
        passed = Check("minutes", "passed", "The effect is the same during the washout.")
        return self._added(passed, minutes, MINUTES_ERROR, found)

    def _slow(self) -> Check:
        untested = Check("long_holds", "untested", "Carry-over that outlasts a block went untested.")
        if self.table.settles_in_washout:
            if not (sign := self.launch.sign_of_carry_over):
                return untested
            missed = f"No sign of carry-over that outlasts a block. {could_miss(self._measure, sign)}"
            passed = Check("long_holds", "passed", missed)
            return self._unless_by_chance(self._against_the_word(sign) or passed, sign)
        if not (settled := self.settled):
            return untested
        stay, horizon = format_duration(self.longest_stay_us), format_duration(self.horizon_us)
        if (late := settled.late) and self.table.settles_within_us is None:
            found = (
                f"It gets worse after {horizon} on treatment, and has moved by {shown(late)} after {stay}."
            )
            return _allowed_for(Check("long_holds", "failed", found))
        misfit = MISFIT * abs(settled.moved.value) if settled.moved else 0.0
        if late and abs(late.value) > misfit and (check := self._against_the_word(late)):
            return check
        if settled.moved:
            found = f"The effect takes longer than a block to settle, and moves by {shown(settled.moved)}."
            return _allowed_for(Check("long_holds", "failed", found))
        if settled.episode:
            return _allowed_for(Check("long_holds", "failed", episode_found(settled.episode)))
        found = (
            f"Stays of up to {stay} on treatment show no carry-over. Slower harm is not ruled out. That time "
            "is the schedule's, and a process that restarted in it had less."
        )
        return Check("long_holds", "passed", found)

    def _unless_by_chance(self, check: Check, sign: Estimate | None) -> Check:
        """While the run goes on, a doubt costs only time. At its end, it must not undo the user's word."""
        if not (sign and check.status == "failed" and self.table.settles_in_washout):
            return check
        if self.table.stage == "running" or abs(sign.value) > sign.half_width(BEYOND_CHANCE):
            return check
        finding = f"The effect may go on moving after the washout, by {shown(sign)}. That could be chance."
        return Check(check.name, "passed", finding, bears=True)

    def _against_the_word(self, sign: Estimate) -> Check | None:
        measure, effect = self._measure, self._measure.effect.value
        way = "growing" if sign.value * effect > 0 else "fading"
        what = "gain" if (effect > 0) == (measure.series.metric.better == "higher") else "loss"
        found = (
            f"The {what} in {measure.name} seems to go on {way}, "
            f"by {shown(sign)} or more. That would mean that `settles_within` is wrong."
        )
        step = "Run a new experiment with the default `coin` and `hold`, and without `settles_within`."
        return self._judged("long_holds", sign, DECLARED_ERROR, found, step)

    def _added(self, passed: Check, bias: Estimate, error: float, found: str) -> tuple[Check, Estimate]:
        if not (check := self._judged(passed.name, bias, error, found, "")):
            return passed, NOTHING
        return (_allowed_for(check), bias) if check.status == "failed" else (check, NOTHING)

    def _judged(self, name: str, bias: Estimate, error: float, found: str, step: str) -> Check | None:
        measure = self._measure
        floored = bias.at_least(measure.contrast.rounding(measure.values) * ROUNDING_GAIN)
        return measure.judge(name, floored, error, self.tolerance, found, step)


def episode_found(effect: Estimate) -> str:
    return f"For a while late in a hold, the effect was {shown(effect)}, as with a leak that a restart ends."


def _allowed_for(check: Check) -> Check:
    """A bias that has been measured is no fault."""
    if check.status == "failed":
        return Check(check.name, "passed", f"{check.finding} The answer allows for that.", bears=True)
    return Check(check.name, "passed", check.finding) if check.status == "suspect" else check


def _until_the_holds(check: Check) -> Check:
    """Carry-over only delays the verdict while the holds that will measure it are still to come."""
    step = "Let the experiment run into its long holds."
    return Check(check.name, "suspect", check.finding, step) if check.status == "failed" else check
