"""Storing a record call once, though its client may have retried it to several of the cluster's agents.

Agents' streams are all in the cluster's first shard. A call belongs to the stream that delivers it first.
It is known by its bytes, and by its id together with its measurements. Two clients may choose one id.

A shard cannot remember every call. One that may be a retry of a forgotten call is stored, since it may also
be the only copy. Its rows are excluded, so that no estimate has them twice, and its seal names it.
"""

from collections.abc import Sequence
from itertools import islice

from switchback.clock import SECOND_US
from switchback.ledger.columns import Run
from switchback.ledger.state import State
from switchback.timing import CALLS_KEPT_US
from switchback.wire.batch import Batch
from switchback.wire.vouch import CacheReport, CallId

MAX_CALLS = 1 << 16
"""The latest that a shard remembers. They take 2.6 MB of a checkpoint."""


def is_repeat(state: State, batch: Batch) -> bool:
    """Then the batch is logged without its rows."""
    if batch.cache is None or batch.cache.call is None:
        return False
    sender, call_id = _short(batch.stream), batch.cache.call_id
    first = _first(state, call_id)
    is_rewritten = bool(call_id and first and first[0] != sender and first[1] == call_id.contents)
    return is_rewritten or state.calls.get(batch.cache.call, sender) != sender


def may_repeat(state: State, batch: Batch, shift_us: int) -> bool:
    """Ask before `note`. Every copy of a call was taken after its last measurement had finished."""
    call_id = batch.cache.call_id if batch.cache else None
    if call_id is None or not batch.groups or state.forgotten_calls_s is None or _first(state, call_id):
        return False
    last_us = min(max(group.last_us for group in batch.groups) + shift_us, state.at_us)
    return min(call_id.taken_s, last_us // SECOND_US) <= state.forgotten_calls_s


def name_if_forgotten(state: State, batch: Batch, runs: Sequence[Run], shift_us: int) -> None:
    if may_repeat(state, batch, shift_us):
        from_us, last_us = min(run.first_us for run in runs), max(run.last_us for run in runs)
        state.roster.add_gap(batch.stream, from_us, last_us + 1, "uncertain", batch.count)


def note(state: State, report: CacheReport, stream: str, *, is_excluded: bool = False) -> None:
    """An excluded call's id stays unknown, so that its other batches are excluded too."""
    if report.node and report.node.serves_apps:
        state.served_apps_us = state.at_us
    if report.call is None:
        return
    state.calls.setdefault(report.call, _short(stream))
    if (call_id := report.call_id) and not (is_excluded or _first(state, call_id)):
        state.call_ids.pop(call_id.digest, None)
        state.call_ids[call_id.digest] = _short(stream), call_id.contents, call_id.taken_s
    if max(len(state.calls), len(state.call_ids)) > MAX_CALLS:
        _forget(state, MAX_CALLS // 8)
    state.last_call_us = state.at_us


def forget_old(state: State) -> None:
    if state.calls and state.at_us - state.last_call_us > CALLS_KEPT_US:
        _forget(state, MAX_CALLS)


def _forget(state: State, count: int) -> None:
    """So many of the oldest."""
    for *_, taken_s in islice(state.call_ids.values(), count):
        state.forgotten_calls_s = max(taken_s, state.forgotten_calls_s or 0)
    state.calls = dict(islice(state.calls.items(), count, None))
    state.call_ids = dict(islice(state.call_ids.items(), count, None))


def _first(state: State, call_id: CallId | None) -> tuple[int, int, int] | None:
    """An id is free again once an agent would have forgotten it."""
    if call_id is None or (first := state.call_ids.get(call_id.digest)) is None:
        return None
    return first if abs(call_id.taken_s - first[2]) * SECOND_US < CALLS_KEPT_US else None


def _short(stream: str) -> int:
    return int(stream[-8:], 16)
