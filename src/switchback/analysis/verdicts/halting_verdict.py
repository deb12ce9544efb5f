"""A verdict of `worse` or `harmful` halts an experiment, as does a withheld loss. That verdict then stays.

The verdict is a sequential test, so to stop on it adds no error. Late data, or hours that are set aside,
could still change what the same blocks say. So the verdict is stored with the halt.
"""

from switchback.analysis.report import DO_NOT_SHIP, HALT, Results
from switchback.analysis.verdicts.checklist import PASSED, Case, Finding
from switchback.analysis.verdicts.headline import cause_of, change_of
from switchback.analysis.verdicts.losses import calls_for_halt, withheld_loss
from switchback.schedule.versions import ExperimentRecord, HaltingVerdict


def halting_verdict(found: Results) -> HaltingVerdict | None:
    """None unless these results call for a halt."""
    if not (found.seals and calls_for_halt(found)):
        return None
    finding = found.headline.removeprefix(HALT).removeprefix(DO_NOT_SHIP).strip()
    if row := withheld_loss(found):
        cause = cause_of(row) or cause_of(found.metrics[0]) or "a check doubts the numbers"
        finding = f"As measured, treatment {change_of(row)}. The verdict is withheld because {cause}."
    return HaltingVerdict(
        verdict="harmful" if found.verdict == "harmful" else "worse",
        finding=finding,
        end_block=found.seals.last_block + 1,
        withheld=row is not None,
    )


def check_stored_halt(case: Case, record: ExperimentRecord) -> Finding:
    if (halting := record.halting_verdict) is None:
        return PASSED
    ground = "loss" if halting.withheld else "verdict"
    reason = f"The experiment halted itself on this {ground}, from the blocks before {halting.end_block:,}."
    if differs := case.verdict != halting.given:
        reason += f" It stands, though by now those blocks alone would give `{case.verdict}`."
    return Finding(
        objection=halting.given,
        headline=f"{DO_NOT_SHIP} {halting.finding}",
        reasons=(reason, *case.reasons),
        next_steps=() if differs else case.next_steps,
    )
