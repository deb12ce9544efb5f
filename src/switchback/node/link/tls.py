"""TLS connections, straight on non-blocking sockets.

asyncio's TLS transport keeps a 256 KiB buffer for each connection, and gives up the GIL several times for
each message. Beside a busy thread, every one of those is a wait. Here a message is one call.

The sockets and their TLS sessions are the C types beneath `socket` and `ssl`, whose classes gevent and
eventlet replace with ones that wait in their own way.
"""

import _socket
import _ssl
import asyncio
import contextlib
import errno
import fcntl
import os
import socket
import ssl
import struct
import sys
import termios
import time
import weakref
from collections.abc import Callable
from typing import Any

from switchback.config import TLS_CURVE, TLS_NAME
from switchback.node.link.dialer import PLAIN_CALL, Call
from switchback.node.unpatched import Socket, start_thread
from switchback.wire.addresses import host_and_port
from switchback.wire.calling import QUEUED, delay_acknowledgements

TCP_TIMEOUT_S = 1.2
QUICK_BYTES = 256 << 10
"""A link that has carried more since the last look is not crowded, so a second of silence is an end."""
CROWDED_FOR_S = 15.0
"""After a link was last found slow, if that was twice. TCP may wait so long to send a lost packet again."""
_TCP_INFO = struct.Struct("24xI28xI60xQ16xI80xI")
"""Of Linux's `tcp_info`: unacked, last_ack_recv, bytes_acked, notsent_bytes and snd_wnd."""
HANDSHAKE_TIMEOUT_S = 60.0
"""A busy server's queue can be this long, and a caller who gives up has cost it packets for nothing."""
QUEUE_PROBE_S = 10
"""Meanwhile the kernel checks this often that the server's machine is still there."""
RECORD_BYTES = 16 << 10
"""The most that a TLS record holds, so a read leaves nothing hidden inside OpenSSL."""
WRITE_BYTES = 256 << 10

sockets: "weakref.WeakKeyDictionary[Socket, os.stat_result]" = weakref.WeakKeyDictionary()
"""A forked child closes its copies of these, or else the connections would outlive the parent."""


class _Context(_ssl._SSLContext):
    """`truststore` replaces the class above the C type with one that keeps its authorities elsewhere."""

    def set_alpn_protocols(self, protocols: list[str]) -> None:
        joined = b"".join(bytes([len(each)]) + each.encode("ascii") for each in protocols)
        self._set_alpn_protocols(joined)  # type: ignore[attr-defined]


def trusting(authority: str) -> ssl.SSLContext:
    context: Any = _Context(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cadata=authority)
    context.set_ecdh_curve(TLS_CURVE)
    return context  # type: ignore[no-any-return]


class TlsConnection:
    def __init__(self, plain: Socket, context: ssl.SSLContext) -> None:
        self._socket = plain
        self._session: Any = context._wrap_socket(plain, False, TLS_NAME)  # type: ignore[attr-defined]
        self._descriptor = plain.fileno()
        self._loop = asyncio.get_running_loop()
        self._corked = self._heard = False
        self._unsent = bytearray()
        """The link's credit bounds this."""
        self._received: asyncio.Future[bytes] | None = None
        self._acked_bytes = self._moves = 0
        """When `is_moving` was last asked, and how often in a row it has found more."""
        self._written_s, self._moved_s, self._is_stuck = 0.0, 0.0, False

    async def shake_hands(self, on_queued: Callable[[], None]) -> None:
        end_s = time.monotonic() + HANDSHAKE_TIMEOUT_S
        if sys.platform == "linux":
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, QUEUE_PROBE_S)
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 3)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        began = is_late = False
        while True:
            try:
                if began and self._is_queued():
                    on_queued()
                self._session.do_handshake()
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
                return
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError, BlockingIOError) as wanted:
                writing = isinstance(wanted, ssl.SSLWantWriteError)
            # ClientHello has gone. Finished will wait for the first write, and share its packet.
            self._cork(began := not writing)
            if is_late:
                raise TimeoutError(f"no TLS handshake within {HANDSHAKE_TIMEOUT_S:g} s")
            is_late = await _until_ready(self._descriptor, end_s, writing=writing)

    def _is_queued(self) -> bool:
        """Take the door's notice, which TLS must not see. Raises BlockingIOError if nothing has come."""
        queued = not self._heard and self._socket.recv(1, socket.MSG_PEEK) == QUEUED
        self._heard = True
        return queued and bool(self._socket.recv(1))

    def give_up(self) -> None:
        """A reset is one packet, where a goodbye is three."""
        self._is_stuck = True
        self.abort()

    async def read(self) -> bytes:
        if not self._is_open:
            return b""
        if self._received is None:
            self._loop.add_reader(self._descriptor, self._receive)
        self._received = asyncio.Future(loop=self._loop)
        return await self._received

    def _receive(self) -> None:
        """Empty the socket here. Left to the reading task, it would be reported twice, and read twice."""
        received = self._received
        if received is not None and not received.done():
            try:
                received.set_result(self._session.read(RECORD_BYTES))
            except ssl.SSLEOFError:
                received.set_result(b"")
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                pass
            except OSError as error:
                received.set_exception(error)

    def write(self, data: bytes) -> None:
        waiting = bool(self._unsent)
        self._unsent += data
        self._written_s, self._is_stuck = time.monotonic(), False
        if self._is_open and not waiting and not self._send():
            self._loop.add_writer(self._descriptor, self._send_more)
        self._cork(False)

    def has_unread(self) -> bool:
        taken = self._received is not None and self._received.done()
        return taken or self._queued_bytes(termios.FIONREAD) != 0

    def has_undelivered(self) -> bool:
        """Only Linux can tell. Elsewhere a stalled server is left as soon as a dead one."""
        return sys.platform != "linux" or bool(self._unsent) or self._queued_bytes(termios.TIOCOUTQ) != 0

    def is_moving(self) -> bool:
        if sys.platform != "linux" or not self._is_open:
            return False
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        unacked, last_ack_ms, acked_bytes, unsent, window = _TCP_INFO.unpack(
            info.ljust(_TCP_INFO.size, b"\0")
        )
        flying = bool(unacked or (unsent and window))  # A full queue on this machine leaves them unsent.
        before_bytes, self._acked_bytes = self._acked_bytes, acked_bytes
        if (now_s := time.monotonic()) - self._moved_s > CROWDED_FOR_S:
            self._moves = 0
        lately = self._moves or now_s - last_ack_ms / 1000 > self._written_s
        if acked_bytes - before_bytes > QUICK_BYTES:
            self._moves, lately = 0, last_ack_ms < 1000
        if flying and lately and acked_bytes > before_bytes:
            self._moves, self._moved_s = self._moves + 1, now_s
        elif not (flying and self._moves > 1):
            self._moves, self._is_stuck = 0, flying
        return self._moves > 0

    def _cork(self, wanted: bool) -> None:
        if wanted != self._corked and self._is_open and sys.platform == "linux":
            self._corked = wanted
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, wanted)
            delay_acknowledgements(self._socket)

    def _queued_bytes(self, request: int) -> int:
        return int.from_bytes(fcntl.ioctl(self._descriptor, request, bytes(4)), sys.byteorder)

    def _send(self) -> bool:
        """False if the socket is full."""
        try:
            while self._unsent:
                del self._unsent[: self._session.write(self._unsent[:WRITE_BYTES])]
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            return False
        except OSError:  # `read` reports the end, after any last words such as a Refuse.
            self._unsent.clear()
        return True

    def _send_more(self) -> None:
        if self._send():
            self._loop.remove_writer(self._descriptor)

    @property
    def _is_open(self) -> bool:
        return self._socket.fileno() >= 0

    def abort(self) -> None:
        if self._is_open:
            if self._is_stuck:  # Or else the kernel would go on sending what the next connection repeats.
                with contextlib.suppress(OSError):
                    self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self._loop.remove_reader(self._descriptor)
            self._loop.remove_writer(self._descriptor)
            self._socket.close()
            if self._received is not None and not self._received.done():
                self._received.set_result(b"")


