"""What retention has left of a shard's log."""

import sys
from collections.abc import AsyncGenerator
from contextlib import aclosing
from typing import NamedTuple

from msgspec.structs import replace

from switchback.log.chain import Checkpoint, Head, read_chapter, state_refs
from switchback.segments.expiry import Expiry
from switchback.segments.store import SegmentStore


class Stretch(NamedTuple):
    """Part of a log that can be replayed with nothing that has expired."""

    head: Head
    """It stops short of any later gap."""
    since_us: int
    until_us: int


async def whole_since_us(store: SegmentStore, head: Head, since_us: int, expiry: Expiry) -> int:
    """The earliest time, from `since_us` on, from which a replay needs nothing that has expired."""
    async with aclosing(whole_stretches(store, head, since_us, expiry)) as stretches:
        return (await anext(stretches)).since_us


async def whole_stretches(
    store: SegmentStore, head: Head, since_us: int, expiry: Expiry, experiment: str = ""
) -> AsyncGenerator[Stretch, None]:
    """Those from `since_us` on, newest first. The first ends with the log."""
    checkpoint = head.checkpoint if expiry else None
    chapter = checkpoint and await read_chapter(store, checkpoint)
    until_us = date_us = sys.maxsize
    while chapter and chapter.date_us(experiment) >= since_us:
        checkpoint, before = chapter.previous, None
        date_us = min(date_us, chapter.date_us(experiment))  # Fleet time may have been set back since.
        if checkpoint and not expiry.is_gone(checkpoint.chapter):
            before = await read_chapter(store, checkpoint)
        if expiry.covers_any(chapter.segments) or (
            checkpoint and await is_expired(store, checkpoint, expiry)
        ):
            if date_us < until_us:
                yield Stretch(head, date_us + 1, until_us)
            if before is None:
                return
            head = replace(
                head, tail=before.segments[-1] if before.segments else None, checkpoint=before.previous
            )
            until_us = min(date_us, before.date_us(experiment))
        chapter = before
    if since_us <= until_us:
        yield Stretch(head, since_us, until_us)


async def is_expired(store: SegmentStore, checkpoint: Checkpoint, expiry: Expiry) -> bool:
    return expiry.covers_any((checkpoint.state, checkpoint.chapter)) or expiry.covers_any(
        await state_refs(store, checkpoint)
    )
