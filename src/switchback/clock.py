"""Fleet time as an interval.

A process never trusts its wall clock. It keeps bounds on the offset between fleet time and its own
monotonic clock. A round trip gives such bounds: the answer was made after the question left, and before
the answer arrived. Bounds widen with age, by the most that two clocks can drift apart. All true bounds
hold at once, so new ones are intersected with the old.
"""

import time
from functools import cache
from pathlib import Path
from typing import NamedTuple, Protocol

SECOND_US = 1_000_000
DRIFT_PPM = 500
"""The most that a monotonic clock may run fast or slow against fleet time."""
SLEW_PPM = 100_000
"""The same, while a time daemon is correcting it. chrony's limit is 83,333, and the kernel's is this."""

MONOTONIC_CLOCK_ID = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)
"""Counts suspension, so a frozen machine wakes up knowing that its grant has aged."""


@cache
def boot_id() -> str:
    """Monotonic times mean nothing in another boot. Empty where the system does not say."""
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    except OSError:
        return ""


class Clock(Protocol):
    def monotonic_us(self) -> int: ...

    def wall_us(self) -> int: ...


class ServerClock(Clock, Protocol):
    def boot(self) -> str:
        """Changes whenever the monotonic clock starts again. Empty if that cannot be known."""


class SystemClock:
    def monotonic_us(self) -> int:
        return time.clock_gettime_ns(MONOTONIC_CLOCK_ID) // 1000

    def wall_us(self) -> int:
        return time.time_ns() // 1000

    def boot(self) -> str:
        return boot_id()


class Interval(NamedTuple):
    low_us: int
    high_us: int

    @property
    def middle_us(self) -> int:
        return (self.low_us + self.high_us) // 2


def drift_us(elapsed_us: int, ppm: int = DRIFT_PPM) -> int:
    return abs(elapsed_us) * ppm // 1_000_000 + 1


class TimeBounds(NamedTuple):
    """Fleet time lay within `then` when the monotonic clock read `monotonic_us`."""

    monotonic_us: int
    then: Interval
    drift_ppm: int = DRIFT_PPM

    @property
    def steady(self) -> bool:
        return self.drift_ppm == DRIFT_PPM

    @property
    def offset_us(self) -> int:
        """The best guess at fleet time minus the monotonic clock."""
        return self.then.middle_us - self.monotonic_us

    def at(self, monotonic_us: int) -> Interval:
        elapsed_us = monotonic_us - self.monotonic_us
        slack_us = drift_us(elapsed_us, self.drift_ppm)
        return Interval(self.then.low_us + elapsed_us - slack_us, self.then.high_us + elapsed_us + slack_us)


def observe(time_bounds: TimeBounds | None, sent_us: int, answer: Interval, received_us: int) -> TimeBounds:
    """Add one round trip, timed on the monotonic clock. If it contradicts `time_bounds`, fleet time has
    stepped."""
    trip_us = received_us - sent_us
    new = Interval(answer.low_us, answer.high_us + trip_us + drift_us(trip_us))
    if time_bounds is not None:
        old = time_bounds.at(received_us)
        both = Interval(max(old.low_us, new.low_us), min(old.high_us, new.high_us))
        if both.low_us <= both.high_us:
            return TimeBounds(received_us, both)
    return TimeBounds(received_us, new)
