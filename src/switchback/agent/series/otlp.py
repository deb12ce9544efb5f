"""From an OTLP request to pages, with the official protobuf classes. No I/O.

A point that is bad is refused by itself, as the protocol's partial success allows.
"""

import hashlib
import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import replace
from functools import lru_cache
from operator import attrgetter
from typing import Any, NamedTuple

import msgspec
from google.protobuf import json_format
from google.protobuf.message import DecodeError
from opentelemetry.proto.collector.metrics.v1.metrics_service_pb2 import ExportMetricsServiceRequest
from opentelemetry.proto.common.v1.common_pb2 import InstrumentationScope, KeyValue
from opentelemetry.proto.metrics.v1 import metrics_pb2 as proto

from switchback.agent.series.increases import TWICE
from switchback.agent.series.points import (
    MAX_SERIES,
    NO_BUCKETS,
    UNTIMELY,
    UP,
    Bucket,
    Labels,
    Page,
    Point,
    Series,
    is_timely,
)
from switchback.agent.series.rules import OVERFLOW, Rules
from switchback.agent.series.servers import UP_NAME
from switchback.agent.series.skew import latest_us
from switchback.agent.series.units import spellings, word_of
from switchback.errors import InputError
from switchback.schedule.selectors import plain_name

_INSTANCE_ID = "service_instance_id"
_IDENTITY = "service_namespace", "service_name", _INSTANCE_ID
_INSTANCE_KEYS = _INSTANCE_ID, "k8s_pod_name", "host_name"
_DELTA, _CUMULATIVE = proto.AGGREGATION_TEMPORALITY_DELTA, proto.AGGREGATION_TEMPORALITY_CUMULATIVE
_KEPT_FIELDS = "startTimeUnixNano", "timeUnixNano", "attributes"
_UNWANTED_KEPT = 16


class Export(NamedTuple):
    """What one resource collected at one time, or the part of that which one request has."""

    page: Page
    end_us: int
    start_us: int
    """Of its deltas. 0 if it has none."""
    names: frozenset[str]
    """Of all its metrics, wanted or not."""
    is_steady: bool
    """It has something other than deltas, so its process exports even while it is idle."""


class Resource(NamedTuple):
    """What one source has in one request."""

    service: str
    says_where: bool
    """Or else the same service on another machine has the same resource."""
    parts: list[proto.ResourceMetrics]


def parse_export(body: bytes, is_json: bool, names: frozenset[str]) -> ExportMetricsServiceRequest:
    """Of metrics that do not answer to `names`, only the kind and the times may be left."""
    request = ExportMetricsServiceRequest()
    try:
        if is_json:
            fields = msgspec.json.decode(body, type=dict[str, Any])
            _prune(fields, names)
            json_format.ParseDict(fields, request, ignore_unknown_fields=True)
        else:
            request.ParseFromString(body)
    except (DecodeError, json_format.Error, msgspec.MsgspecError, ValueError, TypeError, RecursionError) as e:
        raise InputError(f"This is not an OTLP export of metrics: {str(e)[:300]}") from e
    return request


def _prune(fields: dict[str, Any], names: frozenset[str]) -> None:
    """The official JSON parser is written in Python, so it is spared what nobody wants.

    One metric of each kind stays, with the times and labels of its first point.
    """
    for resource in _objects(fields.get("resourceMetrics")):
        kinds = set()
        for scope in _objects(resource.get("scopeMetrics")):
            for metric in _objects(scope.get("metrics")):
                its_names = spellings(str(metric.get("name")), str(metric.get("unit", "")))
                if not names.isdisjoint(its_names) or any(map(UP_NAME.fullmatch, its_names)):
                    continue
                data = next((each for each in metric.values() if isinstance(each, dict)), {})
                if (kind := str(data.get("aggregationTemporality"))) in kinds:
                    metric.clear()
                kinds.add(kind)
                first = _objects(data.get("dataPoints"))[:1]
                data["dataPoints"] = [
                    {key: each[key] for key in _KEPT_FIELDS if key in each} for each in first
                ]


