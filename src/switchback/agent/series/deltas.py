"""Which of a source's deltas have come before, as an exporter's retries do. No I/O, and no clock."""

import math
from collections import OrderedDict
from collections.abc import Hashable

from switchback.agent.series.points import MAX_SERIES, Page, Point, Series, identity_of

FORGOTTEN = "has a delta that came too late to be told from a retry, so it is not counted"
_LEAST_KEPT, _MOST_KEPT = 1024, 16 * MAX_SERIES
_CHAINED_US = 1000


class Deltas:
    def __init__(self) -> None:
        self._marks: OrderedDict[int, int] = OrderedDict()
        """The ends of the latest, by a hash of all that they say."""
        self._forgotten_us = 0
        self._ends_us: dict[Hashable, int] = {}

    def is_repeated(self, series: Series, point: Point) -> bool:
        return _mark(series, point) in self._marks

    def may_be_forgotten(self, point: Point) -> bool:
        return point.end_us <= self._forgotten_us

    def follows(self, series: Series, point: Point) -> bool:
        """It begins where the series' last delta ended."""
        return abs(point.start_us - self._ends_us.get(identity_of(series), -math.inf)) <= _CHAINED_US

    def note(self, series: Series, point: Point) -> None:
        self._ends_us[identity_of(series)] = point.end_us
        if point:
            self._marks[_mark(series, point)] = point.end_us

    def forget_before(self, time_us: int) -> None:
        """By the source's clock. Going by number would forget the first parts of an export that is split."""
        marks = self._marks
        while len(marks) > _MOST_KEPT or (len(marks) > _LEAST_KEPT and next(iter(marks.values())) < time_us):
            self._forgotten_us = max(self._forgotten_us, marks.popitem(last=False)[1])
        if len(self._ends_us) > 2 * MAX_SERIES:
            self._ends_us.clear()


def starts_of(page: Page) -> dict[int, int]:
    """The earliest, by their end. An SDK may start a rare delta at its first measurement."""
    starts_us: dict[int, int] = {}
    for _, point in page.points:
        if point.delta and point.start_us:
            starts_us[point.end_us] = min(point.start_us, starts_us.get(point.end_us, point.start_us))
    return starts_us


def _mark(series: Series, point: Point) -> int:
    return hash((identity_of(series), point.start_ns, point.end_us, point.count, repr(point.total)))
