"""What `results` and `audit` say of a screen."""

from typing import Any, Literal

import msgspec

from switchback.schedule.screen import Why


class Span(msgspec.Struct, frozen=True):
    effect: float
    low: float
    high: float


class RankedCandidate(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    settings: dict[str, Any]
    status: Literal["winner", "running"] | Why
    kept: bool = False
    dropped_block: int | None = None
    """The first block without it."""
    turns: int = 0
    """How many times a cluster was measured on it."""
    basis: Literal["short_blocks", "long_stays"] = "short_blocks"
    effect: float | None = None
    """On the primary metric, against control, with an ordinary 95% interval."""
    low: float | None = None
    high: float | None = None
    relative: Span | None = None


class Ranking(msgspec.Struct, frozen=True):
    """It describes, and gives no verdict. The leader's effect is flattered by its having been chosen."""

    blocks: int
    """It rests on this many, from the first. They are sealed in every cluster."""
    candidates: tuple[RankedCandidate, ...]
    """Those that go on come first, each group with its best first."""


class AuditedSteps(msgspec.Struct, frozen=True):
    steps: int = 0
    problems: tuple[tuple[int, str], ...] = ()
    """Each with its step's first block."""
