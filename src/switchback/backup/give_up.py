"""Giving up the segments that the logs name and no server has, so that their clusters go on.

    Lost                            What follows
    a step before the checkpoint    It counts as expired. Its blocks keep their seals.
    a chapter, or a link of seals   The chain is joined again (see `relinking` and `lost_chapters`).
    a page of a block's tallies     That block is lost, to the end of its pair. Its owner goes on meanwhile.
    anything else an owner needs    The shard gets a new checkpoint, and unsealed blocks are lost.

Those blocks held acknowledged rows that are gone, and dedupe marks that say which. So they never seal, and
a batch that comes again can only be late. `rosters` says which nodes are still awaited.

One transaction changes a cluster's heads, its experiments and the
retention together, and fences its owners. If the experiments are too many for that, some go first.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from switchback import spans
from switchback.api.backup import Snapshot
from switchback.backup import owed, rosters, salvage
from switchback.backup.all_packs import AllPacks, packs_of
from switchback.backup.folder import frame_of
from switchback.backup.lost_chapters import LostChapters
from switchback.backup.open_install import Servers, check_releases, transactions
from switchback.backup.relinking import Committed, Relinker
from switchback.backup.snapshots import expiry_of, heads_of, histories_of, policy_of
from switchback.backup.target import Target
from switchback.deploy.copies import Progress
from switchback.deploy.install import Install
from switchback.deploy.remote import require_ready
from switchback.errors import InputError, UnavailableError
from switchback.ledger import lost
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Record, Step
from switchback.ledger.shards import cluster_of
from switchback.log.archive import read_every_page, tally_pages
from switchback.log.chain import (
    HEADS,
    Chapter,
    Checkpoint,
    Head,
    LogWriter,
    read_chapter,
    read_seal_parts,
    read_tail,
)
from switchback.log.lanes import chapter_lane
from switchback.log.parts import needs_parts, parts_in, put_whole
from switchback.log.reach import LostLinkError, archive_of, leaves, pointers_of
from switchback.log.retention import RETENTION
from switchback.metadata import audit_trail
from switchback.metadata.store import Outcome
from switchback.schedule.changes import with_gap
from switchback.schedule.versions import ExperimentRecord, Gap
from switchback.segments.store import PackGroup, Ref
from switchback.server.catalog.catalog import EXPERIMENTS, rollback_puts
from switchback.server.catalog.copies import copy_of, store_copy
from switchback.server.catalog.new_history import Evidence, beginning
from switchback.server.catalog.restore_state import (
    CATALOG,
    RESTORE,
    ROLLBACK,
    restoration_in,
    rollback_in,
)
from switchback.wording.format import count

_PACK = attrgetter("pack")
_RECORDS_AT_ONCE = 32
"""It leaves room for the heads of a split cluster."""
_MOST_TRIES = 50
_TRIES_UNFENCED = 2
"""After those, it stops the cluster's owners for a moment, since they keep moving its heads."""


class LostBlocks(msgspec.Struct, frozen=True, order=True):
    experiment: str
    cluster: str
    first_block: int
    last_block: int


class GivenUp(msgspec.Struct):
    segments: dict[str, int] = {}
    """How many, by cluster."""
    packs: list[str] = []
    unserved: list[str] = []
    """Those of them that a store lists, and fails to serve."""
    blocks: list[LostBlocks] = []


def give_up(install: Install, force: bool, by: str, progress: Progress) -> GivenUp:
    """Without `force`, it only finds them."""

    async def run() -> GivenUp:
        async with contextlib.AsyncExitStack() as cleanup:
            target = Target(install, cleanup)
            await check_releases(target, install)
            given_up = await give_up_in(target, packs_of(target), force, by)
            await target.await_written_out(progress)
            return given_up

    with install.locked():
        servers = install.manifest().servers
        try:
            require_ready(install.bundle(servers[0].name).tls(), servers)
        except UnavailableError as error:
            raise UnavailableError(
                f"{error} It may have the last copy. If it is gone for good, `switchback remove` it."
            ) from error
        return asyncio.run(run())


