"""A service with the stock Prometheus and OpenTelemetry clients, which also writes down all that it counts.

Its arguments are its port, its diary, and optionally an OTLP address, a temporality and a kind of histogram.
Each line of the diary is written before the request is counted. SIGUSR1 clears its Prometheus series.
"""

import os
import random
import signal
import sys
import time

import prometheus_client
from opentelemetry.exporter.otlp.proto.http.metric_exporter import OTLPMetricExporter
from opentelemetry.sdk import metrics
from opentelemetry.sdk.metrics import export, view
from opentelemetry.sdk.resources import Resource

port, diary, *otlp = sys.argv[1:]
todo = []
for number in signal.SIGUSR1, signal.SIGTERM:
    signal.signal(number, lambda number, _: todo.append(number))

if otlp:
    url, temporality, kind = otlp
    exporter = OTLPMetricExporter(
        url,
        preferred_temporality={metrics.Histogram: export.AggregationTemporality[temporality]},
        preferred_aggregation={metrics.Histogram: getattr(view, f"{kind}BucketHistogramAggregation")()},
    )
    resource = Resource.create({"service.name": "fares", "service.instance.id": port})
    provider = metrics.MeterProvider([export.PeriodicExportingMetricReader(exporter, 300)], resource)
    instrument = provider.get_meter("fares").create_histogram("request.seconds")
else:
    histogram = prometheus_client.Histogram("request_seconds", "", ["code"])
    prometheus_client.start_http_server(int(port), "127.0.0.1")

with open(diary, "a", buffering=1) as file:
    while signal.SIGTERM not in todo:
        if todo:
            todo.clear()
            histogram.clear()
        seconds, code = random.lognormvariate(-3, 1), random.choice([200] * 9 + [503])
        file.write(f"{time.time()} {seconds} {int(code > 499)}\n")
        if otlp:
            instrument.record(seconds, {"code": code})
        else:
            histogram.labels(code).observe(seconds)
        time.sleep(0.005)
if otlp:
    provider.shutdown()
else:
    signal.pause()
os._exit(0)
