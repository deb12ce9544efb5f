"""Going on from a state that the install may have left behind: its open blocks must never seal again."""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from random import SystemRandom

import msgspec
from msgspec.structs import replace

from switchback.api.backup import Snapshot
from switchback.backup import owed, salvage
from switchback.backup.open_install import OWNER, Servers
from switchback.backup.snapshots import heads_of, histories_of, policy_of, under
from switchback.ledger import lost
from switchback.ledger.ledger import Ledger
from switchback.ledger.records import Step
from switchback.ledger.shards import FIRST, cluster_of, start_of
from switchback.log.chain import Head, LogWriter
from switchback.log.lanes import UNKNOWN_KEEPS_S, chapter_lane
from switchback.log.parts import put_whole
from switchback.schedule.changes import end_by_restore
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.pack import encode, new_name
from switchback.segments.store import PackGroup, Ref, SegmentStore
from switchback.server.catalog.catalog import EXPERIMENTS


class Ended(msgspec.Struct, frozen=True):
    name: str
    lost_from: dict[str, int]
    """By cluster, the first lost block."""
    leases_end_us: int
    can_resume: bool
    """It had not been halted."""


def _lacks_parts(ledger: Ledger, first_shard: Ledger, records: Sequence[ExperimentRecord]) -> bool:
    """Its log ends before it closed a block that its cluster has sealed."""
    cluster = ledger.state.cluster
    return any(
        cluster in version.experiment.weights and not record.is_lost(cluster, block)
        for record in records
        for version, blocks in record.spans(
            lost.first_open(ledger, record.name), lost.first_unsealed(first_shard, record.name)
        )
        for block in blocks
    )


async def new_epoch(
    target: Servers,
    store: SegmentStore,
    snapshot: Snapshot,
    now_us: int,
    later_reports: Mapping[str, Ref] = {},
) -> tuple[Snapshot, list[Ended]]:
    """With every unfinished experiment stopped, and in each log a checkpoint without its open blocks.

    `later_reports` are by cluster. They were published, by steps of which nothing is left.
    """
    records = histories_of(snapshot)
    also_s = UNKNOWN_KEEPS_S if len(records) < len(under(snapshot, EXPERIMENTS)) else ()
    heads, period = heads_of(snapshot), policy_of(snapshot).period
    logs: dict[str, tuple[LogWriter, Ledger]] = {}

    def put_for(shard: str) -> Callable[[Sequence[bytes]], Awaitable[list[Ref]]]:
        lane = chapter_lane(cluster_of(shard), records, also_s=also_s)
        return partial(target.put, "raw", group=PackGroup(period, lane))

    for shard in sorted({*heads, *(c for h in records for v in h.versions for c in v.experiment.weights)}):
        head = heads.get(shard, Head())
        head = replace(
            head, epoch=head.epoch + 1, owner=OWNER, reports=later_reports.get(shard, head.reports)
        )
        past_chapter = await salvage.load_past_lost_chapter(store, shard, head, put_for(shard))
        logs[shard] = past_chapter or await salvage.load(store, shard, head, heads)
        log, ledger = logs[shard]
        if shard in later_reports:
            await salvage.catch_up(store, ledger, head.reports)
        is_behind = start_of(shard) != FIRST and _lacks_parts(ledger, logs[cluster_of(shard)][1], records)
        if is_behind or shard in later_reports or (head.tail and not log.head.tail):
            # A segment that no server has stands for those steps, so `wait` and `give-up` see the loss.
            _, (absent,) = encode(new_name("raw", SystemRandom(), PackGroup(period)), 0, [shard.encode()])
            log.committed(replace(log.head, tail=absent), 0, now_us)

    def ended(record: ExperimentRecord) -> ExperimentRecord:
        unsealed = {
            shard: lost.first_unsealed(ledger, record.name)
            for shard, (_, ledger) in logs.items()
            if start_of(shard) == FIRST
        }
        return end_by_restore(record, unsealed, now_us)

    async def append(log: LogWriter, step: Step, state_before: bytes | None) -> None:
        draft = log.draft(step, [], state_before)
        raw = await put_whole(put_for(log.shard), draft.raw)
        log.committed(log.next_head(draft, raw, []), 0, now_us)

    for _, ledger in logs.values():
        owed.presume(ledger.state, records, snapshot.at_us, now_us)
    records = lost.with_jumps_noted(map(ended, records), (each for _, each in logs.values()), now_us)
    for log, ledger in logs.values():
        step = Step(now_us, ledger.state.worked_us, lost.farewells(ledger))
        ledger.replay(step)
        await append(log, step, None)
        lost.lose(ledger, records)
        await append(log, replace(step, records=[]), ledger.checkpoint())
    entries = {EXPERIMENTS + record.name: record.stored() for record in records}
    entries |= {log.key: msgspec.msgpack.encode(log.head) for log, _ in logs.values()}
    return replace(snapshot, entries=snapshot.entries | entries), [
        Ended(record.name, loss.first_blocks, loss.leases_end_us, loss.can_resume)
        for record in records
        if (loss := record.loss) and loss.restored_us == now_us
    ]
