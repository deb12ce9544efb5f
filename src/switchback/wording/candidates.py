"""The words for a screen and its candidates, which the commands and the page share."""

from switchback.analysis.candidates.report import RankedCandidate, Ranking
from switchback.schedule.durations import format_duration
from switchback.schedule.experiment import Experiment
from switchback.schedule.screen import Step
from switchback.wording.format import count

STANDINGS = {
    "winner": ("better", "Winner"),
    "running": ("undecided", "Not dropped"),
    "trailed": ("plain", "Trailed"),
    "guardrail": ("worse", "Harmed a guardrail"),
    "failing": ("worse", "Crashed or hung"),
    "unmeasured": ("suspect", "Not measured"),
    "harmful": ("harmful", "Harmful"),
}
"""By a candidate's status, its tone and its label."""


def standing(row: RankedCandidate) -> str:
    return STANDINGS[row.status][1]


def remarks(row: RankedCandidate) -> str:
    dropped = [] if row.dropped_block is None else [f"dropped from block {row.dropped_block:,}"]
    return ", ".join(["kept"] * row.kept + ["from long stays"] * (row.basis == "long_stays") + dropped)


def caption(ranking: Ranking, primary: str) -> str:
    return (
        f"Each one's effect on {primary} against control, from the first {count(ranking.blocks, 'block')}, "
        "with 95% intervals. This only ranks them: it shows the short run in each cluster, and flatters "
        "the leader."
    )


def describe_step(step: Step) -> str:
    told = [f"dropped {name} ({STANDINGS[why][1].lower()})" for name, why in sorted(step.dropped.items())]
    if len(step.running) == 1:
        return "; ".join([*told, f"{step.running[0]} has won"])
    stays = f" in stays of {step.stay:,} blocks" * (step.stay > 1)
    return "; ".join([*told, f"{', '.join(step.running)} go on{stays}"])


def describe_screen(experiment: Experiment) -> str:
    """Empty if it has none."""
    screen, names = experiment.screen, sorted(experiment.candidates)
    if screen is None or len(names) == 1:
        return ""
    longest = format_duration(screen.short_blocks * experiment.block_us)
    text = f"It screens {', '.join(names)} for up to {longest}"
    if screen.long_stay > 1:
        stay = format_duration(screen.long_stay * experiment.block_us)
        text += f", compares the leader with {', '.join(experiment.keep)} in stays of {stay}"
    return f"{text}, and then tests the winner against control."
