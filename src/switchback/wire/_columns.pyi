"""A row is `width` words of 8 bytes: a tag whose low half is `width`, float64 values, then nanoseconds."""

from typing import Literal

from _typeshed import ReadableBuffer

def gather(page: ReadableBuffer, at: int, found: dict[int, bytearray], /) -> int:
    """From word `at` on, add each row to `found[tag]`. Returns the first word that starts no such row."""

def sort_rows(rows: bytearray, width: int, /) -> None:
    """By their microsecond, in place. Those of the same one keep their order."""

def times(rows: ReadableBuffer, width: int, offset_us: int, floor_us: int, /) -> tuple[bytes, bool]:
    """Each row's microseconds plus `offset_us`, at least `floor_us`, as int64; and if they are in order."""

def values(
    rows: ReadableBuffer, width: int, index: int, rounded: bool, /
) -> tuple[Literal["B", "f", "d"], bytes]:
    """Word `index` of each row: as float32 if `rounded`, else in the smallest type that keeps every bit."""

def steps(times_us: ReadableBuffer, /) -> bytes:
    """From int64 times to the uint32 time since the one before, which is 0 for the first."""

def planes(column: ReadableBuffer, width_bytes: int, /) -> bytes:
    """Every value's first byte, then every value's second byte, and so on."""

_Packed = tuple[Literal[0, 1, 8, 16, 24, 32, 40, 48, 56, 64], int, int, bytes]

def pack_times(planes: bytes, offset: int, count: int, past_tick_us: int, tick_us: int, /) -> _Packed:
    """From a column of format 1 to the first three fields of a `Packing`, and the planes of the codes.

    The tick is 1 or 1000, and the first row is `past_tick_us` after a multiple of it.
    """

def pack_values(
    planes: bytes, offset: int, count: int, width_bytes: int, kept_bits: int, seed: int, /
) -> _Packed:
    """The same for a metric. Floats are first rounded at random, to `kept_bits` after the binary point."""
