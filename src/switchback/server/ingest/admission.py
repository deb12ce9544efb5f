"""Letting nodes in: credentials, the way to the shard's owner, and closing quiet connections."""

from functools import partial

from switchback.clock import SECOND_US, Clock, Interval
from switchback.server.catalog.catalog import Catalog
from switchback.server.fleet_time import FleetTime
from switchback.server.halting.halts import Halts
from switchback.server.ingest.connection import Connection
from switchback.server.metrics import Meters
from switchback.server.placement.health import HealthMonitor
from switchback.server.placement.placement import Placement
from switchback.server.placement.relay import Opener, Relay
from switchback.wire.messages import PROTOCOL, Hello

MAX_STRANGERS = 10_000
"""Connections that have not shown a credential yet. Past this, the oldest is closed."""
MOST_ENTERING = 1024
"""Callers that have said Hello and are not yet welcomed. The slower the commits, the fewer are accepted."""
_ENTERS_WITHIN_US = 3 * SECOND_US
"""After this a caller is not counted. Its shard is being replayed."""
_STARTS_WITHIN_US = 15 * SECOND_US
"""Until it can serve them, a server leaves callers waiting. After this, it tells them why it cannot."""
HELLO_WITHIN_US = 10 * SECOND_US
QUIET_AFTER_US = 60 * SECOND_US
RECHECK_EVERY_US = 2 * SECOND_US
"""A revoked or expired token is cut off within this time."""


class Admission:
    def __init__(
        self,
        clock: Clock,
        health: HealthMonitor,
        time: FleetTime,
        catalog: Catalog,
        halts: Halts,
        placement: Placement,
        meters: Meters,
        open_relay: Opener | None,
    ) -> None:
        self.clock = clock
        self.behind_us = health.behind_us
        self._time = time
        self._catalog = catalog
        self._halts = halts
        self._placement = placement
        self._meters = meters
        self._open_relay = open_relay
        self._relays: dict[Connection, Relay] = {}
        self._strangers: dict[Connection, None] = {}
        self._admitted: dict[tuple[str, str], dict[Connection, None]] = {}
        """By token and cluster."""
        self._entering: dict[Connection, int] = {}
        self._started_us = self._checked_us = self._oldest_heard_us = clock.monotonic_us()

    def now(self) -> Interval | None:
        return self._time.now()

    def halted(self, hello: Hello) -> tuple[str, ...]:
        return self._halts.news_for(hello.token, hello.cluster)

    def has_room(self) -> bool:
        now_us = self.clock.monotonic_us()
        if now_us - self._started_us < _STARTS_WITHIN_US and not (
            self._placement.ready and self._catalog.revision
        ):
            return False
        if len(self._entering) >= MOST_ENTERING:
            self._entering = {
                each: since_us
                for each, since_us in self._entering.items()
                if now_us - since_us < _ENTERS_WITHIN_US and not (each.host and each.sender.welcomed)
            }
        return len(self._entering) < MOST_ENTERING

    def opened(self, connection: Connection) -> None:
        self._strangers[connection] = None
        if len(self._strangers) > MAX_STRANGERS:
            next(iter(self._strangers)).abort()

    def closed(self, connection: Connection) -> None:
        self._entering.pop(connection, None)
        if connection in self._strangers:
            del self._strangers[connection]
        else:
            key = connection.hello.token, connection.hello.cluster
            del self._admitted[key][connection]
            if not self._admitted[key]:
                del self._admitted[key]
        if connection.refusal:
            self._meters.refusals.labels(connection.refusal.code).inc()
        if relay := self._relays.pop(connection, None):
            relay.cancel()

    def greet(self, connection: Connection, hello: Hello) -> None:
        if hello.protocol != PROTOCOL:
            connection.refuse("protocol", f"this server speaks protocol {PROTOCOL}, not {hello.protocol}")
        elif not (self._placement.serving and self._catalog.revision):
            connection.refuse("unavailable", "this server is starting, or is cut off from the others")
        elif not self._catalog.restoration.done:
            connection.refuse("unavailable", "this install is waiting for `switchback restore` to finish")
        elif self._admit(connection):
            del self._strangers[connection]
            self._entering[connection] = connection.heard_us
            self._admitted.setdefault((hello.token, hello.cluster), {})[connection] = None
            if self._open_relay and (owner := self._relay_address(hello)):
                doubted = partial(self._placement.doubts_owner, self._placement.shard_of(hello))
                self._relays[connection] = Relay(connection, owner, self._open_relay, doubted)
                connection.divert(self._relays[connection])
            else:
                self._placement.route(connection)

    def sweep(self) -> None:
        now_us = self.clock.monotonic_us()
        for connection in [c for c in self._strangers if now_us - c.heard_us > HELLO_WITHIN_US]:
            connection.abort()
        if now_us - self._oldest_heard_us > QUIET_AFTER_US:
            self._oldest_heard_us = now_us
            for connection in [c for alike in self._admitted.values() for c in alike]:
                if now_us - connection.heard_us > QUIET_AFTER_US:
                    connection.abort()
                else:
                    self._oldest_heard_us = min(self._oldest_heard_us, connection.heard_us)
        for connection, relay in list(self._relays.items()):
            if not self._placement.serving:
                relay.end()
            elif relay.address != self._relay_address(connection.hello):
                self._reroute(connection, relay)
        if now_us - self._checked_us >= RECHECK_EVERY_US:
            self._checked_us = now_us
            self._recheck()

    def _recheck(self) -> None:
        for (token, cluster), alike in list(self._admitted.items()):
            if not self._catalog.access.admit(token, cluster):
                for connection in list(alike):
                    self._admit(connection)

    def _reroute(self, connection: Connection, relay: Relay) -> None:
        if (unsent := relay.unsent()) is None:
            relay.end()
            return
        self._relays.pop(connection).cancel()
        connection.divert(None)
        self._placement.route(connection)
        connection.read_on(True)
        connection.replay(unsent)

    def _relay_address(self, hello: Hello) -> str | None:
        """The owner's, if that is another process, and a Redirect to it would probably be in vain."""
        name = self._placement.shard_of(hello)
        owner = None if name in self._placement.shards else self._placement.owner_of(name)
        if owner and (hello.unreachable == owner.ingest_address or self._placement.doubts_owner(name)):
            return owner.ingest_address
        return None

    def _admit(self, connection: Connection) -> bool:
        hello = connection.hello
        admitted = self._catalog.access.admit(hello.token, hello.cluster)
        if not admitted:
            self._catalog.access.note_denied(hello)
            connection.refuse("denied", f"the token is not a node credential for cluster {hello.cluster}")
        return admitted
