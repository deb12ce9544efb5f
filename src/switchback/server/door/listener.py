"""The nodes' port, which all of a server's doors share.

A door begins only a few handshakes in each turn of its loop, after it has served the nodes that it has. So it
admits callers at the rate at which it can finish with them. The rest go to its waiting room.
They would not be quiet in the kernel's queue, which holds 4,096 and ignores the others, who then call again
every second. Those who gave up while they waited are dropped unseen.

No caller is kept out in secret, since its silence would count against it. The door tells of whoever waits, in
the room or in the kernel, and of whoever it has no descriptor for.
"""

import asyncio
import logging
import math
import resource
import socket
import ssl
from collections.abc import Callable

from switchback.clock import SECOND_US
from switchback.server.door.read_queue import REST_S, ReadQueue, is_readable
from switchback.server.door.rounds import Rounds
from switchback.server.door.tls_transport import NodeProtocol, Outbox, TlsTransport
from switchback.server.door.waiting_room import WaitingRoom, caller_of, has_hung_up
from switchback.server.fleet_time.steady_clock import SteadyClock
from switchback.server.ticks import LARGE_DOOR
from switchback.service.sockets import bind
from switchback.wire.calling import delay_acknowledgements

HANDSHAKES_PER_TURN = 8
MOST_WAITING = 32_768
"""Or half of the descriptors that the process may have. Each holds a few kilobytes in the kernel."""
CROWDED_AFTER_S = 1.0
"""Of a waiting room that has not been empty."""
_MOST_SPARE = 512
"""Descriptors that no node gets, so that the door can still call any owner, and see who else is calling."""
_WARN_EVERY_S = 60
_ACCEPTS_PER_TURN = 64
_DROPS_PER_TURN = 256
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
        descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._most_waiting = min(MOST_WAITING, descriptors // 2)
        self._first_spare = descriptors - min(_MOST_SPARE, descriptors // 16)
        """The kernel gives out the lowest descriptor that is free."""
        self._turned_away: set[int] = set()
        self._lost_unknown_s = self._warned_s = -math.inf
        """The first is when a caller that gave no tag was last turned away."""
        self._shaking: asyncio.Task[None] | None = None
        self._empty_s = 0.0
        """When the waiting room was last empty."""
        self._unseen_since_s = math.inf
        """Since when the kernel's queue has not been empty."""
        self._outbox = Outbox()
        self._queue, self._rounds = ReadQueue(SteadyClock(), self._is_large), Rounds(SteadyClock())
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

    def read_round(self) -> bool:
        return self._rounds.read_some()

    def is_crowded(self) -> bool:
        since_s = self._loop.time() - CROWDED_AFTER_S
        return (bool(self._waiting) and self._empty_s <= since_s) or self._has_unseen(since_s)

    def waiting_tags(self) -> tuple[int, ...] | None:
        since_s = self._loop.time() - CROWDED_AFTER_S
        return None if self._has_unseen(since_s) else self._waiting.tags(since_s)

    def turned_away(self) -> set[int]:
        tags, self._turned_away = self._turned_away, set()
        return tags

    def _has_unseen(self, since_s: float) -> bool:
        """Whether nodes have been kept waiting since then, and nobody knows of which clusters."""
        if self._unseen_since_s <= since_s and not (self._socket and is_readable(self._socket.fileno())):
            self._unseen_since_s = math.inf  # `accept` fails for want of a descriptor even with no caller.
        is_behind = self._queue.behind_us > CROWDED_AFTER_S * SECOND_US
        return is_behind or self._unseen_since_s <= since_s or since_s <= self._lost_unknown_s

    def _is_large(self) -> bool:
        return len(self._queue) + len(self._rounds) >= LARGE_DOOR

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
                plain = listening.accept()[0]
            except BlockingIOError:
                self._unseen_since_s = math.inf
                return self._rest(listening, REST_S) if self._is_large() else None
            except ConnectionAbortedError:
                continue
            except OSError as error:  # The machine is out of memory, say. Callers stay in the queue.
                log.warning("cannot accept a node's connection: %s", error)
                return self._rest(listening, _RETRY_S)
            if plain.fileno() < self._first_spare:
                self._waiting.add(plain, self._loop.time())
            else:
                self._turn_away(plain)

    def _turn_away(self, plain: socket.socket) -> None:
        """Another door may have room."""
        with plain:
            caller, now_s = caller_of(plain), self._loop.time()
        if caller and caller.tag is not None:
            self._turned_away.add(caller.tag)
        else:
            self._lost_unknown_s = now_s
        if now_s - self._warned_s >= _WARN_EVERY_S:
            self._warned_s = now_s
            log.warning("turning nodes away, since a door may open no more files: raise `ulimit -n`")

    def _rest(self, listening: socket.socket, rest_s: float) -> None:
        """A loop that spun on callers whom it cannot accept would take time from their handshakes."""
        self._loop.remove_reader(listening.fileno())
        self._loop.call_later(rest_s, self._listen)

    async def _shake_hands(self) -> None:
        while self._waiting:
            await self._take_turn()
            self._waiting.tell(self._loop.time())

    async def _take_turn(self) -> None:
        shaken = dropped = 0
        while self._waiting and shaken < HANDSHAKES_PER_TURN and dropped < _DROPS_PER_TURN:
            if has_hung_up(plain := self._waiting.take()):
                dropped += 1
                plain.close()
            else:
                shaken += 1
                protocol = self._protocol()
                TlsTransport(plain, self._tls, protocol, self._outbox, self._queue, self._rounds).read()
        await asyncio.sleep(0)
