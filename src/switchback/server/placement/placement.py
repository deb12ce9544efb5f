"""Which shards this server owns, and where to send a node whose shard it does not.

A server lists a shard in its heartbeat before it claims it, so the others never see it unowned and grab it
back. A shard that no live server lists goes to its heir. To shed one, the owner offers it in its heartbeat,
and the taker claims it like any other. Whoever has the highest epoch owns it; the rest let go.

Every move costs handshakes and a replay, which can make a busy member look unable, and so cause more moves.
So a new shard is kept for a while, and nothing is moved for balance just after a death or during a replay.
"""

import asyncio
import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from switchback.clock import SECOND_US, Clock
from switchback.errors import UnavailableError
from switchback.log.chain import FORMAT, LogWriter
from switchback.metadata.store import MetaStore
from switchback.segments.store import SegmentStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.fleet_time import FleetTime
from switchback.server.ingest.connection import Connection
from switchback.server.ingest.owned_shard import OwnedShard
from switchback.server.placement.balance import heir, offers, succession
from switchback.server.placement.membership import Beat, Holding, Member, Membership
from switchback.server.placement.move_timing import MoveTiming
from switchback.wire.messages import Redirect, Refuse, Welcome

MAX_SHARDS = 4096
"""On one server, for clusters that only a node has named."""
CUT_OFF_AFTER_US = 3 * SECOND_US
_ELECTIONS_US = 5 * SECOND_US
"""The limit instead while other servers answer. A slow election in etcd must not send every node away."""
_BALANCE_EVERY_US = 2 * SECOND_US
_SETTLE_US = 5 * SECOND_US
_REFILL_US = 20 * SECOND_US
"""A server that was down gets no shard for balance until repair has had time to fetch what a replay reads."""
_MUSTER_US = 3 * SECOND_US
"""After a start, the wait for the other servers. Or the first to be ready would take every shard."""
_REPLAYS_AT_ONCE = 4
_BETWEEN_BEATS_S = 0.05
_AFTER_FAULT_S = 5
_FAULT_SHOWN_US = 60 * SECOND_US
_NO_OWNER = Refuse("unavailable", "the cluster's shard is changing owners")

log = logging.getLogger(__name__)


