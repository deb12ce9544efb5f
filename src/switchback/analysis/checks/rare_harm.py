"""Harm that comes once in days, like a stall, is in no data until it has come, however clear the gain.

So no early look favours shipping before day 11. Treatment has then run for about seven days, in which harm
that comes once in two has come in 97% of runs.
"""

from switchback.analysis.inputs.table import ASSUMED_BLOCK_US, Table
from switchback.analysis.report import Check
from switchback.analysis.verdicts.lasting import MAIN_ASKING
from switchback.schedule.assignment import DEFAULT_HOLD_US
from switchback.schedule.durations import format_duration

WAIT_US = MAIN_ASKING * DEFAULT_HOLD_US


def check_rare_harm(table: Table) -> Check | None:
    """None if the user vouches that nothing comes late, or chose a shorter run and it has reached its end."""
    left_us = WAIT_US - 2 * table.pairs * (table.block_us or ASSUMED_BLOCK_US)
    is_over = not table.running and (table.stage == "planned_end" or not table.halted)
    if left_us <= 0 or is_over or table.settles_within_us is not None:
        return None
    finding = (
        "Harm that comes once in days is in no data until it has come. So a verdict for shipping needs "
        f"{format_duration(WAIT_US)}, which is {format_duration(left_us)} more, or the run's end."
    )
    step = "Let the experiment run." if table.running else "Run a new experiment to its end."
    return Check("rare_harm", "suspect", finding, step)
