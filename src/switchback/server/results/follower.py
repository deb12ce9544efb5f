"""Follows the shards' chains of reports from where the stored summaries end, and extends the summaries.

A read waits for a pass that began after it arrived. A pass reads the heads and the summaries' key in one
linearizable transaction, and takes in the links between them. So a read sees every seal that was committed
before it, or fails. Passes take turns, and all waiting reads share the next one. A chain that cannot be read
fails only the reads that need its cluster.

One server publishes what it has taken in, which keeps that stretch short for all. The others do nothing until
they are asked. No answer depends on who publishes, or whether anyone does: the key moves by compare-and-swap.

Only seals and late notes are on these chains, so nothing here can show a metric of an unsealed block.
"""

import asyncio
import logging
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

import msgspec

from switchback.analysis.panel_parts import PartBuilder
from switchback.errors import FormatError, SwitchbackError, UnavailableError
from switchback.ledger.seal import LateNote, Seal
from switchback.ledger.shards import cluster_of
from switchback.log.chain import HEADS, Head, decode_head
from switchback.log.reports import Link, read_link
from switchback.metadata.store import MetaStore, Outcome
from switchback.segments.store import Ref, SegmentStore
from switchback.server.results.summaries import (
    INDEX_CHUNKS,
    SUMMARIES,
    Chunk,
    Directory,
    Index,
    Line,
    load,
    store_all,
)

log = logging.getLogger(__name__)

FOLLOW_EVERY_S = 10
PUBLISH_REPORTS = 500
PUBLISH_REPORTS_PER_SHARD = 8
"""Publish once both are reached. A summary has a fixed cost for each shard."""
MAX_REPORTS = 100_000
"""In memory. A server that has this many, as after an upgrade or a restore, must publish them to go on."""
_CHAINS_AT_ONCE = 8
_HELD_BYTES = 4 << 20
"""A chain is found backwards and taken in forwards. What is longer than this is fetched twice."""


class Recent(msgspec.Struct, frozen=True):
    """An experiment at one pass: its stored summaries, and what has come since."""

    index: Index
    sealed_until: dict[str, int]
    lines: dict[str, dict[int, msgspec.Raw]]
    notes: list[LateNote]
    builder: PartBuilder
    """Later passes may add to it, but only seals that `index` lacks."""

    @property
    def late(self) -> int:
        return self.index.late + sum(note.count for note in self.notes)


class _Tail:
    """An experiment's reports since its last chunk."""

    def __init__(self, index: Index) -> None:
        self.index = index
        self.unpaired = dict(index.unpaired)
        self._now = Recent(index, dict(index.sealed_until), {}, [], PartBuilder())
        self._frozen: Recent | None = None

    @property
    def has_news(self) -> bool:
        return bool(self._now.lines or self._now.notes)

    def stored_partner(self, seal: Seal) -> Ref | None:
        """Where the first seal of this one's pair is, if that is already in a chunk."""
        follows = self.index.sealed_until.get(seal.cluster) == seal.plan.block
        return self.index.unpaired.get(seal.cluster) if follows else None

    def add_seal(self, seal: Seal, source: Ref, stored_partner: Seal | None) -> None:
        now, self._frozen, line, block = self._now, None, Line.of(seal, source), seal.plan.block
        if stored_partner:
            now.builder.add_histograms(stored_partner)
        now.builder.add(seal, line.digest)
        now.lines.setdefault(seal.cluster, {})[block] = msgspec.Raw(msgspec.msgpack.encode(line))
        now.sealed_until[seal.cluster] = block + 1
        self.unpaired[seal.cluster] = source
        if block % 2:
            del self.unpaired[seal.cluster]

    def add_note(self, note: LateNote) -> None:
        self._now.notes.append(note)
        self._frozen = None

    def frozen(self) -> Recent:
        """The same object until something is added."""
        if self._frozen is None:
            index, sealed_until, lines, notes, builder = msgspec.structs.astuple(self._now)
            lines = {cluster: dict(by_block) for cluster, by_block in lines.items()}
            self._frozen = Recent(index, dict(sealed_until), lines, list(notes), builder)
        return self._frozen


