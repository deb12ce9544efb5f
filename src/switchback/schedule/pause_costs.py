"""What a pause costs its run."""

from switchback.schedule.durations import format_duration, format_second
from switchback.schedule.grants import Schedule
from switchback.schedule.pauses import Pause
from switchback.schedule.versions import ExperimentRecord
from switchback.spans import Span

_TOLD = 3


def cost_of(record: ExperimentRecord, pause: Pause, until_us: int) -> str:
    """Of one that lasts until then. Empty if it touches no block."""
    grid = record.experiment
    blocks = range(max(grid.block_at(pause.from_us), 0), min(grid.blocks_before(until_us), record.blocks))
    if not blocks:
        return ""
    pairs = (blocks.stop + 1) // 2 - blocks.start // 2
    at_least = "at least " * (pause.until_us is None and pause.ends_us is None)
    text = (
        f"It touches {at_least}{pairs:,} pair{'s' * (pairs != 1)} of blocks "
        f"({format_duration(2 * pairs * grid.block_us)}), which the numbers may leave out."
    )
    if holds := _broken_holds(record, pause, blocks):
        text += (
            f" It breaks {len(holds):,} long hold{'s' * (len(holds) != 1)} on treatment, of up to "
            f"{format_duration(max(holds) * grid.block_us)}. Time on treatment starts again there, so the "
            "run may need more holds before it can speak for a full launch."
        )
    return text


def _broken_holds(record: ExperimentRecord, pause: Pause, blocks: range) -> list[int]:
    """The length of each, in blocks."""
    schedule = Schedule(record)
    return [
        length
        for cluster in filter(pause.covers, schedule.end_blocks)
        for run in schedule.runs(cluster, blocks.start, blocks.stop)
        for first, length in run.holds
        if length > 1 and first + length > run.first_block
        if any(run.arms[max(first - run.first_block, 0) :][:1])
    ]


def takes_treatment(schedule: Schedule, pause: Pause, within: Span) -> bool:
    """Whether it kept some cluster from treatment in that span."""
    grid = schedule.record.experiment
    from_us, to_us = max(pause.from_us, within[0]), min(pause.until_us or within[1], within[1])
    blocks, clusters = (
        (grid.block_at(from_us), grid.blocks_before(to_us)),
        filter(pause.covers, schedule.end_blocks),
    )
    return from_us < to_us and any(any(run.arms) for each in clusters for run in schedule.runs(each, *blocks))


def pause_notes(record: ExperimentRecord, until_us: int) -> list[str]:
    """For results that end at that time."""
    pauses = [each for each in record.pauses if not each.is_restore]
    notes = [
        f"It was paused on {one.where} from {format_second(one.from_us)} {one.until}, {one.who_and_why}. "
        f"{cost_of(record, one, min(one.until_us or until_us, until_us))}".strip()
        for one in pauses[-_TOLD:]
    ]
    more = f"It has been paused {len(pauses):,} times. `switchback history {record.name}` lists them."
    return notes + [more] * (len(pauses) > _TOLD)
