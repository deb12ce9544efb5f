"""For how long a node's bytes have waited to be read, by the date that the kernel gave them.

A Pong must say for how long its Ping was held. Or else the wait would widen the node's clock, and the node
would ask again, just when its door has no time.
"""

import socket
import struct
from typing import NamedTuple, Protocol

from switchback.clock import Clock

_SO_TIMESTAMP = 29
_TIMEVAL = struct.Struct("ll")
_ANCILLARY_BYTES = socket.CMSG_SPACE(_TIMEVAL.size)


class Reader(Protocol):
    def read(self, waited_us: int | None = 0) -> None:
        """Given for how long the first byte has been waiting at least, or None if that cannot be known."""


class Moment(NamedTuple):
    wall_us: int
    ahead_us: int
    """Of the steady clock."""

    @staticmethod
    def of(clock: Clock) -> "Moment":
        wall_us = clock.wall_us()
        return Moment(wall_us, wall_us - clock.monotonic_us())


def ask_for_dates(plain: socket.socket) -> None:
    """Only Linux gives them."""
    plain.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)


def waited_us(plain: socket.socket, since: Moment, clock: Clock) -> int | None:
    """Given when all that had come was last read. The kernel goes by the wall clock, so what that has gained
    since then is taken off."""
    try:
        ((_, _, date),) = plain.recvmsg(1, _ANCILLARY_BYTES, socket.MSG_PEEK)[1]
    except (OSError, ValueError):
        return None
    seconds, microseconds = _TIMEVAL.unpack(date)
    came_us: int = seconds * 1_000_000 + microseconds
    (from_us, was_ahead_us), now_us = since, clock.wall_us()
    if 2 * from_us - now_us <= came_us <= now_us:  # It may have just missed that reading.
        gained_us = now_us - clock.monotonic_us() - was_ahead_us
        return max(0, now_us - max(came_us, from_us) - max(0, gained_us))
    return None
