"""Which stream answers a query, and from when.

A store keeps its past, so any agent can go on where another stopped. One stream owns the query's name, and
its watermark is how far the query has been answered.

1. Only the owner's rows count, and only the owner is waited for or named.
2. An owner that closes with metrics to answer for is still waited for, as if it had fallen silent.
3. A stream that has never sent a watermark takes over once the owner has closed, or has been silent for
   `TAKEOVER_US`. It goes on from the owner's watermark, so no window is counted twice or passed over.
4. Once an owner is gone, its metrics are named missing until another takes over, or its agent is retired.
"""

from msgspec.structs import replace

from switchback.ledger import sources
from switchback.ledger.roster import OWNER_KEPT_US, Owner, Querying, RosterEntry
from switchback.ledger.state import State
from switchback.timing import BATCH_INTERVAL_US
from switchback.wire.batch import Batch
from switchback.wire.queries import PREFIX
from switchback.wire.series import UNTIL_READ_US, Uncertain

TAKEOVER_US = 3 * BATCH_INTERVAL_US


def join(stream: RosterEntry) -> None:
    if stream.role == "source" and stream.node.startswith(PREFIX):
        stream.query = stream.query or Querying()


def take(state: State, batch: Batch, *, is_forwarded: bool) -> None:
    stream = state.roster.streams[batch.stream]
    assert stream.query
    report = batch.cache.source if batch.cache else None
    if stream.query.owns:
        if report and report.state and report.state.query:
            stream.query.said = report.state.query
    elif not (batch.watermark_us or is_forwarded) and stream.ended_us is None:
        _claim(state, batch.stream)


def _claim(state: State, stream_id: str) -> None:
    roster, stream = state.roster, state.roster.streams[stream_id]
    last, query = roster.owners.get(stream.node), Querying(owns=True)
    from_us = last.from_us if last else max(state.open_from_us - OWNER_KEPT_US, state.restored_us or 0)
    if last and (before := roster.streams.get(last.stream)) and before.query:
        if not before.query.has_closed and state.worked_us - before.heard_worked_us < TAKEOVER_US:
            return
        from_us, query.said = _answered_us(state, last.stream), before.query.said
        before.query.owns = False
        if before.query.has_closed:
            before.ended_us = from_us
    if sources.close_left(state, stream.node):
        from_us = state.at_us
    stream.query, stream.watermark_us = query, min(from_us, state.at_us)
    stream.born_us = min(stream.born_us, stream.watermark_us)
    roster.owners[stream.node] = Owner(stream_id, stream.watermark_us, None)


def _answered_us(state: State, stream_id: str) -> int:
    """A large answer takes several batches. If only some have come, its window is named."""
    stream = state.roster.streams[stream_id]
    assert stream.query
    until_us = max(stream.watermark_us, stream.latest_us + 1)
    for metric in stream.query.said.metrics:
        state.roster.add_uncertain(stream_id, Uncertain(metric, stream.watermark_us, until_us))
    return until_us


def close(state: State, stream_id: str) -> bool:
    """Return whether it is still waited for."""
    query = state.roster.streams[stream_id].query
    assert query
    query.has_closed = True
    return query.owns and bool(query.said.metrics)


def release(state: State, stream_id: str) -> None:
    """The stream has ended."""
    stream = state.roster.streams[stream_id]
    if not (stream.query and stream.query.owns and stream.ended_us is not None):
        return
    if stream.query.said.metrics and stream.source:
        stream.source = replace(stream.source, left_by=stream.node.removeprefix(PREFIX))
        for metric in stream.query.said.metrics:
            state.roster.add_uncertain(stream_id, Uncertain(metric, stream.ended_us, UNTIL_READ_US))
        sources.leave_open(state, stream_id, stream.left_by)
    stream.query.owns = False
    state.roster.owners[stream.node] = Owner("", stream.ended_us, None, stream.ended_us)
