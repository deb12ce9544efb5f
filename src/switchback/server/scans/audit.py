"""Recomputing one cluster's seals from its raw measurements.

Replay starts at a checkpoint from before the first block, so no count or sum is taken on trust: only the
roster as it stood then. Each seal must have the same digest in four places: the replay, the log's record of
the sealing, the chain of reports, and this server's index. Its plan must be the one that the schedule gives.
In a split cluster every shard's part is recomputed, and they are merged anew.
The catalog has already checked the schedule's hash chain, and refuses to hand out a broken one.
"""

from collections.abc import AsyncIterator, Iterator
from itertools import chain, groupby
from typing import NamedTuple

import msgspec

from switchback.api.scans import Audited, Event, Problem, Progress
from switchback.errors import FormatError, UnavailableError
from switchback.ledger.ledger import Ledger
from switchback.ledger.merge import SealPart, merge
from switchback.ledger.migration import ready_for
from switchback.ledger.records import (
    Deliver,
    Open,
    PartClosed,
    Sealed,
    TallyArchived,
    TallyRecalled,
    Withdraw,
)
from switchback.ledger.refold import Refold
from switchback.ledger.seal import Seal, UnconfirmedSpan
from switchback.ledger.shards import END, FIRST, shard_name
from switchback.log.chain import Head, read_chapter, read_since
from switchback.log.expiry import Stretch
from switchback.schedule.grants import Schedule
from switchback.schedule.plan import BlockPlan
from switchback.segments.store import SegmentStore
from switchback.server.scans.scan import Scan, late_notes, published_seals, replay_since, unexpired

_Doubts = dict[tuple[str, int], tuple[UnconfirmedSpan, ...]]
"""By block."""


class _Closed(NamedTuple):
    part: SealPart
    at_us: int
    digest: str


async def audit(store: SegmentStore, scan: Scan) -> AsyncIterator[Event]:
    problems: list[Problem] = []
    left = set(scan.digests)
    checked, measurements, expired = 0, 0, None

    def found(block: int | None, problem: str) -> None:
        problems.append(Problem(scan.cluster, block, problem))

    plans = _scheduled_plans(scan)
    for block in plans.keys() - left:
        found(block, "it is scheduled and a later block is sealed, but it has no seal")
    try:
        parts, stretches, expired = await unexpired(store, scan)
        left = {block for part in parts for block in part.digests}
        for part in chain.from_iterable(map(_between_gaps, parts)):
            published, doubts = {}, {start: _Doubts() for start in part.heads}
            async for seal in published_seals(store, part):
                published[seal.plan.block] = seal.digest()
                for start, own in doubts.items():
                    own[seal.plan.place] = seal.doubts_in(start)
            last = max(part.digests)
            async for seal, logged in _recomputed(store, part, doubts):
                if (block := seal.plan.block) in left:
                    left.remove(block)
                    checked += 1
                    claims = {
                        "the log recorded": logged,
                        "the published seal has": published.get(block),
                        "this server shows": scan.digests[block],
                    }
                    for problem in _disagreements(seal, claims, _as_planned(scan, seal, plans.get(block))):
                        found(block, problem)
                    measurements += sum(seal.counts.values())
                    yield Progress(measurements)
                if block == last:
                    break
        for block in left:
            found(block, "it is published, but the log has no record of its sealing")
        for start, some in stretches.items() if any(scan.late.values()) else ():
            problems += [each async for each in _unreadable_late(store, scan, scan.heads[start], some, parts)]
    except (UnavailableError, FormatError) as error:
        found(min(left, default=None), f"the log cannot be read, so {len(left)} seals are unchecked: {error}")
    problems.sort(key=lambda problem: problem.block or 0)
    yield Audited(scan.cluster, checked, measurements, problems, expired)


def _between_gaps(scan: Scan) -> Iterator[Scan]:
    """In a gap lies a checkpoint that does not follow from the steps before it, so no replay crosses it."""
    ends = [scan.first_block, *(end for _, end in scan.record.gaps_in(scan.cluster))]
    for first, blocks in groupby(sorted(scan.digests), lambda block: max(e for e in ends if e <= block)):
        yield msgspec.structs.replace(scan, first_block=first, digests={b: scan.digests[b] for b in blocks})


async def _unreadable_late(
    store: SegmentStore, scan: Scan, head: Head, stretches: list[Stretch], parts: list[Scan]
) -> AsyncIterator[Problem]:
    """Late measurements are in no digest, but an export reads on as far as the last of them."""
    whole = {block for part in parts for block in part.digests}
    notes = [
        (at_us, note.block) async for note, at_us in late_notes(store, scan, head) if note.block in whole
    ]
    if not notes:
        return
    last_us, block = max(notes)
    since_us = min(min(notes)[0], scan.record.experiment.start_of(max(whole) + 1))
    try:
        for stretch in (each for each in stretches if since_us <= each.until_us and each.since_us <= last_us):
            _, steps = await read_since(
                store, stretch.head, max(since_us, stretch.since_us), scan.record.name
            )
            async for step in steps:
                if step.at_us >= last_us:
                    return
    except (UnavailableError, FormatError) as error:
        yield Problem(scan.cluster, block, f"the log cannot be read as far as its late measurements: {error}")


