"""Segments: immutable bytes, found by where they were written and checked by their digest."""

from collections.abc import Sequence
from typing import Literal, NamedTuple, Protocol

import msgspec

SegmentKind = Literal["raw", "kept"]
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
    async def put(self, kind: SegmentKind, segments: Sequence[bytes], period: int = 0) -> list[Ref]:
        """Return once all are synced on two servers, or on the only one. Else raise UnavailableError.

        Only raw segments have a period, and those of different periods never share a pack.
        Kept segments find room for longer than raw ones. To put nothing asks whether that kind has room,
        and the answer "no" is DiskFullError.
        """
        ...

    async def get(self, ref: Ref) -> bytes:
        """Return bytes that match the digest. Raise UnavailableError if no server that answers has them."""
        ...
