"""First values of series that do not say when they began. No I/O, and no clock.

That the last reading lacked a series does not show that its counts are new: its process may have loaded
them. New traffic goes on, and new errors take the place of other requests. A past stands alone. So a value
that its metric's pace does not bear out waits for the next reading, and is a baseline unless that does.
"""

from collections import defaultdict

from switchback.agent.series.counters import measuring
from switchback.agent.series.intervals import Doubt, Increase, Interval, earliest_us
from switchback.agent.series.rules import Rules
from switchback.agent.series.spikes import FREAK, LEAST

PAST = (
    "has a new series that does not say when it began, and whose first value stands alone at over ten times "
    "the pace. That may be a past, so it counts from then on. Export it as 0 from the start"
)


def _standing_alone(firsts: list[Increase], beside: list[Increase], rules: Rules) -> list[Increase]:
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


class Pasts:
    def __init__(self) -> None:
        self._held: list[tuple[Interval, list[Increase]]] = []
        """Each with its values that stand alone so far."""

    @property
    def held_from_us(self) -> int | None:
        return earliest_us(interval for interval, _ in self._held)

    def admit(self, interval: Interval, rules: Rules) -> Interval:
        """Return it, or an empty one if it must wait."""
        firsts = [each for each in interval.increases if each.is_undated]
        if not (alone := _standing_alone(firsts, interval.increases, rules)):
            return interval
        self._held.append((interval, alone))
        return Interval([], set())

    def release(self, later: list[Increase], rules: Rules) -> list[tuple[Interval, list[Doubt]]]:
        """Those that waited, without the values that `later` does not bear out, which become doubts."""
        released, held, self._held = [], self._held, []
        for (increases, invalid), alone in held:
            doubts = [
                Doubt(each.series, each.from_us, each.to_us, PAST, each.point.count)
                for each in _standing_alone(alone, later, rules)
            ]
            dropped = {doubt.series for doubt in doubts}
            kept = [each for each in increases if each.series not in dropped]
            released.append((Interval(kept, invalid), doubts))
        return released
