"""Servers that may be on treatment, and that the target's address has stopped leading to. No I/O.

An address that follows a primary can move, and move back. The first server's pending restore says nothing
about the second, where the operator may by then have shipped the treatment. So it is kept apart from the
agent's own, and joins that only in the ledger.
"""

import msgspec

from switchback.agent.targets.pending import PendingRestore
from switchback.wire.vouch import MAX_PENDING_BYTES

EXPLAINED = (
    "Its address has moved to another server, and the one before may be on treatment. The agent restores "
    "that if the address leads to it again. If it is gone or on control, stop the agent, `--retire` its "
    "name, and start it again."
)
UNWATCHED = (
    "Its address has moved to another server, and the one before may be serving clients, on either arm, "
    "where the agent cannot see it. So its cluster is excluded until the address leads there again. If that "
    "server is gone, stop the agent, `--retire` its name, and start it again."
)


class LeftBehind(msgspec.Struct):
    left_behind: dict[str, PendingRestore] = {}
    """By instance."""
    unwatched: list[str] = []
    """Those of them that may be serving clients."""

    @staticmethod
    def of(stored: bytes) -> "LeftBehind":
        return msgspec.json.decode(stored or b"{}", type=LeftBehind)

    def __bool__(self) -> bool:
        return bool(self.left_behind)

    def add(self, instance: object, pending: PendingRestore, is_unwatched: bool = False) -> None:
        self.left_behind[str(instance)] = pending
        if is_unwatched:
            self.unwatched = sorted({*self.unwatched, str(instance)})

    def inherit(self, stored: bytes) -> None:
        earlier = LeftBehind.of(stored)
        for instance, pending in earlier.left_behind.items():
            self.add(instance, pending, instance in earlier.unwatched)

    def take(self, instance: object) -> PendingRestore:
        self.unwatched = [each for each in self.unwatched if each != str(instance)]
        return self.left_behind.pop(str(instance), PendingRestore())

    def stored_with(self, pending: PendingRestore) -> bytes:
        """`halt` sees their settings there. No value of ours is listed, so no agent sets them."""
        if not self:
            return pending.encode()
        for each in self.left_behind.values():
            pending = pending.merged(PendingRestore(served=each.served).adding(each.control, ()))
        whole = msgspec.json.encode(msgspec.structs.asdict(pending) | msgspec.structs.asdict(self))
        return whole if len(whole) <= MAX_PENDING_BYTES else pending.encode()