def _objects(value: Any) -> list[dict[str, Any]]:
    return [each for each in value if isinstance(each, dict)] if isinstance(value, list) else []


def by_source(request: ExportMetricsServiceRequest) -> dict[str, Resource]:
    """A source is a service and its instance id. With no such id, it is a whole resource."""
    found: dict[str, Resource] = {}
    for each in filter(attrgetter("scope_metrics"), request.resource_metrics):
        labels = dict(_labels(each.resource.attributes))
        identity = {key: labels.get(key, "") for key in _IDENTITY} if labels.get(_INSTANCE_ID) else labels
        digest = hashlib.sha256(msgspec.json.encode(identity, order="sorted")).hexdigest()[:12]
        instance = next(filter(None, map(labels.get, _INSTANCE_KEYS)), "")
        service = labels.get("service_name", "unknown_service")
        words = service[:50], instance[:64], digest
        name = "".join(c if c.isprintable() else "?" for c in " ".join(filter(None, words)))
        found.setdefault(name, Resource(service, bool(instance), [])).parts.append(each)
    return found


def is_wanted(resource: Resource, names: frozenset[str]) -> bool:
    metrics = (metric for part in resource.parts for scope in part.scope_metrics for metric in scope.metrics)
    return UP.name in names or any(not names.isdisjoint(spellings(each.name, each.unit)) for each in metrics)


def exports_of(resource: Resource, rules: Rules, wall_us: int) -> list[Export]:
    """In order of time."""
    exports, keys = [], Counter[tuple[Series, int, int]]()
    for part in resource.parts:
        export = _export(part, rules, wall_us)
        keys.update((series, p.start_ns, p.end_us) for series, p in export.page.points if not p.delta)
        exports += _by_time(export, wall_us)
    twice = {series: TWICE for (series, *_), count in keys.items() if count > 1}
    for page in (each.page for each in exports):
        page.refused |= {series: TWICE for series, _ in page.points if series in twice} if twice else {}
        page.points = [each for each in page.points if each[0] not in page.refused]
        page.keep_within_limit()
    return sorted((each for each in exports if each.end_us or each.page.refused), key=attrgetter("end_us"))


