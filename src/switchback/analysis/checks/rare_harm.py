"""Harm that comes once in days, like a stall, is in no data until it has come, however clear the gain.

So no early look favours shipping before day 11. Treatment has then run for about seven days, in which harm
that comes once in two has come in 97% of runs.

A shorter run that has reached its end cannot wait. Until its first stall, a treatment that stalls has the
data of a sound one, so the first line says how rare a harm the run could have missed.
"""

from switchback.analysis.inputs.table import ASSUMED_BLOCK_US, Table
from switchback.analysis.report import Check
from switchback.analysis.verdicts.lasting import MAIN_ASKING
from switchback.schedule.assignment import DEFAULT_HOLD_US
from switchback.schedule.durations import UNITS_US, format_duration
from switchback.wire.stamp import Arm

WAIT_US = MAIN_ASKING * DEFAULT_HOLD_US

EXPECTED_EVENTS = 3
"""A run that should expect so many has none once in twenty."""


def _left_us(table: Table) -> int:
    """0 if the user vouches that nothing comes late."""
    if table.settles_within_us is not None:
        return 0
    return max(WAIT_US - 2 * table.pairs * (table.block_us or ASSUMED_BLOCK_US), 0)


def pairs_to_wait(table: Table) -> int:
    """For a run that goes on: until day 11, or its planned end."""
    pairs = -(-_left_us(table) // (2 * (table.block_us or ASSUMED_BLOCK_US)))
    return min(pairs, table.planned_pairs - table.pairs) if table.planned_pairs else pairs


def too_rare_to_show(table: Table) -> str:
    """Empty for a run that has waited."""
    if not _left_us(table):
        return ""
    treated = (table.schedule.arms == Arm.TREATMENT) & (True if table.kept is None else table.kept)
    treated_us = treated.mean(axis=0).sum() * (table.block_us or ASSUMED_BLOCK_US)
    hours = max(int(treated_us / EXPECTED_EVENTS / UNITS_US["h"]), 1)
    return f"rare harm, such as a stall, that comes less than once in {hours}h on treatment"


def check_rare_harm(table: Table) -> Check | None:
    """None if the user vouches that nothing comes late, or chose a shorter run and it has reached its end."""
    left_us = _left_us(table)
    is_over = not table.running and (table.stage == "planned_end" or not table.halted)
    if not left_us or is_over:
        return None
    finding = (
        "Harm that comes once in days is in no data until it has come. So a verdict for shipping needs "
        f"{format_duration(WAIT_US)}, which is {format_duration(left_us)} more, or the run's end."
    )
    step = "Let the experiment run." if table.running else "Run a new experiment to its end."
    return Check("rare_harm", "suspect", finding, step)
