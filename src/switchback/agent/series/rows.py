"""From an interval's increases to ordinary rows, one for each thing that the source counted. No I/O.

The rows of a metric have the source's own count and sum. Those of a histogram also lie in its buckets, all
equally far up them. Metrics share rows as far as their counts allow, so a request stays one measurement.
"""

import math
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from switchback.agent.series.counters import counting
from switchback.agent.series.points import NO_BUCKETS, Bucket, Labels, Point, Series
from switchback.agent.series.rules import OVERFLOWED, Rules
from switchback.agent.series.sums import IMPOSSIBLE_SUM, Sums
from switchback.wire.batch import Rows
from switchback.wire.labels import column_name, with_labels
from switchback.wire.series import SeriesRule
from switchback.wire.stamp import Stamp

MAX_ROWS = 8_000_000
"""From one reading."""

Runs = list[tuple[float, int]]
"""Values, and how many times each stands in a row."""
Table = dict[Labels, dict[str, Runs]]
"""By labels, and then by metric."""


@dataclass
class Sum:
    totals: list[float] = field(default_factory=list)
    count: float = 0.0
    buckets: Counter[Bucket] = field(default_factory=Counter)
    waited: bool = False
    """It has a total from an interval in which only other labels had rows."""
    share: float = 0.0
    """The part of earlier totals that belongs to a fraction of `count`, which had no row."""

    def absorb(self, other: "Sum") -> None:
        self.totals += other.totals
        self.count += other.count
        self.share += other.share
        self.waited |= other.waited


class Columns:
    """What has no row yet waits for the next: an error may be counted just before its request is."""

    def __init__(self) -> None:
        self.problems: dict[str, str] = {}
        """By metric."""
        self.invalid: dict[str, str] = {}
        """The metrics whose values in the latest table cannot be known, each with the cause."""
        self._sums: dict[SeriesRule, dict[Labels, Sum]] = {}
        self._checked = Sums()
        self._shared_labels: dict[SeriesRule, set[str]] = {}
        """Those that both sides of a ratio have. Any other would part a total from its count."""

    def drop_waiting(self, metrics: set[str] | None = None) -> set[str]:
        """Of these, or else of all. Return the metrics that had a total waiting."""
        sums = {rule: its for rule, its in self._sums.items() if metrics is None or rule.metric in metrics}
        self._sums = {rule: its for rule, its in self._sums.items() if rule not in sums}
        return {rule.metric for rule, its in sums.items() if any(any(each.totals) for each in its.values())}

    def take(self, increases: Iterable[tuple[Series, Point]], rules: Rules) -> Table:
        sums = self._sums = {rule: self._sums.get(rule) or defaultdict(Sum) for rule in rules.rules}
        self.invalid, errors = {}, defaultdict[tuple[str, str], float](float)
        for series, point in increases:
            for rule, is_per, suffix, labels, factor, is_sure in counting(rules, series, point):
                if suffix and point.buckets is None:  # The counter x has no x_count.
                    continue
                # A histogram with no suffix stands for its sum above the line, and its count below.
                counts = point.buckets is not None and (suffix == "_count" or (is_per and not suffix))
                if point and not is_sure:
                    self.invalid[rule.metric] = f"{series.name} {OVERFLOWED}"
                elif point.buckets and not counts and math.isfinite(point.total):
                    errors[rule.metric, series.name] += self._checked.error(rule.metric, series, point)
                if rule.spread_us:  # `spread` makes its measurements.
                    continue
                each = sums[rule][labels]
                if rule.per:
                    value = point.count if counts else point.total
                    if not is_per:
                        each.totals.append(value * factor)
                    elif math.isfinite(value):
                        each.count += value
                    if rule.labels:
                        self._narrow(rule, {label for label, _ in labels})
                elif point.buckets:
                    each.totals.append(point.total * factor)
                    each.buckets.update(point.buckets if factor == 1 else _scaled(point.buckets, factor))
        self.invalid |= {
            metric: f"{name} {IMPOSSIBLE_SUM}" for (metric, name), error in errors.items() if error > 0
        }
        table: Table = defaultdict(dict)
        for rule, by_labels in sums.items():
            sums[rule] = defaultdict(Sum)
            if rule.per:
                self._divide(rule, by_labels, table)
            for labels, each in by_labels.items():
                if each.buckets:
                    table[labels] |= _in_buckets(rule, _total(each.totals) * rule.scale, each.buckets)
            for column in (rule.metric, *(rule.edges or ())) if rule.metric in self.invalid else ():
                fill(table, column, column, math.nan)
        self.drop_waiting(set(self.invalid))
        return table

    def _narrow(self, rule: SeriesRule, labels: set[str]) -> None:
        shared = self._shared_labels.setdefault(rule, {label for label, _ in rule.labels})
        for label in shared - labels:
            self.problems[rule.metric] = f"It is not broken down by {label}, which its series do not share"
        shared &= labels

    def _divide(self, rule: SeriesRule, by_labels: dict[Labels, Sum], table: Table) -> None:
        if any(each.waited and each.count < 1 for each in by_labels.values()):
            self._narrow(rule, set())  # The two sides have different values, so it would wait for ever.
        shared, merged = self._shared_labels.get(rule, set()), defaultdict[Labels, Sum](Sum)
        for labels, each in by_labels.items():
            merged[frozenset(pair for pair in labels if pair[0] in shared)].absorb(each)
        busy = any(each.count >= 1 for each in merged.values())
        for labels, each in merged.items():
            total, count = _total(each.totals), max(int(each.count), 0)
            fraction, share = each.count - count, each.share
            if count:
                total += share
                share = total * fraction / each.count if fraction and math.isfinite(total) else 0.0
                table[labels][rule.metric], total = divided((total - share) * rule.scale, count), 0.0
            if total or fraction:
                self._sums[rule][labels] = Sum([total], fraction, waited=busy and bool(total), share=share)