def _export(resource: proto.ResourceMetrics, rules: Rules, wall_us: int) -> Export:
    attributes = dict(_labels(resource.resource.attributes))
    page, of_resource = Page(is_anonymous=not attributes.get(_INSTANCE_ID)), _resource_labels(attributes)
    times_us, start_us, is_steady = list[int](), 0, False
    metrics = [(scope.scope, metric) for scope in resource.scope_metrics for metric in scope.metrics]
    names = frozenset(plain_name(metric.name) for _, metric in metrics)
    spelt = (each for _, metric in metrics for each in spellings(metric.name, metric.unit).items())
    nearest = dict(sorted((each for each in spelt if each[0] in rules.names), reverse=True))
    for scope, metric in metrics:
        if (kind := metric.WhichOneof("data")) is None or not (points := getattr(metric, kind).data_points):
            continue
        is_delta = getattr(getattr(metric, kind), "aggregation_temporality", 0) == _DELTA
        is_steady |= not is_delta
        if is_timely(at_us := points[0].time_unix_nano // 1000, wall_us):
            times_us.append(at_us)
            if is_delta and 0 < (from_us := points[0].start_time_unix_nano // 1000) < at_us:
                start_us = min(start_us or from_us, from_us)
        own = plain_name(metric.name)
        if kind == "gauge" and UP_NAME.fullmatch(own):
            said = (each for each in points[:MAX_SERIES] if _has_value(each) and _number(each) in (0, 1))
            page.ups |= {Series(own, _labels(each.attributes)): bool(_number(each)) for each in said}
        if (
            rules.gauges
            and kind != "gauge"
            and len(page.unwanted) < _UNWANTED_KEPT
            and own not in rules.counters
        ):
            series = Series(own, _labels(points[0].attributes), of_resource | _scope_labels(scope))
            from_us, rest_ns = divmod(points[0].start_time_unix_nano, 1000)
            times = Point(start_us=from_us, end_us=at_us, delta=is_delta, start_rest_ns=rest_ns)
            page.unwanted.append((series, times))
        distances = spellings(metric.name, metric.unit)
        for name in rules.counters.intersection(distances) if is_delta else ():
            page.distances.setdefault(name, set()).add(distances[name])
        for name, _ in distances.items() & nearest.items():
            family = Series(name, frozenset(), of_resource | _scope_labels(scope), unit=word_of(metric.unit))
            page.kinds |= {(name, kind, family.unit)}
            _add(page, family, metric, rules, wall_us)
    end_us = latest_us(times_us + [point.end_us for _, point in page.points + page.levels], wall_us)
    if UP.name in rules.gauges and UP.name not in names and end_us:
        page.levels.append((Series(UP.name, frozenset(), of_resource), Point(1.0, end_us=end_us)))
    return Export(page, end_us, start_us, names, is_steady)


def _by_time(export: Export, wall_us: int) -> list[Export]:
    """A series may have points of several times, which are then of several exports."""
    page = export.page
    if all(len({series for series, _ in each}) == len(each) for each in (page.points, page.levels)):
        return [export]
    pages = [replace(page, points=[], levels=[])]
    for field in "points", "levels":
        earlier = Counter[tuple[Series, int]]()
        for series, point in sorted(getattr(page, field), key=lambda each: each[1].end_us):
            key = series, 0 if point.delta else point.start_ns
            if earlier[key] == len(pages):
                pages.append(replace(page, points=[], levels=[], refused=dict(page.refused)))
            getattr(pages[earlier[key]], field).append((series, point))
            earlier[key] += 1
    return [
        export._replace(
            page=each,
            end_us=latest_us([point.end_us for _, point in each.points + each.levels], wall_us),
            start_us=min((point.start_us for _, point in each.points if point.delta), default=0),
        )
        for each in pages
    ]


def _add(page: Page, family: Series, metric: proto.Metric, rules: Rules, wall_us: int) -> None:
    kind = str(metric.WhichOneof("data"))
    data, name = getattr(metric, kind), family.name
    if kind == "sum" and data.is_monotonic and name in rules.histograms:
        return
    is_gauge = page.is_gauge[name] = kind == "gauge" or (kind == "sum" and not data.is_monotonic)
    if name not in (rules.gauges if is_gauge else rules.counters):
        return
    temporality = getattr(data, "aggregation_temporality", _CUMULATIVE)
    points: dict[tuple[Series, int, int], Point] = {}
    repeated = []
    instrument = hash((metric.name, metric.description, kind)) if is_gauge or temporality == _DELTA else 0
    labelled = [(_labels(each.attributes), each) for each in data.data_points if _has_value(each)]
    unshadowed: Labels | None = None
    for labels, each in labelled:
        if OVERFLOW in labels and unshadowed is None:  # A lost attribute overrode the resource's.
            lost = {label for its, _ in labelled for label, _ in its}
            unshadowed = frozenset(pair for pair in family.shared if pair[0] not in lost)
        shared = unshadowed if unshadowed is not None and OVERFLOW in labels else family.shared
        series = Series(name, labels, shared, instrument, family.unit)
        try:
            point = _point(each, kind, is_gauge, temporality, wall_us)
        except InputError as error:
            page.refused[series] = str(error)
            continue
        if (first := points.setdefault(key := (series, point.start_ns, point.end_us), point)) is point:
            continue
        if point.delta or is_gauge:  # As when a Collector has dropped an attribute. These just add up.
            points[key] = first.plus(point)
        else:
            repeated.append((series, point))
    kept = [(series, point) for (series, *_), point in points.items()]
    (page.levels if is_gauge else page.points).extend(kept + repeated)


def _point(each: Any, kind: str, is_gauge: bool, temporality: int, wall_us: int) -> Point:
    (start_us, rest_ns), end_us = divmod(each.start_time_unix_nano, 1000), each.time_unix_nano // 1000
    if temporality not in (_DELTA, _CUMULATIVE):
        raise InputError("must say whether it is cumulative or a delta")
    if not (end_us > 0 and (is_gauge or start_us <= end_us)):
        raise InputError("has a point that has no time, or ends before it starts")
    if not is_timely(end_us, wall_us):
        raise InputError(UNTIMELY)
    if is_gauge:
        if temporality == _DELTA:
            raise InputError("has changes but no level. Export it as cumulative")
        return Point(_number(each), end_us=end_us)
    buckets: dict[Bucket, int] | None = None
    if kind == "sum":
        if not 0 <= (total := _number(each)) < 1e100:
            raise InputError("has a value that no counter can have")
    else:
        total = each.sum if kind == "summary" or each.HasField("sum") else math.nan
        buckets = _BUCKETS[kind](each) or ({NO_BUCKETS: each.count} if each.count else {})
        if sum(buckets.values()) != each.count:
            raise InputError("has buckets that do not add up to its count")
    return Point(total, buckets, start_us, end_us, temporality == _DELTA, start_rest_ns=rest_ns)


def _has_value(point: Any) -> bool:
    return not point.flags & proto.DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK


def _number(point: proto.NumberDataPoint) -> float:
    """JavaScript's JSON has null for NaN, which leaves a point with no value."""
    return point.as_double + point.as_int if point.HasField("value") else math.nan


def _resource_labels(labels: dict[str, str]) -> Labels:
    """With `job` and `instance`, as Prometheus makes them."""
    job = "/".join(filter(None, (labels.get("service_namespace"), labels.get("service_name"))))
    return frozenset(({"job": job, "instance": labels.get(_INSTANCE_ID, "")} | labels).items())


def _scope_labels(scope: InstrumentationScope) -> Labels:
    own = ("name", scope.name), ("version", scope.version)
    return frozenset((f"otel_scope_{key}", value) for key, value in (*own, *_labels(scope.attributes)))


def _explicit(point: proto.HistogramDataPoint) -> dict[Bucket, int]:
    if not (counts := point.bucket_counts[:]):
        return {}
    buckets = _between(tuple(point.explicit_bounds[:]))
    if len(counts) != len(buckets):
        raise InputError("must have one more bucket than it has bounds")
    return {bucket: count for bucket, count in zip(buckets, counts, strict=True) if count}


@lru_cache(256)
def _between(bounds: tuple[float, ...]) -> list[Bucket]:
    buckets = list(zip((-math.inf, *bounds), (*bounds, math.inf), strict=True))
    if not all(low < high for low, high in buckets[:-1]):
        raise InputError("has bounds that do not increase")
    return buckets


def _exponential(point: proto.ExponentialHistogramDataPoint) -> dict[Bucket, int]:
    """Bucket i is (base ** i, base ** (i + 1)]. Edges that two scales share come out the same in both."""
    buckets = {(-point.zero_threshold, point.zero_threshold): point.zero_count} if point.zero_count else {}
    try:
        step = 2.0**-point.scale
        for sign, side in (1, point.positive), (-1, point.negative):
            for index, count in enumerate(side.bucket_counts[:], side.offset):
                if count:
                    near, far = (2.0 ** min(each * step, 1023) for each in (index, index + 1))
                    bucket = (near, far) if sign > 0 else (-far, -near)
                    buckets[bucket] = buckets.get(bucket, 0) + count
    except OverflowError as error:
        raise InputError("has a scale that no exponential histogram can have") from error
    return buckets


_BUCKETS: dict[str, Any] = {
    "histogram": _explicit,
    "exponential_histogram": _exponential,
    "summary": lambda _: {},
}


def _labels(attributes: Iterable[KeyValue]) -> Labels:
    return frozenset([(plain_name(each.key), each.value.string_value or _text(each)) for each in attributes])


def _text(attribute: KeyValue) -> str:
    if (kind := attribute.value.WhichOneof("value")) is None:
        return ""
    value = getattr(attribute.value, kind)
    return str(value).lower() if isinstance(value, bool) else str(value)
