"""A series that an SDK has merged at its limit counts only where its lost labels are not needed."""

import math

import pytest
from opentelemetry.exporter.otlp.proto.common.metrics_encoder import encode_metrics
from opentelemetry.sdk.metrics import MeterProvider
from opentelemetry.sdk.metrics.export import InMemoryMetricReader

from switchback.agent.preview import previews
from switchback.agent.series.otlp import by_source, exports_of
from switchback.wire.series import SeriesRule
from tests.agent.series.meters import ERROR, Bench, S, counter, gauge, ratio, rules

MERGED = 'otel_metric_overflow="true"'


def served(rule, how, merged_by, **resource):
    """Ten requests a second succeed in a series of their own, and `merged_by` a time more have overflowed."""
    bench = Bench(rule, uncounted_from_s=0)
    for at_s in range(0, 100, 10):
        own, merged, from_s = 10 * at_s, merged_by(at_s), -900
        if how == "scraped":
            bench.scrape(at_s, f'asked_total{{code="200"}} {own}\nasked_total{{{MERGED}}} {merged}', -900)
            continue
        if how == "delta":
            own, merged, from_s = 100 * bool(at_s), merged - merged_by(max(at_s - 10, 0)), at_s - 10
        points = (
            (from_s, at_s, own, {"code": "200"}),
            (from_s, at_s, merged, {"otel.metric.overflow": "true"}),
        )
        bench.export(counter("asked_total", *points, delta=how == "delta"), **resource)
    return bench.settle()


@pytest.mark.parametrize("how", ["scraped", "cumulative", "delta"])
@pytest.mark.parametrize(
    ("series", "per"),
    [('{code=~"5.."}', ""), ('{code!="200"}', ""), ('{code="200"}', ""), ("", '{code="200"}')],
)
def test_a_ratio_that_needs_a_lost_label_is_invalid_and_named_while_the_overflow_grows(series, per, how):
    rule = ratio("error", f"asked_total{series}", f"asked_total{per}")
    bench = served(rule, how, lambda at_s: min(max(at_s - 30, 0), 20))
    assert bench.included("error")[0] == 700 and bench.named("error") == [(30, 50)]
    assert "cardinality limit" in bench.said("error")


@pytest.mark.parametrize("how", ["scraped", "cumulative", "delta"])
def test_an_overflow_that_does_not_grow_costs_nothing(how):
    bench = served(ERROR, how, lambda _: 5)
    assert bench.included("error") == (900, 0) and all(to_s == 0 for _, to_s in bench.named("error"))


@pytest.mark.parametrize(
    ("labels", "count"), [("", 990), ('{job="shop"}', 990), ('{job="other", code="200"}', 0)]
)
def test_a_selector_that_the_labels_which_are_left_can_decide_is_exact(labels, count):
    rule = ratio("one", f"asked_total{labels}", f"asked_total{labels}")
    bench = served(rule, "cumulative", lambda at_s: at_s, **{"service.name": "shop"})
    assert bench.included("one") == (count, count) and not bench.named("one")


def test_a_histogram_whose_slow_requests_may_have_overflowed_has_no_mean_and_no_quantile():
    bench = Bench(SeriesRule("ms", 'took{route="/search"}', "", 1.0, ("low", "high")), uncounted_from_s=0)
    for at_s in range(0, 40, 10):
        lines = (
            f'took_bucket{{{own},le="{edge}"}} {at_s}\ntook_count{{{own}}} {at_s}\n'
            f"took_sum{{{own}}} {edge * at_s}\n"
            for own, edge in (('route="/search"', 1), (MERGED, 900))
        )
        bench.scrape(at_s, "".join(lines), -900)
    assert {bench.included(each) for each in ("ms", "low", "high")} == {(0, 0)}
    assert bench.named("ms") == [(0, 30)]


@pytest.mark.parametrize("selector", ["depth", 'depth{queue="a"}'])
def test_a_gauge_that_has_overflowed_is_invalid_and_named(selector):
    bench = Bench(gauge("depth", selector), uncounted_from_s=0)
    for at_s in range(0, 40, 10):
        bench.scrape(at_s, f'depth{{queue="a"}} 3\ndepth{{{MERGED}}} 4', -900)
    assert bench.included("depth") == (0, 0) and bench.named("depth") == [(0, 30)]


@pytest.mark.parametrize(("tenants", "is_refused"), [(500, False), (2500, True)])
def test_check_refuses_an_error_rate_that_a_stock_sdk_has_overflowed(tenants, is_refused):
    reader = InMemoryMetricReader()
    asked = MeterProvider([reader], shutdown_on_exit=False).get_meter("shop").create_counter("asked")
    for tenant in range(tenants):
        asked.add(1, {"tenant": tenant, "code": 200})
    (resource,) = by_source(encode_metrics(reader.get_metrics_data())).values()
    at_us = resource.parts[0].scope_metrics[0].metrics[0].sum.data_points[0].time_unix_nano // 1000
    (export,) = exports_of(resource, rules(ERROR), at_us)
    (found,) = previews([ERROR], [(export.page, rules(ERROR))], [], 0)
    assert ("cardinality limit" in found.problem) == is_refused


def test_a_lost_attribute_is_not_taken_from_the_resource():
    bench = Bench(ratio("mail", 'asked_total{job="mail"}', "asked_total"), uncounted_from_s=0)
    for at_s in 0, 10:
        points = ((-900, at_s, at_s, each) for each in ({"job": "mail"}, {"otel.metric.overflow": "true"}))
        bench.export(counter("asked_total", *points), **{"service.name": "shop"})
    assert bench.settle().included("mail") == (0, 0) and bench.named("mail") == [(0, 10)]


def test_the_count_of_a_cost_that_needs_a_lost_label_is_invalid_and_named_while_the_overflow_grows():
    rule = SeriesRule("n", "", 'asked_total{code="200"}', 1.0, None, counter="added", spread_us=S)
    bench = served(rule, "scraped", lambda at_s: min(max(at_s - 30, 0), 20))
    assert bench.included("n")[1] == pytest.approx(700) and bench.named("n") == [(30, 50)]
    assert any(map(math.isnan, bench.values["n"][0]))
