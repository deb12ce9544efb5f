"""The bulk sender's measurements, drawn by numpy many at a time and already in byte planes.

A latency is a float32 of at least 1/8, so it is a whole number of `LATENCY_UNIT`, and sums are exact.
"""

import numpy as np

from switchback.schedule.experiment import Metric
from switchback.wire.batch import Group
from switchback.wire.stamp import Stamp

METRICS = ("latency_ms", "hit", "error")
LATENCY_UNIT = 2.0**-26
DRAWN_ROWS = 1 << 19

Totals = dict[tuple[str, tuple[Stamp, ...]], list[int]]
"""By cluster and stamps: the count, then the sum of each metric."""


class Source:
    """New random rows: Poisson arrivals, a log-normal latency and two flags."""

    def __init__(self, precision: str, reuse: int) -> None:
        self.totals: Totals = {}
        percent = float(precision.rstrip("%")) if precision else None
        self._kept_bits = min(23, Metric("lower", precision_percent=percent).kept_bits)
        self._reuse, self._passes = reuse, 0
        self._random = np.random.default_rng()
        self._next = 0
        self._draw()

    def take(
        self, cluster: str, stamps: tuple[Stamp, ...], count: int, from_us: int, to_us: int
    ) -> tuple[Group, bytes]:
        if self._next + count >= DRAWN_ROWS:
            self._passes, self._next = self._passes + 1, 0
            if self._passes % self._reuse == 0:
                self._draw()
        first, end = self._next, self._next + count
        self._next = end
        arrivals = self._arrivals[first : end + 1]
        offsets_us = (arrivals[:-1] - arrivals[0]) * ((to_us - from_us) / (arrivals[-1] - arrivals[0]))
        offsets_us = offsets_us.astype("<u4")
        last_us = from_us + int(offsets_us[-1])
        offsets_us[1:] -= offsets_us[:-1]
        planes = offsets_us.view(np.uint8).reshape(-1, 4).T.tobytes() + self._planes[:, first:end].tobytes()
        totals = self.totals.setdefault((cluster, stamps), [0, 0, 0, 0])
        for index, amount in enumerate([count, *(self._sums[:, end] - self._sums[:, first]).tolist()]):
            totals[index] += amount
        return Group(stamps, METRICS, ("f", "B", "B"), count, from_us, last_us), planes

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
