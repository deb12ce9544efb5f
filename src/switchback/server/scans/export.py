"""One cluster's sealed blocks as two Parquet files: every stored measurement, and the seals.

A row's tally is worked out here from its stamp and its time, not read from the ledger, so the two files
check each other. A measurement is late if the log has it after the record that closed its block. That can be
at any later time, so the scan goes on until it has met as many late ones as the reports announce. The logs
of a cluster's shards are read one after another. Earlier releases let late rows expire before their block,
whose seal is then flagged as expired.

A block that a restore, a rollback or `give-up` lost has no seal, but what is left of its measurements is
exported. Some may be gone for good, so a failure to read them is reported beside the files. So is a log
whose end is lost. Only that tells which other blocks are open, so all of theirs is then held back.
"""

import io
import sys
from collections import Counter
from collections.abc import AsyncIterator, Collection, Iterator
from typing import Any, Literal

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from switchback.api.scans import PARQUET_OPTIONS, Chunk, Event, Exported, Progress
from switchback.errors import FormatError, UnavailableError
from switchback.ledger.ledger import Ledger
from switchback.ledger.lost import first_open
from switchback.ledger.records import Deliver, Join, Lost, Open, PartClosed, Rewind, Sealed, Step, Upgrade
from switchback.ledger.refold import doubt_edges_us
from switchback.ledger.rewind import UNNOTICED_US
from switchback.ledger.shards import FIRST
from switchback.log.chain import open_plans, read_chapter, read_ledger, read_since, read_tail
from switchback.log.expiry import Stretch, whole_stretches
from switchback.schedule.grants import Schedule
from switchback.schedule.plan import BlockPlan
from switchback.segments.store import SegmentStore
from switchback.server.scans.export_rows import LostRows, RawRows
from switchback.server.scans.export_seals import sealed_schema, sealed_table
from switchback.server.scans.scan import Scan, late_by_shard, published_seals, replay_since, unexpired
from switchback.wire.source_names import without_secrets

_CHUNK_BYTES = 1 << 19
_SEALS_A_GROUP = 64


class _ParquetStream:
    """A Parquet file that is handed on as it is written."""

    def __init__(self, table: Literal["raw", "sealed"], schema: Any, **options: object) -> None:
        self._table = table
        self._written = io.BytesIO()
        self._writer = pq.ParquetWriter(
            pa.PythonFile(self._written, "w"), schema, **PARQUET_OPTIONS, **options
        )
        self._writer.add_key_value_metadata({"switchback.format": "1"})

    def write(self, rows: Any) -> Iterator[Chunk]:
        if len(rows):
            self._writer.write_table(rows)
        return self._take()

    def close(self) -> Iterator[Chunk]:
        self._writer.close()
        return self._take()

    def _take(self) -> Iterator[Chunk]:
        data = self._written.getvalue()
        self._written.seek(0)
        self._written.truncate()
        return (Chunk(self._table, data[at : at + _CHUNK_BYTES]) for at in range(0, len(data), _CHUNK_BYTES))


