"""Quantiles and ratios, as guardrails and as the primary metric, and metrics that only some requests have."""

from dataclasses import replace as with_fields

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.verdicts.decision import analyze
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_checks import failed
from tests.analysis.test_results import answer
from tests.analysis.worlds import World, experiment, keeping, seals, summary

pytestmark = pytest.mark.filterwarnings("error")
SHAPE = SLICES, 400


def drawn(draw, requests=None, **fields):
    """`draw` gives each metric's values by slice and request, from a generator and the arm."""
    plan, random = experiment(2, 20, settles_within_us=0, **fields), np.random.default_rng(3)
    sealed = []
    for seal in seals(plan, requests=1):
        metrics = {name: summary(values) for name, values in draw(random, int(seal.plan.arm)).items()}
        confirmed = (requests,) * SLICES if requests else metrics[min(metrics)].slice_counts
        sealed.append(replace(seal, metrics=metrics, confirmed=confirmed))
    return answer(sealed, ExperimentRecord.begin(plan))


def quantile_of(q, values, **fields):
    metrics = {"latency_ms": Metric("lower", (q,), margin=1, **fields)}
    return drawn(lambda random, arm: {"latency_ms": values(random, arm)}, metrics=metrics).metrics[1]


@pytest.mark.parametrize(
    ("q", "values", "truth"),
    [
        (0.99, lambda random, arm: random.exponential(250 + 30 * arm, SHAPE).clip(max=1000), 0),
        (0.5, lambda random, arm: random.normal(1000 + 5 * arm, 1, SHAPE), 5),
        (0.05, lambda random, arm: random.normal(1008 + 0.1 * arm, 0.1, SHAPE), 0.1),
        (0.5, lambda random, arm: np.floor(random.normal(50.1 + 0.8 * arm, 5, SHAPE)), 0),
        (
            0.5,
            lambda random, arm: np.floor(random.normal(0.0501 + 0.0008 * arm, 0.005, SHAPE) * 1000) / 1000,
            0,
        ),
        (0.9, lambda random, arm: 1 + 99 * (random.random(SHAPE) < 0.0995 + 0.001 * arm), 99),
    ],
    ids=["timeout", "inside a bucket", "at an edge", "whole numbers", "rounded", "two values"],
)
def test_a_quantiles_interval_holds_the_truth_whatever_the_buckets(q, values, truth):
    row = quantile_of(q, lambda random, arm: values(random, arm) * 1.0)
    assert row.low <= truth <= row.high


@pytest.mark.parametrize("percent", [0.1, 1, 10])
@pytest.mark.parametrize(
    ("control", "treatment", "sd"),
    [(1023.9, 1000, 0.01), (1000, 1023.9, 0.01), (-1023.9, -1000, 0.01), (60, 70, 5)],
)
def test_a_quantiles_interval_holds_the_truth_of_values_that_nodes_rounded(percent, control, treatment, sd):
    bits = Metric("lower", precision_percent=percent).kept_bits

    def values(random, arm):
        fractions, exponents = np.frexp(random.normal((control, treatment)[arm], sd, SHAPE))
        return np.ldexp(np.floor(np.ldexp(fractions, bits + 1) + random.random(SHAPE)), exponents - bits - 1)

    row = quantile_of(0.5, values, precision_percent=percent)
    assert row.low <= treatment - control <= row.high


def test_a_smooth_quantile_is_resolved_far_inside_one_bucket():
    row = quantile_of(0.5, lambda random, arm: random.lognormal(np.log(100 - arm), 0.2, SHAPE))
    assert row.low < -1 < row.high < row.low + 0.8


def shorter_tail(random, arm):
    return {"latency_ms": random.lognormal(2 + 0.055 * arm, 0.6 - 0.1 * arm, SHAPE)}


def test_a_quantile_may_be_the_primary_metric():
    found = drawn(shorter_tail, primary="latency_ms.p99", metrics={"latency_ms": Metric("lower", (0.99,))})
    assert (found.primary, found.verdict) == ("latency_ms.p99", "better")
    assert [(row.statistic, row.primary) for row in found.metrics] == [("p99", True), ("mean", False)]
    assert found.low < np.exp(2.055 + 0.5 * 2.3263) - np.exp(2 + 0.6 * 2.3263) < found.high
    assert "lowers latency_ms.p99 by 1" in found.headline


