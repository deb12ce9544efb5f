"""Sudden increases of a source that does not say which process they are of. No I/O, and no clock.

A step from one worker's count up to another's looks like a burst of traffic. Only what follows tells them
apart: traffic goes on, or at least never falls back. So a spike waits, and its block waits with it.
"""

from collections import defaultdict, deque
from typing import NamedTuple

from switchback.agent.series.counters import measuring
from switchback.agent.series.increases import Increases, Standing
from switchback.agent.series.intervals import Doubt, Interval, earliest_us
from switchback.agent.series.points import MEMORY, Series
from switchback.agent.series.rows import MAX_ROWS
from switchback.agent.series.rules import Rules
from switchback.clock import SECOND_US

SCRAPED_WAIT_US, EXPORTED_WAIT_US = 30 * SECOND_US, 65 * SECOND_US
"""Or `MEMORY` readings, if they come sooner. In the second, each process exports again by default."""
LEAST = 100
"""No interval of so few measurements is a spike."""
_SPIKE, FREAK = 2, 10
"""Times the most of any recent interval. A freak, or a spike after a fall, needs more like it to count."""
_ALIKE = 4
"""So many spikes of about one size are the target's new pace."""

SPIKE = (
    "leapt as it would if it came from another process. Give each process its own address and "
    "process_start_time_seconds, or its own service.instance.id"
)


class _Held(NamedTuple):
    interval: Interval
    size: float
    reading: int
    at_us: int
    series: Series
    before: Standing
    """Of the series that grew most."""
    is_general: bool
    """No series that moved kept to its usual pace. Another process would have had more of everything."""


class Spikes:
    def __init__(self, increases: Increases) -> None:
        self._increases = increases
        self._held: list[_Held] = []
        self._sizes: deque[float] = deque(maxlen=MEMORY)
        """Of the latest intervals that were counted and not empty."""
        self._most: dict[str, float] = {}
        """By name, in any interval that was no spike."""
        self._freaks: deque[float] = deque(maxlen=_ALIKE)
        self._gaps_us: deque[int] = deque(maxlen=2 * _ALIKE)
        self._reading = self._at_us = self._emptied = 0
        """The last is the latest reading that had no increase."""

    @property
    def held_from_us(self) -> int | None:
        return earliest_us(held.interval for held in self._held)

    def sift(
        self, interval: Interval, rules: Rules, now_us: int, final: bool
    ) -> tuple[list[Interval], list[Doubt]]:
        """Return the earlier intervals that count after all, then this or an empty one, and the doubts."""
        self._reading, is_scraped = self._reading + 1, self._increases.lives.is_anonymous
        self._gaps_us.append(now_us - (self._at_us or now_us))
        self._at_us, self._emptied = now_us, self._emptied if interval.increases else self._reading
        if is_scraped or self._increases.may_be_mixed:
            interval = self._weigh(interval, rules, now_us)
        refuted = self._held if any(map(self._fell_back, self._held)) else []
        counted, waiting, wait_us = [], [], SCRAPED_WAIT_US if is_scraped else EXPORTED_WAIT_US
        for held in self._held if not refuted else ():
            is_due = final or now_us - held.at_us >= wait_us or self._reading - held.reading >= MEMORY
            if self._has_gone_on(held) or (is_due and not self._is_freak(held)):
                counted.append(held.interval)
                self._sizes.append(held.size)
            elif is_due:
                refuted.append(held)
                self._freaks.append(held.size)
            else:
                waiting.append(held)
        self._held = waiting
        doubts = [
            Doubt(each.series, each.from_us, each.to_us, SPIKE, each.point.count)
            for held in refuted
            for each in held.interval.increases
        ]
        return [*counted, interval], doubts

    def _weigh(self, interval: Interval, rules: Rules, now_us: int) -> Interval:
        """By its measurements. A storm of errors among the usual requests is no spike."""
        *earlier_us, gap_us = self._gaps_us
        usual_us = max(earlier_us, default=0)
        was_unread = self._increases.lives.is_anonymous and gap_us > 2 * usual_us > 0
        counts = {
            each.series: each.point.count
            for each in interval.increases
            if measuring(rules, each.series, each.point) and each.point.count <= MAX_ROWS
        }
        size = sum(counts.values()) * (usual_us / gap_us if was_unread else 1)
        by_name: dict[str, float] = defaultdict(float)
        for series, count in counts.items():
            by_name[series.name] += count
        if size <= max(_SPIKE * max(self._sizes, default=0), LEAST):
            self._sizes.extend([size] if size else [])
            self._most |= {name: max(count, self._most.get(name, 0)) for name, count in by_name.items()}
            return interval
        series = max(counts, key=counts.__getitem__)
        now = self._increases.standing(series)
        before = now._replace(value=now.value - counts[series])
        is_general = all(each > _SPIKE * self._most.get(name, 0) for name, each in by_name.items())
        self._held.append(_Held(interval, size, self._reading, now_us, series, before, is_general))
        return Interval([], set())

    def _fell_back(self, held: _Held) -> bool:
        """One fall to somewhere else may be a reset."""
        now, before = self._increases.standing(held.series), held.before
        if not (now.falls > before.falls + 1 or (now.falls > before.falls and now.value >= before.value)):
            return False
        if now.falls > 1:
            self._increases.note_turns(held.series)
        return True

    def _has_gone_on(self, held: _Held) -> bool:
        """A new target has no pace yet, and should not look idle for long."""
        if held.size <= _SPIKE * max(self._sizes, default=0):
            return True
        alike = {each.reading for each in self._held if _SPIKE * each.size >= held.size}
        is_new = self._increases.lives.is_anonymous and not (self._sizes or held.before.fell_lately)
        needed = 2 if is_new else _ALIKE
        return alike.issuperset(range(held.reading, held.reading + needed))

    def _is_freak(self, held: _Held) -> bool:
        sizes = [*self._freaks, *(each.size for each in self._held)]
        is_rare = sum(_SPIKE * size >= held.size for size in sizes) < _ALIKE
        usual, is_steady = max(self._sizes, default=min(sizes)), self._emptied < held.reading < self._reading
        most = FREAK * (usual if is_steady else max(usual, LEAST))
        return held.is_general and is_rare and (held.size > most or held.before.fell_lately)
