"""What the servers' wall clocks say, and how far they are believed. No I/O.

A date that is taken too far ahead starts or ends experiments. Fleet time that lags only delays them.
"""

from statistics import median_low
from typing import NamedTuple

from switchback.api.status import JUMP_US, Jump
from switchback.clock import SECOND_US
from switchback.schedule.experiment import DEFAULT_LEASE_US

AGREE_US = 250_000
HEARD_LASTS_US = 2_500_000
FURTHEST_US = 24 * 3600 * SECOND_US
FURTHEST_ALONE_US = DEFAULT_LEASE_US
"""How far ahead a majority's wall clocks, or a lone one, are believed about an outage that nobody counted."""
LONGEST_HOLD_US = 20 * SECOND_US
_HOLD_DIVISOR = 20


class Walls(NamedTuple):
    """The wall clocks at one moment."""

    time_us: int
    """The median."""
    clocks: int
    spread_us: int | None
    """Of the closest majority. None without a majority."""
    steady_us: int
    """Since the median last stepped."""
    step_us: int = 0
    """By how much."""

    def are_too_far(self, jump: Jump) -> bool:
        return jump.by_us > (FURTHEST_ALONE_US if self.clocks == 1 else FURTHEST_US)

    def have_held(self, jump: Jump) -> bool:
        """The further they would take fleet time, the longer they must have run without a step."""
        return self.steady_us >= min(jump.by_us // _HOLD_DIVISOR, LONGEST_HOLD_US)


class WallClocks:
    def __init__(self) -> None:
        self._peers: dict[str, tuple[int, int]] = {}
        """When each was read, and how far it was ahead of the monotonic clock."""
        self._offset_us = self._stepped_us = self._step_us = 0
        """Of the median, when that last changed by a step, and by how much."""

    def hear(self, name: str, theirs_us: int, sent_us: int, now_us: int, wall_us: int) -> None:
        """It is taken to agree with ours if the round trip allows, so a slow one shifts nothing."""
        self._peers[name] = now_us, max(theirs_us - now_us, min(wall_us - now_us, theirs_us - sent_us))

    def of_peers(self, now_us: int) -> dict[str, int]:
        return {
            name: now_us + us for name, (at_us, us) in self._peers.items() if now_us - at_us < HEARD_LASTS_US
        }

    def read(self, majority: int, now_us: int, wall_us: int) -> Walls:
        times_us = sorted([wall_us, *self.of_peers(now_us).values()])
        spreads_us = (last - first for first, last in zip(times_us, times_us[majority - 1 :], strict=False))
        time_us = median_low(times_us)
        if abs(step_us := time_us - now_us - self._offset_us) > JUMP_US:
            self._stepped_us, self._step_us = now_us, step_us
        self._offset_us = time_us - now_us
        spread_us = min(spreads_us, default=None)
        return Walls(time_us, len(times_us), spread_us, now_us - self._stepped_us, self._step_us)
