"""What a source is known to have counted between two readings, and what it may have."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from switchback.agent.series.forks import Heir
from switchback.agent.series.points import Point, Series

LATE = "has a series that was first seen with a count of unknown age. It counts from then on"
DOWN = "is of a server that its exporter cannot reach"


@dataclass
class First:
    """A series' first value, which may hold a past; see `firsts`."""

    span_us: int
    """In which it is said to have been counted."""
    plausible: float
    """So many, in all such series of its name, need no proof."""
    plausible_alone: float = 0.0
    """Nor do so many, if there is no later reading to give any."""
    has_peers: bool = False
    """Its name had other series before, whose increases may bear it out."""
    is_new: bool | None = None
    """None until that is known."""


class Increase(NamedTuple):
    series: Series
    point: Point
    from_us: int
    to_us: int
    low_us: int
    """The earliest that it can have ended."""
    first: First | None = None
    heir: Heir | None = None

    @property
    def is_undecided(self) -> bool:
        return bool((self.first and self.first.is_new is None) or (self.heir and self.heir.is_own is None))

    @property
    def may_be_inherited(self) -> bool:
        return bool(self.heir and not self.heir.is_own)

    @property
    def is_unproven(self) -> bool:
        return bool(self.first and not self.first.is_new) or self.may_be_inherited


class Doubt(NamedTuple):
    series: Series
    from_us: int
    to_us: int
    why: str
    most: float = math.inf
    """That it can have counted, beside the increases that come with it."""
    died: bool = False


class Interval(NamedTuple):
    increases: list[Increase]
    invalid: set[str]
    """The ratios that would be misleading in it."""


def earliest_us(intervals: Iterable[Interval]) -> int | None:
    return min((each.from_us for interval in intervals for each in interval.increases), default=None)