def row_count(table: Table) -> int:
    return sum(max((sum(n for _, n in runs) for runs in each.values()), default=0) for each in table.values())


def counts_of(table: Table) -> Counter[str]:
    counts = Counter[str]()
    for columns in table.values():
        counts.update({name: sum(count for _, count in runs) for name, runs in columns.items()})
    return counts


def fill(table: Table, metric: str, column: str, value: float) -> None:
    """Give every row that has the metric this value in the column."""
    for columns in table.values():
        if metric in columns:
            columns[column] = [(value, sum(count for _, count in columns[metric]))]


def level_rows(
    metric: str, stamps: tuple[Stamp, ...], times_us: Sequence[int], values: Sequence[float]
) -> Rows:
    return Rows(stamps, array("q", times_us), {metric: array("d", values)})


def to_rows(table: Table, stamps: tuple[Stamp, ...], time_us: int) -> list[Rows]:
    groups = []
    for labels, columns in table.items():
        arrays, start = {name: _expanded(runs) for name, runs in sorted(columns.items())}, 0
        names = tuple(sorted(column_name(label, value) for label, value in labels if value))
        for end in sorted(set(map(len, arrays.values()))):
            reaching = {name: values[start:end] for name, values in arrays.items() if len(values) >= end}
            times_us = array("q", [time_us]) * (end - start)
            groups.append(Rows(stamps, times_us, with_labels(reaching, names, end - start)))
            start = end
    return groups


def _scaled(buckets: dict[Bucket, int], factor: float) -> Counter[Bucket]:
    scaled = Counter[Bucket]()
    for (low, high), count in buckets.items():
        scaled[low * factor, high * factor] += count
    return scaled


def _total(values: list[float]) -> float:
    try:
        return math.fsum(values)
    except (OverflowError, ValueError):
        return math.nan


def divided(total: float, count: int) -> Runs:
    """Whole numbers stay whole, so that 3 errors in 100 requests are three ones and 97 zeros."""
    if not total.is_integer():
        return [(total / count, count)]
    each, more = divmod(total, count)
    return [(each + 1, int(more)), (each, count - int(more))]


def _in_buckets(rule: SeriesRule, total: float, buckets: Counter[Bucket]) -> dict[str, Runs]:
    """As in PromQL, a first bucket begins at 0, or has no width if it ends at or below 0."""
    edges = [
        ((min(high, 0.0) if low == -math.inf else low) * rule.scale, high * rule.scale, count)
        for (low, high), count in sorted(buckets.items())
    ]
    spare = total - _total([low * count for low, _, count in edges])
    room = _total([(high - low) * count for low, high, count in edges if high < math.inf])
    unbounded = sum(count for _, high, count in edges if high == math.inf)
    share = min(spare / room, 1.0) if room else 0.0
    share = max(share / 2 if unbounded else share, 0.0)
    # What the buckets cannot hold goes to the unbounded one. A sum just beyond them moves every value.
    rest, everywhere = spare - share * room, not (unbounded and spare >= 0)
    rest /= buckets.total() if everywhere else unbounded
    values = [
        (low + rest if high == math.inf else low + share * (high - low) + rest * everywhere, count)
        for low, high, count in edges
    ]
    if not rule.edges or NO_BUCKETS in buckets:
        return {rule.metric: values}
    # No value can exceed its lower edge by more than all the values together exceed theirs.
    highs = [(high if high < math.inf else low + max(spare, 0.0), count) for low, high, count in edges]
    lows = [(low, count) for low, _, count in edges]
    return {rule.metric: values, rule.edges[0]: lows, rule.edges[1]: highs}


def _expanded(runs: Runs) -> "array[int] | array[float]":
    small = all(0 <= value < 256 and value == int(value) for value, _ in runs)
    values: array[float] = array("B" if small else "d")
    for value, count in runs:
        values += array(values.typecode, [int(value) if small else value]) * count
    return values
