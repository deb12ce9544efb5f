"""The clients' own record: what they recorded, by cluster, experiment, block and stamp.

It shares no code with the ledger, so it can judge it. A client never learns the instant that the SDK stores
with a measurement, only bounds on it. So a lane asks `next_edge_us` before it records, and holds a reply
back for the few milliseconds in which those bounds would straddle the edge of a block or of a kept window.
Should they straddle one all the same, as when the process is paused, the measurement is marked unsure.

Sums are exact. A float32 of at least 1/16 is a whole multiple of 2**-27, so latencies add as integers.
Measurements wait a few seconds before they are placed, so that news of a new experiment can overtake them.
"""

from collections import Counter, deque
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from switchback.clock import Interval
from switchback.schedule.versions import ExperimentRecord
from switchback.wire.stamp import Stamp

LATENCY_UNITS_PER_MS = 1 << 27
WAITING_ROUNDS = 3
UNTIMED_ERROR_US = 1_000_000
"""A node that does not know fleet time dates its measurements later, by a fix that nobody knows yet."""

Stamps = tuple[Stamp, ...]


class Cell(NamedTuple):
    cluster: str
    experiment: str
    block: int
    """In which the request finished. -1 for any time before the start."""
    kept: bool
    """Past the washout, and before the guard window."""
    unsure_until_block: int | None
    """Set if it may have finished in a later window, up to that block."""
    stamp: Stamp | None


class Sums(NamedTuple):
    measurements: int = 0
    latency_units: int = 0
    hits: int = 0
    errors: int = 0

    def plus(self, other: "Sums") -> "Sums":
        return Sums(*(mine + theirs for mine, theirs in zip(self, other, strict=True)))


class _Window(NamedTuple):
    block: int
    kept: bool
    end_us: int


class Tally:
    def __init__(self) -> None:
        self.cells: dict[Cell, Sums] = {}
        self.by_cluster: Counter[str] = Counter()
        self.learned_late: set[str] = set()
        """Experiments that had begun before this tally heard of them."""
        self._histories: dict[str, dict[str, ExperimentRecord]] = {}
        """By cluster, then by name."""
        self._placed_until_us = -1
        self._waiting: deque[list[tuple[str, Stamps, Interval, Sums]]] = deque([[]])

    def learn(self, records: Iterable[ExperimentRecord]) -> None:
        for record in records:
            news = all(record.name not in known for known in self._histories.values())
            if news and record.experiment.start_us <= self._placed_until_us:
                self.learned_late.add(record.name)
            for cluster in record.clusters():
                self._histories.setdefault(cluster, {})[record.name] = record

    def next_edge_us(self, cluster: str, after_us: int) -> int | None:
        records = self._histories.get(cluster, {}).values()
        return min((_window(h, after_us).end_us for h in records if after_us < h.end_us), default=None)

    def add(
        self,
        cluster: str,
        stamps: Sequence[Stamps],
        when: Interval,
        latency_ms: NDArray[np.float32],
        hits: NDArray[np.uint8],
        errors: NDArray[np.uint8],
        untimed: bool = False,
    ) -> None:
        """Take in measurements whose stored instants all lie within `when`.

        With `untimed`, those that have no stamps may be from nodes that do not know fleet time.
        """
        rows = np.empty((4, len(stamps)), np.int64)
        rows[0], rows[1], rows[2], rows[3] = 1, latency_ms * LATENCY_UNITS_PER_MS, hits, errors
        parts = {stamps[0]: rows}
        if stamps.count(stamps[0]) < len(stamps):
            numbers: dict[Stamps, int] = {}
            labels = np.array([numbers.setdefault(each, len(numbers)) for each in stamps])
            parts = {each: rows[:, labels == number] for each, number in numbers.items()}
        for each, part in parts.items():
            error_us = UNTIMED_ERROR_US if untimed and not each else 0
            bounds = Interval(when.low_us - error_us, when.high_us + error_us)
            self._waiting[-1].append((cluster, each, bounds, Sums(*part.sum(axis=1).tolist())))

    def turn(self, keep_rounds: int = WAITING_ROUNDS) -> None:
        """Call once a second, and with 0 at the end."""
        while len(self._waiting) > keep_rounds:
            for entry in self._waiting.popleft():
                self._place(*entry)
        self._waiting.append([])

    def merge(self, other: "Tally") -> None:
        for cell, sums in other.cells.items():
            self.cells[cell] = self.cells.get(cell, Sums()).plus(sums)
        self.by_cluster += other.by_cluster
        self.learned_late |= other.learned_late

    def _place(self, cluster: str, stamps: Stamps, when: Interval, sums: Sums) -> None:
        self.by_cluster[cluster] += sums.measurements
        self._placed_until_us = max(self._placed_until_us, when.high_us)
        for name, record in self._histories.get(cluster, {}).items():
            stamp = next((each for each in stamps if each.experiment == name), None)
            block, kept, end_us = _window(record, when.low_us)
            last = None if when.high_us < end_us else _window(record, when.high_us).block
            cell = Cell(cluster, name, block, kept, last, stamp)
            self.cells[cell] = self.cells.get(cell, Sums()).plus(sums)


def _window(record: ExperimentRecord, instant_us: int) -> _Window:
    """All the time before the start is block -1, and all after the end is the block after the last."""
    grid = record.experiment
    if (block := grid.block_at(instant_us)) < 0:
        return _Window(-1, False, grid.start_us)
    if block >= record.blocks:
        return _Window(record.blocks, False, 1 << 63)
    experiment = record.version_at(block).experiment
    if instant_us < (kept_from_us := grid.start_of(block) + experiment.washout_us):
        return _Window(block, False, kept_from_us)
    if instant_us < (kept_to_us := grid.start_of(block + 1) - experiment.guard_us):
        return _Window(block, True, kept_to_us)
    return _Window(block, False, grid.start_of(block + 1))
