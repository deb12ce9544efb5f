"""When a store first showed each process's samples. No I/O, and no clock.

A store may show one series of a scrape up to `wait_us` after another, and a new series last of all. A backlog
passes that much of the samples' own time at once, so the wait is also kept by the clock:

1. The watermark passes no sample until the store has shown it for `wait_us`. So a series that comes
   meanwhile is counted, or named in its own block.
2. A sample that was first shown over `wait_us` after its time is of a backlog. It is not read until then
   either, so that the rest of its scrape is read with it.
"""

from typing import NamedTuple

from switchback.agent.series.points import Series
from switchback.node.stamper import FOREVER_US
from switchback.spans import Span


class _Arrival(NamedTuple):
    target: Series
    first_us: int
    """None of its samples is earlier."""
    ripe_us: int
    is_backlog: bool


class Arrivals:
    def __init__(self, from_us: int, wait_us: int) -> None:
        """No sample before `from_us` counts."""
        self._from_us, self._wait_us = from_us, wait_us
        self._newest_us: dict[Series, int] = {}
        self._unripe: list[_Arrival] = []

    def see(self, times_us: dict[Series, set[int]], asked: Span, skips_from_us: int = FOREVER_US) -> None:
        """By target, in an answer that took the time `asked`. It left out what follows `skips_from_us`."""
        self._unripe = [each for each in self._unripe if each.ripe_us > asked[0]]
        for target, its_us in times_us.items():
            newest_us = self._newest_us.get(target, self._from_us)
            if new_us := [each for each in its_us if each > newest_us]:
                first_us = min(*new_us, max(skips_from_us, newest_us + 1))
                is_backlog = first_us < asked[0] - self._wait_us
                self._unripe.append(_Arrival(target, first_us, asked[1] + self._wait_us, is_backlog))
                self._newest_us[target] = max(new_us)

    @property
    def whole_until_us(self) -> int:
        return min((each.first_us - 1 for each in self._unripe), default=FOREVER_US)

    @property
    def backlogs(self) -> dict[Series, int]:
        """By target, the time from which its samples must wait."""
        return {each.target: each.first_us for each in reversed(self._unripe) if each.is_backlog}

    def forget(self, before_us: int) -> None:
        self._from_us = max(self._from_us, before_us)
        self._newest_us = {target: at_us for target, at_us in self._newest_us.items() if at_us > before_us}
