"""What a node says of itself in its batches, so that the servers know who applies what."""

from typing import Annotated

import msgspec
from msgspec import Meta

from switchback.wire.limits import MAX_GROUPS, MAX_METRICS, Count, Instant, Label

MAX_PROBLEM_CHARACTERS = 400
Names = Annotated[tuple[Label, ...], Meta(max_length=MAX_GROUPS)]


class MetricPreview(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a metric's selectors read on some of an agent's sources, before any experiment names it."""

    metric: Label
    sources: Count
    """On which it matched some series."""
    count: float
    sum: float
    span_us: Count
    """Over which they counted that. 0 if it is all that they have counted since they started."""
    problem: Annotated[str, Meta(max_length=MAX_PROBLEM_CHARACTERS)] = ""
    warning: Annotated[str, Meta(max_length=MAX_PROBLEM_CHARACTERS)] = ""


class Preview(msgspec.Struct, frozen=True, array_like=True):
    question: Label
    sources: Count
    """How many the agent tried."""
    metrics: Annotated[tuple[MetricPreview, ...], Meta(max_length=MAX_METRICS)]


class Flips(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """From a shared `on_flip` of an earlier release. Only the replay of an old log reads it."""

    machine: Count
    """Nodes with the same number tell each other of their restores."""
    restores: Count = 0
    """Goes up whenever it may have put control back by itself."""
    restored_us: Instant = 0
    """The earliest that any of those since its last batch began."""
    obeyed_us: Instant = 0
    applied_us: Instant = 0
    """By this time it had applied its arms again, after hearing that `Grant.restored_us`."""
    lapse_us: tuple[Instant, Instant] | None = None
    """If this is its last batch, its leases end, and it puts control back, between these times."""


class NodeReport(msgspec.Struct, frozen=True, array_like=True):
    """It holds until the next batch. A node that sends none is taken to apply every arm that it is given."""

    asked: Names | None = None
    """The only experiments whose arm or settings its app has ever asked for. None if it may be any."""
    drives: Names = ()
    """The settings that it sets on a cache and reads back."""
    serves_apps: bool = False
    reads_series: bool = False
    """These two are for an agent."""
    preview: Preview | None = None
    """In answer to the question in its latest grant."""
    flips: Flips | None = None
    halts: Names = ()
    """Its receipts: the halts and pauses that it knows of, and has left treatment for. See `wire.stops`."""
