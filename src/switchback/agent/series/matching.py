"""Whether a source's series can make each metric, and if not, why. No I/O.

A selector that matches nothing is a true zero only on evidence: the source has series of that name, with
those labels, and just one label has yet to take the value that is asked for.

A name must stand for one kind of series, in one unit, in all of an agent's sources. Or else it is refused.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from enum import IntEnum
from functools import lru_cache
from itertools import islice
from typing import Literal, NamedTuple

from switchback.agent.series.peers import Peers
from switchback.agent.series.points import NO_BUCKETS, Page, Point, Series, target_of
from switchback.agent.series.rules import Rules, Term
from switchback.schedule.selectors import Matcher, matches
from switchback.wire.series import SeriesRule

ONLY_ON_ERRORS = "error_type"
"""By OpenTelemetry's conventions, a request that succeeds does not have this attribute."""
_LISTED = 6
_BITS = 52
"""Of a number on the wire."""


class Grade(IntEnum):
    UNSEEN = 0
    """Nothing says whether it could match. Many clients show a counter only once it has counted."""
    WRONG = 1
    ZERO = 2
    MATCHED = 3


class Finding(NamedTuple):
    kind: Literal["blind", "absent"]
    text: str
    effect: Literal["none", "invalid", "unmatched"] = "none"
    """On the measurements that the source still makes of the metric."""


class _Evidence(NamedTuple):
    grade: Grade
    text: str = ""


