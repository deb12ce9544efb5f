"""One node's TLS socket, as a transport that the switchboard serves."""

import asyncio
import logging
import selectors
import socket
import ssl
from collections.abc import Callable

_RECORD_BYTES = 16 << 10
"""The most that a TLS record holds, so a read leaves nothing hidden inside OpenSSL."""
_RECORDS_PER_TURN = 64
_LINGER_S = 2.0
_WOULD_BLOCK = (ssl.SSLWantReadError, ssl.SSLWantWriteError, BlockingIOError)

log = logging.getLogger(__name__)


class Line(asyncio.Transport):
    """The protocol gets the connection before the handshake, so that its deadline for Hello covers that.

    A write only asks, through `has_output`, for `flush` to be called soon.
    """

    __slots__ = (
        "_closed",
        "_closing",
        "_events",
        "_has_output",
        "_most_unsent_bytes",
        "_protocol",
        "_reading",
        "_selector",
        "_socket",
        "_unsent",
        "shaken",
    )

    def __init__(
        self,
        secured: ssl.SSLSocket,
        selector: selectors.BaseSelector,
        protocol: asyncio.Protocol,
        has_output: Callable[["Line"], None],
    ) -> None:
        super().__init__()
        self.shaken = False
        self._socket = secured
        self._selector = selector
        self._protocol = protocol
        self._has_output = has_output
        self._unsent = bytearray()
        self._most_unsent_bytes = 64 << 10
        self._events = 0
        self._reading = True
        self._closing = self._closed = False
        self._watch()
        protocol.connection_made(self)

    def fetch(self) -> bytes:
        """Send what is waiting, and read one record if there is one. The first reads are the handshake."""
        if self._unsent:
            self._send()
        if self._closed or not self._reading:
            return b""
        try:
            # `read` is the shorter way, but does not outlast TLS.
            data = self._socket.recv(_RECORD_BYTES) if self._closing else self._socket.read(_RECORD_BYTES)
        except _WOULD_BLOCK:
            return b""
        except (OSError, ValueError):  # A caller that was gone before it was wrapped has no TLS to read.
            data = b""
        if not data:
            self.abort()
        return data

    def deliver(self, data: bytes) -> None:
        """Hand on what `fetch` gave. After a full record, go on reading."""
        records = 1
        while True:
            if data and not self._closing:
                self.shaken = True
                try:
                    self._protocol.data_received(data)
                except Exception:
                    log.exception("closing a node's connection after an error")
                    self.abort()
            if len(data) < _RECORD_BYTES or records == _RECORDS_PER_TURN:
                return
            data, records = self.fetch(), records + 1

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if not self._closing:
            self._unsent += data
            self._has_output(self)

    def flush(self) -> None:
        if self._unsent:
            self._send()
            if len(self._unsent) > self._most_unsent_bytes:
                self._protocol.pause_writing()

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._most_unsent_bytes = high or self._most_unsent_bytes

    def pause_reading(self) -> None:
        self._reading = False
        self._watch()

    def resume_reading(self) -> None:
        self._reading = True
        self._watch()

    def is_closing(self) -> bool:
        return self._closing

    def close(self) -> None:
        """Send what is left, then read to the end: closing over unread bytes could destroy our last words."""
        if not self._closing:
            self._closing = self._reading = True
            asyncio.get_running_loop().call_later(_LINGER_S, self.abort)
            self._send()

    def abort(self) -> None:
        if not self._closed:
            self._closing = self._closed = True
            self._unsent.clear()
            self._watch()
            self._socket.close()
            asyncio.get_running_loop().call_soon(self._protocol.connection_lost, None)

    def _send(self) -> None:
        try:
            while self._unsent:
                del self._unsent[: self._socket.write(self._unsent)]
            if self._closing:
                self._socket.shutdown(socket.SHUT_WR)
        except _WOULD_BLOCK:
            pass
        except OSError:
            self.abort()
        if self._unsent or self._events != selectors.EVENT_READ:
            self._watch()

    def _watch(self) -> None:
        reading = self._reading and not self._closed
        events = selectors.EVENT_READ * reading | selectors.EVENT_WRITE * bool(self._unsent)
        if events != self._events:
            if self._events:
                self._selector.unregister(self._socket)
            if events:
                self._selector.register(self._socket, events, self)
            self._events = events
