"""How far an exporter's clock may be from fleet time. No I/O, and no clock."""

import statistics
from collections import deque

_REMEMBERED = 16
_AT_ONCE_US = 10_000


def latest_us(times_us: list[int], wall_us: int) -> int:
    """Of an export's times, or 0. One that is ahead of both the agent's clock and most others is wrong."""
    if not times_us:
        return 0
    limit_us = max(wall_us, statistics.median_low(times_us)) + _AT_ONCE_US
    return max(each for each in times_us if each <= limit_us)


class Skew:
    def __init__(self) -> None:
        self._delays_us: deque[int] = deque(maxlen=_REMEMBERED)

    def shifts_us(self, delay_us: int, agents_us: int) -> tuple[int, int]:
        """The least and the most that turns the times of a request into fleet time.

        `delay_us` is from its own latest time to its arrival, and `agents_us` shifts the agent's wall clock.
        The two clocks may agree, and the rest be delay. Or it may all be the clock's, which can have been set
        back since any earlier request.
        """
        self._delays_us.append(delay_us)
        return min(agents_us, *self._delays_us), delay_us
