"""The list of experiments, with those that need someone first."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from switchback.analysis.report import Verdict
from switchback.api.status import Concern, Phase, Status
from switchback.schedule.versions import ExperimentRecord
from switchback.schedule.views import Summary
from switchback.wording import states

_PHASES: tuple[Phase, ...] = "suspended", "paused", "running", "sealing", "not_started"


class Row(NamedTuple):
    summary: Summary
    phase: Phase
    clusters: list[str]
    verdict: Verdict | None
    """None until it has been worked out."""
    headline: str
    attention: list[Concern]
    receipts: str


def row(
    record: ExperimentRecord, now_us: int, brief: tuple[Verdict, str, bool] | None, status: Status
) -> Row:
    """`brief` has the verdict, the headline, and whether every block is sealed."""
    none_waits = all(block.experiment != record.name for block in status.waiting)
    verdict, headline, all_sealed = brief or (None, "", none_waits)
    phase = states.phase_of(summary := Summary.of(record, now_us), all_sealed)
    own = [concern for concern in status.attention if record.name in concern.experiments]
    receipts = "".join(each.receipts for each in status.experiments if each.name == record.name)
    headline = states.headline_in(phase, headline)
    return Row(summary, phase, sorted(record.clusters()), verdict, headline, own, receipts)


def ordered(rows: Iterable[Row], attention: Sequence[Concern]) -> list[Row]:
    """Those with an urgent concern come first, in the order of their concerns."""

    def rank(row: Row) -> tuple[int, int, int]:
        urgency = min(
            (attention.index(each) for each in row.attention if each.urgent), default=len(attention)
        )
        phase = _PHASES.index(row.phase) if row.phase in _PHASES else len(_PHASES)
        return urgency, phase, -row.summary.start_us

    return sorted(rows, key=rank)