def _scheduled_plans(scan: Scan) -> dict[int, BlockPlan]:
    """The cluster's frozen blocks, from the scan's first to its last.

    A halt that commits late can end its experiment before a block that a shard has opened meanwhile.
    """
    last = min(max(scan.digests, default=-1), scan.record.horizon - 1)
    record = msgspec.structs.replace(scan.record, halted_us=None)
    plans = Schedule(record).plans(scan.cluster, scan.first_block, record.experiment.start_of(last))
    return {plan.block: plan for plan in plans or ()}


def _as_planned(scan: Scan, seal: Seal, plan: BlockPlan | None) -> BlockPlan | None:
    """The releases before format 3 gave a ratio of series no marker."""
    if plan is None or seal.format > 2 or plan.metrics == seal.plan.metrics:
        return plan
    markers = {rule.unmatched for rule in scan.record.version_at(plan.block).experiment.series_rules}
    return msgspec.structs.replace(plan, metrics=tuple(name for name in plan.metrics if name not in markers))


async def _recomputed(
    store: SegmentStore, scan: Scan, doubts: dict[str, _Doubts]
) -> AsyncIterator[tuple[Seal, str]]:
    """The scan's seals, each with the digest that its owner logged. The shards are replayed side by side."""
    replays = {start: _replay(store, scan, head, doubts[start]) for start, head in scan.heads.items()}
    async for first, at_us, logged in replays[FIRST]:
        parts = [first]
        while (start := parts[-1].end) != END:
            closed = await anext(replays[start], None) if start in replays else None
            if closed is None or closed.part.plan.place != first.plan.place:
                name = shard_name(scan.cluster, start)
                raise FormatError(f"the shard {name} has no part of block {first.plan.block}")
            parts.append(closed.part)
        yield merge(scan.cluster, at_us, parts), logged


async def _replay(store: SegmentStore, scan: Scan, head: Head, doubts: _Doubts) -> AsyncIterator[_Closed]:
    """One shard's parts of the scan's blocks. The first shard's come when it seals them.

    What the owner withdrew is ignored, and folded anew. The published `doubts` only say where to look: the
    first shard's replay works out its own, and they are in the digest. Nor are archived tallies believed.
    """
    checkpoint, ledger, steps = await replay_since(store, scan, head, scan.since_us)
    blocks = set(scan.digests)
    if checkpoint and not (await read_chapter(store, checkpoint)).segments:
        # A log that was restored past a lost chapter lacks the first rows of the blocks that were open.
        blocks -= {plan.block for plan in ledger.state.unsealed() if plan.experiment == scan.record.name}
    refolds: dict[tuple[str, int], Refold] = {}
    async for step in steps:
        ledger = ready_for(ledger, step)
        ledger.advance(step.at_us, step.worked_us)
        for record in step.records:
            try:
                if isinstance(record, Open) and (spans := doubts.get(record.plan.place)):
                    refolds[record.plan.experiment, record.plan.block] = Refold(record.plan, spans)
                elif isinstance(record, Deliver):
                    for each in refolds.values():
                        each.add(record, step.at_us)
                if isinstance(record, Sealed | PartClosed):
                    if refold := refolds.pop((record.experiment, record.block), None):
                        ledger.apply(refold.finish())
                    part = _apply_closing(ledger, record)
                    if part and record.experiment == scan.record.name and record.block in blocks:
                        yield _Closed(part, step.at_us, record.digest if isinstance(record, Sealed) else "")
                elif (
                    isinstance(record, TallyArchived | TallyRecalled)
                    and record.experiment == scan.record.name
                ):
                    if isinstance(record, TallyRecalled):  # What the replay has packed never left it.
                        ledger.apply(msgspec.structs.replace(record, packed=b""))
                elif not isinstance(record, Withdraw):
                    ledger.apply(record)
            except (KeyError, ValueError) as error:
                raise FormatError(
                    f"a {type(record).__name__} record does not follow from those before it"
                ) from error


def _apply_closing(ledger: Ledger, record: Sealed | PartClosed) -> SealPart | None:
    """Return the block's part, unless this is a first shard that has yet to seal it."""
    name = record.experiment, record.block
    if not ledger.state.is_split:
        return ledger.close(*name)
    if isinstance(record, PartClosed):
        ledger.apply(record)
        return None if ledger.state.start == FIRST else ledger.part(*name)
    part = ledger.part(*name)
    ledger.apply(record)
    return part


def _disagreements(seal: Seal, claims: dict[str, str | None], plan: BlockPlan | None) -> Iterator[str]:
    digest = seal.digest()
    if wrong := [f"{source} {claim or 'none'}" for source, claim in claims.items() if claim != digest]:
        yield f"the raw measurements give the digest {digest}, but {', and '.join(wrong)}"
    if plan is None:
        yield "it is sealed, but the schedule has no such frozen block"
    elif plan != seal.plan:
        sealed, scheduled = msgspec.structs.asdict(seal.plan), msgspec.structs.asdict(plan)
        for field in sealed:
            if sealed[field] != scheduled[field]:
                yield f"its {field} is {sealed[field]}, but the schedule says {scheduled[field]}"