async def give_up_in(target: Servers, packs: AllPacks, force: bool, by: str) -> GivenUp:
    """It looks again after each round, since more may lie behind a lost link."""
    given_up = GivenUp()
    while True:
        read, snapshot = await _read(target, packs, [HEADS])
        if not (found := await _find(packs, snapshot)):
            return given_up
        for shard, refs in found.items():
            given_up.segments[cluster_of(shard)] = given_up.segments.get(cluster_of(shard), 0) + len(refs)
            given_up.packs = sorted({*given_up.packs, *(ref.pack for ref in refs)})
        given_up.unserved = sorted({pack for _, pack, _, _ in packs.unserved} & {*given_up.packs})
        if not force:
            return given_up
        records = {record.name: record for record in histories_of(snapshot)}
        committed = Committed(found, records, restoration_in(read).revisions_before)
        await committed.search(packs)
        clusters = sorted(set(map(cluster_of, found)))
        shards = [shard for shard in heads_of(snapshot) if cluster_of(shard) in clusters]
        chapters = LostChapters(
            packs, shards, expiry_of(snapshot), restoration_in(read), rollback_in(read).ranks_from
        )
        new_relinker = partial(Relinker, packs, committed, chapters)
        for cluster in clusters:
            packs.lost = {
                ref for shard, refs in found.items() if cluster_of(shard) == cluster for ref in refs
            }
            given_up.blocks += await _Cluster(cluster, target, packs, new_relinker, by).give_up()


async def _read(target: Servers, packs: AllPacks, heads: list[str]) -> tuple[Outcome, Snapshot]:
    """The packs are listed afterwards, so they have all that those heads lead to, unless it is lost."""
    read = await target.transact(read=[CATALOG, RESTORE, ROLLBACK, RETENTION, EXPERIMENTS, *heads])
    if not (restoration := restoration_in(read)).done:
        raise InputError(restoration.why_closed)
    now_us, _ = await asyncio.gather(target.now_us(), packs.relist())
    entries = {key: entry.value for key, entry in read.entries.items()}
    return read, Snapshot(install="", restored_us=0, revision=read.revision, at_us=now_us, entries=entries)


async def _find(packs: AllPacks, snapshot: Snapshot) -> dict[str, set[Ref]]:
    """By shard."""
    found, expiry = {}, expiry_of(snapshot)
    records = {record.name: record for record in histories_of(snapshot)}
    for shard, head in heads_of(snapshot).items():
        packs.lost = set()
        await _can_go_on(packs, head)
        settled = {  # The owner has yet to hear that their blocks are lost.
            ref
            for (name, block), refs in (await _lost_tallies(packs, head)).items()
            if name in records and records[name].is_lost(cluster_of(shard), block)
            for ref in refs
        }
        async for refs in leaves(packs, head, Head(), expiry):
            packs.lost.update(ref for ref in refs if not packs.holders(ref))
        if unsettled := packs.lost - settled:
            found[shard] = unsettled
    return found


async def _can_go_on(packs: AllPacks, head: Head) -> bool:
    with contextlib.suppress(LostLinkError):
        await read_tail(packs, head)
        await read_every_page(packs, *await archive_of(packs, head))
        if head.parts:
            await read_seal_parts(packs, head.parts)
        return True
    return False


async def _lost_tallies(packs: AllPacks, head: Head) -> dict[tuple[str, int], set[Ref]]:
    """By experiment and open block, the segments of its archived tallies that are lost."""
    found = {}
    with contextlib.suppress(LostLinkError):
        for place, pointer in (await pointers_of(packs, head))[1].items():
            before, packs.lost = packs.lost, set()
            with contextlib.suppress(LostLinkError):
                async for _ in tally_pages(packs, pointer):
                    pass
            found[place], packs.lost = packs.lost, before | packs.lost
    return {place: refs for place, refs in found.items() if refs}


