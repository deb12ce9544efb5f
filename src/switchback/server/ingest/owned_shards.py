"""Obeying the assignment: opening and closing this process's shards, and leading each line to its own."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from switchback.clock import Clock
from switchback.ledger.seal import LATEST_FORMAT, Format
from switchback.metadata.store import MetaStore
from switchback.segments.store import SegmentStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.scope import WHOLE
from switchback.server.fleet_time.keeper import FleetTime
from switchback.server.ingest.feeds import Line
from switchback.server.ingest.lag import Lag
from switchback.server.ingest.owned_shard import OwnedShard, Stage
from switchback.server.ingest.pace import Pace
from switchback.server.placement import shares
from switchback.server.placement.assignment import MAX_SHARDS
from switchback.server.placement.briefing import Report
from switchback.server.placement.health import Health, HealthMonitor
from switchback.server.placement.heartbeat import ShardLoad
from switchback.server.placement.load import gather_us_for
from switchback.server.placement.membership import Membership
from switchback.timing import BATCH_INTERVAL_US
from switchback.wire.messages import Close, Hello, Refuse, Renew, Send, Welcome

_CLAIMS_AT_ONCE = 64
"""They share one connection to etcd, which must answer all of them within a second."""
_REPLAYS_AT_ONCE = 16
"""Each holds a chapter of its log in memory, and spends most of its time waiting for the next link."""

log = logging.getLogger(__name__)


class _Lobby:
    """Lines whose shard is not here. Either this process or their door has yet to hear of an assignment."""

    def __init__(self) -> None:
        self.lines: dict[Line, None] = {}

    def receive(self, line: Line, message: Send | Renew | Close) -> None:
        if not isinstance(message, Renew):
            line.sender.put(message)

    def detach(self, line: Line) -> None:
        del self.lines[line]

    def fell_silent(self, line: Line) -> None:
        """There is no shard to tell."""


class OwnedShards:
    def __init__(
        self,
        membership: Membership,
        health: HealthMonitor,
        time: FleetTime,
        catalog: Catalog,
        meta: MetaStore,
        segments: SegmentStore,
        clock: Clock,
        server_token: str,
    ) -> None:
        self.server_token = server_token
        self.shards: dict[str, OwnedShard] = {}
        self.wants_briefing = asyncio.Event()
        """Set when it should not have to wait for the next heartbeat."""
        self.name = membership.name
        self.catalog = catalog
        self.meta = meta
        self.segments = segments
        self.clock = clock
        self.pace = Pace(clock)
        self.lag = Lag()
        self.gather_us = 0
        self.claims = asyncio.Semaphore(_CLAIMS_AT_ONCE)
        self.replays = asyncio.Semaphore(_REPLAYS_AT_ONCE)
        self.before_claim: list[Callable[[OwnedShard], Awaitable[None]]] = []
        self._membership = membership
        self._health = health
        self._time = time
        self._lobby = _Lobby()
        self._lives: dict[str, asyncio.Task[None]] = {}
        self._briefed = asyncio.Event()

    @property
    def may_commit(self) -> bool:
        return self._health.own() > Health.DOUBTED and self._time.now() is not None

    @property
    def redial_us(self) -> int:
        return self._membership.assignment.redial_us

    def home_of(self, cluster: str) -> str:
        """The region in which to keep its raw copies. One that is owned elsewhere must not rest on it."""
        assignment = self._membership.assignment
        return assignment.home_of(cluster) if assignment.may_own(self._membership.identity, cluster) else ""

    @property
    def most_format(self) -> Format:
        return self._membership.assignment.most_format or LATEST_FORMAT

    def welcome(self) -> Welcome:
        servers = [server for server in self._membership.servers.values() if server.live]
        regions = tuple(map(self._membership.assignment.region_of, servers))
        addresses = tuple(server.ingest_address for server in servers)
        return Welcome(addresses, BATCH_INTERVAL_US, regions if any(regions) else ())

    def route(self, line: Line) -> None:
        line.host, self._lobby.lines[line] = self._lobby, None
        hello, assignment = line.sender.hello, self._membership.assignment
        if (name := assignment.shard_of(hello)) not in self.shards and self._is_ours(name):
            if name not in assignment.owners and (why := self._why_no_room(hello)):
                return line.reply(last=Refuse("limit", why))
            self._open(name)
            self.wants_briefing.set()
        if name in self.shards and self.shards[name].may_hold(hello):
            self.shards[name].attach(line)

    def report(self) -> Report:
        able = self._health.of_store() is Health.UP and self._time.now() is not None
        shards = {name: self._load(shard) for name, shard in self.shards.items() if self._is_listed(shard)}
        self.gather_us = gather_us_for(shards.values())
        return Report(ready=able, member=replace(self._membership.identity, able=able), shards=shards)

    def obey(self) -> None:
        """Call after each heartbeat."""
        owners = self._membership.assignment.owners
        unnamed = self.catalog.clusters() - owners.keys() if self._membership.assignment.overflows else set()
        for name, shard in list(self.shards.items()):
            if not self._is_ours(name) or (
                not (name in owners or name in unnamed) and self._load(shard).unused
            ):
                self._close(name)
        for name in [*(name for name, owner in owners.items() if owner == self.name), *sorted(unnamed)]:
            if name not in self.shards and self._is_ours(name):
                self._open(name)
        for line in list(self._lobby.lines):
            self.route(line)
        self._briefed.set()
        self._briefed.clear()

    async def confirm(self, shard: str, after_us: int) -> None:
        def is_news() -> bool:
            return (self._health.contact.heartbeat_us or 0) > after_us

        if not is_news():
            self.wants_briefing.set()
        while not (
            is_news()
            and self._health.own() > Health.DOUBTED
            and (owner := self._membership.assignment.assigned_owner(shard))
            and owner.name == self.name
        ):
            await self._briefed.wait()

    def close_all(self) -> None:
        for name in list(self.shards):
            self._close(name)

    def _is_ours(self, name: str) -> bool:
        owner = self._membership.assignment.owner(name)
        return owner is not None and owner.name == self.name

    def _is_listed(self, shard: OwnedShard) -> bool:
        """A heartbeat leaves out the idle shards that the assignment has no room for."""
        assignment = self._membership.assignment
        return not assignment.overflows or shard.name in assignment.owners or bool(shard.senders.by_stream)

    def _why_no_room(self, hello: Hello) -> str | None:
        """For a new cluster. Those of experiments were counted when they were created."""
        if hello.cluster in self.catalog.clusters():
            return None
        assignment, access = self._membership.assignment, self.catalog.access
        credential = access.identify(hello.token)
        listed = {name for name, shard in self.shards.items() if self._is_listed(shard)}
        if len(listed | assignment.owners.keys()) >= MAX_SHARDS:
            return f"this install has {MAX_SHARDS} shards, the limit"
        scopes = (each.scope for each in access.credentials.values() if each.role == "node" and each.lasting)
        share = shares.share_for(hello.cluster, credential.scope, scopes) if credential else WHOLE
        if not shares.has_share_left(share, assignment, listed):
            return f"the clusters of this token have their share of {shares.TEAM_SHARDS} shards"
        return None

    def _open(self, name: str) -> None:
        self.shards[name] = shard = OwnedShard(name, self)
        self._lives[name] = asyncio.create_task(shard.live())

    def _close(self, name: str) -> None:
        shard = self.shards.pop(name)
        log.info("giving up the shard of %s", name, extra={"cluster": name, "epoch": shard.epoch})
        self._lives.pop(name).cancel()
        shard.drop_ledger(Stage.RELEASED)

    def _load(self, shard: OwnedShard) -> ShardLoad:
        streams, held, now = len(shard.senders.by_stream), shard.held, self._time.now()
        load = shard.meter.load(
            self.clock.monotonic_us(), self.name, shard.epoch, streams, shard.measurements
        )
        sealed = held and now and not held.ledger.state.unsealed() and held.plans_due(now.high_us) == []
        return replace(load, sealed=bool(sealed), lags=self.lag.has_lasted)
