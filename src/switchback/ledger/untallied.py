"""What a ledger has folded, and its tallies do not hold yet.

A cluster may have a hundred experiments, with a block opening or closing every few seconds. So that neither a
batch nor such an event costs more for that, tallies take their rows as late as they can:

1. A batch goes into one `Fold`, whatever the experiments. No tally is touched.
2. When a block opens, or somebody needs a tally, what the fold holds is put at the end of a list.
3. A tally takes the entries that were added since it opened, or last took any. For each of its slices, they
   are gathered into one piece first. Only the tally that is needed does this.
4. At a checkpoint, or when the fold is full, every tally does, and the list is emptied.

Counts, sums and bounds are exact, so when any of this happens makes no difference to a seal.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import chain
from math import inf

from switchback.ledger.columns import Asked, Run
from switchback.ledger.fold import (
    FIRST_MINUTES_US,
    OPENING_US,
    Fold,
    Folded,
    Kinds,
    Piece,
    RunningTotals,
    add_total,
    gather,
)
from switchback.ledger.long_requests import LongRuns
from switchback.ledger.tally import Tally, exclusion, outlasted_its_block
from switchback.schedule.plan import KEPT, SLICES, BlockPlan
from switchback.wire.batch import Batch
from switchback.wire.labels import MARK
from switchback.wire.stamp import Stamp

_MOST_UNRECORDED = 10_000
_SUM_BYTES, _VISIT_BYTES = 256, 16

_Place = tuple[str, int]


class _Listed:
    """The list of rule 2. It is nearly in order of time, and after an outage it spans many blocks."""

    def __init__(self) -> None:
        self.entries: list[Folded] = []
        self._latest_us: list[int] = []
        self._earliest_us: list[int] = []
        """For each entry: the latest time up to it, and the earliest from it on."""

    def add(self, folded: Folded) -> None:
        self.entries.append(folded)
        self._latest_us.append(max([folded.last_us, *self._latest_us[-1:]]))
        later = bisect_right(self._earliest_us, folded.first_us)
        self._earliest_us[later:] = [folded.first_us] * (len(self.entries) - later)

    def within(self, from_us: int, to_us: int, skipped: int) -> list[Folded]:
        """Those after the first `skipped` that reach into that span."""
        first, end = (
            max(skipped, bisect_left(self._latest_us, from_us)),
            bisect_left(self._earliest_us, to_us),
        )
        return [each for each in self.entries[first:end] if each.first_us < to_us and from_us <= each.last_us]


class Untallied:
    """Each `tallies` is the ledger's own list, as it then stands."""

    def __init__(self) -> None:
        self.work_bytes = 0
        """What the tallies' taking has cost, in the bytes of batches that take as long."""
        self._fold = Fold((), None)
        """It sums every metric, since the harm watch must know what was usual for experiments yet to come."""
        self._is_cut = False
        """Whether the fold has the cuts of every open block."""
        self._edges_us: dict[_Place, list[int]] = {}
        self._needed: set[str] = set()
        self._listed = _Listed()
        self._taken: dict[_Place, int] = {}
        """By block, how many of those it has had, or opened too late for."""
        self._unrecorded: defaultdict[_Place, int] = defaultdict(int)
        self._unrecorded_each: defaultdict[tuple[Stamp, ...], int] = defaultdict(int)
        """For the block of each of those stamps."""
        self._listed_totals: RunningTotals = {}
        self._totals: RunningTotals | None = None
        self._kinds: Kinds = frozenset()
        self._openings: dict[int, RunningTotals] = {}

    def add(self, runs: Iterable[Run], batch: Batch, tallies: Sequence[Tally]) -> None:
        if not self._is_cut:
            self._cut(tallies)
        changes = self._unrecorded
        for each in batch.unrecorded or ():
            changes[each.experiment, each.block] += each.change
        if batch.unrecorded_each:
            self._unrecorded_each[batch.groups[-1].stamps] += batch.unrecorded_each
        if len(changes) > _MOST_UNRECORDED:
            self.give_to_all(tallies)
        for run in runs:
            self._totals = None
            if self._fold.add(run):
                self.give_to_all(tallies)

    def open(self, plan: BlockPlan, at_us: int) -> None:
        """The block gets nothing that has come so far."""
        self._list()
        self._taken[plan.place], self._is_cut = len(self._listed.entries), False
        self._unrecorded.pop(plan.place, None)
        self._edges_us.pop(plan.place, None)
        if plan.block == 0:
            self.openings(at_us).setdefault(plan.start_us, {})

    def give_to(self, tally: Tally) -> None:
        self._list()
        plan, place = tally.plan, tally.plan.place
        tally.unrecorded += self._unrecorded.pop(place, 0)
        news = self._listed.within(plan.start_us, plan.end_us, self._taken.get(place, 0))
        self._taken[place] = len(self._listed.entries)
        self.work_bytes += (1 + len(news)) * _VISIT_BYTES
        alike: defaultdict[tuple[Stamp | None, tuple[str, ...], bool, Asked], list[Folded]] = defaultdict(
            list
        )
        for each in news:
            alike[each.stamps.get(plan.experiment), each.metrics, each.is_counted, each.asked].append(each)
        for (stamp, *_), some in alike.items():
            self._give(tally, stamp, some)

    def give_to_all(self, tallies: Sequence[Tally]) -> None:
        if self._listed.entries or self._fold.held or self._unrecorded:
            for tally in tallies:
                self.give_to(tally)
            self._list()
            self._fold.drain()
            self._unrecorded.clear()
        self._listed, self._taken = _Listed(), {}

    def earliest_us(self) -> float:
        """No tally lacks a row from before then."""
        return min((each.first_us for each in chain(self._listed.entries, self._fold.held)), default=inf)

    def running_totals(self) -> RunningTotals:
        if self._totals is None:
            self._totals = self._fold.added_to(self._listed_totals, self._needed)
        return self._totals

    def kinds(self) -> Kinds:
        return self._fold.kinds_with(self._kinds)

    def openings(self, at_us: int) -> dict[int, RunningTotals]:
        since_us = at_us - FIRST_MINUTES_US
        self._openings = {start_us: its for start_us, its in self._openings.items() if start_us > since_us}
        if self._openings and any(map(self._openings_in, self._fold.held)):
            self._list()
        return self._openings

    def _cut(self, tallies: Sequence[Tally]) -> None:
        plans, known = [tally.plan for tally in tallies], self._edges_us
        self._edges_us = {(place := plan.place): known.get(place) or plan.edges_us() for plan in plans}
        self._needed = set(chain.from_iterable({plan.metrics for plan in plans}))
        openings_us = [start_us + us for start_us in self._openings for us in (0, OPENING_US)]
        self._fold.cut_at(chain(*self._edges_us.values(), openings_us))
        self._is_cut = True

    def _list(self) -> None:
        """Rule 2."""
        while self._unrecorded_each:
            stamps, change = self._unrecorded_each.popitem()
            for stamp in stamps:
                self._unrecorded[stamp.experiment, stamp.block] += change
        if not self._fold.held:
            return
        self._listed_totals, self._kinds = self.running_totals(), self.kinds()
        for each in self._fold.take():
            self._listed.add(each)
            for start_us in self._openings_in(each):
                metrics = [name for name in each.metrics if not name.startswith(MARK)]
                piece = gather([each], metrics, start_us, start_us + OPENING_US)
                for name in metrics if piece.rows else ():
                    summary = piece.summary_into(name, None)
                    add_total(self._openings[start_us], name, summary.valid, summary.parts)

    def _openings_in(self, folded: Folded) -> list[int]:
        return [us for us in self._openings if folded.first_us < us + OPENING_US and us <= folded.last_us]

    def _give(self, tally: Tally, stamp: Stamp | None, alike: list[Folded]) -> None:
        plan, first = tally.plan, alike[0]
        edges_us, metrics = self._edges_us[plan.place], sorted({*plan.metrics}.intersection(first.metrics))
        first_slice = bisect_right(edges_us, min([each.first_us for each in alike])) - 1
        end_slice = bisect_right(edges_us, max([each.last_us for each in alike]))
        for index in range(max(0, first_slice), min(SLICES, end_slice)):
            if (piece := gather(alike, metrics, edges_us[index], edges_us[index + 1])).rows:
                _add(tally, index, stamp, piece, first, metrics)
                self.work_bytes += (1 + len(metrics) * (1 + len(plan.labels))) * _SUM_BYTES
        if metrics and not exclusion(stamp, plan):
            LongRuns.give([each.long_runs for each in alike], tally)


def _add(
    tally: Tally, index: int, stamp: Stamp | None, piece: Piece, like: Folded, metrics: list[str]
) -> None:
    """A piece that lies in the slice at `index`. `metrics` are those of the block's that it has."""
    plan, outlasting = tally.plan, None
    confirmed = tally.count(index, stamp, piece.rows)
    tally.recorded += piece.rows * like.is_counted
    if stamp and outlasted_its_block(stamp, plan):
        outlasting = tally.outlasting_under(stamp.arm)
        outlasting.count += piece.rows
    is_kept = KEPT.start <= index < KEPT.stop
    if confirmed and is_kept and tally.format > 5:
        tally.count_asks(metrics, like.asked, piece.rows)
    if confirmed:
        for name, key in [*zip(metrics, metrics, strict=True), *plan.label_keys(piece.metrics)]:
            metric = tally.metric(key)
            metric.add(index, piece.summary_into(name, metric.buckets if is_kept else None))
        return
    for name in metrics:
        tally.excluded_metric(name).add(index, piece.summary_into(name, None))
        if outlasting:
            outlasting.metric(name).add(index, piece.summary(name))
