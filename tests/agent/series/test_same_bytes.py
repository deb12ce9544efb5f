"""What the stock Python SDK lets a reader tell apart, and what it does not."""

import itertools

import pytest
from opentelemetry.exporter.otlp.proto.common.metrics_encoder import encode_metrics
from opentelemetry.metrics import Observation
from opentelemetry.sdk import metrics
from opentelemetry.sdk.metrics.export import AggregationTemporality, InMemoryMetricReader
from opentelemetry.sdk.resources import Resource

DELTA, CUMULATIVE = AggregationTemporality.DELTA, AggregationTemporality.CUMULATIVE


@pytest.fixture
def process(monkeypatch):
    """Gives a new meter, and what makes its next request. Each finds the clock at the same time."""

    def start(temporality):
        clock = itertools.count(1_800_000_000 * 10**9, 50_000)
        for module in "_view_instrument_match", "metric_reader_storage":
            monkeypatch.setattr(f"opentelemetry.sdk.metrics._internal.{module}.time_ns", clock.__next__)
        kinds = metrics.Counter, metrics.ObservableCounter, metrics._Gauge, metrics.ObservableGauge
        reader = InMemoryMetricReader(dict.fromkeys(kinds, temporality))
        provider = metrics.MeterProvider([reader], Resource({}), shutdown_on_exit=False)
        return provider.get_meter("app"), lambda: (data := reader.get_metrics_data()) and encode_metrics(data)

    return start


@pytest.mark.parametrize("temporality", [CUMULATIVE, DELTA])
def test_a_job_s_total_has_the_bytes_of_an_observed_past(process, temporality):
    meter, export = process(temporality)
    meter.create_counter("items").add(200)
    added = export()
    meter, export = process(temporality)
    meter.create_observable_counter("items", [lambda _: [Observation(200)]])
    assert added and export() == added


@pytest.mark.parametrize("is_observed", [False, True])
def test_only_a_counter_that_is_added_to_leaves_a_gap_in_its_deltas(process, is_observed):
    meter, export = process(DELTA)
    totals, points = iter([200, None, 400]), []
    if is_observed:
        meter.create_observable_counter("items", [lambda _: [Observation(n) for n in [next(totals)] if n]])
    for has_more in True, False, True:
        if has_more and not is_observed:
            meter.create_counter("items").add(200)
        if request := export():
            points += request.resource_metrics[0].scope_metrics[0].metrics[0].sum.data_points
    first, second = points
    assert (second.start_time_unix_nano == first.time_unix_nano) == is_observed


@pytest.mark.parametrize("temporality", [CUMULATIVE, DELTA])
def test_a_gauge_that_is_not_set_again_has_the_bytes_of_one_that_has_gone_only_in_deltas(
    process, temporality
):
    meter, export = process(temporality)
    depth = meter.create_gauge("depth")
    for queues in "ab", "a":
        for queue in queues:
            depth.set(3, {"queue": queue})
        unset = export()
    meter, export = process(temporality)
    lists = iter(["ab", "a"])
    meter.create_observable_gauge("depth", [lambda _: [Observation(3, {"queue": q}) for q in next(lists)]])
    export()
    assert (export() == unset) == (temporality is DELTA)


def test_a_callback_that_fails_beside_another_has_the_bytes_of_a_series_that_has_gone(process):
    def second_export(*queues):
        meter, export = process(CUMULATIVE)
        lists = iter(queues)
        callbacks = [
            lambda _: [Observation(3, {"queue": "a"})],
            lambda _: [Observation(3, {"queue": q}) for q in next(lists)],
        ]
        meter.create_observable_gauge("depth", callbacks)
        return export() and export()

    failed = second_export("b", None)
    assert failed and failed == second_export("b", "")
