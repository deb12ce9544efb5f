"""A shard's log: a chain of segments whose head is one key in the metadata.

A segment is part of the log once a head leads to it, and not before. Moving the head compares the key's
revision, which covers both the owner's epoch and the previous head, so a former owner can store segments
but never commit them.

    head.tail        -> Segment -> Segment -> ...     every step, back to the first
    head.checkpoint  -> Chapter -> Chapter -> ...     the ledger's state, and the segments since the last
    head.reports     -> Reports -> Reports -> ...     seals and late notes, for readers that need no more
    head.parts       -> SealPart, ...                 in a split cluster: what waits for the other shards

The ledger's state leads to its archive. A step, a checkpoint or a link of reports may be stored in parts.

A chain is read one link at a time, and a busy new owner waits long for each. So every eighth segment names
the earlier eighths since the checkpoint, and the stretches between them are read side by side.
"""

import asyncio
import struct
from collections.abc import AsyncIterator, Callable, Sequence
from itertools import chain, pairwise
from typing import Literal, NamedTuple

import msgspec
import zstandard
from blake3 import blake3

from switchback import formats
from switchback.errors import UnavailableError
from switchback.ledger.dedupe import DedupeMark
from switchback.ledger.late import SealedTime
from switchback.ledger.ledger import Ledger
from switchback.ledger.merge import SealPart
from switchback.ledger.migration import migrated, ready_for, stored_ledger
from switchback.ledger.records import (
    Dropped,
    Open,
    PartClosed,
    PartMerged,
    Sealed,
    Step,
    TallyRecalled,
    Withdraw,
)
from switchback.ledger.rewind import UNNOTICED_US
from switchback.ledger.seal import Report, Seal
from switchback.ledger.shards import FIRST, cluster_of, shard_name, start_of
from switchback.ledger.totals import Minutes
from switchback.log.parts import get_whole, needs_parts, parts_in
from switchback.metadata.store import MetaStore
from switchback.schedule.plan import BlockPlan
from switchback.segments.pack import home_of, kind_of, lane_of
from switchback.segments.store import Lane, Ref, SegmentStore
from switchback.timing import NEWBORN_WAIT_US
from switchback.wire.frames import decode

PACK_REPORTS_FROM_BYTES = 8 << 10
HEADS = "shards/"
SPLITS = "splits/"
"""Each shard but a cluster's first has an empty key here, so that they can be listed without their heads."""
FORMAT: Literal[2] = formats.LOG_HEAD
CHAPTER_SEGMENTS = 64
CHAPTER_BYTES = 12 << 20
"""A checkpoint is taken after either, which bounds what a new owner must replay."""
_FEWEST_SEGMENTS, _STATE_TIMES = 16, 24
"""Or after both: that many segments, with that many times the last state's bytes. So a busy shard is replayed
in a quarter of the time, and stores 3% more."""
STRETCH_SEGMENTS = 8
SHORT_DIGEST_BYTES = 10
_READ_AHEAD_SEGMENTS = 16
_REPLAY_TURN_BYTES = 1 << 20
_RETIRED_MARK = struct.Struct(">16sQ?")


class Checkpoint(msgspec.Struct, frozen=True, array_like=True):
    state: Ref
    chapter: Ref
    retired: Ref | None = None
    """Where a state of format 1 keeps its old dedupe marks. It is carried along for the older checkpoints."""
    state_in_parts: bool = False


class Head(msgspec.Struct, frozen=True, array_like=True):
    format: formats.LogHead = FORMAT
    """An earlier release cannot claim a log that a later one has claimed."""
    epoch: int = 0
    owner: str = ""
    tail: Ref | None = None
    checkpoint: Checkpoint | None = None
    reports: Ref | None = None
    ready: dict[str, int] = {}
    """By experiment, the last block that this shard could close. Its cluster's first shard waits for that."""
    parts: Ref | None = None

    @property
    def frozen(self) -> bool:
        """Its last step was taken on full disks. All that a new owner reads is then in kept packs."""
        return self.tail is not None and kind_of(self.tail.pack) == "kept"

    def homes(self) -> set[str]:
        """The regions that alone have some of what it names, and that a new owner reads."""
        checkpoint = (self.checkpoint.state, self.checkpoint.chapter) if self.checkpoint else ()
        return {home_of(ref.pack) for ref in (self.tail, self.parts, *checkpoint) if ref} - {""}


