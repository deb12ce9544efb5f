"""Telling whose clock has stood still, when servers that once agreed on fleet time no longer do. No I/O.

A paused virtual machine's monotonic clock does not count the pause, so that machine cannot see it. If it
keeps fleet time, it would set the whole fleet back. So the others do not follow it back at once, and it takes
the time from them instead. A server that has just started may have its time from that very machine, so it is
no witness for it.
"""

from math import inf
from typing import NamedTuple

from switchback.clock import SECOND_US, Fix

APART_US = 50_000
"""More than a change of keeper can move fleet time."""
HOLD_US = 5 * SECOND_US
"""How long a server keeps its own time against a keeper that is behind."""
_HEARD_LASTS_US = 2_500_000


class _Heard(NamedTuple):
    fix: Fix
    wall_us: int
    is_new: bool


class TimeChecks:
    def __init__(self) -> None:
        self._heard: dict[str, _Heard] = {}
        self._holding_since_us = inf

    def hear(self, name: str, fix: Fix, wall_us: int, is_new: bool) -> None:
        self._heard[name] = _Heard(fix, wall_us, is_new)

    def forget(self, name: str) -> None:
        self._heard.pop(name, None)

    def follows(self, name: str, mine: Fix, now_us: int) -> bool:
        """Whether to take the time from that server, which has just been heard."""
        behind = {peer for peer, heard in self._fresh(now_us).items() if _behind(heard.fix, mine, now_us)}
        if name not in behind:
            if not behind:
                self._holding_since_us = inf
            return True
        self._holding_since_us = min(self._holding_since_us, now_us)
        witnesses = sum(peer == name or not self._heard[peer].is_new for peer in behind)
        return 2 * witnesses > len(self._fresh(now_us)) + 1 or now_us - self._holding_since_us >= HOLD_US

    def shows_lost_time(self, name: str, mine: Fix, now_us: int) -> bool:
        """Whether that server, which has just been heard, is ahead, and its wall clock bears it out."""
        return _ahead(self._heard[name].fix, mine, now_us) and _wall_agrees(self._heard[name], mine)

    def is_any_ahead(self, mine: Fix, now_us: int) -> bool:
        return any(_ahead(heard.fix, mine, now_us) for heard in self._fresh(now_us).values())

    def lost_time(self, mine: Fix, servers: int, now_us: int) -> Fix | None:
        """The others' time, if they show that the keeper's clock has stood still.

        That takes a majority, or else all that answer and their wall clocks too.
        """
        fresh = self._fresh(now_us).values()
        ahead = [heard for heard in fresh if _ahead(heard.fix, mine, now_us)]
        unopposed = all(heard in ahead or heard.is_new for heard in fresh)
        borne_out = unopposed and all(_wall_agrees(heard, mine) for heard in ahead)
        if ahead and (len(ahead) > servers // 2 or borne_out):
            return min((heard.fix for heard in ahead), key=lambda fix: fix.offset_us)
        return None

    def _fresh(self, now_us: int) -> dict[str, _Heard]:
        heard = self._heard.items()
        return {name: each for name, each in heard if now_us - each.fix.monotonic_us < _HEARD_LASTS_US}


def _ahead(one: Fix, other: Fix, now_us: int) -> bool:
    return one.at(now_us).low_us - other.at(now_us).high_us > APART_US


def _behind(heard: Fix, mine: Fix, now_us: int) -> bool:
    """A call that waited out the pause has a long round trip, which hides most of the gap."""
    theirs, low_us = heard.at(now_us), mine.at(now_us).low_us
    return theirs.high_us < low_us and low_us - theirs.low_us > APART_US


def _wall_agrees(heard: _Heard, mine: Fix) -> bool:
    """Whether its wall clock is nearer to its fleet time than to ours."""
    ours_us = mine.at(heard.fix.monotonic_us).middle_us
    return abs(heard.wall_us - heard.fix.then.middle_us) < abs(heard.wall_us - ours_us)
