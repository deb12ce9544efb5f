"""From a store's raw samples to the points of whole counters, histograms and gauges. No I/O.

Prometheus leaves its staleness markers out of a range, and VictoriaMetrics gives them as NaN, so a NaN is no
sample. Remote write delivers a classic histogram's parts separately, so a time counts once it has them all.
"""

import contextlib
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple

import msgspec

from switchback.agent.central.replicas import Copies, Replicas
from switchback.agent.central.scraped_twice import NO_TARGETS, TARGETS, Alike, scraped_twice
from switchback.agent.central.stored import NativeSample, Stored
from switchback.agent.series.exposition import CRASHES, START, counts_by_bucket
from switchback.agent.series.points import Bucket, Point, Series
from switchback.agent.series.rules import Rules
from switchback.agent.series.servers import UP_NAME
from switchback.errors import InputError
from switchback.schedule.selectors import NAME_LABEL, plain_name

USUAL_REPLICA_LABEL = "prometheus_replica"
_PARTS = "_bucket", "_count", "_sum"


class _Histogram(msgspec.Struct, gc=False):
    sum: str
    buckets: list[tuple[int, str, str, str]] = []


class Kind(IntEnum):
    COUNTER = 0
    """Or a histogram."""
    GAUGE = 1
    SIGN = 2
    """Of a process's life: its `up`, its start time, its workers' crashes, or a server's `NAME_up`."""


class Key(NamedTuple):
    kind: Kind
    series: Series


class Timeline(NamedTuple):
    """Of one series in one answer."""

    points: list[Point]
    """Those that are new, in order, each with its `end_us`."""
    replica: str = ""
    partial_us: int = 0
    """Set for a new histogram that may lack some of its parts: the time of its first sample."""


@dataclass
class Window:
    timelines: dict[Key, Timeline] = field(default_factory=dict)
    newest_us: int = 0
    refused: dict[str, str] = field(default_factory=dict)
    """The metrics that lack series which may be copies, each with what to do."""


class _Identity(NamedTuple):
    own: Series
    family: Series
    part: str | float | Bucket
    """Empty, `_count`, `_sum`, or a bucket's edge or edges."""
    copy: tuple[Series, str] | None
    """If a replica stored it: its name and all its other labels, and that replica."""


Parts = dict[str | float | Bucket, Stored]
_labels_of = msgspec.json.Decoder(dict[str, str]).decode
_histogram_of = msgspec.json.Decoder(_Histogram).decode


