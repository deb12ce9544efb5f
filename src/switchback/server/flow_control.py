"""How much each sender may have in flight: one window, which every Ack states anew.

A sender that uses its window gets twice what it last sent, so a node with a backlog speeds up within a few
commits. But the windows of a shard's busy senders add up to no more than two of its steps can take, so a
server's memory is bounded however many nodes have a backlog. The rest waits in their spools.

Shares go by weight, which follows a sender's usual rate. With equal ones, the few busiest nodes would
bear all of a shard's delay, and their cluster's seal would wait for them.
"""

from collections.abc import Iterable

from switchback.wire.messages import Close, Hello, Send

BASE_BYTES = 32 << 10
MOST_BYTES = 4 << 20
_MESSAGE_OVERHEAD_BYTES = 64


def weight_bytes(message: Hello | Send | Close) -> int:
    """What a message counts for while it waits in a server's memory."""
    return len(message.batch) + _MESSAGE_OVERHEAD_BYTES if isinstance(message, Send) else 0


def fair_share_bytes(waiting: Iterable[tuple[int, float]], budget_bytes: int) -> int:
    """The most of a step's budget for each unit of weight, given each sender's bytes and weight.

    What those with little leave goes to the others.
    """
    by_need = sorted((size_bytes / weight, weight) for size_bytes, weight in waiting)
    left_bytes, weights = float(budget_bytes), sum(weight for _, weight in by_need)
    for need_bytes, weight in by_need[:-1]:
        if need_bytes * weights > left_bytes:
            break
        left_bytes, weights = left_bytes - need_bytes * weight, weights - weight
    return int(left_bytes / max(1, weights))


def window_bytes(answered_bytes: int, share_bytes: int, weight: float = 1) -> int:
    """A busy sender starts higher, or the others would be done before its window had grown."""
    wanted_bytes = max(2 * answered_bytes, BASE_BYTES * weight)
    return int(max(BASE_BYTES, min(wanted_bytes, 2 * share_bytes * weight, MOST_BYTES)))
