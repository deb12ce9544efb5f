"""A door's end of its feed to one owner. It calls again for as long as any node needs that owner."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Awaitable, Callable
from typing import Protocol

from switchback.clock import SECOND_US, Clock
from switchback.errors import FormatError
from switchback.server.door.connection import Connection
from switchback.server.feed_messages import (
    FROM_OWNER,
    MAX_FEED_FRAME_BYTES,
    Attach,
    Crowded,
    Detach,
    Forward,
    Introduce,
    NextCommit,
    Probe,
    Reply,
    TellOfHalts,
)
from switchback.server.feed_writer import FeedWriter
from switchback.timing import COMMIT_TICK_US
from switchback.wire.frames import FrameReader
from switchback.wire.messages import Close, Renew, Send

PROBE_AFTER_US = 1_200_000
"""Of silence. A feed that carries many nodes has answers after each commit, so it is never probed."""
_REDIAL_S = 0.2
_STALE_US = 5 * SECOND_US
_LAST_WORD_US = SECOND_US
FEED_LEAD_US = 80_000
"""For a write to be at its owner before the commit begins."""
_DUE_WITHIN_S = 0.3
"""A round feeds an owner that seems to commit so soon. Its word is as old as the owner is far."""

log = logging.getLogger(__name__)


class Socket(Protocol):
    async def read(self) -> bytes:
        """Some bytes, or none at the end. May raise OSError."""

    def write(self, data: bytes) -> None: ...

    def abort(self) -> None: ...


Dial = Callable[[str], Awaitable[Socket]]
"""Connects to an owner's `host:port`, or raises OSError in a bounded time."""


class Feed:
    def __init__(self, address: str, server: str, dial: Dial, introduction: Introduce, clock: Clock) -> None:
        self.server = server
        """Whose process the owner is."""
        self.behind_us = 0
        """Nodes that are told so do not ask what has become of their batches."""
        self.numbers: dict[Connection, int] = {}
        self._connections: dict[int, Connection] = {}
        self._next_number = itertools.count()
        self._address = address
        self._dial = dial
        self._introduction = introduction
        self._clock = clock
        self._writer: FeedWriter | None = None
        self._socket: Socket | None = None
        self._connected_us = self._detached_us = 0
        self._heard_us = clock.monotonic_us()
        self._asked_us: int | None = self._heard_us
        """When the first call or Probe was made that the owner has not answered."""

    @property
    def silent_us(self) -> int:
        return 0 if self._asked_us is None else self._clock.monotonic_us() - self._asked_us

    @property
    def may_close(self) -> bool:
        """Not until the owner can have heard how its last node left. Or it takes that one for cut off."""
        return not self.numbers and self._clock.monotonic_us() - self._detached_us >= _LAST_WORD_US

    def attach(self, connection: Connection) -> None:
        number = self.numbers[connection] = next(self._next_number)
        self._connections[number] = connection
        if self._writer:
            _tell_of(self._writer, number, connection)

    def forward(self, connection: Connection, message: Send | Renew | Close) -> None:
        if self._writer:
            can_wait = isinstance(message, Renew) or (isinstance(message, Send) and message.can_wait)
            self._writer.say(Forward(self.numbers[connection], message), can_wait=can_wait)

    def detach(self, connection: Connection) -> None:
        del self._connections[number := self.numbers.pop(connection)]
        silent, self._detached_us = connection.fell_silent, self._clock.monotonic_us()
        if self._writer:
            self._writer.say(Detach(number, silent), can_wait=bool(self.numbers) and not silent)

    def pace(self, *, is_large: bool) -> None:
        if self._writer:
            self._writer.keeps_beat = is_large
        self.behind_us *= is_large

    def end_round(self) -> None:
        if self._writer:
            self._writer.write_if_due(within_s=_DUE_WITHIN_S)

    def tell_of_crowd(self, tags: tuple[int, ...] | None) -> None:
        if self._writer:
            self._writer.say(Crowded(tags))

    def call_again(self) -> None:
        """After a long cut, TCP may not try an old connection for minutes."""
        if self._socket and self._clock.monotonic_us() - self._connected_us > _STALE_US:
            self._socket.abort()

    def probe_if_quiet(self) -> None:
        now_us = self._clock.monotonic_us()
        if self._writer and self._asked_us is None and now_us - self._heard_us >= PROBE_AFTER_US:
            self._asked_us = now_us
            self._writer.say(Probe())

    async def run(self) -> None:
        while True:
            with contextlib.suppress(OSError):
                await self._carry(await self._dial(self._address))
            self._asked_us = self._asked_us or self._clock.monotonic_us()
            await asyncio.sleep(_REDIAL_S)

    async def _carry(self, socket: Socket) -> None:
        writer = self._writer = FeedWriter(socket.write)
        self._socket, self._connected_us = socket, self._clock.monotonic_us()
        frames = FrameReader(FROM_OWNER, MAX_FEED_FRAME_BYTES)
        try:
            writer.say(self._introduction)
            writer.say(Probe())
            for number, connection in self._connections.items():
                _tell_of(writer, number, connection)
            while data := await socket.read():
                self._heard_us, self._asked_us = self._clock.monotonic_us(), None
                is_measuring = writer.keeps_beat
                for message in frames.feed(data):
                    if isinstance(message, Reply) and (known := self._connections.get(message.number)):
                        if is_measuring and message.ack and message.ack.batches:
                            is_measuring, self.behind_us = False, max(0, known.owed_us - COMMIT_TICK_US)
                        known.take(message)
                    elif isinstance(message, TellOfHalts):
                        for each in [each for each in self.numbers if each.hello.cluster == message.cluster]:
                            each.tell_of_halts(message.names)
                    elif isinstance(message, NextCommit):
                        writer.gather_for((message.in_us - FEED_LEAD_US) / SECOND_US)
        except FormatError as error:
            log.warning("the owner at %s sent a %s", self._address, error)
        finally:
            self._writer = self._socket = None
            writer.discard()
            socket.abort()


def _tell_of(writer: FeedWriter, number: int, connection: Connection) -> None:
    writer.say(Attach(number, connection.hello_again(), connection.called_us))
    for message in connection.unanswered:
        writer.say(Forward(number, message))


assert PROBE_AFTER_US > COMMIT_TICK_US
