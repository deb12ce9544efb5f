"""Putting segments: one write and one sync on each of three servers, of which the first two count.

If there are zones or regions, `Layout` says which two are enough.

Writes to a pack need no order, since every frame has its own place. A server that fails a write, or falls
too far behind, is left with a hole that repair fills. It is then sent no data until it answers a probe. So
a dead server costs a put nothing, and when too few servers work, the rest do not fill up with segments that
nobody will acknowledge. That is judged for each kind, since a disk may have room for only one.
"""

import asyncio
import random
from collections.abc import Callable, Coroutine, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial

from switchback.errors import DiskFullError, UnavailableError
from switchback.segments import pack as packs
from switchback.segments.layout import COPIES, Layout
from switchback.segments.replicated.transport import Replica
from switchback.segments.store import FIRST_GROUP, Lane, PackGroup, Ref, SegmentKind
from switchback.slowness import Timeout

PACK_BYTES = 256 << 20
WRITE_BYTES = 8 << 20
"""A larger put is made of several writes, unless it is one segment."""
WRITE_TIMEOUT_S = 4.0
"""Unless the server has been slow. The same goes for a probe."""
SLOWEST_BYTES_PER_S = 2 << 20
"""Large transfers get this much longer."""
PROBE_TIMEOUT_S = 2.0
MAX_BACKLOG_BYTES = 64 << 20
MAX_BACKLOG_WRITES = 256
"""To one server."""

_Series = tuple[SegmentKind, Lane, str]
"""Of packs that follow each other. The last is their home."""


@dataclass
class _Link:
    backlog_bytes: int = 0
    backlog_writes: int = 0
    failures: dict[SegmentKind, str] = field(default_factory=dict)
    full: set[SegmentKind] = field(default_factory=set)
    """Those whose last probe found no room."""
    probing: set[SegmentKind] = field(default_factory=set)
    timeout: Timeout = field(default_factory=Timeout)

    @property
    def behind(self) -> bool:
        return self.backlog_bytes >= MAX_BACKLOG_BYTES or self.backlog_writes >= MAX_BACKLOG_WRITES


