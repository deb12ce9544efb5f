"""From an interval's increases to ordinary rows, one for each thing that the source counted. No I/O.

The rows of a metric have the source's own count and sum. Those of a histogram also lie in its buckets, all
equally far up them. Metrics share rows as far as their counts allow, so a request stays one measurement.
"""

import math
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from switchback.agent.series.points import Bucket, Point, Rules, Series
from switchback.wire.batch import Rows
from switchback.wire.series import SeriesRule
from switchback.wire.stamp import Stamp

Runs = list[tuple[float, int]]
"""Values, and how many times each stands in a row."""


@dataclass
class Sum:
    totals: list[float] = field(default_factory=list)
    count: float = 0.0
    buckets: Counter[Bucket] = field(default_factory=Counter)


class Columns:
    """What has no row yet waits for the next: an error may be counted just before its request is."""

    def __init__(self) -> None:
        self.uncountable: set[str] = set()
        """Metrics that take a counter for a histogram."""
        self._sums: dict[SeriesRule, Sum] = defaultdict(Sum)

    def take(self, increases: Iterable[tuple[Series, Point]], rules: Rules) -> dict[str, Runs]:
        sums = self._sums
        for series, point in increases:
            for rule, is_per, suffix in rules.uses(series):
                if not rule.per:
                    if point.buckets:
                        sums[rule].totals.append(point.total)
                        sums[rule].buckets.update(point.buckets)
                    else:
                        self.uncountable.add(rule.metric)
                    continue
                # A histogram with no suffix stands for its sum above the line, and for its count below.
                counts = point.buckets is not None and (suffix == "_count" or (is_per and not suffix))
                value = point.count if counts else point.total
                if not is_per:
                    sums[rule].totals.append(value)
                elif math.isfinite(value):
                    sums[rule].count += value
        columns: dict[str, Runs] = {}
        self._sums = defaultdict(Sum)
        for rule in rules.rules & sums.keys():
            each = sums[rule]
            total, count = _total(each.totals) * rule.scale, max(int(each.count), 0)
            if each.buckets:
                columns |= _in_buckets(rule, total, each.buckets)
            elif count:
                columns[rule.metric] = _shared(total, count)
            self._sums[rule] = Sum([] if count or each.buckets else [_total(each.totals)], each.count - count)
        return columns


def row_count(columns: dict[str, Runs]) -> int:
    return max((sum(count for _, count in runs) for runs in columns.values()), default=0)


def to_rows(columns: dict[str, Runs], stamps: tuple[Stamp, ...], time_us: int) -> list[Rows]:
    arrays = {name: _expanded(runs) for name, runs in sorted(columns.items())}
    groups, start = [], 0
    for end in sorted(set(map(len, arrays.values()))):
        reaching = {name: values[start:end] for name, values in arrays.items() if len(values) >= end}
        groups.append(Rows(stamps, array("q", [time_us]) * (end - start), reaching))
        start = end
    return groups


def _total(values: list[float]) -> float:
    try:
        return math.fsum(values)
    except (OverflowError, ValueError):
        return math.nan


def _shared(total: float, count: int) -> Runs:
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
    # What the buckets cannot hold goes to the unbounded one. A sum that contradicts them moves every value.
    rest, everywhere = spare - share * room, not (unbounded and spare >= 0)
    rest /= buckets.total() if everywhere else unbounded
    values = [
        (low + rest if high == math.inf else low + share * (high - low) + rest * everywhere, count)
        for low, high, count in edges
    ]
    if not rule.edges:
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
