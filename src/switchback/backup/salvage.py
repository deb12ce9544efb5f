"""Loading a shard's log from a backup, even if the install could not read the end of it."""

from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from switchback.ledger import lost
from switchback.ledger.ledger import Ledger
from switchback.ledger.migration import migrated, ready_for
from switchback.ledger.seal import Seal
from switchback.ledger.shards import END, cluster_of, start_of
from switchback.log.chain import Chapter, Head, LogWriter, read_ledger, read_reports
from switchback.log.parts import put_whole
from switchback.log.reach import LostLinkError, tail_past_lost_chapter
from switchback.schedule.plan import BlockPlan
from switchback.segments.store import Ref, SegmentStore


async def load_past_lost_chapter(
    store: SegmentStore, shard: str, head: Head, put: Callable[[Sequence[bytes]], Awaitable[list[Ref]]]
) -> tuple[LogWriter, Ledger] | None:
    """If only the newest chapter is lost, the log begins anew at its state, and its steps are put again."""
    try:
        if not (head.checkpoint and (tail := await tail_past_lost_chapter(store, head))):
            return None
        ledger = await read_ledger(store, cluster_of(shard), head.checkpoint)
    except LostLinkError:
        return None
    (chapter,) = await put([msgspec.msgpack.encode(Chapter(1, None, [], ledger.state.at_us))])
    log = LogWriter(shard, replace(head, tail=None, checkpoint=replace(head.checkpoint, chapter=chapter)), 0)
    for _, step in tail:
        (ledger := ready_for(ledger, step)).replay(step)
        draft = log.draft(step, [], None)
        log.committed(log.next_head(draft, await put_whole(put, draft.raw), []), 0, step.at_us)
    return log, migrated(ledger)


async def load(
    store: SegmentStore, shard: str, head: Head, shards: Collection[str]
) -> tuple[LogWriter, Ledger]:
    """Failing that, it goes on from its checkpoint or from nothing. Its reports still say what is sealed."""
    with suppress(LostLinkError):
        log = LogWriter(shard, head, 0)
        return log, _in_range(await log.load(store), shard, shards)
    try:
        log = LogWriter(shard, replace(head, tail=None), 0)
        ledger = await log.load(store)
    except LostLinkError:
        log = await _longest(store, shard, head)
        ledger = Ledger.empty(log.cluster)
    await catch_up(store, ledger, head.reports)
    return log, _in_range(ledger, shard, shards)


def _in_range(ledger: Ledger, shard: str, shards: Collection[str]) -> Ledger:
    """Its split may be lost while the new shard is left, or the reverse. Seals would then skip a shard."""
    start, state = start_of(shard), ledger.state
    starts = (start_of(each) for each in shards if cluster_of(each) == state.cluster)
    state.start, state.end = start, min((each for each in starts if each > start), default=END)
    return ledger


async def catch_up(store: SegmentStore, ledger: Ledger, ref: Ref | None) -> None:
    """With the seals in that chain of reports."""
    plans: list[BlockPlan] = []
    with suppress(LostLinkError):
        while ref is not None:
            link = await read_reports(store, ref)
            plans += (report.plan for report in link.reports if isinstance(report, Seal))
            ref = link.previous
    lost.catch_up(ledger, plans)


async def _longest(store: SegmentStore, shard: str, head: Head) -> LogWriter:
    """A state that cannot be read cuts nothing off: the steps and chapters before it hold the raw rows."""
    for kept in head, replace(head, tail=None):
        with suppress(LostLinkError):
            await (log := LogWriter(shard, kept, 0)).find_end(store)
            return log
    return LogWriter(shard, replace(head, tail=None, checkpoint=None), 0)
