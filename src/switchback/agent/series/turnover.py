"""Whether a target that left its list without a last answer was scaled in, or died. No I/O, and no clock.

One that dies is replaced, and one that is scaled in is not. A replacement may be listed just before or after.
"""

from collections import deque

from switchback.clock import SECOND_US

REPLACED_WITHIN_US = 60 * SECOND_US


class Turnover:
    def __init__(self) -> None:
        self._unpaired: deque[int] = deque()
        """The times of arrivals, or else of departures."""
        self._are_arrivals = False
        self._blocks: list[int] = []

    def pair(self, now_us: int, blocks: list[int], *, arrives: bool) -> int | None:
        """Return the time of a recent change the other way, in the same blocks. Each is returned once."""
        if blocks != self._blocks:
            self._unpaired.clear()
        while self._unpaired and now_us - self._unpaired[0] > REPLACED_WITHIN_US:
            self._unpaired.popleft()
        if self._unpaired and arrives != self._are_arrivals:
            return self._unpaired.pop()
        self._blocks, self._are_arrivals = blocks, arrives
        self._unpaired.append(now_us)
        return None
