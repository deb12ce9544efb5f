"""A door: it lets nodes in, and keeps each attached to the present owner of its shard.

A node stays connected whatever happens to that owner, so a move, a split or a stall costs no handshake. It is
turned away only if another server's door would probably do better: when this server is cut off, or cannot
reach an owner that works. A door that can serve nobody shuts its port, since a refusal costs a handshake too.
"""

import asyncio
import math
from collections import Counter, deque
from collections.abc import AsyncIterator, Callable
from itertools import takewhile
from typing import Protocol

from switchback.api.status import JUMP_US
from switchback.clock import SECOND_US, Clock, Interval, TimeBounds
from switchback.server.catalog.credentials import Access
from switchback.server.door.connection import LACKS_TIME, Connection
from switchback.server.door.feed import FEED_LEAD_US, Dial, Feed
from switchback.server.feed_messages import Introduce
from switchback.server.fleet_time.checks import APART_US
from switchback.server.fleet_time.gaps import GapWatch
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.briefing import MOST_WITNESSES, Admissions, Briefing, Report
from switchback.server.placement.health import HUNG_AFTER_US, Health, HealthMonitor
from switchback.server.placement.heartbeat import Member
from switchback.server.ticks import LARGE_DOOR, until_tick_us
from switchback.timing import BATCH_INTERVAL_US, COMMIT_TICK_US, SLOT_US
from switchback.wire.calling import tag_of
from switchback.wire.messages import PROTOCOL, Hello

MAX_STRANGERS = 10_000
"""Connections that have not shown a credential yet. Past this, the oldest is closed."""
HELLO_WITHIN_US = 10 * SECOND_US
QUIET_AFTER_US = 60 * SECOND_US
RECHECK_EVERY_US = 2 * SECOND_US
"""A token whose grace has run out is cut off within this time."""
UNREACHABLE_AFTER_US = HUNG_AFTER_US + 5 * SECOND_US
"""An owner that is silent for this long, and has not been replaced, is silent only to this door."""
CUT_OFF_AFTER_US = 2 * SECOND_US
"""An owner that has not answered for this long learns from the assignment that its nodes are waiting."""
_KEPT_OUT_US = 5 * SECOND_US
"""How long a door goes on saying so. A node that it sends on twice in this time has found no better door."""
_KEPT_OUT_REDIALS = 8
"""That time grows with a large fleet's time between calls. Only some of a node's calls come to this door."""
ROUND_US = COMMIT_TICK_US // 2
"""The longest that a node which has been in no hurry waits to be read. Each round ends with a sweep."""
_MOST_LEAD_US = 3 * SLOT_US
"""A door that needs longer for a round is overloaded or was paused, and gains nothing by beginning sooner."""
_SWEEP_US = ROUND_US // 2
"""Between rounds, while an owner or the server itself is silent."""
_LEAST_SCATTER_US, _SCATTER_EACH_US = 400_000, 5_000


class Port(Protocol):
    """Each may be called at any time, and again."""

    def is_crowded(self) -> bool:
        """Whether callers have been waiting to be let in."""

    def waiting_tags(self) -> tuple[int, ...] | None:
        """Of the callers' clusters. None if they are not all known."""

    def turned_away(self) -> set[int]:
        """The tags of the callers that it has had no room for, since it was last asked."""

    def read_round(self) -> bool:
        """Read some of the nodes that have been left for it. Return whether there are more."""

    def open(self) -> None: ...

    def close(self) -> None: ...


