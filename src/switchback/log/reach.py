"""Every segment that a log's head leads to, short of what has expired."""

from collections.abc import AsyncIterator
from contextlib import suppress

from msgspec.structs import replace

from switchback.errors import UnavailableError
from switchback.ledger.records import AnswersArchived, Lost, MarksArchived, Step, TallyArchived, TallyRecalled
from switchback.log.archive import read_every_page, tally_pages
from switchback.log.chain import (
    CHAPTER_SEGMENTS,
    Head,
    read_chapter,
    read_ledger,
    read_segment,
    read_tail,
    retired_volumes,
    state_refs,
    step_refs,
)
from switchback.log.reports import link_before
from switchback.segments.expiry import Expiry
from switchback.segments.pack import HEADER
from switchback.segments.store import Ref, SegmentStore

Archive = tuple[bytes | None, bytes | None]
"""The root of a shard's archived marks, and its last page of late answers."""


class LostLinkError(UnavailableError):
    """The install cannot read a link of a chain. What lies behind it is out of reach."""


async def leaves(
    store: SegmentStore, head: Head, known: Head, expiry: Expiry, known_archive: Archive = (None, None)
) -> AsyncIterator[list[Ref]]:
    """Read every link of the head's chains through `store`, and yield the segments that they only list.

    Chapters and reports stop where they meet `known`, an earlier head of the same log.
    """
    try:
        await read_archive(store, head, known_archive)
    except LostLinkError:  # A restore then begins from the checkpoint, if it can.
        with suppress(LostLinkError):
            await read_archive(store, replace(head, tail=None), known_archive)
    checkpoint = head.checkpoint
    if checkpoint:
        with suppress(LostLinkError):
            async for _ in retired_volumes(store, checkpoint):
                pass
    with suppress(LostLinkError):
        while checkpoint not in (None, known.checkpoint):
            assert checkpoint is not None
            refs = [] if expiry.is_gone(checkpoint.state) else await state_refs(store, checkpoint)
            if expiry.is_gone(checkpoint.chapter):
                checkpoint = None
            else:
                chapter = await read_chapter(store, checkpoint)
                refs, checkpoint = [*await step_refs(store, chapter, expiry.is_gone), *refs], chapter.previous
            yield [ref for ref in refs if not expiry.is_gone(ref)]
    ref = head.reports
    with suppress(LostLinkError):
        while ref is not None and ref != known.reports:
            ref = await link_before(store, ref)


async def tail_past_lost_chapter(store: SegmentStore, head: Head) -> list[tuple[Ref, Step]] | None:
    """The steps after the checkpoint, oldest first. None if its chapter can be read, and says which they are.

    The first of them was stored in one write with the checkpoint's state, so it lies just before that.
    """
    if head.checkpoint is None:
        return None
    try:
        await read_chapter(store, head.checkpoint)
    except LostLinkError:
        state, ref, steps = head.checkpoint.state, head.tail, list[tuple[Ref, Step]]()
        while ref is not None and len(steps) < 2 * CHAPTER_SEGMENTS:
            segment = await read_segment(store, ref)
            steps.insert(0, (ref, segment.step))
            if (ref.pack, ref.offset + ref.size + HEADER.size) == (state.pack, state.offset):
                return steps
            ref = segment.previous
        raise
    return None


async def read_archive(store: SegmentStore, head: Head, known: Archive = (None, None)) -> None:
    archive, tallies = await pointers_of(store, head)
    await read_every_page(store, *archive, *known)
    for pointer in tallies.values():
        async for _ in tally_pages(store, pointer):
            pass


async def archive_of(store: SegmentStore, head: Head) -> Archive:
    return (await pointers_of(store, head))[0]


async def pointers_of(store: SegmentStore, head: Head) -> tuple[Archive, dict[tuple[str, int], bytes]]:
    """The second are those of open blocks, by experiment and block."""
    # In the order of a replay, which then meets the same lost link.
    tail = await tail_past_lost_chapter(store, head) or await read_tail(store, head)
    state = (await read_ledger(store, "", head.checkpoint)).state
    marks, answers = state.archived_marks, state.archived_answers
    tallies = {each.plan.place: each.archived for each in state.tallies if each.archived}
    for _, step in tail:
        for record in step.records:
            if isinstance(record, MarksArchived):
                marks = record.root
            elif isinstance(record, AnswersArchived):
                answers = record.page
            elif isinstance(record, TallyArchived):
                tallies[record.experiment, record.block] = record.page
            elif isinstance(record, TallyRecalled):
                tallies.pop((record.experiment, record.block), None)
            elif isinstance(record, Lost):
                for block in range(record.first_block, record.end_block):
                    tallies.pop((record.experiment, block), None)
    return (marks, answers), tallies
