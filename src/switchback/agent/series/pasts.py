"""First values that may hold a past. No I/O, and no clock.

A new series that does not say when it began may hold new events, or counts that its process has loaded. Only
what follows tells them apart, since traffic goes on. So such an interval waits for the next reading, and its
block waits with it.
"""

from collections import defaultdict
from typing import NamedTuple

from switchback.agent.series.counters import measuring
from switchback.agent.series.intervals import Increase, Interval, UncertainSpan, earliest_us
from switchback.agent.series.rules import Rules

LEAST, FREAK = 100, 10
"""A first value stands alone if it is over so many times the metric's other measurements, or the least."""

PAST = (
    "has a new series that does not say when it began, and whose first value stands alone at over ten times "
    "the pace. That may be a past, so it counts from then on. Export it as 0 from the start"
)


class Sifted(NamedTuple):
    counted: Interval
    doubts: list[UncertainSpan]
    """Of the increases that were taken out of it."""


def _standing_alone(firsts: list[Increase], beside: list[Increase], rules: Rules) -> list[Increase]:
    """New errors take the place of other requests, so the pace is that of a whole metric."""
    pace: dict[str, float] = defaultdict(float)
    for each in beside if firsts else ():
        if not each.is_undated:
            for metric in measuring(rules, each.series, each.point):
                pace[metric] += each.point.count
    return [
        each
        for each in firsts
        if (metrics := measuring(rules, each.series, each.point))
        and each.point.count > FREAK * max(LEAST, *(pace[metric] for metric in metrics))
    ]


class _Held(NamedTuple):
    interval: Interval
    firsts: list[Increase]
    """Those that stand alone so far."""

    def judged_by(self, later: list[Increase], rules: Rules) -> Sifted:
        pasts = _standing_alone(self.firsts, later, rules)
        dropped = {each.series for each in pasts}
        kept = [each for each in self.interval.increases if each.series not in dropped]
        doubts = [
            UncertainSpan(each.series, each.from_us, each.to_us, PAST, each.point.count) for each in pasts
        ]
        return Sifted(self.interval._replace(increases=kept), doubts)


class Pasts:
    def __init__(self) -> None:
        self._held: _Held | None = None

    @property
    def held_from_us(self) -> int | None:
        return earliest_us([self._held.interval]) if self._held else None

    def sift(self, interval: Interval, rules: Rules, final: bool) -> list[Sifted]:
        """Return the intervals that are now decided, and then this or an empty one."""
        latest, earlier, self._held = interval.increases, self._held, None
        decided = [earlier.judged_by(latest, rules)] if earlier else []
        if not (firsts := _standing_alone([each for each in latest if each.is_undated], latest, rules)):
            return [*decided, Sifted(interval, [])]
        if final:
            decided.append(_Held(interval, firsts).judged_by(latest, rules))
        else:
            self._held = _Held(interval, firsts)
        return [*decided, Sifted(Interval([], set()), [])]
