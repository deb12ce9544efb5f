"""Suspends and halts experiments that do harm. One server watches every running experiment.

One loop takes the shards' running totals every few seconds, and another reads new seals. So a reader that is
catching up never delays a suspension.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import compress

import numpy as np

from switchback.analysis.halting.before import Before
from switchback.analysis.halting.cells import Cells
from switchback.analysis.halting.evidence import BLUR_US
from switchback.analysis.halting.recent import RecentBlocks
from switchback.analysis.halting.signals import REQUESTS, Floats, signals_of
from switchback.analysis.halting.suspending import Suspender
from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.ledger.fold import FIRST_MINUTES_US
from switchback.ledger.shards import cluster_of
from switchback.log.totals import read_totals
from switchback.schedule.plan import KEPT
from switchback.schedule.versions import History, Trip
from switchback.server.core import Core
from switchback.server.halting.growth import Differences, Growth, TotalsSource, Watching
from switchback.server.halting.halts import AskedHalt
from switchback.server.halting.lately import Lately, Seen
from switchback.server.results.reader import Reader
from switchback.spans import Span

LOOK_EVERY_S = 2.5
_STALE_US = 60 * SECOND_US
"""A server that has not looked for this long starts afresh."""
_FAILING_AFTER_US = 30 * SECOND_US
_NEIGHBOURS_US = 3600 * SECOND_US
"""An experiment that ended this lately may still explain a recovery."""
_SILENT = Growth({}, 0)

log = logging.getLogger(__name__)


@dataclass
class _Watched:
    suspender: Suspender
    recent: RecentBlocks
    unread: dict[str, int] = field(default_factory=dict)
    """By cluster, the first block whose seal it has not had."""
    lately: Sequence[Seen] = ()
    """What its clusters had reported inside other blocks, when the watch over it began."""
    earlier: Suspender | None = None
    """Of the version before, until it has recalled what is usual."""
    recalled: bool = False
    knows_start: bool = False
    failing_us: dict[str, Span] = field(default_factory=dict)
    """For each of its tasks that fails, from the first failure to the latest."""


class HarmWatch:
    def __init__(self, core: Core, source: TotalsSource, reader: Reader) -> None:
        self._core = core
        self._source = source
        self._reader = reader
        self._differences = Differences()
        self._lately = Lately()
        self._unseen: frozenset[str] = frozenset()
        self._watched: dict[str, _Watched] = {}
        self._looked_us = 0

    async def run(self) -> None:
        async def repeat(step: Callable[[int], Awaitable[None]]) -> None:
            while True:
                pause = asyncio.create_task(asyncio.sleep(LOOK_EVERY_S))
                if self._core.is_senior and (now := self._core.time.now()):
                    async with _contained("the experiments"):
                        await step(now.low_us)
                await pause

        await asyncio.gather(repeat(self._look), repeat(self._read_seals))

    async def _look(self, now_us: int) -> None:
        if abs(now_us - self._looked_us) > _STALE_US:
            log.info("this server is now watching for harm")
            self._differences, self._lately, self._watched = Differences(), Lately(), {}
        self._looked_us = now_us
        self._watched = {
            name: watched
            for name, history in self._core.catalog.histories.items()
            if history.state(now_us) == "running" and (watched := self._watch(history, now_us))
        }
        histories = self._core.catalog.histories.values()
        if not any(one.experiment.start_us - _STALE_US <= now_us < one.end_us for one in histories):
            self._differences = Differences()
            return
        failing = frozenset(
            name
            for name, watched in self._watched.items()
            if any(to_us - from_us >= _FAILING_AFTER_US for from_us, to_us in watched.failing_us.values())
        )
        answers = await self._source.of_install(Watching(self._unseen, failing))
        self._unseen = frozenset(self._core.membership.assignment.owners) - {each.shard for each in answers}
        growth = self._differences.take(answers)
        self._lately.add(growth, self._treated(), now_us)
        for name, watched in self._watched.items():
            async with _contained(name):
                with _noting_failure(watched, "look", now_us):
                    await self._decide(name, watched.suspender, growth, now_us)

    def _treated(self) -> Iterator[tuple[str, str]]:
        for name, watched in self._watched.items():
            exposure = watched.suspender.exposure
            yield from ((cluster, name) for cluster in compress(exposure.rows, exposure.treated))

    def _with_requests(self, suspender: Suspender, growth: Mapping[str, Growth]) -> dict[str, Growth]:
        """A request need not record the primary. But measurements of another kind are not its traffic."""
        found = {cluster: growth[cluster] for cluster in suspender.exposure.rows if cluster in growth}
        for signal in (each for each in suspender.signals if REQUESTS in each.counted):
            for cluster, (totals, seconds) in found.items():
                names = self._differences.companions(cluster, signal.top) & totals.keys()
                requests = max((totals[name] for name in names), default=(0, 0))
                found[cluster] = Growth(totals | {REQUESTS: requests}, seconds)
        return found

    def _watch(self, history: History, now_us: int) -> _Watched | None:
        version, old = (
            history.version_at(history.experiment.block_at(now_us)),
            self._watched.get(history.name),
        )
        if old and old.recent.version.digest == version.digest:
            return old
        if old and old.suspender.follow(version):
            return replace(old, recent=RecentBlocks(version), unread={})
        if not (signals_of(version.experiment) or history.suspended(now_us)):
            return None
        suspender = Suspender(version, now_us)
        suspender.broken_before[:] = True  # Until it is known.
        if old:
            suspender.take_over(old.suspender)
        lately = list(self._lately.of(version.experiment.weights))
        return _Watched(
            suspender, RecentBlocks(version), lately=lately, earlier=old.suspender if old else None
        )

    async def _decide(
        self, name: str, suspender: Suspender, growth: Mapping[str, Growth], now_us: int
    ) -> None:
        history = self._core.catalog.history(name)
        if now_us < history.experiment.start_us + FIRST_MINUTES_US:
            suspender.missed = _reading(suspender, self._differences.opening(history.experiment.start_us))
        reading = _reading(suspender, self._with_requests(suspender, growth))
        others = self._core.catalog.histories.values() if history.suspended(now_us) else ()
        neighbours = [one for one in others if one.name != name and one.end_us > now_us - _NEIGHBOURS_US]
        suspensions, trip = suspender.look(history, reading, now_us, neighbours)
        if suspensions != history.suspensions:
            for one in suspensions[len(history.suspensions) :]:
                log.warning("suspending %s on %s: %s", name, one.where, one.trip)
            await self._core.catalog.suspend(name, history.suspensions, suspensions)
        if trip:
            self._halt(name, trip, now_us)

    def _halt(self, name: str, trip: Trip, now_us: int) -> None:
        log.warning("halting %s: %s", name, trip)
        self._core.halts.ask(name, AskedHalt(now_us, "", trip))

    async def _read_seals(self, now_us: int) -> None:
        await asyncio.gather(*(self._judge_seals(name, one, now_us) for name, one in self._watched.items()))

    async def _judge_seals(self, name: str, watched: _Watched, now_us: int) -> None:
        async with _contained(name):
            with _noting_failure(watched, "seals", now_us):
                news = await self._add_seals(watched.recent, watched.unread, now_us)
                if not watched.recalled:
                    await self._recall(watched, now_us)
                await self._ask_if_broken_before(watched, now_us)
                if news and (trip := await asyncio.to_thread(watched.recent.trip, now_us)):
                    self._halt(name, trip, now_us)

    async def _recall(self, watched: _Watched, now_us: int) -> None:
        """What is usual. Each source replaces the last where it knows anything."""
        suspender, version = watched.suspender, watched.recent.version
        experiment = version.experiment
        suspender.monitor.recall(await asyncio.to_thread(watched.recent.typical))
        if experiment.block_at(now_us) < version.first_block + 2:
            suspender.monitor.recall_before(await self._read_before(watched, now_us))
            if version.first_block and watched.earlier is None:
                history = self._core.catalog.history(experiment.name)
                earlier = RecentBlocks(history.version_at(version.first_block - 1))
                await self._add_seals(earlier, {}, experiment.start_of(version.first_block))
                cells = Cells(earlier.version.experiment, experiment)
                suspender.monitor.recall(cells.moved(await asyncio.to_thread(earlier.typical), 0))
        if watched.earlier:
            suspender.take_over(watched.earlier)
        watched.recalled, watched.earlier = True, None

    async def _ask_if_broken_before(self, watched: _Watched, now_us: int) -> None:
        """Once for an experiment, when every report from before its start has come."""
        age_us = now_us - watched.recent.version.experiment.start_us
        limited = any(signal.limit is not None for signal in watched.suspender.signals)
        if limited and BLUR_US <= age_us < FIRST_MINUTES_US and not watched.knows_start:
            watched.suspender.broken_before = (await self._read_before(watched, now_us)).broke_limit()
            watched.knows_start = True

    async def _read_before(self, watched: _Watched, now_us: int) -> Before:
        version, rows = watched.recent.version, watched.suspender.exposure.rows
        experiment = version.experiment
        before = Before(
            len(rows), watched.suspender.signals, experiment.start_of(version.first_block), now_us
        )
        for seen in watched.lately:
            before.add(rows[seen.cluster], seen.minute, seen.totals, only_traffic=seen.outdated)
        heads, _ = await self._reader.follower.snapshot(experiment.name, experiment.weights)
        for shard, head in heads.items():
            async for minutes in read_totals(self._reader.store, head, before.since_us):
                for number, minute in minutes.items():
                    totals = {name: (total.count, total.sum) for name, total in minute.metrics.items()}
                    before.add(rows[cluster_of(shard)], number, totals)
                await asyncio.sleep(0)  # The looks must go on.
        return before

    async def _add_seals(self, recent: RecentBlocks, unread: dict[str, int], now_us: int) -> bool:
        """Return whether there were any. Nothing is asked until a block has ended."""
        experiment, first = recent.version.experiment, recent.first_block(now_us)
        starts = {cluster: max(first, unread.get(cluster, 0)) for cluster in experiment.weights}
        if min(starts.values()) >= (ended := experiment.block_at(now_us)):
            return False
        seals = await self._reader.seals(experiment.name, experiment.weights)
        wanted = {
            cluster: blocks
            for cluster, start in starts.items()
            if (blocks := range(start, min(ended, seals.sealed_until(cluster))))
        }
        async for line in seals.lines(wanted):
            kept = dict(line.excluded_totals)
            for metric, (count, total, *_) in line.totals.items():
                excluded = kept.get(metric, (0, 0))
                kept[metric] = count + excluded[0], total + excluded[1]
            measurements = sum(
                sum(each[KEPT]) for each in (line.seal.confirmed, *line.seal.excluded.values())
            )
            recent.add(line.seal.cluster, line.seal.plan.block, line.seal.plan.arm, kept, measurements)
            unread[line.seal.cluster] = line.seal.plan.block + 1
        return bool(wanted)


def _reading(suspender: Suspender, growth: Mapping[str, Growth]) -> Floats:
    """By part, cluster and signal."""
    clusters, signals = suspender.exposure.rows, suspender.signals
    reading = [[each.read(*growth.get(cluster, _SILENT)) for each in signals] for cluster in clusters]
    return np.array(reading, float).reshape(len(clusters), len(signals), 3).transpose(2, 0, 1)


@contextlib.contextmanager
def _noting_failure(watched: _Watched, task: str, now_us: int) -> Iterator[None]:
    try:
        yield
    except Exception:
        watched.failing_us[task] = watched.failing_us.get(task, (now_us,))[0], now_us
        raise
    watched.failing_us.pop(task, None)


@contextlib.asynccontextmanager
async def _contained(name: str) -> AsyncIterator[None]:
    try:
        yield
    except UnavailableError as error:
        log.debug("the watch over %s must wait: %s", name, error)
    except Exception:  # A fault here must take down neither the server nor the watch over other experiments.
        log.exception("Failed to watch %s for harm", name)
