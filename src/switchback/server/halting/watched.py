"""What the harm watch holds for one experiment, and how it fills that in from what is stored."""

import asyncio
import contextlib
from collections.abc import Sequence
from dataclasses import dataclass, field

from switchback.analysis.halting.before import Before
from switchback.analysis.halting.cells import Cells
from switchback.analysis.halting.evidence import BLUR_US
from switchback.analysis.halting.recent import RecentBlocks
from switchback.analysis.halting.signals import Totals
from switchback.analysis.halting.suspending import Suspender
from switchback.errors import UnavailableError
from switchback.ledger.fold import FIRST_MINUTES_US, infinities_of, presence_of
from switchback.ledger.shards import cluster_of
from switchback.ledger.totals import Minute
from switchback.log.totals import read_totals
from switchback.schedule.plan import KEPT
from switchback.schedule.versions import History
from switchback.server.halting.lately import Seen
from switchback.server.halting.usual_levels import STORE_EVERY_US, StoredLevels, UsualLevels
from switchback.server.results.reader import Reader
from switchback.spans import Span


@dataclass
class Watched:
    suspender: Suspender
    recent: RecentBlocks
    unread: dict[str, int] = field(default_factory=dict)
    """By cluster, the first block whose seal it has not had."""
    lately: Sequence[Seen] = ()
    """What its clusters had reported inside other blocks, when the watch over it began."""
    earlier: Suspender | None = None
    """Of the version before, until it has recalled what is usual."""
    restored: bool = False
    """It has what the last watch stored."""
    stored: tuple[int, tuple[int, ...]] = (0, ())
    """When its usual levels were last stored, and `Monitor.levels_known` then."""
    knows_start: bool = False
    failing_us: dict[str, Span] = field(default_factory=dict)
    """For each of its tasks that fails, from the first failure to the latest."""

    async def read(self, reader: Reader, usual: UsualLevels, history: History, now_us: int) -> bool:
        """Return whether there were new seals."""
        stored = None if self.suspender.has_recalled or self.earlier else await usual.read(history, now_us)
        if stored:  # At once, since the seals may take long to read.
            stored.give_to(self.suspender, history)
            if not self.restored:
                stored.give_scores_to(self.suspender, history, now_us)
            self.restored = True
        news = await _add_seals(reader, self.recent, self.unread, now_us)
        if not self.suspender.has_recalled:
            await self._recall(reader, history, stored, now_us)
        await self._read_last_moments(reader, now_us)
        return news

    async def store_scores(self, usual: UsualLevels, name: str, now_us: int) -> None:
        """With the levels. The next `store_if_due` takes them away again, before they are out of date."""
        if self.restored or self.suspender.has_recalled:
            self.stored = 0, ()
            await usual.write(name, StoredLevels.of(self.suspender, now_us, with_scores=True))

    async def store_if_due(self, usual: UsualLevels, name: str, now_us: int) -> None:
        (stored_us, known_then), known = self.stored, self.suspender.monitor.levels_known
        if any(known) and now_us - stored_us >= (STORE_EVERY_US if known == known_then else BLUR_US):
            with contextlib.suppress(UnavailableError):
                await usual.write(name, StoredLevels.of(self.suspender, now_us))
                self.stored = now_us, known

    async def _recall(
        self, reader: Reader, history: History, stored: StoredLevels | None, now_us: int
    ) -> None:
        """What is usual. Each source replaces the last where it knows anything."""
        suspender, version = self.suspender, self.recent.version
        experiment = version.experiment
        suspender.monitor.recall(await asyncio.to_thread(self.recent.typical))
        if experiment.block_at(now_us) < version.first_block + 2:
            suspender.monitor.recall_before(await self._read_before(reader, now_us))
            if version.first_block and self.earlier is None:
                earlier = RecentBlocks(history.version_at(version.first_block - 1))
                await _add_seals(reader, earlier, {}, experiment.start_of(version.first_block))
                cells = Cells(earlier.version.experiment, experiment)
                suspender.monitor.recall(cells.moved(await asyncio.to_thread(earlier.typical), 0))
        if stored:
            stored.give_to(suspender, history)
        if self.earlier:
            suspender.take_over(self.earlier)
        suspender.has_recalled, self.earlier = True, None

    async def _read_last_moments(self, reader: Reader, now_us: int) -> None:
        """Once for an experiment, when every report from before its start has come."""
        age_us = now_us - self.recent.version.experiment.start_us
        if BLUR_US <= age_us < FIRST_MINUTES_US and not self.knows_start:
            before, bars = await self._read_before(reader, now_us), self.suspender.monitor.bars
            bars.may_be_a_stray |= before.may_be_a_stray() & bars.only_treated
            bars.recall(before.typical() * bars.only_treated)
            self.suspender.broken_before, self.knows_start = before.broke_limit(), True

    async def _read_before(self, reader: Reader, now_us: int) -> Before:
        version, rows = self.recent.version, self.suspender.exposure.rows
        experiment = version.experiment
        before = Before(len(rows), self.suspender.signals, experiment.start_of(version.first_block), now_us)
        for seen in self.lately:
            before.add(rows[seen.cluster], seen.minute, seen.totals, only_traffic=seen.outdated)
        heads, _ = await reader.follower.snapshot(experiment.name, experiment.weights)
        for shard, head in heads.items():
            async for minutes in read_totals(reader.store, head, before.since_us):
                for number, minute in minutes.items():
                    before.add(rows[cluster_of(shard)], number, totals_of(minute))
                await asyncio.sleep(0)  # The looks must go on.
        return before


def totals_of(minute: Minute) -> Totals:
    """Invalid values are not stored. But there were none of a metric that every measurement had."""
    totals = {name: (total.count, total.sum) for name, total in minute.metrics.items()}
    least_present = {presence_of(name): (minute.count, n) for name, (n, _) in totals.items()}
    return (
        totals
        | least_present
        | {infinities_of(name): (n, 0.0) for name, (n, _) in totals.items() if n == minute.count}
    )


async def _add_seals(reader: Reader, recent: RecentBlocks, unread: dict[str, int], now_us: int) -> bool:
    """Return whether there were any. Nothing is asked until a block has ended."""
    experiment, first = recent.version.experiment, recent.first_block(now_us)
    starts = {cluster: max(first, unread.get(cluster, 0)) for cluster in experiment.weights}
    if min(starts.values()) >= (ended := experiment.block_at(now_us)):
        return False
    seals = await reader.seals(experiment.name, experiment.weights)
    wanted = {
        cluster: blocks
        for cluster, start in starts.items()
        if (blocks := range(start, min(ended, seals.sealed_until(cluster))))
    }
    async for line in seals.lines(wanted):
        kept = dict(line.excluded_totals)
        for metric, (count, total, *_, invalid) in line.totals.items():
            excluded = kept.get(metric, (0, 0))
            kept[metric] = count + excluded[0], total + excluded[1]
            kept[presence_of(metric)] = count + invalid, count
            if not invalid:  # A seal does not say which of those were infinite.
                kept[infinities_of(metric)] = count, 0
        measurements = sum(sum(each[KEPT]) for each in (line.seal.confirmed, *line.seal.excluded.values()))
        recent.add(line.seal.cluster, line.seal.plan.block, line.seal.plan.arm, kept, measurements)
        unread[line.seal.cluster] = line.seal.plan.block + 1
    return bool(wanted)
