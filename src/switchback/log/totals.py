"""Reading a shard's totals by the minute: those in its ledger, and those that have moved to its reports."""

from collections.abc import AsyncIterator, Mapping
from math import inf

from switchback.errors import UnavailableError
from switchback.ledger.records import Totalled, TotalsReported
from switchback.ledger.totals import HeldTotals, Minutes, add_minutes
from switchback.log.chain import Head, read_ledger, read_tail
from switchback.log.reports import read_link
from switchback.segments.pack import home_of
from switchback.segments.store import SegmentStore


async def read_totals(
    store: SegmentStore, head: Head, since_us: int, told: HeldTotals | None = None
) -> AsyncIterator[Minutes]:
    """They add up to every total from `since_us` on, and some earlier ones.

    `told` is from the shard's owner, and no later than `head`.
    """
    yield told.minutes if told else await _held(store, head)
    if told and (told.in_blocks_from_us or inf) <= since_us:
        return
    ref = head.reports
    while ref is not None and not 0 < (link := await read_link(store, ref)).at_us < since_us:
        if not told or link.at_us < told.reported_before_us:
            yield link.totals
        ref = link.previous


async def _held(store: SegmentStore, head: Head) -> Minutes:
    held = (await read_ledger(store, "", head.checkpoint)).state.totals
    for _, step in await read_tail(store, head):
        for record in step.records:
            if isinstance(record, Totalled):
                add_minutes(held, record.minutes)
            elif isinstance(record, TotalsReported):
                held = {}
    return held


async def totals_in_reach(
    store: SegmentStore, heads: Mapping[str, Head], since_us: int, told: Mapping[str, HeldTotals] = {}
) -> AsyncIterator[tuple[str, Minutes]]:
    """By shard. A home region that does not answer is left out, since it must hold up no other."""
    silent = set[str]()
    for shard, head in heads.items():
        if (home := home_of(head.tail.pack) if head.tail else "") in silent:
            continue
        try:
            async for minutes in read_totals(store, head, since_us, told.get(shard)):
                yield shard, minutes
        except UnavailableError:
            if not home:
                raise
            silent.add(home)