class Samples:
    """For one cluster. It remembers the last answer's labels, which are most of the work."""

    def __init__(self, replica_label: str | None) -> None:
        self._replica_label, self._replicas = replica_label or USUAL_REPLICA_LABEL, Replicas()
        self._can_find_copies = replica_label is not None
        self._identities: dict[bytes, _Identity] = {}
        self._sizes = defaultdict[str, set[int]](set)

    def window(
        self, answer: Iterable[Stored], rules: Rules, taken_us: Callable[[Key], int], whole_us: int
    ) -> Window:
        """`taken_us` says after when a sample is new. The store has all before `whole_us`."""
        with _readable():
            found = [(self._identities[bytes(each.metric)], each) for each in self._once_each(answer)]
            return self._window([each for each in found if each[1].samples], rules, taken_us, whole_us)

    def series_of(self, answer: Iterable[Stored]) -> set[Series]:
        with _readable():
            return {_identity(bytes(each.metric), self._replica_label).own for each in answer}

    def _window(
        self,
        found: list[tuple[_Identity, Stored]],
        rules: Rules,
        taken_us: Callable[[Key], int],
        whole_us: int,
    ) -> Window:
        window, families = Window(), defaultdict[Series, Parts](dict)
        window.newest_us = _us(max((stored.samples[-1].time_s for _, stored in found), default=0))
        refused = self._may_be_copies(found, rules, window)
        for (own, family, part, copy), stored in found:
            kinds = [Kind.SIGN] * _is_sign(own.name)
            if own not in refused:
                families[family][part] = stored
                kinds += [Kind.GAUGE] * (own.name in rules.gauges)
            for key in (Key(kind, own) for kind in kinds):
                points = [Point(value, end_us=at_us) for at_us, value in _new(stored, taken_us(key))]
                window.timelines[key] = Timeline(points, copy[1] if copy else "")
        for family, parts in families.items():
            counters = _counters(family, parts, rules, families, whole_us)
            whole = [
                each
                for each in counters
                if "" in each[1] or self._has_all_parts(family.name, each[1], whole_us)
            ]
            for series, its in (each for each in whole if each[0].name in rules.counters):
                key = Key(Kind.COUNTER, series)
                window.timelines[key] = Timeline(_points(its, taken_us(key)))
            if not whole and "" not in parts and family.name in rules.counters:
                first_us = _us(min(each.samples[0].time_s for each in parts.values()))
                if first_us > whole_us:
                    window.timelines[Key(Kind.COUNTER, family)] = Timeline([], partial_us=first_us)
        return window

    def _may_be_copies(
        self, found: list[tuple[_Identity, Stored]], rules: Rules, window: Window
    ) -> set[Series]:
        """Those of which one metric would read several. That metric is then `refused` in the window."""
        series = [(identity.own, stored) for identity, stored in found]
        self._can_find_copies = self._can_find_copies or any(own.name in TARGETS for own, _ in series)
        groups = (
            list(scraped_twice(series))
            if self._can_find_copies
            else [Alike([own for own, _ in series], NO_TARGETS)]
        )
        families, refused = {each.own: each.family for each, _ in found if groups}, set[Series]()
        for alike, why in groups:
            metrics = {own: _metrics_of(own, families[own], rules) for own in alike}
            readers = Counter(metric for its in metrics.values() for metric in its)
            doubled = {metric for metric, count in readers.items() if count > self._can_find_copies}
            for own in (own for own, its in metrics.items() if its & doubled):
                window.refused |= dict.fromkeys(metrics[own], why)
                refused.add(own)
        return refused

    def _once_each(self, answer: Iterable[Stored]) -> Iterator[Stored]:
        known, self._identities = self._identities, {}
        copies = defaultdict[Series, Copies](dict)
        for stored in answer:
            key = bytes(stored.metric)
            identity = self._identities[key] = known.get(key) or _identity(key, self._replica_label)
            if not identity.copy:
                yield stored
            elif stored.samples:
                series, replica = identity.copy
                copies[series][replica] = stored
        yield from self._replicas.merged(copies)

    def _has_all_parts(self, name: str, parts: Parts, whole_us: int) -> bool:
        """Those of a new histogram may be on their way, unless it has as many as an older one of its name."""
        if any(each.values and _us(each.values[0].time_s) <= whole_us for each in parts.values()):
            self._sizes[name].add(len(parts))
        return len(parts) in self._sizes[name] or any(isinstance(part, tuple) for part in parts)


@contextlib.contextmanager
def _readable() -> Iterator[None]:
    try:
        yield
    except (ValueError, OverflowError, msgspec.MsgspecError) as error:
        raise InputError("Prometheus's answer has a sample or a label that cannot be read.") from error


@lru_cache(4096)
def _is_sign(name: str) -> bool:
    return name in (START, CRASHES) or bool(UP_NAME.fullmatch(name))


def _metrics_of(own: Series, family: Series, rules: Rules) -> set[str]:
    names = own.name, family.name, own.name.removesuffix("_total"), f"{own.name}_total"
    uses = [use for name in names for use in rules.uses(Series(name, own.labels))]
    return {use.rule.metric for use in (*uses, *rules.gauge_uses(own))}


def _us(time_s: float) -> int:
    return round(time_s * 1000) * 1000


