"""Where a launch stands, and what it will do."""

from switchback.schedule.launch import Launch, Reach, Served, Stage
from switchback.schedule.views import Summary
from switchback.wording.format import count, instant, span


def _reach(stage: Reach, summary: Summary) -> str:
    if stage.clusters == summary.clusters:
        return "all of the traffic"
    share = f"{stage.share:.0%}" if 0.01 <= stage.share <= 0.99 else f"{stage.share:.2%}"
    return f"{share} of the traffic ({stage.clusters:,} of {count(summary.clusters, 'cluster')})"


def _stage_now(launch: Launch, summary: Summary) -> Stage | None:
    return launch.stage_at(summary.block or 0)


def _served(launch: Launch, summary: Summary) -> str:
    blocks = (summary.served or Served()).blocks
    return f"{span(blocks * summary.block_us)} of {span(launch.needed_blocks * summary.block_us)}"


def held(summary: Summary) -> str:
    return f"It cannot advance or be handed over while {summary.launch_held_by}."


def progress(launch: Launch, summary: Summary) -> str:
    """A few words on one that is under way, for a list."""
    if stage := _stage_now(launch, summary):
        served = f", {_served(launch, summary)} served" * (stage == launch.stages[-1])
        return f"launched to {stage.share:.0%} of the traffic{served}"
    return f"its launch begins {instant(summary.start_us + launch.stages[0].first_block * summary.block_us)}"


def under_way(launch: Launch, summary: Summary) -> str:
    stage, latest = _stage_now(launch, summary), launch.stages[-1]
    parts = [f"Launched to {_reach(stage, summary)}." if stage else "Launched."]
    if stage == latest:
        parts.append(f"That stage has served {_served(launch, summary)}.")
    else:
        at = instant(summary.start_us + latest.first_block * summary.block_us)
        who = "It" if stage else "After a block on control, treatment"
        parts.append(f"{who} gets {_reach(latest, summary)} at {at}.")
    if launch.later:
        later = ", then ".join(_reach(each, summary) for each in launch.later)
        parts.append(f"Each {span(launch.stage_blocks * summary.block_us)} served earns a stage: {later}.")
    if summary.launch_held_by:
        return " ".join([*parts, held(summary)])
    if launch.later or (summary.served or Served()).blocks < launch.guard_blocks:
        guard = span(launch.guard_blocks * summary.block_us)
        return " ".join([*parts, f"The guards need {guard} on all of the traffic before a handover."])
    return (
        f"{' '.join(parts)} Once the value is your default, run "
        f"`switchback launch {summary.name} --hand-over`. "
        f"Without that it goes back to control at {instant(summary.end_us)}."
    )


def handed_over(at_us: int) -> str:
    return f"Launched, and handed over at {instant(at_us)}. The value is yours, and nothing restores control."


def taken_back(summary: Summary) -> str:
    """Without a full stop."""
    text = f"Its launch was taken back at {instant(summary.halted_us or 0)}"
    if trip := summary.trip:
        return f"{text}, by itself: {trip}" + f" ({summary.halt_reason})" * bool(summary.halt_reason)
    return text + f', with the reason "{summary.halt_reason}"' * bool(summary.halt_reason)
