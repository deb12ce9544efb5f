"""The verdict of an experiment with candidates. It is the winner's, from the blocks after the screen."""

from msgspec.structs import replace

from switchback.analysis.report import DO_NOT_SHIP, KEEP_RUNNING
from switchback.analysis.verdicts.checklist import PASSED, Finding
from switchback.schedule.versions import History


def screen_end(history: History) -> int:
    """The first block that a verdict may rest on."""
    experiment = history.experiment
    if experiment.screen is None:
        return 0
    return experiment.blocks if experiment.is_screening else experiment.screen.steps[-1].first_block


def without_the_dropped(history: History) -> History:
    """Their suspensions say nothing of the winner."""
    return replace(history, suspensions=history.bearing_suspensions) if history.experiment.screen else history


def check_screen(history: History, is_running: bool) -> Finding:
    experiment = history.experiment
    if experiment.screen is None:
        return PASSED
    count, running = len(experiment.candidates), experiment.screen.steps[-1].running
    if winner := experiment.winner:
        chosen = f", the winner among {count} candidates" * (count > 1)
        note = (
            f"The screen chose {winner}. The verdict uses only the blocks from {screen_end(history):,} on, "
            "and compares it with control alone."
        )
        return Finding(remark=f"Treatment is {winner}{chosen}.", notes=(note,) * (count > 1))
    if history.trip:
        return Finding(remark="That holds for every candidate that was left.")
    if is_running:
        headline = f"{KEEP_RUNNING} The screen has {len(running)} of {count} candidates left."
        step = "Wait. The winner is then tested against control on fresh blocks, which gives the verdict."
    elif history.can_resume:
        headline = (
            f"{DO_NOT_SHIP} A restore paused the screen with {len(running)} of {count} candidates left."
        )
        step = f"Run `switchback resume {history.name}`."
    else:
        headline = f"{DO_NOT_SHIP} It ended before the screen had chosen among {count} candidates."
        step = "Test the leading candidates in a new experiment."
    reason = "A screen only ranks, and gives no verdict."
    return Finding(objection="waits", headline=headline, reasons=(reason,), next_steps=(step,))
