"""One node's connection: its framing, its limits, and what it has sent that no owner has answered yet."""

import asyncio
from collections import deque
from collections.abc import Iterable
from functools import lru_cache
from typing import Literal, Protocol, cast

from msgspec.structs import replace

from switchback.clock import SECOND_US, Clock, Interval, drift_us
from switchback.errors import FormatError
from switchback.server.door.tls_transport import NodeProtocol
from switchback.server.feed_messages import AckSummary, AttachAgain, Reply
from switchback.server.fleet_time.checks import APART_US
from switchback.server.flow_control import BASE_BYTES, weight_bytes
from switchback.timing import COMMIT_TICK_US
from switchback.wire.frames import FROM_NODE, FrameReader, encode_frame
from switchback.wire.limits import MAX_FRAME_BYTES, MAX_HELLO_BYTES
from switchback.wire.messages import (
    Close,
    Halted,
    Hello,
    NodeMessage,
    Ping,
    Pong,
    Refuse,
    Renew,
    Send,
    ServerMessage,
)

LACKS_TIME = "this server does not know fleet time"
_MAX_REQUESTS_PER_S = 100
"""Pings and renewals. They are answered outside the commit budget, so they need a limit of their own."""
_HURRIED_PINGS = 3
"""In a row, that cannot wait. A block's end takes two: for the batch across it, and for a neighbour."""
_HURRIED_RENEWALS = 2
_SELDOM_US = COMMIT_TICK_US * 3 // 4
"""Between two batches, so that a round has passed with none."""
_MAX_UNREAD_BYTES = 4 << 20
_UNREAD_GRANTS = 4
"""Or this many of its largest grant, if that is more."""


@lru_cache(maxsize=64)
def _halted_frame(names: tuple[str, ...]) -> bytes:
    return encode_frame(Halted(names))


class DoorSide(Protocol):
    """The door, as a connection sees it."""

    clock: Clock
    scatter_us: int
    has_answered_ping: bool
    """In this round. A batch may have been waiting for that."""

    def now(self) -> Interval | None: ...

    def opened(self, connection: "Connection") -> None: ...

    def greet(self, connection: "Connection") -> None: ...

    def await_time_check(self, connection: "Connection") -> None: ...

    def witness(self, connection: "Connection", fleet_us: int) -> None: ...

    def may_have_leapt(self) -> bool: ...

    def halted(self, hello: Hello) -> tuple[str, ...]: ...

    def closed(self, connection: "Connection") -> None: ...


class Carrier(Protocol):
    """The feed to the owner of a connection's shard."""

    behind_us: int
    """How much longer than a tick its owner's answers are taking, if a large door has just seen that."""

    def attach(self, connection: "Connection") -> None: ...

    def forward(self, connection: "Connection", message: Send | Renew | Close) -> None: ...

    def detach(self, connection: "Connection") -> None: ...


