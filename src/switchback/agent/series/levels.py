"""From a source's gauges to their values at even ticks. No I/O, and no clock.

Every source of a cluster has the same ticks. So each is weighed by the time for which it lived, however often
it is read, and the values of one tick add up to the cluster's.

A scraped sample whose own time stands still is stale, as that of a dead container is. It is absent, and is
named if its name has no other series, or if it comes back.

A series that leaves a page has gone. But if it was not 0, and its process lives on with no other series of
that name, it is named until the name is back, there or on a page that had lacked it, as a new leader's has.
"""

import math
from bisect import bisect_left
from collections import defaultdict, deque
from collections.abc import Callable, Hashable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cache
from statistics import median_high
from typing import NamedTuple

from msgspec.structs import replace

from switchback.agent.series.identity import describes_another
from switchback.agent.series.intervals import DOWN, STALE, UncertainSpan
from switchback.agent.series.points import (
    MAX_SERIES,
    MEMORY,
    Page,
    Reading,
    Series,
    identity_of,
    process_of,
    target_of,
)
from switchback.agent.series.rules import OVERFLOWED, Rules
from switchback.agent.series.servers import Down
from switchback.clock import SECOND_US
from switchback.spans import Span
from switchback.wire.series import SeriesRule

STALE_US = 300 * SECOND_US
"""As in Prometheus, a sample stands for no longer than this."""
_MISSED = 3
"""Once its pace is known, it is stale when so many are overdue."""
_COLLECTION_US = SECOND_US // 10
"""The gauges of one collection may be timed so far apart."""

UNSAID = (
    "is no longer given by a source that lives, so it may have gone, or kept its value. Have it in every "
    "export or page, and give it as 0 once before it goes"
)
MAY_BE_CUT = (
    "is not on every page, and a page that has no length may have been cut short. Serve it with a "
    "Content-Length, or as OpenMetrics"
)

Period = tuple[tuple[int, ...], tuple[bool, ...]]
"""For each experiment, the block, and whether it is in its washout."""


class GaugePeriod(NamedTuple):
    blocks: tuple[int, ...]
    in_washout: tuple[bool, ...]
    guarded: frozenset[str]
    """The experiments that are in their guard window, where the next arm may already be serving."""

    def may_fill(self, tick: "GaugePeriod") -> bool:
        return self.blocks == tick.blocks and self.guarded <= tick.guarded


class Level(NamedTuple):
    rule: SeriesRule
    time_us: int
    value: float
    sound: bool
    """All its samples were taken in the blocks that it lies in."""
    reach_us: int
    """None of them was taken further from it than this."""


def nearer(time_us: int, taken: Sequence[Span], period_at: Callable[[int], GaugePeriod]) -> tuple[int, bool]:
    """Which sample gives a tick its value, and whether it was taken under the tick's own arms.

    It is the nearer of those on either side, unless only the other is under the same stamp.
    """
    period = period_at(time_us)
    other_block, _, _, index = min(
        (
            not (first.may_fill(period) and last.may_fill(period)),
            first != period or last != period,
            abs(low_us - time_us),
            at,
        )
        for at, (low_us, high_us) in enumerate(taken)
        for first, last in [(period_at(low_us), period_at(high_us))]
    )
    return index, not other_block


@dataclass
class _Samples:
    series: Series
    """As last seen. Its resource may have had other attributes before."""
    process: str
    instruments: set[int] = field(default_factory=set)
    """Those whose values its last sample adds up."""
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
    own_us: int = 0
    """The time that the last gave on a page, if any."""
    ended: bool = False
    ends_us: set[int] = field(default_factory=set)
    """Those of the times at which it ended. It had no value from there to the next."""

    @property
    def family(self) -> tuple[str, str]:
        """The series that share it are sampled together."""
        return self.series.name, self.process

    def end(self, stood_us: int) -> None:
        """Its last value stood for so long, unless it had gone stale."""
        stood_us = min(stood_us, self.gap_us or stood_us) if self.own_us else stood_us
        if not self.ended:
            self.times_us.append(self.times_us[-1] + max(stood_us, 1))
            self.values.append(self.values[-1])
            self.ends_us.add(self.times_us[-1])
        self.ended = True