def _identity(metric: bytes, replica_label: str) -> _Identity:
    labels = {plain_name(label): value for label, value in _labels_of(metric).items()}
    name, replica = plain_name(labels.pop(NAME_LABEL, "")), labels.pop(replica_label, "")
    own, suffix = Series(name, frozenset(labels.items())), next(filter(name.endswith, _PARTS), "")
    part: str | float | Bucket = suffix
    if suffix == "_bucket" and "vmrange" in labels:
        low, high = labels.pop("vmrange").split("...")
        part = float(low), float(high)
    elif suffix == "_bucket":
        part = float(labels.pop("le", "inf"))
    family = Series(name.removesuffix(suffix), frozenset(labels.items())) if suffix else own
    return _Identity(
        family if suffix == "_bucket" else own, family, part, (own, replica) if replica else None
    )


def _counters(
    family: Series, parts: Parts, rules: Rules, families: dict[Series, Parts], whole_us: int
) -> list[tuple[Series, Parts]]:
    """Under the names by which the rules know them. A histogram that is stored in both forms counts once."""

    def named(name: str) -> Series:
        return family if name == family.name else Series(name, family.labels)

    if (plain := parts.get("")) and plain.histograms:
        return [(family, {"": plain})]
    if "_count" in parts and "_sum" in parts:
        return [(family, {part: each for part, each in parts.items() if part != ""} if plain else parts)]
    if plain:
        name = family.name
        other = name.removesuffix("_total") if name.endswith("_total") else f"{name}_total"
        names = [name] * (name not in rules.histograms)
        names += [other] * (other in rules.counters and named(other) not in families)
        is_quantile = not name.endswith("_total") and any(label == "quantile" for label, _ in family.labels)
        return [] if is_quantile else [(named(each), {"": plain}) for each in names]
    # One part alone is a counter with such a name, once the other is no longer on its way.
    return [
        (named(f"{family.name}{part}"), {"": each})
        for part, each in parts.items()
        if len(parts) == 1
        and isinstance(part, str)
        and each.values
        and _us(each.values[0].time_s) <= whole_us
    ]


def _new(stored: Stored, after_us: int) -> list[tuple[int, float]]:
    after_s = (after_us // 1000 + 0.5) / 1000
    return [
        (round(each.time_s * 1000) * 1000, float(each.value))
        for each in stored.values
        if each.time_s > after_s and each.value != "NaN"
    ]


def _points(parts: Parts, after_us: int) -> list[Point]:
    if not (plain := parts.get("")):
        return _classic(parts, after_us)
    if plain.histograms:
        return [_native(each) for each in plain.histograms if _us(each.time_s) > after_us]
    return [Point(value, end_us=at_us) for at_us, value in _new(plain, after_us) if 0 <= value < math.inf]


def _native(sample: NativeSample) -> Point:
    histogram = _histogram_of(sample.histogram)
    counts = (((float(low), float(high)), int(float(count))) for _, low, high, count in histogram.buckets)
    buckets = {bucket: count for bucket, count in counts if count > 0}
    return Point(float(histogram.sum), buckets, end_us=_us(sample.time_s))


def _classic(parts: Parts, after_us: int) -> list[Point]:
    by_time = defaultdict[int, dict[str | float | Bucket, float]](dict)
    for part, stored in parts.items():
        for at_us, value in _new(stored, after_us):
            by_time[at_us][part] = value
    points = []
    for at_us, given in sorted(by_time.items()):
        lacking = (parts[part].values for part in parts.keys() - given.keys())
        if any(values and _us(values[0].time_s) <= at_us for values in lacking):
            continue
        try:
            total, count = given.pop("_sum"), given.pop("_count")
            has_ranges = isinstance(next(iter(given), None), tuple)  # Each appears with its first value.
            point = Point(total, counts_by_bucket(given, count), end_us=at_us)
        except (KeyError, ValueError, OverflowError, TypeError):
            continue
        if not has_ranges or point.count == count:
            points.append(point)
    return points
