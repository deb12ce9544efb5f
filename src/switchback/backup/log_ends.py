"""Finding the metadata again in the packs: its copies, and where each shard's log ends.

1. An owner claims a head before it stores a step, and stores each step after the last one's commit. So the
   last step of the latest claim follows every commit, and a fenced owner's tail ranks lower.
2. That step itself may be uncommitted. To take it is as if its commit had landed late: a new owner stores a
   step before it answers, so nothing else was ever answered in its place.
3. If something that it names was never stored, it was not committed, and the step before it was.
4. A split counts if the shard that was split says so.
"""

import contextlib
import sqlite3
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from switchback.backup.all_packs import PACKS_AT_ONCE, AllPacks
from switchback.backup.segments import each
from switchback.ledger.shards import shard_name
from switchback.log.chain import (
    HEADS,
    Checkpoint,
    Head,
    Segment,
    decode_head,
    read_chapter,
    short_digest,
)
from switchback.log.parts import get_whole, needs_parts, parts_in
from switchback.log.reach import LostLinkError
from switchback.segments.pack import kind_of, period_of
from switchback.segments.store import Ref
from switchback.server.catalog.catalog import CREDENTIALS, EXPERIMENTS
from switchback.server.catalog.copies import HAD_WEBHOOK, MetadataCopy, copy_in


class _Date(msgspec.Struct, frozen=True, array_like=True):
    at_us: int


class _Undecoded(Segment, frozen=True):
    step: _Date  # type: ignore[assignment]


undecoded_segments = msgspec.msgpack.Decoder(_Undecoded)


class _Stored(NamedTuple):
    ref: Ref
    segment: _Undecoded

    @property
    def rank(self) -> tuple[int, int]:
        return (note.claim, note.number) if (note := self.segment.note) else (0, 0)


def refs_in(head: Head) -> list[Ref]:
    checkpoint = (head.checkpoint.state, head.checkpoint.chapter) if head.checkpoint else ()
    return [ref for ref in (head.tail, head.reports, head.parts, *checkpoint) if ref]


def _whole_at(copy: MetadataCopy) -> int:
    return min(revision for revision, _ in copy.entries.values()) if copy.is_whole else 0


async def has_copy(packs: AllPacks) -> bool:
    await packs.relist()
    for pack in [pack for pack in packs.held if kind_of(pack) == "kept"]:
        async for _, segment in packs.wholes(pack):
            if copy_in(segment):
                return True
    return False


