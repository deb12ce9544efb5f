"""The smaller copy of a batch that a node sends: times in milliseconds, and values within their precision.

The spool keeps the exact batch, and the copy is made as it is sent, on the terms in the latest grant of that
connection. The owner checks each copy against the schedule as it then stands, and refuses one that rounded
too much. The node then makes another. So an experiment that a node had not heard of loses nothing, and a
server that reads only format 1 never gets a copy, because it states no terms.

A value is rounded up with the probability that leaves its expectation unchanged, so sums are unbiased.
"""

from array import array
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from itertools import accumulate, groupby, islice, pairwise
from math import inf
from zlib import crc32

import msgspec
from msgspec.structs import replace

from switchback.wire import _columns
from switchback.wire.batch import (
    FEWEST_ROWS_FOR_BLOCKS,
    MOST_BESIDE_EACH,
    TIME_BYTES,
    WIDTH_BYTES,
    Batch,
    Group,
    Packing,
    Unrecorded,
    compress_blocks,
    decode_batch,
    own_planes,
)
from switchback.wire.limits import MAX_COLUMNS, MAX_GROUPS, MAX_METRICS
from switchback.wire.rounding import EXACT_BITS, TICK_US, Rounding, floor_us
from switchback.wire.stamp import Stamp

_SHARED_FROM_COUNTS = 3


def is_allowed(batch: Batch, rounding: Rounding, arrived_us: int) -> bool:
    """The batch has passed `unpack_payload`."""
    for group in batch.groups:
        if group.packing:
            first_us, last_us = group.first_us, group.last_us
            if group.tick_us > 1 and (
                first_us < rounding.since_us
                or (rounding.ragged_uses and any(rounding.ragged_edges_us(first_us, last_us)))
            ):
                return False
            for column, bits in enumerate(_kept_bits(group, rounding, arrived_us), 1):
                if group.packing[column].kept_bits < bits:
                    return False
    return True


def _kept_bits(group: Group, rounding: Rounding, earliest_arrival_us: float) -> tuple[int, ...]:
    """A row that is dated after its arrival is stored at its arrival, perhaps in another experiment."""
    as_dated = rounding.kept_bits(group.metrics, group.first_us, group.last_us)
    if earliest_arrival_us >= group.first_us:
        return as_dated
    return tuple(map(max, as_dated, rounding.kept_bits(group.metrics, earliest_arrival_us, group.last_us)))


def smaller_copy(data: bytes, rounding: Rounding | None, watermark_us: int, now_us: int) -> bytes:
    """What to send for the batch `data`.

    `watermark_us` is that of the batch before, and `now_us` a lower bound of fleet time.
    """
    if rounding is None:
        return data
    batch = decode_batch(data)
    if batch.format > 1 or not batch.groups or batch.watermark_us is None:
        return data
    copy = pack(batch, own_planes(batch), rounding, watermark_us, checksum := crc32(data), now_us)
    return msgspec.msgpack.encode(replace(copy, copy_of=checksum))


def pack(
    batch: Batch, planes: bytes, rounding: Rounding, watermark_us: int, seed: int, now_us: float = inf
) -> Batch:
    """From format 1, whose payload has been unpacked as `planes`, to format 2."""
    groups: list[Group] = []
    pieces: list[tuple[int, bytes]] = []  # Neighbours with the same number share a zstd block.
    for group, true_first_us, data, at in _floored(batch, planes, rounding, watermark_us):
        count, tick_us = group.count, group.tick_us
        kept_bits = _kept_bits(group, rounding, now_us)
        columns = [_columns.pack_times(data, at, count, true_first_us % tick_us, tick_us)]
        at += count * TIME_BYTES
        for letter, bits in zip(group.types, kept_bits, strict=True):
            its_seed = seed << 32 | len(groups) << 16 | len(columns)
            columns.append(_columns.pack_values(data, at, count, WIDTH_BYTES[letter], bits, its_seed))
            at += count * WIDTH_BYTES[letter]
        for code_bits, _, _, codes in columns:
            if code_bits < 8 or count < FEWEST_ROWS_FOR_BLOCKS:
                pieces.append((0, codes))
            else:  # The top plane is the one that compresses.
                pieces += (len(pieces) + 1, codes[:-count]), (len(pieces) + 2, codes[-count:])
        packed = zip(columns, (EXACT_BITS, *kept_bits), strict=True)
        groups.append(replace(group, packing=tuple(Packing(*column[:3], bits) for column, bits in packed)))
    runs = groupby([piece for piece in pieces if piece[1]], lambda piece: piece[0])
    blocks = [b"".join([codes for _, codes in alike]) for _, alike in runs]
    copy = replace(batch, format=2, groups=tuple(groups), payload=compress_blocks(blocks) if blocks else b"")
    return with_unrecorded_each(copy, rounding)


