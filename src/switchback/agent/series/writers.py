"""Whether an OTLP source has the single writer that OpenTelemetry requires. No I/O, and no clock.

One writer gives each series one point at a time, over one connection, and its added counters never fall.
Whatever contradicts that is of a second writer. Only the start of a cumulative series says whose a point is.
So their gauges never count, and their counters only while no start is shown to have two writers.
"""

from collections.abc import Hashable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from switchback.agent.series.counters import begins_at_zero
from switchback.agent.series.peers import is_rounded
from switchback.agent.series.points import (
    MAX_SERIES,
    MEMORY,
    UP,
    Labels,
    Line,
    Point,
    Reading,
    Series,
    identity_of,
)
from switchback.agent.series.rules import Rules

SEVERAL = (
    "Several writers export as one source, so it is not counted. Give each process and provider its own "
    "service.instance.id, and send each through one Collector. A proxy must add a Via header"
)
REPEATED = (
    "An export came twice, and is counted once. It may be a retry, or of two providers that count alike. "
    "Give each provider its own service.instance.id"
)
_APART_US = 1000
"""The metrics of one collection may be timed nearly so far apart."""


class _Latest(NamedTuple):
    point: Point
    line: Line | None
    export: int
    """Numbers the source's exports."""
    from_us: int
    """When the point before it ended."""


class _Clash(NamedTuple):
    from_us: int
    """Since when another writer may have had the series, by the source's clock."""
    has_own_start: bool


@dataclass
class Sign:
    """It holds for as long as the next export of a second writer may be due."""

    from_us: int | None = None
    """Of the time that is yet to be named. None unless it holds."""
    _until_us: int = 0

    def see(self, found_us: list[int], reading: Reading, longest_us: int) -> None:
        if found_us:
            self.from_us = min(self.from_us or reading.low_us, min(found_us) + reading.shifts_us[0])
            self._until_us = reading.high_us + longest_us
        elif reading.high_us >= self._until_us:
            self.from_us = None


class Writers:
    def __init__(self) -> None:
        self.several, self.mixed = Sign(), Sign()
        """The second says that not even their counters can be told apart."""
        self.repeated_from_us: int | None = None
        """Of the time that is yet to be named, since a second writer's points may have passed for a retry."""
        self._exports = 0
        self._latest: dict[Hashable, dict[tuple[int, Labels], _Latest]] = {}
        """By series, and then by its start and its resource, either of which may be a writer's own."""

    def see(self, reading: Reading, rules: Rules, longest_us: int) -> None:
        page, self._exports = reading.page, self._exports + 1
        counters, levels = page.points + page.unwanted, [e for e in page.levels if e[0].name != UP.name]
        if not reading.line:  # Or else connections show who wrote what.
            self._note_repeats(page.points + levels, reading)
        earlier = [own for each in counters if not each[1].delta and (own := self._own(*each))]
        clashes = [clash for each in counters for clash in self._take(*each, reading.line, rules)]
        mixed_us = [each.from_us for each in clashes if not each.has_own_start]
        clashes += (clash for each in levels for clash in self._take(*each, reading.line, rules))
        self.several.see(mixed_us + [each.from_us for each in clashes], reading, longest_us)
        if self.several.from_us is not None:
            mixed_us += (point.start_us or point.end_us for _, point in page.points if point.delta)
            if len({each.export for each in earlier}) > 1:  # One writer's all go on from its last export.
                mixed_us += (each.point.end_us for each in earlier)
        self.mixed.see(mixed_us, reading, longest_us)
        if len(self._latest) > 2 * MAX_SERIES:
            self._latest.clear()

    def note_named(self, until_us: int) -> None:
        self.repeated_from_us = None
        for sign in self.several, self.mixed:
            sign.from_us = sign.from_us and until_us

    def _own(self, series: Series, point: Point) -> _Latest | None:
        return self._latest.get(identity_of(series), {}).get(_key_of(series, point))

    def _note_repeats(self, points: list[tuple[Series, Point]], reading: Reading) -> None:
        """Only a retry can repeat a time that is finer than a millisecond."""
        for series, point in points:
            if (
                is_rounded(series, point)
                and point
                and (own := self._own(series, point))
                and own.point == point
            ):
                from_us = own.from_us + reading.shifts_us[0]
                self.repeated_from_us = min(self.repeated_from_us or from_us, from_us)

    def _take(self, series: Series, point: Point, line: Line | None, rules: Rules) -> Iterator[_Clash]:
        writers, key = self._latest.setdefault(identity_of(series), {}), _key_of(series, point)
        start_ns, end_us, own = key[0], point.end_us, writers.get(key)
        last_us = point.start_us if point.delta else own.point.end_us if own else 0
        for (its_start_ns, resource), (its, its_line, _, _) in writers.items():
            from_us = last_us or start_ns // 1000 * (its_start_ns != start_ns)
            if line and its_line and line.is_beside(its_line) and its.end_us != end_us:
                clashes = True
            elif abs(its.end_us - end_us) <= _APART_US:
                clashes = resource != series.shared
            elif start_ns and its_start_ns == start_ns and not own:
                # An attribute may come or go, but not change.
                clashes = not (resource <= series.shared or series.shared <= resource)
            else:
                clashes = bool(from_us) and from_us + _APART_US < its.end_us < end_us
            if clashes:
                yield _Clash(min(last_us or end_us, its.end_us), 0 != start_ns != its_start_ns != 0)
        if own and start_ns and last_us < end_us and point.count < own.point.count:
            uses = rules.uses(series)
            yield from (_Clash(last_us, False) for use in uses if begins_at_zero(use.rule.counter, point))
        if not own or own.point.end_us < end_us:
            writers.pop(key, None)
            writers[key] = _Latest(point, line, self._exports, last_us or start_ns // 1000 or end_us)
        if len(writers) > MEMORY:
            del writers[next(iter(writers))]


def _key_of(series: Series, point: Point) -> tuple[int, Labels]:
    return 0 if point.delta else point.start_ns, series.shared
