"""Summing measurements by piece of time, once for all experiments.

Cuts, such as the slice edges of all open blocks, divide time into pieces. A piece lies in one slice of each
experiment, so its rows are summed once however many experiments there are. That is done in C as each batch
arrives, while its planes are in the processor's cache. `ledger.untallied` hands the sums on to the tallies.
"""

from array import array
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from switchback.clock import SECOND_US
from switchback.ledger._fold import Sums
from switchback.ledger.columns import Asked, Run
from switchback.ledger.long_requests import LongRuns
from switchback.ledger.values import MAX_MAGNITUDE, Summary, add_parts
from switchback.wire.batch import WIDTH_BYTES
from switchback.wire.labels import MARK
from switchback.wire.limits import MAX_METRICS
from switchback.wire.stamp import Stamp, by_experiment

_MOST_BYTES = 2 << 20
_MOST_ROWS = 1 << 25
"""Half of what can be summed exactly."""
_SHAPE_BYTES = 1024
_NAME_BYTES = 200
_Shape = tuple[tuple[Stamp, ...], tuple[str, ...], tuple[str, ...], bool, Asked]

RunningTotals = dict[str, tuple[int, list[float]]]
"""By metric: a count of valid values, and floats that add up to their sum exactly. See `infinities_of`."""
Kinds = frozenset[tuple[str, ...]]
"""The sets of metrics that measurements have had together."""
_MOST_KINDS, _MOST_TOTALS = 256, 4 * MAX_METRICS
OPENING_US = 5 * SECOND_US
"""The first moment of an experiment."""
FIRST_MINUTES_US = 180 * SECOND_US
"""The harm watch asks about that moment for this long."""


def infinities_of(metric: str) -> str:
    """In totals, a flag that is 1 for each value that is infinite or too large, and 0 for each valid one."""
    return f"{MARK}infinite {metric}"


def presence_of(metric: str) -> str:
    """In totals, a flag that is 1 for each value, and 0 for each `None`."""
    return f"{MARK}present {metric}"


def squares_of(metric: str) -> str:
    """In totals, about the square of each valid value."""
    return f"{MARK}squared {metric}"


def add_total(totals: RunningTotals, name: str, count: int, parts: Iterable[float] = ()) -> None:
    before, before_parts = totals.get(name, (0, []))
    totals[name] = before + count, add_parts(before_parts, list(parts))


class Piece(NamedTuple):
    """Rows from one span of time that have the same metrics."""

    from_us: int
    rows: int
    metrics: tuple[str, ...]
    sums: Sums
    number: int

    def summary(self, metric: str) -> Summary:
        buckets: dict[int, int] = {}
        return Summary(*self.sums.summary(self.number, self.metrics.index(metric), buckets), buckets)

    def summary_into(self, metric: str, buckets: dict[int, int] | None) -> Summary:
        """It has no histogram. That is added to `buckets`, which is quicker."""
        return Summary(*self.sums.summary(self.number, self.metrics.index(metric), buckets), {})


@dataclass(slots=True)
class Folded:
    """The rows of a fold that have the same stamps and metrics, and that streams say the same of."""

    stamps: Mapping[str, Stamp]
    metrics: tuple[str, ...]
    is_counted: bool
    asked: Asked
    sums: Sums
    first_us: int
    last_us: int
    long_runs: LongRuns = field(default_factory=LongRuns)


def gather(alike: Sequence[Folded], summed: Collection[str], from_us: int, to_us: int) -> Piece:
    """Their rows in that half-open span, as one piece. Its ends must be cuts of them all."""
    metrics, rows = alike[0].metrics, 0
    sums = Sums(array("b", [1 if name in summed else -1 for name in metrics]).tobytes(), b"", MAX_MAGNITUDE)
    for each in alike:
        if each.first_us < to_us and from_us <= each.last_us:
            rows = sums.gather(each.sums, from_us, to_us)
    return Piece(from_us, rows, metrics, sums, 0)


