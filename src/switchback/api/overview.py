"""What an experiment's page is made from. `results --html` imports this, so keep it light."""

import msgspec

from switchback.analysis.report import Breakdown, PastLook, Results
from switchback.api.status import Standing
from switchback.metadata.audit_trail import Event
from switchback.schedule.experiment import Experiment
from switchback.schedule.views import Summary


class Grid(msgspec.Struct, frozen=True):
    first_block: int
    clusters: list[str]
    rows: list[str]
    candidates: list[str] = []
    """Like `rows`: a digit for the place of each block's candidate among them all, in order of name."""


class Overview(msgspec.Struct, frozen=True, kw_only=True):
    now_us: int
    summary: Summary
    experiment: Experiment
    """The version that the results are about."""
    in_force: Experiment
    """The version that nodes follow now, or followed last."""
    standing: Standing
    history: list[Event]
    results: Results
    looks: list[PastLook]
    grid: Grid
    breakdowns: list[Breakdown] = []
