"""Copies of the metadata in kept packs, from which `switchback rebuild` begins if etcd is lost.

1. Every server copies each experiment and credential as it changes, from memory, so a change that any server
   has seen is copied even if etcd goes the next moment. A horizon's move is no change.
2. Each entry has its revision, and a rebuild takes the latest, so copies need no order and no agreement.
   A server's first copy is whole, and so is the first after a rollback. What that lacks is gone.
3. The heads are copied once an hour, with the period of that moment. No log gains a segment in an older
   period after that, so a rebuild need not read those raw packs.
4. Like a backup, a copy has no webhook. It says only which experiments had one.
5. No log names a copy, so nothing would miss one. Each is therefore stored in two packs. A server that
   learns of lost bytes copies everything again, and says which damage that makes up for. A rebuild has
   doubts about any other.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress

import msgspec
import zstandard
from msgspec.structs import replace

from switchback.errors import FormatError, UnavailableError
from switchback.log.chain import HEADS
from switchback.log.parts import put_whole
from switchback.log.retention import RETENTION, policy_in
from switchback.metadata.audit_trail import ACTS
from switchback.metadata.store import REMOVED, MetaStore
from switchback.schedule.versions import ExperimentRecord, decode_record
from switchback.segments.expiry import Expiry
from switchback.segments.pack import kind_of, period_of
from switchback.segments.store import FIRST_GROUP, Lane, Losses, PackGroup, Ref, SegmentKind, SegmentStore
from switchback.server.catalog.catalog import CREDENTIALS, EXPERIMENTS, Catalog
from switchback.server.catalog.restore_state import (
    CATALOG,
    RESTORE,
    ROLLBACK,
    Restoration,
    Rollback,
    history_begins,
)
from switchback.server.placement.homes import HOMES
from switchback.wire.frames import decode

HEADS_EVERY_S = 3600.0
HAD_WEBHOOK = "had-webhook/"
"""Only in copies. The value is empty unless that experiment had one."""
_RETRY_S = 2.0
_SECOND_PACKS = PackGroup(lane=Lane(apart=True))
_PREFIX = b"\xc1\x02"
"""No MessagePack value or list of parts begins so."""

log = logging.getLogger(__name__)


class MetadataCopy(msgspec.Struct, frozen=True, array_like=True):
    revisions_before: int
    """Tells the store that it is of from the install's earlier ones."""
    at_us: int
    """No earlier than its entries were read."""
    entries: dict[str, tuple[int, bytes]]
    """Each with a revision at which it had that value."""
    period: int | None = None
    """Only if it has every head."""
    is_whole: bool = False
    """It has every experiment and credential."""
    known_damage: dict[str, int] = {}
    """By pack, an offset before which bytes were lost. Everything was read and copied again after that."""


_copies = msgspec.msgpack.Decoder(MetadataCopy)


async def store_copy(
    put: Callable[[SegmentKind, Sequence[bytes], PackGroup], Awaitable[list[Ref]]], copy: MetadataCopy
) -> None:
    async def store(group: PackGroup) -> None:
        await put_whole(lambda segments: put("kept", segments, group), [segment])

    entries = dict(copy.entries)
    for key, (revision, value) in copy.entries.items():
        if key.startswith(EXPERIMENTS):
            entries[key] = revision, (plain := without_webhook(value))
            entries[HAD_WEBHOOK + key.removeprefix(EXPERIMENTS)] = revision, b"yes" * (plain != value)
    segment = _PREFIX + zstandard.compress(msgspec.msgpack.encode(replace(copy, entries=entries)), 1)
    await asyncio.gather(store(FIRST_GROUP), store(_SECOND_PACKS))


def without_webhook(stored: bytes) -> bytes:
    """Its address is often a secret."""
    with suppress(FormatError):
        if (record := decode_record(stored)).webhook:
            return replace(record, webhook="").stored()
    return stored


def copy_of(
    restoration: Restoration, rollback: Rollback, at_us: int, entries: Mapping[str, tuple[int, bytes]]
) -> MetadataCopy:
    """`entries` have the store's own revisions."""
    ahead = history_begins(restoration, rollback) - restoration.revisions_before
    ranked = {key: (ahead + revision, value) for key, (revision, value) in entries.items()}
    return MetadataCopy(restoration.revisions_before, at_us, ranked)


def copy_in(segment: bytes) -> MetadataCopy | None:
    if not segment.startswith(_PREFIX):
        return None
    return decode(_copies, zstandard.decompress(segment[len(_PREFIX) :]), "copy of the metadata")


