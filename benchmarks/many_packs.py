"""Memory and CPU of one server's segment store, in an install with millions of packs.

python -m benchmarks.many_packs --packs 9000000 --servers 27

The store is the real one. Its disk keeps only the index, and the other servers only list their packs. The CPU
that those stand-ins take is left out.
"""

import argparse
import asyncio
import math
import resource
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager

import msgspec

from switchback.segments.expiry import Expiry
from switchback.segments.replicated import index, inventory
from switchback.segments.replicated.disks import DiskSegments
from switchback.segments.replicated.folder import FolderDisk
from switchback.segments.replicated.local import INVENTORY_PAGE
from switchback.segments.replicated.transport import Copy, Inventory
from switchback.segments.store import Peer

ZONES, PERIODS = 3, 48


def name_of(number: int) -> str:
    return (
        f"raw-{1 + number % 997 % PERIODS}-{number * 0x9E3779B97F4A7C15F39CC061 % (1 << 96):024x}{number:08x}"
    )


def size_of(number: int) -> int:
    return (256 << 20) + number


class Others:
    """Each pack is on one server of each zone."""

    def __init__(self, packs: int, servers: int) -> None:
        self.packs, self.servers, self.cpu_s = packs, servers, 0.0
        self.dead: set[int] = set()
        self.runs = ["first"] * servers
        self.held = [sum(1 for _ in self.held_by(server)) for server in range(servers)]

    def peers(self) -> list[Peer]:
        return [Peer(str(n), "", n not in self.dead, f"z{n % ZONES}") for n in range(self.servers)]

    def held_by(self, server: int, first: int = 0, most: int = 1 << 40) -> Iterator[int]:
        each, (place, zone) = self.servers // ZONES, divmod(server, ZONES)
        for at in range(first, first + most):
            high, low = divmod(at, each**zone)
            if (number := (high * each + place) * each**zone + low) >= self.packs:
                return
            yield number

    def to(self, peer: Peer) -> "Other":
        return Other(self, int(peer.name))

    @contextmanager
    def unmetered(self) -> Iterator[None]:
        began_s = time.process_time()
        yield
        self.cpu_s += time.process_time() - began_s

    def store_cpu_s(self) -> float:
        return time.process_time() - self.cpu_s


class Other:
    def __init__(self, others: Others, server: int) -> None:
        self._others, self._server = others, server

    async def inventory(self, run: str, cursor: int, asker: str = "") -> Inventory:
        await asyncio.sleep(0)
        with self._others.unmetered():
            own_run = self._others.runs[self._server]
            first = cursor if run == own_run else 0
            numbers = self._others.held_by(self._server, first, INVENTORY_PAGE)
            copies = {name_of(n): (((0, size_of(n)),), ()) for n in numbers}
            page = {"run": own_run, "cursor": first + len(copies), "copies": copies, "offers": {}}
            page["last_cursor"] = self._others.held[self._server]
            answer = msgspec.msgpack.encode(page | {"more": len(copies) == INVENTORY_PAGE, "writable": True})
        return msgspec.msgpack.decode(answer, type=Inventory)

    async def look_up(self, names: Sequence[str]) -> dict[str, Copy]:
        await asyncio.sleep(0)
        msgspec.msgpack.encode(names)
        with self._others.unmetered():
            each, (place, zone) = self._others.servers // ZONES, divmod(self._server, ZONES)
            step = each**zone
            held = (name for name in names if int(name[-8:], 16) // step % each == place)
            held = (name for name in held if name == name_of(int(name[-8:], 16)))
            answer = msgspec.msgpack.encode(
                {name: (((0, size_of(int(name[-8:], 16))),), ()) for name in held}
            )
        return msgspec.msgpack.decode(answer, type=dict[str, Copy])


class IndexOnly(FolderDisk):
    def __init__(self, folder: str, others: Others) -> None:
        super().__init__(folder)
        self._others = others

    async def sizes(self) -> dict[str, int]:
        found = await super().sizes()
        with self._others.unmetered():
            found.update((sys.intern(name_of(n)), size_of(n)) for n in self._others.held_by(0))
        return found


async def measure(others: Others, disk: IndexOnly) -> None:
    async def timed(what: str, work: Awaitable[object]) -> None:
        began_s, longest_s, task = others.store_cpu_s(), 0.0, asyncio.ensure_future(work)
        while not task.done():
            turn_s = others.store_cpu_s()
            await asyncio.sleep(0)
            longest_s = max(longest_s, others.store_cpu_s() - turn_s)
        task.result()
        cpu_s, peak_mb = (
            others.store_cpu_s() - began_s,
            resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10,
        )
        print(f"{what}: {cpu_s:.1f} CPU-s, longest turn {longest_s:.2f} s, peak {peak_mb} MB", flush=True)

    async def rounds(is_right: Callable[[int], bool]) -> None:
        for _ in range(3 + math.ceil(len(store.local.copies) / 100_000)):
            await store.survey.round()
        assert (short := store.health().short_packs) is not None and is_right(short), short

    async def census() -> None:
        found = await store.census()
        assert all(found.held(name_of(n)) == ((0, size_of(n)),) for n in range(0, others.packs, 997))

    store = DiskSegments("0", disk, others.peers, 2, others)  # type: ignore[arg-type]
    await timed("open", store.local.open())
    await timed("compare with the others", rounds(lambda short: short == 0))
    await timed("save the index", store.local.save())
    await timed("list the folder again", store.local.relist())
    others.dead = {1}
    await timed("a server goes", rounds(lambda short: short > 0))
    others.dead, others.runs[1] = set(), "second"
    await timed("it returns", rounds(lambda short: short == 0))
    await timed("census for the check of the logs", census())
    others.dead, inventory.ABSENCE_S = set(range(1, others.servers, ZONES)), 1e-9
    await timed("a zone is lost", rounds(lambda short: short == len(store.local.copies)))
    await timed("census meanwhile", census())
    await timed("a period expires", store.expire(Expiry(before_period=2)))


def write_index(others: Others, folder: str) -> None:
    copies = {name_of(n): Copy(((0, size_of(n)),)) for n in others.held_by(0)}
    asyncio.run(index.save(IndexOnly(folder, others), index.Index(sequence=1, copies=copies)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--packs", type=int, default=9_000_000)
    parser.add_argument("--servers", type=int, default=27, help="a multiple of 3")
    options = parser.parse_args()
    others = Others(options.packs, options.servers)
    with tempfile.TemporaryDirectory() as folder:
        write_index(others, folder)
        asyncio.run(measure(others, IndexOnly(folder, others)))


if __name__ == "__main__":
    main()