@dataclass
class _Followed:
    """All that has been taken in since one directory."""

    revision: int
    directory: Directory
    cursors: dict[str, Ref]
    tails: dict[str, _Tail] = field(default_factory=dict)
    reports: int = 0

    async def tail(self, store: SegmentStore, experiment: str) -> _Tail:
        if experiment not in self.tails:
            ref = self.directory.indexes.get(experiment)
            self.tails.setdefault(experiment, _Tail(await load(store, ref, Index) if ref else Index()))
        return self.tails[experiment]


class Snapshot:
    """What the shards had published at one pass."""

    def __init__(
        self, store: SegmentStore, followed: _Followed, heads: dict[str, Head], errors: dict[str, str]
    ) -> None:
        self.heads = heads
        """By shard."""
        self._store = store
        self._followed = followed
        self._recent = {name: tail.frozen() for name, tail in followed.tails.items()}
        self._errors = errors

    async def recent(self, experiment: str, clusters: Collection[str]) -> Recent:
        for shard, error in self._errors.items():
            if cluster_of(shard) in clusters:
                raise UnavailableError(f"The seals of {cluster_of(shard)} cannot be read: {error}")
        if experiment in self._recent:
            return self._recent[experiment]
        index = (await self._followed.tail(self._store, experiment)).index
        return Recent(index, index.sealed_until, {}, [], PartBuilder())


class _OtherHistoryError(Exception):
    """A head does not lead back to its cursor."""


