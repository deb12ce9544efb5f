"""The nodes of a shard that has moved. Each is sent on when it next speaks.

Nodes speak at their own phases, so their handshakes with the new owner spread over an interval, and no batch
waits longer for that. Until then they stay connected, so a halt still reaches them.
"""

from collections.abc import Callable

from switchback.server.ingest.connection import Connection
from switchback.wire.messages import Halted, Hello, NodeMessage, Redirect, Refuse


class _Leaver:
    def __init__(self, connection: Connection, directions: Callable[[Hello], Redirect | Refuse]) -> None:
        self._connection = connection
        self._directions = directions

    def forward(self, message: NodeMessage | None = None) -> None:
        self._connection.finish(self._directions(self._connection.hello))


class Handover:
    def __init__(self, directions: Callable[[Hello], Redirect | Refuse]) -> None:
        self._directions = directions
        self._leavers: dict[Connection, _Leaver] = {}

    def take(self, connection: Connection) -> None:
        """One that is waiting for an answer goes now."""
        leaver = _Leaver(connection, self._directions)
        if connection.sender.inbox or connection.sender.in_commit or not connection.sender.welcomed:
            return leaver.forward()
        connection.leave_host()
        connection.divert(leaver)
        self._leavers[connection] = leaver

    def sweep(self) -> None:
        self._leavers = {connection: each for connection, each in self._leavers.items() if connection.open}

    def send_all_on(self, halted: Callable[[Hello], tuple[str, ...]]) -> None:
        """Their grants are out of date, and only the new owner can give them others."""
        for connection, leaver in self._leavers.items():
            if connection.open:
                if connection.hello.hears_halts and (names := halted(connection.hello)):
                    connection.send(Halted(names))
                leaver.forward()
        self._leavers = {}
