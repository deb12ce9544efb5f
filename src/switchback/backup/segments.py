"""Making sure that a folder has every segment of a snapshot: by checking, and fetching what it lacks."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import TypeVar

from switchback.api.backup import MAX_REFS, Snapshot
from switchback.backup.folder import BackupFolder
from switchback.backup.snapshots import expiry_of, heads_of
from switchback.errors import FormatError
from switchback.log.chain import Head
from switchback.log.reach import LostLinkError, leaves
from switchback.segments import pack as packs
from switchback.segments.store import FIRST_GROUP, PackGroup, Ref, SegmentKind
from switchback.spans import Span, Spans, union

T = TypeVar("T")
Fetch = Callable[[Sequence[Ref]], Awaitable[bytes]]

LOGS_AT_ONCE = 6
REQUEST_BYTES = 4 << 20


async def each(work: Callable[[T], Coroutine[None, None, None]], items: Iterable[T], at_once: int) -> None:
    """The first failure ends the rest, and is raised."""
    left = iter(items)

    async def drain() -> None:
        for item in left:
            await work(item)

    try:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(at_once):
                tasks.create_task(drain())
    except ExceptionGroup as group:
        raise group.exceptions[0] from None


class FolderSegments:
    """A SegmentStore that only reads. Without `fetch`, a segment that the folder lacks is a FormatError."""

    def __init__(self, folder: BackupFolder, fetch: Fetch | None = None, lost: Iterable[Ref] = ()) -> None:
        self.ends: dict[str, int] = {}
        """By pack: how far the segments that were asked for reach."""
        self.frames: defaultdict[str, list[Span]] = defaultdict(list)
        """By pack: where the segments are that a check found, with their headers."""
        self._joined = Counter[str]()
        """By pack: how many of those were left when neighbours were last joined."""
        self.fetched_bytes = 0
        self.lost = set(lost)
        """Segments that the install cannot read. A restore can do without them."""
        self.lost_links: set[Ref] = set()
        """Those of them that lead to others."""
        self._folder = folder
        self._fetch = fetch

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        raise FormatError("a backup takes no new segments")

    async def get(self, ref: Ref) -> bytes:
        self._note([ref])
        segment = self._folder.find(ref)
        if segment is not None:
            return segment
        if self._fetch or ref not in self.lost:
            segment = await self._bring([ref])
            if ref not in self.lost:
                return segment
        self.lost_links.add(ref)
        raise LostLinkError(f"no server can read {ref.pack} at offset {ref.offset:,}")

    async def complete(self, snapshot: Snapshot, known: Mapping[str, Head]) -> None:
        """Whatever the heads in `known` lead to is taken to be here."""
        heads, expiry = heads_of(snapshot), expiry_of(snapshot)

        async def follow(cluster: str) -> None:
            async for refs in leaves(self, heads[cluster], known.get(cluster, Head()), expiry):
                await self.fill([ref for ref in refs if ref not in self.lost])

        await each(follow, heads, LOGS_AT_ONCE)

    async def fill(self, refs: Sequence[Ref]) -> None:
        self._note(refs)
        for some in _requests(await asyncio.to_thread(self._folder.lacking, refs)):
            await self._bring(some)

    async def note_good_frames(self, sizes: Mapping[str, int]) -> None:
        """Before a check. Logs interleave in a pack, so the frames of one alone could not be joined."""
        for pack, size in sizes.items():
            async for window in packs.walk(pack, (0, size), partial(self._read, pack)):
                self.frames[pack] += window.good

    async def write_again(self, pack: str, where: Spans) -> None:
        """The good frames there, so that the next sync covers them."""
        for span in where:
            async for window in packs.walk(pack, span, partial(self._read, pack)):
                self._folder.write(pack, [(good[0], window.part(good)) for good in window.good])

    async def _read(self, pack: str, offset: int, size: int) -> bytes:
        return self._folder.read(pack, offset, size)

    def _note(self, refs: Sequence[Ref]) -> None:
        for ref in refs:
            self.ends[ref.pack] = max(self.ends.get(ref.pack, 0), ref.offset + ref.size)
            if self._fetch is None and ref not in self.lost:
                frames = self.frames[ref.pack]
                frames.append((ref.offset - packs.HEADER.size, ref.offset + ref.size))
                if len(frames) > 2 * self._joined[ref.pack]:
                    frames[:] = union(frames)
                    self._joined[ref.pack] = len(frames)

    async def _bring(self, refs: Sequence[Ref]) -> bytes:
        if self._fetch is None:
            raise FormatError(f"packs/{refs[0].pack} is missing or damaged at offset {refs[0].offset:,}")
        segments = await self._fetch(refs)
        self.lost.difference_update(refs)
        self.lost.update(await asyncio.to_thread(self._folder.add, refs, segments))
        self.fetched_bytes += len(segments)
        return segments


def _requests(refs: Sequence[Ref]) -> Iterator[Sequence[Ref]]:
    first = size = 0
    for at, ref in enumerate(refs):
        size += ref.size
        if at > first and (size > REQUEST_BYTES or at - first == MAX_REFS):
            yield refs[first:at]
            first, size = at, ref.size
    if refs:
        yield refs[first:]
