"""The processes that report through a relay's stream, which seals count and name."""

from switchback.ledger.state import State
from switchback.wire.batch import Batch

MAX_CLIENTS = 20_000
"""Of one stream at once. Any more go unnamed."""


def take(state: State, batch: Batch, shift_us: int) -> None:
    """A client is added to its open blocks when it leaves. One that is still there is added as they close."""
    stream = state.roster.streams[batch.stream]
    present = stream.clients = stream.clients or {}
    for change in batch.clients:
        at_us = min(change.at_us + shift_us, state.at_us)
        if not change.has_left:
            if len(present) < MAX_CLIENTS:
                present.setdefault(change.node, at_us)
        elif (joined_us := present.pop(change.node, None)) is not None:
            for tally in state.tallies:
                if joined_us < tally.plan.end_us and at_us >= tally.plan.start_us:
                    tally.add_clients([change.node])