class Follower:
    def __init__(self, meta: MetaStore, store: SegmentStore) -> None:
        self._meta = meta
        self._store = store
        self._followed: _Followed | None = None
        self._turn = asyncio.Lock()
        self._next_pass: asyncio.Task[Snapshot] | None = None

    async def snapshot(self) -> Snapshot:
        """The pass outlives a caller that gives up, so a retry finds it done."""
        if self._next_pass is None:
            self._next_pass = asyncio.create_task(self._pass_in_turn())
            self._next_pass.add_done_callback(lambda done: done.cancelled() or done.exception())
        return await asyncio.shield(self._next_pass)

    async def run(self, is_publisher: Callable[[], bool]) -> None:
        while True:
            await asyncio.sleep(FOLLOW_EVERY_S)
            try:
                if is_publisher():
                    await self.publish_if_due()
            except SwitchbackError as error:
                log.warning("Cannot summarize the sealed blocks: %s", error)
            except Exception:  # A fault on the read side must not take ingest down with it.
                log.exception("Failed to summarize the sealed blocks")

    async def publish_if_due(self) -> None:
        heads = (await self.snapshot()).heads
        due = max(PUBLISH_REPORTS, PUBLISH_REPORTS_PER_SHARD * len(heads))
        async with self._turn:
            followed = self._followed
            # A forgotten shard may start a new log, which would not lead back to its stored cursor.
            if followed and (followed.reports >= due or followed.directory.cursors.keys() - heads.keys()):
                await self._publish(followed)

    async def _pass_in_turn(self) -> Snapshot:
        async with self._turn:
            self._next_pass = None
            try:
                return await self._pass()
            except SwitchbackError:
                raise
            except Exception as error:
                self._followed = None  # A link may be half taken in.
                log.exception("Failed to follow the reports")
                raise UnavailableError(
                    "This server cannot follow the seals. Its log has the cause."
                ) from error

    async def _pass(self) -> Snapshot:
        while True:
            outcome = await self._meta.transact(read=[HEADS, SUMMARIES])
            followed, heads = await self._since_directory(outcome), _heads_in(outcome)
            had_news = followed.cursors != followed.directory.cursors
            try:
                errors = await self._follow_all(followed, heads)
            except _OtherHistoryError as error:
                log.warning("The log of %s is not the one that was followed. Starting again.", error)
                self._followed = None if had_news else _Followed(followed.revision, Directory(), {})
                continue
            if followed.reports < MAX_REPORTS:
                return Snapshot(self._store, followed, heads, errors)
            await self._publish(followed)

    async def _since_directory(self, outcome: Outcome) -> _Followed:
        revision = outcome.revision_of(SUMMARIES)
        if self._followed is None or self._followed.revision != revision:
            directory = Directory()
            if entry := outcome.entries.get(SUMMARIES):
                directory = await load(self._store, msgspec.msgpack.decode(entry.value, type=Ref), Directory)
            self._followed = _Followed(revision, directory, dict(directory.cursors))
        return self._followed

    async def _follow_all(self, followed: _Followed, heads: dict[str, Head]) -> dict[str, str]:
        """Return why chains could not be read, by shard."""
        ends = dict.fromkeys(followed.cursors) | {shard: head.reports for shard, head in heads.items()}
        moved, errors = [shard for shard, end in ends.items() if end != followed.cursors.get(shard)], {}

        async def follow_some() -> None:
            while moved and followed.reports < MAX_REPORTS:
                shard = moved.pop()
                try:
                    await self._follow(followed, shard, ends[shard])
                except (UnavailableError, FormatError) as error:
                    errors[shard] = str(error)

        followers = [follow_some() for _ in moved[:_CHAINS_AT_ONCE]]
        for error in await asyncio.gather(*followers, return_exceptions=True):
            if error is not None:
                raise error
        return errors

    async def _follow(self, followed: _Followed, shard: str, ref: Ref | None) -> None:
        links: list[tuple[Ref, Link | None]] = []
        held_bytes = 0
        while ref != followed.cursors.get(shard):
            if ref is None:
                raise _OtherHistoryError(shard)
            link = await read_link(self._store, ref)
            held_bytes += link.size_bytes
            links.append((ref, link if held_bytes <= _HELD_BYTES or not links else None))
            ref = link.previous
        while links and followed.reports < MAX_REPORTS:
            ref, held = links.pop()
            await self._take_in(followed, ref, held or await read_link(self._store, ref))
            followed.cursors[shard] = ref

    async def _take_in(self, followed: _Followed, source: Ref, link: Link) -> None:
        """All of the link, or none of it."""
        seals, notes, earlier = [], [], dict[Ref, Link]()
        for report in link.reports():
            if isinstance(report, Seal):
                tail, partner = await followed.tail(self._store, report.plan.experiment), None
                if ref := tail.stored_partner(report):
                    earlier[ref] = earlier.get(ref) or await read_link(self._store, ref)
                    partner = earlier[ref].seal(report.plan.experiment, report.plan.block - 1)
                seals.append((tail, report, partner))
            elif isinstance(report, LateNote):
                notes.append((await followed.tail(self._store, report.experiment), report))
        await asyncio.sleep(0)
        for tail, seal, partner in seals:
            tail.add_seal(seal, source, partner)
        for tail, note in notes:
            tail.add_note(note)
        followed.reports += max(len(seals) + len(notes), 1)  # A link may hold only totals.

    async def _publish(self, followed: _Followed) -> None:
        """Of servers that race, one wins. The next pass starts from its directory."""
        if (await self._meta.transact(read=[SUMMARIES])).revision_of(SUMMARIES) != followed.revision:
            return
        indexes = dict(followed.directory.indexes)
        for name, tail in list(followed.tails.items()):
            if tail.has_news:
                indexes[name] = await self._store_chunk(tail, indexes.get(name))
        (ref,) = await store_all(self._store, [Directory(followed.cursors, indexes)])
        await self._meta.transact(
            expect={SUMMARIES: followed.revision}, put={SUMMARIES: msgspec.msgpack.encode(ref)}
        )

    async def _store_chunk(self, tail: _Tail, index_ref: Ref | None) -> Ref:
        """Return the new index."""
        recent, index = tail.frozen(), tail.index
        blocks = [block for by_block in recent.lines.values() for block in by_block]
        lines = {cluster: msgspec.msgpack.encode(by_block) for cluster, by_block in recent.lines.items()}
        values = [lines, recent.builder.build(), *([recent.notes] if recent.notes else [])]
        lines_ref, part_ref, *late = await store_all(self._store, values)
        span = min(blocks, default=0), max(blocks, default=-1) + 1
        chunk = Chunk(*span, lines_ref, part_ref, late[0] if late else None)
        full = len(index.chunks) >= INDEX_CHUNKS
        previous, chunks = (index_ref, [chunk]) if full else (index.previous, [*index.chunks, chunk])
        new = Index(previous, chunks, recent.sealed_until, tail.unpaired, recent.late)
        return (await store_all(self._store, [new]))[0]


def _heads_in(outcome: Outcome) -> dict[str, Head]:
    entries = outcome.entries.items()
    return {key.removeprefix(HEADS): decode_head(one.value) for key, one in entries if key.startswith(HEADS)}
