"""The list of experiments, with those that need someone first."""

from collections.abc import Iterable
from typing import NamedTuple

from switchback.analysis.report import Verdict
from switchback.api.status import Concern, Phase
from switchback.schedule.versions import History
from switchback.schedule.views import Summary
from switchback.wording import states

_PHASES: tuple[Phase, ...] = "running", "sealing", "not_started"


class Row(NamedTuple):
    summary: Summary
    phase: Phase
    clusters: list[str]
    verdict: Verdict | None
    """None until it has been worked out."""
    headline: str
    attention: list[Concern]

    @property
    def should_halt(self) -> bool:
        return self.phase == "running" and self.verdict in ("worse", "harmful")

    @property
    def needs_someone(self) -> bool:
        in_vain = self.phase == "running" and self.verdict == "withheld"
        return self.should_halt or in_vain or any(concern.urgent for concern in self.attention)


def row(
    history: History,
    now_us: int,
    all_sealed: bool,
    brief: tuple[Verdict, str] | None,
    attention: list[Concern],
) -> Row:
    phase = states.phase_of(summary := Summary.of(history, now_us), all_sealed)
    verdict, headline = brief or (None, "")
    own = [concern for concern in attention if history.name in concern.experiments]
    return Row(summary, phase, sorted(history.clusters()), verdict, states.headline_in(phase, headline), own)


def ordered(rows: Iterable[Row]) -> list[Row]:
    def rank(row: Row) -> tuple[bool, bool, int, int]:
        phase = _PHASES.index(row.phase) if row.phase in _PHASES else len(_PHASES)
        return not row.should_halt, not row.needs_someone, phase, -row.summary.start_us

    return sorted(rows, key=rank)
