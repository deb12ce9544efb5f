"""Obeying the assignment: opening and closing this process's shards, and showing nodes the way to the others.

A claim fences the last owner, so two processes that both claimed on old news would take a shard from each
other for ever. So nothing is claimed while the heartbeat is stale, and a shard that was lost is claimed again
only if a later heartbeat still finds it ours.
"""

import asyncio
import logging
from collections.abc import Iterator
from contextlib import contextmanager

import msgspec

from switchback.clock import SECOND_US, Clock
from switchback.errors import UnavailableError
from switchback.ledger.shards import shard_for
from switchback.log.chain import LogWriter
from switchback.metadata.store import MetaStore
from switchback.segments.store import SegmentStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.fleet_time import FleetTime
from switchback.server.ingest.connection import Connection
from switchback.server.ingest.handover import Handover
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.server.ingest.pace import Pace
from switchback.server.placement.assignment import MAX_SHARDS
from switchback.server.placement.health import Health, HealthMonitor
from switchback.server.placement.heartbeat import Member, ShardLoad
from switchback.server.placement.load import LoadMeter
from switchback.server.placement.membership import Membership
from switchback.server.placement.workers import Report
from switchback.wire.messages import Hello, Redirect, Refuse, Welcome

_CLAIMS_AT_ONCE = 8
"""Each needs a connection to etcd, and a hundred handshakes at once would all time out."""
_REPLAYS_AT_ONCE = 4
_AFTER_FAULT_S = 5
_FAULT_SHOWN_US = 60 * SECOND_US
_NO_OWNER = Refuse("unavailable", "the cluster's shard is changing owners")

log = logging.getLogger(__name__)


