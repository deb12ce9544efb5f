"""A production worker on a simulated machine, wired as `server.worker` does it."""

import asyncio
from collections.abc import AsyncIterator
from functools import partial
from typing import TypeVar

import msgspec

from switchback.clock import ServerClock
from switchback.segments.replicated.remote import RemoteSegments
from switchback.segments.replicated.transport import Transport
from switchback.server.core import Core
from switchback.server.placement.heartbeat import Member
from switchback.server.placement.membership import Membership
from switchback.server.placement.workers import Briefing, Report, worker_name
from verification.simulation.loop import Process
from verification.simulation.meta import MetaClient, Metadata
from verification.simulation.network import Network

T = TypeVar("T")


class SimulatedWorker:
    def __init__(
        self,
        server: Process,
        slot: int,
        network: Network,
        metadata: Metadata,
        transport: Transport,
        clock: ServerClock,
        copies_needed: int,
    ) -> None:
        home = server.place
        name, address = worker_name(home, slot), f"{home}:{7404 + slot}"
        self.process = process = Process(home)
        self._briefings, self._reports = asyncio.Queue[Briefing](), asyncio.Queue[Report | None]()
        membership = Membership(
            Member(name=name, api_url=name, ingest_address=address, pid=0, data_dir="", worker_of=home)
        )
        meta = MetaClient(metadata, network, process, lambda *_: None)
        segments = RemoteSegments(home, membership.peers, copies_needed, transport)
        self.core = Core(
            membership, meta, segments, clock, copies_needed, {}, partial(network.connect, process)
        )
        network.listeners[address] = process, self.core.connection
        server.at_death[process.kill] = None
        process.at_death[partial(self._reports.put_nowait, None)] = None
        process.start(self.core.work(self._listen(), lambda report: self._reports.put_nowait(_copy(report))))

    def send(self, briefing: Briefing) -> None:
        self._briefings.put_nowait(_copy(briefing))

    async def receive(self) -> Report | None:
        return await self._reports.get()

    async def end(self) -> None:
        self.process.kill()

    async def _listen(self) -> AsyncIterator[Briefing]:
        while True:
            yield await self._briefings.get()


def _copy(message: T) -> T:
    return msgspec.json.decode(msgspec.json.encode(message), type=type(message))
