"""Reads an experiment's seals on any server: stored summaries on demand, and the follower for the rest.

What is fetched stays in memory, within a budget. Nothing is kept on the server's own disk.
"""

import asyncio
import contextlib
import random
import sys
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import islice
from typing import Any, NamedTuple, TypeVar, TypeVarTuple, cast

import msgspec

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.panel_parts import PanelPart
from switchback.analysis.results import results, sealed_everywhere
from switchback.ledger.seal import LateNote, Seal
from switchback.log.chain import Head
from switchback.log.parts import get_whole
from switchback.log.reports import read_link
from switchback.metadata.store import MetaStore
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.store import Ref, SegmentStore
from switchback.server.results.excerpts import Excerpts
from switchback.server.results.follower import Follower
from switchback.server.results.outliving import outliving
from switchback.server.results.room import require_room
from switchback.server.results.summaries import Chunk, Index, Line, Lines, load, unpack
from switchback.server.results.tail import Recent
from switchback.service.processes import free_memory_bytes

T = TypeVar("T")
U = TypeVar("U")
More = TypeVarTuple("More")

MAX_EXPERIMENTS = 32
"""Beside those that are recent."""
MAX_PANELS_BYTES = 256 << 20
"""For panels that are not dealt to this reader, beside the one in use, which stays whatever its size."""
MAX_LINES_BYTES = 320 << 20
SMALL_SERIES = 600_000
"""The most of a small analysis: its seals times their metrics, each of which counts `_METRIC_SERIES` more."""
_METRIC_SERIES = 20_000
_SMALL_AT_ONCE = 4
_READS_AT_ONCE = 8

_lines = msgspec.msgpack.Decoder(dict[int, msgspec.Raw])
_line = msgspec.msgpack.Decoder(Line)

Late = dict[str, dict[int, int]]
"""Late measurements by cluster and block."""


@dataclass
class _Stored:
    """The chunks that an index leads to, oldest first, and their late counts."""

    index: Index = field(default_factory=Index)
    chunks: list[Chunk] = field(default_factory=list)
    late: Late = field(default_factory=dict)
    notes_at: dict[tuple[str, int], list[Ref]] = field(default_factory=dict)
    """By cluster and block, where its notes are."""


@dataclass
class _Cached:
    stored: _Stored = field(default_factory=_Stored)
    panel: Panel | None = None
    merged: list[Chunk] = field(default_factory=list)
    """Into `panel`."""
    answers: dict[Callable[..., Any], tuple[object, Any]] = field(default_factory=dict)
    """By analysis, its last input and its answer."""
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    """A panel belongs to one thread at a time."""


class _Lane(NamedTuple):
    """Large analyses take turns, which bounds their memory. A small one never waits for them."""

    turns: asyncio.Semaphore
    threads: ThreadPoolExecutor

    async def run(self, function: Callable[..., T], *arguments: object) -> T:
        return await asyncio.get_running_loop().run_in_executor(self.threads, function, *arguments)


class Seals:
    """One experiment's seals and late notes, as they were at one moment."""

    def __init__(self, reader: "Reader", heads: dict[str, Head], recent: Recent, stored: _Stored) -> None:
        self.heads = heads
        """By shard."""
        self.recent = recent
        self.chunks = stored.chunks
        self.late = _with_notes(stored.late, recent.notes)
        self._notes_at = stored.notes_at
        self._reader = reader

    def sealed_until(self, cluster: str) -> int:
        return self.recent.sealed_until.get(cluster, 0)

    def late_in(self, seal: Seal) -> int:
        return self.late.get(seal.cluster, {}).get(seal.plan.block, 0)

    async def lines(self, wanted: Mapping[str, range]) -> AsyncGenerator[Line, None]:
        """Of these clusters and blocks, those that are sealed, in order."""
        chunks_with: dict[range, list[Ref]] = {}
        for cluster, blocks in sorted(wanted.items()):
            found: dict[int, msgspec.Raw] = {}
            stored = range(blocks.start, min(blocks.stop, self.recent.index.sealed_until.get(cluster, 0)))
            if stored:
                if stored not in chunks_with:
                    overlap = (
                        c for c in self.chunks if c.first_block < stored.stop and c.end_block > stored.start
                    )
                    chunks_with[stored] = [chunk.lines for chunk in overlap]
                async for lines in self._reader.lines_at(chunks_with[stored]):
                    if cluster in lines:
                        found |= _lines.decode(lines[cluster])
            for block, line in sorted((found | self.recent.lines.get(cluster, {})).items()):
                if block in blocks:
                    yield _line.decode(line)
            await asyncio.sleep(0)

    async def whole(self, line: Line) -> Seal:
        plan = line.seal.plan
        assert line.source is not None
        return (await read_link(self._reader.store, line.source)).seal(plan.experiment, plan.block)

    async def notes(self, cluster: str, block: int) -> list[LateNote]:
        """One for each stream that was late."""
        refs = self._notes_at.get((cluster, block), [])
        stored = [note for ref in refs for note in await load(self._reader.summaries, ref, list[LateNote])]
        by_stream: dict[str, LateNote] = {}
        for note in (*stored, *self.recent.notes):
            if (note.cluster, note.block) == (cluster, block):
                before = by_stream[note.stream].count if note.stream in by_stream else 0
                by_stream[note.stream] = msgspec.structs.replace(note, count=before + note.count)
        return [note for _, note in sorted(by_stream.items())]


