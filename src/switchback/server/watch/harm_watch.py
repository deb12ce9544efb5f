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
from functools import cache, partial

import msgspec
from aiohttp import web

from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.ledger.fold import FIRST_MINUTES_US
from switchback.ledger.shards import cluster_of
from switchback.metadata.store import MetaStore
from switchback.schedule.versions import ExperimentRecord, Suspension, Trip, Version
from switchback.segments.replicated.https import ROOT
from switchback.server.catalog.catalog import SuspensionChange
from switchback.server.core import Core
from switchback.server.halting.halts import AskedHalt
from switchback.server.results.reader import Reader
from switchback.server.watch.bundled_calls import BundledCalls
from switchback.server.watch.deltas import (
    SEEN_PATH,
    Differences,
    TotalsSource,
    Watching,
    not_in,
    own_suspensions,
)
from switchback.server.watch.last_hour import LastHour, Seen
from switchback.server.watch.readings import Readings
from switchback.server.watch.restarts import Restarts
from switchback.server.watch.rules.grave_levels import coming
from switchback.server.watch.rules.recent import RecentBlocks
from switchback.server.watch.rules.screening import ScreenSuspender
from switchback.server.watch.rules.signals import signals_of
from switchback.server.watch.rules.suspending import Suspender
from switchback.server.watch.usual_levels import UsualLevels
from switchback.server.watch.watched import AskOwners, Watched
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
        self._meta = BundledCalls(meta)
        self._usual = UsualLevels(self._meta)
        self._differences = Differences()
        self._last_hour = LastHour()
        self._unseen: frozenset[str] = frozenset()
        self._watched: dict[str, Watched] = {}
        self._coming: dict[str, Watched] = {}
        """For versions that have yet to begin. They only give nodes their first thresholds."""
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
            return json_response(self._last_hour.before(self._core.catalog.record_of(await request.text())))

        return [web.post(f"{ROOT}/{SEEN_PATH}", seen)]

    async def _look(self, now_us: int) -> None:
        core, records = self._core, self._core.catalog.records.values()
        if abs(now_us - self._looked_us) > _STALE_US:
            log.info("this server is now watching for harm in whatever is dealt to it")
            self._differences, self._last_hour, self._watched, self._unstored = (
                Differences(),
                LastHour(),
                {},
                {},
            )
        self._looked_us = now_us
        near = [one for one in records if one.experiment.start_us - _STALE_US <= now_us < one.end_us]
        running = [one for one in near if one.state(now_us) == "running"]
        # With no quorum nobody can deal again, so those that are left share out the experiments of the rest.
        silent = () if core.can_store else self._source.silent
        dealt = {one.name for one in near if core.is_dealt(one.name, silent)}
        self._unstored = {one.name: its for one in running if (its := self._unstored_of(one.name))}
        if core.keeps_time:
            self._last_hour.follow(map(self._as_served, running), now_us)
        else:
            self._last_hour = LastHour()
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
        deltas = self._differences.take(answers)
        if core.keeps_time:
            self._last_hour.add(deltas, self._last_hour.treated(), now_us)
        readings, own = Readings(deltas, self._differences.companions), own_suspensions(answers)
        records = core.catalog.records.values()
        served = {one.name: self._as_served(one) for one in records if one.end_us > now_us - _NEIGHBOURS_US}
        changed: dict[str, SuspensionChange] = {}
        for name, watched in self._watched.items():
            async with _contained(name):
                with _noting_failure(watched, "look", now_us):
                    watched.suspender.own = own.get(name, {})
                    others = [one for other, one in served.items() if other != name]
                    if change := await self._decide(name, watched.suspender, readings, others, now_us):
                        changed[name] = change
            served[name] = self._as_served(self._core.catalog.record_of(name))
            if name in changed:
                served[name] = msgspec.structs.replace(served[name], suspensions=changed[name].new)
        await self._store(changed, now_us)
        if core.can_store:
            due = ((name, one) for name, one in self._watched.items() if one.must_store_scores(now_us))
            await asyncio.gather(*(one.store_scores(self._usual, name, now_us) for name, one in due))

    async def _store(self, changed: dict[str, SuspensionChange], now_us: int) -> None:
        """All at once. Between regions each write takes seconds, in which nothing is watched."""
        for name in self._watched.keys() - changed.keys():
            self._watched[name].failing_us.pop("store", None)
        async with _contained(", ".join(changed)):
            with contextlib.ExitStack() as noting:
                for name in changed:
                    noting.enter_context(_noting_failure(self._watched[name], "store", now_us))
                await self._core.catalog.suspend_all(changed)
            for name in changed:
                self._unstored.pop(name, None)

    async def _keep_restarts(self, now_us: int) -> None:
        if abs(now_us - self._looked_us) <= _STALE_US:
            watched = self._watched.values()
            await asyncio.gather(*(one.restarts.keep(one.age_s(now_us), now_us) for one in watched))

    def _unstored_of(self, name: str) -> tuple[Suspension, ...]:
        return not_in(self._core.catalog.record_of(name), self._unstored)

    async def _hand_over(self, _: int) -> None:
        """Another server may get the watch when the quorum returns."""
        for name in self._unstored.keys() - self._watched.keys():
            record = self._core.catalog.record_of(name)
            await self._core.catalog.suspend(name, record.suspensions, self._as_served(record).suspensions)
            self._unstored.pop(name, None)

    def _as_served(self, record: ExperimentRecord) -> ExperimentRecord:
        unstored = self._unstored_of(record.name)
        return (
            msgspec.structs.replace(record, suspensions=record.suspensions + unstored) if unstored else record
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
        rows = [watched.suspender.on_treatment.rows for watched in self._watched.values()]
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

    async def _seen_before(self, record: ExperimentRecord) -> list[Seen]:
        if self._core.keeps_time:
            return self._last_hour.before(record)
        try:
            return msgspec.json.decode(await self._source.seen_before(record.name), type=list[Seen])
        except (UnavailableError, TimeoutError, msgspec.DecodeError) as error:
            log.warning("what came just before %s is not known: %s", record.name, error)
            return []

    def _watch(self, record: ExperimentRecord, now_us: int) -> Watched | None:
        version, old = (
            record.version_at(record.experiment.block_at(now_us)),
            self._watched.get(record.name),
        )
        if old and old.recent.version.digest == version.digest:
            return old
        if old and old.suspender.follow(version):
            return replace(old, recent=RecentBlocks(version), unread={})
        if not (signals_of(version.experiment) or record.suspended(now_us)):
            return None
        suspender = _suspender(version, now_us)
        suspender.first_moment.broken_before = None
        if old:
            suspender.take_over(old.suspender)
        else:
            log.info("this server is now watching for harm in %s", record.name)
        last_hour = cache(lambda: asyncio.ensure_future(self._seen_before(record)))
        since_us, earlier = (old.since_us, old.suspender) if old else (now_us, None)
        restarts = old.restarts if old else Restarts(self._meta, record.name)
        return Watched(suspender, RecentBlocks(version), last_hour, since_us, restarts, earlier=earlier)

    async def _decide(
        self,
        name: str,
        suspender: Suspender,
        readings: Readings,
        neighbours: list[ExperimentRecord],
        now_us: int,
    ) -> SuspensionChange | None:
        """Return what is still to be stored."""
        stored, cells = self._core.catalog.record_of(name), (suspender.on_treatment.rows, suspender.signals)
        record = self._as_served(stored)
        if now_us < (start_us := record.experiment.start_us) + FIRST_MINUTES_US:
            suspender.first_moment.missed = Readings(self._differences.opening(start_us)).of(*cells)
        reading, squares, stalled = readings.of(*cells), readings.squares(*cells), readings.stalled(*cells)
        suspensions, trip = suspender.look(
            record,
            reading,
            now_us,
            neighbours,
            squares=squares,
            stalled=stalled,
            expected=readings.expected(*cells),
        )
        for one in suspensions[len(record.suspensions) :]:
            log.warning("suspending %s on %s: %s", name, one.where, one.why)
            self._unstored[name] = *self._unstored_of(name), one
        if suspensions != stored.suspensions and self._core.can_store:
            if not trip:
                return SuspensionChange(stored.suspensions, suspensions)
            await self._core.catalog.suspend(name, stored.suspensions, suspensions)  # Before the halt.
            self._unstored.pop(name, None)
        # With no quorum, other watches' suspensions are unknown, and one of them may have ended the harm.
        others = (one.name for one in neighbours if one.state(now_us) == "running")
        if trip and (self._core.can_store or all(map(self._core.is_dealt, others))):
            self._halt(name, trip, now_us)
        return None

    async def _withdraw(self, name: str, harmful: list[Suspension]) -> None:
        record = self._core.catalog.record_of(name)
        if new := [one for one in harmful if one.candidate not in record.harmful_candidates]:
            await self._core.catalog.suspend(name, record.suspensions, [*record.suspensions, *new])

    def _halt(self, name: str, trip: Trip, now_us: int) -> None:
        log.warning("halting %s: %s", name, trip)
        self._core.halts.ask(name, AskedHalt(now_us, "", trip))

    async def _read_seals(self, now_us: int) -> None:
        owners = cache(lambda: asyncio.ensure_future(self._source.held_totals()))  # Once for all, if at all.
        self._coming = {
            name: self._watch_ahead(record, version, now_us)
            for name, record in self._core.catalog.records.items()
            if (version := coming(record, now_us)) and self._core.is_dealt(name)
        }
        await asyncio.gather(
            *(self._judge_seals(*each, owners, now_us) for each in self._watched.items()),
            *(self._foresee(*each, owners, now_us) for each in self._coming.items()),
        )

    def _watch_ahead(self, record: ExperimentRecord, version: Version, now_us: int) -> Watched:
        if (old := self._coming.get(record.name)) and old.recent.version.digest == version.digest:
            return old
        last_hour, restarts = partial(self._seen_before, record), Restarts(self._meta, record.name)
        return Watched(_suspender(version, now_us), RecentBlocks(version), last_hour, now_us, restarts)

    async def _foresee(self, name: str, watched: Watched, owners: AskOwners, now_us: int) -> None:
        async with _contained(name):
            await watched.foresee(self._reader, owners, now_us)
            await self._store_grave_levels(name, watched, now_us)

    async def _judge_seals(self, name: str, watched: Watched, owners: AskOwners, now_us: int) -> None:
        async with _contained(name):
            with _noting_failure(watched, "seals", now_us):
                news = await watched.read(
                    self._reader, owners, self._usual, self._core.catalog.record_of(name), now_us
                )
                if not watched.keeps_scores_stored(now_us):
                    await watched.store_if_due(self._usual, name, now_us)
                if news and (trip := await asyncio.to_thread(watched.recent.trip, now_us)):
                    self._halt(name, trip, now_us)
                if news and watched.recent.version.experiment.is_screening:
                    await self._withdraw(
                        name, await asyncio.to_thread(watched.recent.harmful_candidates, now_us)
                    )
            await self._store_grave_levels(name, watched, now_us)

    async def _store_grave_levels(self, name: str, watched: Watched, now_us: int) -> None:
        catalog = self._core.catalog
        if levels := watched.new_grave_levels(catalog.record_of(name), catalog.records.values(), now_us):
            try:
                await catalog.set_grave_levels(name, levels)
            except UnavailableError:
                watched.wrote_levels_us = 0
                raise


def _suspender(version: Version, now_us: int) -> Suspender:
    return (ScreenSuspender if version.experiment.is_screening else Suspender)(version, now_us)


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
