"""First values that may be the past of something older than their series. No I/O, and no clock.

An SDK dates an observed counter from its first collection, or from its own start, whatever that counts. A
scraped series with no `_created` has no date at all. So a first value that is too large to be taken on trust
waits one reading, and counts only if its series goes on at a pace that would have made it.
"""

from collections import defaultdict

from switchback.agent.series.intervals import LATE, Doubt, First, Increase, Interval, earliest_us
from switchback.agent.series.points import Point, Series
from switchback.clock import SECOND_US

PLAUSIBLE_UNDATED, _PLAUSIBLE_AT_START = 100, 1000
_COLLECTION_US, _PLAUSIBLE_EVERY_US = SECOND_US // 10, 100
"""A series that is no older than the first may have begun in the collection that exports it."""
_DATING_EACH_SERIES = {("telemetry_sdk_language", each) for each in ("python", "nodejs")}
_FASTER = 3


def exported_first(series: Series, point: Point, may_be_sdks_start: bool) -> First | None:
    """None if it cannot hold a past. A histogram is never observed."""
    if point.buckets is not None or not point.start_us:
        return None
    if (span_us := point.end_us - point.start_us) < _COLLECTION_US:
        return First(span_us, span_us / _PLAUSIBLE_EVERY_US)
    if may_be_sdks_start and _DATING_EACH_SERIES.isdisjoint(series.shared):
        return First(span_us, _PLAUSIBLE_AT_START)
    return None


class Firsts:
    def __init__(self) -> None:
        self.held: list[Interval] = []
        self._waiting: list[list[tuple[Increase, First]]] = []
        """Those of the last reading, by name."""

    @property
    def held_from_us(self) -> int | None:
        return earliest_us(self.held)

    def weigh(self, increases: list[Increase], final: bool) -> None:
        """Those of one reading. They decide on the first values of the one before."""
        paces: dict[Series, float] = defaultdict(float)
        for each in increases if self._waiting else ():
            if not each.first:
                paces[each.series] += each.point.count / max(each.low_us - each.from_us, _COLLECTION_US)
        for its in self._waiting:
            _decide(its, _FASTER * sum(paces[each.series] * first.span_us for each, first in its))
        by_name: dict[str, list[tuple[Increase, First]]] = defaultdict(list)
        for each in increases:
            if each.first:
                by_name[each.series.name].append((each, each.first))
        self._waiting = []
        for its in by_name.values():
            plausible = max(first.plausible for _, first in its)
            if final or sum(each.point.count for each, _ in its) <= plausible:
                _decide(its, plausible)
            else:
                self._waiting.append(its)

    def sift(self, interval: Interval) -> tuple[Interval, list[Doubt]]:
        """What counts of it now. It is `held` whole while it waits, so that a ratio keeps both its sides."""
        if any(each.first and each.first.is_new is None for each in interval.increases):
            self.held.append(interval)
            return Interval([], set()), []
        doubts = [
            Doubt(each.series, min(each.from_us, each.to_us - 1), each.to_us, LATE, each.point.count)
            for each in interval.increases
            if each.is_unproven
        ]
        counted = [each for each in interval.increases if not each.is_unproven]
        return Interval(counted, interval.invalid), doubts


def _decide(its: list[tuple[Increase, First]], most: float) -> None:
    is_new = sum(each.point.count for each, _ in its) <= most
    for _, first in its:
        first.is_new = is_new
