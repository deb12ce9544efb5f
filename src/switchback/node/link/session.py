"""One stream's conversation with its shard's owner: fleet time, grants, batches and their answers.

Everything that is due is done in `step`, which runs after every event and then sets one timer. Silence is
judged in two steps: an overdue answer draws a Ping, and a server that is silent to that too is left. A
stall of our own looks the same, so the verdict waits for one more look at the socket. Meanwhile the next
server is called, and batches follow the Hello there at once, so that one commit answers both.

A server that has lately been slow is given longer. It is probably overloaded, and Pings and handshakes from
thousands of impatient nodes would keep it so.
"""

import asyncio
import hashlib
import logging
from collections import deque
from collections.abc import Collection
from enum import Enum, auto
from random import Random
from typing import Protocol

from msgspec.structs import replace

from switchback.clock import SECOND_US, Clock, Fix, Interval
from switchback.errors import FormatError
from switchback.node.dating import FixKeeper
from switchback.node.link.dialer import Connection, Dialer
from switchback.node.spool.backlog import Entry
from switchback.node.spool.spool import Spool
from switchback.node.stamper import FOREVER_US, to_next_edge_us
from switchback.wire import messages as wire
from switchback.wire.frames import FROM_SERVER, FrameReader, encode_frame
from switchback.wire.limits import MAX_EXPERIMENTS
from switchback.wire.packing import smaller_copy
from switchback.wire.rounding import Rounding

QUICK_PINGS = 4
PING_INTERVAL_US = 6 * SECOND_US
PING_EARLY_US = 1_500_000
"""A Ping that is due this soon follows an Ack. A busy server reads its sockets most often just then."""
CHECK_INTERVAL_US = 20_000
"""Between Pings that batches wait for. A server takes a hundred a second."""
WIDE_ERROR_US = 20_000
MAX_RENEW_INTERVAL_US = 45 * SECOND_US
OVERDUE_US = 700_000
SILENCE_US = 1_700_000
"""Since an answer became owed. The other servers take one that is silent this long for dead."""
PONG_US = SECOND_US
"""The least that a Ping is given."""
CALL_AHEAD_US = 700_000
"""Before giving up on a server."""
FIRST_SILENCE_US = 4 * SECOND_US
"""A server that has just shaken hands is alive, but may have thousands more to shake."""
LAST_LOOK_US = 100_000
UPLOAD_US_PER_BYTE = 8
"""A Ping queues behind a batch. Allow for a link as slow as a megabit a second."""
STUCK_US = 10 * SECOND_US
"""A server that answers Pings and nothing else for this long is left too."""
SLOW_US = 600_000
MOST_SLACK_US = 8 * SECOND_US
"""An Ack that took longer than `SLOW_US` stretches the limits above, by thrice the excess and for a while."""
FIRST_CREDIT_BYTES = 32 << 10
REFUSED_PAUSE_S = 2.0
GRANT_OVERDUE_US = 2 * SECOND_US

_log = logging.getLogger("switchback")


class Sender(Enum):
    OWNER = auto()
    """The stream's own process."""
    ADOPTER = auto()
    """It knows that the stream has ended, and closes it."""
    COURIER = auto()
    """The stream may be alive elsewhere. It passes on batches up to the first that it lacks, and leaves."""


class Listener(Protocol):
    def on_fix(self, fix: Fix) -> None: ...

    def on_grant(self, grant: wire.Grant) -> None: ...

    def on_ack(self, next_seq: int) -> None: ...


