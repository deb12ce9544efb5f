"""A clock to judge the nodes by, which shares nothing with fleet time and trusts no stepped wall clock.

The observer answers each datagram with its time, which it keeps on its monotonic clock. That instant lies
between the question and the answer, so each round trip bounds a machine's offset, whatever the network did.
The answer is only a time, and no larger than the question.
"""

import bisect
import contextlib
import itertools
import socket
import struct
import threading
import time
from collections.abc import Sequence

from switchback.clock import Interval, SystemClock, TimeBounds, observe

NEAREST = 8
"""The round trips on each side of an instant that are used to date it."""
_PACKET = struct.Struct("<qq")
"""The asker's monotonic clock, and the answer."""
_CLOCK = SystemClock()


def serve(address: tuple[str, int]) -> None:
    """In the background, until the process ends."""
    family, *_, place = socket.getaddrinfo(*address, type=socket.SOCK_DGRAM)[0]
    listener = socket.socket(family, socket.SOCK_DGRAM)
    listener.bind(place)
    offset_us = _CLOCK.wall_us() - _CLOCK.monotonic_us()

    def answer() -> None:
        while True:
            with contextlib.suppress(OSError, struct.error):
                packet, asker = listener.recvfrom(64)
                sent_us, _ = _PACKET.unpack(packet)
                listener.sendto(_PACKET.pack(sent_us, _CLOCK.monotonic_us() + offset_us), asker)

    threading.Thread(target=answer, daemon=True).start()


class Probe:
    """Asks some clocks in turn, in the background, for as long as it is entered."""

    def __init__(self, addresses: Sequence[tuple[str, int]], every_s: float) -> None:
        self.fixes: list[TimeBounds] = []
        """One for each answer, in order."""
        found = [socket.getaddrinfo(*address, type=socket.SOCK_DGRAM)[0] for address in addresses]
        self._places = [place for *_, place in found]
        self._socket = socket.socket(found[0][0], socket.SOCK_DGRAM)
        self._every_s = every_s
        self._ended = threading.Event()
        self._thread = threading.Thread(target=self._ask, daemon=True)

    def __enter__(self) -> "Probe":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._ended.set()
        self._thread.join()
        self._socket.close()

    def _ask(self) -> None:
        for place in itertools.cycle(self._places):
            if self._ended.is_set():
                return
            next_s = time.monotonic() + self._every_s
            with contextlib.suppress(OSError):
                self._socket.sendto(_PACKET.pack(_CLOCK.monotonic_us(), 0), place)
            while (left_s := next_s - time.monotonic()) > 0:
                self._socket.settimeout(left_s)
                with contextlib.suppress(OSError, struct.error):
                    sent_us, at_us = _PACKET.unpack(self._socket.recv(64))
                    self.fixes.append(observe(None, sent_us, Interval(at_us, at_us), _CLOCK.monotonic_us()))


def dated(fixes: Sequence[TimeBounds], monotonic_us: int) -> Interval:
    """Bounds on the reference clock's time at that instant. `fixes` must not be empty."""
    middle = bisect.bisect(fixes, monotonic_us, key=lambda time_bounds: time_bounds.monotonic_us)
    near = [
        time_bounds.at(monotonic_us) for time_bounds in fixes[max(0, middle - NEAREST) : middle + NEAREST]
    ]
    # Clocks that broke the bound on drift leave the two crossed, and that gap is then the error.
    return Interval(*sorted((max(each.low_us for each in near), min(each.high_us for each in near))))
