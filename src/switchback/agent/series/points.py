"""The one form that a scrape and an OTLP export both take."""

from bisect import bisect_left
from collections.abc import Mapping
from functools import lru_cache
from typing import NamedTuple

import msgspec

from switchback.schedule.selectors import matches, parse_selectors, plain_name
from switchback.wire.series import SeriesRule

MAX_SERIES = 100_000
"""Of one source, among those that some rule reads."""

Bucket = tuple[float, float]
"""Its lower and its upper edge."""
Labels = frozenset[tuple[str, str]]


class Series(msgspec.Struct, frozen=True, cache_hash=True, gc=False):
    name: str
    labels: Labels
    shared: Labels = frozenset()
    """Those of an OTLP resource and scope."""


class Point(msgspec.Struct, gc=False):
    """A counter's value, or a histogram's. Times are by the source's clock, and 0 if it gave none."""

    total: float = 0.0
    buckets: dict[Bucket, int] | None = None
    """Those that are not empty. None for a counter."""
    start_us: int = 0
    end_us: int = 0
    delta: bool = False

    def __bool__(self) -> bool:
        return bool(self.total or self.buckets)

    @property
    def count(self) -> int:
        return sum(self.buckets.values()) if self.buckets else 0

    def is_below(self, old: "Point") -> bool:
        """A histogram's sum may fall, since it may observe negative values."""
        return self.total < old.total if self.buckets is None else self.count < old.count

    def minus(self, old: "Point") -> "Point | None":
        """None if it cannot have grown from `old`. An exponential histogram merges buckets as it grows."""
        if self.buckets is None or old.buckets is None:
            return Point(self.total - old.total) if self.buckets is old.buckets else None
        left = dict(self.buckets)
        for bucket, count in old.buckets.items():
            if bucket not in left:
                ordered = sorted(left)
                at = bisect_left(ordered, bucket[1], key=lambda each: each[1])
                if at == len(ordered) or ordered[at][0] > bucket[0]:
                    return None
                bucket = ordered[at]
            left[bucket] -= count
        if min(left.values(), default=0) < 0:
            return None
        grown = {bucket: count for bucket, count in left.items() if count}
        return Point(self.total - old.total if grown else 0.0, grown)


class Reading(NamedTuple):
    points: list[tuple[Series, Point]]
    low_us: int
    high_us: int
    """The source took it between these, in fleet time."""
    shift_us: int
    """A time by the source's clock, plus this, is no later than its fleet time."""
    whole: bool
    """A scrape has every series. An export may not."""
    started_us: int = 0
    """When the process began, by its own clock, if it says."""


class Use(NamedTuple):
    """One selector's claim on a series."""

    rule: SeriesRule
    is_per: bool
    suffix: str
    """`_count` or `_sum` if it takes just that of a histogram."""
    labels: Labels
    """Those of the rule's that the series has. A value that is not listed is empty."""


class Rules:
    """Which series some rules read. Get it from `rules_of`, so that sources share its answers."""

    def __init__(self, rules: frozenset[SeriesRule]) -> None:
        self.rules = rules
        self.selectors = [
            (rule, is_per, selector)
            for rule in rules
            for is_per, text in ((False, rule.series), (True, rule.per))
            for selector in (parse_selectors(text) if text else ())
        ]
        self.names = frozenset(name for *_, each in self.selectors for name in (each.name, each.family))
        self.uses = lru_cache(2 * MAX_SERIES)(self._uses)

    def _uses(self, series: Series) -> tuple[Use, ...]:
        labels: Mapping[str, str] = dict(series.shared) | dict(series.labels)
        return tuple(
            Use(rule, is_per, selector.name.removeprefix(series.name), _listed(rule, labels))
            for rule, is_per, selector in self.selectors
            if series.name in (selector.name, selector.family) and matches(selector.matchers, labels)
        )


def _listed(rule: SeriesRule, labels: Mapping[str, str]) -> Labels:
    given = ((label, labels.get(plain_name(label)), values) for label, values in rule.labels)
    return frozenset((label, value if value in values else "") for label, value, values in given if value)


rules_of = lru_cache(8)(Rules)
NO_RULES = Rules(frozenset())
