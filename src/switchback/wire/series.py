"""What is said about sources: processes whose own counters and histograms an agent reads for them."""

from typing import Annotated

import msgspec
from msgspec import Meta

from switchback.wire.limits import MAX_GROUPS, Count, Instant


class SeriesRule(msgspec.Struct, frozen=True, array_like=True):
    """How an agent makes a metric from series. The fields are those of the experiment file."""

    metric: str
    series: str
    per: str
    scale: float
    edges: tuple[str, str] | None
    """The metrics that hold the lower and the upper edge of each measurement's bucket, for quantiles."""
    labels: tuple[tuple[str, tuple[str, ...]], ...] = ()
    """Those by which the effect is broken down, each with its listed values."""


class SourceReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the owner of a source says in a batch. The source is the one with the stream's node name."""

    interval_us: Count = 0
    """How long before `time_us` a confirmed measurement of this batch may have finished."""
    time_us: Instant = 0
    unread: Annotated[tuple[tuple[Instant, Instant], ...], Meta(max_length=MAX_GROUPS)] = ()
    """Spans whose increases may not all be counted. One that reaches into the future is cut short when the
    source has an owner again."""
