"""A batch: some seconds of one stream's measurements, in columns under the stamps that they share.

The payload is one zstd frame. For each group in turn it holds the time column, then the metric columns.
A time is stored as the microseconds since the row before (0 for the first), in 32 bits. Every column is
little-endian and split into byte planes: all the first bytes, then all the second bytes, and so on.
That puts the predictable bytes together, where the compressor can remove them. The low planes of times and
floats are noise, and get zstd blocks of their own, so that they do not spoil the statistics of the rest.

That is format 1, in which a node spools a batch. `wire.packing` makes a smaller copy in format 2, where each
column has only the bits in which its values differ.
"""

import sys
import threading
from array import array
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from itertools import groupby
from operator import itemgetter
from typing import Annotated, Literal, NamedTuple
from zlib import crc32

import msgspec
from msgspec import Meta

from switchback import formats
from switchback.errors import FormatError
from switchback.wire import _columns
from switchback.wire.frames import decode
from switchback.wire.limits import (
    MAX_COLUMNS,
    MAX_EXPERIMENTS,
    MAX_GROUPS,
    MAX_LABEL_CHARACTERS,
    MAX_METRICS,
    MAX_PAYLOAD_BYTES,
    Count,
    Instant,
    Label,
)
from switchback.wire.rounding import EXACT_BITS
from switchback.wire.stamp import Stamp, by_experiment
from switchback.wire.vouch import CacheReport

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

TIME_BYTES = 4
ColumnType = Literal["B", "f", "d"]
"""Unsigned byte, float32 or float64. `array`, `struct` and numpy all read these letters alike."""
WIDTH_BYTES: dict[str, int] = {"B": 1, "f": 4, "d": 8}
_NOISY_PLANES = {"I": 1, "B": 0, "f": 3, "d": 6}
FEWEST_ROWS_FOR_BLOCKS = 100
MOST_BESIDE_EACH = MAX_GROUPS - MAX_EXPERIMENTS
"""Of `unrecorded`, beside `unrecorded_each`. So one list could hold them all."""
_MAX_BLOCKS = 12
"""Each gives up the GIL, and a busy thread may keep it for 5 ms."""
_AnyTime = Annotated[int, Meta(gt=-(1 << 53), lt=1 << 53)]
"""A spool notes deaths on the monotonic clock, where a time before the boot is negative."""


class Packing(NamedTuple):
    """A value's bits, as an unsigned integer, are `(base + code) << shift`. The planes hold the codes."""

    code_bits: Literal[0, 1, 8, 16, 24, 32, 40, 48, 56, 64]
    """With 1, there is one plane of eight codes to a byte, the first in the lowest bit."""
    shift: Annotated[int, Meta(ge=0, lt=64)] = 0
    base: Annotated[int, Meta(ge=0)] = 0
    kept_bits: int = EXACT_BITS
    """The bits after the binary point to which the values were rounded."""

    def size_bytes(self, count: int) -> int:
        return (count * self.code_bits + 7) // 8


