"""Whether the short blocks' effect is the effect of a launch.

Two questions are asked of each estimate in `launch`. Is it clearly not zero? Then it is added to the answer.
And whether or not it is, does the verdict stand once all of them are added, with their noise? Only then is
there a verdict. So a schedule that can see nothing proves nothing.
"""

import math
from functools import cached_property, reduce
from typing import NamedTuple

from switchback.analysis import carry_over
from switchback.analysis.carry_over import largest, shown
from switchback.analysis.intervals import MIN_PAIRS, Estimate, Look
from switchback.analysis.launch import NOTHING, Launch, horizon_blocks
from switchback.analysis.measure import Measure
from switchback.analysis.report import Check, Interval, MetricResult, Verdict
from switchback.schedule.durations import format_duration

SHARED_ERROR = 0.005
MINUTES_ERROR = 0.005
SLOW_ERROR = 0.01
SLOW_IN_FLEET_ERROR = 0.005
CHOSEN_SHARE = 0.1
"""Of the error, for an answer that a test chose. A test that fails by chance picks one that is far off."""
BEYOND_CHANCE = 2e-4
"""A bias that is clear even at this level was not picked by chance."""
EVIDENCE_ERROR = 0.2
"""Two-sided, so the launch must be on the verdict's side with 90% confidence. This comes on top of the
answer's own interval, which is what keeps false verdicts rare."""
OBJECTION_ERROR = 0.05
ROUNDING_GAIN = 1e4
"""A regression may magnify rounding by this much."""

_SETTLES = "If you know that the change has no memory, say so with `settles_within`."


class Finding(NamedTuple):
    check: Check
    added: Estimate = NOTHING
    """To the answer."""


