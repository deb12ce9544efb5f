"""A process without its sockets and disks: the parts, wired together, and the loops that drive them.

A server's own process has a `ServerCore`, which makes the heartbeat, and briefs the workers with what that
learns. An owner has an `OwnerCore`, and the reader a `ReaderCore`. A door needs no core, since its briefings
tell it all that it needs.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Container, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from switchback.api.status import JUMP_US
from switchback.clock import SECOND_US, Interval, ServerClock
from switchback.errors import UnavailableError
from switchback.ledger.shards import cluster_of
from switchback.metadata.store import MetaStore, WatchedStore
from switchback.periods import next_period
from switchback.schedule.grants import has_short_lease
from switchback.segments.replicated.disks import DiskSegments
from switchback.segments.store import SegmentStore
from switchback.server.catalog.catalog import Catalog, CatalogRead
from switchback.server.catalog.credentials import Denial
from switchback.server.fleet_time.keeper import AskTime, FleetTime
from switchback.server.halting.halts import AskedHalt, Halts
from switchback.server.ingest.commit_loop import CommitLoop
from switchback.server.ingest.feeds import Feeds
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.server.ingest.owned_shards import OwnedShards
from switchback.server.ingest.sealed_again import SealedAgain
from switchback.server.metrics import Meters
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.briefing import Admissions, Briefing, Report
from switchback.server.placement.health import HEARTBEAT_US, OVERDUE_US, Health, HealthMonitor
from switchback.server.placement.heartbeat_loop import HeartbeatLoop
from switchback.server.placement.membership import Membership
from switchback.server.placement.workers import Slot, StartWorker, Workers
from switchback.server.ticks import MANY_STREAMS

READER = Slot("reader", 1)
_BETWEEN_TIME_CHECKS_S, _BETWEEN_TIME_CHECKS_OF_MANY_S = 0.05, 0.4
"""Among many streams, new ones wait for the regular commit anyway, so they can share a check."""
_PASS_ON_EVERY_S = 0.25

log = logging.getLogger(__name__)


class Core:
    def __init__(
        self,
        membership: Membership,
        meta: MetaStore,
        segments: SegmentStore,
        clock: ServerClock,
        copies_needed: int,
        first_tokens: dict[str, str] | None = None,
    ) -> None:
        self.meters = Meters()
        self.membership = membership
        self.health = health = HealthMonitor(clock, copies_needed)
        self.catalog = catalog = Catalog(meta, self._now, first_tokens, self._catalog_changed, clock.wall_us)
        self.time = FleetTime(membership, health, meta, clock, copies_needed, catalog)
        self.halts = Halts(catalog, self._catalog_changed, clock, self.time.left_off_us)
        self.shards: Mapping[str, OwnedShard] = {}
        """Only an owner has any."""
        self.briefed = asyncio.Event()
        """Wakes those that wait for a worker's next briefing."""
        self._catalog_reads = asyncio.Queue[CatalogRead]()

    @property
    def healthy(self) -> bool:
        return self.health.own() > Health.DOWN and self._now() is not None and self.catalog.revision > 0

    @property
    def is_senior(self) -> bool:
        """Of the servers whose readers work, this has been up the longest. It does what only one must do.

        For a moment, two may think so.
        """
        return self.keeps_time and self.can_store

    @property
    def keeps_time(self) -> bool:
        """By the last assignment that it could read."""
        return self.membership.assignment.time_keeper == self.membership.identity.server

    def is_dealt(self, experiment: str, silent: Container[str] = ()) -> bool:
        """Whether this server watches and announces it, by the last assignment, less the `silent` servers.

        While the time keeper is of an earlier release, or its reader fails as all do, it has every one.
        For a moment, two may think so.
        """
        assignment = self.membership.assignment
        if assignment.time_keeper not in assignment.readers:
            return self.keeps_time
        if silent:
            readers = tuple(each for each in assignment.readers if each not in silent)
            assignment = msgspec.structs.replace(assignment, readers=readers)
        reader = assignment.reader_of(experiment)
        return reader is not None and reader.name == self.membership.identity.server

    @property
    def can_store(self) -> bool:
        return self.health.own() > Health.DOUBTED

    @property
    def outwaits_quorum(self) -> bool:
        """It lacks the metadata store, but so do its peers, so it keeps its nodes."""
        return self.health.own() is Health.DOWN and not self.health.is_cut_off()

    @property
    def problem(self) -> str:
        """Why it cannot work. Empty if it can."""
        return "" if self.healthy else "it lacks the metadata store or fleet time"

    def faults(self) -> list[str]:
        shards = [shard for _, shard in sorted(self.shards.items())]
        faults = [each.recent_fault() for each in shards] + [
            each.held.advice() for each in shards if each.held
        ]
        if self.membership.has_expired(self._now()):
            faults.append(
                f"The certificate of {self.membership.name} has expired, so no node can call it. Renew it."
            )
        return list(filter(None, faults))

    def denials(self) -> list[Denial]:
        """Of nodes, by this process's doors."""
        return []

    def _now(self) -> Interval | None:
        return self.time.now()

    def _catalog_changed(self) -> None:
        """Or the halts that wait to be written to it."""

    def _take_in(self, briefing: Briefing) -> None:
        self.briefed.set()
        self.briefed.clear()
        self.health.follow(briefing.contact)
        self.time.follow(briefing.time)
        if briefing.assignment:
            self.membership.follow(briefing.assignment)
        if briefing.catalog:
            self._catalog_reads.put_nowait(briefing.catalog)

    async def _follow_catalog(self) -> None:
        """Apart from the heartbeat, since reading a large catalog takes longer than that may wait."""
        while read := await self._catalog_reads.get():
            if self._catalog_reads.empty():
                try:
                    await self._read_catalog(read)
                except UnavailableError as error:
                    log.warning("cannot read the catalog: %s", error)

    async def _read_catalog(self, read: CatalogRead) -> None:
        await self.catalog.follow(read)


