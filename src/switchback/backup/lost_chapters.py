"""Making a log's lost chapters anew from the steps that the raw packs still have.

1. Each step names the one before it, and was stored after that one's commit. So a step that another follows
   was committed, and across a hole the log goes on at the latest such step.
2. A checkpoint's state is stored in one write with the first step after it, and lies just behind that.
3. A chapter lists committed steps and a committed checkpoint, even if it was never committed itself.
4. A bucket also keeps the history that a restore, a rollback or a rebuild with a loss has replaced. One
   owner's steps never fork, so a step from before then is joined only to a later one of the same owner.

Readers take a chapter whole or not at all. So the steps before a hole get one of their own, and the hole's
chapter begins with a lost segment, which keeps anything from being replayed through it.
"""

from collections import defaultdict
from collections.abc import Collection
from contextlib import suppress
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from switchback.backup.all_packs import PACKS_AT_ONCE, AllPacks, InBucket
from switchback.backup.log_ends import undecoded_segments
from switchback.backup.segments import each
from switchback.ledger.records import Split
from switchback.ledger.shards import cluster_of, shard_name
from switchback.log.chain import Chapter, Checkpoint, read_segment
from switchback.log.parts import needs_parts
from switchback.segments.expiry import Expiry
from switchback.segments.pack import HEADER, kind_of, period_of
from switchback.segments.store import Ref
from switchback.server.catalog.restore_state import Restoration


class _State(msgspec.Struct, array_like=True):
    format: int
    cluster: str


class _Step(NamedTuple):
    ref: Ref
    previous: Ref | None
    at_us: int
    in_parts: bool
    follows_checkpoint: bool
    """As far as its note says."""
    claim: int
    """Of its owner, or 0 if it names none."""


_chapters, _states = msgspec.msgpack.Decoder(Chapter), msgspec.msgpack.Decoder(_State)
_NOT_THAT = msgspec.DecodeError, UnicodeDecodeError


