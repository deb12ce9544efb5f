"""Making sure that a folder has every segment of a snapshot: by checking, and fetching what it lacks."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple, TypeVar

from switchback.api.backup import MAX_REFS, Snapshot
from switchback.backup.by_pack import ByPack
from switchback.backup.folder import BackupFolder
from switchback.backup.snapshots import expiry_of, heads_of
from switchback.errors import FormatError
from switchback.log.chain import Head
from switchback.log.reach import Archive, LostLinkError, archive_of, leaves
from switchback.log.reports import link_before
from switchback.segments import pack as packs
from switchback.segments.store import FIRST_GROUP, PackGroup, Ref, SegmentKind
from switchback.spans import Spans

T = TypeVar("T")
Fetch = Callable[[Sequence[Ref]], Awaitable[bytes]]

LOGS_AT_ONCE = 6
REQUEST_BYTES = 4 << 20
RECENT_PACKS = 256


async def _newest_only(newest: Ref, _: Ref | None) -> list[Ref]:
    return [newest]


class Source(NamedTuple):
    fetch: Fetch
    chain: Callable[[Ref, Ref | None], Awaitable[list[Ref]]] = _newest_only
    """As `api.backup.Chain`. Each link names only the one before, which would cost a request for each."""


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
        self.fetched_bytes = 0
        self.lost = set(lost)
        """Segments that the install cannot read. A restore can do without them."""
        self.lost_links: set[Ref] = set()
        """Those of them that lead to others."""
        self._folder = folder
        self._fetch = fetch
        self._ends, self._recent_ends = ByPack[int](), dict[str, int]()

    def ends(self) -> Mapping[str, int]:
        """By pack: how far the segments that were asked for reach."""
        while self._recent_ends:
            pack, end = self._recent_ends.popitem()
            self._ends[pack] = max(end, self._ends.get(pack, 0))
        return self._ends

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
            before, archive = known.get(cluster, Head()), await self._archive_of(known.get(cluster))
            wanted: list[Ref] = []
            async for refs in leaves(self, heads[cluster], before, expiry, archive):
                wanted += (ref for ref in refs if ref not in self.lost)
                if len(wanted) >= MAX_REFS // 2:
                    await self.fill(wanted)
                    wanted = []
            await self.fill(wanted)

        await each(follow, heads, LOGS_AT_ONCE)

    async def fill_chain(self, source: Source, ref: Ref | None, known: Ref | None) -> None:
        """Fetch links of reports in bulk, ahead of a walk. It stops at one that the install cannot read."""
        while ref is not None and ref != known and self._folder.find(ref) is None:
            refs = await source.chain(ref, known)
            await self.fill(refs)
            if refs[-1] in self.lost:
                return
            try:
                ref = await link_before(self, refs[-1])
            except LostLinkError:
                return

    async def fill(self, refs: Sequence[Ref]) -> None:
        self._note(refs)
        for some in _requests(self._folder.lacking(refs)):
            await self._bring(some)

    async def write_again(self, pack: str, where: Spans) -> None:
        """The good frames there, so that the next sync covers them."""

        async def read(offset: int, size: int) -> bytes:
            return self._folder.read(pack, offset, size)

        for span in where:
            async for window in packs.walk(pack, span, read):
                self._folder.write(pack, [(good[0], window.part(good)) for good in window.good])

    async def _archive_of(self, known: Head | None) -> Archive:
        """Only the folder is asked, since the install may have let that head's steps expire."""
        with suppress(FormatError):
            return await archive_of(FolderSegments(self._folder), known) if known else (None, None)
        return None, None

    def _note(self, refs: Sequence[Ref]) -> None:
        for ref in refs:
            self._recent_ends[ref.pack] = max(self._recent_ends.get(ref.pack, 0), ref.offset + ref.size)
        if len(self._recent_ends) > RECENT_PACKS:
            self.ends()

    async def _bring(self, refs: Sequence[Ref]) -> bytes:
        if self._fetch is None:
            raise FormatError(f"packs/{refs[0].pack} is missing or damaged at offset {refs[0].offset:,}")
        segments = await self._fetch(refs)
        self.lost.difference_update(refs)
        self.lost.update(self._folder.add(refs, segments))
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