class _Cluster:
    def __init__(
        self, name: str, target: Servers, packs: AllPacks, new_relinker: Callable[[str], Relinker], by: str
    ) -> None:
        self._name, self._target, self._packs, self._by = name, target, packs, by
        self._new_relinker = new_relinker
        self._relinkers: dict[str, Relinker] = {}

    async def give_up(self) -> list[LostBlocks]:
        keys, first_gaps = [HEADS + self._name, f"{HEADS}{self._name}/"], None
        for tried in range(_MOST_TRIES):
            if tried >= _TRIES_UNFENCED:
                await self._fence(keys)
            read, snapshot = await _read(self._target, self._packs, keys)
            known, records = rollback_in(read), histories_of(snapshot)
            new = beginning(
                "give_up", Evidence(snapshot.at_us, restoration_in(read), known, records, read.revision)
            )
            put = await self._changes(snapshot, new.leases_end_us.get(self._name, 0))
            if first_gaps is None:
                first_gaps = self._gaps_in(snapshot.entries)
            put |= rollback_puts(new.rollback)
            if outcome := await self._commit(read, put):
                entries = {key: (outcome.revision, value) for key, value in put.items()}
                copy = copy_of(restoration_in(read), known, snapshot.at_us, entries)
                await store_copy(self._target.put, copy)
                return [
                    LostBlocks(name, self._name, first, end - 1)
                    for name, gaps in self._gaps_in(snapshot.entries | put).items()
                    for first, end in spans.minus(gaps, first_gaps.get(name, ()))
                ]
        raise UnavailableError(f"The log of {self._name} keeps changing. Run this again.")

    def _gaps_in(self, entries: dict[str, bytes]) -> dict[str, spans.Spans]:
        snapshot = Snapshot(install="", restored_us=0, revision=0, at_us=0, entries=entries)
        return {record.name: record.gaps_in(self._name) for record in histories_of(snapshot)}

    async def _commit(self, read: Outcome, put: Mapping[str, bytes]) -> Outcome | None:
        """None if the catalog or one of those keys has changed since the read. The heads go last."""
        records = {key: value for key, value in put.items() if key.startswith(EXPERIMENTS)}
        *earlier, last = transactions(records, _RECORDS_AT_ONCE)
        revision = read.revision_of(CATALOG)
        for some in *earlier, last | {key: put[key] for key in put if key not in records}:
            expect = {key: read.revision_of(key) for key in some} | {CATALOG: revision}
            outcome = await self._target.transact(expect=expect, put=some | {CATALOG: put[CATALOG]})
            if not outcome.succeeded:
                return None
            revision = outcome.revision
        return outcome

    async def _fence(self, keys: list[str]) -> None:
        for key, entry in (await self._target.transact(read=keys)).entries.items():
            await self._target.transact(expect={key: entry.revision}, put={key: entry.value})

    async def _changes(self, snapshot: Snapshot, leases_end_us: int) -> dict[str, bytes]:
        name, policy, old_heads, before = (
            self._name,
            policy_of(snapshot),
            heads_of(snapshot),
            histories_of(snapshot),
        )
        group, heads, stuck = PackGroup(policy.period, chapter_lane(name, before)), dict[str, Head](), []
        for shard, old in old_heads.items():
            relinker = self._relinkers.setdefault(shard, self._new_relinker(shard))
            head = old
            if not await _can_go_on(self._packs, old):
                stuck.append(shard)
                head = await self._with_chapter_ended(relinker, old, group, snapshot.at_us)
            head = replace(head, checkpoint=await relinker.checkpoint(head, policy.expiry, group))
            heads[shard] = replace(head, reports=await relinker.reports(head, old_heads))
        ledger = None if name in stuck else await LogWriter(name, old_heads[name], 0).load(self._packs)
        now_us = await self._target.now_us()
        after = [self._with_gaps(record, ledger, bool(stuck), now_us) for record in before]
        for old in () if stuck else old_heads.values():
            places = await _lost_tallies(self._packs, old)
            after = [self._without_blocks(record, places, now_us) for record in after]
        for shard in stuck:
            checkpoint = heads[shard].checkpoint
            assert checkpoint
            _, salvaged = await salvage.load(
                self._packs, shard, replace(old_heads[shard], reports=heads[name].reports), old_heads
            )
            live = await rosters.last_known(self._packs, name, checkpoint)
            state = _caught_up(
                salvaged, rosters.records_for(salvaged.state, live, now_us, leases_end_us), after, now_us
            )
            (ref,) = await put_whole(partial(self._packs.put, "raw", group=group), [state])
            checkpoint = replace(checkpoint, state=ref, state_in_parts=needs_parts(state))
            heads[shard] = replace(heads[shard], checkpoint=checkpoint, ready={}, parts=None)
        put = {HEADS + s: msgspec.msgpack.encode(head) for s, head in heads.items() if head != old_heads[s]}
        for was, record in zip(before, after, strict=True):
            if record.gaps_in(name) != was.gaps_in(name):
                put[EXPERIMENTS + record.name] = record.stored()
        given_up = {pack: where for pack, where in policy.given_up.items() if not policy.expiry.covers(pack)}
        for pack, refs in itertools.groupby(sorted(self._packs.lost, key=_PACK), _PACK):
            given_up[pack] = spans.union(given_up.get(pack, ()), self._packs.holes_around(pack, refs))
        put[RETENTION] = msgspec.msgpack.encode(replace(policy, given_up=given_up))
        act = audit_trail.Act(now_us, self._by, "give_up", name, count(len(self._packs.lost), "lost segment"))
        return put | audit_trail.puts("install", [act])

    def _with_gaps(
        self, record: ExperimentRecord, first_shard: Ledger | None, is_stuck: bool, now_us: int
    ) -> ExperimentRecord:
        """For the blocks whose seals are lost, and if a shard is stuck, for those that have none yet."""
        sealed = self._relinkers[self._name].sealed[record.name]
        first_unsealed = max(sealed, default=-1) + 1
        if first_shard:
            first_unsealed = lost.first_unsealed(first_shard, record.name)
        scheduled = spans.union(
            (blocks.start, blocks.stop)
            for version, blocks in record.spans(0, first_unsealed)
            if self._name in version.experiment.weights
        )
        settled = spans.union(((block, block + 1) for block in sealed), record.lost_in(self._name))
        for first, end in spans.minus(scheduled, settled):
            record = self._with_gap(record, first, end, now_us)
        if is_stuck:
            return with_gap(record, {self._name: first_unsealed}, "lost_segment", now_us, self._by)
        return record

    def _without_blocks(
        self, record: ExperimentRecord, places: Iterable[tuple[str, int]], now_us: int
    ) -> ExperimentRecord:
        """They cannot seal, and nor can any later one. So this needs no head to stand still."""
        blocks = (block for name, block in places if name == record.name)
        gone = spans.union((block, block + 2 - block % 2) for block in blocks)
        for first, end in spans.minus(gone, record.lost_in(self._name)):
            record = self._with_gap(record, first, end, now_us)
        return record

    def _with_gap(self, record: ExperimentRecord, first: int, end: int, now_us: int) -> ExperimentRecord:
        firsts = {self._name: first}
        gap = Gap(
            cause="lost_segment", first_blocks=firsts, end_block=end, created_us=now_us, author=self._by
        )
        return replace(record, gaps=(*record.gaps, gap))

    async def _with_chapter_ended(
        self, relinker: Relinker, head: Head, group: PackGroup, now_us: int
    ) -> Head:
        """Its checkpoint has yet to get a state."""
        packs, repeated, previous = self._packs, {}, head.checkpoint
        try:
            repeated = (await read_chapter(packs, head.checkpoint)).repeated if head.checkpoint else {}
            steps = [ref for ref, _ in await read_tail(packs, head)]
            in_parts = [ref for ref in steps if parts_in(await packs.get(ref))]
        except LostLinkError:  # It names a lost segment first, so that nothing is replayed through it.
            steps, in_parts = [min(packs.lost, key=frame_of), head.tail] if head.tail else [], []
            if steps:
                previous = await relinker.checkpoint_after_tail(head, steps[0], repeated, group, now_us)
        chapter = Chapter(1, previous, steps, now_us, in_parts, repeated)
        (ref,) = await packs.put("raw", [msgspec.msgpack.encode(chapter)], group)
        return replace(head, checkpoint=Checkpoint(min(packs.lost, key=frame_of), ref))


def _caught_up(ledger: Ledger, roster: list[Record], records: list[ExperimentRecord], now_us: int) -> bytes:
    """Its checkpoint, with that roster and without the lost blocks."""
    state = ledger.state
    owed.presume(state, records, state.at_us, now_us)
    ledger.replay(Step(now_us, state.worked_us, [*roster, *lost.records_due(state, records)]))
    lost.lose(ledger, (record for record in records if record.loss))
    return ledger.checkpoint()
