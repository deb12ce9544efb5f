"""Whether a target that left its list without a last answer was scaled in, or died. No I/O, and no clock.

One that dies is replaced, and one that is scaled in is not. A replacement may be listed just before or after.
Across a flip it must come sooner, since there the other arm may only need more replicas.
"""

from collections import deque
from typing import NamedTuple

from switchback.clock import SECOND_US

REPLACED_WITHIN_US = 60 * SECOND_US


class _Change(NamedTuple):
    seen_us: int
    from_us: int
    blocks: list[int]
    across_us: int

    def may_pair(self, now_us: int, blocks: list[int]) -> bool:
        return now_us - self.seen_us <= (REPLACED_WITHIN_US if blocks == self.blocks else self.across_us)


class Turnover:
    def __init__(self) -> None:
        self._unpaired: deque[_Change] = deque()
        """Arrivals, or else departures."""
        self._are_arrivals = False

    def pair(
        self,
        now_us: int,
        blocks: list[int],
        *,
        arrives: bool,
        since: tuple[int, list[int]] | None = None,
        block_us: int = 0,
    ) -> int | None:
        """Return the time of a recent change the other way. Each is returned once.

        `since` is when it was last listed, and in which blocks. The shortest block lasts `block_us`.
        """
        while self._unpaired and not self._unpaired[0].may_pair(now_us, blocks):
            self._unpaired.popleft()
        if self._unpaired and arrives != self._are_arrivals:
            return self._unpaired.pop().from_us
        self._are_arrivals, across_us = arrives, min(block_us // 10, REPLACED_WITHIN_US)
        self._unpaired.append(_Change(now_us, *since or (now_us, blocks), across_us))
        return None

    def awaited_from_us(self, now_us: int, blocks: list[int]) -> list[int]:
        """The departures in earlier blocks that an arrival would still make deaths."""
        departures = () if self._are_arrivals else self._unpaired
        return [
            each.from_us for each in departures if each.blocks != blocks and each.may_pair(now_us, blocks)
        ]
