"""Suspends and halts experiments that do harm. One server watches every running experiment.

One loop takes the shards' running totals every few seconds, and another reads new seals. So a reader that is
catching up never delays a suspension.

The looks go on while the servers have no quorum. A suspension that cannot be stored is sent to the owners,
which withhold treatment until it is.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping
from dataclasses import replace
from itertools import compress

import msgspec
import numpy as np

from switchback.analysis.halting.recent import RecentBlocks
from switchback.analysis.halting.signals import REQUESTS, Floats, signals_of
from switchback.analysis.halting.suspending import Suspender
from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.ledger.fold import FIRST_MINUTES_US
from switchback.metadata.store import MetaStore
from switchback.schedule.versions import History, Suspension, Trip
from switchback.server.core import Core
from switchback.server.halting.growth import Differences, Growth, TotalsSource, Watching, not_in
from switchback.server.halting.halts import AskedHalt
from switchback.server.halting.lately import Lately
from switchback.server.halting.restarts import Restarts
from switchback.server.halting.usual_levels import UsualLevels
from switchback.server.halting.watched import Watched
from switchback.server.results.reader import Reader

LOOK_EVERY_S = 2.5
_STALE_US = 60 * SECOND_US
"""A server that has not looked for this long starts afresh."""
_FAILING_AFTER_US = 30 * SECOND_US
_NEIGHBOURS_US = 3600 * SECOND_US
"""An experiment that ended this lately may still explain a recovery."""
_SILENT = Growth({}, 0)

log = logging.getLogger(__name__)


class HarmWatch:
    def __init__(self, core: Core, source: TotalsSource, reader: Reader, meta: MetaStore) -> None:
        self._core = core
        self._source = source
        self._reader = reader
        self._meta = meta
        self._usual, self._restarts = UsualLevels(meta), Restarts(meta)
        self._differences = Differences()
        self._lately = Lately()
        self._unseen: frozenset[str] = frozenset()
        self._watched: dict[str, Watched] = {}
        self._unstored: dict[str, tuple[Suspension, ...]] = {}
        """By experiment, the suspensions that have begun and may not be in the catalog."""
        self._began_us = self._looked_us = 0

    async def run(self) -> None:
        async def repeat(step: Callable[[int], Awaitable[None]], is_due: Callable[[], bool]) -> None:
            while True:
                pause = asyncio.create_task(asyncio.sleep(LOOK_EVERY_S))
                if is_due() and (now := self._core.time.now()):
                    async with _contained("the experiments"):
                        await step(now.low_us)
                await pause

        core = self._core
        await asyncio.gather(
            repeat(self._look, lambda: core.is_senior or (core.keeps_time and core.outwaits_quorum)),
            repeat(self._read_seals, lambda: core.is_senior),
            repeat(self._keep_restarts, lambda: core.is_senior and bool(self._watched)),
            repeat(self._hand_over, lambda: core.healthy and not core.keeps_time),
        )

    async def _look(self, now_us: int) -> None:
        if abs(now_us - self._looked_us) > _STALE_US:
            log.info("this server is now watching for harm")
            self._began_us, self._restarts = now_us, Restarts(self._meta)
            self._differences, self._lately, self._watched, self._unstored = Differences(), Lately(), {}, {}
        self._looked_us = now_us
        self._watched = {
            name: watched
            for name, history in self._core.catalog.histories.items()
            if history.state(now_us) == "running" and (watched := self._watch(history, now_us))
        }
        self._unstored = {name: its for name in self._watched if (its := self._unstored_of(name))}
        histories = self._core.catalog.histories.values()
        if not any(one.experiment.start_us - _STALE_US <= now_us < one.end_us for one in histories):
            self._differences = Differences()
            return
        failing = frozenset(
            name
            for name, watched in self._watched.items()
            if any(to_us - from_us >= _FAILING_AFTER_US for from_us, to_us in watched.failing_us.values())
        )
        age_s = (now_us - self._began_us) / SECOND_US
        unsettled_s = self._restarts.unsettled_s(age_s, now_us)
        answers = await self._source.of_install(
            Watching(self._unseen, failing, self._unstored, age_s, unsettled_s)
        )
        self._unseen = frozenset(self._core.membership.assignment.owners) - {each.shard for each in answers}
        growth = self._differences.take(answers)
        self._lately.add(growth, self._treated(), now_us)
        for name, watched in self._watched.items():
            async with _contained(name):
                with _noting_failure(watched, "look", now_us):
                    await self._decide(name, watched.suspender, growth, now_us)
        if self._may_die_young(now_us) and self._core.is_senior:
            await asyncio.gather(
                *(one.store_scores(self._usual, name, now_us) for name, one in self._watched.items())
            )

    def _may_die_young(self, now_us: int) -> bool:
        return self._restarts.may_die_young((now_us - self._began_us) / SECOND_US)

    async def _keep_restarts(self, now_us: int) -> None:
        if abs(now_us - self._looked_us) <= _STALE_US:
            await self._restarts.keep((now_us - self._began_us) / SECOND_US, now_us)

    def _unstored_of(self, name: str) -> tuple[Suspension, ...]:
        return not_in(self._core.catalog.history(name), self._unstored)

    async def _hand_over(self, _: int) -> None:
        """Another server may get the watch when the quorum returns."""
        for name in list(self._unstored):
            history = self._core.catalog.history(name)
            await self._core.catalog.suspend(name, history.suspensions, self._as_served(history).suspensions)
            self._unstored.pop(name, None)

    def _as_served(self, history: History) -> History:
        unstored = self._unstored_of(history.name)
        return (
            msgspec.structs.replace(history, suspensions=history.suspensions + unstored)
            if unstored
            else history
        )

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

    def _watch(self, history: History, now_us: int) -> Watched | None:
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
        return Watched(
            suspender, RecentBlocks(version), lately=lately, earlier=old.suspender if old else None
        )

    async def _decide(
        self, name: str, suspender: Suspender, growth: Mapping[str, Growth], now_us: int
    ) -> None:
        stored = self._core.catalog.history(name)
        history = self._as_served(stored)
        if now_us < history.experiment.start_us + FIRST_MINUTES_US:
            suspender.missed = _reading(suspender, self._differences.opening(history.experiment.start_us))
        reading = _reading(suspender, self._with_requests(suspender, growth))
        others = self._core.catalog.histories.values() if history.suspended(now_us) else ()
        neighbours = [
            self._as_served(one)
            for one in others
            if one.name != name and one.end_us > now_us - _NEIGHBOURS_US
        ]
        suspensions, trip = suspender.look(history, reading, now_us, neighbours, _squares(suspender, growth))
        for one in suspensions[len(history.suspensions) :]:
            log.warning("suspending %s on %s: %s", name, one.where, one.trip)
            self._unstored[name] = *self._unstored_of(name), one
        if suspensions != stored.suspensions and self._core.is_senior:
            await self._core.catalog.suspend(name, stored.suspensions, suspensions)
            self._unstored.pop(name, None)
        if trip:
            self._halt(name, trip, now_us)

    def _halt(self, name: str, trip: Trip, now_us: int) -> None:
        log.warning("halting %s: %s", name, trip)
        self._core.halts.ask(name, AskedHalt(now_us, "", trip))

    async def _read_seals(self, now_us: int) -> None:
        await asyncio.gather(*(self._judge_seals(name, one, now_us) for name, one in self._watched.items()))

    async def _judge_seals(self, name: str, watched: Watched, now_us: int) -> None:
        async with _contained(name):
            with _noting_failure(watched, "seals", now_us):
                news = await watched.read(self._reader, self._usual, self._core.catalog.history(name), now_us)
                if not self._may_die_young(now_us):
                    await watched.store_if_due(self._usual, name, now_us)
                if news and (trip := await asyncio.to_thread(watched.recent.trip, now_us)):
                    self._halt(name, trip, now_us)


def _reading(suspender: Suspender, growth: Mapping[str, Growth]) -> Floats:
    """By part, cluster and signal."""
    clusters, signals = suspender.exposure.rows, suspender.signals
    reading = [[each.read(*growth.get(cluster, _SILENT)) for each in signals] for cluster in clusters]
    return np.array(reading, float).reshape(len(clusters), len(signals), 3).transpose(2, 0, 1)


def _squares(suspender: Suspender, growth: Mapping[str, Growth]) -> Floats:
    """By cluster and signal."""
    totals = (growth.get(cluster, _SILENT).totals for cluster in suspender.exposure.rows)
    return np.array([[each.squares(its) for each in suspender.signals] for its in totals], float)


@contextlib.contextmanager
def _noting_failure(watched: Watched, task: str, now_us: int) -> Iterator[None]:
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
