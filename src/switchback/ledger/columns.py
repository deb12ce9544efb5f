"""Reading a batch's byte planes: each group in its place in time, and copied out as arrays."""

from collections.abc import Sequence
from itertools import repeat
from typing import Any, Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from switchback.wire.batch import TIME_BYTES, WIDTH_BYTES, Batch, Group
from switchback.wire.stamp import Stamp, Status

Asked = tuple[str, ...] | bool
"""The experiments that some rows' node had asked for. True for all, and False if nobody knows."""


class RetriedStamp(Stamp, frozen=True):
    """A confirmed stamp, as it is tallied if its rows may have been counted before. It is never stored."""


class Dated(Protocol):
    """What a `Deliver` says against its batch's stamps."""

    @property
    def may_repeat(self) -> bool: ...

    @property
    def clock_in_doubt(self) -> bool: ...

    def trusts_clock(self, experiment: str) -> bool: ...


class Run(msgspec.Struct, frozen=True, gc=False):
    """A group, its bytes, and its place in fleet time."""

    group: Group
    planes: bytes
    offset: int
    origin_us: int
    last_us: int
    """Times stop here: at the group's declared end, or at its arrival if that is earlier."""
    distrusted: Dated | None = None
    """Its batch's record, if that excludes its rows from any experiment."""
    is_counted: bool = False
    """Its stream counts requests as they begin."""
    asked: Asked = True

    @property
    def stamps(self) -> tuple[Stamp, ...]:
        """As they are tallied. The group has them as the node made them."""
        record, stamps = self.distrusted, self.group.stamps
        return stamps if record is None else tuple(_as_tallied(stamp, record) for stamp in stamps)

    @property
    def first_us(self) -> int:
        return self.origin_us if self.origin_us < self.last_us else self.last_us


def shift_of(batch: Batch, shift_us: int) -> int:
    """A sender's correction applies only to a batch that was cut without fleet time."""
    return shift_us if batch.watermark_us is None else 0


def runs_of(
    batch: Batch,
    planes: bytes,
    shift_us: int,
    arrived_us: int,
    record: Dated | None = None,
    watermark_us: int = 0,
) -> list[Run]:
    """`watermark_us` is the stream's, before this batch."""
    runs: list[Run] = []
    is_counted = batch.unrecorded is not None
    asked = _asked(batch, watermark_us)
    distrusted = record if record and (record.clock_in_doubt or record.may_repeat) else None
    for group in batch.groups:
        offset = runs[-1].offset + runs[-1].group.size_bytes if runs else 0
        last_us = group.last_us + shift_us
        if last_us > arrived_us:
            last_us = arrived_us
        runs.append(
            Run(group, planes, offset, group.first_us + shift_us, last_us, distrusted, is_counted, asked)
        )
    return runs


def _asked(batch: Batch, watermark_us: int) -> Asked:
    """A node that has asked for all says nothing. Nor does an adopter, but that never moves a watermark."""
    if batch.cache and batch.cache.rows_asked is not None:
        return batch.cache.rows_asked
    if batch.cache and (own := batch.cache.node):
        return True if own.asked is None else own.asked
    return (batch.watermark_us or 0) > watermark_us


def _as_tallied(stamp: Stamp, record: Dated) -> Stamp:
    if record.may_repeat and stamp.status is Status.CONFIRMED:
        return RetriedStamp(stamp.experiment, stamp.version, stamp.block, stamp.arm, stamp.status)
    stands = stamp.status is not Status.CONFIRMED or record.trusts_clock(stamp.experiment)
    return stamp if stands else msgspec.structs.replace(stamp, status=Status.CLOCK)


def times_of(runs: Sequence[Run]) -> NDArray[np.int64]:
    counts = [run.group.count for run in runs]
    steps = _column(runs, 0, TIME_BYTES).view("<u4").astype(np.int64)
    starts = np.cumsum([0, *counts[:-1]])
    steps[starts] = 0
    steps *= np.repeat([run.group.tick_us for run in runs], counts)
    times = steps.cumsum()
    times += np.repeat(
        [run.origin_us - run.origin_us % run.group.tick_us for run in runs] - times[starts], counts
    )
    np.maximum(times, np.repeat([run.origin_us for run in runs], counts), out=times)
    np.minimum(times, np.repeat([run.last_us for run in runs], counts), out=times)
    return times


def values_of(runs: Sequence[Run], metric: str) -> NDArray[Any]:
    """The runs must have the same metrics and types."""
    column = runs[0].group.metrics.index(metric)
    letter = runs[0].group.types[column]
    return _column(runs, 1 + column, WIDTH_BYTES[letter]).view("<" + letter)


def _column(runs: Sequence[Run], number: int, width: int) -> NDArray[Any]:
    """As unsigned integers of `width` bytes. Column 0 has the steps between times."""
    counts = [run.group.count for run in runs]
    packings = [run.group.columns[number] for run in runs]
    codes = list(map(_planes, runs, repeat(number)))
    rows = np.zeros((sum(counts), width), np.uint8)
    for byte in range(min(width, max(len(data) // n for data, n in zip(codes, counts, strict=True)))):
        planes = [data[byte * n : (byte + 1) * n] or bytes(n) for data, n in zip(codes, counts, strict=True)]
        rows[:, byte] = np.frombuffer(b"".join(planes), np.uint8)
    bits = rows.reshape(-1).view(f"<u{width}")
    if any(packing.base or packing.shift for packing in packings):
        bits += np.repeat(
            np.array([packing.base for packing in packings], np.uint64).astype(bits.dtype), counts
        )
        bits <<= np.repeat(np.array([packing.shift for packing in packings], np.uint8), counts)
    return bits


def _planes(run: Run, number: int) -> memoryview:
    """Of one column's codes. Single bits are spread over a plane."""
    count, columns = run.group.count, run.group.columns
    at = run.offset + sum([packing.size_bytes(count) for packing in columns[:number]])
    data = memoryview(run.planes)[at : at + columns[number].size_bytes(count)]
    if columns[number].code_bits == 1:
        return np.unpackbits(np.frombuffer(data, np.uint8), count=count, bitorder="little").data
    return data