async def export(store: SegmentStore, scan: Scan) -> AsyncIterator[Event]:
    plans: dict[int, BlockPlan] = {}
    doubts: dict[str, dict[int, list[int]]] = {start: {} for start in scan.heads}
    counted = 0
    unread, first_unread = None, sys.maxsize
    try:
        others_open_us = await _others_open_us(store, scan)
    except UnavailableError as error:
        unread, others_open_us = str(error), 0
        scan, first_unread = await _without_lost_ends(store, scan)
    parts, stretches, expired = await unexpired(store, scan)
    for part in parts:
        async for seal in published_seals(store, part):
            if seal.plan.block >= first_unread:
                continue
            plans[seal.plan.block] = seal.plan
            shared = doubt_edges_us(seal.doubts)
            for start, own in doubts.items():
                own[seal.plan.block] = doubt_edges_us(seal.doubts_in(start)) if seal.shard_doubts else shared
            counted += sum(seal.counts.values())
    if unread and not plans:
        raise UnavailableError(unread)
    late_in = await late_by_shard(store, scan)

    unsealed_us = [*scan.lost_spans_us, (others_open_us, sys.maxsize)]
    rows = RawRows(scan.record, scan.cluster, plans, unsealed_us)
    raw = _ParquetStream("raw", rows.schema, **rows.parquet_options)
    late = 0
    for start, some in stretches.items() if plans else ():
        rows.doubt_edges_us = doubts[start]
        late += sum(late_in[start][block] for block in plans)
        async for _ in _gather(store, scan, some, plans, rows, late):
            for chunk in raw.write(rows.take()):
                yield chunk
            yield Progress(rows.count)
        if len(some) > 1 or unread:
            late = min(late, rows.late)
    if (rows.counted, rows.late) != (counted, late):
        raise FormatError(
            f"The log of {scan.cluster} has {rows.counted:,} counted and {rows.late:,} late measurements, "
            f"but its reports say {counted:,} and {late:,}. Run `switchback audit`."
        )
    for lost_plans, restored_us in _losses_of(scan):
        others_us = Counter(unsealed_us) - Counter(scan.record.lost_spans_us(scan.cluster))
        lost = LostRows(scan.record, scan.cluster, lost_plans, list(others_us))
        since_us = lost_plans[min(lost_plans)].start_us
        async for problem in _gather_lost(store, scan, lost, since_us, restored_us):
            unread = unread or problem
            for chunk in raw.write(lost.take()):
                yield chunk
            yield Progress(rows.count + lost.count)
        rows.count += lost.count
        rows.held_back += lost.held_back
    for chunk in raw.close():
        yield chunk

    late_by_block = sum(late_in.values(), Counter[int]())
    whole = plans.keys() - (late_by_block - rows.late_by_block).keys()
    sealed = _ParquetStream("sealed", sealed_schema())
    seals, blocks = [], 0
    async for seal in published_seals(store, scan):
        blocks += 1
        seals.append(seal)
        if len(seals) == _SEALS_A_GROUP or blocks == len(scan.digests):
            for chunk in sealed.write(sealed_table(seals, late_by_block, whole, scan.record)):
                yield chunk
            seals = []
    for chunk in sealed.close():
        yield chunk
    yield Exported(scan.cluster, blocks, rows.count, rows.late, rows.held_back, expired, unread)


async def _others_open_us(store: SegmentStore, scan: Scan) -> int:
    """The start of the cluster's first unsealed block in any other experiment. It reads every log's end."""
    for head in scan.others.values():
        await read_tail(store, head)
    plans = await open_plans(store, scan.cluster, scan.head, await read_tail(store, scan.head))
    return min((p.start_us for p in plans if p.experiment != scan.record.name), default=sys.maxsize)


async def _without_lost_ends(store: SegmentStore, scan: Scan) -> tuple[Scan, int]:
    """Each log whose end cannot be read stops at its checkpoint. With the first block that this cuts."""
    heads, first_cut = scan.heads, sys.maxsize
    for start, head in scan.heads.items():
        try:
            await read_tail(store, head)
        except UnavailableError:
            ledger = await read_ledger(store, scan.cluster, head.checkpoint)
            steps = (await read_chapter(store, head.checkpoint)).segments if head.checkpoint else []
            heads[start] = replace(head, tail=steps[-1] if steps else None)
            first_cut = min(first_cut, first_open(ledger, scan.record.name))
    return replace(scan, head=heads.pop(FIRST), others=heads), first_cut


