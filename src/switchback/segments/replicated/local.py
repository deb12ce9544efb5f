"""This server's copies of packs, and what it knows about them.

Bytes become good in one way: this process wrote them and the sync succeeded. A file's size proves nothing
after power loss. Nor does reading, because Linux keeps serving pages whose sync failed, and reports the
failure only once. So frames that are found on the disk but not in the index are written again before they
count. Nothing is ever truncated, and only whole frames are written, each to its own place. A pack is
deleted only when it has expired, or when its file cannot be written and two other servers have it all.
"""

import asyncio
import contextlib
import errno
import logging
import math
import sys
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from itertools import filterfalse
from zlib import crc32

from switchback import spans
from switchback.errors import DiskFullError, UnavailableError
from switchback.segments import pack as packs
from switchback.segments.expiry import Expiry
from switchback.segments.replicated import index
from switchback.segments.replicated.change_order import ChangeOrder
from switchback.segments.replicated.folder import Disk
from switchback.segments.replicated.offers import Offers
from switchback.segments.replicated.transport import NO_COPY, Copy, Inventory, Offer
from switchback.segments.replicated.turns import in_turns
from switchback.segments.store import SegmentKind
from switchback.spans import Spans

MAX_RESERVE_BYTES = 1 << 30
"""Raw packs leave this free, or a tenth of a small disk."""
STOPGAP_SHARE = 4
"""While a zone is down, the others copy all that it held. They leave a quarter of the disk for new writes."""
METADATA_SHARE = 4
"""Kept packs leave a quarter of it, for etcd or SQLite on the same disk. The rest is the room for sealing."""
SPACE_AGE_S = 1.0
INVENTORY_PAGE = 5000
PROBE_FILE = "probe"
PROBE_BYTES = 4096

log = logging.getLogger(__name__)


