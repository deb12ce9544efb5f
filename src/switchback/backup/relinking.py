"""Joining a log's chains again across lost links, so that what lies behind them can be read.

A link is inside the digest of the next, so every later link is stored anew. The packs also hold links that
were never committed, so a chain is only joined to one that a copied head names, or that a link or a receipt
follows. Seals and late notes in between are worked out again from the steps, as far as those are left.
"""

from collections import defaultdict
from collections.abc import AsyncIterator, Collection, Mapping, Sequence
from contextlib import suppress
from functools import partial
from sys import maxsize

import msgspec
from msgspec.structs import replace

from switchback.backup.all_packs import PACKS_AT_ONCE, AllPacks
from switchback.backup.lost_chapters import LostChapters
from switchback.backup.segments import each
from switchback.errors import FormatError
from switchback.ledger.merge import SealPart, merge, whole
from switchback.ledger.migration import ready_for
from switchback.ledger.records import Sealed, Step
from switchback.ledger.seal import LateNote, Report, Seal
from switchback.ledger.shards import cluster_of, start_of
from switchback.log.chain import (
    FORMAT,
    HEADS,
    Chapter,
    Checkpoint,
    Head,
    Reports,
    decode_head,
    decode_reports,
    encode_reports,
    read_chapter,
    read_ledger,
    read_reports,
    read_segment,
    read_tail,
)
from switchback.log.parts import put_whole
from switchback.log.reach import LostLinkError
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.expiry import Expiry
from switchback.segments.pack import kind_of
from switchback.segments.store import PackGroup, Ref
from switchback.server.catalog.copies import copy_in


class Committed:
    """What the kept packs prove to have been part of some shards' logs."""

    def __init__(
        self, shards: Collection[str], records: Mapping[str, ExperimentRecord], revisions_before: int
    ) -> None:
        self.heads: defaultdict[str, list[Head]] = defaultdict(list)
        self._shards, self._histories, self._revisions_before = shards, records, revisions_before
        self._links: defaultdict[str, dict[Ref, int]] = defaultdict(dict)
        self._followed: set[Ref | None] = set()

    async def search(self, packs: AllPacks) -> None:
        async def read(pack: str) -> None:
            async for ref, segment in packs.wholes(pack):
                with suppress(FormatError):  # Summaries and archives are there too.
                    self._take(ref, segment)

        await each(read, [pack for pack in packs.held if kind_of(pack) == "kept"], PACKS_AT_ONCE)

    async def link_before(self, packs: AllPacks, shard: str, until_us: int, seen: set[Ref]) -> Ref | None:
        dates_us = {ref: at_us for ref, at_us in self._links[shard].items() if ref in self._followed}
        for ref in filter(None, {head.reports for head in self.heads[shard]} - dates_us.keys()):
            with suppress(LostLinkError):
                dates_us[ref] = (await read_reports(packs, ref)).at_us
        earlier = (ref for ref, at_us in dates_us.items() if at_us <= until_us and ref not in seen)
        return max(earlier, key=dates_us.__getitem__, default=None)

    async def checkpoint_before(self, packs: AllPacks, shard: str, until_us: int) -> Checkpoint | None:
        dates_us = {}
        for checkpoint in filter(None, {head.checkpoint for head in self.heads[shard]}):
            with suppress(LostLinkError):
                dates_us[checkpoint] = (await read_chapter(packs, checkpoint)).at_us
        earlier = (checkpoint for checkpoint, at_us in dates_us.items() if at_us < until_us)
        return max(earlier, key=dates_us.__getitem__, default=None)

    def _take(self, ref: Ref, segment: bytes) -> None:
        if copy := copy_in(segment):
            for shard in self._shards if copy.revisions_before == self._revisions_before else ():
                if entry := copy.entries.get(HEADS + shard):
                    self.heads[shard].append(decode_head(entry[1]))
            return
        link = decode_reports(segment)
        if not link.reports or link.reports[0].cluster in self._shards:
            self._followed.add(link.previous)
            seals = [report for report in link.reports if isinstance(report, Seal)]
            if seals and all(map(self._stands, seals)):
                self._links[seals[0].cluster][ref] = link.at_us or seals[0].sealed_us

    def _stands(self, seal: Seal) -> bool:
        """A bucket also keeps the history that a restore has replaced."""
        record = self._histories.get(seal.plan.experiment)
        return record is not None and not record.is_lost(seal.cluster, seal.plan.block)


