"""How much each sender may have in flight.

Every connection has a small allowance. One that uses it gets twice what it last sent, up to an equal share
of a fixed pool. So a node with a backlog speeds up within a few commits, and a server's memory is bounded
however many nodes have one.
"""

BASE_BYTES = 32 << 10
MOST_BYTES = 4 << 20
POOL_BYTES = 64 << 20


class Credit:
    def __init__(self) -> None:
        self._hungry: set[object] = set()

    def grant(self, sender: object, answered_bytes: int) -> int:
        if 2 * answered_bytes <= BASE_BYTES:
            self.release(sender)
            return BASE_BYTES
        self._hungry.add(sender)
        return max(BASE_BYTES, min(2 * answered_bytes, MOST_BYTES, POOL_BYTES // len(self._hungry)))

    def release(self, sender: object) -> None:
        self._hungry.discard(sender)
