"""The bulk sender's measurements, drawn by numpy many at a time and already in byte planes.

A latency is a float32 of at least 1/8, so it is a whole number of `LATENCY_UNIT`, and sums are exact.
"""

import math
from dataclasses import dataclass
from random import Random
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from switchback.schedule.experiment import Metric
from switchback.timing import IN_FLIGHT_US
from switchback.wire.batch import Batch, Group, LongRequests
from switchback.wire.stamp import Stamp

METRICS = ("latency_ms", "hit", "error")
LATENCY_UNIT = 2.0**-26
DRAWN_ROWS = 1 << 19
LONG_SHARE = 1e-4
"""Of requests, those that took longer than `IN_FLIGHT_US`."""
REUSED_FROM_ROWS = 2048

Totals = dict[tuple[str, tuple[Stamp, ...]], list[int]]
"""By cluster and stamps: the count, then the sum of each metric."""


@dataclass
class Sample:
    """Rows that begin at time 0."""

    group: Group
    planes: bytes
    sums: list[int]
    uses: int = 0
    packed: Batch | None = None
    """A batch that had only these rows."""


class Taken(NamedTuple):
    """A sample, with the stamps and the times under which it is sent."""

    group: Group
    sample: Sample


class Source:
    """New random rows: Poisson arrivals, a log-normal latency and two flags."""

    def __init__(self, precision: str, reuse: int) -> None:
        self.totals: Totals = {}
        percent = float(precision.rstrip("%")) if precision else None
        self._kept_bits = min(23, Metric("lower", precision_percent=percent).kept_bits)
        self._reuse, self._passes = reuse, 0
        self._random = np.random.default_rng()
        self._chance = Random()
        self._samples: dict[tuple[int, int], Sample] = {}
        self._next = 0
        self._draw()

    def take(self, cluster: str, stamps: tuple[Stamp, ...], count: int, from_us: int, to_us: int) -> Taken:
        """If rows are reused, it gives that many only on average."""
        is_reused = self._reuse > 1 and count >= REUSED_FROM_ROWS
        sample = (self._reused if is_reused else self._sample)(count, to_us - from_us)
        totals = self.totals.setdefault((cluster, stamps), [0, 0, 0, 0])
        for index, amount in enumerate(sample.sums):
            totals[index] += amount
        last_us, long = from_us + sample.group.last_us, None
        if self._chance.random() > math.exp(-count * LONG_SHARE):
            longest_us = self._chance.randint(IN_FLIGHT_US + 1, 5 * IN_FLIGHT_US)
            long = LongRequests(self._chance.randint(from_us, last_us) - longest_us, longest_us)
        group = replace(sample.group, stamps=stamps, first_us=from_us, last_us=last_us, long_requests=long)
        return Taken(group, sample)

    def _reused(self, count: int, span_us: int) -> Sample:
        """Sizes are rounded to a few bits, so that one sample is drawn and packed for many batches."""
        rows_step, step_us = 1 << count.bit_length() - 4, 1 << max(0, span_us.bit_length() - 4)
        size = int(count / rows_step + self._chance.random()) * rows_step, span_us - span_us % step_us
        if (sample := self._samples.get(size)) is None or sample.uses == self._reuse:
            sample = self._samples[size] = self._sample(*size)
        sample.uses += 1
        return sample

    def _sample(self, count: int, span_us: int) -> Sample:
        if self._next + count >= DRAWN_ROWS:
            self._passes, self._next = self._passes + 1, 0
            if self._passes % self._reuse == 0:
                self._draw()
        first, end = self._next, self._next + count
        self._next = end
        arrivals = self._arrivals[first : end + 1]
        offsets_us = (arrivals[:-1] - arrivals[0]) * (span_us / (arrivals[-1] - arrivals[0]))
        offsets_us = offsets_us.astype("<u4")
        last_us = int(offsets_us[-1])
        offsets_us[1:] -= offsets_us[:-1]
        planes = offsets_us.view(np.uint8).reshape(-1, 4).T.tobytes() + self._planes[:, first:end].tobytes()
        sums = [count, *(self._sums[:, end] - self._sums[:, first]).tolist()]
        return Sample(Group((), METRICS, ("f", "B", "B"), count, 0, last_us), planes, sums)

    def _draw(self) -> None:
        random = self._random
        latency = np.exp(random.standard_normal(DRAWN_ROWS, np.float32) * 0.6 + 0.7).clip(0.125, 4096)
        latency.view(np.uint32)[:] &= ~np.uint32((1 << 23 - self._kept_bits) - 1)
        chance = random.random((2, DRAWN_ROWS), np.float32)
        self._planes = np.empty((6, DRAWN_ROWS), np.uint8)
        self._planes[:4] = latency.view(np.uint8).reshape(-1, 4).T
        self._planes[4:] = chance[0] < 0.55, chance[1] < 0.002
        self._sums = np.zeros((3, DRAWN_ROWS + 1), np.int64)
        self._sums[0, 1:] = latency / LATENCY_UNIT
        self._sums[1:, 1:] = self._planes[4:]
        self._sums.cumsum(axis=1, out=self._sums)
        self._arrivals = (random.standard_exponential(DRAWN_ROWS) + 1e-6).cumsum()
        self._next = 0
