"""What a server hands to `switchback backup`, and takes from `switchback restore`."""

from typing import Annotated

import msgspec

from switchback.segments.pack import MAX_SEGMENT_BYTES
from switchback.segments.store import Ref

MAX_REFS = 2048
MAX_BYTES = MAX_SEGMENT_BYTES
"""In one request for segments."""


class Snapshot(msgspec.Struct, frozen=True, kw_only=True):
    """All the metadata that a restore needs, from one read."""

    install: str
    restored_us: int
    """When the install was last restored, or 0."""
    revision: int
    """As nodes see it."""
    at_us: int
    """Fleet time, no earlier than the read."""
    entries: dict[str, bytes]


class Wanted(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    segments: Annotated[list[Ref], msgspec.Meta(min_length=1, max_length=MAX_REFS)]
    zeros_if_lost: bool = False
    """Whether a segment that the server cannot read comes as zeros, and not as an error."""


class Chain(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Links of reports, from `newest` back to just after `known`."""

    newest: Ref
    known: Ref | None = None
