"""Whether an analysis fits in memory. One that does not would kill the reader, and its watch for harm."""

from switchback.analysis.inputs.panel import Panel
from switchback.errors import UnavailableError
from switchback.schedule.versions import ExperimentRecord
from switchback.service.processes import free_memory_bytes

WORK_BYTES, DECLARED_WORK_BYTES = 500, 1200
"""For each seal, beside the panel. The test of `settles_within` fits every cluster by itself."""


def needed_bytes(record: ExperimentRecord, seals: int) -> int:
    experiments = [version.experiment for version in record.versions]
    metrics = len({name for each in experiments for name in each.recorded_metrics})
    by_label = max(each.summaries - len(each.recorded_metrics) for each in experiments)
    declared = any(each.design.settles_in_washout for each in experiments)
    return seals * (Panel.seal_bytes(metrics, by_label) + (DECLARED_WORK_BYTES if declared else WORK_BYTES))


def require_room(record: ExperimentRecord, seals: int, panel: Panel | None) -> None:
    needed = needed_bytes(record, seals)
    if needed > (room := free_memory_bytes() + (panel.size_bytes if panel else 0)):
        raise UnavailableError(
            f"The {seals:,} seals of {record.name} need about {needed / 1e9:.2g} GB to analyze, and this "
            f"server has {room / 1e9:.2g} GB free. Give one server more memory. Nothing is lost meanwhile."
        )
