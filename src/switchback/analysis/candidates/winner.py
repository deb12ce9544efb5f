"""The verdict of an experiment with candidates. It is the winner's, from the blocks after the screen."""

from msgspec.structs import replace

from switchback.analysis.report import DO_NOT_SHIP, KEEP_RUNNING, Results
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


def naming_the_winner(found: Results, history: History) -> Results:
    experiment = history.experiment
    if experiment.screen is None:
        return found
    count, running = len(experiment.candidates), experiment.screen.steps[-1].running
    if winner := experiment.winner:
        chosen = f", the winner among {count} candidates" * (count > 1)
        note = (
            f"The screen chose {winner}. The verdict uses only the blocks from {screen_end(history):,} on, "
            "and compares it with control alone."
        )
        headline = f"{found.headline} Treatment is {winner}{chosen}."
        return replace(found, winner=winner, headline=headline, notes=(*[note] * (count > 1), *found.notes))
    if history.trip:
        return replace(found, headline=f"{found.headline} That holds for every candidate that was left.")
    if found.running:
        headline = f"{KEEP_RUNNING} The screen has {len(running)} of {count} candidates left."
        step = "Wait. The winner is then tested against control on fresh blocks, which gives the verdict."
    else:
        headline = f"{DO_NOT_SHIP} It ended before the screen had chosen among {count} candidates."
        step = "Test the leading candidates in a new experiment."
    reasons = ("A screen only ranks, and gives no verdict.",)
    return replace(found, verdict="undecided", headline=headline, reasons=reasons, next_steps=(step,))
