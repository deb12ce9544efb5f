"""Reading the nodes that are in no hurry together, just before their batches are needed.

A process that wakes for one message finds its caches cold, and spends several times as much on it as on one
of many. But a Pong must say for how long its Ping was held, or the wait would widen the node's clock. So only
a connection whose bytes the kernel dates is left for a round. journal/rounds.md has the measurements.
"""

import asyncio
import select
import socket
import struct
import sys
from typing import Protocol

from switchback.clock import Clock
from switchback.server.ticks import MANY_STREAMS

_SO_TIMESTAMP = 29
_TIMEVAL = struct.Struct("ll")
_ANCILLARY_BYTES = socket.CMSG_SPACE(_TIMEVAL.size)


class Reader(Protocol):
    def read(self, waited_us: int | None = 0) -> None:
        """Given for how long the first byte has been waiting at least, or None if that cannot be known."""


class Rounds:
    """While it has few connections, each is read at once. So is one that hangs up."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._loop = asyncio.get_running_loop()
        self._members: dict[int, tuple[socket.socket, Reader]] = {}
        self._is_prompt = False
        self._began = self._read_clocks()
        """When the last round did."""
        if sys.platform == "linux":
            self._arrivals, self._hang_ups = select.epoll(), select.epoll()
            self._loop.add_reader(self._hang_ups.fileno(), self._read_ready, self._hang_ups)

    def add(self, plain: socket.socket, reader: Reader) -> bool:
        """Return whether this system can read it in rounds."""
        if sys.platform != "linux":
            return False
        plain.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)
        self._arrivals.register(plain, select.EPOLLIN)
        self._hang_ups.register(plain, select.EPOLLRDHUP)
        self._members[plain.fileno()] = plain, reader
        self._follow_count()
        return True

    def remove(self, plain: socket.socket) -> None:
        self._arrivals.unregister(plain)
        self._hang_ups.unregister(plain)
        del self._members[plain.fileno()]
        self._follow_count()

    def read_all(self) -> None:
        began = self._read_clocks()
        if self._members:
            self._read_ready(self._arrivals)
            self._read_ready(self._arrivals)  # A node that has spoken twice is in a hurry, and so leaves.
        self._began = began

    def _follow_count(self) -> None:
        if self._is_prompt != (len(self._members) < MANY_STREAMS):
            self._is_prompt = not self._is_prompt
            if self._is_prompt:
                self._loop.add_reader(self._arrivals.fileno(), self._read_ready, self._arrivals)
            else:
                self._loop.remove_reader(self._arrivals.fileno())

    def _read_ready(self, poller: "select.epoll") -> None:
        for descriptor, _ in poller.poll(0, len(self._members) + 1):
            if member := self._members.get(descriptor):
                plain, reader = member
                reader.read(self._waited_us(plain))

    def _waited_us(self, plain: socket.socket) -> int | None:
        """The kernel goes by the wall clock, so what that has gained since the last round is taken off."""
        try:
            ((_, _, date),) = plain.recvmsg(1, _ANCILLARY_BYTES, socket.MSG_PEEK)[1]
        except (OSError, ValueError):
            return None
        seconds, microseconds = _TIMEVAL.unpack(date)
        came_us: int = seconds * 1_000_000 + microseconds
        (from_us, was_ahead_us), (now_us, ahead_us) = self._began, self._read_clocks()
        if 2 * from_us - now_us <= came_us <= now_us:  # It may have just missed the last round.
            return max(0, now_us - max(came_us, from_us) - max(0, ahead_us - was_ahead_us))
        return None

    def _read_clocks(self) -> tuple[int, int]:
        """The wall clock, and how far it is ahead of the steady one."""
        wall_us = self._clock.wall_us()
        return wall_us, wall_us - self._clock.monotonic_us()