def _family_on(page: Page, series: Series) -> tuple[str, str]:
    """Its name, and its process if the page passes on those of others."""
    return series.name, target_of(series)[0] if page.starts_us else ""


class Levels:
    def __init__(self, taken_up_us: dict[str, int]) -> None:
        """That is shared, as in `Peers`."""
        self.complete_us = 0
        """Every tick before this has been given."""
        self._samples: dict[Hashable, _Samples] = {}
        self._now_us = 0
        self._shown: set[Series] = set()
        """The gauges that it has had."""
        self._unsaid: dict[Hashable, tuple[Series, int, str]] = {}
        """Those that may still have a value, with the time since which that is not named, and the cause."""
        self._doubts: list[UncertainSpan] = []
        self._dead: set[Series] = set()
        self._cut_from_us = 0
        """Every page since this time may have been cut short. 0 if the last was whole."""
        self._last_values: dict[Series, float] = {}
        """On an exporter's last page."""
        self._stale: dict[Hashable, _Samples] = {}
        self._gaps_us: dict[tuple[str, str], deque[int]] = defaultdict(lambda: deque(maxlen=MEMORY))
        """By name and process, between the samples on a page that have their own times."""
        self._taken_up_us = taken_up_us
        self._gained_us: dict[str, int] = {}
        """Its own part of that."""
        self._families: set[tuple[str, str]] | None = None
        """Those on its process's last page."""
        self._dropped: dict[tuple[str, str], tuple[Series, int]] = {}
        """Those that have left it, each with one of its series, and the time of its last sample."""

    @property
    def series(self) -> int:
        return len(self._samples) + len(self._unsaid)

    @property
    def has_shown_any(self) -> bool:
        return bool(self._shown)

    def in_use(self) -> Iterator[Series]:
        return (each.series for each in self._samples.values() if each.values[-1][0] and not each.ended)

    def note_restart(self) -> None:
        self._families, self._dropped = None, {}

    def interrupt(self, at_us: int = 0) -> None:
        """Its process was gone by this time, or else at some time since its last reading."""
        for samples in self._samples.values():
            samples.end(at_us - samples.heard_us)

    def see(self, reading: Reading, rules: Rules, longest_us: int, down: Down) -> None:
        """`down` are the servers that are dead, as far as the page's counters show."""
        page, present, last_us = reading.page, set[Hashable](), self._now_us or reading.low_us
        self._now_us = max(self._now_us, reading.low_us)
        were_dead, dead = self._dead, self._dead_series(page, down)
        if len(self._shown) > 2 * MAX_SERIES:
            self._shown = set(dead)
        self._dead = dead
        lasts_us = {
            key: min(max(_MISSED * median_high(its), longest_us), STALE_US)
            for key, its in self._gaps_us.items()
        }
        for series, point in page.levels:
            if rules.gauge_uses(series) and page.is_gauge.get(series.name, True) and series not in dead:
                present.add(
                    key := identity_of(replace(series, instrument=0) if series.instrument else series)
                )
                if stale := self._stale.get(key):
                    if stale.own_us == point.end_us:
                        continue
                    del self._stale[key]
                    self._doubts += self._staleness(stale, reading)
                    self._gaps_us[stale.family].append(max(point.end_us - stale.own_us, 0))
                if self._cut_from_us and point.total and key not in self._samples:
                    self._unsaid.setdefault(key, (series, self._cut_from_us, MAY_BE_CUT))
                if (samples := self._samples.get(key)) is None:
                    samples = self._samples[key] = _Samples(series, process_of(series, point.end_us))
                time_us, high_us = reading.span_of(point)
                later_us = time_us - samples.times_us[-1] if samples.times_us else math.inf
                if series.instrument not in samples.instruments and abs(later_us) <= _COLLECTION_US:
                    samples.instruments.add(series.instrument)
                    samples.values[-1] = samples.values[-1][0] + point.total, high_us
                elif later_us > 1000:
                    samples.gap_us = time_us - samples.times_us[-1] if samples.times_us else 0
                    samples.longest_us = longest_us
                    if reading.whole and point.end_us:
                        samples.longest_us = lasts_us.get(samples.family, STALE_US)
                        if samples.own_us and not samples.ended:
                            self._gaps_us[samples.family].append(samples.gap_us)
                        samples.own_us = point.end_us
                    if samples.gap_us > samples.longest_us and not samples.ended and samples.values[-1][0]:
                        self._unsaid[key] = series, samples.times_us[-1], UNSAID
                    if unsaid := self._unsaid.pop(key, None):
                        self._doubts.append(UncertainSpan(series, unsaid[1], time_us, unsaid[2]))
                    samples.times_us.append(time_us)
                    samples.values.append((point.total, high_us))
                    samples.series, samples.instruments = series, {series.instrument}
                    samples.heard_us, samples.ended = reading.low_us, False
                    self._shown.add(series)
                if not rules.gauge_uses(series)[0].is_sure:
                    self._doubts.append(UncertainSpan(series, last_us, reading.high_us, OVERFLOWED))
        self._doubts += (
            UncertainSpan(each, last_us, reading.high_us, why) for each, why in page.refused.items()
        )
        if reading.whole:
            self._name_dropped(reading, rules, last_us, longest_us)
        for key, samples in self._samples.items():
            series = samples.series
            if not reading.whole:  # An exporter's pace was not known at its first export.
                samples.longest_us = longest_us
            elif samples.own_us:
                samples.longest_us = lasts_us.get(samples.family, STALE_US)
            if series in dead:
                samples.end(0)
            elif series in page.refused or (reading.whole and key not in present):
                if why := page.refused.get(series) or page.refused.get(Series(series.name, frozenset())):
                    self._unsaid.setdefault(key, (series, samples.times_us[-1], why))
                elif page.may_be_cut and samples.values[-1][0] and len(self._unsaid) < MAX_SERIES:
                    self._unsaid.setdefault(key, (series, samples.times_us[-1], MAY_BE_CUT))
                samples.end(reading.low_us - samples.heard_us)  # As in Prometheus.
            elif self._now_us - samples.heard_us > samples.longest_us and not samples.ended:
                samples.end(samples.gap_us)
                if samples.own_us:
                    self._stale[key] = samples
                elif samples.values[-1][0] and len(self._unsaid) < MAX_SERIES:
                    self._unsaid[key] = series, samples.times_us[-1], UNSAID
        if self._stale or self._gaps_us:
            self._review_stale(reading, present)
        self._cut_from_us = (self._cut_from_us or reading.low_us) * page.may_be_cut
        if reading.whole and not (page.refused or page.may_be_cut):  # What a scrape lacks has gone.
            self._unsaid = {key: each for key, each in self._unsaid.items() if key in present}
        self._doubts += (
            UncertainSpan(series, last_us, reading.high_us, DOWN, died=True) for series in dead | were_dead
        )

    def _name_dropped(self, reading: Reading, rules: Rules, last_us: int, longest_us: int) -> None:
        page, before = reading.page, self._families
        self._families = families = {_family_on(page, series) for series, _ in page.levels}
        for name, _ in () if before is None else families - before:
            self._taken_up_us[name] = self._gained_us[name] = reading.low_us
        for name, _ in (before or set()) - families:
            if self._taken_up_us.get(name) == self._gained_us.pop(name, 0):
                del self._taken_up_us[name]
        living = {"", *(instance for instance, _ in page.starts_us)}
        refused = {each.name for each in page.refused}  # Those are named for their own cause.
        if left := {family for family in (before or set()) - families if family[0] not in refused}:
            for each in self._samples.values():
                if (
                    (family := _family_on(page, each.series)) in left
                    and each.values[-1][0]
                    and not each.ended
                ):
                    self._dropped[family] = each.series, each.times_us[-1]
        for family, (series, since_us) in list(self._dropped.items()):
            is_back, back_us = family in families, self._taken_up_us.get(series.name, 0)
            has_moved = not is_back and back_us > since_us - longest_us
            is_its_own = family[1] in living and rules.gauge_uses(series) and not describes_another(series)
            if is_its_own and not has_moved and series not in self._dead and series.name not in refused:
                self._doubts.append(UncertainSpan(series, last_us, reading.low_us, UNSAID))
            if is_back or not is_its_own:
                del self._dropped[family]

    def _review_stale(self, reading: Reading, present: set[Hashable]) -> None:
        self._stale = {key: each for key, each in self._stale.items() if key in present}
        fresh = {each.family for each in self._samples.values() if not each.ended}
        for each in (each for each in self._stale.values() if each.family not in fresh):
            self._doubts += self._staleness(each, reading)
        for family in self._gaps_us.keys() - fresh - {each.family for each in self._stale.values()}:
            del self._gaps_us[family]

    @staticmethod
    def _staleness(stale: _Samples, reading: Reading) -> list[UncertainSpan]:
        return [UncertainSpan(stale.series, stale.times_us[-1], reading.high_us, STALE)] * bool(
            stale.values[-1][0]
        )

    def _dead_series(self, page: Page, down: Down) -> set[Series]:
        """An app's own gauges of a server may still move."""
        last = self._last_values
        self._last_values = {series: point.total for series, point in page.levels} if page.exported else {}
        if not down:
            return set()
        moving = {each.name for each, point in page.levels if each in down and last.get(each) != point.total}
        return {each for each in self._shown if each in down and each.name not in moving}

    def doubts(self) -> list[UncertainSpan]:
        """Since the last call."""
        doubts, self._doubts = self._doubts, []
        for key, (series, from_us, why) in self._unsaid.items():
            doubts.append(UncertainSpan(series, from_us, self._now_us, why))
            self._unsaid[key] = series, self._now_us, why
        return doubts

    def settle(
        self,
        from_us: int,
        rules_at: Callable[[int], Rules],
        period_at: Callable[[int], GaugePeriod],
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
        for key, samples in list(self._samples.items()):
            used = max(bisect_left(samples.times_us, to_us) - 1, 0)
            samples.ends_us.difference_update(samples.times_us[:used])
            del samples.times_us[:used], samples.values[:used]
            if samples.ended and samples.times_us[-1] <= to_us:
                del self._samples[key]
        return levels

    def _at(self, time_us: int, rules: Rules, period_at: Callable[[int], GaugePeriod]) -> Iterator[Level]:
        values, unsound = defaultdict[tuple[SeriesRule, Hashable], list[float]](list), set[SeriesRule]()
        reaches_us = defaultdict[SeriesRule, int](int)
        for samples in self._samples.values():
            times_us = samples.times_us
            after = bisect_left(times_us, time_us + 1)
            if not 0 < after < len(times_us):
                continue
            before_us = times_us[after - 1]
            if times_us[after] - before_us > samples.longest_us or before_us in samples.ends_us:
                continue
            spans = [(times_us[at], samples.values[at][1]) for at in (after - 1, after)]
            side, is_sound = nearer(time_us, spans, period_at)
            index = after - 1 + side
            value, latest_us = samples.values[index]
            taken_us = before_us if times_us[index] in samples.ends_us else times_us[index]
            for use in rules.gauge_uses(samples.series):
                if time_us % use.rule.tick_us == 0:
                    key = use.rule, rules.measured_as(use.rule, samples.series, samples.process)
                    values[key].append(value * use.factor if use.is_sure else math.nan)
                    reaches_us[use.rule] = max(reaches_us[use.rule], time_us - taken_us, latest_us - time_us)
                    unsound |= set() if is_sound else {use.rule}
        for (rule, _), each in values.items():
            total = sum(each) * rule.scale
            total = total if math.isfinite(total) else math.nan
            yield Level(rule, time_us, total, rule not in unsound, reaches_us[rule])
