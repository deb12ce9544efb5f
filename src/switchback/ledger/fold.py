"""Folding measurements into the tallies of every experiment.

Cuts, such as the slice edges of all open blocks, divide time into pieces. A piece lies in one slice of each
experiment, so its rows are summed once however many experiments there are. That is done in C as each batch
arrives, while its planes are in the processor's cache. The sums are handed to the tallies only when someone
needs those. They are exact, so when that happens makes no difference to the result.
"""

from array import array
from bisect import bisect_right
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from switchback.clock import SECOND_US
from switchback.ledger._fold import Sums
from switchback.ledger.columns import Asked, Run
from switchback.ledger.tally import ExcludedTally, MetricTally, OutlastingMetric, Tally, outlasted_its_block
from switchback.ledger.values import MAX_MAGNITUDE, Summary, add_parts
from switchback.schedule.plan import KEPT
from switchback.wire.batch import WIDTH_BYTES, Unrecorded
from switchback.wire.labels import MARK
from switchback.wire.limits import MAX_METRICS
from switchback.wire.stamp import Stamp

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
    """The rows between two cuts that have the same stamps and metrics."""

    from_us: int
    rows: int
    stamps: tuple[Stamp, ...]
    metrics: tuple[str, ...]
    sums: Sums
    number: int
    is_counted: bool
    asked: Asked

    def summary(self, metric: str) -> Summary:
        return Summary(*self.sums.summary(self.number, self.metrics.index(metric)))


class _OpenBlocks:
    """Tallies by time. After an outage there can be thousands."""

    def __init__(self, tallies: Sequence[Tally]) -> None:
        self.count = len(tallies)
        by_experiment: dict[str, list[Tally]] = {}
        for tally in sorted(tallies, key=lambda tally: tally.plan.start_us):
            by_experiment.setdefault(tally.plan.experiment, []).append(tally)
        self._runs = [([tally.plan.start_us for tally in its], its) for its in by_experiment.values()]
        self._edges_us: dict[int, list[int]] = {}

    def holding(self, time_us: int) -> Iterator[tuple[Tally, int]]:
        """Each with its slice."""
        for starts_us, tallies in self._runs:
            if (at := bisect_right(starts_us, time_us)) and time_us < (tally := tallies[at - 1]).plan.end_us:
                if (edges_us := self._edges_us.get(id(tally))) is None:
                    edges_us = self._edges_us[id(tally)] = tally.plan.edges_us()
                yield tally, bisect_right(edges_us, time_us) - 1


