"""How much each sender may have in flight: one window, which every Ack states anew.

A sender that uses its window gets twice what it last sent, so a node with a backlog speeds up within a few
commits. But the windows of a shard's busy senders add up to no more than two of its steps can take, so a
server's memory is bounded however many nodes have a backlog. The rest waits in their spools.
"""

from switchback.wire.messages import Close, Hello, Send

BASE_BYTES = 32 << 10
MOST_BYTES = 4 << 20
_MESSAGE_OVERHEAD_BYTES = 64


def weight_bytes(message: Hello | Send | Close) -> int:
    """What a message counts for while it waits in a server's memory."""
    return len(message.batch) + _MESSAGE_OVERHEAD_BYTES if isinstance(message, Send) else 0


def window_bytes(answered_bytes: int, share_bytes: int) -> int:
    """`share_bytes` is the step's budget over the number of senders that had something for it."""
    return max(BASE_BYTES, min(2 * answered_bytes, 2 * share_bytes, MOST_BYTES))
