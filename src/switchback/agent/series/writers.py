"""Whether several processes export under one resource, as forked workers may. No I/O, and no clock.

Their counters still add up if each has its own start. Their gauges cannot be told apart, and nor can
counters that share a start.
"""

from collections import deque

from switchback.agent.series.points import MAX_SERIES, MEMORY, Page, Point, Reading, Series

_APART_US = 1000
"""The metrics of one collection may be timed nearly so far apart."""
_LINES_KEPT = 4 * MEMORY


class Writers:
    def __init__(self) -> None:
        self.are_several = False
        """As lately seen."""
        self._several_until_us = 0
        self._turns_until_us: dict[tuple[Series, int], int] = {}
        self._lines: deque[object] = deque(maxlen=_LINES_KEPT)
        self._line: object = None
        self._page = Page()
        self._ends_us: dict[Series, dict[int, int]] = {}
        """The latest of each start, or of the deltas."""

    @property
    def taking_turns(self) -> set[tuple[Series, int]]:
        """The cumulative series, each with its start, that have lately come from several processes."""
        return set(self._turns_until_us)

    def see(self, reading: Reading, longest_us: int, has_gauges: bool) -> None:
        page, now_us, until_us = reading.page, reading.high_us, reading.high_us + longest_us
        self._turns_until_us = {key: at_us for key, at_us in self._turns_until_us.items() if at_us > now_us}
        if self._has_returned(reading.line):
            self._turns_until_us |= dict.fromkeys(_cumulative(page) & _cumulative(self._page), until_us)
            if not _series(page).isdisjoint(_series(self._page)):
                self._several_until_us = until_us
        if has_gauges and sum(self._lives_beside_another(*each) for each in page.points + page.unwanted):
            self._several_until_us = until_us
        if len(self._ends_us) > MAX_SERIES:
            self._ends_us.clear()
        self._line, self._page, self.are_several = reading.line, page, now_us < self._several_until_us

    def _has_returned(self, line: object) -> bool:
        """An SDK never goes back to a connection that it has left."""
        if line is None or line is self._line:
            return False
        if line in self._lines:
            return self._line is not None
        self._lines.append(line)
        return False

    def _lives_beside_another(self, series: Series, point: Point) -> bool:
        """Another point of its series was taken since its own last, and in a collection of its own."""
        ends_us, key = self._ends_us.setdefault(series, {}), 0 if point.delta else point.start_us
        last_us = point.start_us if point.delta else ends_us.get(key)
        found = bool(last_us) and any(
            (last_us or 0) + _APART_US < end_us < point.end_us - _APART_US for end_us in ends_us.values()
        )
        ends_us[key] = max(ends_us.pop(key, 0), point.end_us)
        if len(ends_us) > MEMORY:
            del ends_us[next(iter(ends_us))]
        return found


def _cumulative(page: Page) -> set[tuple[Series, int]]:
    return {(series, point.start_us) for series, point in page.points if not point.delta}


def _series(page: Page) -> set[Series]:
    return {series for series, _ in page.points + page.levels}
