"""One node's TLS socket, as a transport.

The event loop's own TLS costs more for each message, and keeps buffers for each connection that never shrink.
The session is the C type beneath `ssl.SSLSocket`, which would make a second socket for each handshake.
"""

import asyncio
import logging
import socket
import ssl
from typing import Any

from switchback.server.door.read_queue import ReadQueue
from switchback.server.door.rounds import Rounds

_RECORD_BYTES = 16 << 10
"""The most that a TLS record holds, so a read leaves nothing hidden inside OpenSSL."""
_LONG_WAIT_US = 1_000_000
"""Nodes allow for a shorter one in their batches' deadlines."""
_LINGER_S = 2.0
_WRITES_AT_ONCE = 256
_WOULD_BLOCK = (ssl.SSLWantReadError, ssl.SSLWantWriteError, BlockingIOError)
_received = memoryview(bytearray(64 * _RECORD_BYTES))
"""All connections read into this. A new buffer for each record would be cut short, and fragment the heap."""

log = logging.getLogger(__name__)


class NodeProtocol(asyncio.Protocol):
    can_wait = False
    """Whether what comes next may be left for a round."""
    waited_us = 0
    """For how long the first of the bytes that it is being given was left, at least."""
    age_us = 0
    """For how long all of them have existed, at least. They have if they are one TLS record."""


class Outbox:
    """The transports that have something to send. They send it one straight after another.

    Packets that leave together cost a virtual machine a fifth of what lone ones do.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._waiting: dict[TlsTransport, None] = {}

    def add(self, transport: "TlsTransport") -> None:
        """It sends by the next turn of the loop."""
        if not self._waiting:
            self._loop.call_soon(self.send_all)
        self._waiting[transport] = None
        if len(self._waiting) >= _WRITES_AT_ONCE:
            self.send_all()

    def send_all(self) -> None:
        waiting, self._waiting = self._waiting, {}
        for transport in waiting:
            transport.send()


class TlsTransport(asyncio.Transport):
    """The protocol gets the connection before the handshake, so that its deadline for Hello covers that."""

    def __init__(
        self,
        plain: socket.socket,
        tls: ssl.SSLContext,
        protocol: NodeProtocol,
        outbox: Outbox,
        queue: ReadQueue,
        rounds: Rounds,
    ) -> None:
        super().__init__()
        self._loop = asyncio.get_running_loop()
        self._socket = plain
        self._session: Any = tls._wrap_socket(plain, True)  # type: ignore[attr-defined]
        self._protocol = protocol
        self._outbox = outbox
        self._queue = queue
        self._rounds = rounds
        self._in_rounds, self._is_dated = False, True
        self._unsent = bytearray()
        self._most_unsent_bytes = 64 << 10
        self._closing = self._closed = self._answering = self._paused = False
        self.resume_reading()
        protocol.connection_made(self)

    def read(self, waited_us: int | None = 0) -> None:
        """Hand on what has come. The first reads are the handshake."""
        size = record_bytes = first_bytes = 0
        try:
            if self._closing:
                record_bytes = self._socket.recv_into(_received)
            while not self._closing and size + _RECORD_BYTES <= len(_received):
                record_bytes = self._session.read(_RECORD_BYTES, _received[size:])
                size, first_bytes = size + record_bytes, first_bytes or record_bytes
                if record_bytes < _RECORD_BYTES:
                    break
            ended = not record_bytes
        except _WOULD_BLOCK:
            ended = False
        except OSError:
            ended = True
        try:
            if size:
                self._answering = True
                if waited_us and waited_us > _LONG_WAIT_US:
                    self._hand_on(_received[:first_bytes], waited_us, waited_us)
                    self._hand_on(_received[first_bytes:size], 0, 0)
                else:
                    self._hand_on(_received[:size], waited_us or 0, 0)
                self._answering = False
                self.send()  # At once, since a Pong's delay widens the node's clock.
        except Exception:
            log.exception("closing a node's connection after an error")
            ended = True
        self._is_dated &= waited_us is not None
        can_wait = self._protocol.can_wait and self._is_dated and not (self._paused or self._closing)
        if ended:
            self.abort()
        elif self._in_rounds and not can_wait:
            self.resume_reading()
        elif can_wait and not self._in_rounds and self._rounds.add(self._socket, self):
            self._in_rounds = True
            self._queue.discard(self._socket)

    def _hand_on(self, data: memoryview, waited_us: int, age_us: int) -> None:
        if data:
            self._protocol.waited_us, self._protocol.age_us = waited_us, age_us
            self._protocol.data_received(bytes(data))

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if not self._closing:
            self._unsent += data
            if not self._answering:
                self._outbox.add(self)

    def send(self) -> None:
        if self._unsent:
            self._send()
            if len(self._unsent) > self._most_unsent_bytes:
                self._protocol.pause_writing()

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._most_unsent_bytes = high or self._most_unsent_bytes

    def pause_reading(self) -> None:
        self._paused = True
        if not self._closed:
            self._leave_rounds()
            self._queue.discard(self._socket)

    def resume_reading(self) -> None:
        self._paused = False
        if not self._closed:
            self._leave_rounds()
            self._queue.add(self._socket, self)

    def is_closing(self) -> bool:
        return self._closing

    def close(self) -> None:
        """Send what is left, then read to the end: closing over unread bytes could destroy our last words."""
        if not self._closing:
            self._closing = True
            self._loop.call_later(_LINGER_S, self.abort)
            self._send()
            self.resume_reading()

    def abort(self) -> None:
        if not self._closed:
            self._closing = self._closed = True
            self._unsent.clear()
            self._leave_rounds()
            self._queue.discard(self._socket)
            self._loop.remove_writer(self._socket.fileno())
            self._socket.close()
            self._loop.call_soon(self._protocol.connection_lost, None)
            self._protocol = NodeProtocol()  # A cycle would wait hours for a full collection.

    def _leave_rounds(self) -> None:
        if self._in_rounds:
            self._in_rounds = False
            self._rounds.remove(self._socket)

    def _send(self) -> None:
        try:
            while self._unsent:
                del self._unsent[: self._session.write(self._unsent)]
            if self._closing:
                self._socket.shutdown(socket.SHUT_WR)
        except _WOULD_BLOCK:
            self._loop.add_writer(self._socket.fileno(), self._send_more)
        except OSError:
            self.abort()

    def _send_more(self) -> None:
        self._loop.remove_writer(self._socket.fileno())
        self._send()
