"""Which names a process lacks, though its kin have them, as when a deploy renames one. No I/O, and no clock.

Kin are the processes of one agent that have one job or service, and count requests in one metric. A name that
has yet to count looks like one that was renamed, so a process is held to it only on evidence:

1. Its kin count nearly every request in that name, and it has served `_REQUESTS` without it.
2. Or all its kin once had the name, and at their pace it would have used it in `_READINGS` readings.

So a leader's own series, a rare event and one process's burst of errors are asked of no other. Nor is a
series whose selector rules out the labels of the process's requests.
"""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass
from functools import cache, lru_cache, partial
from typing import NamedTuple

from switchback.agent.series.intervals import Increase
from switchback.agent.series.name_use import Kind, Side, Usage, hashed
from switchback.agent.series.other_counts import OtherCounts, stem_of
from switchback.agent.series.points import MAX_SERIES, Labels, Series
from switchback.agent.series.rules import Listings, Rules, Term
from switchback.schedule.selectors import matches
from switchback.wire.series import NameUse, SeriesRule

_REQUESTS, _READINGS = 100, 20
_NEARLY_ALL = 0.9
_OF_A_KIND = "job", "service_name"


class Pairing(NamedTuple):
    """The side that goes with the requests of a metric."""

    side: Side
    beside: str


@dataclass
class Kin:
    """What those that have the name have counted, in all."""

    lacked_us: int
    """When one was last without it, or else when the first was read."""
    whole_us: int = 0
    """When all of them were known to have it."""
    requests: float = 0.0
    count: float = 0.0
    readings: int = 0
    """Those in which the name was used."""
    share: float = 0.0
    """Of the latest requests, that were counted in the name."""

    @property
    def counts_nearly_all(self) -> bool:
        return self.count >= max(_NEARLY_ALL * self.requests, _REQUESTS)


@dataclass
class _Lack:
    since_us: int
    kin_requests: float
    kin_readings: int
    """Both as they were when `waiting` began."""
    waiting: float = 0.0
    """Its requests since its kin last had any."""
    served: float = 0.0
    count: float = 0.0
    readings: float = 0.0
    """Both as they would be at the pace of its kin."""

    def add(self, requests: float, kin: Kin, side: Side, now_us: int) -> None:
        kin.lacked_us = max(kin.lacked_us, now_us)
        if self.since_us <= kin.whole_us:  # It was only read later than the others.
            kin.whole_us = 0
        if side.counts and kin.counts_nearly_all:
            self.count += requests * min(kin.share, 1)
        self.waiting += requests
        self.served += requests
        if (theirs := kin.requests - self.kin_requests) > 0:
            self.readings += bool(kin.whole_us) * self.waiting * (kin.readings - self.kin_readings) / theirs
            self.kin_requests, self.kin_readings, self.waiting = kin.requests, kin.readings, 0.0


