"""From one process's stored samples to the pages that it gave. No I/O, and no clock.

1. A scrape has the time of a sample of `up`. Where there is no `up`, it lasts until some series repeats.
2. Remote write delivers each series by itself. So a scrape waits for every series, until one is `wait_us`
   overdue. Then an error is counted with its request, and a series that a page lacks is truly absent.
3. A series with times of its own, as cAdvisor's have, stands if its next sample comes within `wait_us`.
4. A scrape that follows another at once is a second scraper's, and may have the lower counts. It is left out.
"""

from collections import Counter, deque
from itertools import pairwise
from statistics import median, median_high
from typing import NamedTuple

from msgspec.structs import replace

from switchback.agent.central.samples import Key, Kind, Timeline
from switchback.agent.series.exposition import CRASHES, START, time_us_of
from switchback.agent.series.points import UP, Page, Point, Series
from switchback.node.stamper import FOREVER_US
from switchback.spans import Span

_CLOSE = 0.1
"""As a share of the usual time between a process's scrapes. A hole in the store is no such time."""
_MISSED = 2.5
"""Times that. As when an agent scrapes, one missed sample is no absence."""


class Scrape(NamedTuple):
    time_us: int
    page: Page | None
    """None if the process did not answer."""
    late: list[tuple[Key, int]]
    """The series that earlier pages should have had, each with the time of its first such sample."""


class Scrapes:
    def __init__(self, up: Series | None, wait_us: int) -> None:
        self.read_us = 0
        """Of the last that it gave."""
        self.newest_us = 0
        """Of the last that the store has."""
        self._up = Key(Kind.SIGN, up) if up else None
        self._wait_us = wait_us
        self._standing: dict[Key, Point] = {}
        self._gaps_us: deque[int] = deque(maxlen=8)

    @property
    def gap_us(self) -> int:
        """The usual time between two. 0 until it is known."""
        return int(median(self._gaps_us or [0]))

    @property
    def longest_us(self) -> int:
        """Without `up`, missed samples are all that shows an absence."""
        return (
            self._wait_us if self._up or not self.gap_us else min(int(_MISSED * self.gap_us), self._wait_us)
        )

    def take(self, timelines: dict[Key, Timeline], taken_us: dict[Key, int], has_ended: bool) -> list[Scrape]:
        """`taken_us` has the time of the last sample of each series that a page has used, and is updated."""
        latest_us = {
            key: its.points[-1].end_us if its.points else taken_us.get(key, 0)
            for key, its in timelines.items()
        }
        own_us = [latest_us.get(self._up, 0)] if self._up else latest_us.values()
        self.newest_us = max([self.newest_us, *own_us])
        awaited_us = [each for each in latest_us.values() if each >= self.newest_us - self._wait_us]
        awaited_us += (each.partial_us - 1 for each in timelines.values() if each.partial_us)
        ready_us = self.newest_us if has_ended else min(awaited_us, default=0)
        queues, scrapes = {key: deque(its.points) for key, its in timelines.items()}, []
        for time_us, next_us in pairwise([*self._times_us(queues), FOREVER_US]):
            gap_us = median_high([each for each in self._gaps_us if each <= self._wait_us] or [0])
            if time_us > ready_us:
                break
            if time_us - self.read_us <= _CLOSE * gap_us:
                for queue in (each for each in queues.values() if each and each[0].end_us == time_us):
                    queue.popleft()
            else:
                took_us = (gap_us or self._wait_us // 8) // 4 if self._up else 0
                scrapes.append(self._scrape((time_us, min(time_us + took_us, next_us - 1)), queues, taken_us))
                self._gaps_us.extend([time_us - self.read_us] if self.read_us else [])
                self.read_us = time_us
        return scrapes

    def _times_us(self, queues: dict[Key, deque[Point]]) -> list[int]:
        if self._up:
            return [each.end_us for each in queues.get(self._up, ())]
        times_us, members = list[int](), set[int]()
        samples = ((point.end_us, number) for number, its in enumerate(queues.values()) for point in its)
        for at_us, number in sorted(samples):
            if not times_us or (number in members and at_us > times_us[-1]):
                times_us.append(at_us)
                members.clear()
            times_us[-1] = at_us
            members.add(number)
        return times_us

    def _scrape(self, span: Span, queues: dict[Key, deque[Point]], taken_us: dict[Key, int]) -> Scrape:
        """A page may date its own samples a moment after its scrape began."""
        time_us, until_us = span
        new, late = dict[Key, Point](), []
        for key, queue in queues.items():
            if queue and queue[0].end_us <= self.read_us and key not in self._standing:
                late.append((key, queue[0].end_us))
            while queue and queue[0].end_us <= until_us:
                new[key] = queue.popleft()
        taken_us |= {key: point.end_us for key, point in new.items()}
        shared = Counter(point.end_us for point in new.values())
        points = new | {
            key: point
            for key, point in self._standing.items()
            if key not in new and queues.get(key) and queues[key][0].end_us - point.end_us <= self._wait_us
        }
        self._standing = {
            key: point
            for key, point in points.items()
            if point.end_us != time_us or key in self._standing or not (self._up or shared[time_us] > 1)
        }
        if self._up and not points[self._up].total:
            return Scrape(time_us, None, late)
        points |= {key: replace(point, end_us=0) for key, point in new.items() if point.end_us == time_us}
        return Scrape(max([time_us, *shared]), page_of(points), late)


def page_of(points: dict[Key, Point]) -> Page:
    page = Page()
    for (kind, series), point in points.items():
        if kind is Kind.COUNTER:
            page.points.append((series, point))
        elif kind is Kind.GAUGE:
            page.levels.append((series, point))
        elif series.name == START:
            page.started_us = max(page.started_us, time_us_of(point.total))
        elif series.name == CRASHES:
            page.crashes[series] = point.total
        elif series.name != UP.name and point.total in (0, 1):
            page.ups[series] = bool(point.total)
    page.is_anonymous = not page.started_us
    return page
