"""The spool's log: one checksummed record for each cut. README.md, beside this, has the layout.

A record holds the cut's batches and all the state that is needed to carry on after it. So a cut happened
whole or not at all, and only the newest record has to outlive its batches.
"""

import contextlib
import struct
from collections.abc import Iterator
from typing import Annotated
from zlib import crc32

import msgspec

from switchback import formats
from switchback.clock import TimeBounds
from switchback.errors import FormatError
from switchback.node.dating import Dating
from switchback.wire.batch import ClientChange, Death, Dropped, OwnSuspension, Unrecorded
from switchback.wire.frames import decode
from switchback.wire.limits import Count, Instant, Label, StreamId
from switchback.wire.messages import Role

MAGIC = b"SWCUT"
VERSION = formats.SPOOL
"""Earlier ones lack the last fields of `Progress` and `SpooledBatch`, and are read with their defaults."""
_HEAD = struct.Struct("<5sBII")

Offset = Annotated[int, msgspec.Meta(gt=-(1 << 52), lt=1 << 52)]


class NewerFormatError(FormatError):
    """A later release wrote this spool, and should be left to send it."""


class Origin(msgspec.Struct, frozen=True, array_like=True, gc=False):
    stream: StreamId
    node: Label
    role: Role
    boot: str
    """Names the machine's boot. Monotonic times mean nothing in another."""
    born_us: Count
    """On the monotonic clock."""
    own_offset_us: Offset
    """Wall clock minus monotonic clock at birth: the node's timeline until it knows fleet time."""
    float32: tuple[str, ...] = ()
    is_relay: bool = False
    """Its `child_cuts` are of its clients' files, which the next relay takes over."""


class Progress(msgspec.Struct, array_like=True, gc=False):
    next_seq: Count = 0
    page: Count = 0
    read_bytes: Count = 0
    """Rows in earlier pages, and before this offset in `page`, have been cut."""
    offset_us: Offset | None = None
    """Fleet time minus monotonic clock, as last known."""
    watermark_us: Instant | None = None
    dropped: Dropped | None = None
    """Not yet declared in a batch. On the monotonic clock."""
    ended: bool = False
    """Every row has been cut, and no more will come."""
    lost: bool = False
    """The stream ended with rows that nobody can count."""
    checksum: int | None = None
    """Of the batch before `next_seq`."""
    time_bounds: TimeBounds | None = None
    """The oldest under which the rows that are not yet cut were stamped."""
    shared_until_us: Count = 0
    """A clone of this process may have the rows from before this too. On the monotonic clock."""
    child_cuts: Count = 0
    """How many cuts have taken rows from the slots of forked children."""
    blocks: tuple[tuple[str, int, Annotated[int, msgspec.Meta(gt=0)]], ...] = ()
    """Each granted experiment's name, start and block length, by which an adopter checks the clock."""
    taken_back: tuple[Count, Instant] | None = None
    """The watermarks of the batches before this number count only up to this time."""
    deaths: tuple[Death, ...] | None = None
    """Not yet in a batch, and on the monotonic clock. None if the stream reports none."""
    unrecorded: tuple[Unrecorded, ...] | None = None
    """Not yet in a batch. None if the stream does not count its requests."""
    suspensions: tuple[OwnSuspension, ...] = ()
    """Not yet in a batch."""
    clients: tuple[ClientChange, ...] = ()
    clients_dropped: tuple[Dropped, ...] = ()
    """These two are a relay's, not yet in a batch, and on the monotonic clock."""
    answered_seq: Count = 0
    """The batches before this one have had their answer. Giving one up does not move it."""
    granted: tuple[int, int] | None = None
    """The opening and the revision of the latest grant, which say who gave those answers."""
    ack_signature: bytes = b""


class SpooledBatch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    seq: Count
    count: Count
    own_time: bool
    data: bytes
    follows: int | None = None
    """The checksum of the batch before."""
    floor_us: Instant = 0
    """The watermark of the batch before."""
    dating: Dating | None = None


class Cut(msgspec.Struct, frozen=True, array_like=True):
    origin: Origin
    progress: Progress
    batches: list[SpooledBatch]


_decoder = msgspec.msgpack.Decoder(Cut)


def encode_cut(cut: Cut) -> bytes:
    body = msgspec.msgpack.encode(cut)
    return _HEAD.pack(MAGIC, VERSION, len(body), crc32(body, VERSION)) + body


def read_cuts(data: bytes) -> Iterator[tuple[int, Cut]]:
    """Yield each intact record with its offset, and skip what lies between them."""
    at = 0
    while 0 <= (at := data.find(MAGIC, at)) <= len(data) - _HEAD.size:
        _, version, size, checksum = _HEAD.unpack_from(data, at)
        end = at + _HEAD.size + size
        if end > len(data) or crc32(body := data[at + _HEAD.size : end], version) != checksum:
            at += 1
            continue
        if version > VERSION:
            raise NewerFormatError(f"the spool has format {version}, and this release reads {VERSION}")
        with contextlib.suppress(FormatError):  # Like damage, it must not cost the other records.
            yield at, decode(_decoder, body, "spool record")
        at = end
