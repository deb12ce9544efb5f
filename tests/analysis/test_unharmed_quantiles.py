"""A guardrail whose p99 is plainly unharmed in every pair must clear."""

import numpy as np
import pytest

from switchback.analysis.estimates.intervals import Look
from switchback.analysis.estimates.quantiles import across_buckets, quantile_effect
from switchback.analysis.inputs.table import Histograms
from switchback.ledger.histogram import bucket_bounds
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_results import answer
from tests.analysis.worlds import experiment, recorded

MEDIAN_MS, SIGMA, P99_MS = 1500, 0.2, 2389


def missed(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize("stall_ms", [0, missed(3000, "The jackknife widens both ends alike.")])
def test_a_stall_in_one_block_on_control_leaves_a_p99_cleared(stall_ms):
    metrics = {"replicas": Metric("lower"), "latency_ms": Metric("lower", (0.99,), margin_percent=20)}
    saving = experiment(1, 12, primary="replicas", metrics=metrics)

    def draw(random, seal):
        values = MEDIAN_MS * random.lognormal(0, SIGMA, (SLICES, 30))
        values[-3:] += stall_ms * (seal.plan.block // 2 == 3 and not seal.plan.arm)
        return {"latency_ms": values, "replicas": random.normal(7 - 3 * seal.plan.arm, 0.1, values.shape)}

    found = answer(recorded(saving, draw, range(24)), ExperimentRecord.begin(saving))
    assert (found.metrics[-1].guard, found.verdict) == ("safe", "better")


@pytest.mark.parametrize(
    "slow_ms", [0, missed(2000, "Washouts have no histograms, so the mean bounds them.")]
)
def test_a_heavy_tail_leaves_an_unchanged_median_within_five_percent(slow_ms):
    metrics = {"replicas": Metric("lower"), "latency_ms": Metric("lower", (0.5,), margin_percent=5)}

    def draw(random, seal):
        values = 20 * random.lognormal(0, SIGMA, (SLICES, 100))
        values += slow_ms * (random.random(values.shape) < 0.005)
        return {"latency_ms": values, "replicas": random.normal(7 - 3 * seal.plan.arm, 0.1, values.shape)}

    for seed in range(4):
        saving = experiment(1, 40, seed, coin="staged", primary="replicas", metrics=metrics)
        assert answer(recorded(saving, draw), ExperimentRecord.begin(saving)).metrics[-1].guard == "safe"


def histograms(values):
    keys = np.arange(32_900, 33_300)
    places = bucket_bounds(keys)[0].searchsorted(values, "right") - 1
    return Histograms(keys, np.apply_along_axis(np.bincount, 2, places, minlength=len(keys)).astype(float))


def most_harm(seed, width, pairs=100):
    """To an unchanged p99, as a share of it, if a source's buckets are so wide and begin anywhere."""
    random, look = np.random.default_rng(seed), Look(final=True)
    edges = P99_MS * (1 + width) ** (np.arange(-200, 100) - random.random())
    above = edges.searchsorted(MEDIAN_MS * random.lognormal(0, SIGMA, (pairs, 2, 300)))
    lower, upper = edges[above - 1], edges[above]
    values, *at_edges = map(histograms, (random.uniform(lower, upper), lower, upper))
    found = quantile_effect(values.keys, values.short, 0.99, look, 0.0)
    return across_buckets(found, *at_edges, np.ones(pairs, bool), 0.99, look).interval.high / P99_MS


@pytest.mark.parametrize("width", [0.01, missed(0.04, "Leaving out one pair can move p99 to the next edge.")])
def test_a_sources_fine_buckets_leave_an_unchanged_p99_within_a_fifth(width):
    assert max(most_harm(seed, width) for seed in range(100)) < 0.2