class Fold:
    """Only the values of `metrics` are summed, or all with None. Rows before the first cut are left out."""

    def __init__(self, cuts_us: Iterable[int], metrics: Collection[str] | None) -> None:
        self._metrics = metrics
        self._sums: dict[_Shape, Folded] = {}
        self._size_bytes = self._rows = 0
        self.cut_at(cuts_us)

    def cut_at(self, cuts_us: Iterable[int]) -> None:
        """In place of its cuts so far. It must hold no rows."""
        self._cuts_us = sorted(set(cuts_us))
        self._packed_cuts = array("q", self._cuts_us).tobytes()

    def add(self, run: Run) -> bool:
        """Return whether it is full, and must be drained before it takes more."""
        group, first_us, last_us = run.group, run.first_us, run.last_us
        shape = run.stamps, group.metrics, group.types, run.is_counted, run.asked
        if (folded := self._sums.get(shape)) is None:
            columns = zip(group.metrics, group.types, strict=True)
            summed = group.metrics if self._metrics is None else self._metrics
            widths = [WIDTH_BYTES[letter] * (1 if name in summed else -1) for name, letter in columns]
            sums = Sums(array("b", widths).tobytes(), self._packed_cuts, MAX_MAGNITUDE)
            stamps = by_experiment(shape[0])
            folded = Folded(stamps, group.metrics, run.is_counted, run.asked, sums, first_us, last_us)
            self._sums[shape] = folded
            asked = run.asked if isinstance(run.asked, tuple) else ()
            names = len(group.stamps) + len(group.metrics) + len(asked)
            self._size_bytes += _SHAPE_BYTES + names * _NAME_BYTES + len(self._packed_cuts)
        self._size_bytes += folded.sums.add(
            run.planes, run.offset, group.count, run.origin_us, last_us, group.columns, group.tick_us
        )
        if first_us < folded.first_us:
            folded.first_us = first_us
        if last_us > folded.last_us:
            folded.last_us = last_us
        if long := group.long_requests:
            shift_us = run.origin_us - group.first_us
            folded.long_runs.add(first_us, last_us, long.began_us + shift_us, long.longest_us)
            self._size_bytes += _NAME_BYTES
        self._rows += group.count
        return self._size_bytes > _MOST_BYTES or self._rows > _MOST_ROWS

    @property
    def held(self) -> Collection[Folded]:
        return self._sums.values()

    def take(self) -> Collection[Folded]:
        """All that it holds. That counts towards its being full until it is drained."""
        held, self._sums = self._sums, {}
        return held.values()

    def added_to(self, totals: RunningTotals, needed: Collection[str]) -> RunningTotals:
        """Those totals plus what it holds. It builds no histogram, and changes nothing.

        Metrics that are not `needed` are added while there is room.
        """
        added = dict(totals)
        for metrics, sums in ((each.metrics, each.sums) for each in self.held):
            rows = sum(rows for number, rows in sums.pieces() if number)
            for column, name in enumerate(metrics):
                if (
                    name in needed
                    or name in added
                    or (len(added) < _MOST_TOTALS and not name.startswith(MARK))
                ):
                    valid, parts, infinite, squares = sums.total(column)
                    add_total(added, name, valid, parts)
                    add_total(added, squares_of(name), valid, squares)
                    add_total(added, infinities_of(name), valid + infinite, [float(infinite)])
                    add_total(added, presence_of(name), rows, [float(valid + infinite)])
        return added

    def kinds_with(self, kinds: Kinds) -> Kinds:
        """Those, and as many of its own as there is room for."""
        distinct = {each.metrics for each in self.held}
        own = {tuple(name for name in metrics if not name.startswith(MARK)) for metrics in distinct}
        return kinds.union(sorted(own - kinds)[: _MOST_KINDS - len(kinds)])

    def drain(self) -> list[Piece]:
        self._size_bytes = self._rows = 0
        return [
            Piece(self._cuts_us[number - 1], rows, each.metrics, each.sums, number)
            for each in self.take()
            for number, rows in each.sums.pieces()
            if number
        ]
