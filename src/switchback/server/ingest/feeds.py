"""An owner's end of the feeds from every door, and of each node's line through one."""

import asyncio
import logging
import secrets
from collections.abc import Callable
from typing import Protocol, cast

from switchback.clock import SECOND_US, Clock
from switchback.errors import FormatError
from switchback.server.feed_messages import (
    FROM_DOOR,
    MAX_FEED_FRAME_BYTES,
    AckSummary,
    Attach,
    AttachAgain,
    Crowded,
    Detach,
    DoorMessage,
    Echo,
    Forward,
    Introduce,
    NextCommit,
    Probe,
    Reply,
    TellOfHalts,
)
from switchback.server.feed_writer import FeedWriter
from switchback.server.ingest.blind_spots import BlindSpots
from switchback.server.ingest.senders import Sender
from switchback.server.placement.assignment import Assignment
from switchback.wire.frames import FrameReader, encode_frame
from switchback.wire.limits import MAX_HELLO_BYTES
from switchback.wire.messages import Close, Closed, Refuse, Renew, Send, ServerMessage

QUIET_AFTER_US = 60 * SECOND_US
"""A door probes a feed that has nodes long before this, and closes one that has none."""
INTRODUCED_WITHIN_US = 10 * SECOND_US
HUNG_AFTER_US = 2 * SECOND_US
"""A door probes a feed that has nodes sooner than this."""

log = logging.getLogger(__name__)


class Host(Protocol):
    """Where a line leads: to its shard, or to where it waits for one."""

    def receive(self, line: "Line", message: Send | Renew | Close) -> None: ...

    def detach(self, line: "Line") -> None: ...

    def fell_silent(self, line: "Line") -> None: ...


class Line:
    """One node's connection, as an owner sees it."""

    host: Host

    def __init__(self, feed: "FeedProtocol", attach: Attach) -> None:
        self.sender = Sender(attach.hello, max(0, attach.called_us - attach.hello.age_us))
        self.called_us = attach.called_us
        self.feed = feed
        self._number = attach.number

    def reply(
        self,
        *messages: ServerMessage | None,
        ack: AckSummary | None = None,
        last: Closed | Refuse | AttachAgain | None = None,
    ) -> None:
        """With `last`, the line ends."""
        frames = b"".join([encode_frame(message) for message in messages if message is not None])
        if frames or last:
            self.feed.writer.say(Reply(self._number, frames, ack, last))
        if last:
            self.feed.end_line(self._number, displaced=isinstance(last, Refuse) and last.contested)


class Feeds:
    def __init__(
        self, server_token: str, route: Callable[[Line], None], tick_us: Callable[[], int], clock: Clock
    ) -> None:
        """`route` gives a new line its host, and `tick_us` the time of the next regular commit."""
        self.tick_us = tick_us
        self.route = route
        self.clock = clock
        self.open: dict[FeedProtocol, None] = {}
        self.blind_spots = BlindSpots(clock)
        self._token = server_token.encode()
        self._live: set[str] = set()

    def protocol(self) -> "FeedProtocol":
        """The protocol factory for an owner's port."""
        return FeedProtocol(self)

    def note_hung_doors(self) -> None:
        for feed in self.open:
            if feed.hangs:
                self.blind_spots.note_hang(feed.heard_us)

    def admits(self, token: str) -> bool:
        return secrets.compare_digest(token.encode(), self._token)

    def sweep(self, assignment: Assignment) -> None:
        """A machine that loses power closes nothing, and its nodes would seem to be connected."""
        self.blind_spots.follow(assignment)
        live, now_us = (
            {name for name, server in assignment.servers.items() if server.live},
            self.clock.monotonic_us(),
        )
        died, self._live = self._live - live, live
        for feed in list(self.open):
            patience_us = QUIET_AFTER_US if feed.server else INTRODUCED_WITHIN_US
            if feed.server in died or now_us - feed.heard_us > patience_us:
                feed.abort()


class FeedProtocol(asyncio.Protocol):
    def __init__(self, feeds: Feeds) -> None:
        self.server = ""
        """The door's, once it has shown the servers' token."""
        self.heard_us = feeds.clock.monotonic_us()
        self._feeds = feeds
        self._lines: dict[int, Line] = {}
        self._displaced: dict[int, Line] = {}
        """Ended lines, until the door says whether their nodes had hung up."""
        self._frames = FrameReader(FROM_DOOR, MAX_HELLO_BYTES)

    @property
    def hangs(self) -> bool:
        return bool(self._lines) and self._feeds.clock.monotonic_us() - self.heard_us >= HUNG_AFTER_US

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.writer = FeedWriter(self._write)
        self._feeds.open[self] = None

    def connection_lost(self, exc: Exception | None) -> None:
        self._feeds.open.pop(self, None)
        if self._lines:
            self._feeds.blind_spots.note_hang(self.heard_us)
        for number, line in list(self._lines.items()):
            self.end_line(number)
            line.host.fell_silent(line)  # Its door cannot say that the node hung up.
        self.writer.discard()

    def data_received(self, data: bytes) -> None:
        try:
            for message in self._frames.feed(data):
                self._receive(message)
        except FormatError as error:
            log.warning("closing a feed: %s", error)
            self.abort()
        if self.server:
            self.heard_us = self._feeds.clock.monotonic_us()

    def abort(self) -> None:
        self.connection_lost(None)
        self._transport.abort()

    def tell_of_halts(self, cluster: str, names: tuple[str, ...]) -> None:
        self.writer.say(TellOfHalts(cluster, names))

    def end_line(self, number: int, *, displaced: bool = False) -> None:
        if line := self._lines.pop(number, None):
            line.host.detach(line)
            if displaced:
                self._displaced[number] = line

    def _write(self, data: bytes) -> None:
        if not self._transport.is_closing():
            in_us = self._feeds.tick_us() - self._feeds.clock.monotonic_us()
            self._transport.write(encode_frame(NextCommit(in_us)) + data)

    def _receive(self, message: DoorMessage) -> None:
        if not self.server:
            if not (isinstance(message, Introduce) and self._feeds.admits(message.server_token)):
                raise FormatError("the caller is not a server of this install")
            self.server, self._frames.limit_bytes = message.server, MAX_FEED_FRAME_BYTES
        elif isinstance(message, Forward):
            if line := self._lines.get(message.number):  # Or else the door has yet to hear that it ended.
                line.host.receive(line, message.message)
        elif isinstance(message, Attach):
            line = self._lines[message.number] = Line(self, message)
            self._feeds.route(line)
        elif isinstance(message, Detach):
            line = self._displaced.pop(message.number, None) or self._lines.get(message.number)
            self.end_line(message.number)
            if line and message.fell_silent:
                line.host.fell_silent(line)
        elif isinstance(message, Probe):
            self.writer.say(Echo())
        elif isinstance(message, Crowded):
            self._feeds.blind_spots.note_kept_out(message.tags)
