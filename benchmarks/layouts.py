"""Races ways to lay out a batch: bytes a measurement, and zstd's time at each end.

A measurement is a random arrival, a log-normal latency within 0.1%, a flag that is set 55% of the time and
one that is set 0.2% of the time. A batch is ten seconds of one stream. Headers are left out.
"""

import time
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
import zstandard

RATES = (83, 667, 20_000)
BATCH_S = 10
MANTISSA_BITS = 10
Blocks = list[bytes]


def planes(column: Any) -> Blocks:
    return [plane.tobytes() for plane in column.view(np.uint8).reshape(len(column), -1).T]


def layouts(rate: int, random: np.random.Generator) -> dict[str, Blocks]:
    count = rate * BATCH_S
    times_us = np.sort(random.integers(0, BATCH_S * 10**6, count))
    latency = np.exp(random.standard_normal(count) * 0.6 + 0.7)
    shift = 52 - MANTISSA_BITS
    codes = (latency.view(np.int64) + random.integers(0, 1 << shift, count)) >> shift
    rounded = planes((codes << shift).view(np.float64).astype("<f4"))
    flags = [(random.random(count) < share).view(np.uint8) for share in (0.55, 0.002)]
    as_bytes = [flag.tobytes() for flag in flags]
    as_bits = b"".join(np.packbits(flag).tobytes() for flag in flags)
    steps_us, steps_ms = (np.diff(times_us // tick, prepend=0).astype("<u4") for tick in (1, 1000))
    narrow_steps = [plane for plane in planes(steps_ms) if any(plane)]
    narrow = planes((codes - codes.min()).astype("<u2"))
    logs = np.floor(np.log(latency) / np.log1p(0.001) + random.random(count))
    return {
        "exact, in format 1": [*planes(steps_us), *planes(latency), *as_bytes],
        "rounded, in format 1": [*planes(steps_ms * 1000), *rounded, *as_bytes],
        "and steps in ms": [*planes(steps_ms), *rounded, *as_bytes],
        "narrow columns": [*narrow_steps, *narrow, *as_bytes],
        "and flags as bits": [*narrow_steps, *narrow, as_bits],
        "that, in one block": [b"".join([*narrow_steps, *narrow, as_bits])],
        "on a log scale": [*narrow_steps, *planes((logs - logs.min()).astype("<u2")), as_bits],
    }


def compress(compressor: zstandard.ZstdCompressor, blocks: Blocks) -> bytes:
    frame = compressor.compressobj(sum(map(len, blocks)))
    parts = [frame.compress(block) + frame.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK) for block in blocks]
    return b"".join([*parts, frame.flush()])


def best_ns(calls: list[Callable[[], object]]) -> float:
    rounds = []
    for _ in range(7):
        began_ns = time.thread_time_ns()
        for call in calls:
            call()
        rounds.append((time.thread_time_ns() - began_ns) / len(calls))
    return min(rounds)


def main() -> None:
    random = np.random.default_rng()
    parameters = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, write_checksum=1)
    compressor = zstandard.ZstdCompressor(compression_params=parameters)
    decompress = zstandard.ZstdDecompressor().decompress
    print("| Layout | " + " | ".join(f"{rate}/s: bytes, ns to pack, ns to unpack" for rate in RATES) + " |")
    drawn = {rate: [layouts(rate, random) for _ in range(2 + 20_000 // rate)] for rate in RATES}
    for name in drawn[RATES[0]][0]:
        cells = []
        for rate, batches in drawn.items():
            count = rate * BATCH_S
            frames = [compress(compressor, batch[name]) for batch in batches]
            pack_ns = best_ns([partial(compress, compressor, batch[name]) for batch in batches])
            unpack_ns = best_ns([partial(decompress, frame) for frame in frames])
            size = sum(map(len, frames)) / len(frames)
            cells.append(f"{size / count:.2f}, {pack_ns / count:.0f}, {unpack_ns / count:.1f}")
        print(f"| {name} | " + " | ".join(cells) + " |")


if __name__ == "__main__":
    main()
