"""Reading the nodes that cannot wait for a round: a few in each turn of the loop, in the order of coming.

An event loop reads every socket that is ready before it does anything else. When thousands are, one turn
takes seconds, in which the door passes on no answer, lets in no caller and hears of no halt. Its nodes then
ask what has become of it, and the next turn is longer still. So a turn has a limit, and the rest wait in the
kernel. journal/busy-doors.md has the measurements.
"""

import asyncio
import select
import socket
import sys
from collections.abc import Callable

from switchback.clock import Clock
from switchback.server.door.arrivals import Moment, Reader, ask_for_dates, waited_us

READS_PER_TURN = 48
"""As many as the handshakes of one turn can lead to, so that a door finishes with all whom it lets in."""
REST_S = 0.025
"""A large door that has read all lets the next gather for so long. Woken for each, it would spend several
times as much."""


class ReadQueue:
    """Only Linux has the limit, and the dates."""

    def __init__(self, clock: Clock, may_rest: Callable[[], bool]) -> None:
        self._clock = clock
        self._may_rest = may_rest
        self._loop = asyncio.get_running_loop()
        self._members: dict[int, tuple[socket.socket, Reader]] = {}
        self._emptied = Moment.of(clock)
        self._behind_from_us: int | None = None
        if sys.platform == "linux":
            self._arrivals = select.epoll()
            self._listen()

    def __len__(self) -> int:
        return len(self._members)

    @property
    def behind_us(self) -> int:
        """For how long every turn has left some unread."""
        return 0 if self._behind_from_us is None else self._clock.monotonic_us() - self._behind_from_us

    def add(self, plain: socket.socket, reader: Reader) -> None:
        """It may be there already."""
        if (descriptor := plain.fileno()) not in self._members:
            self._members[descriptor] = plain, reader
            if sys.platform == "linux":
                ask_for_dates(plain)
                self._arrivals.register(descriptor, select.EPOLLIN)
            else:
                self._loop.add_reader(descriptor, reader.read)

    def discard(self, plain: socket.socket) -> None:
        if self._members.pop(descriptor := plain.fileno(), None):
            if sys.platform == "linux":
                self._arrivals.unregister(descriptor)
            else:
                self._loop.remove_reader(descriptor)

    def _listen(self) -> None:
        self._loop.add_reader(self._arrivals.fileno(), self._take_turn)

    def _take_turn(self) -> None:
        """The kernel puts a socket that it has reported behind the others."""
        began = Moment.of(self._clock)
        ready = self._arrivals.poll(0, READS_PER_TURN)
        for descriptor, _ in ready:
            if member := self._members.get(descriptor):
                plain, reader = member
                reader.read(waited_us(plain, self._emptied, self._clock) or 0)
        if len(ready) < READS_PER_TURN or not is_readable(self._arrivals.fileno()):
            self._emptied, self._behind_from_us = began, None
            if self._may_rest():
                self._loop.remove_reader(self._arrivals.fileno())
                self._loop.call_later(REST_S, self._listen)
        elif self._behind_from_us is None:
            self._behind_from_us = self._clock.monotonic_us()


def is_readable(descriptor: int) -> bool:
    poller = select.poll()
    poller.register(descriptor, select.POLLIN)
    return bool(poller.poll(0))
