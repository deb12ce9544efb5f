"""What retention has left of a shard's log."""

import sys

from msgspec.structs import replace

from switchback.log.chain import Checkpoint, Head, read_chapter, state_refs
from switchback.segments.expiry import Expiry
from switchback.segments.store import SegmentStore


async def whole_since_us(store: SegmentStore, head: Head, since_us: int, expiry: Expiry) -> int:
    """The earliest time, from `since_us` on, from which a replay needs nothing that has expired."""
    return (await whole_part(store, head, since_us, sys.maxsize, expiry))[1]


async def whole_part(
    store: SegmentStore, head: Head, since_us: int, until_us: int, expiry: Expiry
) -> tuple[Head, int]:
    """The same for a replay that may stop after `until_us`, with a head that stops short of any later gap."""
    checkpoint = head.checkpoint if expiry else None
    chapter = checkpoint and await read_chapter(store, checkpoint)
    while chapter and chapter.at_us >= since_us:
        checkpoint, before = chapter.previous, None
        if checkpoint and not expiry.covers(checkpoint.chapter.pack):
            before = await read_chapter(store, checkpoint)
        if expiry.covers_any(chapter.segments) or (
            checkpoint and await is_expired(store, checkpoint, expiry)
        ):
            if before is None or before.at_us < until_us:
                return head, chapter.at_us + 1
            head = replace(
                head, tail=before.segments[-1] if before.segments else None, checkpoint=before.previous
            )
        chapter = before
    return head, since_us


async def is_expired(store: SegmentStore, checkpoint: Checkpoint, expiry: Expiry) -> bool:
    return expiry.covers_any((checkpoint.state, checkpoint.chapter)) or expiry.covers_any(
        await state_refs(store, checkpoint)
    )