class Fold:
    """Only the values of `metrics` are summed, or all with None. Rows before the first cut are left out."""

    def __init__(self, cuts_us: Iterable[int], metrics: Collection[str] | None) -> None:
        self._cuts_us = sorted(set(cuts_us))
        self._packed_cuts = array("q", self._cuts_us).tobytes()
        self._metrics = metrics
        self._sums: dict[_Shape, Sums] = {}
        self._unrecorded = Counter[tuple[str, int]]()
        self._size_bytes = self._rows = 0
        self._open = _OpenBlocks(())

    @classmethod
    def for_tallies(cls, tallies: Sequence[Tally]) -> "Fold":
        """It sums every metric, since the harm watch must know what was usual for experiments yet to come."""
        edges_us = (edge for tally in tallies for edge in tally.plan.edges_us())
        openings_us = (tally.plan.start_us + OPENING_US for tally in tallies if tally.plan.block == 0)
        return cls([*edges_us, *openings_us], None)

    @property
    def is_empty(self) -> bool:
        return not (self._sums or self._unrecorded)

    def add(self, run: Run) -> bool:
        """Return whether it is full, and must be drained before it takes more."""
        group = run.group
        shape = run.stamps, group.metrics, group.types, run.is_counted, run.asked
        if (sums := self._sums.get(shape)) is None:
            columns = zip(group.metrics, group.types, strict=True)
            summed = group.metrics if self._metrics is None else self._metrics
            widths = [WIDTH_BYTES[letter] * (1 if name in summed else -1) for name, letter in columns]
            sums = self._sums[shape] = Sums(array("b", widths).tobytes(), self._packed_cuts, MAX_MAGNITUDE)
            names = (
                len(group.stamps)
                + len(group.metrics)
                + (len(run.asked) if isinstance(run.asked, tuple) else 0)
            )
            self._size_bytes += _SHAPE_BYTES + names * _NAME_BYTES + len(self._packed_cuts)
        self._size_bytes += sums.add(
            run.planes, run.offset, group.count, run.origin_us, run.last_us, group.columns, group.tick_us
        )
        self._rows += group.count
        return self._size_bytes > _MOST_BYTES or self._rows > _MOST_ROWS

    def add_unrecorded(self, changes: Iterable[Unrecorded]) -> bool:
        """Return whether it is full."""
        for each in changes:
            self._unrecorded[each.experiment, each.block] += each.change
        return len(self._unrecorded) * _NAME_BYTES > _MOST_BYTES

    def added_to(self, totals: RunningTotals, needed: Collection[str]) -> RunningTotals:
        """Those totals plus what it holds. It builds no histogram, and changes nothing.

        Metrics that are not `needed` are added while there is room.
        """
        added = dict(totals)
        for (_, metrics, *_), sums in self._sums.items():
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
        own = {tuple(name for name in metrics if not name.startswith(MARK)) for _, metrics, *_ in self._sums}
        return kinds.union(sorted(own - kinds)[: _MOST_KINDS - len(kinds)])

    def drain(self) -> Iterator[Piece]:
        held, self._sums = self._sums, {}
        self._size_bytes = self._rows = 0
        for (stamps, metrics, _, is_counted, asked), sums in held.items():
            for number, rows in sums.pieces():
                if number:
                    from_us = self._cuts_us[number - 1]
                    yield Piece(from_us, rows, stamps, metrics, sums, number, is_counted, asked)

    def drain_into(self, tallies: Sequence[Tally], openings: Mapping[int, RunningTotals]) -> int:
        """It must have been made for these tallies, or for more. `openings` are by an experiment's start.

        Return how many counts and sums it has added to.
        """
        added = 0
        if self._open.count != len(tallies):
            self._open = _OpenBlocks(tallies)
        unrecorded, self._unrecorded = self._unrecorded, Counter()
        for tally in tallies if unrecorded else ():
            tally.unrecorded += unrecorded[tally.plan.place]
        for piece in self.drain():
            for start_us, opening in openings.items():
                if start_us <= piece.from_us < start_us + OPENING_US:
                    for metric in (name for name in piece.metrics if not name.startswith(MARK)):
                        summary = piece.summary(metric)
                        add_total(opening, metric, summary.valid, summary.parts)
            stamps = {stamp.experiment: stamp for stamp in piece.stamps}
            targets: dict[str, list[tuple[MetricTally | ExcludedTally | OutlastingMetric, int]]] = {}
            for tally, slice_index in self._open.holding(piece.from_us):
                plan, added = tally.plan, added + 1
                stamp, outlasting = stamps.get(plan.experiment), None
                confirmed = tally.count(slice_index, stamp, piece.rows)
                tally.recorded += piece.rows * piece.is_counted
                if stamp and outlasted_its_block(stamp, plan):
                    outlasting = tally.outlasting_under(stamp.arm)
                    outlasting.count += piece.rows
                metrics = sorted({*plan.metrics}.intersection(piece.metrics))
                if confirmed and KEPT.start <= slice_index < KEPT.stop and tally.format > 5:
                    tally.count_asks(metrics, piece.asked, piece.rows)
                for metric in metrics:
                    target = tally.metric(metric) if confirmed else tally.excluded_metric(metric)
                    targets.setdefault(metric, []).append((target, slice_index))
                    if outlasting:
                        targets[metric].append((outlasting.metric(metric), slice_index))
                if confirmed:
                    for metric, key in plan.label_keys(piece.metrics):
                        targets[metric].append((tally.metric(key), slice_index))
            for metric, bound_for in targets.items():
                summary = piece.summary(metric)
                for metric_tally, slice_index in bound_for:
                    metric_tally.add(slice_index, summary)
                added += len(bound_for)
        return added
