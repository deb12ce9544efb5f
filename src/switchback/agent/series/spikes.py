"""Increases that may be no traffic, from a source that does not say. No I/O, and no clock.

A step from one worker's count up to another's looks like a burst, unless the source says which process it is.
So does a past that a new series brings, unless that says when it began. Only what follows tells them apart:
traffic goes on, or at least never falls back. So such an interval waits, and its block waits with it.
"""

from collections import defaultdict, deque
from statistics import median_high
from typing import NamedTuple

from switchback.agent.series.counters import measuring
from switchback.agent.series.increases import Increases, Standing
from switchback.agent.series.intervals import Doubt, Increase, Interval, earliest_us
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
PAST = (
    "has a new series that does not say when it began, and whose first value stands alone at over ten times "
    "the pace. That may be a past, so it counts from then on. Export it as 0 from the start"
)


class Sifted(NamedTuple):
    counted: Interval
    doubts: list[Doubt]
    """Of the increases that were taken out of it."""


def _doubts(increases: list[Increase], why: str) -> list[Doubt]:
    return [Doubt(each.series, each.from_us, each.to_us, why, each.point.count) for each in increases]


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
    size: float
    """0 unless it leapt."""
    reading: int
    at_us: int
    series: Series
    before: Standing
    """Of the series that grew most."""
    is_general: bool
    """No series that moved kept to its usual pace. Another process would have had more of everything."""
    firsts: list[Increase]
    """Undated first values that stand alone so far. The next reading decides on them."""
    pasts: list[Doubt]

    def judged_by(self, later: list[Increase], rules: Rules) -> "_Held":
        pasts = _standing_alone(self.firsts, later, rules)
        dropped = {each.series for each in pasts}
        kept = [each for each in self.interval.increases if each.series not in dropped]
        return self._replace(
            interval=self.interval._replace(increases=kept),
            size=max(0, self.size - sum(each.point.count for each in pasts)),
            firsts=[],
            pasts=_doubts(pasts, PAST),
        )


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

    def sift(self, interval: Interval, rules: Rules, now_us: int, final: bool) -> list[Sifted]:
        """Return the earlier intervals that are now decided, and then this or an empty one."""
        self._reading, is_scraped = self._reading + 1, self._increases.lives.is_anonymous
        self._gaps_us.append(now_us - (self._at_us or now_us))
        self._at_us, self._emptied = now_us, self._emptied if interval.increases else self._reading
        latest = interval.increases
        if waits := self._weigh(interval, rules, now_us):
            self._held, interval = [*self._held, waits], Interval([], set())
        fell_back = any(held.size and self._fell_back(held) for held in self._held)
        decided, waiting, wait_us = [], [], SCRAPED_WAIT_US if is_scraped else EXPORTED_WAIT_US
        for held in self._held:
            if held.firsts and (final or held.reading < self._reading):
                held = held.judged_by(latest, rules)
            is_due = final or now_us - held.at_us >= wait_us or self._reading - held.reading >= MEMORY
            is_traffic = self._has_gone_on(held) or (is_due and not self._is_freak(held))
            if is_traffic and not (fell_back or held.firsts):
                decided.append(Sifted(held.interval, held.pasts))
                self._sizes.extend([held.size] if held.size else [])
            elif is_due or fell_back:
                refuted = _doubts(held.interval.increases, SPIKE)
                decided.append(Sifted(Interval([], set()), refuted + held.pasts))
                self._freaks.extend([] if fell_back else [held.size])
            else:
                waiting.append(held)
        self._held = waiting
        return [*decided, Sifted(interval, [])]

    def _weigh(self, interval: Interval, rules: Rules, now_us: int) -> _Held | None:
        """By its measurements. A storm of errors among the usual requests is no spike."""
        undated = [each for each in interval.increases if each.is_undated]
        firsts = _standing_alone(undated, interval.increases, rules)
        only_firsts = (
            _Held(interval, 0, self._reading, now_us, firsts[0].series, Standing(), False, firsts, [])
            if firsts
            else None
        )
        if not (self._increases.lives.is_anonymous or self._increases.may_be_mixed):
            return only_firsts
        *earlier_us, gap_us = self._gaps_us
        # The last answer may have been slow, and have had the counts of when it was asked for.
        gap_us = max(gap_us, now_us - max((each.from_us for each in interval.increases), default=now_us))
        usual_us = median_high(earlier_us or [0])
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
            return only_firsts
        series = max(counts, key=counts.__getitem__)
        now = self._increases.standing(series)
        before = now._replace(value=now.value - counts[series])
        is_general = all(each > _SPIKE * self._most.get(name, 0) for name, each in by_name.items())
        return _Held(interval, size, self._reading, now_us, series, before, is_general, firsts, [])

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
        if held.size <= max(_SPIKE * max(self._sizes, default=0), LEAST):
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
