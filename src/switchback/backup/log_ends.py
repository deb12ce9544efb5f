"""Finding the metadata again in the packs: its copies, and where each shard's log ends.

1. An owner claims a head before it stores a step, and stores each step after the last one's commit. So the
   last step of the latest claim follows every commit, and a fenced owner's tail ranks lower.
2. That step itself may be uncommitted. To take it is as if its commit had landed late: a new owner stores a
   step before it answers, so nothing else was ever answered in its place.
3. If something that it names was never stored, it was not committed, and the step before it was.
4. A split counts if the shard that was split says so.
5. A log never ends before its copied head, even if the step that this names is lost.
"""

import contextlib
import sqlite3
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from switchback.backup.all_packs import PACKS_AT_ONCE, AllPacks
from switchback.backup.found_copies import Claims, FoundCopies, MergedCopy
from switchback.backup.found_links import FoundLinks
from switchback.backup.histories import chosen
from switchback.backup.segments import each
from switchback.errors import InputError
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
from switchback.log.policy import Policy
from switchback.log.reach import LostLinkError
from switchback.log.retention import policy_in
from switchback.segments.pack import kind_of, lane_of, period_of
from switchback.segments.store import Ref
from switchback.server.catalog.copies import copy_in
from switchback.spans import minus

_NO_COPY = (
    "The packs hold no copy of the metadata, which releases up to 0.7.0 did not make. Restore a backup. Or "
    "stop the servers, and in each data folder delete await-restore and put the metadata back from the "
    "folder before-rebuild-*."
)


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


