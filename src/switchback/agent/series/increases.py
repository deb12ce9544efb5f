"""From one source's readings to increases, each counted at most once. No I/O, and no clock.

Where it cannot tell whether something was counted before, it leaves it out, and says which span is in doubt.
So a total is never too high, and is too low only in spans that are named missing.
"""

from dataclasses import dataclass, field

from switchback.agent.series.points import MAX_SERIES, NO_RULES, Point, Reading, Rules, Series
from switchback.clock import SECOND_US
from switchback.spans import Span, Spans, minus, union

_START_JITTER_US = SECOND_US
"""Some clients work out a process's start from the machine's boot time, which moves as its clock is set."""
CLOCK_SLACK_US = 2 * SECOND_US
"""How far a scraped process's account of when it began may be off, by rounding or by its clock."""
_SPANS_KEPT = 8
_ENDS_KEPT = 1024


@dataclass
class Interval:
    from_us: int
    """All the increases happened after this."""
    increases: list[tuple[Series, Point]] = field(default_factory=list)
    unread: list[Span] = field(default_factory=list)
    partial: bool = False
    """Some series have only part of their increase here, so the ratios between them may be wrong."""


class Increases:
    def __init__(self, uncounted_from_us: int, unknown_from_us: int = 0) -> None:
        """Nobody has counted anything after the first time. Before the second, the source was not listed."""
        self.uncounted_from_us = uncounted_from_us
        self.read_us: int | None = None
        """The earliest that the latest reading can have been taken."""
        self._unknown_from_us = unknown_from_us
        self._rules = NO_RULES
        self._started_us = 0
        self._scraped: dict[Series, Point] = {}
        self._absent: dict[Series, Point] = {}
        self._moved: set[Series] = set()
        self._exported: dict[Series, dict[int, Point]] = {}
        """By start, since processes that do not tell themselves apart may share a series."""
        self._starts: dict[tuple[str, int], int] = {}
        """When each metric and start was first exported."""
        self._covered: dict[Series, Spans] = {}
        self._ends: dict[int, None] = {}

    @property
    def is_full(self) -> bool:
        return (
            len(self._absent) + len(self._exported) + len(self._starts) + len(self._covered) > 2 * MAX_SERIES
        )

    def take(self, reading: Reading, rules: Rules, running: Rules) -> Interval:
        """`rules` are all that will be wanted, and `running` those that are wanted now."""
        interval = Interval(reading.low_us)
        points = [each for each in reading.points if rules.uses(each[0])]
        if reading.whole:
            lost = self._take_scrape(reading, points, interval)
        else:
            lost = self._take_export(reading, points, interval)
        if any(map(running.uses, lost)):
            from_us = self.read_us
            if from_us is None:
                born_us = reading.started_us and reading.started_us + reading.shift_us
                from_us = max(self.uncounted_from_us, born_us or self._unknown_from_us)
            interval.unread.append((min(from_us, reading.low_us), reading.high_us))
            interval.partial = True
        self.read_us, self._rules = max(self.read_us or 0, reading.low_us), rules
        return interval

    def _take_scrape(
        self, reading: Reading, points: list[tuple[Series, Point]], interval: Interval
    ) -> list[Series]:
        """Return the series of which something may be lost."""
        before, self._scraped, lost = self._scraped, dict(points), list[Series]()
        known, read_us = self._rules, self.read_us
        started_us, last_started_us = reading.started_us, self._started_us
        if read_us is not None and started_us and last_started_us and started_us != last_started_us:
            # `shift_us` leans early by the slack in the source's clock, which here must lean the other way.
            restarted = started_us + reading.shift_us + 2 * CLOCK_SLACK_US >= read_us
            if restarted or abs(started_us - last_started_us) > _START_JITTER_US:
                lost += [*before, *self._scraped]
                before, self._absent = {}, {}
                if not restarted:  # Another old process has answered, as behind a load balancer.
                    self._started_us = started_us
                    return lost
        self._started_us = started_us
        interval.from_us = reading.low_us if read_us is None else read_us
        was_reset = False
        for series, point in self._scraped.items():
            increase: Point | None = point
            if (old := before.pop(series, None)) is not None:
                if point == old:
                    continue
            elif (old := self._absent.pop(series, None)) is not None:
                if point.start_us != old.start_us or point.is_below(old):
                    old = None
                elif not point.start_us and point != old:  # It was hidden, or has overtaken its old self.
                    lost.append(series)
            elif point and not known.uses(series):
                born_us = (point.start_us or started_us) and (point.start_us or started_us) + reading.shift_us
                if read_us is None and born_us >= self.uncounted_from_us:
                    interval.from_us = min(interval.from_us, born_us)
                else:
                    increase = None
            if old is not None:
                if point.start_us > old.start_us > 0 or point.is_below(old):
                    was_reset = True
                    lost.append(series)
                else:
                    increase = point.minus(old)
            if increase is None:
                lost.append(series)
            elif increase:
                interval.increases.append((series, increase))
        lost += self._moved & before.keys()  # One that was idle has only expired.
        self._absent = {} if was_reset else self._absent | before
        self._moved = {series for series, _ in interval.increases}
        return lost

    def _take_export(
        self, reading: Reading, points: list[tuple[Series, Point]], interval: Interval
    ) -> list[Series]:
        lost, shift_us, read_us = list[Series](), reading.shift_us, self.read_us
        deltas = [(point.start_us, point.end_us) for _, point in points if point.delta and point.start_us]
        if deltas and read_us is not None:
            start_us, end_us = min(deltas)
            if start_us + shift_us - read_us > (end_us - start_us) // 2:  # An export was lost, or was empty.
                interval.unread.append((read_us, start_us + shift_us))
        for series, point in points:
            step = self._delta if point.delta else self._cumulative
            increase, from_us = step(series, point, shift_us, lost)
            if increase:
                interval.increases.append((series, increase))
                interval.from_us = min(interval.from_us, from_us)
        self._ends.update((point.end_us, None) for _, point in points if point.delta)
        while len(self._ends) > _ENDS_KEPT:
            del self._ends[min(self._ends)]
        return lost

    def _delta(
        self, series: Series, point: Point, shift_us: int, lost: list[Series]
    ) -> tuple[Point | None, int]:
        span = min(point.start_us or point.end_us, point.end_us - 1), point.end_us
        from_us = span[0] + shift_us if point.start_us else min(self.read_us or 0, span[0] + shift_us)
        if span[0] + shift_us < self.uncounted_from_us:
            if point and span[1] + shift_us > self.uncounted_from_us:
                lost.append(series)
            return None, 0
        covered = self._covered.get(series, ())
        if covered and span[0] < covered[-1][1] and not minus((span,), covered):
            forgotten = len(self._ends) == _ENDS_KEPT and point.end_us < min(self._ends)
            if point.end_us in self._ends or forgotten:
                return None, 0
        covered = union(covered, [span])
        if len(covered) > _SPANS_KEPT:
            covered = ((covered[0][0], covered[1][1]), *covered[2:])
        self._covered[series] = covered
        return point, from_us

    def _cumulative(
        self, series: Series, point: Point, shift_us: int, lost: list[Series]
    ) -> tuple[Point | None, int]:
        by_start = self._exported.setdefault(series, {})
        if (old := by_start.get(point.start_us)) is not None:
            if point.end_us <= old.end_us:
                return None, 0
            by_start[point.start_us] = point
            increase = None if point.is_below(old) else point.minus(old)
            if increase is None:
                lost.append(series)
            return increase, old.end_us + shift_us
        if by_start:  # The process before may have counted more after its last export.
            lost.append(series)
        by_start[point.start_us] = point
        first_us = self._starts.setdefault((series.name, point.start_us), point.end_us)
        if 0 < point.start_us < point.end_us:
            read_us = self.read_us or 0
            if first_us < point.end_us and self._rules.uses(series):  # It was not in the last export.
                return point, max(point.start_us + shift_us, min(read_us, point.end_us + shift_us))
            if point.start_us + shift_us >= self.uncounted_from_us:
                return point, point.start_us + shift_us
        if point:
            lost.append(series)
        return None, 0
