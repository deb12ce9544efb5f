"""The time by which a scenario is played and judged.

It follows the monotonic clock, as fleet time does. The wall clock jumps when a paused machine wakes.
"""

from switchback.clock import SystemClock

_CLOCK = SystemClock()
OFFSET_US = _CLOCK.wall_us() - _CLOCK.monotonic_us()


def steady_us() -> int:
    return _CLOCK.monotonic_us() + OFFSET_US