class LogEnds(contextlib.AbstractContextManager["LogEnds"]):
    def __init__(self, packs: AllPacks) -> None:
        self.copy: MetadataCopy | None = None
        """All those of the install's last metadata store, merged."""
        self.unnoted_us: dict[str, int] = {}
        """By cluster, the last step that an earlier release stored."""
        self._packs = packs
        self._whole_at = 0
        """The revision of the last whole copy."""
        self._last: dict[str, _Stored] = {}
        self._splits: dict[str, _Stored] = {}
        self._places = sqlite3.connect("")  # A temporary file, since there is a row for each link of seals.
        self._places.execute("CREATE TABLE places (digest, period, ref)")

    def __exit__(self, *_: object) -> None:
        self._places.close()

    async def search(self) -> None:
        await self._packs.relist()
        names = list(self._packs.held)
        await each(self._read_pack, (pack for pack in names if kind_of(pack) == "kept"), PACKS_AT_ONCE)
        if self.copy:
            for key, (revision, _) in list(self.copy.entries.items()):
                if revision < self._whole_at and key.startswith((EXPERIMENTS, CREDENTIALS, HAD_WEBHOOK)):
                    del self.copy.entries[key]
            raw = (pack for pack in names if kind_of(pack) == "raw" and period_of(pack) >= self._period)
            await each(self._read_pack, raw, PACKS_AT_ONCE)
        self._places.execute("CREATE INDEX by_digest ON places (digest)")

    @property
    def _period(self) -> int:
        return (self.copy and self.copy.period) or 0

    def shards(self) -> Iterable[str]:
        """Some may be of splits that were never committed."""
        assert self.copy
        copied = (key.removeprefix(HEADS) for key in self.copy.entries if key.startswith(HEADS))
        return {*copied, *(shard for shard, last in self._last.items() if self._is_current(last))}

    async def head(self, shard: str) -> Head:
        assert self.copy
        head, rank = Head(), (0, 0)
        if entry := self.copy.entries.get(HEADS + shard):
            head = decode_head(entry[1])
            for ref in refs_in(head):  # They may be in packs that were not read.
                self._note_place(short_digest(ref), ref)
            with contextlib.suppress(LostLinkError):  # If it has expired, there are later steps.
                rank = (await self._step(head.tail)).rank if head.tail else rank
        elif (split := self._splits.get(shard)) and (note := split.segment.note) and note.new_shard:
            with contextlib.suppress(LostLinkError):
                head = Head(checkpoint=await self._checkpoint(*note.new_shard[1:]))
        last = self._last.get(shard)
        if last is None or last.rank <= rank or not self._is_current(last):
            return head
        try:
            return await self._head_after(last)
        except LostLinkError:
            previous = last.segment.previous
            if previous is None or previous == head.tail:
                return replace(head, epoch=last.segment.epoch)
            return replace(await self._head_after(await self._step(previous)), epoch=last.segment.epoch)

    async def remains(self, shard: str) -> Head:
        """For a shard whose `head` is lost: as much as can be found of its latest."""
        assert self.copy
        entry = self.copy.entries.get(HEADS + shard)
        head, step = decode_head(entry[1]) if entry else Head(), self._last[shard]
        with contextlib.suppress(LostLinkError):
            while step.segment.note and step.ref != head.tail:
                with contextlib.suppress(LostLinkError):
                    return await self._head_after(step)
                if step.segment.previous is None:
                    break
                step = await self._step(step.segment.previous)
        return head

    def _is_current(self, step: _Stored) -> bool:
        """A bucket also keeps the history that a restore has replaced."""
        return self.copy is not None and step.rank[0] > self.copy.revisions_before

    async def _read_pack(self, pack: str) -> None:
        async for ref, segment in self._packs.wholes(pack):
            if copy := copy_in(segment):
                self._take_copy(copy)
                continue
            try:
                self._take_step(_Stored(ref, undecoded_segments.decode(segment)))
            except (msgspec.DecodeError, UnicodeDecodeError):
                self._note_place(short_digest(ref), ref)
                if needs_parts(segment):
                    self._note_place(short_digest(segment), ref)

    def _note_place(self, digest: bytes, ref: Ref) -> None:
        row = digest, period_of(ref.pack), msgspec.msgpack.encode(ref)
        self._places.execute("INSERT INTO places VALUES (?, ?, ?)", row)

    def _take_copy(self, copy: MetadataCopy) -> None:
        known = self.copy
        if known is None or known.revisions_before < copy.revisions_before:
            self.copy, self._whole_at = copy, _whole_at(copy)
        elif known.revisions_before == copy.revisions_before:
            self._whole_at = max(self._whole_at, _whole_at(copy))
            known.entries.update({k: max(new, known.entries.get(k, new)) for k, new in copy.entries.items()})
            self.copy = replace(
                known, at_us=max(known.at_us, copy.at_us), period=max(self._period, copy.period or 0)
            )

    def _take_step(self, step: _Stored) -> None:
        cluster, at_us, note = step.segment.cluster, step.segment.step.at_us, step.segment.note
        if note is None:
            self.unnoted_us[cluster] = max(at_us, self.unnoted_us.get(cluster, 0))
            return
        places = [(self._last, shard_name(cluster, note.start))]
        places += [(self._splits, note.new_shard[0])] if note.new_shard else []
        for latest, shard in places:
            # A step is stored again if a new period begins before its commit.
            latest[shard] = max(step, latest.get(shard, step), key=lambda s: (s.rank, period_of(s.ref.pack)))

    async def _step(self, ref: Ref) -> _Stored:
        return _Stored(ref, undecoded_segments.decode(await get_whole(self._packs, ref)))

    async def _head_after(self, step: _Stored) -> Head:
        if (note := step.segment.note) is None:
            raise LostLinkError(f"an earlier release stored the step in {step.ref.pack}")
        return Head(
            epoch=step.segment.epoch,
            tail=step.ref,
            checkpoint=await self._checkpoint(*note.checkpoint) if note.checkpoint else None,
            reports=self._place(note.reports) if note.reports else None,
            parts=self._place(note.parts) if note.parts else None,
        )

    async def _checkpoint(self, state: bytes, chapter: bytes) -> Checkpoint:
        found = Checkpoint(self._place(state), self._place(chapter))
        before = (await read_chapter(self._packs, found)).previous
        in_parts = bool(parts_in(await self._packs.get(found.state)))
        return replace(found, retired=before and before.retired, state_in_parts=in_parts)

    def _place(self, digest: bytes) -> Ref:
        found = self._places.execute("SELECT ref FROM places WHERE digest = ? ORDER BY period DESC", [digest])
        if (row := found.fetchone()) is None:
            raise LostLinkError(f"no pack has the segment {digest.hex()}")
        return msgspec.msgpack.decode(row[0], type=Ref)