async def _gather(
    store: SegmentStore,
    scan: Scan,
    stretches: list[Stretch],
    blocks: Collection[int],
    rows: RawRows,
    late: int,
) -> AsyncIterator[None]:
    """Feed one shard's log to `rows`, and pause whenever they should be taken."""
    name, since_us, last_block = scan.record.name, scan.record.experiment.start_of(min(blocks)), max(blocks)
    for stretch in (each for each in stretches if each.until_us >= since_us):
        _, ledger, steps = await replay_since(store, scan, stretch.head, max(since_us, stretch.since_us))
        state = ledger.state
        joined = _joined(ledger)
        rows.opened = state.opened.get(name, -1)
        rows.sealed, log_format = first_open(ledger, name) - 1, state.format
        known = state.sealed.spans.get(name)
        rows.repeated = range(0)
        if scan.record.repeated_from_us is not None:
            rows.forget_sealed_after(known[-1].end_us if known else 0)
        async for step in steps:
            for record in step.records:
                match record:
                    case Join():
                        joined[record.stream] = without_secrets(record.node), record.role
                    case Open() if record.plan.experiment == name:
                        rows.opened = record.plan.block
                    case Sealed() | PartClosed() if record.experiment == name:
                        rows.sealed = max(rows.sealed, record.block)
                    case Upgrade():
                        log_format = record.format
                    case Rewind() if log_format > 3:
                        rows.forget_sealed_after(step.at_us - UNNOTICED_US)
                    case Deliver():
                        rows.add(record, step.at_us, joined)
                        if rows.full:
                            yield
            if rows.sealed >= last_block and rows.late >= late:
                yield
                return
    yield


def _joined(ledger: Ledger) -> dict[str, tuple[str, str]]:
    """Each stream's node and role."""
    return {key: (without_secrets(each.node), each.role) for key, each in ledger.state.roster.streams.items()}


def _losses_of(scan: Scan) -> Iterator[tuple[dict[int, BlockPlan], int]]:
    """The scan's blocks that each rollback, `give-up` or restore lost, with the time of any restore."""
    record, cluster = scan.record, scan.cluster
    gaps = replace(record, gaps=tuple(gap for gap in record.gaps if gap.cause != "restore"))
    restores_us = {each.until_us: each.from_us for each in record.pauses if each.is_restore}
    losses = [
        (gap.first_blocks, gap.end_block, restores_us.get(gap.created_us, gap.created_us))
        for gap in record.gaps
        if gap.cause == "restore"
    ]
    losses += [({cluster: first}, end, sys.maxsize) for first, end in gaps.gaps_in(cluster)]
    if loss := record.loss:
        losses.append((loss.first_blocks, record.blocks, loss.restored_us))
    schedule, given = Schedule(replace(record, gaps=())), set[int]()
    for first_blocks, end, restored_us in losses:
        first, end = max(scan.first_block, first_blocks.get(cluster, end)), min(end, scan.end_block)
        plans = schedule.plans(cluster, first, min(restored_us, record.experiment.start_of(end) - 1))
        if new := {plan.block: plan for plan in plans or () if plan.block not in given}:
            given.update(new)
            yield new, restored_us


async def _gather_lost(
    store: SegmentStore, scan: Scan, rows: LostRows, since_us: int, restored_us: int
) -> AsyncIterator[str | None]:
    """Feed `rows` what each shard's log had before the loss, and pause whenever they should be taken.

    Where a log cannot be read further, it yields the reason.
    """
    name, block = scan.record.name, scan.record.experiment.block_at(since_us)

    def is_past(step: Step) -> bool:
        gaps = (each for each in step.records if isinstance(each, Lost) and each.experiment == name)
        return step.at_us >= restored_us or any(gap.first_block <= block < gap.end_block for gap in gaps)

    for head in scan.heads.values():
        try:
            async for stretch in whole_stretches(store, head, since_us, scan.expiry):
                checkpoint, steps = await read_since(store, stretch.head, stretch.since_us)
                joined = _joined(await read_ledger(store, scan.cluster, checkpoint))
                async for step in steps:
                    if is_past(step):
                        break
                    for record in step.records:
                        if isinstance(record, Join):
                            joined[record.stream] = without_secrets(record.node), record.role
                        elif isinstance(record, Deliver):
                            rows.add(record, step.at_us, joined)
                            if rows.full:
                                yield None
        except UnavailableError as error:
            yield str(error)
    yield None