class Placement:
    def __init__(
        self,
        membership: Membership,
        time: FleetTime,
        catalog: Catalog,
        meta: MetaStore,
        segments: SegmentStore,
        clock: Clock,
        can_store: Callable[[], bool],
        wake: Callable[[object], None],
    ) -> None:
        self.shards: dict[str, OwnedShard] = {}
        self._can_store = can_store
        self._wake = wake
        self.retiring = False
        """Set it, and every shard is offered to another member."""
        self._membership = membership
        self._time = time
        self._catalog = catalog
        self._meta = meta
        self._segments = segments
        self._clock = clock
        self._claims: dict[OwnedShard, asyncio.Task[None]] = {}
        self._offers: dict[str, str] = {}
        self._timing = MoveTiming()
        self._replays = asyncio.Semaphore(_REPLAYS_AT_ONCE)
        self._has_news = False
        self._balance_at_us = 0
        self._muster_until_us: int | None = None
        self._wanted_us: dict[str, int] = {}
        self._live_names: set[str] = set()
        self._down_us: dict[str, int] = {}
        """When each server was last seen to be down."""

    @property
    def serving(self) -> bool:
        limit_us = _ELECTIONS_US if len(self._membership.servers) > 1 else CUT_OFF_AFTER_US
        in_touch = self._membership.silent_us() < limit_us and not self._time.alone
        return in_touch and self._time.now() is not None

    def owner_of(self, cluster: str) -> Member | None:
        holders = [m for m in self._membership.members.values() if m.live and cluster in m.beat.shards]
        return max(holders, key=lambda member: member.beat.shards[cluster].epoch, default=None)

    def doubts_owner(self, cluster: str) -> bool:
        owner = self.owner_of(cluster)
        return owner is None or self._membership.doubts(owner.beat)

    def welcome(self, cluster: str) -> Welcome:
        """The likely heir comes first, so that a node that loses its owner needs only one handshake."""
        servers = self._membership.servers
        names = succession(cluster, tuple(servers))
        return Welcome(tuple(servers[name].beat.ingest_address for name in names))

    def route(self, connection: Connection) -> None:
        cluster = connection.hello.cluster
        if cluster not in self.shards and self._falls_to_us(cluster):
            if len(self.shards) >= MAX_SHARDS:
                connection.refuse("limit", f"this server has {MAX_SHARDS} clusters, the limit")
                return
            self._want(cluster)
        if cluster in self.shards:
            self.shards[cluster].attach(connection)
        else:
            connection.finish(self._directions(cluster))

    def release(self, shard: OwnedShard) -> None:
        """Forget the shard's ledger. If it is still ours, it will be claimed and replayed afresh."""
        if self.shards.get(shard.cluster) is shard:
            log.info("giving up the shard of %s", shard.cluster, extra=_about(shard))
            del self.shards[shard.cluster], self._wanted_us[shard.cluster]
            taker = self._offers.pop(shard.cluster, None)
            if claim := self._claims.pop(shard, None):
                claim.cancel()
            shard.give_up(self._directions(shard.cluster, taker))
            self._announce()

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
            f"The shard of {cluster} had a fault, and restarts by itself: {shard.fault.error}"
            for cluster, shard in sorted(self.shards.items())
            if shard.fault and (shard.stopped or shard.fault.at_us > since_us)
        ]

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                listed = list(self.shards.values())
                try:
                    await self._beat()
                except UnavailableError as error:
                    log.warning("no heartbeat: %s", error)
                else:
                    self._reconcile()
                    for shard in listed:
                        if self.shards.get(shard.cluster) is shard and shard not in self._claims:
                            self._claims[shard] = tasks.create_task(self._try_claim(shard))
                await asyncio.sleep(_BETWEEN_BEATS_S)

    def dismiss_if_cut_off(self) -> None:
        if not self.serving:
            for shard in self.shards.values():
                shard.dismiss(Refuse("unavailable", "this server is cut off from the others"))

    async def leave(self) -> None:
        """Tell the others at once, so that they need not wait to find us dead."""
        await self._membership.beat({}, None, able=False, hurry=True, stopped=True)
        for shard in list(self.shards.values()):
            self.release(shard)

    def _able(self) -> bool:
        return self._time.now() is not None and self._can_store() and not self.retiring

    async def _beat(self) -> None:
        shards = {
            cluster: Holding(
                shard.epoch, demand.work_us, demand.streams, demand.catching_up, self._offers.get(cluster)
            )
            for cluster, shard in self.shards.items()
            for demand in [shard.demand]
        }
        hurry, self._has_news = self._has_news, False
        await self._membership.beat(shards, self._time.now(), self._able(), hurry=hurry)

    def _announce(self) -> None:
        """Make the next beat soon. One that is already waiting has the old news."""
        self._has_news = True
        self._membership.carpool.hurry()

    def _heir(self, cluster: str) -> str | None:
        if self._muster_until_us is None or self._clock.monotonic_us() < self._muster_until_us:
            return None
        return heir(cluster, [beat for beat in self._membership.live() if beat.able])

    def _muster(self) -> None:
        if all(member.live and member.beat.able for member in self._membership.servers.values()):
            self._muster_until_us = 0
        elif self._muster_until_us is None and self._time.now():
            self._muster_until_us = self._clock.monotonic_us() + _MUSTER_US
        if self._clock.monotonic_us() < (self._muster_until_us or 0):
            self._announce()

    def _falls_to_us(self, cluster: str) -> bool:
        return self.owner_of(cluster) is None and self._heir(cluster) == self._membership.name

    def _directions(self, cluster: str, taker: str | None = None) -> Redirect | Refuse:
        owner = self._membership.members.get(taker) if taker else None
        if not (owner and owner.live and cluster in owner.beat.shards):
            owner = self.owner_of(cluster)
        name = owner.beat.name if owner else self._heir(cluster)
        if name is None or name == self._membership.name:
            return _NO_OWNER
        return Redirect(self._membership.members[name].beat.ingest_address)

    def _want(self, cluster: str) -> None:
        shard = self.shards[cluster] = OwnedShard(
            cluster, self._catalog, self._meta, self._segments, self._wake
        )
        self._wanted_us[cluster] = self._clock.monotonic_us()
        for member in self._membership.members.values():
            if holding := member.beat.shards.get(cluster):
                shard.demand.inherit(holding.work_us, holding.streams)
        self._announce()

    def _reconcile(self) -> None:
        name = self._membership.name
        live = self._membership.live()
        self._muster()
        listed: set[str] = set()
        for beat in live:
            listed.update(beat.shards)
            if beat.name == name:
                continue
            for cluster, holding in beat.shards.items():
                shard = self.shards.get(cluster)
                if shard is not None and 0 < shard.epoch < holding.epoch:
                    self.release(shard)
                elif shard is None and holding.offered_to == name and self._able():
                    self._want(cluster)
        unlisted = self._catalog.clusters() - listed
        for cluster in sorted(unlisted - self.shards.keys()):
            if self._heir(cluster) == name:
                self._want(cluster)
        self._offer(live, bool(unlisted))

    def _offer(self, live: list[Beat], some_unlisted: bool) -> None:
        name, now_us = self._membership.name, self._clock.monotonic_us()
        before, self._live_names = self._live_names, {beat.name for beat in live}
        if before - self._live_names:
            self._offers, self._balance_at_us = {}, now_us + _SETTLE_US
        self._down_us |= {other: now_us for other, m in self._membership.servers.items() if not m.live}
        pinned = self._timing.pinned(self.shards, now_us)
        able = [beat for beat in live if beat.able and beat.log_format >= FORMAT]
        if not self._able():
            others = [beat for beat in able if beat.name != name]
            settled = [
                cluster
                for cluster, us in self._wanted_us.items()
                if self.retiring or now_us - us >= _SETTLE_US
            ]
            self._offers = {cluster: to for cluster in settled if (to := heir(cluster, others))}
            self._balance_at_us = 0
        elif now_us >= self._balance_at_us:
            # Until every heir has listed its shards, the loads are not yet what they will be.
            in_flux = some_unlisted or any(not (s.held or s.stopped) for s in self.shards.values())
            refilling = {other for other, us in self._down_us.items() if now_us - us < _REFILL_US}
            takers = [beat for beat in able if (beat.worker_of or beat.name) not in refilling]
            planned = {} if in_flux else offers(name, takers)
            self._offers = {cluster: to for cluster, to in planned.items() if cluster not in pinned}
            self._balance_at_us = now_us + _BALANCE_EVERY_US

    async def _try_claim(self, shard: OwnedShard) -> None:
        if shard.stopped:
            await asyncio.sleep(_AFTER_FAULT_S)
        with self.containing_faults(shard):
            await self._claim(shard)

    async def _claim(self, shard: OwnedShard) -> None:
        began_us = self._clock.monotonic_us()
        try:
            writer = await LogWriter.claim(self._meta, shard.cluster, self._membership.name)
        except UnavailableError as error:
            log.warning("cannot claim the shard of %s: %s", shard.cluster, error, extra=_about(shard))
            self.release(shard)
            return
        shard.claimed(writer.head.epoch)
        claimed_us = self._clock.monotonic_us()
        self._announce()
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
