"""What retention has left of a shard's log."""

from switchback.log.chain import Checkpoint, Head, read_chapter, state_refs
from switchback.segments.expiry import Expiry
from switchback.segments.store import SegmentStore


async def whole_since_us(store: SegmentStore, head: Head, since_us: int, expiry: Expiry) -> int:
    """The earliest time, from `since_us` on, from which a replay needs nothing that has expired."""
    checkpoint = head.checkpoint if expiry.before_period else None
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