class Door:
    def __init__(self, introduction: Introduce, dial: Dial, clock: Clock, copies_needed: int) -> None:
        self.clock = clock
        self.scatter_us = 0
        self.has_answered_ping = False
        self._introduction = introduction
        self._dial = dial
        self._health = HealthMonitor(clock, copies_needed)
        self._time: TimeBounds | None = None
        self._gaps = GapWatch(clock)
        self._assignment = Assignment()
        self._admissions = Admissions()
        # Without fleet time a token's grace cannot be judged, and its node must still hear of a halt.
        self._access = Access(lambda: self.now() or Interval(0, 0))
        self._strangers: dict[Connection, None] = {}
        self._admitted: dict[tuple[str, str], dict[Connection, None]] = {}
        """By token and cluster."""
        self._early: dict[Connection, None] = {}
        """Those that are admitted, and wait for the server to know fleet time."""
        self._unchecked: dict[Connection, int] = {}
        """Nodes that have no time, or a later one, and when each came. This machine may just have been
        paused, so they get its time only once a second server has checked that."""
        self._send_report: Callable[[Report], None] = lambda _: None
        self._witnesses: dict[str, tuple[int, int]] = {}
        self._feeds: dict[str, tuple[Feed, asyncio.Task[None]]] = {}
        """By address."""
        self._kept_out_us: dict[int, int] = {}
        """By a cluster's tag: when one of its nodes last found no room here, or no way to its owner."""
        self._sent_on_us: dict[str, int] = {}
        """By stream: when it was last refused for that."""
        self._redial_us = 0
        """The longest that nodes have been told. One that is kept out hears of no shorter time."""
        self._tasks = asyncio.TaskGroup()
        self._refusals: Counter[str] = Counter()
        self._cut_off = True
        self._checked_us = self._oldest_heard_us = self._due_us = self._looked_us = clock.monotonic_us()
        self._stalled_us = self._due_us - _SWEEP_US
        """When a sweep last came late."""
        self._doubted_us = self._time_checked_us = 0
        """When a stall was last noticed, and since when a second server has agreed with the time."""

    @property
    def serving(self) -> bool:
        return self._admissions.current and not self._cut_off

    @property
    def _connections(self) -> int:
        return sum(map(len, self._admitted.values()))

    @property
    def _is_behind(self) -> bool:
        """Then the silence of others may only be what this door has not read yet."""
        now_us = self.clock.monotonic_us()
        return now_us - self._due_us > _SWEEP_US or now_us - self._stalled_us < _SWEEP_US // 2

    def connection(self) -> Connection:
        """The protocol factory for the nodes' port."""
        return Connection(self)

    async def work(
        self, port: Port, briefings: AsyncIterator[Briefing], report: Callable[[Report], None]
    ) -> None:
        """Run until the briefings end."""
        self._send_report = report
        async with self._tasks:
            sweeping = self._tasks.create_task(self._make_rounds(port))
            report(Report())
            async for briefing in briefings:
                self._follow(briefing)
                self._follow_health(port, may_be_stale=True)
                self._kept_out_us |= dict.fromkeys(port.turned_away(), self.clock.monotonic_us())
                report(self._report())
            for task in sweeping, *(task for _, task in self._feeds.values()):
                task.cancel()

    async def _make_rounds(self, port: Port) -> None:
        """Each begins just after nodes have spoken, so soon that the longest of late would meet the tick."""
        took_us = deque([0], BATCH_INTERVAL_US // ROUND_US)
        while True:
            lead_us = min(math.ceil((max(took_us) + FEED_LEAD_US) / SLOT_US) * SLOT_US, _MOST_LEAD_US)
            is_calm = self._health.own() is Health.UP and not any(
                f.silent_us for f, _ in self._feeds.values()
            )
            wait_us = until_tick_us(self.now(), ROUND_US if is_calm else _SWEEP_US, lead_us)
            round_us = self.clock.monotonic_us() + wait_us
            if wait_us > _SWEEP_US:  # Or a longer leap of the clock could pass for the wait.
                await self._sleep_until(round_us - wait_us // 2)
            await self._sleep_until(round_us)
            self.has_answered_ping = False
            await self._read_and_feed(port)
            if self.has_answered_ping:
                await asyncio.sleep((self._due_us + SLOT_US - self.clock.monotonic_us()) / SECOND_US)
                await self._read_and_feed(port)
            took_us.append(self.clock.monotonic_us() - self._due_us)
            self._follow_health(port)
            self._sweep()
            if port.is_crowded():
                tags = port.waiting_tags()
                for feed, _ in self._feeds.values():
                    feed.tell_of_crowd(tags)

    async def _sleep_until(self, due_us: int) -> None:
        self._note_if_late()
        self._due_us = due_us
        await asyncio.sleep((due_us - self.clock.monotonic_us()) / SECOND_US)
        self._note_if_late()

    def _note_if_late(self) -> None:
        self._look_at_clock()
        if self._looked_us - self._due_us > _SWEEP_US:
            self._stalled_us = self._looked_us

    def _look_at_clock(self) -> None:
        """A leap would lie between two looks. A door that is late, but has looked all along, is only busy."""
        last_us, self._looked_us = self._looked_us, self.clock.monotonic_us()
        if self._looked_us - max(last_us, self._due_us) > _SWEEP_US:
            self._doubted_us = self._looked_us

    async def _read_and_feed(self, port: Port) -> None:
        while port.read_round():
            await asyncio.sleep(0)
        for feed, _ in self._feeds.values():
            feed.end_round()

    def _report(self) -> Report:
        since_us = self.clock.monotonic_us() - _KEPT_OUT_US - _KEPT_OUT_REDIALS * self._redial_us
        feeds = (feed for feed, _ in self._feeds.values())
        self._kept_out_us = {tag: us for tag, us in self._kept_out_us.items() if us > since_us}
        self._sent_on_us = {stream: us for stream, us in self._sent_on_us.items() if us > since_us}
        return Report(
            ready=self.serving and self.now() is not None,
            connections=self._connections,
            refusals=dict(self._refusals),
            denials=self._access.denials(),
            witnesses=dict(self._witnesses),
            wants_time_check=bool(self._unchecked),
            kept_out=tuple(self._kept_out_us),
            cannot_call=tuple({feed.server: 0 for feed in feeds if feed.silent_us >= UNREACHABLE_AFTER_US}),
        )

    def now(self) -> Interval | None:
        self._look_at_clock()
        return self._gaps.time_by(self._time)

    def halted(self, hello: Hello) -> tuple[str, ...]:
        names = self._admissions.halted_in(hello.cluster)
        return names if names and self._access.admit(hello.token, hello.cluster) else ()

    def opened(self, connection: Connection) -> None:
        self._strangers[connection] = None
        if len(self._strangers) > MAX_STRANGERS:
            next(iter(self._strangers)).abort()

    def closed(self, connection: Connection) -> None:
        if connection in self._strangers:
            del self._strangers[connection]
        else:
            key = connection.hello.token, connection.hello.cluster
            del self._admitted[key][connection]
            self._early.pop(connection, None)
            self._unchecked.pop(connection, None)
            if not self._admitted[key]:
                del self._admitted[key]
        if connection.refusal:
            self._refusals[connection.refusal.code] += 1

    def greet(self, connection: Connection) -> None:
        hello = connection.hello
        if hello.protocol != PROTOCOL:
            connection.refuse("protocol", f"this server speaks protocol {PROTOCOL}, not {hello.protocol}")
        elif not self.serving:
            connection.refuse("unavailable", "this server is starting, or is cut off from the others")
        elif not self._admissions.restored:
            connection.refuse("unavailable", "this install is waiting for `switchback restore` or `init`")
        elif not self._access.admit(hello.token, hello.cluster):
            self._deny(connection)
        else:
            del self._strangers[connection]
            self._admitted.setdefault((hello.token, hello.cluster), {})[connection] = None
            connection.tell_of_halts(self._admissions.halted_in(hello.cluster))
            if (now := self.now()) is None:
                self._early[connection] = None
            if hello.fleet_us is not None and (now is None or hello.fleet_us > now.high_us + APART_US):
                self.witness(connection, hello.fleet_us, self.clock.monotonic_us() - connection.opened_us)
            elif now and hello.fleet_us is None:
                self.await_time_check(connection)
            if now:
                self._begin(connection, now)

    def witness(self, connection: Connection, fleet_us: int, delay_us: int = 0) -> None:
        """Its node takes that for the time, and this door has none, or an earlier one."""
        now, stream = self.now(), connection.hello.stream
        if (
            now
            and (missed_us := self._gaps.may_have_missed_us())
            and fleet_us < now.low_us + missed_us - APART_US
        ):
            return connection.refuse("unavailable", "this server may have been paused since that was sent")
        is_heard = stream in self._witnesses or len(self._witnesses) < MOST_WITNESSES
        if is_heard:
            self._witnesses[stream] = fleet_us - self.clock.monotonic_us(), delay_us
        if now and fleet_us > now.high_us + JUMP_US:
            self._hold_pongs(connection, has_news=is_heard)
        elif now:
            self.await_time_check(connection)

    def may_have_leapt(self) -> bool:
        """A leap of this machine's clocks looks like a stall. Only a second server can tell which it was."""
        self._look_at_clock()
        return self._time_checked_us < self._doubted_us

    def await_time_check(self, connection: Connection) -> None:
        if len(self._assignment.servers) > 1 and not connection.holds_pongs:
            self._hold_pongs(connection)

    def _hold_pongs(self, connection: Connection, has_news: bool = False) -> None:
        self._unchecked.pop(connection, None)
        connection.holds_pongs, self._unchecked[connection] = True, self.clock.monotonic_us()
        if has_news or len(self._unchecked) == 1:
            self._send_report(self._report())

    def _give_time(self, came_by_us: int) -> None:
        for connection in list(takewhile(lambda each: self._unchecked[each] <= came_by_us, self._unchecked)):
            del self._unchecked[connection]
            connection.release_pongs()

    def _begin(self, connection: Connection, now: Interval) -> None:
        connection.begin(now)
        if connection.open:
            self._route(connection)

    def _follow(self, briefing: Briefing) -> None:
        self._health.follow(briefing.contact)
        self._time, self._time_checked_us = briefing.time, briefing.time_checked_us
        self._give_time(briefing.time_checked_us)
        if briefing.admissions:
            self._follow_admissions(briefing.admissions)
        if briefing.assignment:
            last, self._assignment = self._assignment, briefing.assignment
            self._redial_us = max(self._redial_us, self._assignment.redial_us)
            for (_, cluster), alike in self._admitted.items():
                if last.owners_of(cluster) != self._assignment.owners_of(cluster):
                    for connection in alike:
                        if connection not in self._early:
                            self._route(connection)
        if now := self.now():
            early, self._early = self._early, {}
            if not self._unchecked:
                self._witnesses = {}
            for connection in early:
                self._begin(connection, now)

    def _follow_admissions(self, admissions: Admissions) -> None:
        last, self._admissions = self._admissions, admissions
        self._access.load(admissions.credentials)
        if admissions.halted != last.halted:
            for (_, cluster), alike in list(self._admitted.items()):
                if (names := admissions.halted_in(cluster)) != last.halted_in(cluster):
                    for connection in list(alike):
                        connection.tell_of_halts(names)
        self._recheck()

    def _follow_health(self, port: Port, may_be_stale: bool = False) -> None:
        """A briefing that has just been read may have newer ones behind it, so its age proves nothing."""
        behind = self._is_behind
        sure = self._cut_off or self._health.contact.cut_off or not (behind or may_be_stale)
        self._cut_off = self._health.is_cut_off() and sure
        if self.serving or self._admissions.halted:
            port.open()
        else:
            port.close()
        if not self.serving:
            for connection in self._all_admitted():
                connection.refuse("unavailable", "this server is cut off from the others")
        is_large = self._connections >= LARGE_DOOR
        for address, (feed, task) in list(self._feeds.items()):
            feed.pace(is_large=is_large)
            apart = feed.server in self._health.contact.apart
            lost = feed.silent_us >= (_SWEEP_US if apart else UNREACHABLE_AFTER_US)
            cut_off_after_us = UNREACHABLE_AFTER_US // 2 if behind else CUT_OFF_AFTER_US
            if feed.silent_us >= cut_off_after_us:
                for cluster in {
                    each.hello.cluster for each in feed.numbers if each.owed_us >= cut_off_after_us
                }:
                    self._kept_out_us[tag_of(cluster)] = self.clock.monotonic_us()
            if lost and (not behind or feed.silent_us >= 2 * UNREACHABLE_AFTER_US):
                for connection in list(feed.numbers):
                    self._send_on(connection)
            if feed.numbers:
                feed.probe_if_quiet()
            elif feed.silent_us >= CUT_OFF_AFTER_US and self._is_owners(address):
                feed.call_again()  # Until it answers, so that no shard goes back to it before.
            elif feed.may_close:
                del self._feeds[address]
                task.cancel()

    def _send_on(self, connection: Connection) -> None:
        hello, now_us = connection.hello, self.clock.monotonic_us()
        if hello.stream in self._sent_on_us:
            self._kept_out_us[tag_of(hello.cluster)] = now_us
        self._sent_on_us[hello.stream] = now_us
        connection.refuse("unavailable", "this server cannot reach the shard's owner")

    def _is_owners(self, address: str) -> bool:
        return any(member.ingest_address == address for member in self._assignment.members.values())

    def _route(self, connection: Connection) -> None:
        owner = self._assignment.owner(self._assignment.shard_of(connection.hello))
        connection.use(self._feed_to(owner) if owner else None)

    def _feed_to(self, owner: Member) -> Feed:
        if (address := owner.ingest_address) not in self._feeds:
            feed = Feed(address, owner.server, self._dial, self._introduction, self.clock)
            self._feeds[address] = feed, self._tasks.create_task(feed.run())
        return self._feeds[address][0]

    def _sweep(self) -> None:
        now_us = self.clock.monotonic_us()
        if self.now() is None:  # Each then calls again, and says what time it has.
            for connection in self._all_admitted():
                if connection not in self._early:
                    connection.refuse("unavailable", LACKS_TIME)
        self.scatter_us = max(_LEAST_SCATTER_US, self._connections * _SCATTER_EACH_US)
        for connection in [c for c in self._strangers if now_us - c.heard_us > HELLO_WITHIN_US]:
            connection.abort()
        if now_us - self._oldest_heard_us > QUIET_AFTER_US:
            self._oldest_heard_us = now_us
            for connection in self._all_admitted():
                if now_us - connection.heard_us > QUIET_AFTER_US:
                    connection.fell_silent = True
                    connection.abort()
                else:
                    self._oldest_heard_us = min(self._oldest_heard_us, connection.heard_us)
        if now_us - self._checked_us >= RECHECK_EVERY_US:
            self._checked_us = now_us
            if not all(map(self._access.identify, {token for token, _ in self._admitted})):
                self._recheck()  # All else that could end a node's right comes with a briefing.

    def _recheck(self) -> None:
        for (token, cluster), alike in list(self._admitted.items()):
            if not self._access.admit(token, cluster):
                for connection in list(alike):
                    self._deny(connection)

    def _deny(self, connection: Connection) -> None:
        hello = connection.hello
        self._access.note_denied(hello)
        connection.refuse("denied", f"the token is not a node credential for cluster {hello.cluster}")

    def _all_admitted(self) -> list[Connection]:
        return [connection for alike in self._admitted.values() for connection in alike]
