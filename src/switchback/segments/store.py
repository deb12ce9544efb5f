"""Segments: immutable bytes, found by where they were written and checked by their digest."""

from collections.abc import Mapping, Sequence
from typing import Literal, NamedTuple, Protocol

import msgspec

SegmentKind = Literal["raw", "kept"]
"""Raw measurements and seals never share a pack, so that the first can be deleted without the second."""


class Lane(NamedTuple):
    """For how long raw segments are kept."""

    keep_s: int = 0
    """The longest `keep_raw` among their experiments. 0 if none has one."""
    or_install: bool = True
    """They are kept for the install's retention, if that is longer."""
    apart: bool = False
    """Their shard has a block that is overdue, and may hold them for long. This is not in a pack's name."""


class PackGroup(NamedTuple):
    """Raw segments that may share a pack, because they expire together and go to the same places."""

    period: int = 0
    lane: Lane = Lane()
    home: str = ""
    """The region in which their copies stay, if their cluster has one."""


FIRST_GROUP = PackGroup()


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
    zone: str = ""
    in_home: bool = False
    """Its region is the home of some clusters."""


class Losses(NamedTuple):
    """What one server knows to have no good copy."""

    damaged_until: Mapping[str, int] = {}
    """Of its own packs, the offset at which the last such bytes end."""
    named_bytes: int = 0
    """In the whole install, of what the logs name."""


class SegmentStore(Protocol):
    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        """Return once all are synced on two servers, in two zones and regions if the install has those.

        Else raise UnavailableError. A group that has a home needs only two zones of that region.

        Segments of different groups never share a pack. Kept ones have no period, retention or home.
        Kept segments find room for longer than raw ones. To put nothing asks whether that kind has room,
        and the answer "no" is DiskFullError.
        """
        ...

    async def get(self, ref: Ref) -> bytes:
        """Return bytes that match the digest. Raise UnavailableError if no server that answers has them."""
        ...
