"""Whether a block that was scheduled for treatment had it taken away. Its seal says the same, but later."""

from typing import Literal

from switchback.schedule.pauses import Pause
from switchback.schedule.versions import ExperimentRecord


def withdrawn_in(
    record: ExperimentRecord, cluster: str, block: int, now_us: int
) -> Literal["suspended", "paused"] | None:
    """Up to the present, or to a halt. Harm comes before a pause."""
    start_us, end_us = (record.experiment.start_of(edge) for edge in (block, block + 1))
    end_us = min(end_us, (record.halted_us or now_us) + 1)
    overlapping = [
        each
        for each in record.withdrawals
        if each.covers(cluster) and max(start_us, each.from_us) < min(end_us, each.until_us or end_us)
    ]
    if not overlapping:
        return None
    version = record.version_at(block)
    if not (arm := version.experiment.assignment()(cluster, block, 1)[0]):
        return None
    names = "", record.arm_name(version.number, arm)
    if (first := next((each for each in overlapping if each.candidate in names), None)) is None:
        return None
    return "paused" if isinstance(first, Pause) else "suspended"
