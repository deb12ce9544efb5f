"""The nodes' port.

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

from switchback.server.ingest.tls_transport import TlsTransport

ACCEPTS_PER_TURN = 4
_LISTEN_BACKLOG = 8192
_RETRY_S = 1.0
_HUNG_UP = getattr(select, "POLLRDHUP", select.POLLHUP)

log = logging.getLogger(__name__)


class Listener:
    def __init__(
        self, host: str, port: int, tls: ssl.SSLContext, protocol: Callable[[], asyncio.Protocol]
    ) -> None:
        family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        self._socket = socket.create_server(address, family=family, backlog=_LISTEN_BACKLOG)
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # accepted sockets inherit it
        self.port: int = self._socket.getsockname()[1]
        self._tls = tls
        self._protocol = protocol
        self._loop = asyncio.get_running_loop()
        self._listen()

    def close(self) -> None:
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()

    def _listen(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._accept)

    def _accept(self) -> None:
        for _ in range(ACCEPTS_PER_TURN):
            try:
                plain, _ = self._socket.accept()
            except BlockingIOError:
                return
            except ConnectionAbortedError:
                continue
            except OSError as error:  # It is out of descriptors, say. Callers stay in the queue.
                log.warning("cannot accept a node's connection: %s", error)
                self._loop.remove_reader(self._socket.fileno())
                self._loop.call_later(_RETRY_S, self._listen)
                return
            with plain, contextlib.suppress(OSError):
                if not _has_hung_up(plain):
                    plain.setblocking(False)
                    secured = self._tls.wrap_socket(plain, server_side=True, do_handshake_on_connect=False)
                    TlsTransport(secured, self._protocol()).read()


def _has_hung_up(plain: socket.socket) -> bool:
    poller = select.poll()
    poller.register(plain, _HUNG_UP)
    return bool(poller.poll(0))
