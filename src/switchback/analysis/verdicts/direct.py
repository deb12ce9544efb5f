"""The direct effect, and what a run must still test before it can say what a launch would do.

It describes, and decides nothing. The opening is measured once, so its interval is an ordinary one from then
on. Until then it is an early look's.
"""

from msgspec.structs import replace

from switchback.analysis.checks.rare_harm import waited_blocks
from switchback.analysis.estimates.intervals import Look
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import ASSUMED_BLOCK_US, Table
from switchback.analysis.report import DirectEffect, Interval, StillTesting
from switchback.analysis.verdicts.rows import short_quantile
from switchback.schedule.durations import UNITS_US


def direct_effect(measure: Measure) -> DirectEffect | None:
    """Of the primary statistic. None until the opening has enough pairs."""
    if not ((opening := measure.opening) and measure.direct):
        return None
    table = measure.table
    look = Look(final=table.pairs >= table.schedule.opening)
    interval, control, error = look.interval(measure.direct), opening.control, opening.control_error(look)
    if table.primary_quantile is not None:
        if not (found := short_quantile(opening, table.primary_quantile, look)):
            return None
        interval, control, error = found.interval, found.control, found.control_error
    error = error and replace(error, correlation=0.0)
    return DirectEffect(
        effect=interval.effect,
        low=interval.low,
        high=interval.high,
        control=control,
        relative=error.relative(control, interval, interval) if control and error else Interval(),
        pairs=opening.table.pairs,
        complete=look.final,
    )


def still_testing(table: Table) -> StillTesting | None:
    """None once a verdict for shipping could come, and for a run that has ended or has no opening."""
    if not (table.rests_on_direct and table.running):
        return None
    block_us, blocks = table.block_us or ASSUMED_BLOCK_US, 2 * table.pairs
    ends = {
        "launch": min(waited_blocks(table), 2 * table.blind_pairs),
        "slow_harm": blocks + (table.longest_hold_left_us or 0) // block_us,
    }
    ends["rare_harm"] = ends["launch"]
    if (end := max(ends.values())) <= blocks:
        return None
    day = 1 + (table.first_block + end - 1) * block_us // UNITS_US["d"]
    return StillTesting(
        tuple(name for name, at in ends.items() if at > blocks), (end - blocks) * block_us, until_day=day
    )
