"""Which series each metric reads. No I/O."""

from collections.abc import Hashable, Iterator, Mapping
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

from switchback.agent.series.points import MAX_SERIES, Labels, Page, Series, target_of
from switchback.agent.series.units import conversion, is_named_in
from switchback.errors import InputError
from switchback.schedule.selectors import Selector, matches, parse_selectors, plain_name
from switchback.wire.series import SeriesRule

Listings = frozenset[Labels]
"""The labels that discovery gives a target. It may be listed several times, and still counts once."""
UNLISTED: Listings = frozenset([frozenset()])
OVERFLOW = "otel_metric_overflow", "true"
"""Marks the one series into which an OpenTelemetry SDK puts all that are beyond its limit."""
OVERFLOWED = (
    "has more series than its SDK keeps, and the rest are merged under otel.metric.overflow, so its values "
    "are invalid. Drop attributes in a view, or raise the SDK's cardinality limit"
)


class Term(NamedTuple):
    rule: SeriesRule
    is_per: bool
    selector: Selector

    def reads(self, name: str) -> bool:
        return name == self.selector.name or (name == self.selector.family and not self.rule.tick_us)

    def unit_of(self, series: Series) -> tuple[str, float]:
        """The unit that it reads this series in, unless its name or its metric says so, and the factor."""
        rule = self.rule
        word = series.unit or series.name.removesuffix("_total").removesuffix("_sum").rpartition("_")[2]
        is_count = self.is_per or self.selector.name == f"{series.name}_count"
        if factor := not is_count and conversion(word, rule.unit, rule.scale):
            return "", factor
        return "" if is_named_in(series.name, word) else series.unit, 1.0


class Use(NamedTuple):
    """One selector's claim on a series."""

    rule: SeriesRule
    is_per: bool
    suffix: str
    """`_count` or `_sum` if it takes just that of a histogram."""
    labels: Labels
    """Those of the rule's that the series has. A value that is not listed is empty."""
    factor: float
    """From the series' unit to that which the rule's `scale` expects."""
    is_sure: bool
    """Or else the series has overflowed, and nothing says how much of it the selector takes."""


class Rules:
    """Get it from `rules_of`, so that sources share its answers."""

    def __init__(self, rules: frozenset[SeriesRule], listings: Listings = UNLISTED) -> None:
        self.rules, self.listings = rules, listings
        self.terms = [
            Term(rule, is_per, selector)
            for rule in rules
            for is_per, text in ((False, rule.series), (True, rule.per))
            for selector in (parse_selectors(text) if text and _is_readable(rule) else ())
        ]
        counted = [selector for rule, _, selector in self.terms if not rule.tick_us]
        self.counters = frozenset(name for each in counted for name in (each.name, each.family))
        """With histograms and summaries."""
        self.histograms = self.counters - {each.name for each in counted}
        """Wanted only for their count or sum. A counter with such a name is another metric."""
        self.gauges = frozenset(selector.name for rule, _, selector in self.terms if rule.tick_us)
        self.names = self.counters | self.gauges
        self.sums = frozenset(a.rule for a, b in pairwise(self.terms) if a.rule == b.rule and a.rule.tick_us)
        """The gauges that add several selectors."""
        named = {matcher.label for term in self.terms for matcher in term.selector.matchers}
        named |= {plain_name(label) for rule in rules for label, _ in rule.labels}
        self._named = named | {label.removeprefix("exported_") for label in named}
        self.uses = lru_cache(2 * MAX_SERIES)(lambda series: self._uses(series, gauges=False))
        self.gauge_uses = lru_cache(2 * MAX_SERIES)(lambda series: self._uses(series, gauges=True))

    def under(self, listings: Listings) -> "Rules":
        """For a target. Those that differ only in labels that no rule names get the same object."""
        named = frozenset(frozenset(pair for pair in each if pair[0] in self._named) for each in listings)
        return rules_of(self.rules, named)

    def measured_as(self, rule: SeriesRule, series: Series, process: Hashable) -> Hashable:
        """The series of a gauge that have the same answer are added up into one measurement.

        A mean is over series, but for the terms of `a + b`. `matching` refuses a term that has several.
        """
        if not rule.is_mean:
            return process
        return target_of(series) if rule in self.sums else (series.name, series.labels, series.shared)

    def reads_any(self, page: Page) -> bool:
        counters, gauges = ((series for series, _ in each) for each in (page.points, page.levels))
        return any(map(self.uses, counters)) or any(map(self.gauge_uses, gauges))

    def labels_of(self, series: Series) -> Iterator[dict[str, str]]:
        """As Prometheus stores them: a target's label wins, and the series' own becomes `exported_NAME`."""
        for listing in sorted(map(sorted, self.listings)):
            labels = dict(series.shared) | dict(series.labels)
            for label, value in listing:
                if own := labels.get(label):
                    moved = f"exported_{label}"
                    while moved in labels:
                        moved = f"exported_{moved}"
                    labels[moved] = own
                labels[label] = value
            yield labels

    def _uses(self, series: Series, gauges: bool) -> tuple[Use, ...]:
        uses, views = [], list(self.labels_of(series))
        has_overflowed = OVERFLOW in series.labels
        for term in self.terms:
            rule, is_per, selector = term
            if bool(rule.tick_us) == gauges and term.reads(series.name):
                suffix = selector.name.removeprefix(series.name)
                factor = term.unit_of(series)[1]
                for labels in views:
                    known = tuple(m for m in selector.matchers if m.label in labels or not has_overflowed)
                    if matches(known, labels):
                        # Counters add up as they are merged, but a gauge may keep only its last value.
                        is_sure = known == selector.matchers and not (gauges and has_overflowed)
                        uses.append(Use(rule, is_per, suffix, _listed(rule, labels), factor, is_sure))
                        break
        return tuple(uses)


def _is_readable(rule: SeriesRule) -> bool:
    """One that another release accepted reads nothing here, which `status` shows, and stops no other."""
    try:
        return all(parse_selectors(text) for text in (rule.series, rule.per) if text)
    except InputError:
        return False


def _listed(rule: SeriesRule, labels: Mapping[str, str]) -> Labels:
    given = ((label, labels.get(plain_name(label)), values) for label, values in rule.labels)
    return frozenset((label, value if value in values else "") for label, value, values in given if value)


rules_of = lru_cache(4096)(Rules)
