"""Totals by the minute, which are all that is kept of measurements outside every block of their cluster.

What is outside goes by time alone. Every block that has begun is open before a step takes a batch, and the
step commits only if no other has been created meanwhile. So no experiment can come to need these rows.

A batch with even one row in a block is stored as it came. The totals go into the step's log, gather in the
ledger, and move on to the chain of reports about once an hour.
"""

import math
from collections.abc import Iterable, Sequence

import msgspec

from switchback.ledger.columns import Run
from switchback.ledger.fold import Fold
from switchback.ledger.values import add_parts
from switchback.schedule.experiment import MINUTE_US
from switchback.spans import Span, union
from switchback.wire.labels import MARK
from switchback.wire.limits import MAX_METRICS

_HELD_MINUTES = 60
_HELD_SUMS = 4096
_STEP_SUMS = 1 << 16
"""A batch that could take a step past this many is stored as it came, and left out of the totals."""


class Total(msgspec.Struct, array_like=True):
    """Of a metric's valid values."""

    count: int = 0
    parts: list[float] = []
    """They add up to the sum exactly."""

    @property
    def sum(self) -> float:
        return math.fsum(self.parts)


class Minute(msgspec.Struct, array_like=True):
    count: int = 0
    metrics: dict[str, Total] = {}
    """The first `MAX_METRICS` that were met."""

    def add(self, name: str, count: int, parts: list[float]) -> None:
        if name in self.metrics or len(self.metrics) < MAX_METRICS:
            total = self.metrics.setdefault(name, Total())
            total.count, total.parts = total.count + count, add_parts(total.parts, parts)


Minutes = dict[int, Minute]
"""By the number of minutes since 1970."""


class HeldTotals(msgspec.Struct, frozen=True, array_like=True):
    """What a shard's owner knows, so that nobody need read its checkpoint and its raw tail."""

    minutes: Minutes
    reported_before_us: int
    """Only the links of reports from before this have totals that `minutes` lacks."""
    in_blocks_from_us: int | None
    """No later measurement was outside every block. None if no block is running."""


def add_minutes(minutes: Minutes, more: Minutes) -> None:
    for number, other in more.items():
        minute = minutes.setdefault(number, Minute())
        minute.count += other.count
        for name, total in other.metrics.items():
            minute.add(name, total.count, total.parts)


def are_due(minutes: Minutes, now_us: int) -> bool:
    """Whether the ledger should pass them on."""
    return bool(minutes) and (
        min(minutes) + _HELD_MINUTES <= now_us // MINUTE_US
        or sum(1 + len(minute.metrics) for minute in minutes.values()) >= _HELD_SUMS
    )


class Outside:
    """Folds what a step takes outside `blocks_us`, which has every block that has begun."""

    def __init__(self, blocks_us: Iterable[Span]) -> None:
        self.latest_us = 0
        self._blocks_us = union(blocks_us)[::-1]
        self._folds: dict[tuple[int, int], Fold] = {}
        self._minutes: Minutes = {}
        self._sums: set[tuple[int, int, tuple[str, ...]]] = set()
        self._room = _STEP_SUMS

    def covers(self, from_us: int, last_us: int) -> bool:
        """Whether blocks have all of that time."""
        for start_us, end_us in self._blocks_us:
            if start_us <= from_us:
                return last_us < end_us
        return False

    def add(self, runs: Sequence[Run]) -> bool:
        """Return whether the totals have every row, so that nothing needs the runs any more."""
        stray = [run for run in runs if not self.covers(run.first_us, run.last_us)]
        keys = [(run.first_us // MINUTE_US, run.last_us // MINUTE_US, run.group.metrics) for run in stray]
        sums = sum((1 + last - first) * (1 + len(metrics)) for first, last, metrics in set(keys) - self._sums)
        if not stray or sums > self._room:
            return False
        self._room -= sums
        self._sums.update(keys)
        for run, (first, last, _) in zip(stray, keys, strict=True):
            if (fold := self._folds.get((first, last))) is None:
                cuts_us = range(first * MINUTE_US, (last + 1) * MINUTE_US, MINUTE_US)
                edges_us = (us for span in self._blocks_us for us in span if first <= us // MINUTE_US <= last)
                fold = self._folds[first, last] = Fold([*cuts_us, *edges_us], None)
            if fold.add(run) or len(self._folds) > _HELD_MINUTES:
                self.finish()
            self.latest_us = max(self.latest_us, run.last_us)
        return not any(
            start_us <= run.last_us and run.first_us < end_us
            for run in runs
            for start_us, end_us in self._blocks_us
        )

    def finish(self) -> Minutes:
        folds, self._folds = self._folds, {}
        for piece in (piece for fold in folds.values() for piece in fold.drain()):
            if not self.covers(piece.from_us, piece.from_us):
                minute = self._minutes.setdefault(piece.from_us // MINUTE_US, Minute())
                minute.count += piece.rows
                for name in piece.metrics:
                    if name.startswith(MARK):
                        continue
                    summary = piece.summary_into(name, None)
                    minute.add(name, summary.valid, summary.parts)
        return self._minutes
