"""The smaller copy of a batch that a node sends: times in milliseconds, and values within their precision.

The spool keeps the exact batch, and the copy is made as it is sent, on the terms in the latest grant of that
connection. The owner checks each copy against the schedule as it then stands, and refuses one that rounded
too much. The node then makes another. So an experiment that a node had not heard of loses nothing, and a
server that reads only format 1 never gets a copy, because it states no terms.

A value is rounded up with the probability that leaves its expectation unchanged, so sums are unbiased.
"""

from itertools import groupby
from zlib import crc32

import msgspec
from msgspec.structs import replace

from switchback.wire import _columns
from switchback.wire.batch import (
    FEWEST_ROWS_FOR_BLOCKS,
    TIME_BYTES,
    WIDTH_BYTES,
    Batch,
    Packing,
    compress_blocks,
    decode_batch,
    own_planes,
)
from switchback.wire.rounding import EXACT_BITS, Rounding, floor_us


def is_allowed(batch: Batch, rounding: Rounding) -> bool:
    """The batch has passed `unpack_payload`."""
    for group in batch.groups:
        if group.packing:
            tick_us, wanted = rounding.allowed(group.metrics, group.first_us, group.last_us)
            if group.tick_us > tick_us:
                return False
            for column, bits in enumerate(wanted, 1):
                if group.packing[column].kept_bits < bits:
                    return False
    return True


def smaller_copy(data: bytes, rounding: Rounding | None, watermark_us: int) -> bytes:
    """What to send for the batch `data`. `watermark_us` is that of the batch before."""
    if rounding is None:
        return data
    batch = decode_batch(data)
    if batch.format > 1 or not batch.groups or batch.watermark_us is None:
        return data
    copy = pack(batch, own_planes(batch), rounding, watermark_us, seed=(checksum := crc32(data)))
    return msgspec.msgpack.encode(replace(copy, copy_of=checksum))


def pack(batch: Batch, planes: bytes, rounding: Rounding, watermark_us: int, seed: int) -> Batch:
    """From format 1, whose payload has been unpacked as `planes`, to format 2."""
    groups, at = [], 0
    pieces: list[tuple[int, bytes]] = []  # Neighbours with the same number share a zstd block.
    for group in batch.groups:
        count, (tick_us, kept_bits) = (
            group.count,
            rounding.allowed(group.metrics, group.first_us, group.last_us),
        )
        columns = [_columns.pack_times(planes, at, count, group.first_us % tick_us, tick_us)]
        at += count * TIME_BYTES
        for letter, bits in zip(group.types, kept_bits, strict=True):
            columns.append(
                _columns.pack_values(planes, at, count, WIDTH_BYTES[letter], bits, seed << 32 | at)
            )
            at += count * WIDTH_BYTES[letter]
        packing = tuple(
            Packing(*column[:3], bits) for column, bits in zip(columns, (EXACT_BITS, *kept_bits), strict=True)
        )
        for code_bits, _, _, codes in columns:
            if code_bits < 8 or count < FEWEST_ROWS_FOR_BLOCKS:
                pieces.append((0, codes))
            else:  # The top plane is the one that compresses.
                pieces += (len(pieces) + 1, codes[:-count]), (len(pieces) + 2, codes[-count:])
        first_us, last_us = group.first_us, group.last_us
        if tick_us > 1:
            first_us = min(first_us, max(floor_us(first_us), watermark_us))
            last_us = max(first_us, floor_us(last_us))
        groups.append(replace(group, first_us=first_us, last_us=last_us, packing=packing, tick_us=tick_us))
    runs = groupby([piece for piece in pieces if piece[1]], lambda piece: piece[0])
    blocks = [b"".join([codes for _, codes in alike]) for _, alike in runs]
    return replace(batch, format=2, groups=tuple(groups), payload=compress_blocks(blocks) if blocks else b"")