def with_unrecorded_each(copy: Batch, rounding: Rounding) -> Batch:
    """A request is in a block of every experiment, so nearly all of a batch's counts of them are the same."""
    changes = copy.unrecorded or ()
    if len(changes) < _SHARED_FROM_COUNTS or not (rounding.reads_unrecorded_each and copy.groups):
        return copy
    usual = sorted([each.change for each in changes])[len(changes) // 2]
    others = _changed(changes, copy.groups[-1].stamps, -usual)
    is_shorter = len(others) < min(len(changes), MOST_BESIDE_EACH)
    return replace(copy, unrecorded=others, unrecorded_each=usual) if is_shorter else copy


def without_rows(batch: Batch, checksum: int) -> Batch:
    """A copy that says all else."""
    if change := batch.unrecorded_each:
        changes = (Unrecorded(each.experiment, each.block, change) for each in batch.groups[-1].stamps)
        batch = replace(batch, unrecorded=(*(batch.unrecorded or ()), *changes), unrecorded_each=0)
    return replace(batch, format=2, groups=(), payload=b"", copy_of=checksum)


def _changed(changes: Iterable[Unrecorded], stamps: Iterable[Stamp], by: int) -> tuple[Unrecorded, ...]:
    totals = {(stamp.experiment, stamp.block): by for stamp in stamps}
    for each in changes:
        totals[each.experiment, each.block] = totals.get((each.experiment, each.block), 0) + each.change
    return tuple([Unrecorded(*block, change) for block, change in totals.items() if change])


def _floored(
    batch: Batch, planes: bytes, rounding: Rounding, watermark_us: int
) -> Iterator[tuple[Group, int, bytes, int]]:
    """Each group with its tick and its new start, its first row's true time, and where its planes are.

    No row is dated before the start of its group. So a group is divided at an edge that is inside a tick.
    """
    columns = sum(len(group.metrics) for group in batch.groups)
    spare_groups, end = min(MAX_GROUPS - len(batch.groups), (MAX_COLUMNS - columns) // MAX_METRICS), 0
    for group in batch.groups:
        at, end, from_us = end, end + group.size_bytes, floor_us(group.first_us)
        edges_us = list(islice(rounding.ragged_edges_us(from_us, group.last_us), spare_groups + 1))
        if from_us < rounding.since_us or len(edges_us) > spare_groups:
            yield group, group.first_us, planes, at
            continue
        spare_groups -= len(edges_us)
        parts = _divided(group, planes[at:end], edges_us) if edges_us else [(group, planes, at)]
        for part, data, offset in parts:
            limits_us = (us for us in (watermark_us, *edges_us) if us <= part.first_us)
            first_us = max([floor_us(part.first_us), *limits_us])
            yield replace(part, first_us=first_us, tick_us=TICK_US), part.first_us, data, offset


def _divided(group: Group, planes: bytes, edges_us: list[int]) -> Iterator[tuple[Group, bytes, int]]:
    count, steps = group.count, bytearray(group.count * TIME_BYTES)
    for plane in range(TIME_BYTES):
        steps[plane::TIME_BYTES] = planes[plane * count : (plane + 1) * count]
    times_us = list(accumulate(array("I", steps)[1:], initial=group.first_us))
    for start, end in pairwise(sorted({0, count, *(bisect_left(times_us, us) for us in edges_us)})):
        data = b"".join([planes[at + start : at + end] for at in range(0, len(planes), count)])
        yield replace(group, count=end - start, first_us=times_us[start], last_us=times_us[end - 1]), data, 0