class Biases:
    """A `scale` turns the mean's units into those of the statistic in question."""

    def __init__(self, measure: Measure) -> None:
        self._measure, self._table, self._launch = measure, measure.table, Launch(measure)
        self._declared = measure.table.settles_in_washout
        self.follows_holds = self._launch.has_held and not self._declared and bool(self._launch.slow)
        quick = [carry_over.check_slices(measure), carry_over.check_previous_arm(measure)]
        findings = [self._shared(), self._minutes(), self._slow()]
        self._chosen = any(
            abs(bias.value) < bias.half_width(BEYOND_CHANCE)
            for bias in (findings[0].added, findings[2].added)
        )
        if self.follows_holds:
            if findings[2].added is NOTHING and any(check.status == "failed" for check in quick):
                findings[2] = findings[2]._replace(added=self._launch.slow or NOTHING)
            quick = [_allowed_for(check) for check in quick]
        self.checks = [*quick, *(each.check for each in findings)]
        if self._table.stage == "running" and self._table.schedule.rounds and not self._declared:
            self.checks = [_until_the_holds(check) for check in self.checks]
        self.from_holds = findings[2].added is not NOTHING
        self._added = [each.added for each in findings]

    def answer(self, short: Estimate, look: Look, scale: float = 1.0) -> Interval:
        """The short blocks' effect, plus the biases that were found."""
        look = look.with_share(CHOSEN_SHARE) if self._chosen else look
        return look.interval(_total(short, self._added, scale))

    def settled(self, short: Estimate, scale: float = 1.0) -> Estimate | None:
        """The short blocks' effect plus every bias, found or not. None if one of them cannot be measured."""
        launch = self._launch
        shared = launch.shared
        if self._declared and self._table.schedule.together.sum() < MIN_PAIRS:
            shared = self._added[0]  # Whoever chose this coin and this option asked for the short-run effect.
        slow = NOTHING if self._declared else self._added[2] if self.from_holds else launch.slow
        if shared is None or slow is None or not (self._declared or self.follows_holds):
            return None
        return _total(short, [shared, launch.minutes or NOTHING, slow], scale)

    def confirm(self, short: Estimate, verdict: Verdict, row: MetricResult, scale: float = 1.0) -> Check:
        """Whether there is evidence that a launch would get this verdict."""
        known = f"only the short-run effect is known, which is {shown(short)}"
        if not (settled := self.settled(short, scale)):
            why, step = self._blind_spot()
            return Check("launch", "suspect", f"{known.capitalize()}. {why}", step)
        running = self._table.stage != "planned_end"
        half = (settled.sequence_half_width if running else settled.half_width)(EVIDENCE_ERROR)
        reach = f"from {settled.value - half:+.3g} to {settled.value + half:+.3g}"
        if not _stands(settled.value, half, verdict, row):
            finding = f"{known.capitalize()}. Once a full launch has settled, it could be anywhere {reach}."
            return Check("launch", "suspect", finding, self._what_would_settle(settled, verdict, row))
        if objection := self._objection(short, verdict, row, scale):
            return objection
        if self._declared:
            within = format_duration(self._table.settles_within_us or 0)
            return Check(
                "launch",
                "passed",
                f"This rests on `settles_within`: the change is taken to settle within {within}.",
                bears=True,
            )
        return Check(
            "launch", "passed", f"A full launch, once settled, should have an effect {reach}.", bears=True
        )

    def _objection(self, short: Estimate, verdict: Verdict, row: MetricResult, scale: float) -> Check | None:
        """Some holds are too few or too noisy to confirm a small effect, yet they may overturn one."""
        launch, running = self._launch, self._table.stage == "running"
        if self._declared:
            gap = slow = launch.slow if launch.has_held else None
            held, cause = "clusters", "`settles_within` may be wrong"
        else:
            gap, slow = self._slow_and_shared, launch.slow_in_fleet
            held, cause = "the whole fleet", "Something that the clusters share may be slow to respond"
        if not (gap and slow):
            return None
        whole = _total(short, [*self._added[:2], slow], scale)
        if _stands(whole.value, 0, verdict, row) or not (
            running or abs(gap.value) > gap.half_width(OBJECTION_ERROR)
        ):
            return None
        finding = (
            f"Only the short-run effect is known, which is {shown(short)}. "
            f"When {held} stayed on one arm, the effect was {shown(whole)}. {cause}."
        )
        step = "Let the experiment run." if running else "Run a longer experiment, without `settles_within`."
        return Check("launch", "suspect", finding, step)

    def _blind_spot(self) -> tuple[str, str]:
        schedule, running = self._table.schedule, self._table.stage == "running"
        if not (self._declared or self.follows_holds):
            why = f"No cluster has stayed on treatment long enough to show its effect after {self._horizon}."
            if running and schedule.rounds:
                return why, "Let the experiment run into its long holds."
            return why, f"{_SETTLES} Otherwise run for some days with the default `coin` and `hold`."
        why = "The treated share of the fleet hardly varied, so an effect on something shared cannot be seen."
        return why, "Run a new experiment with the default `coin`."

    def _what_would_settle(self, settled: Estimate, verdict: Verdict, row: MetricResult) -> str:
        table = self._table
        room = (row.margin or 0) - abs(settled.value) if verdict == "no_difference" else abs(settled.value)
        step = "Let the experiment run." if table.stage == "running" else "Run a longer experiment."
        needed = settled.half_width(EVIDENCE_ERROR) + settled.half_width(0.4)  # For an 80% chance.
        if table.stage != "running" and _stands(settled.value, 0, verdict, row) and needed < 10 * room:
            times = max((needed / room) ** 2, 1.5)
            step = f"If the estimate is right, run an experiment {times:.2g} times as long."
        if self._launch.shared is not NOTHING:
            step += " The default `coin` gets there sooner."
        return step if self._declared else f"{step} {_SETTLES}"

    def _shared(self) -> Finding:
        if (shared := self._launch.shared) is NOTHING:
            return Finding(
                Check("shared", "passed", "The effect is measured with the whole fleet on one arm.")
            )
        assumed = "This takes the clusters to share nothing that the change affects"
        if shared is None:
            return Finding(Check("shared", "untested", f"{assumed}, which this schedule cannot show."))
        found = (
            f"The change also acts through something that the clusters share, by {shown(shared)} "
            "when all of them run it."
        )
        passed = Check(
            "shared",
            "passed",
            f"{assumed}. An effect of {largest(shared):.3g} could be missed.",
            bears=self._declared,
        )
        return self._finding(shared, SHARED_ERROR, found, passed)

    def _minutes(self) -> Finding:
        if not (minutes := self._launch.minutes):
            unseen = "Too few washouts follow no flip to show the effect in the minutes that they drop."
            return Finding(Check("minutes", "untested", unseen))
        found = f"The effect differs in the minutes that the washout drops, which adds {shown(minutes)}."
        passed = Check("minutes", "passed", "The effect is the same in the minutes that the washout drops.")
        return self._finding(minutes, MINUTES_ERROR, found, passed)

    def _slow(self) -> Finding:
        launch = self._launch
        if not (slow := launch.slow):
            return Finding(Check("long_holds", "untested", "Carry-over that outlasts a block went untested."))
        finding = f"Carry-over of up to {self._horizon} could move the effect by {largest(slow):.3g}"
        if (gap := self._slow_and_shared) and (whole := launch.slow_in_fleet):
            finding += f", or by {largest(whole):.3g} in something that the clusters share"
            found = (
                f"The effect moves by {shown(whole)} over the hours after the whole fleet changes arm: "
                "something that the clusters share is slow to respond."
            )
            if self._doubt("long_holds", gap, SLOW_IN_FLEET_ERROR, found) == "failed":
                return self._carry_over(whole, found)
        passed = Check("long_holds", "passed", f"{finding}.")
        found = f"The effect takes longer than a block to settle, and moves by {shown(slow)} as it does."
        status = self._doubt("long_holds", slow, SLOW_ERROR, found)
        if status == "failed":
            return self._carry_over(slow, found)
        if status == "suspect" and not self.follows_holds:
            return Finding(_may_be_chance("long_holds", found))
        return Finding(passed)

    def _carry_over(self, bias: Estimate, found: str) -> Finding:
        if self.follows_holds:
            return Finding(
                Check("long_holds", "passed", f"{found} The answer allows for that.", bears=True), bias
            )
        step = "Run a new experiment with the default `coin` and `hold`, and without `settles_within`."
        contradiction = " So `settles_within` is wrong." if self._declared else ""
        return Finding(Check("long_holds", "failed", found + contradiction, step))

    def _finding(self, bias: Estimate, error: float, found: str, passed: Check) -> Finding:
        match self._doubt(passed.name, bias, error, found):
            case "failed":
                return Finding(
                    Check(passed.name, "passed", f"{found} The answer allows for that.", bears=True), bias
                )
            case "suspect":
                return Finding(_may_be_chance(passed.name, found))
        return Finding(passed)

    def _doubt(self, name: str, bias: Estimate, error: float, found: str) -> str:
        measure = self._measure
        bias = bias.at_least(measure.contrast.rounding(measure.values) * ROUNDING_GAIN)
        check = measure.judge(name, bias, error, max(measure.tolerance, measure.effect.se), found, "")
        return check.status if check else "passed"

    @cached_property
    def _slow_and_shared(self) -> Estimate | None:
        """The carry-over in the fleet as one, less each cluster's own."""
        own, whole = self._launch.slow_apart, self._launch.slow_in_fleet
        return whole.plus(own.times(-1)) if own and whole else None

    @cached_property
    def _horizon(self) -> str:
        table, blocks = self._table, horizon_blocks(self._table)
        return (
            format_duration(round(blocks * table.block_us))
            if table.block_us
            else f"{math.ceil(blocks)} blocks"
        )


def _total(short: Estimate, biases: list[Estimate], scale: float) -> Estimate:
    return reduce(Estimate.plus, (each.times(scale) for each in biases if each is not NOTHING), short)


def _stands(effect: float, half: float, verdict: Verdict, row: MetricResult) -> bool:
    if verdict == "no_difference":
        return abs(effect) + half < (row.margin or 0)
    return (effect if (verdict == "better") == (row.better == "higher") else -effect) > half


def _allowed_for(check: Check) -> Check:
    """Carry-over that the holds measure is no fault."""
    if check.status == "failed":
        return Check(check.name, "passed", f"{check.finding} The answer allows for that.", bears=True)
    return Check(check.name, "passed", check.finding) if check.status == "suspect" else check


def _until_the_holds(check: Check) -> Check:
    """Carry-over only delays the verdict while the holds that will measure it are still to come."""
    step = "Let the experiment run into its long holds."
    return Check(check.name, "suspect", check.finding, step) if check.status == "failed" else check


def _may_be_chance(name: str, found: str) -> Check:
    return Check(name, "suspect", f"{found} So far this may be chance.", "Let the experiment run.")
