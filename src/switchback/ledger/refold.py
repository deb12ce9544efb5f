"""Taking the measurements of doubtful spans back out of a tally.

Measurements are folded as they come, before anyone can know whether a cache will be vouched for. When the
block is ready to seal, the raw log is read again, and those that finished in a doubt are folded alone.
Counts, histograms and sums are all exact, so subtracting that fold gives the very bits that leaving the
measurements out would have given.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable

import msgspec

from switchback.ledger.columns import runs_of, shift_of
from switchback.ledger.fold import Fold
from switchback.ledger.payload import unpack_payload
from switchback.ledger.records import Deliver, Withdraw
from switchback.ledger.seal import CACHE_UNCONFIRMED, UnconfirmedSpan
from switchback.ledger.tally import MetricTally, Tally, exclusion
from switchback.ledger.values import Summary, add_parts
from switchback.schedule.plan import SLICES, BlockPlan
from switchback.spans import union
from switchback.wire.batch import decode_batch
from switchback.wire.stamp import stamp_for


def doubt_edges_us(doubts: Iterable[UnconfirmedSpan]) -> list[int]:
    """Ascending. A time is in doubt if an odd number of these are at or before it."""
    return [edge for span in union((doubt.from_us, doubt.to_us) for doubt in doubts) for edge in span]


def slices_reached(plan: BlockPlan, doubts: Iterable[UnconfirmedSpan]) -> int:
    """How many of the block's slices, from the first, it takes to hold every doubt."""
    return bisect_left(plan.edges_us(), max(doubt.to_us for doubt in doubts))


class Refold:
    """Feed it the batches that the log has between the block's opening and its sealing."""

    def __init__(self, plan: BlockPlan, doubts: tuple[UnconfirmedSpan, ...]) -> None:
        self.seen = 0
        """Confirmed measurements in the slices reached. Once the tally has no more, the search is over."""
        self._plan = plan
        self._slice_edges_us = plan.edges_us()
        self._until_us = self._slice_edges_us[slices_reached(plan, doubts)]
        self._doubt_edges_us = doubt_edges_us(doubts)
        self._counts = [0] * SLICES
        self._metrics = {name: MetricTally() for name in plan.metrics}
        self._fold = Fold([*self._slice_edges_us, *self._doubt_edges_us], plan.metrics)

    def add(self, record: Deliver, arrived_us: int) -> None:
        plan, edges_us = self._plan, self._doubt_edges_us
        batch = decode_batch(record.batch)
        planes = None
        for run in runs_of(batch, b"", shift_of(batch, record.shift_us), arrived_us, record):
            if run.last_us < plan.start_us or run.first_us >= self._until_us:
                continue
            if exclusion(stamp_for(plan.experiment, run.stamps), plan):
                continue
            before = bisect_right(edges_us, run.first_us)
            clear = before % 2 == 0 and before == bisect_right(edges_us, run.last_us)
            if clear and plan.start_us <= run.first_us and run.last_us < self._until_us:
                self.seen += run.group.count
                continue
            if planes is None:
                planes = unpack_payload(batch)
            if self._fold.add(msgspec.structs.replace(run, planes=planes)):
                self.fold()

    def fold(self) -> None:
        """Bring `seen` up to date."""
        for piece in self._fold.drain():
            if not self._plan.start_us <= piece.from_us < self._until_us:
                continue
            self.seen += piece.rows
            if bisect_right(self._doubt_edges_us, piece.from_us) % 2:
                index = bisect_right(self._slice_edges_us, piece.from_us) - 1
                self._counts[index] += piece.rows
                for name in self._metrics.keys() & piece.metrics:
                    self._metrics[name].add(index, piece.summary(name))
                for name, key in self._plan.label_keys(piece.metrics):
                    self._metrics.setdefault(key, MetricTally()).add(index, piece.summary(name))

    def finish(self) -> Withdraw:
        self.fold()
        return Withdraw(self._plan.experiment, self._plan.block, self._counts, self._metrics)


def everything(tally: Tally) -> Withdraw:
    """A doubt over the whole block needs no raw data."""
    copy = msgspec.msgpack.decode(msgspec.msgpack.encode(tally.metrics), type=dict[str, MetricTally])
    return Withdraw(tally.plan.experiment, tally.plan.block, list(tally.confirmed), copy)


def withdraw(tally: Tally, taken: Withdraw) -> None:
    if not any(taken.counts):
        return
    excluded = tally.excluded.setdefault(CACHE_UNCONFIRMED, [0] * SLICES)
    for index, count in enumerate(taken.counts):
        tally.confirmed[index] -= count
        excluded[index] += count
    for name, less in taken.metrics.items():
        metric = tally.metric(name)
        for index in range(SLICES):
            if name in tally.plan.metrics:
                tally.excluded_metric(name).add(index, Summary(less.counts[index], 0, less.parts[index], {}))
            metric.counts[index] -= less.counts[index]
            metric.invalid[index] -= less.invalid[index]
            metric.parts[index] = add_parts(metric.parts[index], [-part for part in less.parts[index]])
        for key, count in less.buckets.items():
            metric.buckets[key] -= count
            if not metric.buckets[key]:
                del metric.buckets[key]
