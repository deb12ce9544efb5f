"""Every pack of an install, for commands that must look for what no head leads to, or prove it lost.

A SegmentStore cannot tell lost from out of reach. These ask every server, and fail if one does not answer.
"""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import TypeVar

from switchback.backup.folder import frame_of
from switchback.backup.target import Target, insist, timed
from switchback.errors import UnavailableError
from switchback.log.parts import get_whole, parts_in
from switchback.log.reach import LostLinkError
from switchback.segments import pack as packs
from switchback.segments.layout import Layout
from switchback.segments.replicated.transport import Replica
from switchback.segments.store import FIRST_GROUP, PackGroup, Ref, SegmentKind, SegmentStore
from switchback.spans import Spans, minus, union

T = TypeVar("T")
PACKS_AT_ONCE = 8
_LIST_AGAIN_S = 0.2
_OTHERS_TRIED = 3


class AllPacks(ABC):
    """A SegmentStore that raises LostLinkError for a segment which has no copy."""

    def __init__(self, writer: SegmentStore) -> None:
        self.held: dict[str, dict[str, Spans]] = {}
        """By pack and then by holder, as last listed."""
        self.lost: set[Ref] = set()
        """Those that were asked for."""
        self.damaged: dict[str, Spans] = {}
        """Of the packs that `wholes` has read through: what was stored once, and has no good copy now."""
        self.unserved: set[tuple[str, str, int, int]] = set()
        """The holder, pack, offset and size of what is listed, and cannot be read though other packs can."""
        self._once_good: dict[str, Spans] = {}
        """What a holder has found damaged."""
        self._writer = writer
        self._own: set[str] = set()
        """The packs that it has written."""

    @abstractmethod
    async def relist(self) -> None: ...

    @abstractmethod
    async def secure(self, ref: Ref) -> None:
        """Return once it has all its copies."""

    @abstractmethod
    async def _read(self, holder: str, pack: str, offset: int, size: int) -> bytes: ...

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        refs = await insist(lambda: self._writer.put(kind, segments, group))
        self._own.update(ref.pack for ref in refs)
        return refs

    def holes_around(self, pack: str, lost: Iterable[Ref]) -> Spans:
        """They take in what lies between and has no copy either, which keeps them few."""
        frames = union(map(frame_of, lost))
        return union(
            frames, minus(((frames[0][0], frames[-1][1]),), union(*self.held.get(pack, {}).values()))
        )

    def holders(self, ref: Ref) -> list[str]:
        return [
            name for name, good in self.held.get(ref.pack, {}).items() if not minus((frame_of(ref),), good)
        ]

    async def get(self, ref: Ref) -> bytes:
        if ref.pack in self._own:
            return await insist(lambda: self._writer.get(ref))
        for holder in self.holders(ref):
            if packs.matches(ref, segment := await self._served(holder, ref.pack, ref.offset, ref.size)):
                return segment
        self.lost.add(ref)
        raise LostLinkError(f"no server has {ref.pack} at offset {ref.offset:,}")

    async def wholes(self, pack: str) -> AsyncIterator[tuple[Ref, bytes]]:
        """Each good segment once, in no order. In place of a list of parts comes what they make."""
        seen: Spans = ()
        held = dict(self.held[pack])
        for holder, good in held.items():
            for span in minus(good, seen):
                async for window in packs.walk(pack, span, partial(self._served, holder, pack)):
                    seen = union(seen, window.good)
                    for ref, segment in _frames_in(pack, window):
                        with suppress(LostLinkError):
                            yield ref, await get_whole(self, ref) if parts_in(segment) else segment
        if damaged := minus(union(self._once_good.get(pack, ()), *held.values()), seen):
            self.damaged[pack] = damaged

    async def _served(self, holder: str, pack: str, offset: int, size: int) -> bytes:
        """Nothing, if the holder fails to serve those bytes both before and after it has served others."""
        if (place := (holder, pack, offset, size)) in self.unserved:
            return b""
        with suppress(UnavailableError):
            return await self._read(*place)
        await self._check_serves(holder, pack)
        with suppress(UnavailableError):
            return await self._read(*place)
        await self._check_serves(holder, pack)
        self.unserved.add(place)
        return b""

    async def _check_serves(self, holder: str, but: str) -> None:
        failed = {but, *(pack for _, pack, _, _ in self.unserved)}
        others = (pack for pack, its in self.held.items() if its.get(holder) and pack not in failed)
        failure = UnavailableError(f"{but} cannot be read")
        for pack in list(islice(others, _OTHERS_TRIED)):
            try:
                await self._read(holder, pack, self.held[pack][holder][0][0], packs.HEADER.size)
                return
            except UnavailableError as error:
                failure = UnavailableError(f"{but} cannot be read, and nor can other packs: {error}")
        raise failure