async def open_tls(context: ssl.SSLContext, address: str, call: Call = PLAIN_CALL) -> TlsConnection:
    plain = await _open_tcp(*host_and_port(address))
    context.set_alpn_protocols([call.caller.label])  # The session takes a copy as it is made.
    connection = TlsConnection(plain, context)
    try:
        await connection.shake_hands(call.on_queued)
    except BaseException:
        connection.give_up()
        raise
    return connection


async def _look_up(host: str, port: int) -> list[Any]:
    """A name may take long, so it gets a thread. The loop's own pool would be green under gevent."""
    with contextlib.suppress(socket.gaierror):
        return _socket.getaddrinfo(host, port, 0, socket.SOCK_STREAM, 0, socket.AI_NUMERICHOST)
    loop, finished = asyncio.get_running_loop(), asyncio.Event()
    found: list[Any] = []
    failures: list[Exception] = []

    def look_up() -> None:
        try:
            found.extend(_socket.getaddrinfo(host, port, 0, socket.SOCK_STREAM))
        except Exception as error:
            failures.append(error)
        with contextlib.suppress(RuntimeError):  # The loop has closed.
            loop.call_soon_threadsafe(finished.set)

    start_thread(look_up)
    await finished.wait()
    if failures:
        raise failures[0]
    return found


async def _until_ready(descriptor: int, end_s: float, *, writing: bool) -> bool:
    """True if `end_s` has come. The caller tries the socket either way, since this loop may have stalled."""
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    timer = loop.call_later(end_s - time.monotonic(), ready.set)
    (loop.add_writer if writing else loop.add_reader)(descriptor, ready.set)
    try:
        await ready.wait()
    finally:
        timer.cancel()
        (loop.remove_writer if writing else loop.remove_reader)(descriptor)
    return time.monotonic() >= end_s


async def _connect(plain: Socket, address: Any) -> None:
    end_s, is_late = time.monotonic() + TCP_TIMEOUT_S, False
    delay_acknowledgements(plain)
    while (code := plain.connect_ex(address)) in (errno.EINPROGRESS, errno.EALREADY):
        if is_late:
            raise TimeoutError
        is_late = await _until_ready(plain.fileno(), end_s, writing=True)
    if code not in (0, errno.EISCONN):
        raise OSError(code, os.strerror(code))


async def _open_tcp(host: str, port: int) -> Socket:
    failure = OSError(f"{host} has no address")
    for family, kind, protocol, _, address in await _look_up(host, port):
        plain = Socket(family, kind, protocol)
        sockets[plain] = os.fstat(plain.fileno())
        plain.setblocking(False)
        try:
            await _connect(plain, address)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        except BaseException as error:
            plain.close()
            if not isinstance(error, OSError):
                raise
            failure = error
        else:
            return plain
    raise failure
