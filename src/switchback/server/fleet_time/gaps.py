"""Noticing that the monotonic clock may have leapt, before any time is read from it.

A process looks at its clock about once a second. A long gap between two looks is a pause or a leap, and it
cannot tell which. A shorter gap is a leap if the wall clock saw less of it.
"""

from typing import NamedTuple

from switchback.api.status import JUMP_US
from switchback.clock import SECOND_US, Clock, Interval, TimeBounds

LONGEST_GAP_US = 15 * SECOND_US
"""By then nodes and servers have given the process up, so it loses nothing by asking for the time again."""
_LOOK_EVERY_US = JUMP_US // 4


class Gap(NamedTuple):
    from_us: int
    """On the monotonic clock."""
    by_wall_us: int | None
    """How long it lasted, if the wall clock shows that the monotonic one has leapt."""


class GapWatch:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._looked_us, self._wall_us = self._read_both()
        self.trusts_from_us = -(1 << 62)
        """An earlier reading of the monotonic clock may be from before the last gap."""
        self._missed_us = self._missed_at_us = 0

    def look(self, now_us: int) -> Gap | None:
        """Given the monotonic clock's reading."""
        if now_us - self._looked_us < _LOOK_EVERY_US:
            return None
        from_us, wall_from_us = self._looked_us, self._wall_us
        self._looked_us, self._wall_us = self._read_both()
        lasted_us, by_wall_us = self._looked_us - from_us, self._wall_us - wall_from_us
        if by_wall_us > lasted_us + JUMP_US:
            self._missed_us, self._missed_at_us = by_wall_us - lasted_us, self._looked_us
        if 0 <= by_wall_us < lasted_us - JUMP_US:
            self.trusts_from_us = from_us + max(by_wall_us, lasted_us - by_wall_us)
            return Gap(from_us, by_wall_us)
        if lasted_us > LONGEST_GAP_US:
            self.trusts_from_us = from_us + LONGEST_GAP_US
            return Gap(from_us, None)
        return None

    def may_have_missed_us(self) -> int:
        """How far the wall clock has just gained: by a step, or in a pause that the other did not count."""
        now_us, wall_us = self._read_both()
        gained_us = wall_us - self._wall_us - (now_us - self._looked_us)
        return gained_us if gained_us > JUMP_US else self._missed_us * (now_us - self._missed_at_us < JUMP_US)

    def time_by(self, time_bounds: TimeBounds | None) -> Interval | None:
        """None if there has been a gap since the fix."""
        self.look(now_us := self._clock.monotonic_us())
        return (
            time_bounds.at(now_us)
            if time_bounds and time_bounds.monotonic_us >= self.trusts_from_us
            else None
        )

    def _read_both(self) -> tuple[int, int]:
        """A pause between the two readings would look like a leap."""
        while True:
            now_us, wall_us = self._clock.monotonic_us(), self._clock.wall_us()
            if self._clock.monotonic_us() - now_us < _LOOK_EVERY_US:
                return now_us, wall_us