class Writer:
    def __init__(
        self,
        name: str,
        live: Callable[[], Mapping[str, Replica]],
        layout: Callable[[], Layout],
        rng: random.Random,
    ) -> None:
        self._name = name
        self._live = live
        self._layout = layout
        self._rng = rng
        self._ends: dict[_Series, tuple[str, int]] = {}
        self._written: dict[_Series, str] = {}
        """The last pack that took a write."""
        self._links: dict[str, _Link] = {}
        self._progress = asyncio.Event()
        self._tasks: dict[asyncio.Task[None], None] = {}

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        packs.check_sizes(segments)
        if not segments:
            await self._ready(kind, group.home)
        refs: list[Ref] = []
        for part in _split(segments):
            refs += await self._put(kind, part, group)
        return refs

    async def close(self, grace_s: float) -> None:
        """Give third copies a moment to land. Repair makes up for those that do not."""
        if self._tasks:
            await asyncio.wait(self._tasks, timeout=grace_s)
        for link in self._links.values():
            link.timeout.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _put(self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup) -> list[Ref]:
        ready, series = await self._ready(kind, group.home), (kind, group.lane, group.home)
        pack, offset = self._ends.get(series, ("", PACK_BYTES))
        if offset >= PACK_BYTES or packs.period_of(pack) != group.period:
            pack, offset = packs.new_name(kind, self._rng, group), 0
        frames, refs = packs.encode(pack, offset, segments)
        self._ends[series] = (pack, offset + len(frames))

        layout = self._layout().for_pack(pack)
        targets = layout.holders(pack, ready, partial(self._rank, layout))
        results = asyncio.Queue[tuple[str, str]](COPIES)
        for name in targets:
            link = self._links[name]
            link.backlog_bytes += len(frames)
            link.backlog_writes += 1
            self._start(self._write(name, ready[name], pack, offset, frames, results))
        synced, failures = list[str](), dict[str, str]()
        while not layout.is_safe(synced):
            if not layout.is_safe([name for name in targets if name not in failures]):
                self._give_up(series, pack)
                raise _too_few(layout, list(failures.values()) or ["the servers have changed"])
            name, failure = await results.get()
            if failure:
                failures[name] = failure
            else:
                synced.append(name)
        self._written[series] = pack
        return refs

    def _rank(self, layout: Layout, name: str) -> int:
        """With two zones left, both other copies go to the other zone. Then either of them ends the wait."""
        return 0 if name == self._name else 1 + (layout.zones.get(name) == layout.zones.get(self._name))

    def _give_up(self, series: _Series, pack: str) -> None:
        """The fault may be in that one file. If the next has taken nothing either, it is not."""
        if self._written.get(series) == pack == self._ends.get(series, ("",))[0]:
            del self._ends[series]

    async def _ready(self, kind: SegmentKind, home: str) -> dict[str, Replica]:
        """The servers that can take a write. With too few, wait for probes and backlogs to end."""
        live, layout = self._live(), self._layout().at_home(home)
        links = {name: self._links.setdefault(name, _Link()) for name in live}
        for name, link in links.items():
            if kind in link.failures and kind not in link.probing:
                link.probing.add(kind)
                self._start(self._probe(link, live[name], kind))
        deadline = asyncio.get_running_loop().time() + WRITE_TIMEOUT_S
        while True:
            others = {name: link for name, link in links.items() if kind in link.failures or link.behind}
            if layout.is_safe(links.keys() - others.keys()):
                return {name: live[name] for name in links if name not in others}
            hopeless = {n for n, link in others.items() if kind in link.failures and kind not in link.probing}
            if not layout.is_safe(links.keys() - hopeless) or asyncio.get_running_loop().time() > deadline:
                reasons = [link.failures.get(kind, f"{n} is too far behind") for n, link in others.items()]
                full = layout.is_safe(links) and all(kind in link.full for link in others.values())
                raise _too_few(layout, reasons or [f"only {', '.join(live)} is live"], full)
            await self._progress.wait()

    async def _write(
        self,
        name: str,
        replica: Replica,
        pack: str,
        offset: int,
        frames: bytes,
        results: asyncio.Queue[tuple[str, str]],
    ) -> None:
        link = self._links[name]
        failure = f"the write to {name} was cut short"
        try:
            least_s = WRITE_TIMEOUT_S + len(frames) / SLOWEST_BYTES_PER_S
            await link.timeout.run(replica.write(pack, offset, frames), least_s)
            failure = ""
        except TimeoutError:
            failure = f"{name} did not answer in time"
        except UnavailableError as error:
            failure = str(error) or failure
        finally:
            link.backlog_bytes -= len(frames)
            link.backlog_writes -= 1
            if failure:
                link.failures[packs.kind_of(pack)] = failure
            results.put_nowait((name, failure))
            self._wake()

    async def _probe(self, link: _Link, replica: Replica, kind: SegmentKind) -> None:
        full = False
        try:
            await link.timeout.run(replica.probe(kind), PROBE_TIMEOUT_S)
            del link.failures[kind]
        except TimeoutError:
            pass
        except UnavailableError as error:
            link.failures[kind] = str(error) or link.failures[kind]
            full = isinstance(error, DiskFullError)
        finally:
            link.full = link.full | {kind} if full else link.full - {kind}
            link.probing.remove(kind)
            self._wake()

    def _wake(self) -> None:
        self._progress.set()
        self._progress.clear()

    def _start(self, work: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)


def _too_few(layout: Layout, reasons: Sequence[str], full: bool = False) -> UnavailableError:
    kind = DiskFullError if full else UnavailableError
    return kind(f"cannot sync segments {layout.needs}: {'; '.join(reasons)}")


def _split(segments: Sequence[bytes]) -> Iterator[Sequence[bytes]]:
    first = size = 0
    for at, segment in enumerate(segments):
        size += packs.HEADER.size + len(segment)
        if size > WRITE_BYTES and at > first:
            yield segments[first:at]
            first, size = at, packs.HEADER.size + len(segment)
    if segments:
        yield segments[first:]
