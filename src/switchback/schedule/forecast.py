"""How much disk the experiments will take, if the traffic that is arriving now goes on. No I/O, and no clock.

A cluster's time is cut wherever one of its experiments begins, ends or changes. Each stretch stores its
measurements at the finest precision, and keeps them for the longest retention, of those that run in it. The
past is modelled in the same way, since what expires of it makes room.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import msgspec

from switchback.clock import SECOND_US
from switchback.schedule.durations import UNITS_US
from switchback.schedule.experiment import Experiment
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.rounding import EXACT_BITS

_OVERSTAY = 1.1
"""Raw measurements may stay this many times as long as their retention."""


class Column(msgspec.Struct, array_like=True):
    """One metric's floats."""

    per_s: float = 0
    bits_per_s: float = 0
    """After the binary point, as they arrive."""
    exact_bits_per_s: float = 0
    """The same, if they were not rounded."""


class Traffic(msgspec.Struct, array_like=True):
    """What a shard's connected nodes send."""

    cluster: str
    measurements_per_s: float = 0
    bytes_per_s: float = 0
    """What its log would gain, if every batch were stored as it comes."""
    columns: dict[str, Column] = {}

    def bytes_per_s_at(self, kept_bits: Mapping[str, int]) -> float:
        more_bits = sum(
            min(column.exact_bits_per_s, column.per_s * kept_bits.get(name, EXACT_BITS)) - column.bits_per_s
            for name, column in self.columns.items()
        )
        # Values that repeat had compressed already, so their bits are not all there to be saved.
        return max(self.bytes_per_s + more_bits / 8, self.bytes_per_s / 5)


class Disks(NamedTuple):
    """For one copy of everything."""

    stored_bytes: int
    room_bytes: int | None
    """None in an object store."""
    keep_us: int | None = None
    limits_keep_raw: bool = False


class DiskForecast(msgspec.Struct, frozen=True, kw_only=True):
    """For one copy of the raw measurements of every experiment that is running or waiting."""

    measurements_per_s: float
    bytes_per_day: int
    """At the most."""
    needs_bytes: int
    """The most by which they will come to exceed what is stored now."""
    room_bytes: int | None
    """None in an object store."""
    full_at_us: int | None
    """None if they fit."""


class _Run(NamedTuple):
    from_us: int
    to_us: int
    keep_us: float
    kept_bits: dict[str, int]
    """Worked out once, and not for each shard, since a server's heartbeat waits for its forecast."""


class _Stretch(NamedTuple):
    from_us: int
    to_us: int
    keep_us: float


def forecast(
    records: Iterable[ExperimentRecord], traffic: Sequence[Traffic], disks: Disks, now_us: int
) -> DiskForecast:
    runs: defaultdict[str, list[_Run]] = defaultdict(list)
    for record in records:
        grid = record.experiment
        for version, blocks in record.spans():
            edges_us = grid.start_of(blocks.start), grid.start_of(blocks.stop)
            run = _Run(*edges_us, _keep_us(version.experiment, disks), version.experiment.kept_bits)
            if now_us < run.to_us + run.keep_us < math.inf or now_us < run.to_us:
                for cluster in version.experiment.weights:
                    runs[cluster].append(run)
    rates: defaultdict[_Stretch, float] = defaultdict(float)
    for shard in traffic:
        for stretch, kept_bits in _stretches(runs[shard.cluster], disks):
            rates[stretch] += shard.bytes_per_s_at(kept_bits) / SECOND_US

    def stored_at(time_us: float) -> float:
        return sum(
            rate * max(0, min(time_us, to_us) - max(time_us - keep_us, from_us))
            for (from_us, to_us, keep_us), rate in rates.items()
        )

    # The past may have had less traffic than the model gives it, and only what is there can expire.
    now_bytes = min(stored_at(now_us), disks.stored_bytes)
    turns_us = {
        edge_us + wait_us for *edges_us, keep_us in rates for edge_us in edges_us for wait_us in (0, keep_us)
    }
    needs = [(now_us, 0.0)] + [
        (int(time_us), min(stored_at(time_us) - now_bytes, _written(rates, now_us, time_us)))
        for time_us in sorted(turns_us)
        if now_us < time_us < math.inf
    ]
    coming = [shard for shard in traffic if any(run.to_us > now_us for run in runs[shard.cluster])]
    return DiskForecast(
        measurements_per_s=sum(shard.measurements_per_s for shard in coming),
        bytes_per_day=round(max(_written(rates, at_us, at_us + 1) for at_us, _ in needs) * UNITS_US["d"]),
        needs_bytes=round(max(size_bytes for _, size_bytes in needs)),
        room_bytes=disks.room_bytes,
        full_at_us=None if disks.room_bytes is None else _first_above(needs, disks.room_bytes),
    )


def _keep_us(experiment: Experiment, disks: Disks) -> float:
    install_us = disks.keep_us or math.inf
    keep_us = min(experiment.keep_raw_us or install_us, install_us if disks.limits_keep_raw else math.inf)
    return keep_us * _OVERSTAY + experiment.block_us


def _stretches(runs: Sequence[_Run], disks: Disks) -> Iterator[tuple[_Stretch, dict[str, int]]]:
    for from_us, to_us in pairwise(sorted({edge_us for run in runs for edge_us in run[:2]})):
        if running := [run for run in runs if run.from_us <= from_us < run.to_us]:
            kept_bits: dict[str, int] = {}
            for run in running:
                kept_bits |= {n: max(bits, kept_bits.get(n, 0)) for n, bits in run.kept_bits.items()}
            yield _Stretch(from_us, to_us, max(run.keep_us for run in running)), kept_bits


def _written(rates: Mapping[_Stretch, float], from_us: float, to_us: float) -> float:
    return sum(
        rate * max(0, min(to_us, each.to_us) - max(from_us, each.from_us)) for each, rate in rates.items()
    )


def _first_above(needs: Sequence[tuple[int, float]], room_bytes: int) -> int | None:
    for (from_us, from_bytes), (to_us, to_bytes) in pairwise(needs):
        if to_bytes > room_bytes:
            return from_us + round((to_us - from_us) * (room_bytes - from_bytes) / (to_bytes - from_bytes))
    return None