class LostChapters:
    """It reads the packs of a period through when it first needs one of its steps."""

    def __init__(
        self,
        packs: AllPacks,
        shards: Collection[str],
        expiry: Expiry,
        restoration: Restoration,
        rolled_back_at: int = 0,
    ) -> None:
        """`shards` has every shard of the clusters that it may be asked about."""
        self._packs, self._expiry = packs, expiry
        self._clusters = set(map(cluster_of, shards))
        self._split = {cluster_of(shard) for shard in shards if shard not in self._clusters}
        replaced_at = restoration.revisions_before if restoration.opened is None else restoration.opened
        replaced_at = max(replaced_at if restoration.backup else 0, rolled_back_at)
        self._first_claim = replaced_at if isinstance(packs, InBucket) else 0
        """See rule 4."""
        self._read_packs: set[str] = set()
        self._steps: dict[Ref, _Step] = {}
        self._steps_of: defaultdict[tuple[str, int], list[_Step]] = defaultdict(list)
        """By shard and period."""
        self._followed: set[Ref | None] = set()
        self._next_in_log: dict[Ref | None, _Step] = {}
        self._states: dict[tuple[str, int], tuple[Ref, bool]] = {}
        """By where its frame begins, with whether it is in parts."""
        self._chapters_by_end: dict[Ref | None, Ref] = {}
        self._split_us: dict[str, int] = {}

    async def step_before(self, later: Chapter) -> tuple[Ref | None, int]:
        """If the chapter's steps still name it, and a time that it does not come after."""
        for ref in later.segments:
            if step := await self._step(ref):
                return step.previous, step.at_us
        return None, later.at_us

    async def remake(
        self, shard: str, lost: Checkpoint, last: Ref | None, until_us: int
    ) -> list[tuple[Checkpoint, Chapter]]:
        """Newest first, from the step `last` back to a chapter that is left, if there is one.

        Each checkpoint has yet to be given the place of its chapter.
        """
        made: list[tuple[Checkpoint, Chapter]] = []
        at, hole = lost, replace(lost, state=lost.chapter, state_in_parts=False)
        while True:
            steps, state = await self._back_to_a_state(last)
            refs, in_parts = [step.ref for step in steps], [step.ref for step in steps if step.in_parts]
            at_us = max((step.at_us for step in steps), default=until_us)
            if steps:
                last, until_us = steps[0].previous, min(until_us, *(step.at_us for step in steps))
            if state:
                left = self._chapters_by_end.get(last)
                before = Checkpoint(state[0], left or lost.chapter, lost.retired, state[1])
                made.append((at, Chapter(1, before, refs, at_us, in_parts)))
                if left:
                    return made
            elif steps and last is None and shard in self._clusters and not steps[0].follows_checkpoint:
                return [*made, (at, Chapter(1, None, refs, at_us, in_parts))]
            else:
                made.append((at, Chapter(1, None, [lost.chapter, *refs], at_us, in_parts)))
                before, last = hole, await self._committed_before(shard, last or lost.chapter, until_us)
                if last is None:
                    split_us = self._split_us.get(shard)
                    return [*made, (hole, Chapter(1, None, [], split_us))] if split_us else made
            at = before

    async def _back_to_a_state(self, ref: Ref | None) -> tuple[list[_Step], tuple[Ref, bool] | None]:
        """Or as far as they can be read. Oldest first."""
        steps: list[_Step] = []
        while ref and (step := await self._step(ref)):
            steps.insert(0, step)
            if state := self._states.get((ref.pack, ref.offset + ref.size)):
                records = (await read_segment(self._packs, ref)).step.records
                if not any(isinstance(record, Split) for record in records):  # It may be the new shard's.
                    return steps, state
            ref = step.previous
        return steps, None

    async def _committed_before(self, shard: str, lost: Ref, until_us: int) -> Ref | None:
        def is_proven(step: _Step) -> bool:
            has_same_owner = after is not None and 0 < step.claim == after.claim and step.at_us < after.at_us
            is_current = step.claim >= self._first_claim or has_same_owner
            return is_current and step.at_us < until_us and step.ref in self._followed

        after = self._next_in_log.get(lost)
        periods = {period_of(pack) for pack in self._packs.held if kind_of(pack) == "raw"}
        if kind_of(lost.pack) == "raw":
            periods = {period for period in periods if period <= period_of(lost.pack)}
        for period in sorted(periods, reverse=True):
            await self._read_period("raw", period)
            if proven := list(filter(is_proven, self._steps_of[shard, period])):
                return max(proven, key=lambda step: step.at_us).ref
        return None

    async def _step(self, ref: Ref) -> _Step | None:
        """`ref` must be of the current history."""
        if self._packs.holders(ref):
            await self._read_period(kind_of(ref.pack), period_of(ref.pack))
        if step := self._steps.get(ref):
            self._next_in_log[step.previous] = step
        return step

    async def _read_period(self, kind: str, period: int) -> None:
        async def read(pack: str) -> None:
            async for ref, segment in self._packs.wholes(pack):
                self._take(ref, segment)

        unread = [
            pack
            for pack in self._packs.held
            if pack not in self._read_packs
            and (kind_of(pack), period_of(pack)) == (kind, period)
            and not self._expiry.covers(pack)
        ]
        await each(read, unread, PACKS_AT_ONCE)
        self._read_packs.update(unread)

    def _take(self, ref: Ref, data: bytes) -> None:
        try:
            segment = undecoded_segments.decode(data)
        except _NOT_THAT:
            with suppress(*_NOT_THAT):
                if _states.decode(data).cluster in self._clusters:
                    self._states[ref.pack, ref.offset - HEADER.size] = ref, needs_parts(data)
            with suppress(*_NOT_THAT):
                self._chapters_by_end.update(dict.fromkeys(_chapters.decode(data).segments[-1:], ref))
            return
        cluster, note, at_us = segment.cluster, segment.note, segment.step.at_us
        if cluster not in self._clusters:
            return
        claim = note.claim if note else 0
        step = _Step(ref, segment.previous, at_us, needs_parts(data), bool(note and note.checkpoint), claim)
        self._steps[ref] = step
        self._followed.add(step.previous)
        # Before 0.8.0 a step did not say which of its cluster's shards took it.
        if note or cluster not in self._split:
            shard = shard_name(cluster, note.start) if note else cluster
            self._steps_of[shard, period_of(ref.pack)].append(step)
        if note and note.new_shard:  # The earliest attempt, since the shard had no steps before that.
            self._split_us[note.new_shard[0]] = min(at_us, self._split_us.get(note.new_shard[0], at_us))
