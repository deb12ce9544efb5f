"""The relay's clock counts the machine's sleep, and a client's may not, or may be in a time namespace."""

import time

from switchback.node.relayed.protocol import Hello, own_timens_offsets, timens_offset_ns

LEAST_SLEEP_NS = 10_000_000


def _measure_sleep_ns() -> int:
    """Each reading is too low by the time between its two calls."""
    return max(time.clock_gettime_ns(time.CLOCK_BOOTTIME) - time.monotonic_ns() for _ in range(3))


class MachineClock:
    def __init__(self) -> None:
        self.slept_ns = _measure_sleep_ns()
        self._offsets = own_timens_offsets()

    def review(self) -> int:
        """Returns `slept_ns`, which changes only when the machine has slept."""
        if (slept_ns := _measure_sleep_ns()) > self.slept_ns + LEAST_SLEEP_NS:
            self.slept_ns = slept_ns
        return self.slept_ns

    def lead_ns(self, hello: Hello) -> int:
        """The relay's clock less that client's, in whole microseconds."""
        lead_ns = timens_offset_ns(self._offsets, hello.clock) - timens_offset_ns(
            hello.timens_offsets, hello.clock
        )
        return (lead_ns + (self.slept_ns if hello.clock == "monotonic" else 0)) // 1000 * 1000
