"""Copies of the metadata in kept packs, from which a rebuild begins if etcd is lost.

No server runs this while no command rebuilds. journal/merge-storage.md says what must change first.

Every server copies each experiment and credential as it changes, from memory, so a change that any server
has seen is copied even if etcd goes the next moment. A horizon's move is no change. Each entry has its
revision, and a rebuild takes the latest, so copies need no order and no agreement.

The heads are copied once an hour, with the period of that moment. No log gains a segment in an older period
after that, so a rebuild need not read those raw packs.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

import msgspec
import zstandard
from msgspec.structs import replace

from switchback.errors import UnavailableError
from switchback.log.chain import HEADS
from switchback.log.parts import put_whole
from switchback.log.retention import RETENTION, policy_in
from switchback.metadata.audit_trail import ACTS
from switchback.metadata.store import MetaStore
from switchback.schedule.versions import History
from switchback.segments.expiry import Expiry
from switchback.segments.store import Ref, SegmentKind, SegmentStore
from switchback.server.catalog.catalog import CREDENTIALS, EXPERIMENTS, Catalog
from switchback.server.catalog.restore_state import CATALOG
from switchback.server.placement.homes import HOMES
from switchback.wire.frames import decode

HEADS_EVERY_S = 3600.0
_RETRY_S = 2.0
_PREFIX = b"\xc1\x02"
"""No MessagePack value or list of parts begins so."""

log = logging.getLogger(__name__)


class MetadataCopy(msgspec.Struct, frozen=True, array_like=True):
    revisions_before: int
    """Tells the store that it is of from the install's earlier ones."""
    at_us: int
    entries: dict[str, tuple[int, bytes]]
    """Each with a revision at which it had that value."""
    period: int | None = None
    """Only if it has every head."""


_copies = msgspec.msgpack.Decoder(MetadataCopy)


async def store_copy(
    put: Callable[[SegmentKind, Sequence[bytes]], Awaitable[list[Ref]]], copy: MetadataCopy
) -> None:
    await put_whole(partial(put, "kept"), [_PREFIX + zstandard.compress(msgspec.msgpack.encode(copy), 1)])


def copy_in(segment: bytes) -> MetadataCopy | None:
    if not segment.startswith(_PREFIX):
        return None
    return decode(_copies, zstandard.decompress(segment[len(_PREFIX) :]), "copy of the metadata")


class Copier:
    def __init__(
        self, catalog: Catalog, meta: MetaStore, store: SegmentStore, is_senior: Callable[[], bool]
    ) -> None:
        self._catalog, self._meta, self._store, self._is_senior = catalog, meta, store, is_senior
        self._copied: dict[tuple[int, str], object] = {}
        """By `revisions_before` and key."""
        self._expiry = Expiry()
        self._heads_due_s = -math.inf
        self._wants_upkeep = False
        self._turn = asyncio.Lock()

    async def run(self) -> None:
        problem = ""
        while await self._catalog.uncopied.wait():
            self._catalog.uncopied.clear()
            try:
                await self.copy_catalog()
                if self._wants_upkeep:
                    await self.copy_the_rest(with_heads=_now_s() >= self._heads_due_s)
                problem, self._wants_upkeep = "", False
            except UnavailableError as error:
                if problem != (problem := str(error)):
                    log.info("the copy of the metadata waits: %s", error)
                self._catalog.uncopied.set()
                await asyncio.sleep(_RETRY_S)

    def follow(self, expiry: Expiry) -> None:
        """Call it in each round of retention."""
        if self._is_senior() and (expiry != self._expiry or _now_s() >= self._heads_due_s):
            self._expiry = expiry
            self.catch_up()

    def catch_up(self) -> None:
        """In the background, for as long as that takes."""
        self._wants_upkeep = True
        self._catalog.uncopied.set()

    async def copy_catalog(self) -> None:
        """Return once the packs have every experiment and credential as this server has it."""
        async with self._turn:
            catalog = self._catalog
            before, revision = catalog.restoration.revisions_before, catalog.guard[CATALOG]
            items: dict[str, object] = {EXPERIMENTS + name: each for name, each in catalog.histories.items()}
            items |= {CREDENTIALS + id: each for id, each in catalog.access.credentials.items()}
            news = {key: it for key, it in items.items() if _differs(it, self._copied.get((before, key)))}
            if news and catalog.restoration.done:
                entries = {key: (revision, _stored(item)) for key, item in news.items()}
                await store_copy(self._store.put, MetadataCopy(before, self._now_us(), entries))
                self._copied |= {(before, key): item for key, item in news.items()}

    async def copy_the_rest(self, with_heads: bool = False) -> None:
        """The retention, the homes, and who did what to the install."""
        if not (restoration := self._catalog.restoration).done:
            return
        before, at_us = restoration.revisions_before, self._now_us()
        read = await self._meta.transact(read=[RETENTION, HOMES, f"{ACTS}install/", *[HEADS] * with_heads])
        entries = {
            key: (entry.revision, entry.value)
            for key, entry in read.entries.items()
            if self._copied.get((before, key)) != entry.revision
        }
        if entries or with_heads:
            period = policy_in(read).period if with_heads else None
            await store_copy(self._store.put, MetadataCopy(before, at_us, entries, period))
            self._copied |= {(before, key): revision for key, (revision, _) in entries.items()}
        if with_heads:
            self._heads_due_s = _now_s() + HEADS_EVERY_S

    def _now_us(self) -> int:
        return now.low_us if (now := self._catalog.now()) else 0


def _differs(item: object, copied: object) -> bool:
    if item is not copied and isinstance(item, History) and isinstance(copied, History):
        return replace(item, horizon=copied.horizon) != copied
    return item != copied


def _stored(item: object) -> bytes:
    return item.stored() if isinstance(item, History) else msgspec.json.encode(item)


def _now_s() -> float:
    return asyncio.get_running_loop().time()
