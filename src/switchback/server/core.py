"""A server without its sockets and disks: the parts, wired together, and the loops that drive them."""

import asyncio
import logging

from switchback.clock import SECOND_US, Clock, Interval
from switchback.errors import UnavailableError
from switchback.metadata.store import MetaStore
from switchback.segments.store import SegmentStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.fleet_time import AskTime, FleetTime
from switchback.server.halting.halts import Halts
from switchback.server.ingest.admission import Admission
from switchback.server.ingest.commit_loop import CommitLoop
from switchback.server.ingest.connection import Connection
from switchback.server.ingest.pace import Pace
from switchback.server.ingest.store_health import StoreHealth
from switchback.server.metrics import Meters
from switchback.server.placement.membership import Membership
from switchback.server.placement.placement import Placement
from switchback.server.placement.relay import Opener

_BETWEEN_REFRESHES_US = 50_000
_SWEEP_US = 250_000

log = logging.getLogger(__name__)


class Core:
    def __init__(
        self,
        membership: Membership,
        meta: MetaStore,
        segments: SegmentStore,
        clock: Clock,
        ask_time: AskTime,
        copies_needed: int,
        first_tokens: dict[str, str],
        open_relay: Opener | None = None,
    ) -> None:
        pace = Pace(clock)
        self.meters = Meters()
        self.membership = membership
        self.catalog = Catalog(meta, self._now, first_tokens)
        self.time = FleetTime(membership, clock, ask_time, copies_needed, self.catalog)
        self.halts = Halts(self.catalog, self._send_grants)
        health = StoreHealth(self.time, clock)
        self.placement = Placement(
            membership, self.time, self.catalog, meta, segments, clock, health.can_store, pace.wake
        )
        self.commits = CommitLoop(
            self.placement,
            membership,
            self.time,
            self.catalog,
            meta,
            segments,
            pace,
            health,
            self.meters,
            clock,
        )
        self._admission = Admission(
            clock, self.time, self.catalog, self.halts, self.placement, self.meters, open_relay
        )

    @property
    def healthy(self) -> bool:
        return self.placement.serving and self.catalog.revision > 0

    def connection(self) -> Connection:
        """The protocol factory for the nodes' port."""
        return Connection(self._admission)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for loop in self.time.run, self.placement.run, self.commits.run, self._refresh, self.sweep:
                tasks.create_task(loop())
            if not self.membership.worker_of:
                tasks.create_task(self.halts.run())

    def _now(self) -> Interval | None:
        return self.time.now()

    def _send_grants(self) -> None:
        for shard in self.placement.shards.values():
            shard.send_grants()

    async def _refresh(self) -> None:
        changes = self.catalog.changes
        while True:
            try:
                await self.catalog.refresh(self.membership.carpool)
            except UnavailableError as error:
                log.warning("cannot read the catalog: %s", error)
            if changes != self.catalog.changes:
                changes = self.catalog.changes
                self._send_grants()
            await asyncio.sleep(_BETWEEN_REFRESHES_US / SECOND_US)

    async def sweep(self) -> None:
        while True:
            await asyncio.sleep(_SWEEP_US / SECOND_US)
            self.placement.dismiss_if_cut_off()
            self._admission.sweep()