def _frames_in(pack: str, window: packs.Window) -> Iterator[tuple[Ref, bytes]]:
    for at, end in window.good:
        while at < end and (ref := packs.read_header(pack, window.span[0], window.data, at - window.span[0])):
            at = ref.offset + ref.size
            yield ref, window.part((ref.offset, at))


class OnDisks(AllPacks):
    def __init__(self, writer: SegmentStore, replicas: Mapping[str, Replica], layout: Layout) -> None:
        super().__init__(writer)
        self._replicas, self._layout = replicas, layout
        self._cursors = dict.fromkeys(replicas, ("", 0))
        self._listing = asyncio.Lock()

    async def relist(self) -> None:
        async with self._listing:
            await asyncio.gather(*map(self._list, self._replicas))

    async def secure(self, ref: Ref) -> None:
        offset = frame_of(ref)[0]
        frame, _ = packs.encode(ref.pack, offset, [await self.get(ref)])
        if not self._layout.is_safe(self.holders(ref)):
            for name in self._layout.holders(ref.pack, self._replicas):
                await _call(self._replicas[name].write, ref.pack, offset, frame)

    async def _list(self, name: str) -> None:
        while True:
            page = await _call(self._replicas[name].inventory, *self._cursors[name])
            self._cursors[name] = page.run, page.cursor
            for pack, copy in page.copies.items():
                self.held.setdefault(pack, {})[name] = copy.good
                if copy.damaged:
                    self._once_good[pack] = union(self._once_good.get(pack, ()), copy.damaged)
            if page.unread:
                await asyncio.sleep(_LIST_AGAIN_S)
            elif not page.more:
                return

    async def _read(self, holder: str, pack: str, offset: int, size: int) -> bytes:
        return await _call(self._replicas[holder].read, pack, offset, size)


class InBucket(AllPacks):
    def __init__(self, target: Target) -> None:
        assert target.bucket
        super().__init__(target.bucket)
        self._bucket, self._target = target.bucket, target

    async def put(
        self, kind: SegmentKind, segments: Sequence[bytes], group: PackGroup = FIRST_GROUP
    ) -> list[Ref]:
        """So that the target can put back what a power cut takes."""
        refs = await self._target.put(kind, segments, group)
        self._own.update(ref.pack for ref in refs)
        return refs

    async def relist(self) -> None:
        listing = await insist(self._bucket.listing)
        self.held = {pack: {"": ((0, size),)} for pack, size in listing.sizes.items()}

    async def secure(self, ref: Ref) -> None:
        """An object that can be read is stored."""

    async def _read(self, holder: str, pack: str, offset: int, size: int) -> bytes:
        return await _call(self._bucket.read, pack, offset, size)


async def _call(method: Callable[..., Awaitable[T]], *arguments: object) -> T:
    return await insist(lambda: timed(method(*arguments)))


def packs_of(target: Target) -> AllPacks:
    return InBucket(target) if target.bucket else OnDisks(target.disks, target.replicas(), target.layout)