class Relinker:
    """Of one shard. It remembers its work, so it is quick to follow a head that has moved meanwhile."""

    def __init__(
        self, packs: AllPacks, committed: Committed, lost_chapters: LostChapters, shard: str
    ) -> None:
        self.sealed: defaultdict[str, set[int]] = defaultdict(set)
        """By experiment, the blocks whose seals `reports` has led to."""
        self._packs, self._committed, self._shard = packs, committed, shard
        self._lost_chapters = lost_chapters
        self._links: dict[Ref | None, Ref | None] = {None: None}
        self._checkpoints: dict[tuple[Checkpoint | None, PackGroup], Checkpoint | None] = {}

    async def reports(self, head: Head, cluster: Mapping[str, Head]) -> Ref | None:
        """The head's chain of reports, with no lost link. Its chapters must have been joined.

        `cluster` has the heads of all the cluster's shards.
        """
        refs, seen, ref, until_us, last_cut = list[Ref | None](), set[Ref](), head.reports, maxsize, 0
        while ref not in self._links:
            assert ref is not None
            seen.add(ref)
            try:
                link = await read_reports(self._packs, ref)
            except LostLinkError:
                refs.append(None)
                last_cut, ref = (
                    len(refs),
                    await self._committed.link_before(self._packs, self._shard, until_us, seen),
                )
            else:
                refs.append(ref)
                self._note_seals(link)
                ref, until_us = link.previous, link.at_us or until_us
        last_cut = last_cut if self._links[ref] == ref else len(refs)
        newest = [*refs, self._links[ref]][last_cut]
        for at in reversed(range(last_cut)):
            if old := refs[at]:
                newest = await self._append(newest, await read_reports(self._packs, old))
            else:
                async for link in self._replayed(
                    {**cluster, self._shard: head}, newest, refs[at - 1] if at else None
                ):
                    newest = await self._append(newest, link)
        self._links[head.reports] = newest
        return newest

    async def checkpoint(self, head: Head, expiry: Expiry, group: PackGroup) -> Checkpoint | None:
        """The head's, with each lost chapter made anew. The newest must be there."""
        found: list[tuple[Checkpoint, Chapter | None]] = []
        at, chapter, last_cut = head.checkpoint, None, 0
        while at and (at, group) not in self._checkpoints and not expiry.is_gone(at.chapter):
            try:
                chapter = await read_chapter(self._packs, at)
                found.append((at, None))
            except LostLinkError:
                assert chapter
                last, until_us = await self._lost_chapters.step_before(chapter)
                made = await self._remake(at, last, until_us, chapter.repeated)
                found += made
                chapter, last_cut = made[-1][1], len(found)
            at = chapter.previous
        oldest = self._checkpoints.get((at, group), at)
        last_cut = last_cut if oldest == at else len(found)
        newest = await self._store(found[:last_cut], [*(old for old, _ in found), oldest][last_cut], group)
        self._checkpoints[head.checkpoint, group] = newest
        return newest

    async def checkpoint_after_tail(
        self, head: Head, lost: Ref, repeated: dict[str, int], group: PackGroup, now_us: int
    ) -> Checkpoint | None:
        """For a tail that cannot be read whole. It leads to what is left of that, and its state is `lost`."""
        self._committed.heads[self._shard].append(head)
        at = Checkpoint(lost, lost, head.checkpoint.retired if head.checkpoint else None)
        made = await self._remake(at, head.tail, now_us, repeated)
        return await self._store(made, made[-1][1].previous, group)

    async def _remake(
        self, lost: Checkpoint, last: Ref | None, until_us: int, repeated: dict[str, int]
    ) -> list[tuple[Checkpoint, Chapter]]:
        *made, (at, oldest) = await self._lost_chapters.remake(self._shard, lost, last, until_us)
        if lost.chapter in oldest.segments:  # No step leads further back.
            before = await self._committed.checkpoint_before(self._packs, self._shard, oldest.at_us)
            oldest = replace(oldest, previous=before)
        return [(its, replace(chapter, repeated=repeated)) for its, chapter in (*made, (at, oldest))]

    async def _store(
        self, found: Sequence[tuple[Checkpoint, Chapter | None]], newest: Checkpoint | None, group: PackGroup
    ) -> Checkpoint | None:
        """Those chapters, which come newest first, after `newest`."""
        for old, made in reversed(found):
            chapter = replace(made or await read_chapter(self._packs, old), previous=newest)
            (ref,) = await self._packs.put("raw", [msgspec.msgpack.encode(chapter)], group)
            newest = replace(old, chapter=ref)
        return newest

    def _note_seals(self, link: Reports) -> None:
        for seal in (report for report in link.reports if isinstance(report, Seal)):
            self.sealed[seal.plan.experiment].add(seal.plan.block)

    async def _append(self, previous: Ref | None, link: Reports) -> Ref:
        self._note_seals(link)
        encoded = encode_reports(replace(link, format=FORMAT, previous=previous))
        return (await put_whole(partial(self._packs.put, "kept"), [encoded]))[0]

    async def _replayed(
        self, heads: Mapping[str, Head], older: Ref | None, newer: Ref | None
    ) -> AsyncIterator[Reports]:
        """The links between two that are left. A seal is taken only with the digest that its step has."""
        from_us = (await read_reports(self._packs, older)).at_us if older else 0
        until_us = (await read_reports(self._packs, newer)).at_us if newer else maxsize
        cluster, parts = cluster_of(self._shard), defaultdict[tuple[str, int], dict[str, SealPart]](dict)
        for shard in heads if len(heads) > 1 and self._shard == cluster else ():
            async for _, _, held in self._replay(heads[shard], from_us, until_us):
                for part in held:
                    parts[part.plan.place][start_of(shard)] = part
        async for step, reports, _ in self._replay(heads[self._shard], from_us, until_us):
            logged = {(r.experiment, r.block): r.digest for r in step.records if isinstance(r, Sealed)}
            seals = [report for report in reports if isinstance(report, Seal)]
            seals += (merge(cluster, step.at_us, its) for place in logged if (its := whole(parts[place])))
            lacking: list[Report] = [
                seal
                for seal in seals
                if seal.plan.block not in self.sealed[seal.plan.experiment]
                and seal.digest() == logged[seal.plan.place]
            ]
            lacking += (r for r in reports if isinstance(r, LateNote) and from_us < step.at_us < until_us)
            if lacking and step.at_us <= until_us:
                yield Reports(FORMAT, None, lacking, {}, step.at_us)

    async def _replay(
        self, head: Head, from_us: int, until_us: int
    ) -> AsyncIterator[tuple[Step, list[Report], list[SealPart]]]:
        """Each step that can be replayed, its reports, and the parts that the shard held before and after."""
        for checkpoint, refs in reversed([one async for one in self._chapters(head, from_us)]):
            with suppress(LostLinkError):
                ledger = await read_ledger(self._packs, cluster_of(self._shard), checkpoint)
                for ref in refs:
                    step = (await read_segment(self._packs, ref)).step
                    ledger, held = ready_for(ledger, step), list(ledger.state.parts)
                    yield step, ledger.replay(step), held + ledger.state.parts
                    if step.at_us > until_us:
                        return

    async def _chapters(self, head: Head, from_us: int) -> AsyncIterator[tuple[Checkpoint | None, list[Ref]]]:
        """Newest first: each checkpoint, with the steps that follow it."""
        with suppress(LostLinkError):
            yield head.checkpoint, [ref for ref, _ in await read_tail(self._packs, head)]
        at = head.checkpoint
        with suppress(LostLinkError):
            while at and (chapter := await read_chapter(self._packs, at)).at_us >= from_us:
                yield (at := chapter.previous), chapter.segments
