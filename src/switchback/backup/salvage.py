"""Loading a shard's log from a backup, even if the install could not read the end of it."""

from collections.abc import Collection
from contextlib import suppress

from msgspec.structs import replace

from switchback.backup.reach import LostLinkError
from switchback.ledger import lost
from switchback.ledger.ledger import Ledger
from switchback.ledger.seal import Seal
from switchback.ledger.shards import END, cluster_of, start_of
from switchback.log.chain import Head, LogWriter, read_reports
from switchback.schedule.plan import BlockPlan
from switchback.segments.store import SegmentStore


async def load(
    store: SegmentStore, shard: str, head: Head, shards: Collection[str]
) -> tuple[LogWriter, Ledger]:
    """Failing that, it goes on from its checkpoint or from nothing. Its reports still say what is sealed."""
    with suppress(LostLinkError):
        log = LogWriter(shard, head, 0)
        return log, await log.load(store)
    try:
        log = LogWriter(shard, replace(head, tail=None), 0)
        ledger = await log.load(store)
    except LostLinkError:
        log = await _longest(store, shard, head)
        ledger = Ledger.empty(log.cluster)
    start, starts = start_of(shard), (start_of(each) for each in shards if cluster_of(each) == log.cluster)
    ledger.state.start, ledger.state.end = start, min((each for each in starts if each > start), default=END)
    plans: list[BlockPlan] = []
    ref = head.reports
    with suppress(LostLinkError):
        while ref is not None:
            link = await read_reports(store, ref)
            plans += (report.plan for report in link.reports if isinstance(report, Seal))
            ref = link.previous
    lost.catch_up(ledger, plans)
    return log, ledger


async def _longest(store: SegmentStore, shard: str, head: Head) -> LogWriter:
    """A state that cannot be read cuts nothing off: the steps and chapters before it hold the raw rows."""
    for kept in head, replace(head, tail=None):
        with suppress(LostLinkError):
            await (log := LogWriter(shard, kept, 0)).find_end(store)
            return log
    return LogWriter(shard, replace(head, tail=None, checkpoint=None), 0)
