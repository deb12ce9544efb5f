"""The production segment store on simulated disks, network and time. One seed gives one history."""

import asyncio
import random
from collections import Counter
from collections.abc import Coroutine
from typing import Any, TypeVar

from switchback.errors import UnavailableError
from switchback.segments.layout import region_of
from switchback.segments.replicated.disks import DiskSegments
from switchback.segments.store import Peer, Ref
from verification.simulation.disk import SimulatedDisk

T = TypeVar("T")


class Server:
    """One start of a server, and the Transport that it calls others through."""

    def __init__(self, install: "Install", name: str, copies_needed: int) -> None:
        self.install = install
        self.name = name
        self.tasks: dict[asyncio.Task, None] = {}
        rng = random.Random(install.rng.getrandbits(64))
        self.store = DiskSegments(name, install.disks[name], install.peers, copies_needed, self, rng)

    def to(self, peer: Peer) -> Any:
        return _Call(self.install, self.name, peer.name)

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self.tasks[task] = None
        task.add_done_callback(self._ended)
        return task

    def _ended(self, task: asyncio.Task) -> None:
        del self.tasks[task]
        if not task.cancelled() and not isinstance(error := task.exception(), UnavailableError | None):
            raise error


class _Call:
    """A call goes on at its target when the caller gives up, and either direction can be lost."""

    def __init__(self, install: "Install", source: str, target: str) -> None:
        self._install, self._source, self._target = install, source, target

    def __getattr__(self, method: str) -> Any:
        async def call(*arguments: Any) -> Any:
            self._install.calls[method, self._target] += 1
            await self._travel(self._source, self._target)
            if (server := self._install.servers.get(self._target)) is None:
                raise UnavailableError(f"{self._target} refused the connection")
            task = server.spawn(getattr(server.store.local, method)(*arguments))
            await asyncio.wait([task])
            await self._travel(self._target, self._source)
            if task.cancelled():
                raise UnavailableError(f"{self._target} closed the connection")
            return task.result()

        return call

    async def _travel(self, source: str, target: str) -> None:
        await asyncio.sleep(self._install.rng.uniform(0, self._install.delay_s))
        while (source, target) in self._install.cut:
            await asyncio.sleep(1)


class Install:
    def __init__(self, names: str, seed: int = 0, zones: str = "") -> None:
        """`zones` has a letter for each server."""
        self.zones = dict(zip(names, zones, strict=False))
        self.homes: set[str] = set()
        self.rng = random.Random(seed)
        self.disks: dict[str, SimulatedDisk] = {}
        self.servers: dict[str, Server] = {}
        self.not_live: set[str] = set()
        self.cut: set[tuple[str, str]] = set()
        self.delay_s = 0.002
        self.calls: Counter[tuple[str, str]] = Counter()
        self.acknowledged: list[tuple[Ref, bytes]] = []
        self._copies_needed = min(2, len(names))
        for name in names:
            self.start(name)

    def __getitem__(self, name: str) -> DiskSegments:
        return self.servers[name].store

    def peers(self) -> list[Peer]:
        zones = {name: self.zones.get(name, "") for name in self.disks}
        return [
            Peer(n, n, n not in self.not_live, zone, region_of(zone) in self.homes)
            for n, zone in zones.items()
        ]

    def start(self, name: str) -> None:
        self.disks.setdefault(name, SimulatedDisk(self.rng))
        self.not_live.discard(name)
        server = self.servers[name] = Server(self, name, self._copies_needed)
        server.spawn(server.store.run())

    def kill(self, name: str) -> None:
        server = self.servers.pop(name)
        for task in [*server.tasks, *server.store._writer._tasks]:
            task.cancel()

    def remove(self, name: str) -> None:
        self.kill(name)
        del self.disks[name]

    def isolate(self, name: str) -> None:
        self.cut |= {pair for other in self.disks for pair in ((name, other), (other, name))}

    async def put(self, name: str, count: int = 3, size: int = 2000) -> list[Ref]:
        segments = [self.rng.randbytes(self.rng.randint(1, size)) for _ in range(count)]
        refs = await self[name].put("raw", segments)
        self.acknowledged += zip(refs, segments, strict=True)
        return refs

    def holders(self, ref: Ref) -> str:
        return "".join(name for name, disk in self.disks.items() if disk.holds(ref))

    def fewest_copies(self) -> int:
        return min(len(self.holders(ref)) for ref, _ in self.acknowledged)

    def reports_whole(self) -> bool:
        return all(server.store.health().short_packs == 0 for server in self.servers.values())
