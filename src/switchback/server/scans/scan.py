"""What `audit` and `export` share: a request to read one cluster's logs, and what they have published."""

import sys
from bisect import bisect_right
from collections import Counter
from collections.abc import AsyncIterator
from operator import attrgetter
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from switchback.api.scans import Expired
from switchback.errors import UnavailableError
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import PartClosed, Sealed, Split, Step
from switchback.ledger.seal import LateNote, Seal
from switchback.ledger.shards import END, FIRST
from switchback.log.chain import (
    Checkpoint,
    Head,
    read_chapter,
    read_cluster_heads,
    read_ledger,
    read_reports,
    read_since,
)
from switchback.log.expiry import Stretch, whole_since_us, whole_stretches
from switchback.metadata.store import MetaStore
from switchback.schedule.plan import BlockPlan
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.expiry import Expiry
from switchback.segments.store import SegmentStore


class Scan(msgspec.Struct, frozen=True):
    kind: Literal["audit", "export"]
    record: ExperimentRecord = msgspec.field(name="history")
    cluster: str
    head: Head
    """Of the cluster's first shard."""
    first_block: int
    digests: dict[int, str]
    """The blocks to cover, with the digests that `blocks` shows for them at this head."""
    late: dict[int, int]
    """Their late counts, at this head."""
    expiry: Expiry = Expiry()
    lost_spans_us: tuple[tuple[int, int], ...] = ()
    """The cluster's blocks that a restore lost, in any experiment. The log has dropped them."""
    others: dict[str, Head] = {}
    """The heads of its other shards, by the starts of their ranges."""
    end_block: int = sys.maxsize
    """An export covers the lost blocks from `first_block` to before this one."""

    @property
    def heads(self) -> dict[str, Head]:
        return {FIRST: self.head} | self.others

    @property
    def since_us(self) -> int:
        return self.record.experiment.start_of(self.first_block)


async def with_other_shards(meta: MetaStore, scan: Scan) -> Scan:
    """A split cluster's heads must be of one revision, so the first shard's is read again."""
    _, heads = await read_cluster_heads(meta, scan.cluster)
    return replace(scan, head=heads.pop(FIRST), others=heads) if len(heads) > 1 else scan


class Unexpired(NamedTuple):
    scans: list[Scan]
    """Each has blocks whose raw measurements are all there, and heads that lead to them over no gap."""
    stretches: dict[str, list[Stretch]]
    """Of each shard's log, oldest first. Late measurements can be in any."""
    expired: Expired | None


async def unexpired(store: SegmentStore, scan: Scan) -> Unexpired:
    expiry = scan.expiry if scan.digests else Expiry()
    stretches = {
        start: [each async for each in whole_stretches(store, head, scan.since_us, expiry, scan.record.name)][
            ::-1
        ]
        for start, head in scan.heads.items()
    }
    if all(some[-1].since_us == scan.since_us for some in stretches.values()):
        return Unexpired([scan] if scan.digests else [], stretches, None)
    groups: dict[tuple[int, ...], list[BlockPlan]] = {}
    async for seal in published_seals(store, scan):
        since_us, places = seal.plan.start_us, []
        for start, some in stretches.items():
            # The seal has the first shard's time. By its own, another may have been done with it sooner.
            until_us = seal.sealed_us if start == FIRST else seal.plan.end_us
            at = bisect_right(some, since_us, key=attrgetter("since_us")) - 1
            places.append(at if at >= 0 and until_us <= some[at].until_us else -1)
        if -1 not in places:
            groups.setdefault(tuple(places), []).append(seal.plan)
    scans = []
    for place, plans in sorted(groups.items()):
        heads = {start: some[at].head for (start, some), at in zip(stretches.items(), place, strict=True)}
        plans.sort(key=attrgetter("block"))
        if scan.others and heads != scan.heads:
            while plans and not await _have_every_part(store, scan.cluster, heads, plans[-1]):
                plans.pop()
        if blocks := [plan.block for plan in plans]:
            digests = {block: scan.digests[block] for block in blocks}
            first = heads.pop(FIRST)
            scans.append(replace(scan, head=first, others=heads, first_block=blocks[0], digests=digests))
    gone = scan.digests.keys() - {block for each in scans for block in each.digests}
    return Unexpired(
        scans, stretches, Expired(scan.cluster, min(gone), max(gone), len(gone)) if gone else None
    )


