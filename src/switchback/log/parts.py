"""Storing something that is too large for one segment: its parts, then a list of them in its place."""

from collections.abc import Awaitable, Callable, Sequence

import msgspec

from switchback.segments import pack
from switchback.segments.store import Ref, SegmentStore
from switchback.wire.frames import decode

_LIST = b"\xc1\x01"
"""A byte that no MessagePack value begins with, and the format."""
_lists = msgspec.msgpack.Decoder(list[Ref])


def needs_parts(whole: bytes) -> bool:
    return len(whole) > pack.MAX_SEGMENT_BYTES


async def put_whole(
    put: Callable[[Sequence[bytes]], Awaitable[list[Ref]]], wholes: Sequence[bytes]
) -> list[Ref]:
    segments, size = [], pack.MAX_SEGMENT_BYTES
    for whole in wholes:
        if needs_parts(whole):
            parts = [(await put([whole[at : at + size]]))[0] for at in range(0, len(whole), size)]
            whole = _LIST + msgspec.msgpack.encode(parts)
        segments.append(whole)
    return await put(segments) if segments else []


async def get_whole(store: SegmentStore, ref: Ref) -> bytes:
    segment = await store.get(ref)
    parts = parts_in(segment)
    return b"".join([await store.get(part) for part in parts]) if parts else segment


def parts_in(segment: bytes) -> list[Ref]:
    return decode(_lists, segment[len(_LIST) :], "list of parts") if segment.startswith(_LIST) else []
