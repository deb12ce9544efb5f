"""Whether a process whose samples have stopped has ended, or is only late. No I/O, and no clock.

It is late until the store shows otherwise, in one of two ways:

1. Its `up` is marked stale, as a scraper does when a target leaves its list.
2. Samples go on coming by its route: those of processes whose labels differ only in `instance` and `pod`.

Any other series says nothing of it, since that may come from another scraper or through another queue.
"""

from collections.abc import Hashable

from switchback.agent.series.points import Series

_OF_ONE_PROCESS = "instance", "pod"


def route_of(target: Series, replica: str) -> Hashable:
    return frozenset(pair for pair in target.labels if pair[0] not in _OF_ONE_PROCESS), replica


class Route:
    def __init__(self, wait_us: int) -> None:
        self._wait_us = wait_us
        self._newest_us = self._resumed_us = 0

    def see(self, times_us: list[int]) -> None:
        later_us = sorted(each for each in times_us if each > self._newest_us)
        for at_us in later_us:
            if at_us - self._newest_us > self._wait_us:
                self._resumed_us = at_us
            self._newest_us = at_us

    def has_gone_on_after(self, time_us: int) -> bool:
        """After a hole in the store, every process has its time to come back."""
        return max(time_us, self._resumed_us) < self._newest_us - self._wait_us
