"""Which raw packs are gone for good, and what that leaves of a shard's log.

A pack's name carries its era, so one small value says what has expired, however many packs there were.
A server that was away or rolled back needs only the latest value.
"""

from collections.abc import Iterable

import msgspec

from switchback.log.chain import Checkpoint, Head, read_chapter, state_refs
from switchback.segments import pack as packs
from switchback.segments.store import Ref, SegmentStore


class Expiry(msgspec.Struct, frozen=True):
    before_era: int = 0
    spared: frozenset[str] = frozenset()
    """Older packs that a shard still needs."""

    def covers(self, pack: str) -> bool:
        return pack.startswith("raw-") and packs.era_of(pack) < self.before_era and pack not in self.spared

    def covers_any(self, refs: Iterable[Ref]) -> bool:
        return any(map(self.covers, {ref.pack for ref in refs}))


async def whole_since_us(store: SegmentStore, head: Head, since_us: int, expiry: Expiry) -> int:
    """The earliest time, from `since_us` on, from which a replay needs nothing that has expired."""
    checkpoint = head.checkpoint if expiry.before_era else None
    while checkpoint is not None and (chapter := await read_chapter(store, checkpoint)).at_us >= since_us:
        checkpoint = chapter.previous
        if expiry.covers_any(chapter.segments) or (
            checkpoint and await is_expired(store, checkpoint, expiry)
        ):
            return chapter.at_us + 1
    return since_us


async def is_expired(store: SegmentStore, checkpoint: Checkpoint, expiry: Expiry) -> bool:
    return expiry.covers_any((checkpoint.state, checkpoint.chapter)) or expiry.covers_any(
        await state_refs(store, checkpoint)
    )