class Link:
    def __init__(
        self,
        *,
        cluster: str,
        token: str,
        born_us: int,
        spool: Spool,
        dialer: Dialer,
        listener: Listener,
        clock: Clock,
        random: Random,
        sender: Sender = Sender.OWNER,
    ) -> None:
        self.cluster = cluster
        self.token = token
        self.born_us = born_us
        self.spool = spool
        self.dialer = dialer
        self.listener = listener
        self.clock = clock
        self.random = random
        self.sender = sender
        self.fix_keeper = FixKeeper()
        self.same_clock = True
        """Whether the batches were dated on this monotonic clock, so that a round trip can check them."""
        self.wary = False
        """A server has refused since the last round trip, perhaps because a batch missed its deadline."""
        self.checked_seq = 0
        """Batches before this one were cut before the round trip of the present fix began."""
        self.grant: wire.Grant | None = None
        self.introduced = False
        """Whether a server may have heard of this stream."""
        self.acked_seq: int | None = None
        """What the last Ack said comes next. None if a server has refused a message since."""
        self._granted_us = 0
        self._session: _Session | None = None
        self._warned = ""

    @property
    def fix(self) -> Fix | None:
        return self.fix_keeper.fix

    @fix.setter
    def fix(self, fix: Fix) -> None:
        self.fix_keeper.fix = fix
        self.spool.see_fix(fix)

    @property
    def connected(self) -> bool:
        session = self._session
        return session is not None and session.acked

    @property
    def caught_up(self) -> bool:
        session = self._session
        return session is not None and session.acked and session.next_seq == self.spool.progress.next_seq

    def poke(self) -> None:
        """Send what has been cut."""
        if self._session:
            self._session.step()

    def take_grant(self, grant: wire.Grant) -> None:
        """A halt is final, so one that any server has told of outlasts every later grant."""
        held = self.grant.experiments if self.grant else ()
        self.grant = _with_halts(grant, {experiment.name for experiment in held if experiment.halted})
        self.spool.grants, self._granted_us = self.grant.experiments, self.clock.monotonic_us()
        self.listener.on_grant(self.grant)

    def take_halts(self, names: Collection[str]) -> None:
        """The listener hears of them as a grant, whose leases end when the last one's did."""
        if self.grant and (halted := _with_halts(self.grant, names)) != self.grant:
            age_us = self.clock.monotonic_us() - self._granted_us
            aged = (replace(one, lease_us=max(0, one.lease_us - age_us)) for one in halted.experiments)
            self.take_grant(replace(halted, experiments=tuple(aged)))

    async def run(self) -> None:
        """Return once the spool has ended and its Close is committed, or a courier can do no more."""
        try:
            while True:
                connection = await self.dialer.connect()
                self.introduced = True
                self._session = _Session(self, connection)
                try:
                    last = await self._session.run()
                except (OSError, FormatError) as error:
                    self.dialer.problem = f"the connection failed: {error}"
                    continue
                finally:
                    self._session = None
                if isinstance(last, wire.Closed):
                    return
                if isinstance(last, wire.Redirect):
                    self.dialer.redirected(last.address)
                elif last.code != "forked":
                    await self._refused(last)
                elif self.sender is Sender.COURIER:
                    while entry := self.spool.backlog.first():
                        self.spool.discard(entry)
                    return
                else:
                    self._restart()
        finally:
            self.dialer.hang_up()

    def _restart(self) -> None:
        # Clones share the state of every random source, so the clocks go into the new id too.
        old, now_us = self.spool.origin, self.clock.monotonic_us()
        seed = f"{old.stream} {self.random.getrandbits(128)} {now_us} {self.clock.wall_us()}"
        stream = hashlib.sha256(seed.encode()).hexdigest()[:32]
        _log.warning(
            "A clone of node %r has continued stream %s. What has no answer is dropped, and this is now %s.",
            old.node,
            old.stream,
            stream,
        )
        self.spool.restart(stream, now_us if self.same_clock else old.born_us)
        if self.same_clock:
            self.born_us = self.spool.origin.born_us
        self.acked_seq, self.checked_seq = None, 0

    async def _refused(self, refusal: wire.Refuse) -> None:
        self.take_halts(refusal.halted)
        self.dialer.problem = f"refused ({refusal.code}): {refusal.message!r}"
        self.dialer.turn_away()
        self.wary = True
        if refusal.code == "unavailable":
            return
        self.acked_seq = None
        if self._warned != self.dialer.problem:
            self._warned = self.dialer.problem
            _log.warning("Node %r of %s was %s", self.spool.origin.node, self.cluster, self._warned)
        if refusal.code != "bad_batch":
            await asyncio.sleep(REFUSED_PAUSE_S * self.random.uniform(0.5, 1.5))
        elif refusal.seq is not None and (entry := self.spool.backlog.entries.get(refusal.seq)):
            self.spool.discard(entry)


