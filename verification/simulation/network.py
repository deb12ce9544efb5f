"""Messages between machines: delayed, lost, or held by a partition until it heals.

A connection keeps TCP's promise, so within one a loss shows as a delay or a reset. Calls have no order.
"""

import asyncio
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Coroutine
from functools import partial
from random import Random
from typing import Any, NamedTuple, TypeVar

from switchback.http_client import RefusedError
from verification.simulation.loop import Process

T = TypeVar("T")

Side = tuple[str, ...]
"""The places whose names start with one of these."""
EVERYONE: Side = ("",)
LONGEST_DELAY_S = 4.0
_RETRANSMIT_S = 1.0
_CONNECT_TIMEOUT_S = 1.2
_HANDSHAKE_TIMEOUT_S = 10.0


class Costs(NamedTuple):
    """CPU-seconds for a server. In most runs nothing costs any, so that they can be about other things."""

    handshake_s: float = 0
    read_s: float = 0
    write_s: float = 0
    """These three are for a node's connection."""


class Network:
    def __init__(self, random: Random, counts: Counter[str]) -> None:
        self.random = random
        self.counts = counts
        self.latency_s = 0.002
        self.apart_s: Callable[[str, str], float] = lambda source, target: 0
        """What distance adds to that, one way."""
        self.costs = Costs()
        self.trouble = 0.0
        """The share of messages that are lost or long delayed."""
        self.echo = 0.0
        """The share of a node's reads and sends that come with an old grant or an old batch."""
        self.listeners: dict[str, tuple[Process, Callable[[], asyncio.Protocol]]] = {}
        self._loop = asyncio.get_running_loop()
        self._kernel = Process("network")
        self._accepting: defaultdict[Process, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._cuts: list[tuple[Side, Side]] = []
        self._held: list[tuple[str, str, Callable[[], object]]] = []

    def cut(self, sources: Side, targets: Side, *, one_way: bool = False) -> Callable[[], None]:
        """Returns what heals it."""
        cuts = [(sources, targets)] if one_way else [(sources, targets), (targets, sources)]
        self._cuts += cuts

        def heal() -> None:
            for cut in cuts:
                self._cuts.remove(cut)
            held, self._held = self._held, []
            for message in held:
                self._later(self.random.uniform(0, _RETRANSMIT_S), *message)

        return heal

    def blocked(self, source: str, target: str) -> bool:
        return any(source.startswith(a) and target.startswith(b) and source != target for a, b in self._cuts)

    def troubled(self, share: float = 1.0) -> bool:
        return self.trouble > 0 and self.random.random() < self.trouble * share

    def echoes(self) -> bool:
        return self.echo > 0 and self.random.random() < self.echo

    def send(self, source: str, target: str, arrive: Callable[[], object], *, reliable: bool = False) -> None:
        delay_s = self.latency_s * self.random.uniform(0.05, 1) + self.apart_s(source, target)
        if not reliable and (self.troubled(0.5) or (self.blocked(source, target) and self._coin())):
            self.counts["message.lost"] += 1
            return
        if self.troubled(0.5):
            self.counts["message.delayed"] += 1
            delay_s += LONGEST_DELAY_S * self.random.random() ** 2
        self._later(delay_s, source, target, arrive)

    def _coin(self) -> bool:
        return self.random.random() < 0.5

    def _later(self, delay_s: float, source: str, target: str, arrive: Callable[[], object]) -> None:
        when_s = self._loop.time() + delay_s
        self._loop.call_at(when_s, self._arrive, source, target, arrive, context=self._kernel.context)

    def _arrive(self, source: str, target: str, arrive: Callable[[], object]) -> None:
        if self._cuts and self.blocked(source, target):
            self._held.append((source, target, arrive))
        else:
            arrive()

    async def call(self, caller: Process, callee: Process, work: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """May hang for ever. The work goes on when the caller gives up."""
        answer: asyncio.Future[Callable[[], T]] = self._loop.create_future()

        def reply(result: Callable[[], T]) -> None:
            callee.at_death.pop(reset, None)
            self.send(callee.place, caller.place, partial(settle, answer, result))

        def refused() -> T:
            raise RefusedError(f"{callee.place} closed the connection")

        def finished(task: asyncio.Task[T]) -> None:
            if not task.cancelled():
                task.exception()
                reply(task.result)

        def arrive() -> None:
            if callee.dead:
                reset()
            else:
                callee.at_death[reset] = None
                callee.spawn(work()).add_done_callback(finished)

        reset = partial(reply, refused)
        if not caller.dead:
            self.send(caller.place, callee.place, arrive)
        return (await answer)()

    async def connect(self, caller: Process, address: str) -> "Socket":
        """With the timing of `node.tls`: TCP tries twice, and TLS waits longer for a paused server."""
        from_server = any(caller.place == each.place for each, _ in self.listeners.values())
        costs: Callable[[], Costs] = Costs if from_server else lambda: self.costs
        there = address.partition(":")[0]

        def silent() -> bool:
            return self.blocked(caller.place, there) or self.blocked(there, caller.place) or self.troubled()

        if silent():
            await asyncio.sleep(_RETRANSMIT_S)
            if silent():
                await asyncio.sleep(_CONNECT_TIMEOUT_S - _RETRANSMIT_S)
                raise TimeoutError
        listener = self.listeners.get(address)
        await asyncio.sleep(
            4 * self.latency_s * self.random.uniform(0.05, 1) + 4 * self.apart_s(caller.place, there)
        )
        if listener is None:
            raise ConnectionRefusedError
        server, protocol = listener
        async with asyncio.timeout(_HANDSHAKE_TIMEOUT_S):
            while not (server.running or server.dead):
                await asyncio.sleep(0.1)
            if costs().handshake_s and not server.dead:
                await self._shake_hands(server)
        if server.dead:
            raise ConnectionRefusedError
        return Socket(self, caller, server, protocol(), costs)

    async def _shake_hands(self, server: Process) -> None:
        """Callers queue, and one who gives up while waiting costs nothing. One who is being served does."""
        turn, done = self._accepting[server], self._loop.create_future()

        async def serve() -> None:
            async with turn:
                if not done.done():
                    self.counts["handshakes"] += 1
                    server.spend(self.costs.handshake_s)
                    await asyncio.sleep(0)
                    settle(done, None)

        server.at_death[reset := partial(settle, done, None)] = None
        server.start(serve())
        try:
            await done
        finally:
            server.at_death.pop(reset, None)


def settle(future: asyncio.Future[T], result: T) -> None:
    if not future.done():
        future.set_result(result)


class _Lane:
    """One direction of a connection. No bytes mean its end."""

    def __init__(self, network: Network, source: str, target: str, deliver: Callable[[bytes], None]) -> None:
        self._send = partial(network.send, source, target, reliable=True)
        self._random = network.random
        self._deliver = deliver
        self._flying: deque[list[bytes]] = deque()
        self.ended = False

    @property
    def flying(self) -> bool:
        return bool(self._flying)

    def write(self, data: bytes) -> None:
        if self.ended:
            return
        self.ended = not data
        split = self._random.randrange(1, len(data)) if len(data) > 1 and self._random.random() < 0.03 else 0
        for part in (data[:split], data[split:]) if split else (data,):
            slot: list[bytes] = []
            self._flying.append(slot)
            self._send(partial(self._arrive, slot, part))

    def _arrive(self, slot: list[bytes], data: bytes) -> None:
        slot.append(data)
        while self._flying and self._flying[0]:
            self._deliver(self._flying.popleft()[0])


class Socket:
    """A client's end of a connection: a `node.dialer.Connection`."""

    def __init__(
        self,
        network: Network,
        client: Process,
        server: Process,
        protocol: asyncio.Protocol,
        costs: Callable[[], Costs],
    ) -> None:
        self._network = network
        self._client = client
        self._server_place = server.place
        self._inbox: asyncio.Queue[bytes] = asyncio.Queue()
        down = _Lane(network, server.place, client.place, self._inbox.put_nowait)
        self.far_end = _Transport(server, protocol, down, costs)
        self._up = _Lane(network, client.place, server.place, partial(server.soon, self.far_end.receive))
        client.at_death[self.abort] = None

    async def read(self) -> bytes:
        return b"" if self._up.ended else await self._inbox.get()

    def write(self, data: bytes) -> None:
        if self._network.troubled(0.1):
            self._network.counts["connection.reset"] += 1
            self.abort()
        elif data and not self._client.dead:
            self._up.write(data)

    def has_unread(self) -> bool:
        return not self._inbox.empty()

    def has_undelivered(self) -> bool:
        return self._up.flying or self._network.blocked(self._server_place, self._client.place)

    def is_moving(self) -> bool:
        return False

    def abort(self) -> None:
        self._client.at_death.pop(self.abort, None)
        self._up.write(b"")
        self._inbox.put_nowait(b"")


class _Transport(asyncio.Transport):
    """A server's end of a connection."""

    def __init__(
        self, server: Process, protocol: asyncio.Protocol, lane: _Lane, costs: Callable[[], Costs]
    ) -> None:
        super().__init__()
        self._costs = costs
        self.unread: deque[bytes] = deque()
        self._server = server
        self._protocol = protocol
        self._lane = lane
        self._reading = True
        server.at_death[self.close] = None
        server.soon(protocol.connection_made, self)

    def receive(self, *data: bytes) -> None:
        self.unread += data
        while self.unread and self._reading and not self._lane.ended:
            if part := self.unread.popleft():
                self._server.spend(self._costs().read_s)
                self._protocol.data_received(part)
            else:
                self.close()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        self._server.spend(self._costs().write_s)
        self._lane.write(bytes(data))
        if self._server.after_write:
            self._server.after_write()

    def close(self) -> None:
        if not self._lane.ended:
            self._server.at_death.pop(self.close, None)
            self._lane.write(b"")
            self._server.soon(self._protocol.connection_lost, None)

    abort = close

    def is_closing(self) -> bool:
        return self._lane.ended

    def pause_reading(self) -> None:
        self._reading = False

    def resume_reading(self) -> None:
        self._reading = True
        self._server.soon(self.receive)

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        pass
