"""Suspends and halts experiments that do harm. One server watches every running experiment.

One loop takes the shards' running totals every few seconds, and another reads new seals. So a reader that is
catching up never delays a suspension.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from dataclasses import dataclass, field

import numpy as np

from switchback.analysis.halting.before import Before
from switchback.analysis.halting.recent import RecentBlocks
from switchback.analysis.halting.signals import Floats, signals_of
from switchback.analysis.halting.suspending import FIRST_MINUTES_US, Suspender
from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.ledger.shards import cluster_of
from switchback.log.totals import read_totals
from switchback.schedule.versions import History, Trip
from switchback.server.core import Core
from switchback.server.halting.growth import Differences, Growth, TotalsSource
from switchback.server.halting.halts import AskedHalt
from switchback.server.results.reader import Reader

LOOK_EVERY_S = 2.5
_STALE_US = 60 * SECOND_US
"""A server that has not looked for this long starts afresh."""
_SILENT = Growth({}, 0)

log = logging.getLogger(__name__)


@dataclass
class _Watched:
    suspender: Suspender
    recent: RecentBlocks
    unread: dict[str, int] = field(default_factory=dict)
    """By cluster, the first block whose seal it has not had."""
    recalled: bool = False


class HarmWatch:
    def __init__(self, core: Core, source: TotalsSource, reader: Reader) -> None:
        self._core = core
        self._source = source
        self._reader = reader
        self._differences = Differences()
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
            self._differences, self._watched = Differences(), {}
        self._looked_us = now_us
        self._watched = {
            name: watched
            for name, history in self._core.catalog.histories.items()
            if history.state(now_us) == "running" and (watched := self._watch(history, now_us))
        }
        soon = any(
            history.state(now_us + _STALE_US) == "running"
            for history in self._core.catalog.histories.values()
        )
        if not (self._watched or soon):
            self._differences = Differences()
            return
        growth = self._differences.take(await self._source.of_install())
        for name, watched in self._watched.items():
            async with _contained(name):
                await self._decide(name, watched.suspender, growth, now_us)

    def _watch(self, history: History, now_us: int) -> _Watched | None:
        version, old = (
            history.version_at(history.experiment.block_at(now_us)),
            self._watched.get(history.name),
        )
        if old and old.recent.version.digest == version.digest:
            return old
        if old and old.suspender.follow(version):
            return _Watched(old.suspender, RecentBlocks(version), recalled=True)
        if signals_of(version.experiment) or history.suspended(now_us):
            return _Watched(Suspender(version, now_us), RecentBlocks(version))
        return None

    async def _decide(
        self, name: str, suspender: Suspender, growth: Mapping[str, Growth], now_us: int
    ) -> None:
        history = self._core.catalog.history(name)
        if now_us < history.experiment.start_us + FIRST_MINUTES_US:
            suspender.missed = _reading(suspender, self._differences.missed())
        suspensions, trip = suspender.look(history, _reading(suspender, growth), now_us)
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
            news = await self._add_seals(watched, now_us)
            if not watched.recalled:
                watched.suspender.monitor.recall(await asyncio.to_thread(watched.recent.typical))
                if watched.recent.version.experiment.block_at(now_us) < 2:
                    watched.suspender.monitor.recall_before(await self._read_before(watched, now_us))
                watched.recalled = True
            if news and (trip := await asyncio.to_thread(watched.recent.trip, now_us)):
                self._halt(name, trip, now_us)

    async def _read_before(self, watched: _Watched, now_us: int) -> Before:
        experiment, rows = watched.recent.version.experiment, watched.suspender.exposure.rows
        before = Before(len(rows), watched.suspender.signals, experiment.start_us, now_us)
        heads, _ = await self._reader.follower.snapshot(experiment.name, experiment.weights)
        for shard, head in heads.items():
            async for minutes in read_totals(self._reader.store, head, before.since_us):
                for number, minute in minutes.items():
                    totals = {name: (total.count, total.sum) for name, total in minute.metrics.items()}
                    before.add(rows[cluster_of(shard)], number, totals)
                await asyncio.sleep(0)  # The looks must go on.
        return before

    async def _add_seals(self, watched: _Watched, now_us: int) -> bool:
        """Return whether there were any. Nothing is asked until a block has ended."""
        recent, unread = watched.recent, watched.unread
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
            recent.add(line.seal.cluster, line.seal.plan.block, line.seal.plan.arm, kept)
            unread[line.seal.cluster] = line.seal.plan.block + 1
        return bool(wanted)


def _reading(suspender: Suspender, growth: Mapping[str, Growth]) -> Floats:
    """By part, cluster and signal."""
    clusters, signals = suspender.exposure.rows, suspender.signals
    reading = [[each.read(*growth.get(cluster, _SILENT)) for each in signals] for cluster in clusters]
    return np.array(reading, float).reshape(len(clusters), len(signals), 3).transpose(2, 0, 1)


@contextlib.asynccontextmanager
async def _contained(name: str) -> AsyncIterator[None]:
    try:
        yield
    except UnavailableError as error:
        log.debug("the watch over %s must wait: %s", name, error)
    except Exception:  # A fault here must take down neither the server nor the watch over other experiments.
        log.exception("Failed to watch %s for harm", name)
