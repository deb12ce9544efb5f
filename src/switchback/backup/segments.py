"""Making sure that a folder has every segment of a snapshot: by checking, and fetching what it lacks."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from typing import TypeVar

from switchback.api.backup import MAX_REFS, Snapshot
from switchback.backup.folder import BackupFolder
from switchback.backup.reach import leaves
from switchback.backup.snapshots import expiry_of, heads_of
from switchback.errors import FormatError
from switchback.log.chain import Head
from switchback.segments.store import FIRST_GROUP, PackGroup, Ref, SegmentKind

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

    def __init__(self, folder: BackupFolder, fetch: Fetch | None = None) -> None:
        self.ends: dict[str, int] = {}
        """By pack: how far the segments that were asked for reach."""
        self.fetched_bytes = 0
        self._folder = folder
        self._fetch = fetch

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        raise FormatError("a backup takes no new segments")

    async def get(self, ref: Ref) -> bytes:
        self._note([ref])
        segment = self._folder.find(ref)
        return await self._bring([ref]) if segment is None else segment

    async def complete(self, snapshot: Snapshot, known: Mapping[str, Head]) -> None:
        """Whatever the heads in `known` lead to is taken to be here."""
        heads, expiry = heads_of(snapshot), expiry_of(snapshot)

        async def follow(cluster: str) -> None:
            async for refs in leaves(self, heads[cluster], known.get(cluster, Head()), expiry):
                self._note(refs)
                for some in _requests(await asyncio.to_thread(self._folder.lacking, refs)):
                    await self._bring(some)

        await each(follow, heads, LOGS_AT_ONCE)

    def _note(self, refs: Sequence[Ref]) -> None:
        for ref in refs:
            self.ends[ref.pack] = max(self.ends.get(ref.pack, 0), ref.offset + ref.size)

    async def _bring(self, refs: Sequence[Ref]) -> bytes:
        if self._fetch is None:
            raise FormatError(f"packs/{refs[0].pack} is missing or damaged at offset {refs[0].offset:,}")
        segments = await self._fetch(refs)
        await asyncio.to_thread(self._folder.add, refs, segments)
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
