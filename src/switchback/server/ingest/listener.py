"""The nodes' port.

Callers wait in the kernel until the server can finish with them: while too many have been accepted and not
yet welcomed, no more are. Handshakes also get only a share of each turn of the loop, so heartbeats, halts and
commits go first. A caller who gave up while it waited is dropped unseen.
"""

import asyncio
import contextlib
import logging
import select
import socket
import ssl
import time
from collections.abc import Callable

from switchback.server.ingest.tls_transport import TlsTransport

_TURN_S = 0.004, 0.04
"""The least and the most that handshakes get of a turn. Between them, it is half of what all else took."""
_LOOK_AGAIN_S = 0.02
_LISTEN_BACKLOG = 8192
_RETRY_S = 1.0
_HUNG_UP = getattr(select, "POLLRDHUP", select.POLLHUP)

log = logging.getLogger(__name__)


class Listener:
    def __init__(
        self,
        host: str,
        port: int,
        tls: ssl.SSLContext,
        protocol: Callable[[], asyncio.Protocol],
        has_room: Callable[[], bool] = lambda: True,
    ) -> None:
        family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        self._socket = socket.create_server(address, family=family, backlog=_LISTEN_BACKLOG)
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # accepted sockets inherit it
        self.port: int = self._socket.getsockname()[1]
        self._tls = tls
        self._protocol = protocol
        self._has_room = has_room
        self._left_s = 0.0
        """When the last turn of handshakes ended."""
        self._loop = asyncio.get_running_loop()
        self._listen()

    def close(self) -> None:
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()

    def _listen(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._accept)

    def _accept(self) -> None:
        began_s = time.monotonic()
        try:
            self._accept_until(began_s + min(max((began_s - self._left_s) / 2, _TURN_S[0]), _TURN_S[1]))
        finally:
            self._left_s = time.monotonic()

    def _rest(self, seconds: float) -> None:
        self._loop.remove_reader(self._socket.fileno())
        self._loop.call_later(seconds, self._listen)

    def _accept_until(self, end_s: float) -> None:
        while time.monotonic() < end_s:
            if not self._has_room():
                return self._rest(_LOOK_AGAIN_S)
            try:
                plain, _ = self._socket.accept()
            except BlockingIOError:
                return
            except ConnectionAbortedError:
                continue
            except OSError as error:  # It is out of descriptors, say. Callers stay in the queue.
                log.warning("cannot accept a node's connection: %s", error)
                return self._rest(_RETRY_S)
            with plain, contextlib.suppress(OSError):
                if not _has_hung_up(plain):
                    plain.setblocking(False)
                    secured = self._tls.wrap_socket(plain, server_side=True, do_handshake_on_connect=False)
                    TlsTransport(secured, self._protocol()).read()


def _has_hung_up(plain: socket.socket) -> bool:
    poller = select.poll()
    poller.register(plain, _HUNG_UP)
    return bool(poller.poll(0))
