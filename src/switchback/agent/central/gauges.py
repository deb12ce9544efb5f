"""From a cluster's gauges to values at even ticks, as in `series.levels`. No I/O."""

import math
from collections import defaultdict
from collections.abc import Hashable, Iterator
from functools import cache

import msgspec

from switchback.agent.central.samples import Timeline
from switchback.agent.central.stored import Process, process_of
from switchback.agent.series.levels import Level, nearer
from switchback.agent.series.points import Series
from switchback.agent.series.rules import Rules
from switchback.agent.series.stamps import Stamps
from switchback.wire.series import SeriesRule


class _Last(msgspec.Struct, gc=False):
    process: Process
    time_us: int
    value: float
    gap_us: int = 0


class Gauges:
    def __init__(self, wait_us: int) -> None:
        self._wait_us = wait_us
        self._last: dict[Series, _Last] = {}
        self._ticks: dict[tuple[int, str, Hashable], Level] = {}
        """Those to which a late series may still add."""

    def taken_us(self, series: Series) -> int:
        return last.time_us if (last := self._last.get(series)) else 0

    def live(self) -> Iterator[Series]:
        return iter(self._last)

    def take(
        self, timelines: dict[Series, Timeline], rules: Rules, stamps: Stamps, whole_us: int
    ) -> list[tuple[Series, int]]:
        """Return the series that vanished. As in Prometheus, each stood until the scrape that lacked it."""
        ends = defaultdict[tuple[Hashable, int, int, SeriesRule], list[float]](lambda: [0.0, 0.0])

        def add(series: Series, last: _Last, to_us: int, value: float) -> None:
            for use in rules.gauge_uses(series):
                sums = ends[rules.measured_as(use.rule, series, last.process), last.time_us, to_us, use.rule]
                factor = use.factor if use.is_sure else math.nan
                sums[0] += last.value * factor
                sums[1] += value * factor

        for series, timeline in timelines.items():
            for point in timeline.points:
                if not (last := self._last.get(series)):
                    last = self._last[series] = _Last(process_of(series), 0, 0)
                if point.end_us - last.time_us <= self._wait_us:
                    add(series, last, point.end_us, point.total)
                    last.gap_us = point.end_us - last.time_us
                last.time_us, last.value = point.end_us, point.total
        ended = [(series, last) for series, last in self._last.items() if last.time_us < whole_us]
        for series, last in ended:
            add(series, self._last.pop(series), last.time_us + last.gap_us, last.value)
        self._tick(ends, stamps)
        return [(series, last.time_us) for series, last in ended if rules.gauge_uses(series)]

    def skip_to(self, time_us: int) -> None:
        self._last = {series: last for series, last in self._last.items() if last.time_us >= time_us}

    def settle(self, from_us: int, to_us: int) -> list[Level]:
        levels = [self._ticks.pop(key) for key in list(self._ticks) if key[0] < to_us]
        return [each for each in levels if each.time_us >= from_us]

    def _tick(self, ends: dict[tuple[Hashable, int, int, SeriesRule], list[float]], stamps: Stamps) -> None:
        period_at, rules_at = cache(stamps.gauge_period_at), cache(stamps.rules_at)
        for (measured, from_us, to_us, rule), values in ends.items():
            for at_us in range(from_us + -from_us % rule.tick_us, to_us, rule.tick_us):
                if rule not in rules_at(at_us).rules:
                    continue
                side, is_sound = nearer(at_us, ((from_us, from_us), (to_us, to_us)), period_at)
                key = at_us, rule.metric, measured
                old = self._ticks.get(key) or Level(rule, at_us, 0.0, True, 0)
                total, reach_us = old.value + values[side] * rule.scale, abs((from_us, to_us)[side] - at_us)
                total = total if math.isfinite(total) else math.nan
                self._ticks[key] = Level(
                    rule, at_us, total, old.sound and is_sound, max(old.reach_us, reach_us)
                )
