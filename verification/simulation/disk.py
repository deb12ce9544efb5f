"""A disk with a page cache, that can lose power, fill up, fail and be damaged."""

import asyncio
import errno
import random
from collections.abc import Callable

from switchback.segments import pack
from switchback.segments.replicated.folder import Space
from switchback.segments.store import Ref


def _place(files: dict[str, bytearray], name: str, offset: int, data: bytes) -> None:
    file = files.setdefault(name, bytearray())
    file.extend(bytes(max(0, offset - len(file))))
    file[offset : offset + len(data)] = data


class SimulatedDisk:
    """Reads see the page cache, and only `durable` survives power loss.

    As on Linux, bytes whose sync failed stay readable, and no later sync writes them.
    """

    def __init__(self, rng: random.Random) -> None:
        self.cache: dict[str, bytearray] = {}
        self.durable: dict[str, bytearray] = {}
        self.total_bytes = 1 << 30
        self.others_bytes = 0
        self.sync_s = 0.005
        self.read_s = 0.001
        self.syncs_fail = False
        self.reads_fail = False
        self.read_bytes = 0
        self.on_sync: Callable[[], object] = lambda: None
        self._rng = rng
        self._syncing: dict[object, tuple[str, int, bytes]] = {}

    async def write(self, name: str, offset: int, data: bytes) -> int:
        before, key = len(self.cache.get(name, b"")), object()
        _place(self.cache, name, offset, data)
        self._syncing[key] = (name, offset, data)
        await asyncio.sleep(self.sync_s * self._rng.uniform(0.5, 1.5))
        unharmed = self._syncing.pop(key, None) is not None
        if self.syncs_fail:
            raise OSError(errno.EIO, "Input/output error")
        if unharmed:
            _place(self.durable, name, offset, data)
            self.on_sync()
        return before

    async def read(self, name: str, offset: int, size: int, *, cached: bool = True) -> bytes:
        await asyncio.sleep(self.read_s)
        if self.reads_fail:
            raise OSError(errno.EIO, "Input/output error")
        data = bytes(self.cache.get(name, b"")[offset : offset + size])
        self.read_bytes += len(data)
        return data

    async def delete(self, name: str) -> None:
        await asyncio.sleep(0.001)
        self.cache.pop(name, None)
        if self._rng.random() < 0.5:
            self.durable.pop(name, None)

    async def sizes(self) -> dict[str, int]:
        sizes = {name: len(file) for name, file in self.cache.items()}
        await asyncio.sleep(0.001)
        return sizes

    async def space(self) -> Space:
        used_bytes = self.others_bytes + sum(map(len, self.cache.values()))
        return Space(self.total_bytes, max(0, self.total_bytes - used_bytes))

    def lose_power(self) -> None:
        """Each unsynced write is lost, whole, torn, or leaves the file longer and full of zeros."""
        for name, offset, data in self._syncing.values():
            kept = self._rng.choice([0, len(data), self._rng.randint(0, len(data))])
            _place(self.durable, name, offset, data[:kept])
            if self._rng.random() < 0.5:
                _place(self.durable, name, offset + len(data), b"")
        self.restore(self.durable)

    def snapshot(self) -> dict[str, bytearray]:
        return {name: bytearray(file) for name, file in self.durable.items()}

    def restore(self, files: dict[str, bytearray]) -> None:
        self._syncing.clear()
        self.durable = {name: bytearray(file) for name, file in files.items()}
        self.cache = self.snapshot()

    def corrupt(self, name: str, offset: int) -> None:
        for files in (self.cache, self.durable):
            files[name][offset] ^= 0x10

    def truncate(self, name: str, size: int) -> None:
        for files in (self.cache, self.durable):
            del files[name][size:]

    def holds(self, ref: Ref) -> bool:
        start = ref.offset - pack.HEADER.size
        frame = bytes(self.durable.get(ref.pack, b"")[start : ref.offset + ref.size])
        return pack.read_header(ref.pack, start, frame) == ref and pack.matches(
            ref, frame[pack.HEADER.size :]
        )