class Connection(NodeProtocol):
    hello: Hello
    """Set before the door is asked to greet. Its `unanswered_seq` follows the Acks."""

    def __init__(self, door: DoorSide) -> None:
        self.open = True
        self.fell_silent = False
        self.holds_pongs = False
        self.refusal: Refuse | None = None
        self.heard_us = self.opened_us = door.clock.monotonic_us()
        """It opens before the handshake, and so before its Hello is written."""
        self.called_us = 0
        """When its Hello came, in fleet time."""
        self.unanswered: deque[Send | Close] = deque()
        self._door = door
        self._feed: Carrier | None = None
        self._frames = FrameReader(FROM_NODE, MAX_HELLO_BYTES)
        self._bytes_made_us: int | None = None
        self._frame_made_us: int | None = None
        """By when the node had written the latest bytes, and the next message, if they were long unread."""
        self._hello_us: int | None = None
        self._early: list[NodeMessage] | None = []
        """What has followed Hello while the door lacks fleet time. None once the conversation has begun."""
        self._paused = False
        self._next_seq = 0
        self._unread_limit_bytes = _MAX_UNREAD_BYTES
        self._unanswered_bytes, self._credit_bytes = 0, BASE_BYTES
        self._waiting_us: int | None = None
        """Since when the node has been owed an answer, and has had none."""
        self._ping: tuple[int, int, int] | None = None
        """Of one that waits for an Ack, which saves two packets: `sent_us`, when it came, how long unread."""
        self._quickest: tuple[int, int] | None = None
        """When a Ping last showed how far the node's clock is ahead of the door's at least, and how far."""
        self._node_offset_us: int | None = None
        """Fleet time minus the node's clock, by the last Pong before it began to gain."""
        self._is_gaining = False
        """By its last Ping. One that waited out a pause shows only part of the gain."""
        self._urgent_pings, self._urgent_renewals = _HURRIED_PINGS, 0
        """In a row."""
        self._speaks_seldom = False
        self._batch_us = self.heard_us
        """When the last was read."""
        self._requests, self._requests_since_us = 0, self.heard_us
        self._halts_told: tuple[str, ...] = ()
        """Since its owner's last reply, which may have held an older grant."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(_MAX_UNREAD_BYTES)
        self._door.opened(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._end()

    def pause_writing(self) -> None:
        self.abort()

    def data_received(self, data: bytes) -> None:
        """A node that speaks seldom, and says that its Pings can wait, is left for the door's rounds."""
        if self._early is None:  # One batch can take minutes over a slow link.
            self.heard_us = self._door.clock.monotonic_us()
            self._bytes_made_us = self.heard_us - self.age_us + drift_us(self.age_us) if self.age_us else None
        if not self._frames.is_in_frame:
            self._frame_made_us = self._bytes_made_us
        self._take_all(self._frames.feed(data))
        is_hurried = self._urgent_pings >= _HURRIED_PINGS or self._urgent_renewals >= _HURRIED_RENEWALS
        self.can_wait = self._speaks_seldom and not (is_hurried or self._frames.is_in_frame)

    def begin(self, now: Interval) -> None:
        """Call once it is admitted and fleet time is known, and before `use`."""
        assert self._hello_us is not None and self._early is not None
        early, self._early = self._early, None
        self.heard_us = self._door.clock.monotonic_us()
        self.called_us = now.low_us - (self.heard_us - self._hello_us)
        self._read_on(True)
        self._take_all(early)

    @property
    def owed_us(self) -> int:
        """For how long the node has waited for an answer."""
        return self._door.clock.monotonic_us() - self._waiting_us if self._waiting_us else 0

    def hello_again(self) -> Hello:
        """For an owner that has not heard of the node. It asks for no answer that the node has had."""
        return replace(self.hello, unanswered_seq=max(self.hello.unanswered_seq, self._next_seq))

    def use(self, feed: Carrier | None) -> None:
        """With None, the node waits here until its shard has an owner."""
        if feed is not self._feed:
            if self._feed:
                self._feed.detach(self)
            self._feed = feed
            if feed:
                feed.attach(self)

    def take(self, reply: Reply) -> None:
        pong, self._halts_told = self._pong(), ()
        if reply.ack:
            self._note(reply.ack)
        if len(reply.frames) > self._unread_limit_bytes // _UNREAD_GRANTS:
            self._unread_limit_bytes = _UNREAD_GRANTS * len(reply.frames)
            self._transport.set_write_buffer_limits(self._unread_limit_bytes)
        self._write(pong + reply.frames)
        if isinstance(reply.last, AttachAgain):
            feed = self._feed
            self.use(None)
            self.use(feed)
        elif reply.last:
            self.finish(reply.last)

    def release_pongs(self) -> None:
        self.holds_pongs = False
        self._write(self._pong())

    def tell_of_halts(self, names: tuple[str, ...]) -> None:
        """Both its door and its owner do, since either may be busy or cut off."""
        if names != self._halts_told and not {*names} <= {*self._halts_told}:
            self._halts_told = names
            self._write(_halted_frame(names))

    def send(self, message: ServerMessage) -> None:
        self._write(encode_frame(message))

    def finish(self, last: ServerMessage) -> None:
        if isinstance(last, Refuse):
            if last.code == "unavailable":  # It will get no grant to tell it of a halt.
                last = replace(last, halted=self._door.halted(self.hello))
            self.refusal, self.fell_silent = last, last.contested
        self.send(last)
        self._end()
        self._transport.close()

    def refuse(self, code: Literal["unavailable", "denied", "protocol", "limit"], message: str) -> None:
        self.finish(Refuse(code, message))

    def abort(self) -> None:
        self._end()
        self._transport.abort()

    def _take_all(self, messages: Iterable[NodeMessage]) -> None:
        try:
            for message in messages:
                if not self.open:
                    return
                self._receive(message)
                self.waited_us = 0  # The next may have come later.
                self._frame_made_us = self._bytes_made_us
        except FormatError as error:
            self.refuse("protocol", str(error))

    def _read_on(self, wanted: bool) -> None:
        if self.open and wanted == self._paused:
            self._paused = not wanted
            self._transport.resume_reading() if wanted else self._transport.pause_reading()

    def _write(self, data: bytes) -> None:
        if data and self.open and not self._transport.is_closing():
            self._transport.write(data)

    def _end(self) -> None:
        if self.open:
            self.open = False
            self.use(None)
            self._door.closed(self)

    def _note(self, ack: AckSummary) -> None:
        for _ in range(ack.batches):
            self._unanswered_bytes -= weight_bytes(self.unanswered.popleft())
        self._next_seq, self._credit_bytes = ack.next_seq, ack.credit_bytes
        self._waiting_us = self._door.clock.monotonic_us() if self.unanswered else None
        if self._unanswered_bytes < self._credit_bytes:
            self._read_on(True)

    def _receive(self, message: NodeMessage) -> None:
        if self._early is not None:
            self.heard_us = self._door.clock.monotonic_us()
        if self._hello_us is None:
            if not isinstance(message, Hello):
                raise FormatError("the first message must be Hello")
            self.hello, self._frames.limit_bytes = message, MAX_FRAME_BYTES
            self._hello_us = self._waiting_us = self.heard_us
            self._door.greet(self)
        elif self._early is not None:
            self._early.append(message)
            self._read_on(False)
        elif isinstance(message, (Send, Close)):
            self._keep(message)
        elif isinstance(message, Hello):
            raise FormatError("a connection carries one stream, and has one Hello")
        else:
            self._answer(message)

    def _keep(self, message: Send | Close) -> None:
        if self.unanswered and isinstance(self.unanswered[-1], Close):
            raise FormatError("nothing may follow Close")
        if isinstance(message, Close) and self.hello.is_forwarder:
            raise FormatError("a courier may not close a stream")
        if isinstance(message, Send):
            if (now := self._door.now()) is None:
                return self.refuse("unavailable", LACKS_TIME)
            unread_us = 0 if self._frame_made_us is None else self.heard_us - self._frame_made_us
            if message.deadline_us is not None and now.high_us - unread_us >= message.deadline_us:
                return self.refuse("unavailable", "the batch came after its deadline")
            if message.watermark_at_most_us is None:  # Its node may take it back while the batch waits.
                message = replace(message, watermark_at_most_us=now.high_us)
        self._speaks_seldom, self._batch_us = self.heard_us - self._batch_us > _SELDOM_US, self.heard_us
        # An honest sender never gets here with its credit spent, so its Pings are never held up.
        if self._unanswered_bytes > 4 * self._credit_bytes:
            self._read_on(False)
        self.unanswered.append(message)
        self._unanswered_bytes += weight_bytes(message)
        self._waiting_us = self._waiting_us or self.heard_us
        if self._feed:
            self._feed.forward(self, message)

    def _answer(self, message: Ping | Renew) -> None:
        if self.heard_us - self._requests_since_us > SECOND_US:
            self._requests, self._requests_since_us = 0, self.heard_us
        self._requests += 1
        if self._requests > _MAX_REQUESTS_PER_S:
            self.refuse("limit", f"more than {_MAX_REQUESTS_PER_S} pings and renewals in a second")
        elif isinstance(message, Renew):
            self._urgent_renewals = 0 if message.can_wait else self._urgent_renewals + 1
            if self._feed:  # Or else the next owner sends a grant with its Welcome.
                self._feed.forward(self, message)
        else:
            came_us = self.heard_us - self.waited_us
            self._ping = message.sent_us, came_us, self.waited_us
            self._urgent_pings = 0 if message.can_wait else self._urgent_pings + 1
            self._is_gaining = self._has_lost_time(message, came_us)
            if self._is_gaining and self._node_offset_us is not None:
                self._door.witness(self, message.sent_us + self._node_offset_us)
            elif self._is_gaining or message.vague:
                self._door.await_time_check(self)
            if not message.can_wait:
                self._door.has_answered_ping = True
                self._write(self._pong())

    def _has_lost_time(self, ping: Ping, came_us: int) -> bool:
        """Whether the node's clock has gained on the door's, so that a Pong could set it back."""
        ahead_us = ping.sent_us - came_us
        then_us, known_us = self._quickest or (came_us, ahead_us)
        self._quickest = came_us, max(ahead_us, known_us - drift_us(came_us - then_us))
        return ahead_us > known_us + APART_US

    def _pong(self) -> bytes:
        """For the Ping that is unanswered, if there is one."""
        if self._ping is None or self.holds_pongs:
            return b""
        now_us = self._door.clock.monotonic_us()  # First, since the node takes the bounds to be no earlier.
        if (now := self._door.now()) is None:
            return b""
        if self._door.may_have_leapt():
            self._door.await_time_check(self)
            if self.holds_pongs:
                return b""
        (sent_us, came_us, unread_us), self._ping = self._ping, None
        if self._quickest and (self._node_offset_us is None or not self._is_gaining):
            self._node_offset_us = now.middle_us - now_us - self._quickest[1]
        slowest_us = max(now_us - (self._waiting_us or now_us), 2 * unread_us)
        behind_us = max(slowest_us - COMMIT_TICK_US, self._feed.behind_us if self._feed else 0)
        return encode_frame(
            Pong(sent_us, now.low_us, now.high_us, behind_us, now_us - came_us, self._door.scatter_us)
        )