class OwnerCore(Core):
    def __init__(
        self,
        membership: Membership,
        meta: MetaStore,
        segments: SegmentStore,
        clock: ServerClock,
        copies_needed: int,
        server_token: str,
    ) -> None:
        super().__init__(membership, meta, segments, clock, copies_needed)
        self.owned = OwnedShards(
            membership, self.health, self.time, self.catalog, meta, segments, clock, server_token
        )
        self.shards = self.owned.shards
        self.feeds = Feeds(server_token, self.owned.route, lambda: self.commits.tick_us, clock)
        self.commits: CommitLoop = CommitLoop(self.owned, self.time, self.health, self.meters, self.feeds)
        self._grants_due = asyncio.Event()

    async def work(self, briefings: AsyncIterator[Briefing], report: Callable[[Report], None]) -> None:
        """Run until the briefings end."""

        async def ask_when_needed() -> None:
            while await self.owned.wants_briefing.wait():
                self.owned.wants_briefing.clear()
                report(replace(self.owned.report(), wants_briefing=True))

        async with asyncio.TaskGroup() as tasks:
            loops = self.commits.run, self._follow_catalog, self._send_grants, ask_when_needed
            running = [tasks.create_task(loop()) for loop in loops]
            report(self.owned.report())
            async for briefing in briefings:
                self._follow(briefing)
                report(self.owned.report())
            self.owned.close_all()
            for task in running:
                task.cancel()

    def _follow(self, briefing: Briefing) -> None:
        self._take_in(briefing)
        if briefing.halts != self.halts.uncommitted:
            self.halts.obey(briefing.halts)
        if briefing.catalog:
            self.owned.obey()
        self.feeds.sweep(self.membership.assignment)

    def _catalog_changed(self) -> None:
        self._grants_due.set()

    async def _read_catalog(self, read: CatalogRead) -> None:
        """A door may hold a node's renewal for a second, so short leases are renewed unasked."""
        await super()._read_catalog(read)
        records, now_us = self.catalog.records.values(), read.asked_us or 0
        if short := {each for one in records if has_short_lease(one, now_us) for each in one.clusters()}:
            for name, shard in self.shards.items():
                if cluster_of(name) in short:
                    shard.renew_grants()

    async def _send_grants(self) -> None:
        while await self._grants_due.wait():
            self._grants_due.clear()
            for shard in list(self.shards.values()):
                if shard.follow_catalog():
                    await asyncio.sleep(0)


