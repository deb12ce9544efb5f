"""From a source's gauges to their values at even ticks. No I/O, and no clock.

Every source of a cluster has the same ticks. So each is weighed by the time for which it lived, however often
it is read, and the values of one tick add up to the cluster's.
"""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import cache
from typing import NamedTuple

from switchback.agent.series.points import Reading, Series
from switchback.agent.series.rules import Rules
from switchback.clock import SECOND_US
from switchback.wire.series import SeriesRule

STALE_US = 300 * SECOND_US
"""As in Prometheus, a sample stands for no longer than this."""

Period = tuple[tuple[int, ...], tuple[bool, ...]]
"""For each experiment, the block, and whether it is in its washout."""


class Level(NamedTuple):
    rule: SeriesRule
    time_us: int
    value: float
    sound: bool
    """All its samples were taken in the blocks that it lies in."""


@dataclass
class _Samples:
    times_us: list[int] = field(default_factory=list)
    """The earliest that each can have been taken."""
    values: list[tuple[float, int]] = field(default_factory=list)
    """Each with the latest that it can have been taken."""
    heard_us: int = 0
    """When the last arrived."""
    gap_us: int = 0
    """Between the last two."""
    longest_us: int = 0
    """Between two samples, for the time between them to be counted."""
    ended: bool = False


class Levels:
    def __init__(self) -> None:
        self.complete_us = 0
        """Every tick before this has been given."""
        self._samples: dict[Series, _Samples] = {}
        self._now_us = 0

    def see(self, reading: Reading, rules: Rules, longest_us: int) -> None:
        self._now_us = max(self._now_us, reading.low_us)
        page, present = reading.page, set[Series]()
        for series, point in page.levels:
            if rules.gauge_uses(series) and page.is_gauge.get(series.name, True):
                present.add(series)
                samples, (time_us, high_us) = (
                    self._samples.setdefault(series, _Samples()),
                    reading.span_of(point),
                )
                if not samples.times_us or time_us > samples.times_us[-1] + 1000:
                    samples.gap_us = time_us - samples.times_us[-1] if samples.times_us else 0
                    samples.times_us.append(time_us)
                    samples.values.append((point.total, high_us))
                    samples.heard_us, samples.ended = reading.low_us, False
                    samples.longest_us = STALE_US if point.end_us and reading.whole else longest_us
        for series, samples in self._samples.items():
            overdue = self._now_us - samples.heard_us > samples.longest_us
            ended = overdue or series in page.refused or (reading.whole and series not in present)
            if ended and not samples.ended:  # As in Prometheus, its last value stands until the next was due.
                since_us = samples.gap_us if overdue else reading.low_us - samples.heard_us
                samples.times_us.append(samples.times_us[-1] + since_us)
                samples.values.append(samples.values[-1])
            samples.ended = ended

    def settle(
        self,
        from_us: int,
        rules_at: Callable[[int], Rules],
        period_at: Callable[[int], Period],
        ticks: set[int],
    ) -> list[Level]:
        """`ticks` are the lengths that any rule has. None before `from_us` is given."""
        awaited = (each.times_us[-1] for each in self._samples.values() if not each.ended)
        from_us, to_us = max(from_us, self.complete_us), min(awaited, default=self._now_us)
        levels, period_at = list[Level](), cache(period_at)
        if self._samples:
            from_us = max(from_us, min(each.times_us[0] for each in self._samples.values()))
            times_us = {at for tick_us in ticks for at in range(from_us + -from_us % tick_us, to_us, tick_us)}
            for time_us in sorted(times_us):
                levels += self._at(time_us, rules_at(time_us), period_at)
        self.complete_us = max(self.complete_us, to_us)
        for series, samples in list(self._samples.items()):
            used = max(bisect_left(samples.times_us, to_us) - 1, 0)
            del samples.times_us[:used], samples.values[:used]
            if samples.ended and samples.times_us[-1] <= to_us:
                del self._samples[series]
        return levels

    def _at(self, time_us: int, rules: Rules, period_at: Callable[[int], Period]) -> Iterator[Level]:
        values, unsound, period = (
            defaultdict[SeriesRule, list[float]](list),
            set[SeriesRule](),
            period_at(time_us),
        )
        for series, samples in self._samples.items():
            times_us = samples.times_us
            after = bisect_left(times_us, time_us + 1)
            if not 0 < after < len(times_us):
                continue
            if times_us[after] - times_us[after - 1] > samples.longest_us:
                continue
            # The nearer of the samples on either side, unless only the other is under the same stamp.
            other_block, _, _, index = min(
                (
                    any(its[0] != period[0] for its in ends),
                    any(its != period for its in ends),
                    abs(times_us[at] - time_us),
                    at,
                )
                for at in (after - 1, after)
                for ends in [(period_at(times_us[at]), period_at(samples.values[at][1]))]
            )
            for use in rules.gauge_uses(series):
                if time_us % use.rule.tick_us == 0:
                    values[use.rule].append(samples.values[index][0])
                    unsound |= {use.rule} if other_block else set()
        for rule, each in values.items():
            total = sum(each) * rule.scale
            yield Level(rule, time_us, total if math.isfinite(total) else math.nan, rule not in unsound)
