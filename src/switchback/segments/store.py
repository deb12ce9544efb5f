"""Segments: immutable bytes, found by where they were written and checked by their digest."""

from collections.abc import Sequence
from typing import Literal, NamedTuple, Protocol

import msgspec

Shelf = Literal["raw", "kept"]
"""Raw measurements and seals never share a pack, so that the first can be deleted without the second."""


class Ref(msgspec.Struct, frozen=True, array_like=True, gc=False):
    pack: str
    offset: int
    size: int
    digest: bytes
    """BLAKE3 of the segment."""


class Peer(NamedTuple):
    """A server of this install, as the segment store sees it."""

    name: str
    url: str
    live: bool


class SegmentStore(Protocol):
    async def put(self, shelf: Shelf, segments: Sequence[bytes], era: int = 0) -> list[Ref]:
        """Return once all are synced on two servers, or on the only one. Else raise UnavailableError.

        Only raw segments have an era, and those of different eras never share a pack.
        The kept shelf has room for longer than the raw one. To put nothing asks whether the shelf has room,
        and the answer "no" is DiskFullError.
        """
        ...

    async def get(self, ref: Ref) -> bytes:
        """Return bytes that match the digest. Raise UnavailableError if no server that answers has them."""
        ...
