"""The JSON of `launch`."""

from typing import Annotated

import msgspec

from switchback.schedule.rules import MAX_DURATION_US
from switchback.schedule.views import Summary


class LaunchRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    stage_us: Annotated[int, msgspec.Meta(gt=0, le=MAX_DURATION_US)] | None = None
    """How long a tenth of the traffic has treatment, and then half. It is rounded up to whole blocks."""
    guard_us: Annotated[int, msgspec.Meta(gt=0, le=MAX_DURATION_US)] | None = None
    """How long all of it must have treatment before a handover."""


class Launched(msgspec.Struct, frozen=True):
    summary: Summary
    changed: bool
    """False if that had been done already."""
    unreleased: list[str] = []
    """After a handover: the targets whose agents have yet to say that they will restore nothing."""
    restored: list[str] = []
    """And those whose agents stopped at that moment, or before they had heard, and so put control back."""
    unguarded: list[str] = []
    """Of a new launch: the metrics that come from queries, which neither guard judges."""