class Matching:
    """For one source. What an earlier page has shown still holds, unless a later one contradicts it."""

    def __init__(self, peers: Peers) -> None:
        self._possible, self._meanings = peers.possible, peers.meanings
        self._evidence: dict[Term, _Evidence] = {}
        self._source = object()
        self._matched_us: dict[Term, int] = {}
        """When an export last matched, by the source's clock."""
        self._shapes: dict[Term, str] = {}
        self._units: dict[Term, str] = {}
        """Of the terms that have matched."""

    def forget(self) -> None:
        """Its process has gone, and the next may spell a series otherwise.

        A sum's term stays possible, or every block between two runs of a job would be named.
        """
        known = dict(self._evidence)  # A thread may still be at work on a meter that has been given up.
        self._evidence = {term: each for term, each in known.items() if not term.rule.per}
        for term in known:
            self._possible.get(term, set()).discard(self._source)

    def lapse(self, names: set[str]) -> None:
        """The source has stopped showing these, so a ratio's zeros are in doubt until it does again."""
        for term in self._evidence:
            if term.rule.per and any(map(term.reads, names)):
                self._evidence[term] = _Evidence(Grade.UNSEEN, f"No series is named {term.selector.name}")
                self._possible.get(term, set()).discard(self._source)

    def see(self, page: Page, rules: Rules, whole: bool = True) -> None:
        by_name: dict[tuple[str, bool], list[tuple[Series, Point]]] = defaultdict(list)
        for are_gauges, points in (False, page.points), (True, page.levels):
            for each in points:
                by_name[each[0].name, are_gauges].append(each)
        before, self._evidence = self._evidence, {}
        for term in rules.terms:
            names = {term.selector.name, term.selector.family}
            family = [
                (series, point)
                for name in filter(term.reads, names)
                for series, point in by_name[name, bool(term.rule.tick_us)]
                if name == term.selector.name or point.buckets is not None
            ]
            for kind, unit in _meanings(term, family, rules):
                self._meanings[term.rule, term.selector.name].add(f"{kind} in {unit}" if unit else kind)
                self._units[term] = unit
            new, old = _evidence(term, family, page, rules), before.get(term)
            if new.grade >= Grade.ZERO and not term.rule.per:
                self._possible[term].add(None)
            if new.grade >= Grade.ZERO and family:
                self._matched_us[term] = family[0][1].end_us
            since_us = self._matched_us.get(term, 0)
            is_all = whole or all(not point.delta and point.start_us > since_us for _, point in family)
            replaces = old is None or new.grade >= old.grade or (is_all and new.grade is Grade.WRONG)
            self._evidence[term] = new if replaces or old is None else old
            if new.grade is Grade.MATCHED and not (term.rule.per or term.rule.tick_us):
                used = (point for series, point in family if _is_used(term, series, rules))
                self._shapes[term] = _wrong_shape(term, islice(used, _LISTED))
            if term.rule.is_mean and term.rule in rules.sums:
                self._shapes[term] = _several_series(term, family, rules)

    def units(self) -> dict[str, str]:
        """Of the metrics whose unit no file fixes. Only the servers can compare them between agents."""
        by_metric: dict[str, set[str | None]] = defaultdict(set)
        for term in self._evidence:
            by_metric[term.rule.metric].add(self._units.get(term))
        known = ((metric, units) for metric, units in by_metric.items() if any(units) and None not in units)
        return {metric: " and ".join(sorted(filter(None, units))) for metric, units in known}

    def lacks(self) -> dict[str, int]:
        """For each sum of which the source has a term, a bit for each that none of the agent's has shown."""
        by_rule: dict[SeriesRule, list[Term]] = defaultdict(list)
        for term in self._evidence:
            by_rule[term.rule] += [] if term.rule.per else [term]
        bits: dict[str, int] = defaultdict(int)
        for rule, terms in by_rule.items():
            if len(terms) > 1 and any(self._evidence[term].grade >= Grade.ZERO for term in terms):
                for at, term in enumerate(terms):
                    bits[rule.metric] |= (not self._possible.get(term)) << at % _BITS
        return bits

    def findings(self) -> dict[str, Finding]:
        by_rule: dict[SeriesRule, dict[Term, _Evidence]] = defaultdict(dict)
        for term, evidence in self._evidence.items():
            by_rule[term.rule][term] = evidence
        found = ((rule.metric, self._finding(rule, terms)) for rule, terms in by_rule.items())
        return {metric: finding for metric, finding in found if finding}

    def _finding(self, rule: SeriesRule, terms: dict[Term, _Evidence]) -> Finding | None:
        for name in sorted(term.selector.name for term in terms):
            if len(meanings := self._meanings[rule, name]) > 1:
                return Finding("blind", _ambiguous(name, rule, meanings), "invalid")
        counts = [each for term, each in terms.items() if term.is_per or not rule.per]
        tops = [each for term, each in terms.items() if rule.per and not term.is_per]
        if (best := max(counts)).grade < Grade.MATCHED:
            if any(each.grade is Grade.MATCHED for each in tops):
                return Finding("blind", f"{best.text}. Both sides of a ratio must come from one source")
            return Finding("absent", best.text)
        if shape := max(self._shapes.get(term, "") for term in terms):
            return Finding("blind", shape, "invalid" if rule.is_mean else "none")
        if (best := max(tops or counts)).grade is Grade.WRONG:
            return Finding("blind", best.text, "invalid")
        for term in (term for term, each in terms.items() if each.grade >= Grade.ZERO):
            self._possible[term].add(self._source)
        if unseen := [each for term, each in terms.items() if not self._possible.get(term)]:
            remedy = "If the name and labels are right, have the service export that series as 0"
            return Finding("absent", f"{unseen[0].text}. {remedy}", "unmatched")
        return None


def _meanings(term: Term, family: list[tuple[Series, Point]], rules: Rules) -> Iterator[tuple[str, str]]:
    """The kinds of series that it reads, each with its unit."""
    rule, is_per, selector = term
    seen = set[tuple[str, str, bool]]()
    for series, point in family:
        is_histogram = point.buckets is not None
        if (key := (series.name, series.unit, is_histogram)) in seen or not _is_used(term, series, rules):
            continue
        seen.add(key)
        unit, _ = term.unit_of(series)
        if is_histogram:
            is_count = is_per if selector.name == series.name else selector.name.endswith("_count")
            yield "a histogram", "" if is_count else unit
        elif rule.per or rule.tick_us:
            yield "a counter" if rule.per else "a gauge", unit


def _ambiguous(name: str, rule: SeriesRule, meanings: set[str]) -> str:
    remedy = "Name one, by its unit as in NAME_seconds, by _total for a counter, or by a label"
    converts = "" if rule.per else '. Or give the metric a unit, such as unit = "ms", to convert them'
    return f"{name} stands for both {' and '.join(sorted(meanings)[:2])}. {remedy}{converts}"