def reserve_bytes(total_bytes: int) -> int:
    """What raw measurements must leave free."""
    return min(MAX_RESERVE_BYTES, total_bytes // 10)


def inventory_number(run: str, changes: int, writable: bool, lost_bytes: int | None) -> int:
    """Whoever has an inventory with the same number need not ask for another."""
    return crc32(f"{run} {changes} {writable} {lost_bytes}".encode())


class LocalPacks:
    def __init__(self, name: str, disk: Disk, run: str, lost_bytes: Callable[[], int | None]) -> None:
        self.name = name
        self.run = run
        self.copies: dict[str, Copy] = {}
        self.offers = Offers()
        self.stored_bytes = 0
        self.free_bytes = 0
        self.full = False
        self.failure = ""
        """Why the disk cannot be written, other than being full."""
        self.unread: dict[str, Spans] = {}
        """Bytes on the disk that may hold frames which are not known to be good."""
        self.unreadable: dict[str, Spans] = {}
        """Bytes to try again, as a read error can pass and they may be the last copy."""
        self.doubted: dict[str, None] = {}
        """Packs in which a reader met damage."""
        self.scrubbed = ""
        self.unscrubbed: dict[str, object] = {}
        """Packs that a command wants read now, each with a token of the latest request."""
        self.damages = 0
        """How often good bytes have been found damaged or gone."""
        self.relist_wanted = asyncio.Event()
        """Somebody new has asked for the inventory, and is told of no losses until the folder is listed."""
        self._lost_bytes = lost_bytes
        self._disk = disk
        self._order = ChangeOrder()
        self._changes = 0
        self._discarding = ""
        self._discards = 0
        self._saved = (0, "")
        self._sequence = 0
        self._reserve_bytes = self._total_bytes = 0
        self._claimed_bytes: dict[SegmentKind, int] = {"raw": 0, "kept": 0}
        """The size of the last write, granted or not. Of raw writes to a full disk, the largest."""
        self._measured_s = -math.inf
        self._opening = asyncio.Lock()
        self._opened = False
        self._expiry = Expiry()
        self._swept = True
        """No expired pack is known to be on the disk."""

    @property
    def writable(self) -> bool:
        return not (self.full or self.failure)

    @property
    def has_room_for_stopgaps(self) -> bool:
        return self.free_bytes > self._total_bytes // STOPGAP_SHARE

    async def open(self) -> None:
        """Load the index, once. A write before this could hide that a file has lost bytes."""
        if self._opened:
            return
        async with self._opening:
            if self._opened:
                return
            with self._watching():
                sizes = await self._disk.sizes()
            saved = await index.load(self._disk, sizes)
            self._sequence, self.scrubbed = saved.sequence, saved.scrubbed
            unlisted = filter(packs.is_name, filterfalse(saved.copies.__contains__, sizes))
            async for pack in in_turns([*saved.copies, *unlisted]):
                size = min(sizes.get(pack, 0), packs.MAX_PACK_BYTES)
                if pack in saved.copies:
                    self._set(pack, saved.copies[pack])
                    self._notice_size(pack, saved.copies[pack], size)
                if unread := spans.minus(((0, size),), self.copy(pack).good):
                    self.unread[pack] = unread
            self._opened = True

    def copy(self, pack: str) -> Copy:
        return self.copies.get(pack, NO_COPY)

    async def write(self, pack: str, offset: int, frames: bytes) -> None:
        packs.check_place(pack, offset, len(frames))
        packs.check_headers(pack, offset, frames)
        await self.open()
        with self._watching():
            await self._claim(packs.kind_of(pack), len(frames))
            await self._store(pack, offset, frames)

    async def probe(self, kind: SegmentKind) -> None:
        """Only this makes the disk writable again: a write may succeed because it began earlier."""
        await self.open()
        with self._watching():
            await self.measure()
            self._require_room_again(kind)
            await self._disk.write(PROBE_FILE, 0, bytes(PROBE_BYTES))
        self.full, self.failure = self.full and kind == "kept", ""

    async def read(self, pack: str, offset: int, size: int) -> bytes:
        packs.check_place(pack, offset, size)
        try:
            return await self._disk.read(pack, offset, size)
        except OSError as error:
            await self.doubt(pack, offset, size)
            raise UnavailableError(f"{self.name} cannot read its disk: {error}") from error

    async def doubt(self, pack: str, offset: int, size: int) -> None:
        packs.check_place(pack, offset, size)
        if spans.common(((offset, offset + size),), self.copy(pack).good):
            self.doubted[pack] = None

    async def scrub(self) -> None:
        await self.open()
        self.unscrubbed = dict.fromkeys(self.copies, object())

    async def inventory(self, run: str, cursor: int, asker: str = "") -> Inventory:
        await self.open()
        since = cursor if run == self.run else 0
        if run != self.run:
            self.relist_wanted.set()
        changed, cursor = self._order.after(since, INVENTORY_PAGE)
        more = cursor < self._order.latest
        offers = {
            pack: Offer(self.copy(pack).good, urgency.copies, urgency.is_stopgap)
            for pack, urgency in self.offers.first_for("" if more else asker)
        }
        return Inventory(
            run=self.run,
            cursor=cursor,
            copies=self._copies_of(changed),
            more=more,
            writable=self.writable,
            lost_bytes=self._told_lost_bytes(),
            unscrubbed=len(self.unscrubbed) + len(self.unread),
            unread=bool(self.unread),
            last_cursor=self._order.latest,
            damages=self.damages,
            offers=offers,
            offers_changed=self.offers.changed,
        )

    async def look_up(self, names: Sequence[str]) -> dict[str, Copy]:
        await self.open()
        return self._copies_of(names)

    def _copies_of(self, names: Sequence[str]) -> dict[str, Copy]:
        return {pack: self.copies[pack] for pack in names if pack in self.copies}

    def inventory_number(self) -> int:
        changes = self._order.latest + self.offers.changed
        return inventory_number(self.run, changes, self.writable, self._told_lost_bytes())

    def _told_lost_bytes(self) -> int | None:
        return None if self.relist_wanted.is_set() else self._lost_bytes()

    async def examine(self, pack: str, where: Spans) -> AsyncIterator[int]:
        """Read from the disk itself, and correct what is known. Yields the bytes read, for pacing."""

        async def read(offset: int, size: int) -> bytes:
            try:
                return await self._disk.read(pack, offset, size, cached=False)
            except OSError as error:
                if error.errno in (errno.EBUSY, errno.EMFILE, errno.ENFILE, errno.ENOMEM):
                    raise UnavailableError(f"{self.name} cannot read its disk now: {error}") from error
                self.unreadable[pack] = spans.union(self.unreadable.get(pack, ()), where)
                return b""

        trusted = self.copy(pack).good
        for span in where:
            async for window in packs.walk(pack, span, read):
                self._lose(pack, spans.minus(spans.common((window.span,), trusted), window.good))
                for found in spans.minus(window.good, self.copy(pack).good):
                    with self._watching():  # It takes no new space, so it may go on when the disk is full.
                        await self._store(pack, found[0], window.part(found))
                yield len(window.data)

    async def relist(self) -> None:
        """Notice files that were deleted or cut short while the server ran."""
        before = dict(self.copies)
        with self._watching():
            sizes = await self._disk.sizes()
        async for pack in in_turns(before):
            self._notice_size(pack, before[pack], sizes.get(pack, 0))
        self.relist_wanted.clear()

    async def expire(self, expiry: Expiry) -> None:
        """A pack is forgotten before it is deleted, so that nothing takes its absence for damage."""
        if expiry == self._expiry and self._swept:
            return
        await self.open()
        self._expiry, self._swept = expiry, True
        async for pack in in_turns(self.copies):
            if expiry.covers(pack):
                self.stored_bytes -= spans.length(self.copies.pop(pack, NO_COPY).good)
                self._changes += 1
        await self._order.keep_only(self.copies)
        for doubtful in (self.unread, self.unreadable):
            for pack in list(filter(expiry.covers, doubtful)):
                del doubtful[pack]
        try:
            async for pack in in_turns(await self._disk.sizes()):
                if pack not in self.copies and packs.is_name(pack) and expiry.covers(pack):
                    await self._disk.delete(pack)
        except OSError as error:
            self._swept = False
            raise UnavailableError(f"{self.name} cannot delete expired packs: {error}") from error

    def held(self, pack: str) -> Spans:
        """All that the pack's file has, or may have."""
        copy = self.copy(pack)
        return spans.union(copy.good, copy.damaged, self.unread.get(pack, ()), self.unreadable.get(pack, ()))

    async def discard(self, pack: str) -> None:
        """So that it can be fetched into a new file. A write that overlaps this fails."""
        self._discarding = pack
        try:
            await self._disk.delete(pack)
        except OSError as error:
            raise UnavailableError(f"{self.name} cannot delete {pack}: {error}") from error
        finally:
            self._discarding, self._discards = "", self._discards + 1
        self._lose(pack, self.copy(pack).good)
        for doubtful in (self.unread, self.unreadable):
            doubtful.pop(pack, None)

    async def measure(self) -> None:
        with self._watching():
            space = await self._disk.space()
        self._measured_s = asyncio.get_running_loop().time()
        self.free_bytes = space.free_bytes
        self._reserve_bytes, self._total_bytes = reserve_bytes(space.total_bytes), space.total_bytes
        self.full |= self.free_bytes < self._reserve_bytes

    async def save(self) -> None:
        state = (self._changes, self.scrubbed)
        if self._opened and state != self._saved:
            saved = index.Index(sequence=self._sequence + 1, scrubbed=self.scrubbed, copies=self.copies)
            with self._watching():
                await index.save(self._disk, saved)
            self._sequence, self._saved = saved.sequence, state

    async def _claim(self, kind: SegmentKind, size: int) -> None:
        if asyncio.get_running_loop().time() - self._measured_s > SPACE_AGE_S:
            await self.measure()
        if self.full and kind == "raw":
            # A small write must not make it seem that the one which was refused would fit now.
            self._claimed_bytes[kind] = max(size, self._claimed_bytes[kind])
            self._require_room_again(kind)
        else:
            self._claimed_bytes[kind] = size
            self._require_room(kind, size)
        self.free_bytes -= size

    def _require_room_again(self, kind: SegmentKind) -> None:
        """The margin keeps a disk that is at its limit from taking and refusing writes by turns."""
        self._require_room(kind, self._claimed_bytes[kind] + self._reserve_bytes // 16)

    def _require_room(self, kind: SegmentKind, size: int) -> None:
        left_bytes = self._reserve_bytes // (METADATA_SHARE if kind == "kept" else 1)
        if self.free_bytes - size < left_bytes:
            raise OSError(errno.ENOSPC, f"the disk is full ({left_bytes >> 20} MiB are kept free)")

    async def _store(self, pack: str, offset: int, frames: bytes) -> None:
        before, discards = self.copy(pack), self._discards
        try:
            self._notice_size(pack, before, await self._disk.write(pack, offset, frames))
        except OSError:
            if before.good:  # A failed write can take the rest of its pages with it.
                self.doubted[pack] = None
            raise
        if pack == self._discarding or discards != self._discards:
            raise UnavailableError(f"{self.name} may have replaced its file {pack} during the write")
        copy, span = self.copy(pack), spans.union(((offset, offset + len(frames)),))
        self._set(pack, Copy(spans.union(copy.good, span), spans.minus(copy.damaged, span)))

    def _notice_size(self, pack: str, before: Copy, size: int) -> None:
        """The cut may be inside a frame, so the whole of a file that has shrunk is read again."""
        if size < spans.end_of(before.good):
            self._lose(pack, before.good)
            if size:
                self.unread[pack] = spans.union(self.unread.get(pack, ()), before.good)

    def _lose(self, pack: str, where: Spans) -> None:
        copy = self.copy(pack)
        if lost := spans.common(copy.good, where):
            # At a start, the index may still list packs that have expired. Health shows any that have not.
            level = logging.WARNING if self._opened or packs.kind_of(pack) == "kept" else logging.DEBUG
            log.log(level, "%s: %d bytes of %s are damaged or gone", self.name, spans.length(lost), pack)
            self.damages += 1
            self._set(pack, Copy(spans.minus(copy.good, lost), spans.union(copy.damaged, lost)))

    def _set(self, pack: str, copy: Copy) -> None:
        if self._expiry.covers(pack):  # A writer that is behind. It cannot commit this.
            self._swept = False
            return
        self.stored_bytes += spans.length(copy.good) - spans.length(self.copy(pack).good)
        self.copies[pack := sys.intern(pack)] = copy
        self._changes += 1
        self._order.note(pack)

    @contextlib.contextmanager
    def _watching(self) -> Iterator[None]:
        """Remember a failure of the disk, and report it as UnavailableError."""
        try:
            yield
        except OSError as error:
            reason = error.strerror or str(error)
            if self.writable:
                log.warning("%s cannot store segments: %s", self.name, reason)
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                self.full = True
                raise DiskFullError(f"{self.name} cannot store segments: {reason}") from error
            self.failure = reason
            raise UnavailableError(f"{self.name} cannot store segments: {reason}") from error
