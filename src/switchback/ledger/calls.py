"""Storing a record call once, though its client may have retried it to several of the cluster's agents.

Agents' streams are all in the cluster's first shard. A call belongs to the stream that delivers it first.
"""

from switchback.ledger.state import State
from switchback.wire.batch import Batch

MAX_CALLS = 1 << 16
"""The latest that a shard remembers. They take 1 MB of a checkpoint."""
KEPT_US = 2 * 3600 * 1_000_000
"""After the last call. An agent takes none that is over an hour old."""


def is_repeat(state: State, batch: Batch) -> bool:
    """Then the batch is logged without its rows."""
    if batch.cache is None or batch.cache.call is None:
        return False
    return state.calls.get(batch.cache.call, sender := _short(batch.stream)) != sender


def note(state: State, call: int, stream: str) -> None:
    state.calls.setdefault(call, _short(stream))
    state.last_call_us = state.at_us
    if len(state.calls) > MAX_CALLS:
        state.calls = dict(list(state.calls.items())[MAX_CALLS // 8 :])


def forget_old(state: State) -> None:
    if state.calls and state.at_us - state.last_call_us > KEPT_US:
        state.calls = {}


def _short(stream: str) -> int:
    return int(stream[-8:], 16)
