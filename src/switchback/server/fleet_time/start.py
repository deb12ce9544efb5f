"""Where fleet time begins when no server has it, and no monotonic clock has carried it. No I/O.

The nodes that ran through the outage say how long it took. Only without them are the wall clocks believed.
Either way it begins no earlier than the servers left off.
"""

from statistics import median_high

from switchback.api.status import JUMP_US, Jump
from switchback.clock import Interval
from switchback.server.fleet_time.calls import ASK_EVERY_US
from switchback.server.fleet_time.walls import AGREE_US, FURTHEST_US, Walls
from switchback.server.placement.briefing import MOST_WITNESSES
from switchback.timing import NEWBORN_WAIT_US

_ENOUGH_WITNESSES = 3
_REBOOT_ERROR_US = 25_000
"""How far a good wall clock, or a node's word, may be from the time that was kept before a reboot."""


class Start:
    def __init__(self) -> None:
        self.witnesses: dict[str, Interval] = {}
        """By stream: how far its node puts fleet time ahead of the monotonic clock."""
        self._waits_from_us: int | None = None

    def witness(self, stream: str, offset_us: int, delay_us: int) -> None:
        """Its word was on its way for at most `delay_us`, which can only make the time seem earlier."""
        if stream in self.witnesses or len(self.witnesses) < MOST_WITNESSES:
            known = self.witnesses.get(stream, new := Interval(offset_us, offset_us + delay_us))
            low_us = max(known.low_us, new.low_us)
            self.witnesses[stream] = Interval(low_us, max(low_us, min(known.high_us, new.high_us)))

    def choose(self, reached_us: int, walls: Walls, ends_us: int, now_us: int) -> Interval | None:
        """None to wait. `reached_us` is where the servers left off. The last experiment `ends_us`."""
        waited_us, jump = self.waited_us(now_us), Jump(reached_us, walls.time_us - reached_us)
        too_long = walls.are_too_far(jump)
        if too_long or reached_us < ends_us:
            if times_us := self._witnessed_us(reached_us, walls.time_us, now_us):
                return self._by_nodes(times_us, walls.time_us, waited_us, now_us)
            if waited_us < NEWBORN_WAIT_US:
                return None
        if jump.by_us <= JUMP_US:
            return _about(max(walls.time_us, reached_us))
        if (too_long or walls.clocks == 1) and not walls.have_held(jump):
            return None
        return _about(reached_us + waited_us if too_long else walls.time_us)

    def borne_out(self, expected_us: int, now_us: int) -> Interval | None:
        """That time, if a node has it too."""
        times_us = [now_us + each.low_us for each in self.witnesses.values()]
        times_us = [time_us for time_us in times_us if abs(time_us - expected_us) <= AGREE_US]
        return _about(median_high(times_us), expected_us) if times_us else None

    def waited_us(self, now_us: int) -> int:
        """For nodes to call, since this was first asked."""
        if self._waits_from_us is None:
            self._waits_from_us = now_us
        return now_us - self._waits_from_us

    def _witnessed_us(self, reached_us: int, wall_us: int, now_us: int) -> list[int]:
        """The nodes' times that could be right. If some agree with the wall clocks, only those."""
        latest_us = max(wall_us + JUMP_US, reached_us + FURTHEST_US)
        times_us = [now_us + each.low_us for each in self.witnesses.values()]
        times_us = [time_us for time_us in times_us if reached_us <= time_us <= latest_us]
        for within_us in _REBOOT_ERROR_US, JUMP_US:
            if agreeing_us := [time_us for time_us in times_us if abs(time_us - wall_us) <= within_us]:
                return agreeing_us
        return times_us

    def _by_nodes(self, times_us: list[int], wall_us: int, waited_us: int, now_us: int) -> Interval | None:
        time_us = median_high(times_us)
        if abs(time_us - wall_us) <= _REBOOT_ERROR_US:
            return _about(time_us)
        highs_us = (now_us + each.high_us for each in self.witnesses.values())
        latest_us = min(us for us in highs_us if us >= time_us) + _REBOOT_ERROR_US
        if time_us < wall_us <= min(latest_us, time_us + JUMP_US):
            return _about(time_us, wall_us)  # Their word may have been that long on its way.
        if len(times_us) >= _ENOUGH_WITNESSES:  # A slow network makes all of them seem behind.
            return _about(time_us, wall_us) if 0 < wall_us - time_us <= AGREE_US else _about(time_us)
        if waited_us < ASK_EVERY_US:
            return None
        # So few nodes may be as wrong as the wall clocks. If it is by little, allow for either.
        return _about(time_us, wall_us) if abs(time_us - wall_us) <= AGREE_US else _about(time_us)


def first_time(wall_us: int, replaces_install: bool) -> Interval:
    """Where no server has left off."""
    return _about(wall_us) if replaces_install else Interval(wall_us, wall_us)


def _about(*times_us: int) -> Interval:
    """Nodes may still have the old time."""
    return Interval(min(times_us) - _REBOOT_ERROR_US, max(times_us) + _REBOOT_ERROR_US)
