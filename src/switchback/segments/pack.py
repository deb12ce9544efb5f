"""The pack format: frames, each a header and a segment. No I/O.

One process writes a pack, and gives each offset out once. A header's check covers the pack's name and the
frame's offset. So a frame that passes its checks is the only frame that was ever at that place, whoever
supplies it, and it is always safe to write it there. Replication and repair rest on this alone. It also
lets a reader find the next frame after a hole or damage, by searching for the magic.
"""

import random
import re
import struct
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import NamedTuple

from blake3 import blake3

from switchback.errors import FormatError
from switchback.segments.store import FIRST_GROUP, Lane, PackGroup, Ref, SegmentKind
from switchback.spans import Span, Spans, union

MAGIC = b"\x89SB\x01"
"""The last byte is the version of the format."""
HEADER = struct.Struct(">4sI32sI")
"""Magic, the segment's size, its BLAKE3, and the check."""
MAX_SEGMENT_BYTES = 64 << 20
MAX_FRAME_BYTES = HEADER.size + MAX_SEGMENT_BYTES
MAX_PACK_BYTES = 1 << 30
WINDOW_BYTES = 2 << 20
"""How much is read and checked at a time, unless one frame is larger."""
_RAW = r"raw(?:-[1-9][0-9]{0,11}|-[0-9]{1,12}-[km][1-9][0-9]{0,11})?-[0-9a-f]{32}(?:@[A-Za-z0-9._-]{1,63})?"
NAME_PATTERN = rf"\A(?:kept-[0-9a-f]{{32}}|{_RAW})\Z"
_NAME = re.compile(NAME_PATTERN)


def new_name(kind: SegmentKind, rng: random.Random, group: PackGroup = FIRST_GROUP) -> str:
    period, lane, home = group
    prefix = f"{kind}-{period}" if period or lane.keep_s else kind
    if lane.keep_s:
        prefix += f"-{'m' if lane.or_install else 'k'}{lane.keep_s}"
    return f"{prefix}-{rng.getrandbits(128):032x}" + (home and f"@{home}")


def home_of(pack: str) -> str:
    return pack.partition("@")[2]


def period_of(pack: str) -> int:
    _, *group, _ = pack.partition("@")[0].split("-")
    return int(group[0]) if group else 0


def lane_of(pack: str) -> Lane:
    _, *group, _ = pack.partition("@")[0].split("-")
    return Lane(int(group[1][1:]), group[1][0] == "m") if group[1:] else Lane()


def kind_of(pack: str) -> SegmentKind:
    return "kept" if pack.startswith("kept") else "raw"


def is_name(name: str) -> bool:
    return _NAME.match(name) is not None


def check_place(pack: str, offset: int, size: int) -> None:
    if not is_name(pack):
        raise FormatError(f"{pack[:80]!r} is not the name of a pack")
    if not (0 <= size <= MAX_FRAME_BYTES and 0 <= offset <= MAX_PACK_BYTES - size):
        raise FormatError(f"no pack has {size} bytes to move at offset {offset}")


def check_sizes(segments: Sequence[bytes]) -> None:
    if (largest := max(map(len, segments), default=0)) > MAX_SEGMENT_BYTES:
        raise ValueError(f"a segment of {largest} bytes is over the limit of {MAX_SEGMENT_BYTES}")


def encode(pack: str, offset: int, segments: Sequence[bytes]) -> tuple[bytes, list[Ref]]:
    """Frame `segments` for writing at `offset`."""
    parts: list[bytes] = []
    refs = []
    for segment in segments:
        size, digest = len(segment), blake3(segment).digest()
        parts += (HEADER.pack(MAGIC, size, digest, _check(pack, offset, size, digest)), segment)
        refs.append(Ref(pack, offset + HEADER.size, size, digest))
        offset += HEADER.size + size
    return b"".join(parts), refs


def check_headers(pack: str, offset: int, data: bytes) -> None:
    """Insist on whole frames that were made for this place. It hashes nothing."""
    at = 0
    while at < len(data):
        ref = read_header(pack, offset, data, at)
        if ref is None or at + HEADER.size + ref.size > len(data):
            raise FormatError(f"no whole frame of {pack} starts at offset {offset + at}")
        at += HEADER.size + ref.size


def read_header(pack: str, offset: int, data: bytes, at: int = 0) -> Ref | None:
    """The segment that the header at `data[at:]` describes, where `data` was read from `offset`."""
    if len(data) - at < HEADER.size:
        return None
    magic, size, digest, check = HEADER.unpack_from(data, at)
    if magic != MAGIC or size > MAX_SEGMENT_BYTES or check != _check(pack, offset + at, size, digest):
        return None
    return Ref(pack, offset + at + HEADER.size, size, digest)


def matches(ref: Ref, segment: bytes | memoryview) -> bool:
    return len(segment) == ref.size and blake3(segment).digest() == ref.digest


def _check(pack: str, offset: int, size: int, digest: bytes) -> int:
    return zlib.crc32(pack.encode() + struct.pack(">Q4sI32s", offset, MAGIC, size, digest))


class Window(NamedTuple):
    span: Span
    """The offsets that have been judged."""
    good: Spans
    """Those among them that whole, undamaged frames cover."""
    data: bytes
    """What was read, from the start of `span`."""

    def part(self, span: Span) -> bytes:
        return self.data[span[0] - self.span[0] : span[1] - self.span[0]]


async def walk(pack: str, span: Span, read: Callable[[int, int], Awaitable[bytes]]) -> AsyncIterator[Window]:
    """Judge all of `span`, in order. `read(offset, size)` returns less where there is nothing to read."""
    offset, end = span
    wanted = WINDOW_BYTES
    while offset < end:
        size = min(wanted, end - offset)
        data = await read(offset, size)
        good, judged, frame_bytes = _scan(pack, offset, data)
        if len(data) < size or offset + size == end:
            judged = size
        if judged:
            yield Window((offset, offset + judged), good, data)
        offset += judged
        wanted = max(WINDOW_BYTES, frame_bytes)


def _scan(pack: str, offset: int, data: bytes) -> tuple[Spans, int, int]:
    """Return the good frames, how many bytes are judged, and the size of a frame that is cut off there."""
    view = memoryview(data)
    good: list[Span] = []
    at = 0
    while (found := data.find(MAGIC, at)) >= 0 and found + HEADER.size <= len(data):
        ref = read_header(pack, offset, data, found)
        if ref is None:
            at = found + 1
            continue
        at = found + HEADER.size + ref.size
        if at > len(data):
            return union(tuple(good)), found, at - found
        if matches(ref, view[found + HEADER.size : at]):
            good.append((offset + found, offset + at))
    return union(tuple(good)), max(at, len(data) - HEADER.size + 1), 0
