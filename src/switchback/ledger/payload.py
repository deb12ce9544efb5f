"""Opening a batch that came from a node, whose payload may be anything.

A group has a stamp for each experiment, and a cluster's nodes all send the same ones. So each list of stamps
is decoded once, and is then known by its bytes.
"""

import threading
from functools import lru_cache
from typing import Annotated

import msgspec
import zstandard
from msgspec import Meta
from msgspec.structs import astuple

from switchback.errors import FormatError
from switchback.wire.batch import Batch, Group, payload_bytes
from switchback.wire.frames import decode
from switchback.wire.limits import MAX_EXPERIMENTS, MAX_GROUPS
from switchback.wire.stamp import SharedStamps, Stamp

_MOST_SHARED, _LONGEST_SHARED_BYTES = 512, 8 << 10


class _RawGroup(Group, frozen=True):
    stamps: msgspec.Raw  # type: ignore[assignment]


class _RawBatch(Batch, frozen=True):
    groups: Annotated[tuple[_RawGroup, ...], Meta(max_length=MAX_GROUPS)]


_batches = msgspec.msgpack.Decoder(_RawBatch)
_stamps = msgspec.msgpack.Decoder(Annotated[tuple[Stamp, ...], Meta(max_length=MAX_EXPERIMENTS)])
_GROUPS_AT = Batch.__struct_fields__.index("groups")


class _Reused(threading.local):
    """The standard library's decompressor serves one frame, and making it costs 10 µs a batch."""

    def __init__(self) -> None:
        self.decompressor = zstandard.ZstdDecompressor()


_reused = _Reused()


def read_batch(data: bytes) -> Batch:
    """It equals what `decode_batch` gives."""
    fields = list(astuple(raw := decode(_batches, data, "batch")))
    fields[_GROUPS_AT] = tuple([Group(_read_stamps(each.stamps), *astuple(each)[1:]) for each in raw.groups])
    return Batch(*fields)


def _read_stamps(data: msgspec.Raw) -> tuple[Stamp, ...]:
    return (_shared_stamps if len(data) <= _LONGEST_SHARED_BYTES else _shared_stamps.__wrapped__)(bytes(data))


@lru_cache(_MOST_SHARED)
def _shared_stamps(data: bytes) -> SharedStamps:
    return SharedStamps(decode(_stamps, data, "batch"))


def unpack_payload(batch: Batch) -> bytes:
    """Check the batch against its payload, and return the planes. What passes can always be tallied."""
    if not (size_bytes := payload_bytes(batch)):
        return b""
    try:
        if zstandard.frame_content_size(batch.payload) != size_bytes:
            raise FormatError(f"the payload is not the {size_bytes} bytes that its groups describe")
        return _reused.decompressor.decompress(batch.payload, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise FormatError(f"the payload does not decompress: {error}") from error
