"""The nodes' port, which all of a server's doors share.

A door begins only a few handshakes in each turn of its loop, after it has served the nodes that it has. So it
admits callers at the rate at which it can finish with them. The rest go to its waiting room.
They would not be quiet in the kernel's queue, which holds 4,096 and ignores the others, who then call again
every second. Those who gave up while they waited are dropped unseen.
"""

import asyncio
import logging
import math
import resource
import socket
import ssl
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from switchback.server.door.rounds import Rounds
from switchback.server.door.tls_transport import NodeProtocol, Outbox, TlsTransport
from switchback.server.door.waiting_room import WaitingRoom, has_hung_up
from switchback.server.fleet_time.steady_clock import SteadyClock
from switchback.service.sockets import bind
from switchback.wire.calling import delay_acknowledgements

HANDSHAKES_PER_TURN = 8
MOST_WAITING = 32_768
"""Or half of the descriptors that the process may have. Each holds a few kilobytes in the kernel."""
CROWDED_AFTER_S = 1.0
"""Of a waiting room that has not been empty."""
_ACCEPTS_PER_TURN = 64
_LISTEN_BACKLOG = 8192
_RETRY_S = 1.0
_FULL_RETRY_S = 0.02

log = logging.getLogger(__name__)


class Listener:
    def __init__(
        self, host: str, port: int, tls: ssl.SSLContext, protocol: Callable[[], NodeProtocol]
    ) -> None:
        self._address = host, port
        self._socket: socket.socket | None = None
        self._waiting = WaitingRoom()
        self._most_waiting = min(MOST_WAITING, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2)
        self._shaking: asyncio.Task[None] | None = None
        self._empty_s = 0.0
        """When the waiting room was last empty."""
        self._unseen_since_s = math.inf
        """Since when the kernel's queue has not been empty."""
        self._outbox = Outbox()
        self._rounds = Rounds(SteadyClock())
        self._urgent = ThreadPoolExecutor(1, "urgent")
        self._urgent.submit(int).result()  # A thread keeps the priority that it began with.
        self._tls = tls
        self._protocol = protocol
        self._loop = asyncio.get_running_loop()

    def open(self) -> None:
        if self._socket is None:
            self._socket = bind(*self._address, _LISTEN_BACKLOG, reuse_port=True)
            self._socket.setblocking(False)
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # Accepted sockets inherit it.
            delay_acknowledgements(self._socket)
            self._listen()

    def close(self) -> None:
        if self._socket:
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()
            self._socket = None
        self._waiting.clear()

    def urgently(self, work: Callable[[], None]) -> None:
        """The loop stands still meanwhile, so the work may use it."""

        def work_and_send() -> None:
            work()
            self._outbox.send_all()

        self._urgent.submit(work_and_send).result()

    def read_round(self) -> None:
        self._rounds.read_all()

    def is_crowded(self) -> bool:
        return bool(self._waiting) and self._loop.time() - self._empty_s >= CROWDED_AFTER_S

    def waiting_tags(self) -> tuple[int, ...] | None:
        since_s = self._loop.time() - CROWDED_AFTER_S
        return None if self._unseen_since_s <= since_s else self._waiting.tags(since_s)

    def _listen(self) -> None:
        if self._socket:
            self._loop.add_reader(self._socket.fileno(), self._accept, self._socket)

    def _accept(self, listening: socket.socket) -> None:
        if self._shaking is None or self._shaking.done():
            self._shaking = self._loop.create_task(self._shake_hands())
        if not self._waiting:
            self._empty_s = self._loop.time()
        self._unseen_since_s = min(self._unseen_since_s, self._loop.time())
        for _ in range(_ACCEPTS_PER_TURN):
            if len(self._waiting) > self._most_waiting and not self._waiting.make_room():
                return self._rest(listening, _FULL_RETRY_S)
            try:
                self._waiting.add(listening.accept()[0], self._loop.time())
            except BlockingIOError:
                self._unseen_since_s = math.inf
                return
            except ConnectionAbortedError:
                continue
            except OSError as error:  # It is out of descriptors, say. Callers stay in the queue.
                log.warning("cannot accept a node's connection: %s", error)
                return self._rest(listening, _RETRY_S)

    def _rest(self, listening: socket.socket, rest_s: float) -> None:
        """A loop that spun on callers whom it cannot accept would take time from their handshakes."""
        self._loop.remove_reader(listening.fileno())
        self._loop.call_later(rest_s, self._listen)

    async def _shake_hands(self) -> None:
        while self._waiting:
            await self._take_turn()
            self._waiting.tell(self._loop.time())

    async def _take_turn(self) -> None:
        for _ in range(min(HANDSHAKES_PER_TURN, len(self._waiting))):
            if has_hung_up(plain := self._waiting.take()):
                plain.close()
            else:
                TlsTransport(plain, self._tls, self._protocol(), self._outbox, self._rounds).read()
        await asyncio.sleep(0)