class ReaderCore(Core):
    """Its halts are the harm watch's. It tells every server of each, until that is committed."""

    def __init__(
        self,
        membership: Membership,
        meta: MetaStore,
        segments: SegmentStore,
        clock: ServerClock,
        copies_needed: int,
        pass_on_halt: Callable[[str, AskedHalt], Awaitable[None]],
    ) -> None:
        super().__init__(membership, meta, segments, clock, copies_needed)
        self._pass_on_halt = pass_on_halt
        self._halts_due = asyncio.Event()

    async def work(self, briefings: AsyncIterator[Briefing], report: Callable[[Report], None]) -> None:
        """Run until the briefings end. It gives its address once it has had one, and so knows the time."""
        async with asyncio.TaskGroup() as tasks:
            loops = self.halts.run, self._follow_catalog, self._pass_on_halts
            running = [tasks.create_task(loop()) for loop in loops]
            report(Report())
            async for briefing in briefings:
                self._take_in(briefing)
                report(Report(ready=True, member=self.membership.identity))
            for task in running:
                task.cancel()

    def _catalog_changed(self) -> None:
        self._halts_due.set()

    async def _pass_on_halts(self) -> None:
        while await self._halts_due.wait():
            self._halts_due.clear()
            while waiting := self.halts.uncommitted:
                told = [(name, halt) for name, halt in waiting.items() if not self.halts.is_dormant(halt)]
                await asyncio.gather(*(self._pass_on_halt(name, halt) for name, halt in told))
                await asyncio.sleep(_PASS_ON_EVERY_S)


