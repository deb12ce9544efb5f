"""Production workers on a simulated machine, wired as `server.__main__` starts them."""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine
from functools import partial
from typing import Any, TypeVar

import msgspec

from switchback.clock import ServerClock
from switchback.server.door.door import Door
from switchback.server.feed_messages import Introduce
from switchback.server.placement.briefing import Briefing, Report
from verification.simulation.loop import Process
from verification.simulation.network import Network

T = TypeVar("T")

SERVER_TOKEN = "server-token"
Work = Callable[[AsyncIterator[Briefing], Callable[[Report], None]], Coroutine[Any, Any, None]]


class SimulatedWorker:
    """A server's link to it."""

    def __init__(self, process: Process, work: Work) -> None:
        self.process = process
        self._briefings, self._reports = asyncio.Queue[Briefing](), asyncio.Queue[Report | None]()
        process.at_death[partial(self._reports.put_nowait, None)] = None
        process.start(work(self._listen(), lambda report: self._reports.put_nowait(_copy(report))))

    def send(self, briefing: Briefing) -> None:
        self._briefings.put_nowait(_copy(briefing))

    async def receive(self) -> Report | None:
        return await self._reports.get()

    def is_paused(self) -> bool:
        return self.process.paused

    async def end(self) -> None:
        self.process.kill()

    async def _listen(self) -> AsyncIterator[Briefing]:
        while True:
            yield await self._briefings.get()


class SimulatedDoor(SimulatedWorker):
    def __init__(
        self, process: Process, address: str, network: Network, clock: ServerClock, copies_needed: int
    ) -> None:
        introduction = Introduce(SERVER_TOKEN, process.place)
        self.door = Door(introduction, partial(network.connect, process), clock, copies_needed)
        self._listeners, self._address = network.listeners, address
        super().__init__(process, partial(self.door.work, self))

    def is_crowded(self) -> bool:
        return False

    def waiting_tags(self) -> tuple[int, ...] | None:
        return None

    def turned_away(self) -> set[int]:
        return set()

    def read_round(self) -> bool:
        """Every message is read as it comes."""
        return False

    def open(self) -> None:
        self._listeners[self._address] = self.process, self.door.connection

    def close(self) -> None:
        self._listeners.pop(self._address, None)


def _copy(message: T) -> T:
    return msgspec.json.decode(msgspec.json.encode(message), type=type(message))
