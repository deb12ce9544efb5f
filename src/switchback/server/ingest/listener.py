"""The nodes' port: accepting callers, and reading their sockets in rounds.

A thousand messages a second would wake the event loop a thousand times, each time with cold caches, and that
costs a third as much again as the work itself. So these sockets have a selector of their own. While
they are few, the loop watches it. Once they are many, it looks only once a round, so a ping may wait for
that long. That widens its bound on fleet time by as much, and cannot make it wrong.

Only a few callers are accepted in each turn of the loop, and the rest wait in the kernel. If one turn shook
every waiting hand, a stampede would time out the calls to etcd, the server would take itself for cut off and
send its nodes away, and the stampede would never end. Nor would it if the server shook hands with callers
who gave up while they waited, so it drops those unseen.
"""

import asyncio
import contextlib
import logging
import select
import selectors
import socket
import ssl
from collections.abc import Callable

from switchback.server.ingest.tls_transport import TlsTransport

ROUND_S = 0.01
ROUNDS_FROM_SOCKETS = 500
ACCEPTS_PER_TURN = 4
_LISTEN_BACKLOG = 8192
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
        self._selector = selectors.DefaultSelector()
        self._selector.register(self._socket, selectors.EVENT_READ, self._accept)
        self._loop = asyncio.get_running_loop()
        self._next_round: asyncio.Handle | None = None
        """None while the loop watches the selector."""
        self._more_callers = False
        self._loop.add_reader(self._selector.fileno(), self._round)

    def close(self) -> None:
        if self._next_round:
            self._next_round.cancel()
        self._loop.remove_reader(self._selector.fileno())
        self._socket.close()

    def _round(self) -> None:
        began_s, self._more_callers = self._loop.time(), False
        for key, _ in self._selector.select(0):
            key.data()
        # Going by the traffic would switch far more often, and each switch walks every socket in the kernel.
        if len(self._selector.get_map()) >= ROUNDS_FROM_SOCKETS:
            if self._next_round is None:
                self._loop.remove_reader(self._selector.fileno())
            self._next_round = self._loop.call_at(
                began_s + (0 if self._more_callers else ROUND_S), self._round
            )
        elif self._next_round:
            self._next_round = None
            self._loop.add_reader(self._selector.fileno(), self._round)

    def _accept(self) -> None:
        for _ in range(ACCEPTS_PER_TURN):
            try:
                plain, _ = self._socket.accept()
            except BlockingIOError:
                return
            except OSError as error:
                log.warning("cannot accept a node's connection: %s", error)
                return
            with plain, contextlib.suppress(OSError):
                if not _has_hung_up(plain):
                    plain.setblocking(False)
                    secured = self._tls.wrap_socket(plain, server_side=True, do_handshake_on_connect=False)
                    TlsTransport(secured, self._selector, self._protocol()).serve()
        self._more_callers = True


def _has_hung_up(plain: socket.socket) -> bool:
    poller = select.poll()
    poller.register(plain, _HUNG_UP)
    return bool(poller.poll(0))