def _evidence(term: Term, family: list[tuple[Series, Point]], page: Page, rules: Rules) -> _Evidence:
    rule, _, selector = term
    is_gauge = page.is_gauge.get(selector.name, page.is_gauge.get(selector.family))
    if rule.tick_us and page.is_gauge.get(selector.name) is False:
        return _Evidence(
            Grade.WRONG, f"{selector.name} is not a gauge. Remove `gauge`, and give a counter `per`"
        )
    if is_gauge and not rule.tick_us and not family:
        return _Evidence(
            Grade.WRONG, f'{selector.name} is a gauge. Give it gauge = "mean" or "sum", and no `per`'
        )
    if any(_is_used(term, series, rules) for series, _ in family):
        return _Evidence(Grade.MATCHED)
    nothing = f"No series matches {selector}"
    if not family:
        refusals = (why for series, why in page.refused.items() if term.reads(series.name))
        if why := next(refusals, ""):
            return _Evidence(Grade.UNSEEN, f"{selector.name} {why}")
        if is_gauge is None:
            return _Evidence(Grade.UNSEEN, f"No series is named {selector.name}")
        return _Evidence(Grade.ZERO, nothing)
    values: dict[str, set[str]] = defaultdict(set)
    hopeful = [each for each in selector.matchers if _is_within_per(each, term, rules)]
    for series, _ in family:
        for labels in rules.labels_of(series):
            missed = [each for each in selector.matchers if not matches((each,), labels)]
            if len(missed) == 1 and missed[0] in hopeful and _could_match(missed[0], labels):
                return _Evidence(Grade.ZERO, f"{nothing}: it has {_shown(missed[0].label, labels)}")
            for label, value in labels.items():
                values[label].add(value)
    for matcher in selector.matchers:
        label, seen = matcher.label, sorted(values.get(matcher.label, ()))
        if not seen and not matcher.accepts("") and label != ONLY_ON_ERRORS:
            others = ", ".join(sorted(values)[:_LISTED]) or "none"
            return _Evidence(
                Grade.WRONG, f"No series of {selector.name} has the label {label}. It has {others}"
            )
        if seen and not any(matcher.accepts(each) or _could_match(matcher, {label: each}) for each in seen):
            return _Evidence(Grade.WRONG, f"{matcher} can never match, since {label} is a number")
    return _Evidence(Grade.UNSEEN, nothing)


def _is_used(term: Term, series: Series, rules: Rules) -> bool:
    uses = rules.gauge_uses(series) if term.rule.tick_us else rules.uses(series)
    return any(use.rule == term.rule for use in uses) and any(
        matches(term.selector.matchers, labels) for labels in rules.labels_of(series)
    )


def _is_within_per(matcher: Matcher, term: Term, rules: Rules) -> bool:
    """A value that the other side of the ratio leaves out may well be misspelt."""
    pers = [each.selector for each in rules.terms if each.rule == term.rule and each.is_per]
    return (
        term.is_per
        or matcher.operator != "="
        or not pers
        or any(
            all(m.accepts(matcher.value) for m in per.matchers if m.label == matcher.label) for per in pers
        )
    )


def _could_match(matcher: Matcher, labels: dict[str, str]) -> bool:
    value = labels.get(matcher.label, "")
    return _accepts_a_number(matcher) if value.isdigit() else bool(value) or matcher.label == ONLY_ON_ERRORS


@lru_cache(256)
def _accepts_a_number(matcher: Matcher) -> bool:
    return matcher.value.isdigit() or any(matcher.accepts(str(number)) for number in range(10_000))


def _shown(label: str, labels: dict[str, str]) -> str:
    return f"other values of {label}" if label in labels else f"no {label}"


def _several_series(term: Term, family: list[tuple[Series, Point]], rules: Rules) -> str:
    used = {series.labels: target_of(series) for series, _ in family if _is_used(term, series, rules)}
    if len(used) == len({*used.values()}):
        return ""
    return (
        f"{term.selector} has several series in one source, so nothing says which to add before the mean. "
        'Choose one by its labels, or write gauge = "sum"'
    )


def _wrong_shape(term: Term, points: Iterable[Point]) -> str:
    name = term.selector.name
    for point in points:
        if point.buckets is None:
            return f'{name} is no histogram. A counter needs `per`, and a gauge needs gauge = "mean"'
        if term.rule.edges and NO_BUCKETS in point.buckets:
            return f"{name} has no buckets, so it gives a mean but no quantile. Export it as a histogram"
    return ""