class Copier:
    def __init__(
        self,
        catalog: Catalog,
        meta: MetaStore,
        store: SegmentStore,
        is_senior: Callable[[], bool],
        losses: Callable[[], Losses] = Losses,
    ) -> None:
        self._losses, self._known_losses = losses, Losses()
        self._period = 0
        """Of its last copy of the heads."""
        self._expiry = Expiry()
        self._catalog, self._meta, self._store, self._is_senior = catalog, meta, store, is_senior
        self._copied: dict[tuple[int, str], object] = {}
        """By where its history begins, and its key."""
        self._followed: object = None
        self._heads_due_s: dict[int, float] = {}
        """By where its history begins."""
        self._wants_upkeep = False
        self._turn = asyncio.Lock()

    async def run(self) -> None:
        problem = ""
        while await self._catalog.uncopied.wait():
            self._catalog.uncopied.clear()
            wants_upkeep, self._wants_upkeep = self._wants_upkeep, False
            try:
                await self.copy_catalog()
                if wants_upkeep:
                    await self._make_up_for_losses()
                    await self.copy_the_rest(with_heads=self._are_heads_due)
                problem = ""
            except UnavailableError as error:
                if problem != (problem := str(error)):
                    log.info("the copy of the metadata waits: %s", error)
                self._wants_upkeep |= wants_upkeep
                self._catalog.uncopied.set()
                await asyncio.sleep(_RETRY_S)

    def follow(self, expiry: Expiry, removed: Sequence[str] = ()) -> None:
        """Call it in each round of retention."""
        self._expiry = expiry
        if self._is_senior() and ((expiry, removed) != self._followed or self._are_heads_due):
            self._followed = expiry, removed
            self.catch_up()
        elif self._new_losses():
            self.catch_up()

    def catch_up(self) -> None:
        """In the background, for as long as that takes."""
        self._wants_upkeep = True
        self._catalog.uncopied.set()

    async def copy_catalog(self) -> None:
        """Return once the packs have every experiment and credential as this server has it."""
        async with self._turn:
            catalog, begins = self._catalog, self._begins
            if not (catalog.revision and catalog.restoration.done):
                return
            items: dict[str, object] = {RESTORE: catalog.restoration}
            items |= {ROLLBACK: catalog.rollback} if catalog.rollback != Rollback() else {}
            items |= {EXPERIMENTS + name: each for name, each in catalog.records.items()}
            items |= {CREDENTIALS + id: each for id, each in catalog.access.credentials.items()}
            if news := {
                key: it for key, it in items.items() if _differs(it, self._copied.get((begins, key)))
            }:
                entries = {key: (catalog.guard[CATALOG], _stored(item)) for key, item in news.items()}
                copy = copy_of(catalog.restoration, catalog.rollback, self._now_us(), entries)
                is_whole = len(news) == len(items) and not catalog.broken
                await store_copy(self._store.put, replace(copy, is_whole=is_whole))
                self._copied |= {(begins, key): item for key, item in news.items()}

    def _new_losses(self) -> Losses | None:
        """None unless some are new since it last copied everything, and a rebuild would meet them."""
        losses, known = self._losses(), self._known_losses
        ends = {
            pack: end
            for pack, end in losses.damaged_until.items()
            if kind_of(pack) == "kept" or (period_of(pack) >= self._period and not self._expiry.covers(pack))
        }
        lost_bytes = losses.named_bytes if self._is_senior() else 0  # Every server hears of those.
        self._known_losses = known._replace(named_bytes=min(lost_bytes, known.named_bytes))
        is_new = any(end > known.damaged_until.get(pack, 0) for pack, end in ends.items())
        return Losses(ends, lost_bytes) if is_new or lost_bytes > known.named_bytes else None

    async def _make_up_for_losses(self) -> None:
        if self._catalog.restoration.done and (losses := self._new_losses()):
            await self._catalog.read()
            async with self._turn:
                self._copied = {}
            await self.copy_catalog()
            await self.copy_the_rest(with_heads=True, known_damage=losses.damaged_until)
            self._known_losses = losses

    async def copy_the_rest(self, with_heads: bool = False, known_damage: Mapping[str, int] = {}) -> None:
        """The retention, the homes, the servers that were removed, and who did what to the install."""
        restoration, rollback, begins = self._catalog.restoration, self._catalog.rollback, self._begins
        if not (self._catalog.revision and restoration.done):
            return
        keys = [RETENTION, HOMES, REMOVED, f"{ACTS}install/", *[HEADS] * with_heads]
        read = await self._meta.transact(read=keys)
        entries = {
            key: (entry.revision, entry.value)
            for key, entry in read.entries.items()
            if self._copied.get((begins, key)) != entry.revision
        }
        if entries or with_heads:
            period = policy_in(read).period if with_heads else None
            copy = copy_of(restoration, rollback, self._now_us(), entries)
            await store_copy(self._store.put, replace(copy, period=period, known_damage=dict(known_damage)))
            self._period = period or self._period
            self._copied |= {(begins, key): revision for key, (revision, _) in entries.items()}
        if with_heads:
            self._heads_due_s = {begins: _now_s() + HEADS_EVERY_S}

    @property
    def _begins(self) -> int:
        return history_begins(self._catalog.restoration, self._catalog.rollback)

    @property
    def _are_heads_due(self) -> bool:
        return _now_s() >= self._heads_due_s.get(self._begins, -math.inf)

    def _now_us(self) -> int:
        return now.high_us if (now := self._catalog.now()) else 0


def _differs(item: object, copied: object) -> bool:
    if item is not copied and isinstance(item, ExperimentRecord) and isinstance(copied, ExperimentRecord):
        return replace(item, horizon=copied.horizon) != copied
    return item != copied


def _stored(item: object) -> bytes:
    if isinstance(item, Restoration | Rollback):
        return msgspec.msgpack.encode(item, order="deterministic")
    return item.stored() if isinstance(item, ExperimentRecord) else msgspec.json.encode(item)


def _now_s() -> float:
    return asyncio.get_running_loop().time()
