"""How much of what the logs name is on no disk that answers.

A walk reads the links of each log, and looks up every segment that they lead to. Orphans and expired packs
are never met, and a pack that no disk remembers is.

Old links never change, so a long walk leaves a summary: the heads that it began from, and a chain of pages
with the spans that it found in each pack. The next walk looks those up, a page at a time, and reads only the
newer links. The spans may take in orphans, so a summary can only prove that nothing is lost. If it fails to,
or is lost itself, the logs are walked from their start.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple, Protocol

import msgspec

from switchback import formats, spans
from switchback.errors import UnavailableError
from switchback.log.chain import Head, seal_part_refs
from switchback.log.reach import LostLinkError, leaves
from switchback.segments.expiry import Expiry
from switchback.segments.pack import HEADER
from switchback.segments.replicated.turns import PACKS_PER_TURN
from switchback.segments.store import FIRST_GROUP, PackGroup, Ref, SegmentKind, SegmentStore
from switchback.spans import Spans
from switchback.wire.frames import decode

SUMMARY_FROM_READS = 1000
"""A shorter walk is as well made again."""
PAGE_PACKS = 100_000
"""It bounds a walk's memory."""
_LOGS_AT_ONCE = 4


class Disks(Protocol):
    @property
    def all_answer(self) -> bool: ...

    def held(self, pack: str) -> Spans:
        """What has a good copy on some disk that answers."""
        ...


class Summary(msgspec.Struct, frozen=True, array_like=True):
    heads: Ref
    page: Ref


class Page(msgspec.Struct, frozen=True, array_like=True):
    format: formats.NamedPage
    previous: Ref | None
    packs: dict[str, Spans]


class Found(NamedTuple):
    lost_bytes: int
    """More may lie behind a link that is lost."""
    summary: Summary | None


_pages = msgspec.msgpack.Decoder(Page)
_heads = msgspec.msgpack.Decoder(dict[str, Head])


async def find_lost(
    store: SegmentStore,
    disks: Disks,
    heads: Mapping[str, Head],
    summary: Summary | None,
    read_expiry: Callable[[], Awaitable[Expiry]],
) -> Found:
    """`disks` must have been asked after the heads were read. Raises UnavailableError if it cannot tell."""
    expiry, known = await read_expiry(), dict[str, Head]()
    if summary:
        lookup = _Walk(store, disks, expiry, None)
        known = await lookup.look_up(summary)
        if lookup.lost and (lost_bytes := lookup.lost_bytes(await read_expiry())):
            if not disks.all_answer:  # Most likely they return, and the summary holds again.
                return Found(lost_bytes, summary)
            summary, known = None, {}
    walk = _Walk(store, disks, expiry, summary.page if summary else None)
    proven = await walk.follow(heads, known)
    if walk.reads >= SUMMARY_FROM_READS:
        with suppress(UnavailableError):
            summary = await walk.summarize(proven)
    return Found(walk.lost_bytes(await read_expiry()), summary)