class ServerCore(Core):
    def __init__(
        self,
        membership: Membership,
        meta: WatchedStore,
        segments: SegmentStore,
        clock: ServerClock,
        copies_needed: int,
        first_tokens: dict[str, str],
        ask_time: AskTime,
        slots: Sequence[Slot],
        start_worker: StartWorker,
    ) -> None:
        super().__init__(membership, meta, segments, clock, copies_needed, first_tokens)
        self.workers = Workers(self.health, clock, slots, start_worker)
        self.readers = Workers(self.health, clock, [READER], start_worker)
        """Apart from the workers, since a server without a reader is still ready, and keeps its shards."""
        self._ask_time, self._clock = ask_time, clock
        self._sealed_again = SealedAgain(self.catalog, meta, segments, lambda: self.is_senior)
        self._has_had_time = False
        self._briefing_due = asyncio.Event()
        self._has_been_healthy = asyncio.Event()
        self._clusters: set[str] = set()
        self._heartbeats = HeartbeatLoop(
            membership, self.health, self.time, self.catalog, self.workers, self.readers, meta, clock
        )

    @property
    def ready(self) -> bool:
        return self.healthy and self.workers.ready

    @property
    def problem(self) -> str:
        return super().problem or next((f"none of its {role}s runs" for role in self.workers.lacking()), "")

    def denials(self) -> list[Denial]:
        return [denial for report in self.workers.reports().values() for denial in report.denials]

    def attach_disks(self, segments: DiskSegments) -> None:
        """Calls for the time then tell whether a server's packs have changed, and repair yields to ingest."""
        segments.repair.is_ingest_behind = lambda: self.membership.assignment.behind
        self.time.inventory = segments.local.inventory_number
        segments.survey.told = self.time.calls.inventories

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.time.run(self._ask_time))
            tasks.create_task(self._check_time_for_doors())
            tasks.create_task(self._heartbeats.run(self._after_heartbeat))
            tasks.create_task(self._sealed_again.run())
            for loop in self.workers.run, self.halts.run, self._follow_catalog, self._brief_when_due:
                tasks.create_task(loop())

    async def keep_reader_running(self) -> None:
        """It starts once the server has a quorum and the time, since its imports would delay those."""
        await self._has_been_healthy.wait()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.readers.run())
            tasks.create_task(self._brief_without_heartbeats())
            while await self.readers.changed.wait():
                self.readers.changed.clear()
                self._briefing_due.set()

    async def leave(self) -> None:
        """Call after cancelling `run`."""
        await self._heartbeats.leave()

    def _after_heartbeat(self, read: CatalogRead | None) -> None:
        if read:
            self.catalog.check_not_behind(read)
            self._catalog_reads.put_nowait(read)
        self._hear_witnesses()
        self._brief(read)
        if not self._has_had_time and (now := self._now()):
            self._has_had_time = True
            if now.high_us + JUMP_US < self._clock.wall_us():
                self._sealed_again.resumed_us = now.low_us

    def _hear_witnesses(self) -> None:
        for report in self.workers.reports().values():
            for stream, (offset_us, delay_us) in report.witnesses.items():
                self.time.witness(stream, offset_us, delay_us)

    async def _read_catalog(self, read: CatalogRead) -> None:
        await self.catalog.follow(read)
        await self.catalog.move_horizons()

    def _catalog_changed(self) -> None:
        self._briefing_due.set()
        if self.catalog.rollback.answered_us:
            self._sealed_again.due.set()

    async def _brief_when_due(self) -> None:
        while await self._briefing_due.wait():
            self._briefing_due.clear()
            self._brief(None)
            if (clusters := self.catalog.clusters()) != self._clusters:
                self._clusters = clusters
                self.workers.changed.set()  # The assigner has new clusters to place.

    async def _brief_without_heartbeats(self) -> None:
        """A worker that is paused in its turn at SQLite holds up the heartbeat that would find it so."""
        while True:
            await next_period(HEARTBEAT_US / SECOND_US, self.membership.phase_s)
            if self.health.silent_us() >= OVERDUE_US:
                self._brief_reader(briefing := self._briefing(None))
                if self.workers.has_paused("owner"):
                    self.workers.brief(briefing, only="owner")

    async def _check_time_for_doors(self) -> None:
        while await self.workers.want_time_check.wait():
            self.workers.want_time_check.clear()
            self._hear_witnesses()
            await self.time.check(self._ask_time)
            self.workers.brief(self._briefing(None), only="door")
            has_many = sum(each.connections for each in self.workers.reports().values()) >= MANY_STREAMS
            await asyncio.sleep(_BETWEEN_TIME_CHECKS_OF_MANY_S if has_many else _BETWEEN_TIME_CHECKS_S)

    def _briefing(self, read: CatalogRead | None) -> Briefing:
        halts, assignment, time = dict(self.halts.uncommitted), self.membership.assignment, self.time
        admissions = admissions_of(self.catalog, self.halts, assignment)
        return Briefing(
            self.health.contact, time.time_bounds, read, halts, assignment, admissions, time.checked_us
        )

    def _brief(self, read: CatalogRead | None) -> None:
        briefing = self._briefing(read)
        self.workers.brief(briefing)
        self._brief_reader(briefing)
        if self.healthy:
            self._has_been_healthy.set()

    def _brief_reader(self, briefing: Briefing) -> None:
        self.readers.brief(briefing)
        self.readers.replace_paused()


def admissions_of(catalog: Catalog, halts: Halts, assignment: Assignment | None = None) -> Admissions:
    now = catalog.now() or Interval(0, 0)
    return Admissions(
        current=catalog.revision > 0,
        restored=catalog.restoration.done,
        credentials=tuple(
            credential if credential.works(now) else replace(credential, clusters=())
            for credential in catalog.access.credentials.values()
        ),
        halted=halts.told() | (halts.suspensions_told(assignment.has_working_owner) if assignment else {}),
    )
