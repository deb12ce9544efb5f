"""Which of a stream's rows are its forked children's or its clients', and what became of those. No I/O.

A batch is answered as a whole, and mixes the rows of a parent and its children. So the times of the
children's rows are kept until their batch has its answer, which says what times were late.
"""

from array import array
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterable, Sequence

from switchback.wire.batch import Rows
from switchback.wire.messages import LateAnswer
from switchback.wire.node_report import Names
from switchback.wire.stamp import Stamp

_Shape = tuple[tuple[Stamp, ...], tuple[str, ...], Names | None]
_Share = tuple[int, "array[int]"]
"""A child, and the times of some of its rows, in order."""


class Shares:
    def __init__(self) -> None:
        self.acknowledged = self.late = self.dropped = 0
        """Of all children. The spool's counts include these."""
        self.acknowledged_of: Counter[int] = Counter()
        self.late_of: Counter[int] = Counter()
        self.dropped_of: Counter[int] = Counter()
        """By child."""
        self._unplaced: dict[_Shape, list[_Share]] = {}
        self._by_batch: dict[int, list[_Share]] = {}

    def add(self, child: int, groups: Iterable[Rows], rows_asked: Names | None = None) -> None:
        """These rows are in the cut that is being made, in batches with that `rows_asked`."""
        for group in groups:
            shares = self._unplaced.setdefault(_shape_of(group, rows_asked), [])
            shares.append((child, array("q", group.times_us)))

    def place(self, seq: int, groups: Sequence[Rows], rows_asked: Names | None = None) -> None:
        """The cut has made this batch."""
        for group in groups if self._unplaced else ():
            for child, times_us in self._unplaced.get(_shape_of(group, rows_asked), ()):
                inside = slice(
                    bisect_left(times_us, group.times_us[0]), bisect_right(times_us, group.times_us[-1])
                )
                if placed_us := times_us[inside]:
                    self._by_batch.setdefault(seq, []).append((child, placed_us))
                    del times_us[inside]

    def end_cut(self) -> None:
        """What is in no batch by now has been dropped."""
        for shares in self._unplaced.values():
            self._drop(shares)
        self._unplaced = {}

    def discard(self, seq: int) -> None:
        self._drop(self._by_batch.pop(seq, ()))

    def answer(self, seq: int, rows: int, late: LateAnswer | None) -> None:
        """The batch had that many rows in all."""
        for child, times_us in self._by_batch.pop(seq, ()):
            count = 0
            if late and late.count == rows:
                count = len(times_us)
            elif late:
                count = sum(
                    bisect_left(times_us, to) - bisect_left(times_us, since) for since, to in late.spans_us
                )
            self.acknowledged += len(times_us) - count
            self.acknowledged_of[child] += len(times_us) - count
            if count:
                self.late += count
                self.late_of[child] += count

    def _drop(self, shares: Iterable[_Share]) -> None:
        for child, times_us in shares:
            if times_us:
                self.dropped += len(times_us)
                self.dropped_of[child] += len(times_us)


def _shape_of(group: Rows, rows_asked: Names | None) -> _Shape:
    return group.stamps, tuple(group.columns), rows_asked