class _Walk:
    """The SegmentStore through which the links are read."""

    def __init__(self, store: SegmentStore, disks: Disks, expiry: Expiry, page: Ref | None) -> None:
        self.reads = 0
        self.lost = Counter[str]()
        """Bytes, by pack."""
        self._store, self._disks, self._expiry, self._page = store, disks, expiry, page
        self._found: dict[str, Spans] = {}
        self._lost_links: set[Ref] = set()
        self._losses = 0
        self._paging = asyncio.Lock()
        self._unpaged = False
        """Some of what it found could not be stored."""

    def lost_bytes(self, expiry: Expiry) -> int:
        """Packs may expire during a walk."""
        return sum(size for pack, size in self.lost.items() if not expiry.covers(pack))

    async def look_up(self, summary: Summary) -> dict[str, Head]:
        """Return the heads up to which it reaches."""
        with suppress(LostLinkError):
            ref: Ref | None = summary.page
            while ref is not None:
                page = decode(_pages, await self._read(ref), "page of packs")
                for count, (pack, where) in enumerate(page.packs.items(), 1):
                    if not self._expiry.covers(pack) and (lack := spans.minus(where, self._disks.held(pack))):
                        self.lost[pack] = max(self.lost[pack], spans.length(lack))
                    if count % PACKS_PER_TURN == 0:
                        await asyncio.sleep(0)
                ref = page.previous
            return decode(_heads, await self._read(summary.heads), "heads")
        return {}

    async def follow(self, heads: Mapping[str, Head], known: Mapping[str, Head]) -> dict[str, Head]:
        """Return the heads that lead to nothing lost."""
        proven = {shard: head for shard, head in known.items() if shard in heads}

        async def work(shards: Iterator[str]) -> None:
            for shard in shards:
                losses = self._losses
                await self._follow(heads[shard], known.get(shard, Head()))
                if losses == self._losses:
                    proven[shard] = heads[shard]

        left = (shard for shard in heads if shard not in known or known[shard].tail != heads[shard].tail)
        try:
            async with asyncio.TaskGroup() as tasks:
                for _ in range(_LOGS_AT_ONCE):
                    tasks.create_task(work(left))
        except ExceptionGroup as group:
            raise group.exceptions[0] from None
        return proven

    async def summarize(self, heads: dict[str, Head]) -> Summary:
        await self._store_page()
        if self._unpaged or self._page is None:
            raise UnavailableError("a page of packs could not be stored")
        (ref,) = await self._store.put("kept", [msgspec.msgpack.encode(heads)])
        return Summary(ref, self._page)

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        return await self._store.put(kind, segments, group)

    async def get(self, ref: Ref) -> bytes:
        segment = await self._read(ref)
        if not self._is_held(ref):
            self._note(ref.pack, ref.offset - HEADER.size, ref.offset + ref.size)
        return segment

    async def _follow(self, head: Head, known: Head) -> None:
        with suppress(LostLinkError):
            await self._look_for(await seal_part_refs(self, head))
        async for refs in leaves(self, head, known, self._expiry):
            await self._look_for(refs)
            if len(self._found) >= PAGE_PACKS:
                await self._store_page()

    async def _look_for(self, refs: Sequence[Ref]) -> None:
        for ref in reversed(refs):
            if not self._is_held(ref):
                with suppress(LostLinkError):
                    await self.get(ref)
                self._lost_links.discard(ref)

    async def _read(self, ref: Ref) -> bytes:
        """A server that has just started holds more than it lists. So a loss is believed once a read fails.

        After that, nothing is asked for that no disk lists, since dead servers make each such read slow.
        """
        frame = ((ref.offset - HEADER.size, ref.offset + ref.size),)
        listed = not spans.minus(frame, self._disks.held(ref.pack))
        try:
            if listed or not self.lost:
                self.reads += 1
                return await self._store.get(ref)
        except UnavailableError:
            if listed and not self._expiry.covers(ref.pack):
                raise
        self._losses += 1
        if ref not in self._lost_links:
            self._lost_links.add(ref)
            self.lost[ref.pack] += spans.length(frame)
        raise LostLinkError(f"no server has {ref.pack} at offset {ref.offset:,}")

    def _is_held(self, ref: Ref) -> bool:
        """If so, all of the good span up to its end is noted, which keeps a pack to a span or two."""
        start, end = ref.offset - HEADER.size, ref.offset + ref.size
        for first, last in self._found.get(ref.pack, ()):
            if first <= start and end <= last:
                return True
        for first, last in self._disks.held(ref.pack):
            if first <= start and end <= last:
                self._note(ref.pack, first, end)
                return True
        return False

    def _note(self, pack: str, start: int, end: int) -> None:
        self._found[pack] = spans.union(self._found.get(pack, ()), ((start, end),))

    async def _store_page(self) -> None:
        async with self._paging:
            found, self._found = self._found, {}
            try:
                if found:
                    (self._page,) = await self.put(
                        "kept", [msgspec.msgpack.encode(Page(1, self._page, found))]
                    )
            except UnavailableError:
                self._unpaged = True
