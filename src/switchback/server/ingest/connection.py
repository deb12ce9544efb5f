"""One node's connection: its framing and its limits.

Pings are answered here, at once. What must be logged goes to the shard, and waits for its next step.
"""

import asyncio
from typing import Literal, Protocol, cast

from msgspec.structs import replace

from switchback.clock import SECOND_US, Clock, Interval
from switchback.errors import FormatError
from switchback.server.ingest.senders import Sender
from switchback.wire.frames import FROM_NODE, FrameReader, encode_frame
from switchback.wire.limits import MAX_FRAME_BYTES, MAX_HELLO_BYTES
from switchback.wire.messages import (
    Close,
    Grant,
    Hello,
    NodeMessage,
    Ping,
    Pong,
    Refuse,
    Renew,
    Send,
    ServerMessage,
)

_MAX_REQUESTS_PER_S = 100
"""Pings and renewals. They are answered outside the commit budget, so they need a limit of their own."""
_MAX_UNREAD_BYTES = 4 << 20


class Admitter(Protocol):
    """The server, as a new connection sees it."""

    clock: Clock

    def now(self) -> Interval | None: ...

    def behind_us(self) -> int: ...

    def opened(self, connection: "Connection") -> None: ...

    def greet(self, connection: "Connection", hello: Hello) -> None: ...

    def halted(self, hello: Hello) -> tuple[str, ...]: ...

    def closed(self, connection: "Connection") -> None: ...


class Host(Protocol):
    """The shard that has taken a connection."""

    def receive(self, sender: Sender, message: Send | Close) -> None: ...

    def grant(self, sender: Sender) -> Grant | None: ...

    def detach(self, sender: Sender) -> None: ...


class Detour(Protocol):
    """Takes a connection in a shard's stead, and passes it on to the owner."""

    def forward(self, message: NodeMessage) -> None: ...


class Connection(asyncio.Protocol):
    hello: Hello
    sender: Sender
    """Both are set before the admitter is asked to greet."""

    def __init__(self, admitter: Admitter) -> None:
        self.host: Host | None = None
        self.detour: Detour | None = None
        self.refusal: Refuse | None = None
        self.open = True
        self.heard_us = admitter.clock.monotonic_us()
        self._admitter = admitter
        self._frames = FrameReader(FROM_NODE, MAX_HELLO_BYTES)
        self._replies: tuple[ServerMessage | None, ...] = ()
        """To what is being read."""
        self._paused = False
        self._requests = 0
        self._requests_since_us = self.heard_us

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(_MAX_UNREAD_BYTES)
        self._admitter.opened(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._end()

    def pause_writing(self) -> None:
        self.abort()

    def data_received(self, data: bytes) -> None:
        self._read(self._frames, data)

    def replay(self, whole_frames: bytes) -> None:
        """Take back what went to a detour that led nowhere."""
        self._read(FrameReader(FROM_NODE, MAX_FRAME_BYTES), whole_frames)

    def _read(self, frames: FrameReader[NodeMessage], data: bytes) -> None:
        try:
            for message in frames.feed(data):
                if not self.open:
                    return
                self._receive(message)
        except FormatError as error:
            self.refuse("protocol", str(error))
        if self._replies:
            self.send()

    def send(self, *messages: ServerMessage | None) -> None:
        """In one write, which costs more than all else that an answer takes."""
        messages, self._replies = (*self._replies, *messages), ()
        if data := b"".join([encode_frame(message) for message in messages if message is not None]):
            self.write(data)

    def write(self, data: bytes) -> None:
        if self.open and not self._transport.is_closing():
            self._transport.write(data)

    def read_on(self, wanted: bool) -> None:
        if self.open and wanted == self._paused:
            self._paused = not wanted
            self._transport.resume_reading() if wanted else self._transport.pause_reading()

    def finish(self, last: ServerMessage) -> None:
        if isinstance(last, Refuse):
            if last.code == "unavailable":  # It will get no grant to tell it of a halt.
                last = replace(last, halted=self._admitter.halted(self.hello))
            self.refusal = last
        self.send(last)
        self.hang_up()

    def hang_up(self) -> None:
        self._end()
        self._transport.close()

    def refuse(self, code: Literal["unavailable", "denied", "protocol", "limit"], message: str) -> None:
        self.finish(Refuse(code, message))

    def abort(self) -> None:
        self._end()
        self._transport.abort()

    def taken_by(self, host: Host) -> None:
        self.host = host

    def leave_host(self) -> None:
        if self.host:
            self.host.detach(self.sender)
        self.host = None

    def divert(self, detour: Detour | None) -> None:
        self.detour = detour

    def _end(self) -> None:
        if self.open:
            self.open = False
            if self.host:
                self.host.detach(self.sender)
            self._admitter.closed(self)

    def _receive(self, message: NodeMessage) -> None:
        self.heard_us = self._admitter.clock.monotonic_us()
        if self.detour:
            self.detour.forward(message)
        elif self.host is None:
            if not isinstance(message, Hello):
                raise FormatError("the first message must be Hello")
            now = self._admitter.now()
            self.hello, self.sender = (
                message,
                Sender(message, max(0, now.low_us - message.age_us) if now else 0),
            )
            self._frames.limit_bytes = MAX_FRAME_BYTES
            self._admitter.greet(self, message)
        elif isinstance(message, (Send, Close)):
            self._queue(self.host, message)
        elif isinstance(message, Hello):
            raise FormatError("a connection carries one stream, and has one Hello")
        else:
            self._answer(self.host, message)

    def _queue(self, host: Host, message: Send | Close) -> None:
        sender = self.sender
        if sender.inbox and isinstance(sender.inbox[-1], Close):
            raise FormatError("nothing may follow Close")
        if isinstance(message, Close) and self.hello.courier:
            raise FormatError("a courier may not close a stream")
        if isinstance(message, Send) and self._is_past(message.deadline_us):
            return self.refuse("unavailable", "the batch came after its deadline")
        # An honest sender never gets here with its credit spent, so its pings are never held up.
        if sender.queued_bytes > 4 * sender.credit_bytes:
            self.read_on(False)
        host.receive(sender, message)

    def _is_past(self, deadline_us: int | None) -> bool:
        return deadline_us is not None and (
            (now := self._admitter.now()) is None or now.high_us >= deadline_us
        )

    def _answer(self, host: Host, message: Ping | Renew) -> None:
        if self.heard_us - self._requests_since_us > SECOND_US:
            self._requests, self._requests_since_us = 0, self.heard_us
        self._requests += 1
        if self._requests > _MAX_REQUESTS_PER_S:
            self.refuse("limit", f"more than {_MAX_REQUESTS_PER_S} pings and renewals in a second")
        elif isinstance(message, Renew):
            self._replies += (host.grant(self.sender),)
        elif now := self._admitter.now():
            self._replies += (Pong(message.sent_us, now.low_us, now.high_us, self._admitter.behind_us()),)
