"""Reading the nodes that are in no hurry together, just before their batches are needed.

A process that wakes for one message finds its caches cold, and spends several times as much on it as on one
of many. Only a connection whose bytes the kernel dates is left for a round: see `arrivals`.
journal/rounds.md has the measurements.
"""

import asyncio
import select
import socket
import sys
from collections.abc import Iterator
from itertools import islice

from switchback.clock import Clock
from switchback.server.door.arrivals import Moment, Reader, ask_for_dates, waited_us
from switchback.server.ticks import MANY_STREAMS

READS_PER_TURN = 32
"""Or else a door that is short of CPU would spend it all on its rounds, and none on its callers."""

_Member = tuple[socket.socket, Reader]


class Rounds:
    """While it has few connections, each is read at once. So is one that hangs up."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._loop = asyncio.get_running_loop()
        self._members: dict[int, _Member] = {}
        self._round: Iterator[_Member] | None = None
        self._is_prompt = False
        self._began = Moment.of(self._clock)
        """When the last round did."""
        if sys.platform == "linux":
            self._arrivals, self._hang_ups = select.epoll(), select.epoll()
            self._loop.add_reader(self._hang_ups.fileno(), self._read_ready, self._hang_ups)

    def __len__(self) -> int:
        return len(self._members)

    def add(self, plain: socket.socket, reader: Reader) -> bool:
        """Return whether this system can read it in rounds."""
        if sys.platform != "linux":
            return False
        ask_for_dates(plain)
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

    def read_some(self) -> bool:
        """Begin a round, or go on with it. Return whether it has more."""
        if self._round is None:
            self._round = self._walk()
        for member in islice(self._round, READS_PER_TURN):
            self._read(member)
        return self._round is not None

    def _walk(self) -> Iterator[_Member]:
        began = Moment.of(self._clock)
        for _ in range(2 if self._members else 0):  # One that has spoken twice is in a hurry, and so leaves.
            yield from self._ready_in(self._arrivals)
        self._began, self._round = began, None

    def _follow_count(self) -> None:
        if self._is_prompt != (len(self._members) < MANY_STREAMS):
            self._is_prompt = not self._is_prompt
            if self._is_prompt:
                self._loop.add_reader(self._arrivals.fileno(), self._read_ready, self._arrivals)
            else:
                self._loop.remove_reader(self._arrivals.fileno())

    def _ready_in(self, poller: "select.epoll") -> Iterator[_Member]:
        """Those that leave meanwhile are passed over."""
        ready = [(each, self._members[each]) for each, _ in poller.poll(0, len(self._members) + 1)]
        return (member for descriptor, member in ready if self._members.get(descriptor) is member)

    def _read_ready(self, poller: "select.epoll") -> None:
        for member in self._ready_in(poller):
            self._read(member)

    def _read(self, member: _Member) -> None:
        plain, reader = member
        reader.read(waited_us(plain, self._began, self._clock))
