"""From a counter's increases to its count over time, by which a gauge is divided. No I/O, and no clock.

A gauge covers all of a kept window, and whole intervals do not. So an increase is spread evenly over its
interval. One that crosses a flip is no part of any kept window: the block that ends goes on at the pace of
its last whole interval, and the rest counts only as washout.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise

from switchback.agent.series.counters import counting
from switchback.agent.series.intervals import Increase
from switchback.agent.series.levels import Level
from switchback.agent.series.stamps import Stamps
from switchback.spans import Span
from switchback.wire.series import SeriesRule


class Spread:
    def __init__(self) -> None:
        self._paces: dict[tuple[SeriesRule, int], float] = defaultdict(float)
        """For each microsecond, of the whole intervals that ended at a time."""

    def take(
        self, increases: Iterable[Increase], stamps: Stamps, earliest_us: int, longest_us: int
    ) -> list[Level]:
        """None is timed before `earliest_us`. An interval over `longest_us` has missed a reading."""
        levels = []
        for (from_us, to_us, rule), count in sorted(_counts(increases, stamps).items(), key=_start):
            before = self._paces.pop((rule, from_us), 0.0)
            is_usual = to_us - from_us <= longest_us
            first, last = stamps.blocks_at(from_us), stamps.blocks_at(to_us)
            span = max(from_us, earliest_us), max(to_us, from_us + 1, earliest_us + 1)
            pace = count / (span[1] - span[0])
            if first == last:
                self._paces[rule, to_us] += pace
            for start_us, end_us in _pieces(span, rule.spread_us, stamps):
                at_us = (start_us + end_us) // 2
                blocks = stamps.blocks_at(at_us)
                is_sound = is_usual and (blocks == first or all(stamps.period_at(at_us)[1]))
                value = (before if blocks == first != last else pace) * (end_us - start_us)
                levels.append(Level(rule, at_us, value, is_sound, max(at_us - from_us, to_us - at_us)))
        for key in [key for key in self._paces if key[1] < earliest_us - longest_us]:
            del self._paces[key]
        return levels


def _start(item: tuple[tuple[int, int, SeriesRule], float]) -> int:
    return item[0][0]


def _counts(increases: Iterable[Increase], stamps: Stamps) -> dict[tuple[int, int, SeriesRule], float]:
    counts: dict[tuple[int, int, SeriesRule], float] = defaultdict(float)
    for series, point, from_us, _, low_us, _ in increases if stamps.spreads else ():
        uses = counting(stamps.rules_at(low_us), series, point)
        for rule, _, suffix, *_, is_sure in uses or counting(stamps.rules_at(from_us), series, point):
            value = point.total if suffix == "_sum" else point.count
            if rule.spread_us and not (suffix and point.buckets is None) and math.isfinite(value):
                counts[from_us, low_us, rule] += value if is_sure or not value else math.nan
    return counts


def _pieces(span: Span, tick_us: int, stamps: Stamps) -> Iterator[Span]:
    """Cut at each tick, so that a block's slices get their shares, and wherever a kept window has an edge."""
    ticks_us = range(span[0] + -span[0] % tick_us, span[1], tick_us)
    return pairwise(sorted({*span, *ticks_us, *stamps.edges_in(span)}))