def test_a_primary_quantile_is_guarded_by_its_metrics_other_statistics():
    metrics = {"latency_ms": Metric("lower", (0.5, 0.99))}
    assert drawn(shorter_tail, primary="latency_ms.p99", metrics=metrics).verdict == "harmful"


COST = {"each": Metric("lower", ratio=("cost", "bookings"), margin_percent=1)}


@pytest.mark.parametrize("rate", [0.2, 0.0005], ids=["common", "none in most blocks"])
def test_a_ratio_of_two_sums_may_be_the_primary_metric(rate):
    def draw(random, arm):
        return {
            "cost": random.exponential(3, SHAPE),
            "bookings": 1.0 * (random.random(SHAPE) < rate * (1 + 3 * arm)),
        }

    found = drawn(draw, primary="each", metrics=COST)
    assert (found.verdict, found.metrics[0].statistic) == ("better", "ratio")
    assert found.low < 3 / (4 * rate) - 3 / rate < found.high
    assert found.metrics[0].margin == pytest.approx(found.metrics[0].control / 100)


def test_a_ratio_whose_part_nobody_records_names_both():
    found = drawn(lambda random, _: {"cost": random.exponential(3, SHAPE)}, primary="each", metrics=COST)
    assert found.effect is None and "cost and one named bookings" in found.next_steps[0]


def test_a_metric_that_only_hits_record_gets_the_true_reason():
    found = drawn(
        lambda random, arm: {"latency_ms": random.lognormal(2 - arm / 9, 0.5, (SLICES, 300 + 22 * arm))}, 400
    )
    assert failed(found) == {"recorded"} and "changes which requests record latency_ms" in found.headline
    assert "80.50% of requests in treatment and 75.00% in control" in found.reasons[0]


@pytest.mark.parametrize(("gain", "verdict"), [(0.02, "better"), (0, "withheld")])
def test_slightly_fewer_requests_are_borne_unless_losing_the_slowest_explains_the_gain(gain, verdict):
    def draw(random, arm):
        values = np.sort(random.lognormal(2 - gain * arm, 0.8, (SLICES, 2000)))
        return {"latency_ms": (random.permuted(values, axis=1) if gain else values)[:, : 2000 - 4 * arm]}

    found = drawn(draw)
    assert found.high < 0 and found.verdict == verdict


@pytest.mark.parametrize(("fewer", "verdict"), [(0.0001, "better"), (0.002, "withheld"), (0.009, "withheld")])
def test_without_histograms_the_shift_is_weighed_against_the_effect(fewer, verdict):
    table = with_fields(World(-0.44, noise=0.1).table(experiment(8, 40)), settles_within_us=0)
    assert analyze(keeping(table, 1 - fewer * table.schedule.arms)).verdict == verdict


@pytest.mark.parametrize("coin", ["matched", "independent"])
def test_quiet_blocks_are_not_lost(coin):
    table = World(-3).table(experiment(30, 100, coin=coin, hold_us=0))
    series = table.series["latency_ms"]
    counts = np.random.default_rng(0).poisson(0.06, series.counts.shape) * 1.0
    sparse = with_fields(series, counts=counts, sums=series.sums / series.counts * counts)
    missing = 1 - (counts[..., 6:] > 0).mean(axis=2)
    found = analyze(with_fields(table, series={"latency_ms": sparse}, missing=missing, settles_within_us=0))
    assert found.verdict == "better" and found.effect == pytest.approx(-3, abs=0.15)


@pytest.mark.parametrize("primary", ["rate", "rate.p99"])
def test_the_smallest_numbers_get_an_answer(primary):
    def draw(random, arm):
        return {"rate": random.normal(20 - 4 * arm, 2, SHAPE) * 1e-310}

    found = drawn(draw, primary=primary, metrics={"rate": Metric("lower", (0.99,))})
    assert (
        all(-1e-308 < row.low < -4e-310 < row.high for row in found.metrics) and "nan" not in found.headline
    )
