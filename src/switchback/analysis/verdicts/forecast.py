"""What would settle an undecided verdict, if the estimate is right."""

import math
from bisect import bisect_left

from switchback.analysis.checks.rare_harm import pairs_to_wait
from switchback.analysis.estimates.intervals import MIN_PAIRS, Estimate, Look
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import Table
from switchback.analysis.report import Interval, MetricResult
from switchback.analysis.verdicts.rule import decide
from switchback.schedule.durations import UNITS_US, format_duration

POWER_Z = 2.9
"""An effect of this many standard errors has an 80% chance of a verdict at the planned end."""
LAUNCH_POWER_Z = 2.4
"""The same for the bound on a launch."""
_NOT_FOR_NOISE = ("silenced", "rare_harm", "halves", "broken_hold", "joined", "left")
"""The checks that more pairs, by themselves, would not settle."""
_LUCK = 0.84
"""An estimate falls short of the truth by more standard errors than this once in five."""


def needed_pairs(measure: Measure, row: MetricResult) -> int | None:
    """How many more give an 80% chance of a verdict. Once it has ended, that is in a new run."""
    table, pairs = measure.table, measure.table.pairs
    if row.verdict != "undecided":
        return None
    if row.effect is None:
        return MIN_PAIRS - measure.contrast.pairs
    if row.low is None or row.high is None or decide(row.interval, row) != "undecided":
        return None
    if any(check.name in _NOT_FOR_NOISE and check.status == "suspect" for check in row.checks):
        return None
    distance = max(abs(row.effect), (row.margin or 0) - abs(row.effect))
    outwards = distance > abs(row.effect)
    side = math.copysign(1, row.effect) * (1 if outwards else -1)
    # Each interval's standard error, taking it to have as many of them as one with the short blocks' freedom.
    look, unit = Look(final=table.stage == "planned_end"), Estimate(0.0, 1.0, measure.effect.df)
    error = _reach(row.likeliest, side) / (look.interval(unit).high or math.inf)
    launch_error = _reach(row.launch, side) / (look.bound(unit).high or math.inf)
    if (largest := max(POWER_Z * error, LAUNCH_POWER_Z * launch_error)) >= 1000 * distance:
        return None
    at_an_end = max(math.ceil(pairs * (largest / distance) ** 2) - pairs, 1)
    if not table.running:
        return at_an_end

    def is_enough(more: int) -> bool:
        """For an early look, whose interval is far wider than a planned end's."""
        growth, early = 1 + more / pairs, Look(final=False)
        then = Estimate(0.0, 1.0, (unit.df + 1) * growth - 1)
        reaches = error * (early.reach(then) + _LUCK), launch_error * ((early.bound(then).high or 0) + _LUCK)
        return max(reaches) <= distance * math.sqrt(growth)

    early = bisect_left(range(100 * (pairs + at_an_end)), True, lo=1, key=is_enough)
    left = (table.planned_pairs or 0) - pairs
    has_its_end = table.stage == "running" and at_an_end <= left
    return max(min(early, left) if has_its_end else early, pairs_to_wait(table))


def _reach(interval: Interval, side: float) -> float:
    """From its effect to the end that stands in the way."""
    return abs(((interval.high if side > 0 else interval.low) or 0) - (interval.effect or 0))


def remedy_for(table: Table, row: MetricResult, needed: int | None) -> str:
    """What would settle the primary metric's verdict, if its interval is all that stands in the way."""
    running = table.running
    if row.effect is None or row.verdict != "undecided":
        return ""
    if row.launch.low is None and row.low is not None and not table.settles_in_washout:
        if table.holds_to_come:
            return "The long holds will settle it."
        if table.settles_within_us is not None:
            return "A new run with unbroken holds as long as `settles_within` would settle it."
        return "`settles_within`, or the default schedule's long holds, would settle it."
    if not needed:
        return ""
    pairs = needed if running else table.pairs + needed
    time = _about(2 * pairs * table.block_us) if table.block_us else f"{pairs:,} pairs of blocks"
    return f"If the estimate is right, about {time} {'more' if running else 'in a new run'} would settle it."


def _about(time_us: int) -> str:
    """Rounded up to whole days, hours or minutes."""
    unit_us = next((UNITS_US[each] for each in "dhm" if time_us > 2 * UNITS_US[each]), 1)
    return format_duration(-(-time_us // unit_us) * unit_us)


def waiting_steps(table: Table, row: MetricResult, needed: int | None) -> list[str]:
    def span(pairs: int) -> str:
        time = f" ({format_duration(2 * pairs * table.block_us)})" if table.block_us else ""
        return f"{pairs:,} {'pair' if pairs == 1 else 'pairs'} of blocks{time}"

    steps = []
    left = (table.planned_pairs or 0) - table.pairs
    running = table.running
    if running and left > 0:
        steps.append(f"Still to be sealed: {span(left)}.")
    if needed and row.effect is None:
        short = not running or needed > left
        steps.append(f"Run at least {span(MIN_PAIRS)}." if short else f"Numbers need {span(needed)} more.")
    elif needed and running:
        steps.append(f"If the estimate is right, a verdict needs about {span(needed)} from now.")
    elif needed:
        steps.append(f"If the estimate is right, run a new experiment of about {span(table.pairs + needed)}.")
    if row.effect is not None and row.margin is None and (row.low or 0) <= 0 <= (row.high or 0):
        steps.append("To be able to get `no_difference`, set a margin: the smallest effect that matters.")
    return steps
