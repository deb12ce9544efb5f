"""What an owner shows of a shard's present state. It has no metrics, and may run two commits ahead of the
log."""

from collections.abc import Container, Sequence

import msgspec

from switchback.api.blocks import Node
from switchback.ledger import sealing
from switchback.ledger.shards import END
from switchback.ledger.state import State


class WaitingView(msgspec.Struct, frozen=True):
    experiment: str
    block: int
    end_us: int
    streams: list[str]
    """Whom it waits for. If nobody, it waits for new nodes to register, or for the block before it."""


class ShardView(msgspec.Struct, frozen=True):
    cluster: str
    epoch: int
    streams: list[Node]
    waiting: list[WaitingView]
    end: str = END
    """Of its range of stream ids."""


def view_of(
    state: State, epoch: int, connected: Container[str], awaited_back: Sequence[str] = ()
) -> ShardView:
    """A block that has all its reports waits for one of `awaited_back`, which could show a rollback."""
    streams = [
        Node(
            stream=stream_id,
            node=stream.node,
            role=stream.role,
            connected=stream_id in connected,
            watermark_us=stream.watermark_us,
            silent_us=state.worked_us - stream.heard_worked_us,
            marked=stream.marked,
            lag_us=stream.source.lag_us if stream.source and stream_id in connected else 0,
        )
        for stream_id, stream in state.roster.streams.items()
        if stream.ended_us is None
    ]
    waiting = [
        WaitingView(plan.experiment, plan.block, plan.end_us, who or [*awaited_back])
        for plan, who in sealing.waiting(state)
    ]
    return ShardView(state.cluster, epoch, streams, waiting, state.end)
