"""Suspends and halts experiments that do harm. Each server's reader watches those that are dealt to it.

One loop takes the shards' running totals every few seconds, and another reads new seals. So a reader that is
catching up never delays a suspension.

The looks go on while the servers have no quorum. A suspension that cannot be stored is sent to the owners,
which withhold treatment until it is.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from dataclasses import replace
from functools import cache

import msgspec
from aiohttp import web

from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.ledger.fold import FIRST_MINUTES_US
from switchback.ledger.shards import cluster_of
from switchback.metadata.store import MetaStore
from switchback.schedule.versions import History, Suspension, Trip
from switchback.segments.replicated.https import ROOT
from switchback.server.core import Core
from switchback.server.halting.halts import AskedHalt
from switchback.server.results.reader import Reader
from switchback.server.watch.growth import (
    SEEN_PATH,
    Differences,
    TotalsSource,
    Watching,
    not_in,
    own_suspensions,
)
from switchback.server.watch.lately import Lately, Seen
from switchback.server.watch.readings import Readings
from switchback.server.watch.restarts import Restarts
from switchback.server.watch.rules.recent import RecentBlocks
from switchback.server.watch.rules.screening import ScreenSuspender
from switchback.server.watch.rules.signals import signals_of
from switchback.server.watch.rules.suspending import Suspender
from switchback.server.watch.usual_levels import UsualLevels
from switchback.server.watch.watched import Watched
from switchback.service.http import json_response

LOOK_EVERY_S = 2.5
_STALE_US = 60 * SECOND_US
"""A server that has not looked for this long starts afresh."""
_FAILING_AFTER_US = 30 * SECOND_US
_NEIGHBOURS_US = 3600 * SECOND_US
"""An experiment that ended this lately may still explain a recovery."""

log = logging.getLogger(__name__)


class HarmWatch:
    def __init__(self, core: Core, source: TotalsSource, reader: Reader, meta: MetaStore) -> None:
        self._core = core
        self._source = source
        self._reader = reader
        self._meta, self._usual = meta, UsualLevels(meta)
        self._differences = Differences()
        self._lately = Lately()
        self._unseen: frozenset[str] = frozenset()
        self._watched: dict[str, Watched] = {}
        self._unstored: dict[str, tuple[Suspension, ...]] = {}
        """By experiment, the suspensions that have begun and may not be in the catalog."""
        self._looked_us = 0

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
            repeat(self._look, lambda: core.can_store or core.outwaits_quorum),
            repeat(self._read_seals, lambda: core.can_store),
            repeat(self._keep_restarts, lambda: core.can_store),
            repeat(self._hand_over, lambda: core.healthy),
        )

    def routes(self) -> list[web.RouteDef]:
        async def seen(request: web.Request) -> web.Response:
            return json_response(self._lately.before(self._core.catalog.history(await request.text())))

        return [web.post(f"{ROOT}/{SEEN_PATH}", seen)]

    async def _look(self, now_us: int) -> None:
        core, histories = self._core, self._core.catalog.histories.values()
        if abs(now_us - self._looked_us) > _STALE_US:
            log.info("this server is now watching for harm in whatever is dealt to it")
            self._differences, self._lately, self._watched, self._unstored = Differences(), Lately(), {}, {}
        self._looked_us = now_us
        near = [one for one in histories if one.experiment.start_us - _STALE_US <= now_us < one.end_us]
        running = [one for one in near if one.state(now_us) == "running"]
        # With no quorum nobody can deal again, so those that are left share out the experiments of the rest.
        silent = () if core.can_store else self._source.silent
        dealt = {one.name for one in near if core.is_dealt(one.name, silent)}
        self._unstored = {one.name: its for one in running if (its := self._unstored_of(one.name))}
        if core.keeps_time:
            self._lately.follow(map(self._as_served, running), now_us)
        else:
            self._lately = Lately()
        self._watched = {
            one.name: watched
            for one in running
            if one.name in dealt and (watched := self._watch(one, now_us))
        }
        if not (dealt or (near and (core.keeps_time or not core.can_store))):
            self._differences = Differences()
            return
        answers = await self._source.of_install(self._watching(dealt, now_us))
        self._unseen = frozenset(core.membership.assignment.owners) - {each.shard for each in answers}
        growth = self._differences.take(answers)
        if core.keeps_time:
            self._lately.add(growth, self._lately.treated(), now_us)
        readings, own = Readings(growth, self._differences.companions), own_suspensions(answers)
        histories = core.catalog.histories.values()
        served = {one.name: self._as_served(one) for one in histories if one.end_us > now_us - _NEIGHBOURS_US}
        for name, watched in self._watched.items():
            async with _contained(name):
                with _noting_failure(watched, "look", now_us):
                    watched.suspender.own = own.get(name, {})
                    others = [one for other, one in served.items() if other != name]
                    await self._decide(name, watched.suspender, readings, others, now_us)
            served[name] = self._as_served(self._core.catalog.history(name))
        if core.can_store:
            due = ((name, one) for name, one in self._watched.items() if one.must_store_scores(now_us))
            await asyncio.gather(*(one.store_scores(self._usual, name, now_us) for name, one in due))

    async def _keep_restarts(self, now_us: int) -> None:
        if abs(now_us - self._looked_us) <= _STALE_US:
            watched = self._watched.values()
            await asyncio.gather(*(one.restarts.keep(one.age_s(now_us), now_us) for one in watched))

    def _unstored_of(self, name: str) -> tuple[Suspension, ...]:
        return not_in(self._core.catalog.history(name), self._unstored)

    async def _hand_over(self, _: int) -> None:
        """Another server may get the watch when the quorum returns."""
        for name in self._unstored.keys() - self._watched.keys():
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

    def _watching(self, dealt: set[str], now_us: int) -> Watching:
        failing = frozenset(
            name
            for name, watched in self._watched.items()
            if any(to_us - from_us >= _FAILING_AFTER_US for from_us, to_us in watched.failing_us.values())
        )
        ages_s = dict.fromkeys(dealt, 0.0) | {name: one.age_s(now_us) for name, one in self._watched.items()}
        unsettled = {
            name: one.restarts.unsettled_s(ages_s[name], now_us) for name, one in self._watched.items()
        }
        eldest = max(ages_s, key=ages_s.__getitem__, default="")  # An owner of 0.7.0 takes it for all.
        rows = [watched.suspender.exposure.rows for watched in self._watched.values()]
        unseen = frozenset(shard for shard in self._unseen if any(cluster_of(shard) in its for its in rows))
        return Watching(
            unseen,
            failing,
            self._unstored,
            age_s=ages_s.get(eldest, 0),
            unsettled_s=unsettled.get(eldest, {}),
            ages_s=ages_s,
            unsettled_by_name=unsettled,
            wants_all=self._core.keeps_time,
        )

    async def _seen_before(self, history: History) -> list[Seen]:
        if self._core.keeps_time:
            return self._lately.before(history)
        try:
            return msgspec.json.decode(await self._source.seen_before(history.name), type=list[Seen])
        except (UnavailableError, TimeoutError, msgspec.DecodeError) as error:
            log.warning("what came just before %s is not known: %s", history.name, error)
            return []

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
        suspender = (ScreenSuspender if version.experiment.is_screening else Suspender)(version, now_us)
        suspender.first_moment.broken_before = None
        if old:
            suspender.take_over(old.suspender)
        else:
            log.info("this server is now watching for harm in %s", history.name)
        lately = cache(lambda: asyncio.ensure_future(self._seen_before(history)))
        since_us, earlier = (old.since_us, old.suspender) if old else (now_us, None)
        restarts = old.restarts if old else Restarts(self._meta, history.name)
        return Watched(suspender, RecentBlocks(version), lately, since_us, restarts, earlier=earlier)

    async def _decide(
        self, name: str, suspender: Suspender, readings: Readings, neighbours: list[History], now_us: int
    ) -> None:
        stored, cells = self._core.catalog.history(name), (suspender.exposure.rows, suspender.signals)
        history = self._as_served(stored)
        if now_us < (start_us := history.experiment.start_us) + FIRST_MINUTES_US:
            suspender.first_moment.missed = Readings(self._differences.opening(start_us)).of(*cells)
        reading, squares, stalled = readings.of(*cells), readings.squares(*cells), readings.stalled(*cells)
        suspensions, trip = suspender.look(
            history, reading, now_us, neighbours, squares=squares, stalled=stalled
        )
        for one in suspensions[len(history.suspensions) :]:
            log.warning("suspending %s on %s: %s", name, one.where, one.why)
            self._unstored[name] = *self._unstored_of(name), one
        if suspensions != stored.suspensions and self._core.can_store:
            await self._core.catalog.suspend(name, stored.suspensions, suspensions)
            self._unstored.pop(name, None)
        # With no quorum, other watches' suspensions are unknown, and one of them may have ended the harm.
        others = (one.name for one in neighbours if one.state(now_us) == "running")
        if trip and (self._core.can_store or all(map(self._core.is_dealt, others))):
            self._halt(name, trip, now_us)

    async def _withdraw(self, name: str, harmful: list[Suspension]) -> None:
        history = self._core.catalog.history(name)
        if new := [one for one in harmful if one.candidate not in history.harmful_candidates]:
            await self._core.catalog.suspend(name, history.suspensions, [*history.suspensions, *new])

    def _halt(self, name: str, trip: Trip, now_us: int) -> None:
        log.warning("halting %s: %s", name, trip)
        self._core.halts.ask(name, AskedHalt(now_us, "", trip))

    async def _read_seals(self, now_us: int) -> None:
        await asyncio.gather(*(self._judge_seals(name, one, now_us) for name, one in self._watched.items()))

    async def _judge_seals(self, name: str, watched: Watched, now_us: int) -> None:
        async with _contained(name):
            with _noting_failure(watched, "seals", now_us):
                news = await watched.read(self._reader, self._usual, self._core.catalog.history(name), now_us)
                if not watched.keeps_scores_stored(now_us):
                    await watched.store_if_due(self._usual, name, now_us)
                if news and (trip := await asyncio.to_thread(watched.recent.trip, now_us)):
                    self._halt(name, trip, now_us)
                if news and watched.recent.version.experiment.is_screening:
                    await self._withdraw(
                        name, await asyncio.to_thread(watched.recent.harmful_candidates, now_us)
                    )
            catalog = self._core.catalog
            if levels := watched.new_grave_levels(catalog.history(name), catalog.histories.values(), now_us):
                await catalog.set_grave_levels(name, levels)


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
