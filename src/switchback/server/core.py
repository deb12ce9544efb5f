"""A server without its sockets and disks: the parts, wired together, and the loops that drive them."""

import asyncio
import logging

from switchback.clock import SECOND_US, Clock
from switchback.errors import UnavailableError
from switchback.metadata.store import MetaStore
from switchback.segments.store import SegmentStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.fleet_time import AskTime, FleetTime
from switchback.server.halting.halts import Halts
from switchback.server.ingest.admission import FrontDoor
from switchback.server.ingest.commit_loop import Committer
from switchback.server.ingest.connection import Connection
from switchback.server.ingest.flow_control import Credit
from switchback.server.meters import Meters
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
        credit = Credit()
        self.meters = Meters()
        self.membership = membership
        self.time = FleetTime(membership, clock, ask_time, copies_needed)
        self.catalog = Catalog(meta, self.time.now, first_tokens)
        self.halts = Halts(self.catalog, self._send_grants)
        self.time.may_rewind_to = self.catalog.at_rest_since
        self.time.histories = lambda: self.catalog.histories.values() if self.catalog.revision else None
        self.placement = Placement(membership, self.time, self.catalog, meta, segments, clock)
        self.committer = Committer(
            self.placement, membership, self.time, self.catalog, meta, segments, credit, self.meters, clock
        )
        self.placement.can_store = self.committer.can_store
        self._door = FrontDoor(
            clock, self.time, self.catalog, self.halts, self.placement, credit, self.meters, open_relay
        )

    @property
    def healthy(self) -> bool:
        return self.placement.serving and self.catalog.revision > 0

    def connection(self) -> Connection:
        """The protocol factory for the nodes' port."""
        return Connection(self._door)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for loop in self.time.run, self.placement.run, self.committer.run, self._refresh, self.sweep:
                tasks.create_task(loop())
            if not self.membership.worker_of:
                tasks.create_task(self.halts.run())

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
            self._door.sweep()
