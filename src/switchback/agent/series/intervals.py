"""What a source is known to have counted between two readings, and what it may have."""

import math
from collections.abc import Iterable
from typing import NamedTuple

from switchback.agent.series.points import Point, Series

LATE = "has a series that was first seen with a count of unknown age. It counts from then on"
STALE = "has only samples whose times stand still, so what it has now is unknown"
DOWN = "is of a server that its exporter cannot reach"


class Increase(NamedTuple):
    series: Series
    point: Point
    from_us: int
    to_us: int
    low_us: int
    """The earliest that it can have ended."""
    is_undated: bool = False
    """It is a first value, and only its absence from the last reading says that its series is new."""


class UncertainSpan(NamedTuple):
    series: Series
    from_us: int
    to_us: int
    why: str
    most: float = math.inf
    """That it can have counted, beside the increases that come with it."""
    died: bool = False
    first: Point | None = None
    """If set, it concerns only the metrics for which this first value is a baseline."""


class Interval(NamedTuple):
    increases: list[Increase]
    invalid: set[str]
    """The ratios that would be misleading in it."""


def earliest_us(intervals: Iterable[Interval]) -> int | None:
    return min((each.from_us for interval in intervals for each in interval.increases), default=None)
