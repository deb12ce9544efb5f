"""What is said about queries: commands that give a count and a sum for a cluster and a window of time."""

import re
from typing import Annotated

import msgspec
from msgspec import Meta

from switchback.wire.limits import MAX_METRICS, Count, Instant, Label
from switchback.wire.stamp import Stamp, Status

PREFIX = "query "
"""Before an agent's name, it gives that of its streams. No other source's name begins so."""
MAX_OPEN_BLOCKS = 256
"""In one grant."""


def is_query_name(name: str) -> bool:
    return bool(re.fullmatch(r"[\w.-]{1,64}", name, re.ASCII))


class OpenBlock(msgspec.Struct, frozen=True, array_like=True):
    stamp: Stamp
    edges_us: tuple[Instant, ...]
    """Of its slices. Only its start and its end, if it has no `metrics`."""
    metrics: tuple[Label, ...]
    """Those that name this query."""
    missing_after_us: Count
    stops: tuple[tuple[Instant, Instant, Status], ...] = ()
    """When its cluster was told to run control instead. The first that covers an instant holds."""


class OpenBlocks(msgspec.Struct, frozen=True, array_like=True):
    """All that its owner has yet to answer for, so that an agent need remember nothing."""

    blocks: tuple[OpenBlock, ...]
    until_us: Instant
    """No other block of the cluster begins before this."""


class QueryState(msgspec.Struct, frozen=True, array_like=True, gc=False):
    metrics: Annotated[tuple[Label, ...], Meta(max_length=MAX_METRICS)] = ()
    """Those that it still has to answer for."""
    lag_us: Count = 0
    """How far behind its watermark is when all is well."""
