"""First values that may be the past of something older than their series. No I/O, and no clock.

An SDK dates an observed counter from its first collection, or from its own start, whatever that counts. A
scraped series with no `_created` has no date at all. So a first value that is too large to be taken on trust
waits one reading, and counts only if its series goes on at a pace that would have made it.
"""

import math
import statistics
from collections import OrderedDict, defaultdict, deque

from switchback.agent.series.forks import INHERITED, Heir
from switchback.agent.series.intervals import LATE, Doubt, First, Increase, Interval, earliest_us
from switchback.agent.series.points import COLLECTION_US, Point, Reading, Series
from switchback.clock import SECOND_US

PLAUSIBLE_UNDATED, _PLAUSIBLE_AT_START = 100, 1000
_PLAUSIBLE_EVERY_US = 100
_PYTHON, _NODE = (("telemetry_sdk_language", each) for each in ("python", "nodejs"))
"""These date each series by itself. Python dates an observed one before the later callbacks have run, and
Node.js when any of its readers first collects it."""
_PYTHONS_TIMEOUT_US = 30 * SECOND_US
"""For all the callbacks of one collection."""
_SLOW_US = SECOND_US
"""Many a collection takes nearly this long, so a younger series is never taken on its peers' word alone."""
_FASTER = 3
_PACED_AFTER_US = SECOND_US
"""A sooner export may be that of a shutdown just after a flush, which shows no pace."""
_NAMES_KEPT, _GAPS_KEPT = 512, 8


class Beginnings:
    """Which first values of a source's exports need proof."""

    def __init__(self) -> None:
        self._rounds: OrderedDict[tuple[object, str], int] = OrderedDict()
        """In which each name first came on each line. A new line may be a new process's."""
        self._line: object = None
        self._round, self._shows_callbacks = 0, False
        self._deltas: dict[Series, tuple[object, First]] = {}
        """Python's that are yet to be decided, each with its line."""
        self._unmissed_from_us = self._read_us = 0
        """The first is by the source's clock."""
        self._gaps_us: deque[int] = deque(maxlen=_GAPS_KEPT)
        """Between its latest exports."""
        self._follows_a_loss = False
        """The export before this one may have been lost on the way."""
        self._ages_us: dict[str, int] = {}
        """By name, the greatest at which a cumulative Python series was first exported on this line."""

    def see(self, reading: Reading, round_: int) -> None:
        if round_ != self._round:
            self._deltas = {series: each for series, each in self._deltas.items() if each[1].is_new is None}
            gap_us, usual_us = reading.low_us - self._read_us, statistics.median_low(self._gaps_us or [0])
            self._gaps_us.extend([gap_us] if self._read_us else [])
            self._follows_a_loss, self._read_us = (
                not reading.line and 2 * gap_us > 3 * usual_us,
                reading.low_us,
            )
        if reading.line is not self._line:
            self._ages_us = {}
            self._follows_a_loss |= all(line is not reading.line for line, _ in self._rounds)
        self._unmissed_from_us = reading.missed_us - reading.shifts_us[0]
        self._line, self._round, self._shows_callbacks = reading.line, round_, reading.page.shows_callbacks
        for name in () if reading.whole else {series.name for series, _ in reading.page.points}:
            self._rounds.setdefault((reading.line, name), round_)
            self._rounds.move_to_end((reading.line, name))
        while len(self._rounds) > _NAMES_KEPT:
            self._rounds.popitem(last=False)

    def first(
        self, series: Series, point: Point, may_be_sdks_start: bool, is_new: bool = True
    ) -> First | None:
        """None if it cannot hold a past. A histogram is never observed."""
        if point.buckets is not None or not point.start_us:
            return None
        span_us = point.end_us - point.start_us
        for_its_age = span_us / _PLAUSIBLE_EVERY_US
        if span_us < COLLECTION_US:
            return First(span_us, for_its_age)
        if series.shared.isdisjoint((_PYTHON, _NODE)):
            return First(span_us, _PLAUSIBLE_AT_START) if may_be_sdks_start else None
        # An export that was lost leaves an observed series its past, at any age. A first one may always be.
        may_follow_a_loss = not point.delta and (may_be_sdks_start or self._follows_a_loss)
        if _PYTHON in series.shared and not point.delta:
            if point.start_us < self._unmissed_from_us:
                return First(span_us, _PLAUSIBLE_AT_START)
            if not may_follow_a_loss and span_us >= _SLOW_US and self._is_added_to(series.name):
                return None
            self._ages_us[series.name] = max(self._ages_us.get(series.name, 0), span_us)
        if may_follow_a_loss:
            is_old = _PYTHON in series.shared and self._line and span_us >= _PYTHONS_TIMEOUT_US
            return First(span_us, _PLAUSIBLE_AT_START, plausible_alone=math.inf if is_old else for_its_age)
        if _PYTHON in series.shared and span_us >= _PYTHONS_TIMEOUT_US:
            return None
        if may_be_sdks_start and (self._shows_callbacks or _NODE in series.shared):
            return First(span_us, _PLAUSIBLE_AT_START, plausible_alone=for_its_age)
        if may_be_sdks_start or self._rounds.get((self._line, series.name)) == self._round:
            return First(span_us, for_its_age)
        return First(span_us, for_its_age, has_peers=True) if is_new and _PYTHON in series.shared else None

    def _is_added_to(self, name: str) -> bool:
        """One of its series began too long before its export to have begun in that collection."""
        age_us, gap_us = self._ages_us.get(name, 0), self._gaps_us[-1] if self._gaps_us else 0
        is_an_interval = abs(age_us - gap_us) < gap_us // 10
        return bool(self._line) and (is_an_interval or age_us >= _PYTHONS_TIMEOUT_US)

    def first_delta(
        self, series: Series, point: Point, may_be_sdks_start: bool, is_new: bool
    ) -> First | None:
        """For one that does not begin where the last of its series ended.

        Python leaves such a gap only in a counter that is added to, so then the last held no past either.
        """
        line, last = self._deltas.pop(series, (None, None))
        if last and line is self._line and last.is_new is None:
            last.is_new = True
            return None
        first = self.first(series, point, may_be_sdks_start, is_new)
        if first and point and self._line and _PYTHON in series.shared:
            self._deltas[series] = self._line, first
        return first