async def _have_every_part(
    store: SegmentStore, cluster: str, heads: dict[str, Head], plan: BlockPlan
) -> bool:
    """A shard may close its part long after the block's end, in a stretch of its log that has expired."""
    start: str | None = FIRST
    while start is not None and start != END:
        start = await _end_of_part(store, cluster, heads[start], plan)
    return start == END


async def _end_of_part(store: SegmentStore, cluster: str, head: Head, plan: BlockPlan) -> str | None:
    """Of the shard's range when it closed the block. None if the head stops before that."""
    checkpoint, steps = await read_since(store, head, plan.end_us, plan.experiment)
    end = (await read_ledger(store, cluster, checkpoint)).state.end
    async for step in steps:
        for record in step.records:
            if isinstance(record, Split):
                end = record.end
            elif isinstance(record, PartClosed | Sealed) and (record.experiment, record.block) == (
                plan.experiment,
                plan.block,
            ):
                return end
    return None


async def published_seals(store: SegmentStore, scan: Scan) -> AsyncIterator[Seal]:
    """The scan's seals as the chain of reports has them, newest first."""
    left = set(scan.digests)
    ref = scan.head.reports
    while left and ref is not None:
        link = await read_reports(store, ref)
        for seal in reversed(link.reports):
            if (
                isinstance(seal, Seal)
                and seal.plan.experiment == scan.record.name
                and seal.plan.block in left
            ):
                left.remove(seal.plan.block)
                yield seal
        ref = link.previous


async def late_by_shard(store: SegmentStore, scan: Scan) -> dict[str, Counter[int]]:
    """How many measurements each shard's log has that were late for each of the scan's blocks."""
    if not scan.others:
        return {FIRST: Counter(scan.late)}
    return {start: await _noted_late(store, scan, head) for start, head in scan.heads.items()}


async def _noted_late(store: SegmentStore, scan: Scan, head: Head) -> Counter[int]:
    late = Counter[int]()
    async for note, _ in late_notes(store, scan, head):
        late[note.block] += note.count
    return late


async def late_notes(store: SegmentStore, scan: Scan, head: Head) -> AsyncIterator[tuple[LateNote, int]]:
    """One shard's, for the scan's blocks, newest first. Each comes with the time of its step."""
    ref, has_met = head.reports, False  # Seals that came after its own have earlier dates if time went back.
    while ref is not None:
        link = await read_reports(store, ref)
        for note in link.reports:
            if (
                isinstance(note, LateNote)
                and note.experiment == scan.record.name
                and note.block in scan.digests
            ):
                yield note, link.at_us
        seals = [each for each in link.reports if isinstance(each, Seal)]
        has_met = has_met or any(seal.plan.experiment == scan.record.name for seal in seals)
        older = has_met and any(seal.sealed_us < scan.since_us for seal in seals)
        ref = None if older else link.previous


async def replay_since(
    store: SegmentStore, scan: Scan, head: Head, since_us: int
) -> tuple[Checkpoint | None, Ledger, AsyncIterator[Step]]:
    """As `read_since`, with the checkpoint's ledger. It begins earlier for each state that cannot be read."""
    while True:
        checkpoint, steps = await read_since(store, head, since_us, scan.record.name)
        try:
            return checkpoint, await read_ledger(store, scan.cluster, checkpoint), steps
        except UnavailableError:
            assert checkpoint
            if (date_us := (await read_chapter(store, checkpoint)).date_us(scan.record.name)) >= since_us:
                raise
            if await whole_since_us(store, head, date_us, scan.expiry) > date_us:
                raise  # What came before has expired, which is not why this fails.
            since_us = date_us