class HeadNote(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """The head that a step's commit makes, for a rebuild without the metadata (see `backup.log_ends`).

    What is stored beside the step has no place yet, so the note has the first bytes of digests.
    """

    start: str
    claim: int
    """The revision of its owner's claim, as grants count them. Unlike an epoch, it never starts again."""
    number: int
    """Among that owner's drafts."""
    reports: bytes = b""
    checkpoint: tuple[bytes, ...] = ()
    """Its state and its chapter."""
    parts: bytes = b""
    new_shard: tuple[str, bytes, bytes] | None = None
    """The name and the checkpoint of the shard that it splits off."""


class Segment(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    format: formats.Segment
    cluster: str
    epoch: int
    previous: Ref | None
    step: Step
    shortcuts: Sequence[Ref] = ()
    """Some of the earlier segments since the checkpoint, oldest first."""
    note: HeadNote | None = None


class Chapter(msgspec.Struct, frozen=True, array_like=True):
    """An index of the segments between two checkpoints, oldest first."""

    format: formats.Chapter
    previous: Checkpoint | None
    segments: list[Ref]
    """Empty only where a split begins a log."""
    at_us: int
    """No block that begins later was opened in them or before them. It is the latest of their steps, or the
    date of the chapter before, unless fleet time was set back as the chapter ended."""
    in_parts: Sequence[Ref] = ()
    """Those of `segments` that only list the parts of their steps."""
    repeated: dict[str, int] = {}
    """The date that holds for each experiment whose blocks were sealed before fleet time went back.

    It stays for good, since fleet time may go back again, when the ledger has forgotten those blocks."""

    def date_us(self, experiment: str) -> int:
        return max(self.at_us, self.repeated.get(experiment, 0))


class Reports(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    format: formats.Reports
    previous: Ref | None
    reports: list[Report]
    totals: Minutes = {}
    at_us: int = 0
    """Of its step. 0 in format 1."""
    packed: bytes = b""
    """In format 3, `reports` is empty, and this is that list, compressed."""


class SealParts(msgspec.Struct, frozen=True, array_like=True):
    format: formats.SealParts
    parts: list[SealPart]


class Retired(msgspec.Struct, frozen=True, array_like=True):
    format: formats.RetiredShard
    previous: Ref | None
    volumes: Sequence[bytes]


_heads = msgspec.msgpack.Decoder(Head)
_segments = msgspec.msgpack.Decoder(Segment)
_chapters = msgspec.msgpack.Decoder(Chapter)
_reports = msgspec.msgpack.Decoder(Reports)
_report_lists = msgspec.msgpack.Decoder(list[Report])
_seal_parts = msgspec.msgpack.Decoder(SealParts)
_retired = msgspec.msgpack.Decoder(Retired)


def short_digest(segment: bytes | Ref | None) -> bytes:
    if segment is None:
        return b""
    return (segment.digest if isinstance(segment, Ref) else blake3(segment).digest())[:SHORT_DIGEST_BYTES]


def decode_head(data: bytes) -> Head:
    return decode(_heads, data, "log head")


async def read_heads(meta: MetaStore) -> dict[str, Head]:
    entries = (await meta.transact(read=[HEADS])).entries
    return {key.removeprefix(HEADS): decode_head(entry.value) for key, entry in entries.items()}


async def read_cluster_heads(meta: MetaStore, cluster: str) -> tuple[int, dict[str, Head]]:
    """A revision, and the heads of all the cluster's shards at it, by the starts of their ranges."""
    outcome = await meta.transact(read=[HEADS + cluster, f"{HEADS}{cluster}/"])
    entries = outcome.entries.items()
    return outcome.revision, {start_of(key.removeprefix(HEADS)): decode_head(e.value) for key, e in entries}


async def read_segment(store: SegmentStore, ref: Ref) -> Segment:
    return decode(_segments, await get_whole(store, ref), "segment")


async def read_reports(store: SegmentStore, ref: Ref) -> Reports:
    return decode_reports(await get_whole(store, ref))


def encode_reports(link: Reports) -> bytes:
    """Seals are kept for ever, and those of one step repeat one roster for each experiment."""
    reports = msgspec.msgpack.encode(link.reports)
    if len(reports) < PACK_REPORTS_FROM_BYTES:
        return msgspec.msgpack.encode(link)
    packed = zstandard.compress(reports, 1)
    return msgspec.msgpack.encode(msgspec.structs.replace(link, format=3, reports=[], packed=packed))


def encode_receipt(link: Ref) -> bytes:
    """Proof that a link was committed, for the day when the next is lost. It is an empty link of no chain."""
    return encode_reports(Reports(FORMAT, link, []))


def decode_reports(data: bytes) -> Reports:
    link = decode(_reports, data, "reports")
    if link.format < 3:
        return link
    reports = decode(_report_lists, zstandard.decompress(link.packed), "reports")
    return msgspec.structs.replace(link, reports=reports, packed=b"")


async def read_seal_parts(store: SegmentStore, ref: Ref) -> list[SealPart]:
    return decode(_seal_parts, await get_whole(store, ref), "parts of seals").parts


async def seal_part_refs(store: SegmentStore, head: Head) -> list[Ref]:
    return [head.parts, *parts_in(await store.get(head.parts))] if head.parts else []


async def read_chapter(store: SegmentStore, checkpoint: Checkpoint) -> Chapter:
    return decode(_chapters, await store.get(checkpoint.chapter), "chapter")


async def read_ledger(store: SegmentStore, cluster: str, checkpoint: Checkpoint | None) -> Ledger:
    """In the format that it was stored in; see `ledger.migration`."""
    ledger = stored_ledger(cluster, await get_whole(store, checkpoint.state) if checkpoint else None)
    if checkpoint and ledger.state.format == 1:
        async for volume in retired_volumes(store, checkpoint):
            for stream, next_seq, closed in _RETIRED_MARK.iter_unpack(volume):
                ledger.state.progress.setdefault(stream.hex(), DedupeMark(next_seq, closed))
            await asyncio.sleep(0)
    return ledger


async def retired_volumes(store: SegmentStore, checkpoint: Checkpoint) -> AsyncIterator[bytes]:
    """Newest first."""
    ref = checkpoint.retired
    while ref is not None:
        link = decode(_retired, await store.get(ref), "retired marks")
        for volume in reversed(link.volumes):
            yield volume
        ref = link.previous


async def state_refs(store: SegmentStore, checkpoint: Checkpoint) -> list[Ref]:
    """Every segment that holds some of the checkpoint's state."""
    parts = parts_in(await store.get(checkpoint.state)) if checkpoint.state_in_parts else []
    return [checkpoint.state, *parts]


async def step_refs(store: SegmentStore, chapter: Chapter, is_gone: Callable[[Ref], bool]) -> list[Ref]:
    """Every segment that holds some of the chapter's steps."""
    lists = [await store.get(ref) for ref in chapter.in_parts if not is_gone(ref)]
    return [*chapter.segments, *chain.from_iterable(map(parts_in, lists))]


async def read_tail(store: SegmentStore, head: Head) -> list[tuple[Ref, Step]]:
    """The steps after the head's checkpoint, oldest first."""
    before = await read_chapter(store, head.checkpoint) if head.checkpoint else None
    return await _read_back(store, head.tail, _last_of(before))


def _last_of(chapter: Chapter | None) -> Ref | None:
    return chapter.segments[-1] if chapter and chapter.segments else None


async def _read_back(store: SegmentStore, ref: Ref | None, stop: Ref | None) -> list[tuple[Ref, Step]]:
    """The steps after `stop`, up to and with `ref`, oldest first."""
    steps: list[tuple[Ref, Step]] = []
    while ref is not None and ref != stop:
        segment = await read_segment(store, ref)
        steps.insert(0, (ref, segment.step))
        ref = segment.previous
        if segment.shortcuts and stop not in segment.shortcuts:
            ends = pairwise([stop, *segment.shortcuts, ref])
            stretches = await asyncio.gather(*(_read_back(store, last, before) for before, last in ends))
            return [*chain(*stretches), *steps]
    return steps


async def open_plans(
    store: SegmentStore, cluster: str, head: Head, tail: list[tuple[Ref, Step]]
) -> list[BlockPlan]:
    """The blocks that have begun and are not sealed, at a head whose tail is given."""
    state = (await read_ledger(store, cluster, head.checkpoint)).state
    plans = {(plan.experiment, plan.block): plan for plan in state.unsealed()}
    for _, step in tail:
        for record in step.records:
            if isinstance(record, Open):
                plans[record.plan.experiment, record.plan.block] = record.plan
            elif isinstance(record, Sealed | PartMerged | Dropped):
                plans.pop((record.experiment, record.block), None)
    return list(plans.values())


async def read_since(
    store: SegmentStore, head: Head, since_us: int, experiment: str = ""
) -> tuple[Checkpoint | None, AsyncIterator[Step]]:
    """The last checkpoint that has no measurement from `since_us` on, and every step after it.

    To read sealed blocks, name their experiment, since fleet time may have gone back after them.
    """
    chapters: list[Checkpoint] = []
    start = head.checkpoint
    while start is not None and (chapter := await read_chapter(store, start)).date_us(experiment) >= since_us:
        if not chapter.segments:
            break
        chapters.append(start)
        start = chapter.previous

    async def steps() -> AsyncIterator[Step]:
        for checkpoint in reversed(chapters):
            refs = (await read_chapter(store, checkpoint)).segments
            for at in range(0, len(refs), _READ_AHEAD_SEGMENTS):
                reads = (read_segment(store, ref) for ref in refs[at : at + _READ_AHEAD_SEGMENTS])
                for segment in await asyncio.gather(*reads, return_exceptions=True):
                    if isinstance(segment, BaseException):  # Only now: the caller may not come this far.
                        raise segment
                    yield segment.step
        for _, step in await read_tail(store, head):
            yield step

    return start, steps()


class Draft(NamedTuple):
    """The bytes of one commit, by kind. Once they are stored, `LogWriter.next_head` leads to them."""

    raw: list[bytes]
    """The step, and then whichever of the following it has, in that order."""
    kept: list[bytes]
    has_checkpoint: bool = False
    has_parts: bool = False
    new_shard: str | None = None
    """The name of the shard that this commit splits off. Its checkpoint comes last."""
    ready: dict[str, int] = {}  # noqa: RUF012
    keeps_parts: bool = False
    """Those that the head already leads to."""
    has_seals: bool = False

    def in_chapter_lane(self, index: int) -> bool:
        """Of a segment in `raw`. So is a new shard's state, since its first step may be in any lane."""
        return (self.has_checkpoint and index == 2) or (bool(self.new_shard) and index >= len(self.raw) - 2)


class Move(NamedTuple):
    """A commit, for one transaction that expects the writer's revision. That guards a new shard too."""

    head: Head
    puts: dict[str, bytes]


class LogWriter:
    """An owner's end of the log."""

    def __init__(self, shard: str, head: Head, revision: int) -> None:
        self.shard = shard
        self.cluster = cluster_of(shard)
        self.key = HEADS + shard
        self.head = head
        self.revision = revision
        self.revisions_before = 0
        """Those of the install's earlier metadata stores."""
        self._claim, self._drafts = revision, 0
        self._chapter: list[Ref] = []
        self._homes: set[str] = set()
        """Of its checkpoint, and of the steps since."""
        self._chapter_at_us = 0
        self._repeated: dict[str, int] = {}
        self._in_parts: list[Ref] = []
        self._draft_in_parts = False

    @classmethod
    async def claim(cls, meta: MetaStore, shard: str, owner: str) -> "LogWriter":
        """Start a new epoch, which fences every earlier owner."""
        key = HEADS + shard
        outcome = await meta.transact(read=[key])
        if key not in outcome.entries and start_of(shard) != FIRST:
            raise UnavailableError(f"no split has made a shard named {shard}")
        while True:
            old = decode_head(outcome.entries[key].value) if key in outcome.entries else Head()
            head = msgspec.structs.replace(old, format=FORMAT, epoch=old.epoch + 1, owner=owner)
            outcome = await meta.transact(
                expect={key: outcome.revision_of(key)}, put={key: msgspec.msgpack.encode(head)}, read=[key]
            )
            if outcome.succeeded:
                return cls(shard, head, outcome.revision)

    async def load(self, store: SegmentStore) -> Ledger:
        """In today's format. Raises UnavailableError rather than skip a segment that it cannot reach."""
        tail = await self.find_end(store)
        ledger = await read_ledger(store, self.cluster, self.head.checkpoint)
        read_bytes = paused_at_bytes = 0
        for ref, step in tail:
            (ledger := ready_for(ledger, step)).replay(step)
            read_bytes += ref.size
            if read_bytes + ledger.work_bytes - paused_at_bytes >= _REPLAY_TURN_BYTES:
                paused_at_bytes = read_bytes + ledger.work_bytes
                await asyncio.sleep(0)  # A long replay would stop the heartbeat.
        return migrated(ledger)

    async def find_end(self, store: SegmentStore) -> list[tuple[Ref, Step]]:
        """Learn what the next step must follow. Returns the steps since the checkpoint."""
        before = await read_chapter(store, self.head.checkpoint) if self.head.checkpoint else None
        tail = await _read_back(store, self.head.tail, _last_of(before))
        self._chapter = [ref for ref, _ in tail]
        large = (
            ref for ref, step in tail if any(isinstance(r, Withdraw | TallyRecalled) for r in step.records)
        )
        self._in_parts = [ref for ref in large if parts_in(await store.get(ref))]
        self._homes = self.head.homes().union(home_of(ref.pack) for ref in self._chapter)
        if before:
            self._chapter_at_us, self._repeated = before.at_us, before.repeated
        self._chapter_at_us = max([self._chapter_at_us, *(step.at_us for _, step in tail)])
        return tail

    def is_well_past(self, time_us: int) -> bool:
        return self._chapter_at_us > time_us + NEWBORN_WAIT_US

    def set_back(self, to_us: int, sealed: SealedTime) -> bool:
        """If the log's dates are well past that, the next step must end the chapter, which gets that date.

        Otherwise every later block would seem to need the chapters before it. The blocks that are `sealed`
        do need them, so their experiments keep the old date.
        """
        if not self.is_well_past(to_us):
            return False
        later = (
            name for name, spans in sealed.spans.items() if spans and spans[-1].end_us > to_us - UNNOTICED_US
        )
        dates_us = {name: max(self._chapter_at_us, self._repeated.get(name, 0)) for name in later}
        self._chapter_at_us, self._repeated = to_us, self._repeated | dates_us
        return True

    @property
    def wants_checkpoint(self) -> bool:
        segments, size_bytes = len(self._chapter), sum(ref.size for ref in self._chapter)
        last = self.head.checkpoint
        is_cheap = (
            last is not None and not last.state_in_parts and size_bytes >= last.state.size * _STATE_TIMES
        )
        return (
            segments >= CHAPTER_SEGMENTS
            or size_bytes >= CHAPTER_BYTES
            or (is_cheap and segments >= _FEWEST_SEGMENTS)
        )

    def leaves_home(self, home: str) -> bool:
        """Whether a new owner would need another region than this. Then the log needs a checkpoint."""
        return not self._homes <= {"", home}

    def leaves_lane(self, lane: Lane) -> bool:
        """Whether a step in this lane would be kept for another time than the last. It needs a checkpoint."""
        if self.head.frozen:  # The last is kept for ever, and may have sealed a block.
            return True
        return self.head.tail is not None and lane_of(self.head.tail.pack) != lane._replace(apart=False)

    def draft(
        self,
        step: Step,
        reports: list[Report],
        state_before: bytes | None,
        ready: dict[str, int] | None = None,
        parts: Sequence[SealPart] = (),
        totals: Minutes | None = None,
        upper: Ledger | None = None,
    ) -> Draft:
        """`ready` and `parts` are what the cluster's other shards must know after the step.

        If the step is a split, `upper` is the half that leaves.
        """
        encode, head = msgspec.msgpack.encode, self.head
        shortcuts: Sequence[Ref] = ()
        if state_before is None and len(self._chapter) % STRETCH_SEGMENTS == STRETCH_SEGMENTS - 1:
            shortcuts = self._chapter[STRETCH_SEGMENTS - 1 :: STRETCH_SEGMENTS]
        raw: list[bytes] = []
        checkpoint = (head.checkpoint.state, head.checkpoint.chapter) if head.checkpoint else ()
        if state_before is not None:
            chapter = Chapter(
                1, head.checkpoint, self._chapter, self._chapter_at_us, self._in_parts, self._repeated
            )
            raw += state_before, encode(chapter)
        checkpoint_digests = tuple(map(short_digest, raw or checkpoint))
        kept = (
            [encode_reports(Reports(FORMAT, head.reports, reports, totals or {}, step.at_us))]
            if reports or totals
            else []
        )
        changed = bool(parts) and any(
            isinstance(record, PartClosed | PartMerged | Dropped | Sealed) for record in step.records
        )
        if has_parts := bool(parts) and (changed or state_before is not None):
            raw.append(encode(SealParts(1, list(parts))))
        parts_digest = short_digest(raw[-1] if has_parts else head.parts if parts else None)
        name, new_shard = None, None
        if upper:
            raw += upper.checkpoint(), encode(Chapter(1, None, [], upper.state.at_us, (), self._repeated))
            name = shard_name(self.cluster, upper.state.start)
            new_shard = name, short_digest(raw[-2]), short_digest(raw[-1])
        self._drafts += 1
        note = HeadNote(
            start_of(self.shard),
            self.revisions_before + self._claim,
            self._drafts,
            short_digest(kept[0] if kept else head.reports),
            checkpoint_digests,
            parts_digest,
            new_shard,
        )
        raw.insert(0, encode(Segment(FORMAT, self.cluster, head.epoch, head.tail, step, shortcuts, note)))
        self._draft_in_parts = needs_parts(raw[0])
        has_seals = any(isinstance(report, Seal) for report in reports)
        return Draft(
            raw, kept, state_before is not None, has_parts, name, ready or {}, bool(parts), has_seals
        )

    def next_head(self, draft: Draft, raw: list[Ref], kept: list[Ref]) -> Head:
        """Given where the draft has been stored."""
        checkpoint = self.head.checkpoint
        if draft.has_checkpoint:
            retired = checkpoint.retired if checkpoint else None
            checkpoint = Checkpoint(raw[1], raw[2], retired, needs_parts(draft.raw[1]))
        reports = kept[0] if kept else self.head.reports
        parts = self.head.parts if draft.keeps_parts else None
        if draft.has_parts:
            parts = raw[3 if draft.has_checkpoint else 1]
        return Head(FORMAT, self.head.epoch, self.head.owner, raw[0], checkpoint, reports, draft.ready, parts)

    def move(self, draft: Draft, raw: list[Ref], kept: list[Ref]) -> Move:
        """Given where the draft has been stored."""
        head = self.next_head(draft, raw, kept)
        puts = {self.key: msgspec.msgpack.encode(head)}
        if name := draft.new_shard:
            checkpoint = Checkpoint(raw[-2], raw[-1], None, needs_parts(draft.raw[-2]))
            puts |= {HEADS + name: msgspec.msgpack.encode(Head(checkpoint=checkpoint)), SPLITS + name: b""}
        return Move(head, puts)

    def committed(self, head: Head, revision: int, at_us: int) -> None:
        self.advance(head, at_us)
        self.revision = revision

    def advance(self, head: Head, at_us: int) -> None:
        """The next draft follows this head. It must not be stored until the head is committed."""
        assert head.tail is not None
        if head.checkpoint != self.head.checkpoint:
            self._chapter, self._in_parts, self._homes = [], [], set()
        self._chapter.append(head.tail)
        self._homes.add(home_of(head.tail.pack))  # All of a step's raw segments have the same.
        self._in_parts += [head.tail] * self._draft_in_parts
        self._chapter_at_us = max(self._chapter_at_us, at_us)
        self.head = head
