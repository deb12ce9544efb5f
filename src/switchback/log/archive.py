"""A shard's old dedupe marks, late answers and the tallies of blocks that wait, in pages in kept packs.

Marks form a tree. A page holds the marks that reached it last, and has a child for each next digit of a
stream's id. A page that overflows hands all of its marks down. So the first mark on the way from the root
is the newest, and a million streams cost a search about three reads.

Late answers form a chain. Each stream's entry also points to its entry before, so a search for one stream
skips the pages that lack it.

Each block's packed tallies form a chain of their own.

Pages never change. A pointer is an encoded `Ref`, which the ledger keeps without knowing what it means.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Collection, Iterable, Mapping, Sequence
from functools import partial

import msgspec

from switchback import formats
from switchback.ledger.dedupe import ArchivedAnswers, DedupeMark
from switchback.log.parts import get_whole, put_whole
from switchback.segments.store import Ref, SegmentStore
from switchback.wire.frames import decode
from switchback.wire.messages import LateAnswer

PAGE_MARKS = 1024


class MarkPage(msgspec.Struct, frozen=True, array_like=True):
    format: formats.MarkPage = 1
    marks: dict[str, msgspec.Raw] = {}
    children: dict[str, bytes] = {}


class StreamAnswers(msgspec.Struct, frozen=True, array_like=True):
    earlier: ArchivedAnswers | None
    answers: list[LateAnswer]


class AnswerPage(msgspec.Struct, frozen=True, array_like=True):
    format: formats.AnswerPage
    previous: bytes | None
    streams: dict[str, msgspec.Raw]


class TallyPage(msgspec.Struct, frozen=True, array_like=True):
    format: formats.TallyPage
    previous: bytes | None
    packed: tuple[bytes, ...]


_refs = msgspec.msgpack.Decoder(Ref)
_mark_pages = msgspec.msgpack.Decoder(MarkPage)
_marks = msgspec.msgpack.Decoder(DedupeMark)
_answer_pages = msgspec.msgpack.Decoder(AnswerPage)
_stream_answers = msgspec.msgpack.Decoder(StreamAnswers)
_tally_pages = msgspec.msgpack.Decoder(TallyPage)


async def find_marks(
    store: SegmentStore, root: bytes | None, streams: Collection[str], depth: int = 0
) -> dict[str, DedupeMark]:
    """Each page is read once, however many streams are asked for."""
    page = await _mark_page(store, root)
    found = {s: decode(_marks, bytes(page.marks[s]), "dedupe mark") for s in streams if s in page.marks}
    below = _by_digit((stream for stream in streams if stream not in found), depth)
    searches = (find_marks(store, page.children[d], below[d], depth + 1) for d in below if d in page.children)
    for more in await asyncio.gather(*searches):
        found |= more
    return found


async def add_marks(store: SegmentStore, root: bytes | None, marks: Mapping[str, DedupeMark]) -> bytes:
    """Return the new root, once it is synced. The marks are encoded before anything is awaited."""
    return await _add(store, root, _encoded(marks), 0)


async def _add(store: SegmentStore, pointer: bytes | None, new: dict[str, msgspec.Raw], depth: int) -> bytes:
    page = await _mark_page(store, pointer)
    marks, children = page.marks | new, dict(page.children)
    if len(marks) > PAGE_MARKS:
        for digit, streams in _by_digit(marks, depth).items():
            children[digit] = await _add(
                store, children.get(digit), {s: marks[s] for s in streams}, depth + 1
            )
        marks = {}
    return await _put(store, MarkPage(1, marks, children))


async def add_answers(store: SegmentStore, last: bytes | None, streams: Mapping[str, StreamAnswers]) -> bytes:
    """Return the new last page, once it is synced."""
    return await _put(store, AnswerPage(1, last, _encoded(streams)))


async def find_answers(
    store: SegmentStore, stream: str, newest: ArchivedAnswers | None, from_seq: int
) -> AsyncIterator[LateAnswer]:
    """The stream's late answers from `from_seq` on, newest first."""
    while newest is not None and newest.last_seq >= from_seq:
        page = await _answer_page(store, newest.page)
        entry = decode(_stream_answers, bytes(page.streams[stream]), "late answers")
        for answer in reversed(entry.answers):
            if answer.seq >= from_seq:
                yield answer
        newest = entry.earlier


async def add_tallies(store: SegmentStore, pages: Sequence[TallyPage]) -> list[bytes]:
    """Return a pointer to each, once all are synced."""
    refs = await put_whole(partial(store.put, "kept"), [msgspec.msgpack.encode(page) for page in pages])
    return [msgspec.msgpack.encode(ref) for ref in refs]


async def tally_pages(store: SegmentStore, pointer: bytes | None) -> AsyncIterator[TallyPage]:
    """One block's, newest first."""
    while pointer is not None:
        data = await get_whole(store, decode(_refs, pointer, "pointer"))
        yield (page := decode(_tally_pages, data, "page of tallies"))
        pointer = page.previous


async def read_every_page(
    store: SegmentStore,
    root: bytes | None,
    last: bytes | None,
    known_root: bytes | None = None,
    known_last: bytes | None = None,
) -> None:
    """Short of those that an earlier state of the archive has too."""
    if root != known_root:
        known = (await _mark_page(store, known_root)).children
        for digit, child in (await _mark_page(store, root)).children.items():
            await read_every_page(store, child, None, known.get(digit))
    while last is not None and last != known_last:
        last = (await _answer_page(store, last)).previous


def _by_digit(streams: Iterable[str], depth: int) -> dict[str, list[str]]:
    groups = defaultdict(list)
    for stream in streams:
        groups[stream[depth]].append(stream)
    return groups


def _encoded(values: Mapping[str, msgspec.Struct]) -> dict[str, msgspec.Raw]:
    return {stream: msgspec.Raw(msgspec.msgpack.encode(value)) for stream, value in values.items()}


async def _mark_page(store: SegmentStore, pointer: bytes | None) -> MarkPage:
    return MarkPage() if pointer is None else decode(_mark_pages, await _get(store, pointer), "page of marks")


async def _answer_page(store: SegmentStore, pointer: bytes) -> AnswerPage:
    return decode(_answer_pages, await _get(store, pointer), "page of late answers")


async def _get(store: SegmentStore, pointer: bytes) -> bytes:
    return await store.get(decode(_refs, pointer, "pointer"))


async def _put(store: SegmentStore, page: MarkPage | AnswerPage) -> bytes:
    (ref,) = await store.put("kept", [msgspec.msgpack.encode(page)])
    return msgspec.msgpack.encode(ref)