class Reader:
    def __init__(
        self,
        meta: MetaStore,
        store: SegmentStore,
        is_recent: Callable[[str], bool] = lambda _: False,
        is_dealt: Callable[[str], bool] = lambda _: False,
        excerpts: Excerpts | None = None,
    ) -> None:
        """It keeps the panel of each recent experiment that is dealt to it, and adds only new seals."""
        self._is_recent, self._is_dealt = is_recent, is_dealt
        self.store = store
        self.follower = Follower(meta, store, excerpts, is_dealt)
        self.summaries = self.follower.summaries
        self._cached: dict[str, _Cached] = {}
        """The least recently used is first."""
        self._lines: dict[Ref, Lines] = {}
        self._lines_bytes = 0
        self._large = _Lane(asyncio.Semaphore(1), ThreadPoolExecutor(1, "large analysis"))
        self._small = _Lane(asyncio.Semaphore(_SMALL_AT_ONCE), ThreadPoolExecutor(_SMALL_AT_ONCE, "analysis"))

    async def seals(self, experiment: str, clusters: Collection[str], asked: bool = False) -> Seals:
        """With every seal of these clusters that was committed before the call."""
        heads, recent = await self.follower.snapshot(experiment, clusters, asked)
        cached = self._cache_of(experiment)
        if (stored := cached.stored).index != recent.index:
            stored = cached.stored = await self._load_stored(recent.index, stored)
        return Seals(self, heads, recent, stored)

    async def analyze(
        self,
        record: ExperimentRecord,
        analysis: Callable[[Panel, ExperimentRecord, *More], T],
        *more: *More,
        keep: bool = True,
    ) -> T:
        """The work outlives a caller that gives up, so a retry finds it done, unless it is not to `keep`."""
        seals = await self.seals(record.name, record.clusters(), asked=True)
        if (known := self._known_answer(record, analysis, more, seals)) is not None:
            return known
        return await outliving(self._analyze(record, analysis, more, seals, keep))

    async def remembered(
        self, record: ExperimentRecord, find: Callable[[ExperimentRecord], Awaitable[T]]
    ) -> T:
        """What `find` makes of the seals. It is asked again only once they or the history have changed."""
        seals = await self.seals(record.name, record.clusters())
        if (found := self._known_answer(record, cast(Callable[..., T], find), (), seals)) is None:
            found = await find(record)
            self._cache_of(record.name).answers[find] = self._input_of(find, record, (), seals), found
        return found

    async def lines_at(self, refs: list[Ref]) -> AsyncIterator[Lines]:
        """In no order."""
        known = [self._lines.get(ref) for ref in refs]
        for lines in known:
            if lines is not None:
                yield lines
        lacking = [ref for ref, lines in zip(refs, known, strict=True) if lines is None]
        async for lines in read_ahead(self._load_lines, lacking):
            yield lines

    async def _load_lines(self, ref: Ref) -> Lines:
        lines = await load(self.summaries, ref, Lines)
        if self._lines.setdefault(ref, lines) is lines:
            self._lines_bytes += _size_bytes(lines)
        while self._lines_bytes > MAX_LINES_BYTES:
            # A listing goes round all the chunks, so to drop the oldest would drop the next that it needs.
            self._lines_bytes -= _size_bytes(self._lines.pop(random.choice(list(self._lines))))
        return lines

    def _cache_of(self, experiment: str) -> _Cached:
        if experiment not in self._cached:
            old = [name for name in self._cached if not self._is_recent(name)]
            for name in old[: max(len(old) + 1 - MAX_EXPERIMENTS, 0)]:
                del self._cached[name]
        cached = self._cached[experiment] = self._cached.pop(experiment, _Cached())
        return cached

    async def _load_stored(self, index: Index, before: _Stored) -> _Stored:
        chunks, earlier = index.chunks, index
        while earlier.previous:
            earlier = await load(self.summaries, earlier.previous, Index)
            chunks = earlier.chunks + chunks
        if chunks[: len(before.chunks)] != before.chunks:
            before = _Stored()
        late, notes_at = before.late, dict(before.notes_at)
        for chunk in chunks[len(before.chunks) :]:
            if chunk.late:
                notes = await load(self.summaries, chunk.late, list[LateNote])
                late = _with_notes(late, notes)
                for place in {(note.cluster, note.block) for note in notes}:
                    notes_at[place] = [*notes_at.get(place, ()), chunk.late]
        return _Stored(index, chunks, late, notes_at)

    def _known_answer(
        self, record: ExperimentRecord, analysis: Callable[..., T], more: tuple[object, ...], seals: Seals
    ) -> T | None:
        known = self._cache_of(record.name).answers.get(analysis)
        return known[1] if known and known[0] == self._input_of(analysis, record, more, seals) else None

    def _input_of(
        self, analysis: object, record: ExperimentRecord, more: tuple[object, ...], seals: Seals
    ) -> object:
        """Results rest only on the pairs that are sealed everywhere, so most new seals do not outdate them.

        Another log may have as many pairs, but its summaries begin with another chunk.
        """
        recent = seals.recent
        if analysis is not results or not seals.chunks:
            return record, more, recent.index, recent.lines, recent.notes
        end = sealed_everywhere(record, lambda cluster, _: seals.sealed_until(cluster))
        told = msgspec.structs.replace(record.public(), horizon=record.blocks)
        return told, more, end, seals.late, seals.chunks[0], self.follower.restarts

    async def _analyze(
        self,
        record: ExperimentRecord,
        analysis: Callable[..., T],
        more: tuple[object, ...],
        seals: Seals,
        keep: bool,
    ) -> T:
        cached, clusters = self._cache_of(record.name), record.clusters()
        count = len(clusters) * max(seals.recent.sealed_until.values(), default=0)
        small = (count + _METRIC_SERIES) * len(record.experiment.metrics) <= SMALL_SERIES
        lane = self._small if small else self._large
        waits = cached.turn.locked() or lane.turns.locked()
        async with cached.turn, contextlib.AsyncExitStack() as turns:
            if (known := self._known_answer(record, analysis, more, seals)) is not None:
                return known  # It waited for just this answer, and need not wait for other experiments'.
            await turns.enter_async_context(lane.turns)
            if waits:
                seals = await self.seals(record.name, clusters, asked=True)
            if (known := self._known_answer(record, analysis, more, seals)) is not None:
                return known
            self._make_room(cached)
            if not small:
                require_room(record, count, cached.panel)
            panel, recent = await self._panel(record, cached, seals, lane), seals.recent.builder.build()

            def with_recent() -> T:
                panel.set_late(seals.late)
                panel.merge(recent)
                try:
                    return analysis(panel, record, *more)
                finally:
                    panel.remove(recent)

            answer = await lane.run(with_recent)
            if keep:
                cached.answers[analysis] = self._input_of(analysis, record, more, seals), answer
            return answer

    async def _panel(self, record: ExperimentRecord, cached: _Cached, seals: Seals, lane: _Lane) -> Panel:
        """With the stored chunks, and no more."""
        if cached.panel is None or seals.chunks[: len(cached.merged)] != cached.merged:
            blocks = max(seals.recent.sealed_until.values(), default=0)
            cached.panel, cached.merged = Panel(sorted(record.clusters()), blocks), []
        panel, merged = cached.panel, cached.merged

        async def fetch(chunk: Chunk) -> tuple[Chunk, bytes]:
            return chunk, await get_whole(self.summaries, chunk.part)

        def merge(chunk: Chunk, data: bytes) -> None:
            panel.merge(unpack(data, PanelPart))
            merged.append(chunk)

        async for chunk, data in read_ahead(fetch, seals.chunks[len(merged) :]):
            await lane.run(merge, chunk, data)
        return panel

    def _make_room(self, in_use: _Cached) -> None:
        """Dealt panels may take half of the memory that would be free without any."""
        held_bytes = sum(each.panel.size_bytes for each in self._cached.values() if each.panel)
        room_bytes = {True: (free_memory_bytes() + held_bytes) / 2, False: MAX_PANELS_BYTES}
        for name, cached in reversed(self._cached.items()):
            if cached.panel and cached is not in_use:
                is_own = self._is_recent(name) and self._is_dealt(name)
                room_bytes[is_own] -= cached.panel.size_bytes
                if room_bytes[is_own] < 0:
                    cached.panel = None


async def read_ahead(read: Callable[[T], Awaitable[U]], items: Iterable[T]) -> AsyncIterator[U]:
    """What `read` gives for each item, in order, with a few reads under way at once."""
    begun = (asyncio.ensure_future(read(item)) for item in items)
    reads = deque(islice(begun, _READS_AT_ONCE))
    try:
        while reads:
            yield await reads.popleft()
            reads.extend(islice(begun, 1))
    finally:
        for each in reads:
            if not each.cancel() and not each.cancelled():
                each.exception()


def _with_notes(late: Late, notes: list[LateNote]) -> Late:
    late = late | {cluster: dict(late.get(cluster, {})) for cluster in {note.cluster for note in notes}}
    for note in notes:
        late[note.cluster][note.block] = late[note.cluster].get(note.block, 0) + note.count
    return late


def _size_bytes(lines: Lines) -> int:
    return sys.getsizeof(lines) + sum(map(sys.getsizeof, (*lines, *lines.values())))
