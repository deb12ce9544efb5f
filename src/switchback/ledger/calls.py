"""Storing a record call once, though its client may have retried it to several of the cluster's agents.

Agents' streams are all in the cluster's first shard. A call belongs to the stream that delivers it first.
It is known by its bytes, which are all that an agent of 0.4.0 tells, and by its id.
"""

from itertools import islice
from typing import TypeVar

from switchback.clock import SECOND_US
from switchback.ledger.state import State
from switchback.timing import CALLS_KEPT_US
from switchback.wire.batch import Batch, Dropped
from switchback.wire.limits import MAX_GROUPS
from switchback.wire.vouch import CacheReport, CallId

MAX_CALLS = 1 << 16
"""The latest that a shard remembers. They take 2.6 MB of a checkpoint."""
T = TypeVar("T")


def is_repeat(state: State, batch: Batch) -> bool:
    """Then the batch is logged without its rows."""
    if batch.cache is None or batch.cache.call is None:
        return False
    sender, first = _short(batch.stream), _first(state, batch.cache.call_id)
    return state.calls.get(batch.cache.call, sender) != sender or bool(first and first[0] != sender)


def drops_of(state: State, batch: Batch) -> tuple[Dropped, ...]:
    """Its own, and its rows if its id came with other measurements first: those may be stored nowhere."""
    call_id = batch.cache.call_id if batch.cache else None
    first = _first(state, call_id)
    if not (call_id and first and batch.groups) or first[1] == call_id.contents:
        return batch.dropped
    from_us, to_us = min(g.first_us for g in batch.groups), max(g.last_us for g in batch.groups)
    return (*batch.dropped, Dropped(from_us, min(to_us, state.at_us) + 1, batch.count))[:MAX_GROUPS]


def note(state: State, report: CacheReport, stream: str) -> None:
    if report.node and report.node.serves_apps:
        state.served_apps_us = state.at_us
    if report.call is None:
        return
    state.calls.setdefault(report.call, _short(stream))
    if (call_id := report.call_id) and not _first(state, call_id):
        state.call_ids.pop(call_id.digest, None)
        state.call_ids[call_id.digest] = _short(stream), call_id.contents, call_id.taken_s
    state.calls, state.call_ids = _latest(state.calls), _latest(state.call_ids)
    state.last_call_us = state.at_us


def forget_old(state: State) -> None:
    if state.calls and state.at_us - state.last_call_us > CALLS_KEPT_US:
        state.calls, state.call_ids = {}, {}


def _first(state: State, call_id: CallId | None) -> tuple[int, int, int] | None:
    """An id is free again once an agent would have forgotten it."""
    if call_id is None or (first := state.call_ids.get(call_id.digest)) is None:
        return None
    return first if abs(call_id.taken_s - first[2]) * SECOND_US < CALLS_KEPT_US else None


def _latest(calls: dict[int, T]) -> dict[int, T]:
    return dict(islice(calls.items(), MAX_CALLS // 8, None)) if len(calls) > MAX_CALLS else calls


def _short(stream: str) -> int:
    return int(stream[-8:], 16)
