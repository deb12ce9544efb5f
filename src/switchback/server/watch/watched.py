"""What the harm watch holds for one experiment, and how it fills that in from what is stored."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.ledger.fold import FIRST_MINUTES_US, infinities_of, presence_of
from switchback.ledger.shards import cluster_of
from switchback.ledger.totals import HeldTotals, Minute
from switchback.log.totals import totals_in_reach
from switchback.schedule.plan import KEPT
from switchback.schedule.suspensions import GraveLevels
from switchback.schedule.versions import ExperimentRecord
from switchback.server.results.reader import Reader
from switchback.server.watch.last_hour import Seen
from switchback.server.watch.restarts import Restarts
from switchback.server.watch.rules.before import Before
from switchback.server.watch.rules.cells import Cells
from switchback.server.watch.rules.grave_levels import coming, fills_a_gap, renewed
from switchback.server.watch.rules.probes import BLUR_US
from switchback.server.watch.rules.recent import RecentBlocks
from switchback.server.watch.rules.signals import Totals
from switchback.server.watch.rules.suspending import Suspender
from switchback.server.watch.usual_levels import STORE_EVERY_US, StoredLevels, UsualLevels
from switchback.spans import Span

_WRITES_AT_ONCE = 4
_WRITE_GAP_US = 3 * SECOND_US // 2
"""Time for a commit that one write has failed to try again from a far region, before the next."""
_FILL_EVERY_US = 30 * SECOND_US


AskOwners = Callable[[], Awaitable[Mapping[str, HeldTotals]]]


@dataclass
class Watched:
    suspender: Suspender
    recent: RecentBlocks
    last_hour: Callable[[], Awaitable[Sequence[Seen]]]
    """What its clusters had reported inside other blocks, when the watch over it began."""
    since_us: int
    """When that was. An edit does not change it."""
    restarts: Restarts
    unread: dict[str, int] = field(default_factory=dict)
    """By cluster, the first block whose seal it has not had."""
    earlier: Suspender | None = None
    """Of the version before, until it has recalled what is usual."""
    restored: bool = False
    """It has what the last watch stored."""
    stored: tuple[int, tuple[int, ...]] = (0, ())
    """When its usual levels were last stored, and `Monitor.levels_known` then."""
    stored_episodes: tuple[int, int] = (0, 0)
    """`Suspender.episodes_under_treatment` when its scores were last stored."""
    grave_levels_us: int = 0
    """When they were last compared with those that are stored."""
    wrote_levels_us: int = 0
    foresaw_us: int = 0
    """When it last read what is usual for a version that has yet to begin."""
    turn_us: int = 0
    """When the new ones may be stored, if there are any."""
    knows_start: bool = False
    failing_us: dict[str, Span] = field(default_factory=dict)
    """For each of its tasks that fails, from the first failure to the latest."""

    def age_s(self, now_us: int) -> float:
        return max(now_us - self.since_us, 0) / SECOND_US

    def may_die_young(self, now_us: int) -> bool:
        return self.restarts.may_die_young(self.age_s(now_us))

    def must_store_scores(self, now_us: int) -> bool:
        """So that the next watch goes on from them: whenever a harm has come further, and at every look
        while watches die young."""
        before, self.stored_episodes = self.stored_episodes, self.suspender.episodes_under_treatment
        return self.may_die_young(now_us) or self.stored_episodes > before

    def keeps_scores_stored(self, now_us: int) -> bool:
        return self.may_die_young(now_us) or any(self.stored_episodes)

    async def read(
        self, reader: Reader, owners: AskOwners, usual: UsualLevels, record: ExperimentRecord, now_us: int
    ) -> bool:
        """Return whether there were new seals."""
        stored = None if self.suspender.has_recalled or self.earlier else await usual.read(record, now_us)
        if stored:  # At once, since the seals may take long to read.
            stored.give_to(self.suspender, record)
            if not self.restored:
                stored.give_scores_to(self.suspender, record, now_us)
            self.restored = True
        news = await _add_seals(reader, self.recent, self.unread, now_us)
        if not self.suspender.has_recalled:
            await self._recall(reader, owners, record, stored, now_us)
        await self._read_last_moments(reader, owners, now_us)
        return news

    def new_grave_levels(
        self, record: ExperimentRecord, records: Iterable[ExperimentRecord], now_us: int
    ) -> tuple[GraveLevels, ...] | None:
        """A level that has moved can wait for longer than one that is missing."""
        since_write_us = now_us - self.wrote_levels_us
        if (
            now_us - self.grave_levels_us < BLUR_US
            or since_write_us < _FILL_EVERY_US
            or now_us < self.turn_us
        ):
            return None
        levels = renewed(record, self.suspender, now_us)
        if are_due := levels != record.grave_levels and (
            since_write_us >= STORE_EVERY_US or fills_a_gap(record, levels, self.recent.version)
        ):
            self.turn_us = self.turn_us or _turn_us(record, records, now_us)
            if now_us < self.turn_us:
                return None
            self.wrote_levels_us = now_us
        self.grave_levels_us, self.turn_us = now_us, 0
        return levels if are_due else None

    async def foresee(self, reader: Reader, owners: AskOwners, now_us: int) -> None:
        """What is usual, before its version begins. It reads ever less often."""
        if now_us - self.foresaw_us < min(
            max(self.foresaw_us - self.since_us, _FILL_EVERY_US), STORE_EVERY_US
        ):
            return
        self.foresaw_us, monitor = now_us, self.suspender.monitor
        monitor.recall_before(await self._read_before(reader, owners, now_us))
        nothing = np.zeros((3, *monitor.thresholds.usual.shape))
        on_control = np.zeros(nothing.shape[1], bool)
        monitor.thresholds.set_for(nothing, nothing[0], on_control, monitor.calm, monitor.traffic, 0)
        self.grave_levels_us = 0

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
        self,
        reader: Reader,
        owners: AskOwners,
        record: ExperimentRecord,
        stored: StoredLevels | None,
        now_us: int,
    ) -> None:
        """What is usual. Each source replaces the last where it knows anything."""
        suspender, version = self.suspender, self.recent.version
        experiment = version.experiment
        suspender.monitor.recall(await asyncio.to_thread(self.recent.typical))
        if experiment.block_at(now_us) < version.first_block + 2:
            suspender.monitor.recall_before(await self._read_before(reader, owners, now_us))
            if version.first_block and self.earlier is None:
                earlier = RecentBlocks(record.version_at(version.first_block - 1))
                await _add_seals(reader, earlier, {}, experiment.start_of(version.first_block))
                cells = Cells(earlier.version.experiment, experiment)
                suspender.monitor.recall(cells.moved(await asyncio.to_thread(earlier.typical), 0))
        if stored:
            stored.give_to(suspender, record)
        if self.earlier:
            suspender.take_over(self.earlier)
        suspender.has_recalled, self.earlier = True, None

    async def _read_last_moments(self, reader: Reader, owners: AskOwners, now_us: int) -> None:
        """Once for an experiment, when every report from before its start has come."""
        age_us = now_us - self.recent.version.experiment.start_us
        if BLUR_US <= age_us < FIRST_MINUTES_US and not self.knows_start:
            before, thresholds = (
                await self._read_before(reader, owners, now_us),
                self.suspender.monitor.thresholds,
            )
            thresholds.may_be_an_outlier |= before.may_be_an_outlier() & thresholds.only_treated
            thresholds.recall(before.typical() * thresholds.only_treated)
            self.suspender.first_moment.broken_before, self.knows_start = before.broke_limit(), True

    async def _read_before(self, reader: Reader, owners: AskOwners, now_us: int) -> Before:
        version, rows = self.recent.version, self.suspender.on_treatment.rows
        experiment = version.experiment
        start_us = min(experiment.start_of(version.first_block), now_us)
        before = Before(len(rows), self.suspender.signals, start_us, now_us)
        for seen in await self.last_hour():
            if seen.cluster in rows:
                before.add(rows[seen.cluster], seen.minute, seen.totals, only_traffic=seen.outdated)
        told = await owners()
        heads, _ = await reader.follower.snapshot(experiment.name, experiment.weights)
        async for shard, minutes in totals_in_reach(reader.store, heads, before.since_us, told):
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


def _turn_us(record: ExperimentRecord, records: Iterable[ExperimentRecord], now_us: int) -> int:
    """Each write to the catalog fails the commits under way, so a long run of them stops every answer.

    Experiments therefore take turns, by name. For its first levels, one waits only for those of its age.
    """
    earlier = (one for one in records if one.name <= record.name)
    running = [one for one in earlier if one.state(now_us) == "running" or coming(one, now_us)]
    gaps_us = (abs(one.experiment.start_us - record.experiment.start_us) for one in running)
    place = len(running) if record.grave_levels else sum(gap_us < STORE_EVERY_US for gap_us in gaps_us)
    return now_us + max(0, place - _WRITES_AT_ONCE) * _WRITE_GAP_US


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