class _Session:
    """One connection."""

    def __init__(self, link: Link, connection: Connection) -> None:
        self.next_seq: int | None = None
        """The next batch to send, once that is known."""
        self.acked = False
        self._link = link
        self._connection = connection
        self._outgoing: list[wire.Message] = []
        self._timer: asyncio.TimerHandle | None = None
        self._rounding: Rounding | None = None
        """From this connection's own grants, since another server may not read format 2."""
        self._gap = self._closing = self._last_look = self._spoken = False
        self._credit_bytes = FIRST_CREDIT_BYTES
        self._flying_bytes = self._slack_us = 0
        known = link.fix and link.fix.then.high_us - link.fix.then.low_us <= WIDE_ERROR_US
        self._pongs = QUICK_PINGS - 1 if known else 0
        if link.acked_seq is not None:
            self._start_from(link.acked_seq)
        self._flying: deque[tuple[int, int]] = deque()
        self._pinged_us = 0
        self._last_ping = -1, 0
        """When it was sent, and the number of the next batch then."""
        now_us = link.clock.monotonic_us()
        self._heard_us = now_us
        self._waiting_us: int | None = now_us
        """Since when an answer to Hello, Send or Close has been owed, with none coming."""
        self._give_up_us = self._call_ahead_us = self._renew_us = FOREVER_US
        self._ping_us = now_us
        origin = link.spool.origin
        self._outgoing.append(
            wire.Hello(
                wire.PROTOCOL,
                link.token,
                link.cluster,
                origin.stream,
                origin.node,
                origin.role,
                max(0, now_us - link.born_us),
                link.spool.unanswered_seq,
                link.dialer.unreachable,
                link.sender is Sender.COURIER,
            )
        )

    async def run(self) -> wire.Closed | wire.Redirect | wire.Refuse:
        frames = FrameReader(FROM_SERVER)
        try:
            self.step()
            while data := await self._connection.read():
                now_us = self._heard_us = self._link.clock.monotonic_us()
                self._give_up_us = self._call_ahead_us = FOREVER_US
                self._last_look, self._spoken = False, True
                if self.acked:
                    self._link.dialer.hang_up()
                for message in frames.feed(data):
                    match message:
                        case wire.Ack() if self._is_forked(message):
                            return wire.Refuse("forked", "the server has a batch that was not cut here")
                        case wire.Ack():
                            self._on_ack(message, now_us)
                        case wire.Pong():
                            self._on_pong(message, now_us)
                        case wire.Grant():
                            self._on_grant(message, now_us)
                        case wire.Welcome():
                            self._link.dialer.welcomed(message.servers)
                        case wire.Closed() if not self._closing:
                            raise FormatError("the server closed a stream that has not ended")
                        case _:
                            return message
                self.step()
                if self._link.sender is Sender.COURIER and self._passed_on:
                    return wire.Closed()
            raise ConnectionError("the server hung up, or fell silent")
        finally:
            if self._timer:
                self._timer.cancel()
            self._connection.abort()

    def _is_forked(self, ack: wire.Ack) -> bool:
        """Only the stream's own process knows of every batch that it has cut."""
        link = self._link
        ahead = ack.next_seq > link.spool.progress.next_seq
        return (ahead and link.sender is Sender.OWNER) or link.spool.contradicts(ack)

    @property
    def _passed_on(self) -> bool:
        return self.acked and not self._flying and (self._gap or not self._link.spool.backlog.entries)

    def _on_ack(self, ack: wire.Ack, now_us: int) -> None:
        self._link.spool.answer(ack)
        self._credit_bytes = ack.credit_bytes
        while self._flying and self._flying[0][0] < ack.next_seq:
            self._flying_bytes -= self._flying.popleft()[1]
        if self._waiting_us is not None:
            earned_us = min(3 * (now_us - self._waiting_us - SLOW_US), MOST_SLACK_US)
            self._slack_us = max(earned_us, self._slack_us * 3 // 4)
        self._waiting_us = now_us if self._flying or self._closing else None
        if self._ping_us - now_us < PING_EARLY_US:
            self._ping_us = now_us
        if not self.acked and self._link.sender is not Sender.COURIER:
            self._renew_us = min(self._renew_us, now_us + GRANT_OVERDUE_US)
        if self.next_seq is None or self.next_seq <= ack.next_seq:
            self._start_from(ack.next_seq)
        self.acked, self._link.acked_seq = True, ack.next_seq
        self._link.listener.on_ack(ack.next_seq)

    def _start_from(self, expected_seq: int) -> None:
        self.next_seq = max(expected_seq, self._link.spool.unanswered_seq)
        self._gap = self.next_seq > expected_seq

    def _on_pong(self, pong: wire.Pong, now_us: int) -> None:
        link = self._link
        if pong.sent_us > now_us or not 0 <= pong.low_us <= pong.high_us < FOREVER_US // 2:
            raise FormatError("a Pong has impossible times")
        link.fix = fix = link.fix_keeper.observe(pong.sent_us, Interval(pong.low_us, pong.high_us), now_us)
        if pong.sent_us == self._last_ping[0]:
            link.checked_seq, self._last_ping = self._last_ping[1], (-1, 0)
        link.listener.on_fix(fix)
        self._pongs, link.wary = self._pongs + 1, False
        wait_us = self._jitter(PING_INTERVAL_US, 0.8, 1.2) if self._pongs >= QUICK_PINGS else 0
        low_us, high_us = fix.then
        if link.grant and high_us - low_us > WIDE_ERROR_US:  # Try for a better fix before the next flip.
            for grant in link.grant.experiments:
                if (edge_us := to_next_edge_us(grant, high_us)) > SECOND_US:
                    wait_us = min(wait_us, edge_us - self._jitter(SECOND_US, 0.2, 1))
        self._ping_us = now_us + wait_us

    def _on_grant(self, grant: wire.Grant, now_us: int) -> None:
        link = self._link
        _check(grant)
        if grant.stream != link.spool.origin.stream:
            return
        if link.grant and grant.revision < link.grant.revision:
            link.take_halts({experiment.name for experiment in grant.experiments if experiment.halted})
            return
        link.take_grant(grant)
        self._rounding = grant.rounding
        wait_us = MAX_RENEW_INTERVAL_US
        for experiment in grant.experiments:
            left_us = experiment.expires_us - link.fix.at(now_us).high_us if link.fix else 0
            wait_us = min(wait_us, experiment.lease_us // 3, left_us // 2 if left_us > 0 else SECOND_US)
        self._renew_us = now_us + self._jitter(max(wait_us, 50_000), 0.5, 1)

    def _jitter(self, span_us: int, low: float, high: float) -> int:
        return int(span_us * self._link.random.uniform(low, high))

    def step(self) -> None:
        if self._timer:
            self._timer.cancel()
        now_us = self._link.clock.monotonic_us()
        if now_us >= self._give_up_us:
            if self._last_look:
                self._link.dialer.fell_silent()
                self._connection.abort()
                return
            self._give_up_us, self._last_look = now_us + LAST_LOOK_US, True
        if now_us >= self._call_ahead_us:
            stalled = now_us - self._call_ahead_us > LAST_LOOK_US
            self._call_ahead_us = now_us + LAST_LOOK_US if stalled else FOREVER_US
            if not (stalled or self._last_look):
                self._link.dialer.call_ahead()
        if now_us >= self._next_ping_us():
            if self._waiting_us is not None and self._heard_us - self._waiting_us > STUCK_US + self._slack_us:
                self._link.dialer.turn_away()
                self._connection.abort()
                return
            self._ping(now_us)
        if now_us >= self._renew_us:
            self._outgoing.append(wire.Renew())
            self._renew_us = now_us + self._jitter(GRANT_OVERDUE_US, 0.5, 1)
        try:
            self._send_batches(now_us)
        except OSError as error:
            _log.warning("Cannot read the spool just now: %s", error)
        if self._outgoing:
            self._connection.write(b"".join(map(encode_frame, self._outgoing)))
            self._outgoing.clear()
        wake_us = min(self._give_up_us, self._call_ahead_us, self._next_ping_us(), self._renew_us)
        self._timer = asyncio.get_running_loop().call_later((wake_us - now_us + 1) / SECOND_US, self.step)

    def _ping(self, now_us: int) -> None:
        self._outgoing.append(wire.Ping(now_us))
        self._ping_us, self._last_ping = (
            now_us + PING_INTERVAL_US,
            (now_us, self._link.spool.progress.next_seq),
        )
        self._pinged_us, self._give_up_us = now_us, self._pong_due_us(now_us)
        if self.acked:
            self._call_ahead_us = self._give_up_us - CALL_AHEAD_US

    def _pong_due_us(self, now_us: int) -> int:
        if not self._spoken:
            return now_us + FIRST_SILENCE_US
        since_us = now_us if self._waiting_us is None else max(self._waiting_us, self._heard_us)
        upload_us = self._flying[0][1] * UPLOAD_US_PER_BYTE if self._flying else 0
        return max(since_us + SILENCE_US, max(now_us, since_us + upload_us) + PONG_US) + self._slack_us

    def _next_ping_us(self) -> int:
        if self._give_up_us != FOREVER_US:
            return FOREVER_US
        if self._waiting_us is None:
            return self._ping_us
        return min(self._ping_us, max(self._waiting_us, self._heard_us) + OVERDUE_US + self._slack_us // 2)

    def _send_batches(self, now_us: int) -> None:
        link, spool = self._link, self._link.spool
        if self.next_seq is None or link.fix is None or self._closing:
            return
        while self.next_seq < spool.progress.next_seq:
            if self._flying_bytes >= self._credit_bytes:
                return
            entry = spool.backlog.entries.get(self.next_seq)
            if entry and entry.own_time and self._pongs < QUICK_PINGS:
                return  # The shift is for good, and a first round trip can be slow by seconds.
            if self._gap and (self._flying or link.sender is Sender.COURIER):
                return  # An Ack from beyond a gap says nothing of the batches before it.
            if (terms := self._clock_terms(entry, link.fix, now_us)) is None:
                self._check_clock(now_us)
                return
            data = spool.backlog.read(entry) if entry else None
            if entry and data:
                data = smaller_copy(data, self._rounding, entry.floor_us)
                shift_us = spool.shift_us if entry.own_time else 0
                self._ask(wire.Send(data, shift_us, self._gap, entry.follows, *terms), now_us)
                self._flying.append((entry.seq, len(data)))
                self._flying_bytes += len(data)
            elif entry:
                spool.discard(entry)
            self._gap = not data
            self.next_seq += 1
        if spool.progress.ended and self.acked and link.sender is not Sender.COURIER:
            lost = spool.progress.lost or self._gap
            self._ask(wire.Close(link.fix.at(now_us).high_us if lost else None), now_us)
            self._closing = True

    def _clock_terms(self, entry: Entry | None, fix: Fix, now_us: int) -> tuple[bool, int | None] | None:
        """Whether the batch's clock is in doubt, and its deadline. None if it must wait for a round trip."""
        link = self._link
        if entry is None or (dating := entry.dating) is None:
            return False, None
        in_time = fix.at(now_us).high_us + SILENCE_US + self._slack_us < dating.deadline_us
        if not link.same_clock:
            return not in_time, dating.deadline_us if in_time else None
        contradicted = dating.contradicted_by(fix)
        if entry.seq < link.checked_seq or contradicted:
            return contradicted, None
        return (False, dating.deadline_us) if in_time and not link.wary else None

    def _check_clock(self, now_us: int) -> None:
        """Ping, unless a Pong is owed."""
        if self._last_ping[0] < 0:
            self._ping_us = min(self._ping_us, self._pinged_us + CHECK_INTERVAL_US)

    def _ask(self, message: wire.Message, now_us: int) -> None:
        self._outgoing.append(message)
        if self._waiting_us is None:
            self._waiting_us = now_us


def _with_halts(grant: wire.Grant, names: Collection[str]) -> wire.Grant:
    experiments = (replace(one, halted=True) if one.name in names else one for one in grant.experiments)
    return replace(grant, experiments=tuple(experiments))


def _check(grant: wire.Grant) -> None:
    """The request path works from the grant, and must never raise."""
    if len(grant.experiments) > MAX_EXPERIMENTS or any(
        experiment.block_us <= 0
        or any(run.first_block < 0 or run.version < 0 or run.arms.strip(b"\0\1") for run in experiment.runs)
        for experiment in grant.experiments
    ):
        raise FormatError("a grant has an impossible schedule")
