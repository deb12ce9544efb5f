"""The verdict of an experiment with candidates. It is the winner's, from the blocks after the screen."""

from msgspec.structs import replace

from switchback.analysis.report import DO_NOT_SHIP, KEEP_RUNNING
from switchback.analysis.verdicts.checklist import PASSED, Finding
from switchback.schedule.versions import ExperimentRecord


def screen_end(record: ExperimentRecord) -> int:
    """The first block that a verdict may rest on."""
    experiment = record.experiment
    if experiment.screen is None:
        return 0
    return experiment.blocks if experiment.is_screening else experiment.screen.steps[-1].first_block


def without_the_dropped(record: ExperimentRecord) -> ExperimentRecord:
    """Their suspensions say nothing of the winner."""
    return replace(record, suspensions=record.bearing_suspensions) if record.experiment.screen else record


def check_screen(record: ExperimentRecord, is_running: bool) -> Finding:
    experiment = record.experiment
    if experiment.screen is None:
        return PASSED
    count, running = len(experiment.candidates), experiment.screen.steps[-1].running
    if winner := experiment.winner:
        chosen = f", the winner among {count} candidates" * (count > 1)
        note = (
            f"The screen chose {winner}. The verdict uses only the blocks from {screen_end(record):,} on, "
            "and compares it with control alone."
        )
        return Finding(remark=f"Treatment is {winner}{chosen}.", notes=(note,) * (count > 1))
    if record.trip:
        return Finding(remark="That holds for every candidate that was left.")
    if is_running:
        headline = f"{KEEP_RUNNING} The screen has {len(running)} of {count} candidates left."
        step = "Wait. The winner is then tested against control on fresh blocks, which gives the verdict."
    elif record.can_resume:
        headline = (
            f"{DO_NOT_SHIP} A restore paused the screen with {len(running)} of {count} candidates left."
        )
        step = f"Run `switchback resume {record.name}`."
    else:
        headline = f"{DO_NOT_SHIP} It ended before the screen had chosen among {count} candidates."
        step = "Test the leading candidates in a new experiment."
    reason = "A screen only ranks, and gives no verdict."
    return Finding(objection="waits", headline=headline, reasons=(reason,), next_steps=(step,))