class Placement:
    def __init__(
        self,
        membership: Membership,
        health: HealthMonitor,
        time: FleetTime,
        catalog: Catalog,
        meta: MetaStore,
        segments: SegmentStore,
        clock: Clock,
        pace: Pace,
    ) -> None:
        self.shards: dict[str, OwnedShard] = {}
        self.handover = Handover(self._way_for)
        self.wants_briefing = asyncio.Event()
        """Set when it should not have to wait for the next heartbeat."""
        self._membership = membership
        self._health = health
        self._time = time
        self._catalog = catalog
        self._meta = meta
        self._segments = segments
        self._clock = clock
        self._pace = pace
        self._meters: dict[str, LoadMeter] = {}
        self._claims: dict[OwnedShard, asyncio.Task[None]] = {}
        self._claims_due = asyncio.Event()
        self._released_us: dict[str, int] = {}
        """Since the last heartbeat."""
        self._claiming = asyncio.Semaphore(_CLAIMS_AT_ONCE)
        self._replays = asyncio.Semaphore(_REPLAYS_AT_ONCE)

    @property
    def serving(self) -> bool:
        return self._health.own() > Health.DOWN and self._time.now() is not None

    @property
    def ready(self) -> bool:
        """The assignment has taken notice of this process."""
        me = self._membership.members.get(self._membership.name)
        return self.serving and me is not None and me.able and me.pid == self._membership.identity.pid

    @property
    def may_split(self) -> bool:
        """Release 0.2 knows one owner for each cluster, and would never find the others."""
        return not self._membership.assignment.upgrading

    def shard_of(self, hello: Hello) -> str:
        shards = self._membership.assignment.shards_of(hello.cluster)
        return shard_for(hello.cluster, shards, hello.stream, hello.role)

    def owner_of(self, name: str) -> Member | None:
        """None too for a shard that has had no owner so far."""
        assignment = self._membership.assignment
        return assignment.owner(name) if name in assignment.owners else None

    def doubts_owner(self, name: str) -> bool:
        owner = self._membership.assignment.owner(name)
        return owner is None or self._health.of_server(owner.server) <= Health.DOUBTED

    def welcome(self, name: str) -> Welcome:
        """The likely heir comes first, so that a node that loses its owner needs only one handshake."""
        heirs = self._membership.assignment.succession(name)
        return Welcome(tuple(member.ingest_address for member in heirs))

    def route(self, connection: Connection) -> None:
        name, assigned = self.shard_of(connection.hello), self._membership.assignment.owners
        if name not in self.shards and self._is_ours(name):
            if name not in assigned and len(self.shards.keys() | assigned) >= MAX_SHARDS:
                connection.refuse("limit", f"this install has {MAX_SHARDS} shards, the limit")
                return
            self._open(name)
            self.wants_briefing.set()
        if name in self.shards:
            self.shards[name].attach(connection)
        else:
            connection.finish(self._directions(name))

    def report(self) -> Report:
        able = self._health.of_store() is Health.UP and self._time.now() is not None
        shards = {name: self._load(name) for name in self.shards}
        return Report(
            msgspec.structs.replace(self._membership.identity, able=able),
            shards,
            grace_us=self._health.grace_us,
        )

    def obey(self) -> None:
        """Call after each heartbeat."""
        assignment, heartbeat_us = self._membership.assignment, self._health.contact.heartbeat_us or 0
        self._released_us = {name: us for name, us in self._released_us.items() if us >= heartbeat_us}
        for name in list(self.shards):
            if not self._is_ours(name) or (name not in assignment.owners and self._load(name).unused):
                self._close(name)
        for name, owner in assignment.owners.items():
            if owner == self._membership.name and name not in self.shards and self._is_ours(name):
                self._open(name)
        self._claims_due.set()

    def release(self, shard: OwnedShard) -> None:
        """Forget the shard's ledger. If it is still ours, it will be claimed and replayed afresh."""
        if self.shards.get(shard.cluster) is shard:
            self._close(shard.cluster)
            self._released_us[shard.cluster] = self._clock.monotonic_us()
            self.wants_briefing.set()

    def close_all(self) -> None:
        for name in list(self.shards):
            self._close(name)
        self.handover.send_all_on(lambda _: ())

    @contextmanager
    def containing_faults(self, shard: OwnedShard) -> Iterator[None]:
        """An error stops only this shard. It stays here, and is claimed and replayed afresh after a pause."""
        try:
            yield
        except Exception as error:
            log.exception("the shard of %s has stopped", shard.cluster, extra=_about(shard))
            shard.fail(f"{type(error).__name__}: {error}", self._clock.monotonic_us())
            self._claims.pop(shard, None)

    def faults(self) -> list[str]:
        """A shard that keeps failing works for a moment after each replay, so a fault stays shown."""
        since_us = self._clock.monotonic_us() - _FAULT_SHOWN_US
        return [
            f"The shard of {name} had a fault, and restarts by itself: {shard.fault.error}"
            for name, shard in sorted(self.shards.items())
            if shard.fault and (shard.stopped or shard.fault.at_us > since_us)
        ]

    def dismiss_if_cut_off(self) -> None:
        if not self.serving:
            for shard in self.shards.values():
                shard.dismiss(Refuse("unavailable", "this server is cut off from the others"))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while await self._claims_due.wait():
                self._claims_due.clear()
                if self._health.own() > Health.DOUBTED:
                    owners = self._membership.assignment.owners
                    for name, shard in self.shards.items():
                        ours = owners.get(name) == self._membership.name and name not in self._released_us
                        if ours and shard not in self._claims:
                            self._claims[shard] = tasks.create_task(self._try_claim(shard))

    def _is_ours(self, name: str) -> bool:
        owner = self._membership.assignment.owner(name)
        return owner is not None and owner.name == self._membership.name

    def _directions(self, name: str) -> Redirect | Refuse:
        owner = self._membership.assignment.owner(name)
        return Redirect(owner.ingest_address) if owner and owner.name != self._membership.name else _NO_OWNER

    def _way_for(self, hello: Hello) -> Redirect | Refuse:
        """It may lead back here."""
        owner = self._membership.assignment.owner(self.shard_of(hello))
        return Redirect(owner.ingest_address) if owner else _NO_OWNER

    def _open(self, name: str) -> None:
        self.shards[name] = OwnedShard(
            name,
            self._catalog,
            self._meta,
            self._segments,
            self._pace,
            self.handover,
            lambda: self._membership.assignment.redial_us,
        )
        self._meters[name] = LoadMeter(self._clock.monotonic_us())
        self._claims_due.set()

    def _close(self, name: str) -> None:
        shard = self.shards.pop(name)
        log.info("giving up the shard of %s", name, extra=_about(shard))
        del self._meters[name]
        if claim := self._claims.pop(shard, None):
            claim.cancel()
        shard.give_up(None)

    def _load(self, name: str) -> ShardLoad:
        shard, now_us = self.shards[name], self._clock.monotonic_us()
        streams = len(shard.senders.by_stream)
        return self._meters[name].load(
            now_us, self._membership.name, shard.epoch, streams, shard.measurements
        )

    async def _try_claim(self, shard: OwnedShard) -> None:
        if shard.stopped:
            await asyncio.sleep(_AFTER_FAULT_S)
        with self.containing_faults(shard):
            await self._claim(shard)

    async def _claim(self, shard: OwnedShard) -> None:
        began_us = self._clock.monotonic_us()
        try:
            async with self._claiming:
                if self._health.own() <= Health.DOUBTED:
                    raise UnavailableError("the assignment may be out of date")
                writer = await LogWriter.claim(self._meta, shard.cluster, self._membership.name)
        except UnavailableError as error:
            log.warning("cannot claim the shard of %s: %s", shard.cluster, error, extra=_about(shard))
            self.release(shard)
            return
        shard.claimed(writer.head.epoch)
        claimed_us = self._clock.monotonic_us()
        while shard.held is None:
            try:
                async with self._replays:
                    shard.hold(writer, await writer.load(self._segments))
            except UnavailableError as error:
                log.warning(
                    "the shard of %s waits for its log: %s", shard.cluster, error, extra=_about(shard)
                )
                await asyncio.sleep(0.5)
        log.info(
            "owning the shard of %s, epoch %d, after %d ms to claim it and %d ms to replay it",
            shard.cluster,
            shard.epoch,
            (claimed_us - began_us) // 1000,
            (self._clock.monotonic_us() - claimed_us) // 1000,
            extra=_about(shard),
        )


def _about(shard: OwnedShard) -> dict[str, object]:
    return {"cluster": shard.cluster, "epoch": shard.epoch}
