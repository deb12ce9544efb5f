"""The seam between segment stores on different servers, and what they tell each other."""

from collections.abc import Sequence
from typing import Annotated, Protocol

import msgspec

from switchback.segments.pack import NAME_PATTERN
from switchback.segments.store import Peer, SegmentKind
from switchback.spans import Spans

PackName = Annotated[str, msgspec.Meta(pattern=NAME_PATTERN)]


class Copy(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What one server has of one pack."""

    good: Spans = ()
    """Whole frames, synced, and undamaged as far as it knows."""
    damaged: Spans = ()
    """Was good once, and has not been replaced yet."""


NO_COPY = Copy()


class Offer(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a server should take of a pack."""

    spans: Spans
    copies: int
    """How many whole ones there are."""
    is_stopgap: bool
    """The pack is safe already, and lacks a zone which this copy cannot give."""


class Inventory(msgspec.Struct, frozen=True):
    """A server's copies that changed after the asker's cursor, or all of them if `run` is new to it."""

    run: str
    """Names this start of the server. Cursors mean nothing across starts."""
    cursor: int
    copies: dict[PackName, Copy]
    more: bool
    writable: bool
    lost_bytes: int | None = 0
    """In the whole install, of what the logs name. None while that is being checked."""
    unscrubbed: int = 0
    """Packs that it has yet to read, after its start or for a scrub."""
    unread: bool = False
    """It has just started, and holds more than it has listed."""
    last_cursor: int = 0
    """Of the last page."""
    damages: int = 0
    """How often it has found good bytes damaged or gone."""
    offers: dict[PackName, Offer] | None = None
    """The most urgent of those for the asker, whatever the cursor. None from 0.7.0 or earlier."""
    offers_changed: int = 0
    """How often its offers to anybody have."""


class Replica(Protocol):
    """One server's packs. Failures are UnavailableError, or FormatError for a call that makes no sense."""

    async def write(self, pack: str, offset: int, frames: bytes) -> None:
        """Return once the frames are synced."""
        ...

    async def probe(self, kind: SegmentKind) -> None:
        """Return if the disk can sync, and has room for that kind. If not the latter, DiskFullError."""
        ...

    async def read(self, pack: str, offset: int, size: int) -> bytes:
        """Whatever is there, unchecked, and perhaps less than `size`."""
        ...

    async def doubt(self, pack: str, offset: int, size: int) -> None:
        """These bytes failed their check. If they are thought to be good, check the pack soon."""
        ...

    async def scrub(self) -> None:
        """Begin to read every pack from the disk. The inventory tells how many are left."""
        ...

    async def inventory(self, run: str, cursor: int, asker: str = "") -> Inventory: ...

    async def look_up(self, names: Sequence[str]) -> dict[str, Copy]:
        """Its copies of those packs, if it has any."""
        ...


class Transport(Protocol):
    def to(self, peer: Peer) -> Replica:
        """The `local` of that server's DiskSegments. Calls may hang: callers set their own timeouts."""
        ...
