"""The clock that a server's processes share. No time daemon can speed it up or slow it down.

A daemon that corrects the wall clock slews the usual monotonic clock with it, by up to a tenth. Fleet time
would run at that rate, and every node would take its own clock for wrong.
"""

import time

from switchback.clock import MONOTONIC_CLOCK_ID, SystemClock

_LOOK_EVERY_NS = 500_000
"""A machine takes longer than this to fall asleep and wake, even by the raw clock."""


class SteadyClock(SystemClock):
    def __init__(self) -> None:
        self._asleep_ns = self._look_ns = -(1 << 62)

    def monotonic_us(self) -> int:
        """The raw clock leaves out the time that the machine was asleep, which the other two differ by.

        A delay between reading those can only make that seem shorter.
        """
        read = time.clock_gettime_ns
        if (raw_ns := read(time.CLOCK_MONOTONIC_RAW)) >= self._look_ns:
            self._look_ns = raw_ns + _LOOK_EVERY_NS
            self._asleep_ns = max(self._asleep_ns, read(MONOTONIC_CLOCK_ID) - read(time.CLOCK_MONOTONIC))
        return (raw_ns + self._asleep_ns) // 1000

    def boot(self) -> str:
        """Readings that 0.4.0 stored are of another clock."""
        return super().boot() and f"{super().boot()} raw"
