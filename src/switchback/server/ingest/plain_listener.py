"""The nodes' port: TLS straight on non-blocking sockets.

The event loop's own TLS keeps buffers for each connection that grow to its largest batch and never shrink.
Here a record is decrypted as it is read, and nothing is kept.

Only a few callers are accepted in each turn of the loop, and the rest wait in the kernel. If one turn shook
every waiting hand, a stampede would time out the calls to etcd, the server would take itself for cut off and
send its nodes away, and the stampede would never end. Nor would it if the server shook hands with callers
who gave up while they waited, so it drops those unseen.
"""

import asyncio
import contextlib
import logging
import select
import socket
import ssl
from collections.abc import Callable
from typing import cast

ACCEPTS_PER_TURN = 4
LISTEN_BACKLOG = 8192
_RECORD_BYTES = 16 << 10
"""The most that a TLS record holds, so a read leaves nothing hidden inside OpenSSL."""
_received = memoryview(bytearray(64 * _RECORD_BYTES))
"""All connections read into this. A new buffer for each read would be cut short, and fragment the heap."""
_LINGER_S = 2.0
_WOULD_BLOCK = (ssl.SSLWantReadError, ssl.SSLWantWriteError, BlockingIOError)
_HUNG_UP = getattr(select, "POLLRDHUP", select.POLLHUP)

log = logging.getLogger(__name__)


class Listener:
    def __init__(
        self, host: str, port: int, tls: ssl.SSLContext, protocol: Callable[[], asyncio.Protocol]
    ) -> None:
        family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        self._socket = socket.create_server(address, family=family, backlog=LISTEN_BACKLOG)
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # accepted sockets inherit it
        self.port: int = self._socket.getsockname()[1]
        self._tls = tls
        self._protocol = protocol
        self._loop = asyncio.get_running_loop()
        self._retry: asyncio.TimerHandle | None = None
        self._listen()

    def close(self) -> None:
        if self._retry:
            self._retry.cancel()
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()

    def _listen(self) -> None:
        self._loop.add_reader(self._socket.fileno(), self._accept)

    def _accept(self) -> None:
        for _ in range(ACCEPTS_PER_TURN):
            try:
                plain, _ = self._socket.accept()
            except BlockingIOError:
                return
            except OSError as error:  # Out of descriptors, say. The caller stays in the queue.
                log.warning("cannot accept a node's connection: %s", error)
                self._loop.remove_reader(self._socket.fileno())
                self._retry = self._loop.call_later(_LINGER_S, self._listen)
                return
            with plain, contextlib.suppress(OSError):
                if not has_hung_up(plain):
                    plain.setblocking(False)
                    secured = self._tls.wrap_socket(plain, server_side=True, do_handshake_on_connect=False)
                    TlsTransport(secured, self._protocol()).read()


def has_hung_up(plain: socket.socket) -> bool:
    poller = select.poll()
    poller.register(plain, _HUNG_UP)
    return bool(poller.poll(0))


class TlsTransport(asyncio.Transport):
    """The protocol gets the connection before the handshake, so that its deadline for Hello covers that."""

    __slots__ = ("_closed", "_closing", "_loop", "_most_unsent_bytes", "_protocol", "_socket", "_unsent")

    def __init__(self, secured: ssl.SSLSocket, protocol: asyncio.Protocol) -> None:
        super().__init__()
        self._loop = asyncio.get_running_loop()
        self._socket = secured
        self._protocol = protocol
        self._unsent = bytearray()
        self._most_unsent_bytes = 64 << 10
        self._closing = self._closed = False
        self.resume_reading()
        protocol.connection_made(self)

    def read(self) -> None:
        """The first reads are the handshake. A full record is probably followed by more."""
        size, record_bytes, ended = 0, _RECORD_BYTES, False
        try:
            while record_bytes == _RECORD_BYTES and size < len(_received) and not self._closed:
                if self._closing:  # `read` is the shorter way, but does not outlast TLS.
                    record_bytes = self._socket.recv_into(_received, _RECORD_BYTES)
                else:
                    record_bytes = cast(int, self._socket.read(_RECORD_BYTES, _received[size:]))  # type: ignore[arg-type]
                size, ended = size + record_bytes, not record_bytes
        except _WOULD_BLOCK:
            pass
        except (OSError, ValueError):  # A caller that was gone before it was wrapped has no TLS to read.
            ended = True
        if size and not self._closing:
            try:
                self._protocol.data_received(bytes(_received[:size]))
            except Exception:
                log.exception("closing a node's connection after an error")
                ended = True
        if ended:
            self.abort()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if not self._closing:
            waiting = bool(self._unsent)
            self._unsent += data
            if not waiting:
                self._send()
            if len(self._unsent) > self._most_unsent_bytes:
                self._protocol.pause_writing()

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._most_unsent_bytes = high or self._most_unsent_bytes

    def pause_reading(self) -> None:
        if not self._closed:
            self._loop.remove_reader(self._socket.fileno())

    def resume_reading(self) -> None:
        if not self._closed:
            self._loop.add_reader(self._socket.fileno(), self.read)

    def is_closing(self) -> bool:
        return self._closing

    def close(self) -> None:
        """Send what is left, then read to the end: closing over unread bytes could destroy our last words."""
        if not self._closing:
            self._closing = True
            self.resume_reading()
            self._loop.call_later(_LINGER_S, self.abort)
            self._send()

    def abort(self) -> None:
        if not self._closed:
            self._closing = self._closed = True
            self._unsent.clear()
            self._loop.remove_reader(self._socket.fileno())
            self._loop.remove_writer(self._socket.fileno())
            self._socket.close()
            self._loop.call_soon(self._protocol.connection_lost, None)

    def _send(self) -> None:
        if self._closed:
            return
        try:
            while self._unsent:
                del self._unsent[: self._socket.write(self._unsent)]
            if self._closing:
                self._socket.shutdown(socket.SHUT_WR)
        except _WOULD_BLOCK:
            self._loop.add_writer(self._socket.fileno(), self._send_more)
        except OSError:
            self.abort()

    def _send_more(self) -> None:
        self._loop.remove_writer(self._socket.fileno())
        self._send()