class Firsts:
    def __init__(self) -> None:
        self.held: list[Interval] = []
        self._waiting: list[tuple[list[tuple[Increase, First]], int]] = []
        """The first values of one name in one reading, and its time."""
        self._heirs: list[Heir] = []

    @property
    def held_from_us(self) -> int | None:
        return earliest_us(self.held)

    def weigh(self, increases: list[Increase], now_us: int, final: bool) -> None:
        """Those of one reading. They decide on the first values that wait."""
        self._heirs = [
            heir
            for heir in (*self._heirs, *(each.heir for each in increases))
            if heir and heir.is_own is None
        ]
        for heir in self._heirs:
            heir.weigh(final)
        paces: dict[Series, float] = defaultdict(float)
        for each in increases if self._waiting else ():
            if not each.first:
                paces[each.series] += each.point.count / max(each.low_us - each.from_us, COLLECTION_US)
        by_name: dict[str, list[tuple[Increase, First]]] = defaultdict(list)
        peers: dict[str, float] = defaultdict(float)
        for each in increases:
            if each.first:
                by_name[each.series.name].append((each, each.first))
        for each in increases if by_name or self._waiting else ():
            if not each.first:
                peers[each.series.name] += each.point.count
        groups, self._waiting = [*self._waiting, *((its, None) for its in by_name.values())], []
        for its, since_us in groups:
            count = sum(each.point.count for each, _ in its)
            paced = (
                0.0 if since_us is None else sum(paces[each.series] * first.span_us for each, first in its)
            )
            stands_alone = count <= max(first.plausible_alone for _, first in its)
            is_early = since_us is None or (stands_alone and now_us - since_us < _PACED_AFTER_US)
            beside = peers[its[0][0].series.name] * any(first.has_peers for _, first in its)
            most = max(_FASTER * paced, _FASTER * beside, *(first.plausible for _, first in its))
            if count <= most or any(first.is_new for _, first in its):
                _decide(its, is_new=True)
            elif is_early and not final:
                self._waiting.append((its, now_us if since_us is None else since_us))
            else:
                _decide(its, is_new=is_early and stands_alone)

    def sift(self, interval: Interval) -> tuple[Interval, list[Doubt]]:
        """What counts of it now. It is `held` whole while it waits, so that a ratio keeps both its sides."""
        if any(each.is_undecided for each in interval.increases):
            self.held.append(interval)
            return Interval([], set()), []
        doubts = [
            Doubt(each.series, min(each.from_us, each.to_us - 1), each.to_us, why, each.point.count)
            for each in interval.increases
            if each.is_unproven
            for why in [INHERITED if each.may_be_inherited else LATE]
        ]
        counted = [each for each in interval.increases if not each.is_unproven]
        return Interval(counted, interval.invalid), doubts


def _decide(its: list[tuple[Increase, First]], *, is_new: bool) -> None:
    for _, first in its:
        first.is_new = is_new
