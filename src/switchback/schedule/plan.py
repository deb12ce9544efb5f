"""One frozen block of one cluster, as the ledger and the seal see it."""

from collections.abc import Iterator, Sequence

import msgspec

from switchback.wire.labels import column_name, labels_in
from switchback.wire.stamp import Arm

WASHOUT_SLICES = 6
KEPT_SLICES = 6
SLICES = WASHOUT_SLICES + KEPT_SLICES + 1
"""Equal slices of the washout, equal slices of the kept window, then the guard window."""
KEPT = slice(WASHOUT_SLICES, WASHOUT_SLICES + KEPT_SLICES)
OTHER_VALUES = ""
"""Stands for every value of a label that the experiment does not list, and for none."""


def label_key(metric: str, label: str, value: str) -> str:
    """Names a metric's tally over the measurements that have this value."""
    return metric + column_name(label, value)


def slice_edges_us(start_us: int, end_us: int, washout_us: int, guard_us: int) -> list[int]:
    """Slice i is [edges[i], edges[i + 1])."""
    kept_from_us = start_us + washout_us
    kept_us = end_us - guard_us - kept_from_us
    washout = [start_us + washout_us * i // WASHOUT_SLICES for i in range(WASHOUT_SLICES)]
    kept = [kept_from_us + kept_us * i // KEPT_SLICES for i in range(KEPT_SLICES + 1)]
    return [*washout, *kept, end_us]


class BlockPlan(msgspec.Struct, frozen=True, array_like=True):
    experiment: str
    block: int
    version: int
    arm: Arm
    start_us: int
    end_us: int
    washout_us: int
    guard_us: int
    missing_after_us: int
    metrics: tuple[str, ...]
    labels: tuple[tuple[str, tuple[str, ...]], ...] = ()
    """Each with its listed values. No part of a seal's digest when empty."""

    @property
    def place(self) -> tuple[str, int]:
        """Shards know a block by this. Releases may plan it with other companions of its metrics."""
        return self.experiment, self.block

    def summaries(self) -> int:
        """The most that its seal can hold."""
        return len(self.metrics) * (1 + sum(1 + len(values) for _, values in self.labels))

    def label_keys(self, columns: Sequence[str]) -> Iterator[tuple[str, str]]:
        """For a group with these columns: each metric, with each tally by label that it also goes into."""
        given = labels_in(columns) if self.labels else {}
        for label, values in self.labels:
            value = given[label] if given.get(label) in values else OTHER_VALUES
            yield from ((name, label_key(name, label, value)) for name in self.metrics if name in columns)

    def edges_us(self) -> list[int]:
        return slice_edges_us(self.start_us, self.end_us, self.washout_us, self.guard_us)
