"""Counts that a forked process has from its parent. No I/O, and no clock.

A child goes on from its parent's counts, with their starts. So only the first process to give a series with a
start is counted from 0. Another is too if the eldest of them shows that there was nothing to inherit, and all
that have counted anything began together, so that none is another's parent.
"""

import math
from collections import OrderedDict
from dataclasses import dataclass
from typing import NamedTuple

from switchback.agent.series.points import MAX_SERIES, Point, Series, identity_of, is_coarse, language_of
from switchback.clock import SECOND_US

INHERITED = "began in another process, as before a fork, so its first value is not counted"
_FORKING = "python", "ruby"
_TOGETHER_US = 2 * SECOND_US
"""A server takes about so long to fork its workers."""


@dataclass(slots=True)
class Family:
    """The processes that have one series with one start. Each is known by the time of its first point."""

    first_us: int
    """Of the first to arrive."""
    eldest_us: int
    zero_until_us: float = 0
    """The eldest had counted nothing by then."""
    counting_us: tuple[float, float] = math.inf, 0
    """The first and the last of those that have counted anything."""


class Member(NamedTuple):
    family: Family
    since_us: int

    def see(self, point: Point) -> None:
        """A delta has all that a child can have inherited, since a later child's has a later start."""
        if point:
            first_us, last_us = self.family.counting_us
            self.family.counting_us = min(first_us, self.since_us), max(last_us, self.since_us)
        elif self.since_us == self.family.eldest_us:
            self.family.zero_until_us = math.inf if point.delta else point.end_us

    def heir(self) -> "Heir | None":
        return None if self.since_us == self.family.first_us else Heir(self)


@dataclass
class Heir:
    """Its first value may have a part of another's."""

    member: Member
    readings_left: int = 2
    """In so many of its own, its parent has exported again."""
    is_own: bool | None = None
    """None until that is known."""

    def weigh(self, final: bool) -> None:
        family, since_us = self.member
        if any(abs(each - since_us) > _TOGETHER_US for each in family.counting_us):
            self.is_own = False
        elif family.zero_until_us >= since_us:
            self.is_own = True
        elif final or not self.readings_left:
            self.is_own = False
        self.readings_left -= 1


class Forks:
    """For all of an agent's exporters, since an SDK may give a child a name of its own."""

    def __init__(self) -> None:
        self._families: OrderedDict[int, Family] = OrderedDict()

    def join(self, series: Series, point: Point) -> Member | None:
        """For a delta, or the first point of a cumulative series. None if its start proves no kinship."""
        language = language_of(series.shared)
        if not point.start_us or not (
            language in _FORKING or (language == "" and not is_coarse(point.start_us))
        ):
            return None
        key = hash((identity_of(series), point.start_us))
        family = self._families.setdefault(key, Family(point.end_us, point.end_us))
        if point.end_us < family.eldest_us:
            family.eldest_us, family.zero_until_us = point.end_us, 0
        if len(self._families) > 2 * MAX_SERIES:
            self._families.popitem(last=False)
        (member := Member(family, point.end_us)).see(point)
        return member