class Kinship:
    """For one source."""

    def __init__(self, kins: dict[tuple[Pairing, Hashable], Kin]) -> None:
        self._kins = kins
        self._kind: Kind | None = None
        self._usages: dict[Side, Usage] = {}
        self._lacks: dict[Pairing, _Lack | None] = {}
        self._gauges: set[SeriesRule] = set()
        """Those that its process has had. `levels` judges one that leaves."""
        self.others = OtherCounts()
        self._stems: dict[Side, set[str]] = {}

    def note_restart(self) -> None:
        self._gauges.clear()
        self.others.note_restart()

    def see(
        self,
        increases: Iterable[Increase],
        gauges: set[SeriesRule],
        is_shown: Callable[[Term], bool],
        rules: Rules,
        listings: Listings,
        now_us: int,
        longest_us: int,
    ) -> None:
        """`gauges` are those with a value other than 0."""
        by_role = defaultdict[tuple[tuple[Side, ...], tuple[Pairing, ...]], float](float)
        for each in increases:
            if each.point:
                by_role[_role(rules, each.series)] += each.point.count
                if self._kind is None:
                    self._kind = _kind_of((each.series.labels, each.series.shared, *listings))
        counts, requests = defaultdict[Side, float](float), defaultdict[Pairing, float](float)
        for (sides, pairings), count in by_role.items():
            for side in sides:
                counts[side] += count
            for pairing in pairings:
                requests[pairing] += count
        shown = {Side(term.rule, term.is_per) for term in rules.terms if is_shown(term)}
        self._gauges |= {side.rule for side in shown if side.rule.tick_us}
        known = (pairing for pairing in self._lacks if pairing.side.rule in rules.rules)
        before, lacks = self._lacks, dict[Pairing, _Lack | None].fromkeys((*known, *requests))
        for pairing in lacks:
            side, kin = pairing.side, self._kins.setdefault((pairing, self._kind), Kin(now_us))
            if side not in shown and side.rule not in self._gauges:
                lack = lacks[pairing] = before.get(pairing) or _Lack(now_us, kin.requests, kin.readings)
                lack.add(requests[pairing], kin, side, now_us)
            elif requests[pairing]:
                kin.requests += requests[pairing]
                kin.count += counts[side]
                kin.readings += bool(counts[side]) or side.rule in gauges
                kin.share = counts[side] / requests[pairing]
                kin.whole_us = kin.whole_us or now_us * (now_us - kin.lacked_us > longest_us)
        self._lacks = lacks
        self._note_usage(rules, shown, counts, gauges, requests)

    def _note_usage(
        self,
        rules: Rules,
        shown: set[Side],
        counts: defaultdict[Side, float],
        gauges: set[SeriesRule],
        requests: dict[Pairing, float],
    ) -> None:
        self._stems = {}
        for rule, is_per, selector in rules.terms:
            self._stems.setdefault(Side(rule, is_per), set()).add(stem_of(selector.family))
        self._usages = {side: self._usages.get(side) or Usage() for side in self._stems}
        served = {pairing.side for pairing, count in requests.items() if count}
        works = cache(lambda: any(counts.values()) or self.others.may_have_worked())
        for side, usage in self._usages.items():
            if side in shown:
                usage.see_shown(bool(counts[side]) or side.rule in gauges)
            elif side.counts:
                usage.see_absent(usage.was_shown or usage.is_without or works())
            else:
                usage.see_absent(bool(side.rule.tick_us) or side in served)
        if not self._kind:
            by_metric = defaultdict[str, float](float)
            for (side, beside), count in requests.items():
                if side.counts and count:
                    by_metric[beside] = min(by_metric[beside] or count, count)
            self.others.measure(by_metric)
        self.others.drop_page()

    def told(self, listings: Listings) -> Iterator[NameUse]:
        """For the servers, which see the processes of every agent."""
        kind = _kind_of(listings) if self._kind is None else self._kind
        paired = {pairing.side for pairing in self._lacks}
        for side, usage in self._usages.items():
            if usage.was_shown or kind or side in paired:
                yield usage.told(side, kind)
        for pairing, lack in self._lacks.items():
            if (side := pairing.side).counts:
                use = partial(NameUse, side.rule.metric, side.key(kind, pairing.beside), True)
                in_step = self.others.in_step.get(pairing.beside, frozenset())
                unread = hashed(in_step.difference(*self._stems.values()))
                if lack is None and self._kins[pairing, self._kind].counts_nearly_all:
                    yield use(steady=1, also=unread)
                elif lack is None or lack.served < _REQUESTS:
                    yield use(quiet=1)
                elif (
                    kind
                    or self._usages[side].was_shown
                    or in_step & self._stems[side]
                    or not self.others.is_known
                ):
                    yield use(without=1)
                else:  # With no job, it may be of another service.
                    yield use(waiting=1, instead=unread) if unread else use(quiet=1)

    def lacked(self) -> list[Pairing]:
        """Those that it is held to, and lacks."""
        lacks = ((pairing, lack) for pairing, lack in self._lacks.items() if lack)
        return [pairing for pairing, lack in lacks if lack.count >= _REQUESTS or lack.readings >= _READINGS]


def lacking(side: Side) -> str:
    return (
        f"It serves requests without {side.rule.per if side.is_per else side.rule.series}, which others of "
        "its kind have. If that was renamed, add both names, as in OLD + NEW. Or else export it as 0"
    )


def _kind_of(labels: Iterable[Labels]) -> Kind:
    return frozenset(pair for its in labels for pair in its if pair[0] in _OF_A_KIND)


@lru_cache(2 * MAX_SERIES)
def _role(rules: Rules, series: Series) -> tuple[tuple[Side, ...], tuple[Pairing, ...]]:
    """The sides that it adds to, and those that go with its requests."""
    sides = tuple({Side(use.rule, use.is_per): None for use in rules.uses(series)})
    views, pairings = list(rules.labels_of(series)), dict[Pairing, None]()
    for own in (each.rule for each in sides if each.counts and not each.rule.spread_us):
        for rule, is_per, selector in rules.terms:
            side = Side(rule, is_per)
            if rule == own:
                pairings |= {} if side.counts else {Pairing(side, own.metric): None}
            elif (side.counts or rule.tick_us) and any(
                matches(tuple(m for m in selector.matchers if m.label in labels), labels) for labels in views
            ):
                pairings[Pairing(side, own.metric)] = None
    return sides, tuple(pairings)
