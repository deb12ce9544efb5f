"""Segment stores on real folders, calling each other over real TLS, in one process."""

import asyncio
import contextlib
from pathlib import Path

from switchback.segments.replicated.disks import DiskSegments
from switchback.segments.replicated.folder import FolderDisk
from switchback.segments.replicated.https import HttpsTransport
from switchback.segments.store import Peer
from switchback.server.http import base, peer
from switchback.service import listener, sockets
from tests.schedule.world import World
from tests.storage.tls import Tls

TOKEN = "the-server-token"


class Servers:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.tls = Tls(folder)
        self.peers: dict[str, Peer] = {}
        self.stores: dict[str, DiskSegments] = {}
        self._exits: dict[str, contextlib.AsyncExitStack] = {}

    async def start(self, name: str, copies_needed: int = 2) -> DiskSegments:
        exits = self._exits[name] = contextlib.AsyncExitStack()
        transport = HttpsTransport(self.tls.calling(), TOKEN)
        exits.push_async_callback(transport.close)
        disk = FolderDisk(self.folder / name)
        store = DiskSegments(name, disk, lambda: list(self.peers.values()), copies_needed, transport)
        exits.push_async_callback(store.close)

        application = base.application(World().server(), TOKEN, peer.routes(store.local))
        port = sockets.bind("127.0.0.1", 0)
        await exits.enter_async_context(listener.serving(application, port, self.tls.serving()))

        exits.push_async_callback(_end, asyncio.create_task(store.run()))
        self.peers[name] = Peer(name, f"https://127.0.0.1:{port.getsockname()[1]}", True)
        self.stores[name] = store
        return store

    async def stop(self, name: str) -> None:
        """It stays listed as live, as a server does for a moment after it dies."""
        del self.stores[name]
        await self._exits.pop(name).aclose()

    async def close(self) -> None:
        for name in list(self.stores):
            await self.stop(name)

    def files(self, pack: str) -> list[bytes | None]:
        paths = [self.folder / name / pack for name in self.peers]
        return [path.read_bytes() if path.exists() else None for path in paths]


async def _end(task: asyncio.Task) -> None:
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task