class LongRequests(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Bounds on those of a group's requests that took longer than `timing.IN_FLIGHT_US`."""

    began_us: Instant
    """None began sooner."""
    longest_us: Count


class Group(msgspec.Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    """Measurements with the same stamps and the same metrics, in order of time."""

    stamps: Annotated[tuple[Stamp, ...], Meta(max_length=MAX_EXPERIMENTS)]
    metrics: Annotated[tuple[Label, ...], Meta(max_length=MAX_METRICS)]
    types: tuple[ColumnType, ...]
    count: Annotated[int, Meta(ge=1, le=MAX_PAYLOAD_BYTES)]
    first_us: Instant
    last_us: Instant
    packing: tuple[Packing, ...] = ()
    """In format 2: of the times, and then of each metric."""
    tick_us: Literal[1, 1000] = 1
    """The unit of the steps between times. They begin at the last multiple of it, up to `first_us`."""
    long_requests: LongRequests | None = None

    @property
    def columns(self) -> tuple[Packing, ...]:
        """The times, and then each metric, in either format."""
        return self.packing or _whole_columns(self.types)

    @property
    def size_bytes(self) -> int:
        count, size_bytes = self.count, 0
        for column in self.packing:
            size_bytes += (count * column.code_bits + 7) // 8
        return size_bytes if self.packing else count * _row_bytes(self.types)


@lru_cache(256)
def _whole_columns(types: tuple[ColumnType, ...]) -> tuple[Packing, ...]:
    return tuple(Packing(8 * width) for width in (TIME_BYTES, *map(WIDTH_BYTES.get, types)))  # type: ignore[arg-type,operator]


@lru_cache(256)
def _row_bytes(types: tuple[ColumnType, ...]) -> int:
    return TIME_BYTES + sum(WIDTH_BYTES[letter] for letter in types)


class Dropped(msgspec.Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    """Measurements in [from_us, to_us) that the node could not keep."""

    from_us: Instant
    to_us: Instant
    count: Count
    node: Annotated[str, Meta(max_length=MAX_LABEL_CHARACTERS)] = ""
    """The relay's client that lost them. With this, a count of 0 says that nobody knows how many."""


class ClientChange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A process began or ceased to report through this stream. The time is on the batch's clock."""

    node: Label
    at_us: Instant
    has_left: bool = False


class Death(msgspec.Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    """A process ended without closing, or a target failed. The times are on the batch's clock."""

    node: Label
    """The stream's own name, or that of a child or a client which it speaks for."""
    alive_us: _AnyTime
    """Its last sign of life. The death counts in the block that holds this."""
    dead_us: _AnyTime | None = None
    """When it was first known to be dead. If None, the batch's arrival."""
    is_inherited: bool = False
    """It died before the stream began, so no watermark of the stream has said that it lived."""


class Unrecorded(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Of the requests that began in a block: those begun since the last batch, less those that ended."""

    experiment: Label
    block: Count
    change: Annotated[int, Meta(gt=-(1 << 32), lt=1 << 32)]


class OwnSuspension(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The stream left an arm by itself, since `metric` broke a threshold of its grant."""

    experiment: Label
    arm: Count
    metric: Label
    from_us: Instant
    """In fleet time. It lasts until the stream is in touch again, and its rows' stamps show how long."""
    mean: float | None = None
    """That it measured. It says whether the file's limit was broken, or only a nearer threshold."""


class Batch(msgspec.Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    format: formats.Batch
    stream: str
    seq: Count
    watermark_us: Instant | None
    """No later batch has an earlier time. None if the node did not know fleet time, and used its own."""
    dropped: Annotated[tuple[Dropped, ...], Meta(max_length=MAX_GROUPS)]
    groups: Annotated[tuple[Group, ...], Meta(max_length=MAX_GROUPS)]
    payload: bytes
    cache: CacheReport | None = None
    follows: int | None = None
    """The CRC-32 of the batch before. Two senders whose batches once differ never cut the same again."""
    copy_of: int | None = None
    """In format 2, the CRC-32 of the batch that was cut. That stands as this one's checksum."""
    deaths: Annotated[tuple[Death, ...], Meta(max_length=MAX_GROUPS)] | None = None
    """Each is told once. None if the stream's deaths go unreported."""
    unrecorded: Annotated[tuple[Unrecorded, ...], Meta(max_length=MAX_GROUPS)] | None = None
    """None if the stream does not count its requests as they begin."""
    suspensions: Annotated[tuple[OwnSuspension, ...], Meta(max_length=MAX_GROUPS)] = ()
    """Each is told once."""
    clients: Annotated[tuple[ClientChange, ...], Meta(max_length=MAX_GROUPS)] = ()
    unrecorded_each: Annotated[int, Meta(gt=-(1 << 32), lt=1 << 32)] = 0
    """In format 2: a further change, for the block of every stamp of the last group."""

    @property
    def count(self) -> int:
        groups = self.groups
        return groups[0].count if len(groups) == 1 else sum(group.count for group in groups)


class Rows(NamedTuple):
    """What `encode_batch` makes a group from."""

    stamps: tuple[Stamp, ...]
    times_us: Sequence[int]
    """Not empty, never decreasing, and less than 2**32 apart."""
    columns: Mapping[str, "array[int] | array[float]"]
    """Arrays of a `ColumnType`, as long as `times_us`."""
    long_requests: LongRequests | None = None


class _Reused(threading.local):
    def __init__(self) -> None:
        # Short matches in a plane are chance, and cost more than the bytes that they replace.
        option = zstd.CompressionParameter
        options: dict[int, int] = {option.compression_level: 1, option.min_match: 7, option.checksum_flag: 1}
        self.compressor = zstd.ZstdCompressor(options=options)


_reused = _Reused()
_decoder = msgspec.msgpack.Decoder(Batch)


def encode_batch(
    stream: str, seq: int, watermark_us: int | None, rows: Iterable[Rows], dropped: Sequence[Dropped] = ()
) -> bytes:
    """The caller keeps within `wire.limits`."""
    groups = []
    planes: list[tuple[str, int, bytes]] = []
    for stamps, times_us, columns, long in rows:
        count = len(times_us)
        for column in (array("I", _columns.steps(array("q", times_us))), *columns.values()):
            planes.append((column.typecode, count, _columns.planes(column, column.itemsize)))
        types: tuple[ColumnType, ...] = tuple(column.typecode for column in columns.values())  # type: ignore[misc]
        first_us, last_us = times_us[0], times_us[-1]
        groups.append(Group(stamps, tuple(columns), types, count, first_us, last_us, long_requests=long))
    payload = pack_payload(planes) if groups else b""
    return msgspec.msgpack.encode(Batch(1, stream, seq, watermark_us, tuple(dropped), tuple(groups), payload))


def pack_payload(columns: Iterable[tuple[str, int, bytes]]) -> bytes:
    """Each column is its type (`I` for times), its number of rows, and its planes."""
    pieces: list[tuple[bool, bytes]] = []  # Each comes after whether it is noise.
    for letter, count, planes in columns:
        if count >= FEWEST_ROWS_FOR_BLOCKS and (noisy_bytes := count * _NOISY_PLANES[letter]):
            pieces += (True, planes[:noisy_bytes]), (False, planes[noisy_bytes:])
        else:
            pieces.append((False, planes))
    return compress_blocks(
        [b"".join([data for _, data in alike]) for _, alike in groupby(pieces, itemgetter(0))]
    )


def compress_blocks(blocks: Sequence[bytes]) -> bytes:
    """One zstd frame, in which each block has its own statistics."""
    frame = _reused.compressor
    *first, last = blocks if 1 < len(blocks) <= _MAX_BLOCKS else [b"".join(blocks)]
    frame.set_pledged_input_size(sum(map(len, blocks)))
    parts = [frame.compress(block, frame.FLUSH_BLOCK) for block in first]
    return b"".join([*parts, frame.compress(last, frame.FLUSH_FRAME)])


def own_planes(batch: Batch) -> bytes:
    """Of a batch that a node cut itself. Servers use `ledger.payload`, which checks."""
    return zstd.decompress(batch.payload) if batch.payload else b""


def decode_batch(data: bytes) -> Batch:
    return decode(_decoder, data, "batch")


def checksum_of(batch: Batch, data: bytes) -> int:
    """What the next batch follows. `data` is the batch, encoded."""
    return crc32(data) if batch.copy_of is None else batch.copy_of


def payload_bytes(batch: Batch) -> int:
    """Check the groups, and return the size of the planes that they describe."""
    size_bytes = packed_bytes = columns = 0
    if batch.unrecorded_each and (
        not batch.groups or batch.unrecorded is None or len(batch.unrecorded) > MOST_BESIDE_EACH
    ):
        raise FormatError("a count for each stamp needs a group, and a short list of the other counts")
    for group in batch.groups:
        if not len(set(group.metrics)) == len(group.metrics) == len(group.types):
            raise FormatError("a group must name each metric once, with its type")
        if len(group.stamps) > 1 and len(by_experiment(group.stamps)) != len(group.stamps):
            raise FormatError("a group has two stamps for one experiment")
        if group.first_us > group.last_us:
            raise FormatError("a group ends before it begins")
        if len(group.packing) != (len(group.metrics) + 1 if batch.format > 1 else 0):
            raise FormatError("a group must have a packing for each column in format 2, and none before")
        if group.tick_us > 1 and (batch.format == 1 or batch.watermark_us is None):
            raise FormatError("only format 2, in fleet time, can have times in milliseconds")
        size_bytes += group.count * _row_bytes(group.types)
        packed_bytes += group.size_bytes
        columns += len(group.metrics)
    if columns > MAX_COLUMNS:
        raise FormatError(f"a batch of {columns} columns is over the limit of {MAX_COLUMNS}")
    if size_bytes > MAX_PAYLOAD_BYTES:
        raise FormatError(f"a payload of {size_bytes} bytes is over the limit of {MAX_PAYLOAD_BYTES}")
    return packed_bytes
