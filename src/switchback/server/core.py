"""A process without its sockets and disks: the parts, wired together, and the loops that drive them.

Every process has a `Core`. A server's own process has a `ServerCore`, which adds the heartbeat, and briefs
itself and its workers with what that learns.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable

import msgspec

from switchback.clock import SECOND_US, Interval, ServerClock
from switchback.errors import UnavailableError
from switchback.metadata.store import MetaStore, WatchedStore
from switchback.segments.store import SegmentStore
from switchback.server.catalog.catalog import Catalog, CatalogRead
from switchback.server.fleet_time import AskTime, FleetTime
from switchback.server.halting.halts import Halts
from switchback.server.ingest.admission import Admission
from switchback.server.ingest.commit_loop import CommitLoop
from switchback.server.ingest.connection import Connection
from switchback.server.ingest.pace import Pace
from switchback.server.metrics import Meters
from switchback.server.placement.health import Health, HealthMonitor
from switchback.server.placement.heartbeat_loop import HeartbeatLoop
from switchback.server.placement.membership import Membership
from switchback.server.placement.placement import Placement
from switchback.server.placement.relay import Opener
from switchback.server.placement.workers import Briefing, Report, Slots, Workers
from switchback.timing import SLOT_US

_SWEEP_US = 500_000

log = logging.getLogger(__name__)


class Core:
    def __init__(
        self,
        membership: Membership,
        meta: MetaStore,
        segments: SegmentStore,
        clock: ServerClock,
        copies_needed: int,
        first_tokens: dict[str, str],
        open_relay: Opener | None = None,
    ) -> None:
        pace = Pace(clock)
        self.meters = Meters()
        self.membership = membership
        self.health = health = HealthMonitor(clock, copies_needed)
        self.catalog = catalog = Catalog(meta, self._now, first_tokens)
        self.time = time = FleetTime(membership, health, meta, clock, copies_needed, catalog)
        self.halts = Halts(catalog, self._send_grants)
        self.placement = placement = Placement(membership, health, time, catalog, meta, segments, clock, pace)
        self.commits = CommitLoop(placement, time, catalog, meta, segments, pace, health, self.meters, clock)
        self._admission = Admission(
            clock, health, time, catalog, self.halts, placement, self.meters, open_relay
        )
        self._catalog_reads = asyncio.Queue[CatalogRead]()

    @property
    def healthy(self) -> bool:
        return self.placement.serving and self.catalog.revision > 0

    @property
    def is_senior(self) -> bool:
        """This server has been up the longest, and does what one must do. For a moment, two may think so."""
        keeps_time = self.membership.assignment.time_keeper == self.membership.name
        return keeps_time and self.health.own() > Health.DOUBTED

    def connection(self) -> Connection:
        """The protocol factory for the nodes' port."""
        return Connection(self._admission)

    def has_room(self) -> bool:
        """For one more caller."""
        return self._admission.has_room()

    async def work(self, briefings: AsyncIterator[Briefing], report: Callable[[Report], None]) -> None:
        """Run as a worker, until the briefings end."""

        async def ask_when_needed() -> None:
            while await self.placement.wants_briefing.wait():
                self.placement.wants_briefing.clear()
                report(msgspec.structs.replace(self.placement.report(), wants_briefing=True))

        async with asyncio.TaskGroup() as tasks:
            loops = [tasks.create_task(loop()) for loop in (self._run_shards, ask_when_needed)]
            report(self.placement.report())
            async for briefing in briefings:
                self.health.follow(briefing.contact)
                self.time.follow(briefing.time)
                if briefing.halts != self.halts.uncommitted:
                    self.halts.obey(briefing.halts)
                self._hear(briefing)
                report(self.placement.report())
            for loop in loops:
                loop.cancel()

    async def sweep(self) -> None:
        while True:
            await asyncio.sleep(_SWEEP_US / SECOND_US)
            self._sweep()

    async def _run_shards(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.health.measure_lag())
            for loop in self.placement.run, self.commits.run, self._follow_catalog, self.sweep:
                tasks.create_task(loop())

    def _hear(self, briefing: Briefing) -> None:
        if briefing.assignment:
            self.membership.follow(briefing.assignment)
        if briefing.catalog:
            self._catalog_reads.put_nowait(briefing.catalog)
            self.placement.obey()
        self._sweep()

    def _sweep(self) -> None:
        self.placement.dismiss_if_cut_off()
        self.placement.handover.sweep()
        self._admission.sweep()

    def _now(self) -> Interval | None:
        return self.time.now()

    def _send_grants(self) -> None:
        self.placement.handover.send_all_on(self._admission.halted)
        for shard in self.placement.shards.values():
            shard.send_grants()

    async def _follow_catalog(self) -> None:
        """Apart from the heartbeat, since reading a large catalog takes longer than that may wait."""
        changes = self.catalog.changes
        while read := await self._catalog_reads.get():
            if not self._catalog_reads.empty():
                continue
            try:
                await self.catalog.follow(read)
                if not self.membership.identity.worker_of:
                    await self.catalog.move_horizons()
            except UnavailableError as error:
                log.warning("cannot read the catalog: %s", error)
            if changes != self.catalog.changes:
                changes = self.catalog.changes
                self._send_grants()
                self.placement.wants_briefing.set()  # The assigner may have new clusters to place.
                await asyncio.sleep(2 * SLOT_US / SECOND_US)  # A run of changes shares each round of grants.


class ServerCore(Core):
    def __init__(
        self,
        membership: Membership,
        meta: WatchedStore,
        segments: SegmentStore,
        clock: ServerClock,
        copies_needed: int,
        first_tokens: dict[str, str],
        open_relay: Opener | None,
        ask_time: AskTime,
        slots: Slots,
    ) -> None:
        super().__init__(membership, meta, segments, clock, copies_needed, first_tokens, open_relay)
        self._ask_time = ask_time
        self._workers = Workers(self.health, clock, slots)
        self._heartbeats = HeartbeatLoop(
            membership, self.health, self.time, self.catalog, self.placement, self._workers, meta, clock
        )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.time.run(self._ask_time))
            tasks.create_task(self._heartbeats.run(self._brief_all))
            for loop in self._run_shards, self._workers.run, self.halts.run:
                tasks.create_task(loop())

    async def leave(self) -> None:
        """Call after cancelling `run`."""
        await self._heartbeats.leave()
        self.placement.close_all()

    def _brief_all(self, briefing: Briefing) -> None:
        self._hear(briefing)
        self._brief_workers(briefing.catalog)

    def _brief_workers(self, catalog: CatalogRead | None) -> None:
        assignment, halts = self.membership.assignment, dict(self.halts.uncommitted)
        self._workers.brief(Briefing(self.health.contact, self.time.fix, catalog, assignment, halts))

    def _send_grants(self) -> None:
        self._brief_workers(None)
        super()._send_grants()
