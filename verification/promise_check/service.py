"""A service with stock metrics clients, which knows nothing of Switchback and writes down each request.

A request's value tells when it was served, so one that is counted in a wrong block changes that mean.
"""

import itertools
import json
import os
import random
import signal
import struct
import sys
import threading
import time
from collections.abc import Callable, Iterable
from typing import Any

import prometheus_client as prometheus
from opentelemetry.exporter.otlp.proto.http.metric_exporter import OTLPMetricExporter
from opentelemetry.metrics import Observation
from opentelemetry.sdk.metrics import MeterProvider
from opentelemetry.sdk.metrics.export import PeriodicExportingMetricReader
from opentelemetry.sdk.resources import Resource

from .plan import SECOND, now

BLOCK_US, WASHOUT_US = 10 * SECOND, 2 * SECOND
SLACK_US = 100_000  # For fleet time, and for a request that is written down just before it is counted.
OUTSIDE = 500  # The value outside a kept window.
ODD_EVERY_S = 8
ROW = struct.Struct("2q")  # The time, and whether it failed.

Count = Callable[[int, str], None]
_counting = threading.Lock()


class WholePages(prometheus.CollectorRegistry):
    """The client reads a histogram's count and then its sum, and a request may come between."""

    def collect(self) -> Iterable[prometheus.Metric]:
        with _counting:
            return list(prometheus.REGISTRY.collect())


def value_at(offset_us: int) -> int:
    block, within = divmod(offset_us, BLOCK_US)
    return block + 1 if block >= 0 and within > WASHOUT_US - SLACK_US else OUTSIDE


def scraped(spec: dict[str, Any], level: Callable[[], float]) -> tuple[Count, Callable[[], object]]:
    if spec["past"]:  # Like an exporter in front of an older cache.
        prometheus.disable_created_metrics()  # type: ignore[no-untyped-call]
    work = prometheus.Histogram("work", "", buckets=[2**i for i in range(10)])
    answers = prometheus.Counter("answers", "", ["code"])
    prometheus.Gauge("level", "").set_function(level)
    for _ in range(spec["past"]):
        work.observe(OUTSIDE)
        answers.labels("500").inc()
    answers.labels("200")
    prometheus.start_http_server(spec["port"], "127.0.0.1", WholePages())

    served = itertools.count(1)

    def count(value: int, code: str) -> None:
        turn, step = divmod(next(served), ODD_EVERY_S * spec["rate"])
        if spec["odd"] and spec["past"] and step == 0:
            if turn % 2:
                answers.labels(f"old-{turn}").inc(spec["past"])
            else:
                answers.labels("200").reset()
        work.observe(value)
        answers.labels(code).inc()

    return count, lambda: None


def pushing(spec: dict[str, Any], level: Callable[[], float]) -> tuple[Count, Callable[[], object]]:
    os.environ["OTEL_EXPORTER_OTLP_METRICS_TEMPORALITY_PREFERENCE"] = spec["temporality"]
    reader = PeriodicExportingMetricReader(OTLPMetricExporter(spec["otlp"]), export_interval_millis=1000)
    resource = Resource({"service.name": "fares", "service.instance.id": spec["name"]})
    provider = MeterProvider([reader], resource, shutdown_on_exit=False)
    meter = provider.get_meter("fares")
    work, answers = meter.create_histogram("work"), meter.create_counter("answers")
    meter.create_observable_gauge("level", [lambda _: [Observation(level())]])

    def count(value: int, code: str) -> None:
        work.record(value)
        answers.add(1, {"code": code})

    return count, provider.shutdown


def serve(spec: dict[str, Any]) -> None:
    """SIGUSR1 drains it, and SIGTERM ends it."""
    drained, ended, luck = threading.Event(), threading.Event(), random.Random(spec["seed"])
    signal.signal(signal.SIGUSR1, lambda *_: drained.set())
    signal.signal(signal.SIGTERM, lambda *_: ended.set())
    client = pushing if spec["otlp"] else scraped
    count, shut_down = client(spec, lambda: (now() - spec["start"]) // BLOCK_US + 1)
    with open(spec["log"], "ab", buffering=0) as log:
        while not ended.is_set():
            time.sleep(luck.expovariate(spec["rate"]))
            with _counting:
                if spec["start"] < (at := now()) < spec["until"] and not drained.is_set():
                    failed = luck.random() < 0.05
                    log.write(ROW.pack(at, failed))
                    count(value_at(at - spec["start"]), "500" if failed else "200")
    shut_down()


if __name__ == "__main__":
    serve(json.loads(sys.argv[1]))
