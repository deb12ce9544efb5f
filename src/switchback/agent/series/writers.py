"""Whether several processes export under one resource, as forked workers may. No I/O, and no clock.

Their counters still add up if each has its own start, but their gauges cannot be told apart. Their
connections show nothing, since a proxy may give one process several by turns.
"""

from switchback.agent.series.points import MAX_SERIES, MEMORY, Point, Reading, Series

_APART_US = 1000
"""The metrics of one collection may be timed nearly so far apart."""


class Writers:
    def __init__(self) -> None:
        self.are_several = False
        """As lately seen."""
        self._several_until_us = 0
        self._ends_us: dict[Series, dict[int, int]] = {}
        """The latest of each start, or of the deltas."""

    def see(self, reading: Reading, longest_us: int) -> None:
        if sum(self._lives_beside_another(*each) for each in reading.page.points + reading.page.unwanted):
            self._several_until_us = reading.high_us + longest_us
        if len(self._ends_us) > MAX_SERIES:
            self._ends_us.clear()
        self.are_several = reading.high_us < self._several_until_us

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