class LogEnds(contextlib.AbstractContextManager["LogEnds"]):
    def __init__(self, packs: AllPacks) -> None:
        self.copy = MergedCopy(0)
        """Of the history that it has chosen."""
        self.last_revision = self.last_revision_of_any = 0
        """The highest in a copy or a step, of that history and of all."""
        self.unnoted_us: dict[str, int] = {}
        """By cluster, the last step that an earlier release stored."""
        self._packs = packs
        self._copies, self._claims, self._policy = FoundCopies(), Claims([]), Policy()
        self._copied_heads: dict[str, Head] = {}
        self._frozen_steps: list[_Stored] = []
        self._last: dict[str, _Stored] = {}
        self._splits: dict[str, _Stored] = {}
        self._places = sqlite3.connect("")  # A temporary file, since there is a row for each link of seals.
        self._places.execute("CREATE TABLE places (digest, period, ref)")
        self.links = FoundLinks(self._places)

    def __exit__(self, *_: object) -> None:
        self._places.close()

    async def search(self, wanted: int | None = None, begun: int | None = None) -> None:
        """`wanted` is the history that the operator chose, and `begun` that of an interrupted rebuild."""
        await self._packs.relist()
        names = list(self._packs.held)
        await each(self._read_kept, (pack for pack in names if kind_of(pack) == "kept"), PACKS_AT_ONCE)
        if not (merged := self._copies.by_history):
            raise InputError(_NO_COPY)
        self.copy = merged[chosen(self._copies.histories(), begun if begun in merged else wanted).id]
        self.last_revision = self.copy.last_revision
        self.last_revision_of_any = max(one.last_revision for one in merged.values())
        self._claims, self._policy = Claims(merged.values()), policy_in(self.copy.outcome())
        for key, value in self.copy.entries().items():
            if key.startswith(HEADS):
                self._copied_heads[key.removeprefix(HEADS)] = decode_head(value)
        for step in self._frozen_steps:
            self._take_step(step)
        raw = (pack for pack in names if kind_of(pack) == "raw" and period_of(pack) >= self.copy.period)
        await each(self._read_raw, raw, PACKS_AT_ONCE)
        self._places.execute("CREATE INDEX by_digest ON places (digest)")
        self.links.index()

    def holes(self) -> list[str]:
        """The packs whose damage may hide a later copy of the metadata, or the end of a log."""
        known, expiry = self.copy.known_damage, self._policy.expiry
        last_period = max(map(period_of, self._packs.held), default=0)

        def may_have_expired(pack: str) -> bool:
            """Servers delete a pack before the copy says so, and their indexes list it for a while."""
            is_gone = not any(self._packs.held[pack].values()) and kind_of(pack) == "raw"
            has_retention = bool(self._policy.keep_us or lane_of(pack).keep_s)
            return expiry.covers(pack) or (is_gone and has_retention and period_of(pack) < last_period)

        return sorted(
            pack
            for pack, damaged in self._packs.damaged.items()
            if minus(minus(damaged, ((0, known.get(pack, 0)),)), expiry.given_up.get(pack, ()))
            and not may_have_expired(pack)
        )

    def shards(self) -> Iterable[str]:
        """Some may be of splits that were never committed."""
        return {*self._copied_heads, *self._last}

    async def head(self, shard: str) -> Head:
        head, rank, last = Head(), (0, 0), self._last.get(shard)
        if shard in self._copied_heads:
            head = self._copied_heads[shard]
            for ref in refs_in(head):  # They may be in packs that were not read.
                self._note_place(short_digest(ref), ref)
            try:
                rank = (await self._step(head.tail)).rank if head.tail else rank
            except LostLinkError:
                if last and not self._is_past_copied_head(shard, last):
                    return head
        elif (split := self._splits.get(shard)) and (note := split.segment.note) and note.new_shard:
            with contextlib.suppress(LostLinkError):
                head = Head(checkpoint=await self._checkpoint(*note.new_shard[1:]))
        if last is None or last.rank <= rank:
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
        head, step = self._copied_heads.get(shard, Head()), self._last[shard]
        with contextlib.suppress(LostLinkError):
            while step.segment.note and step.ref != head.tail:
                with contextlib.suppress(LostLinkError):
                    return await self._head_after(step)
                if step.segment.previous is None:
                    break
                step = await self._step(step.segment.previous)
        return head

    def _is_past_copied_head(self, shard: str, step: _Stored) -> bool:
        """For a head whose own step cannot be read. If that has expired, there are later ones."""
        head = self._copied_heads[shard]
        assert head.tail
        is_later = step.segment.step.at_us > self.copy.copied_us(HEADS + shard)
        return is_later or step.segment.epoch > head.epoch or self._policy.expiry.covers(head.tail.pack)

    def _is_current(self, step: _Stored) -> bool:
        """The packs also keep the steps of other histories."""
        return self._claims.history_of(step.rank[0]) == self.copy.id

    async def _read_kept(self, pack: str) -> None:
        async for ref, segment in self._packs.wholes(pack):
            if copy := copy_in(segment):
                self._copies.add(copy)
            elif step := self._step_or_place(ref, segment):
                self._frozen_steps.append(step)
            elif committed := self.links.add(ref, segment):
                self._note_place(short_digest(committed), committed)  # If it is lost, rule 3 does not apply.

    async def _read_raw(self, pack: str) -> None:
        async for ref, segment in self._packs.wholes(pack):
            if step := self._step_or_place(ref, segment):
                self._take_step(step)

    def _step_or_place(self, ref: Ref, segment: bytes) -> _Stored | None:
        """If it is no step, it notes its place."""
        try:
            return _Stored(ref, undecoded_segments.decode(segment))
        except (msgspec.DecodeError, UnicodeDecodeError):
            self._note_place(short_digest(ref), ref)
            if needs_parts(segment):
                self._note_place(short_digest(segment), ref)
            return None

    def _note_place(self, digest: bytes, ref: Ref) -> None:
        row = digest, period_of(ref.pack), msgspec.msgpack.encode(ref)
        self._places.execute("INSERT INTO places VALUES (?, ?, ?)", row)

    def _take_step(self, step: _Stored) -> None:
        cluster, at_us, note = step.segment.cluster, step.segment.step.at_us, step.segment.note
        if note is None:
            self.unnoted_us[cluster] = max(at_us, self.unnoted_us.get(cluster, 0))
            return
        self.last_revision_of_any = max(self.last_revision_of_any, note.claim)
        self.links.note_named(note.reports)
        if not self._is_current(step):
            return
        self.last_revision = max(self.last_revision, note.claim)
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
