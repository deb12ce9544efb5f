"""Reading a batch's byte planes: each group in its place in time, and copied out as arrays."""

from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from switchback.wire.batch import TIME_BYTES, WIDTH_BYTES, Batch, Group
from switchback.wire.stamp import Stamp, Status


class Run(msgspec.Struct, frozen=True, gc=False):
    """A group, its bytes, and its place in fleet time."""

    group: Group
    planes: bytes
    offset: int
    origin_us: int
    last_us: int
    """Times stop here: at the group's declared end, or at its arrival if that is earlier."""
    clock_in_doubt: bool = False

    @property
    def stamps(self) -> tuple[Stamp, ...]:
        """As they are tallied. The group has them as the node made them."""
        return tuple(map(_doubted, self.group.stamps)) if self.clock_in_doubt else self.group.stamps

    @property
    def first_us(self) -> int:
        return self.origin_us if self.origin_us < self.last_us else self.last_us


def shift_of(batch: Batch, shift_us: int) -> int:
    """A sender's correction applies only to a batch that was cut without fleet time."""
    return shift_us if batch.watermark_us is None else 0


def runs_of(
    batch: Batch, planes: bytes, shift_us: int, arrived_us: int, clock_in_doubt: bool = False
) -> list[Run]:
    runs: list[Run] = []
    for group in batch.groups:
        offset = runs[-1].offset + runs[-1].group.size_bytes if runs else 0
        last_us = group.last_us + shift_us
        if last_us > arrived_us:
            last_us = arrived_us
        runs.append(Run(group, planes, offset, group.first_us + shift_us, last_us, clock_in_doubt))
    return runs


def _doubted(stamp: Stamp) -> Stamp:
    return msgspec.structs.replace(stamp, status=Status.CLOCK) if stamp.status is Status.CONFIRMED else stamp


def place_of(group: Group, metric: str) -> tuple[int, str]:
    """The column's first plane, and its type."""
    column = group.metrics.index(metric)
    return TIME_BYTES + sum(map(WIDTH_BYTES.__getitem__, group.types[:column])), group.types[column]


def times_of(runs: Sequence[Run]) -> NDArray[np.int64]:
    counts = [run.group.count for run in runs]
    times = _join_planes(runs, 0, TIME_BYTES).view("<u4").cumsum(dtype=np.int64)
    starts = np.cumsum([0, *counts[:-1]])
    times += np.repeat([run.origin_us for run in runs] - times[starts], counts)
    np.minimum(times, np.repeat([run.last_us for run in runs], counts), out=times)
    return times


def values_of(runs: Sequence[Run], metric: str) -> NDArray[Any]:
    """The runs must have the same metrics and types."""
    first_plane, letter = place_of(runs[0].group, metric)
    return _join_planes(runs, first_plane, WIDTH_BYTES[letter]).view("<" + letter)


def _join_planes(runs: Sequence[Run], first_plane: int, width: int) -> NDArray[np.uint8]:
    stretches = [(run.planes, run.offset, run.group.count) for run in runs]
    rows = np.empty((sum(count for _, _, count in stretches), width), np.uint8)
    for byte, plane in enumerate(range(first_plane, first_plane + width)):
        joined = b"".join([data[at + plane * n : at + (plane + 1) * n] for data, at, n in stretches])
        rows[:, byte] = np.frombuffer(joined, np.uint8)
    return rows.reshape(-1)
