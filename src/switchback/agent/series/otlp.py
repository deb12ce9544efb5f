"""From an OTLP export to points, with the official protobuf classes. No I/O."""

import hashlib
import math
from collections.abc import Iterable, Iterator
from functools import lru_cache
from typing import Any

import msgspec
from google.protobuf import json_format
from google.protobuf.message import DecodeError
from opentelemetry.proto.collector.metrics.v1.metrics_service_pb2 import ExportMetricsServiceRequest
from opentelemetry.proto.common.v1.common_pb2 import KeyValue
from opentelemetry.proto.metrics.v1 import metrics_pb2 as proto

from switchback.agent.series.points import MAX_SERIES, Bucket, Labels, Point, Series
from switchback.errors import InputError
from switchback.schedule.selectors import plain_name

_INSTANCE_KEYS = "service_instance_id", "k8s_pod_name", "host_name"
_DELTA, _CUMULATIVE = proto.AGGREGATION_TEMPORALITY_DELTA, proto.AGGREGATION_TEMPORALITY_CUMULATIVE


def parse_export(body: bytes, is_json: bool, names: frozenset[str]) -> ExportMetricsServiceRequest:
    """Metrics that are not among `names` may be left out."""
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
    """The official JSON parser is written in Python, so it is spared what nobody wants."""
    for resource in _objects(fields.get("resourceMetrics")):
        for scope in _objects(resource.get("scopeMetrics")):
            for metric in _objects(scope.get("metrics")):
                if plain_name(str(metric.get("name"))) not in names:
                    metric.clear()


def _objects(value: Any) -> list[dict[str, Any]]:
    return [each for each in value if isinstance(each, dict)] if isinstance(value, list) else []


def by_source(request: ExportMetricsServiceRequest) -> dict[str, list[proto.ResourceMetrics]]:
    """A source is a resource: one set of attributes."""
    found: dict[str, list[proto.ResourceMetrics]] = {}
    for each in request.resource_metrics:
        labels = dict(_labels(each.resource.attributes))
        digest = hashlib.sha256(msgspec.json.encode(labels, order="sorted")).hexdigest()[:12]
        instance = next((labels[key] for key in _INSTANCE_KEYS if key in labels), "")
        words = labels.get("service_name", "unknown_service")[:50], instance[:64], digest
        name = "".join(c if c.isprintable() else "?" for c in " ".join(filter(None, words)))
        found.setdefault(name, []).append(each)
    return found


def points_of(
    resources: Iterable[proto.ResourceMetrics], names: frozenset[str]
) -> list[tuple[Series, Point]]:
    points = []
    for resource in resources:
        for scope in resource.scope_metrics:
            shared = _labels(resource.resource.attributes) | {("otel_scope_name", scope.scope.name)}
            for metric in scope.metrics:
                if (name := plain_name(metric.name)) in names:
                    points += [(Series(name, labels, shared), point) for labels, point in _points(metric)]
    if len(points) > MAX_SERIES:
        raise InputError(f"It has over {MAX_SERIES:,} points of the metrics that are wanted, the limit.")
    return points


def _points(metric: proto.Metric) -> Iterator[tuple[Labels, Point]]:
    if (kind := metric.WhichOneof("data")) is None:
        return
    if kind == "gauge" or (kind == "sum" and not metric.sum.is_monotonic):
        raise InputError(f"{metric.name} can fall. Only counters, histograms and summaries can be counted.")
    data = getattr(metric, kind)
    temporality = _CUMULATIVE if kind == "summary" else data.aggregation_temporality
    if temporality not in (_DELTA, _CUMULATIVE):
        raise InputError(f"{metric.name} must say whether it is cumulative or a delta.")
    for each in data.data_points:
        if each.flags & proto.DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK:
            continue
        start_us, end_us = each.start_time_unix_nano // 1000, each.time_unix_nano // 1000
        if not start_us <= end_us > 0:
            raise InputError(f"A point of {metric.name} has no time, or ends before it starts.")
        buckets: dict[Bucket, int] | None = None
        if kind == "sum":
            if not 0 <= (total := each.as_double + each.as_int) < 1e100:
                raise InputError(f"{metric.name} is a counter, so it cannot be {total}.")
        else:
            total = each.sum if kind == "summary" or each.HasField("sum") else math.nan
            buckets = _BUCKETS[kind](each) or ({(-math.inf, math.inf): each.count} if each.count else {})
            if sum(buckets.values()) != each.count:
                raise InputError(f"The buckets of {metric.name} do not add up to its count.")
        yield _labels(each.attributes), Point(total, buckets, start_us, end_us, temporality == _DELTA)


def _explicit(point: proto.HistogramDataPoint) -> dict[Bucket, int]:
    if not (counts := point.bucket_counts[:]):
        return {}
    buckets = _between(tuple(point.explicit_bounds[:]))
    if len(counts) != len(buckets):
        raise InputError("A histogram must have one more bucket than it has bounds.")
    return {bucket: count for bucket, count in zip(buckets, counts, strict=True) if count}


@lru_cache(256)
def _between(bounds: tuple[float, ...]) -> list[Bucket]:
    buckets = list(zip((-math.inf, *bounds), (*bounds, math.inf), strict=True))
    if not all(low < high for low, high in buckets[:-1]):
        raise InputError("A histogram's bounds must increase.")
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
        raise InputError(f"An exponential histogram cannot have the scale {point.scale}.") from error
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
