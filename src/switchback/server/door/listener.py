"""The nodes' port, which all of a server's doors share.

A door begins only a few handshakes at a time, in a thread that runs when the server has nothing better to do.
So it admits callers at the rate at which the server can finish with them. The rest go to its waiting room.
They would not be quiet in the kernel's queue, which holds 4,096 and ignores the others, who then call again
every second. Those who gave up while they waited are dropped unseen.
"""

import asyncio
import contextlib
import logging
import os
import resource
import socket
import ssl
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from switchback.server.door.tls_transport import Outbox, Session, TlsTransport
from switchback.server.door.waiting_room import WaitingRoom, has_hung_up
from switchback.service.sockets import bind
from switchback.wire.calling import delay_acknowledgements

HANDSHAKES_PER_TURN = 5
_TURNS_AT_ONCE = 2
"""So the thread has the next turn ready when it finishes one."""
HANDSHAKE_NICENESS = 8
"""A handshake is of no use until the replay or the commit that its node waits for has been done."""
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
        self, host: str, port: int, tls: ssl.SSLContext, protocol: Callable[[], asyncio.Protocol]
    ) -> None:
        self._address = host, port
        self._socket: socket.socket | None = None
        self._waiting = WaitingRoom()
        self._most_waiting = min(MOST_WAITING, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2)
        self._shaking: list[asyncio.Task[None]] = []
        self._thread = ThreadPoolExecutor(1, "handshakes", os.nice, (HANDSHAKE_NICENESS,))
        self._empty_s = 0.0
        """When the waiting room was last empty."""
        self._outbox = Outbox()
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

    def is_crowded(self) -> bool:
        return bool(self._waiting) and self._loop.time() - self._empty_s >= CROWDED_AFTER_S

    def _listen(self) -> None:
        if self._socket:
            self._loop.add_reader(self._socket.fileno(), self._accept, self._socket)

    def _accept(self, listening: socket.socket) -> None:
        self._waiting.tell(self._loop.time())
        self._shaking = [task for task in self._shaking if not task.done()]
        if len(self._shaking) < _TURNS_AT_ONCE:
            self._shaking.append(self._loop.create_task(self._shake_hands()))
        if not self._waiting:
            self._empty_s = self._loop.time()
        for _ in range(_ACCEPTS_PER_TURN):
            if len(self._waiting) > self._most_waiting and not self._waiting.make_room():
                return self._rest(listening, _FULL_RETRY_S)
            try:
                self._waiting.add(listening.accept()[0], self._loop.time())
            except BlockingIOError:
                return
            except ConnectionAbortedError:
                continue
            except OSError as error:  # It is out of descriptors, say. Callers stay in the queue.
                log.warning("cannot accept a node's connection: %s", error)
                return self._rest(listening, _RETRY_S)

    def _rest(self, listening: socket.socket, rest_s: float) -> None:
        """A loop that spun on callers whom it cannot accept would starve the thread that shakes hands."""
        self._loop.remove_reader(listening.fileno())
        self._loop.call_later(rest_s, self._listen)

    async def _shake_hands(self) -> None:
        while self._waiting:
            await self._take_turn()
            self._waiting.tell(self._loop.time())

    async def _take_turn(self) -> None:
        begun: list[tuple[socket.socket, Session]] = []
        while self._waiting and len(begun) < HANDSHAKES_PER_TURN:
            if has_hung_up(plain := self._waiting.take()):
                plain.close()
            else:
                begun.append((plain, self._tls._wrap_socket(plain, True)))  # type: ignore[attr-defined]
        await self._loop.run_in_executor(self._thread, _answer_hellos, [session for _, session in begun])
        for plain, session in begun:
            TlsTransport(plain, session, self._protocol(), self._outbox).read()


def _answer_hellos(sessions: list[Session]) -> None:
    """This step is most of a handshake's cost, and lets go of the interpreter. Its transport meets any
    error."""
    for session in sessions:
        with contextlib.suppress(OSError):
            session.do_handshake()
