"""No interval is narrower than its count of events allows."""

import numpy as np
import pytest

from switchback.schedule.experiment import Metric
from switchback.schedule.plan import KEPT, SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_results import answer
from tests.analysis.worlds import experiment, recorded

pytestmark = pytest.mark.filterwarnings("error")
PAIRS = 12
KEPT_SLICES = KEPT.stop - KEPT.start
GUARDRAILS = {
    "successes": ("paid", Metric("higher", margin=0.01), 0.01),
    "failures": ("failed", Metric("lower", margin=0.01), 0.01),
    "percent": ("percent", Metric("higher", margin=1), 1),
    "share of successes": ("share", Metric("higher", margin=0.01, ratio=("paid", "checkouts")), 0.01),
    "share of failures": ("share", Metric("lower", margin=0.01, ratio=("failed", "checkouts")), 0.01),
}


def checked_out(name, metric, checkouts):
    """Treatment is faster, and no checkout fails. Each slice has this many, among 400 requests."""
    plan = experiment(1, PAIRS, metrics={"latency_ms": Metric("lower"), name: metric})
    ones = np.ones((SLICES, checkouts))
    values = {"paid": ones, "failed": 0 * ones, "percent": 100 * ones, "checkouts": ones}

    def draw(random, seal):
        return values | {"latency_ms": random.normal(20 - 3 * seal.plan.arm, 2, (SLICES, 400))}

    return answer(recorded(plan, draw), ExperimentRecord.begin(plan))


@pytest.mark.parametrize("kind", GUARDRAILS)
def test_no_failure_in_a_few_checkouts_rules_out_only_what_the_rule_of_three_does(kind):
    name, metric, one_point = GUARDRAILS[kind]
    found = checked_out(name, metric, 1)
    assert (found.verdict, found.metrics[1].guard) == ("undecided", "unproven")
    assert found.metrics[1].high >= 100 * one_point * 3 / (PAIRS * KEPT_SLICES)


@pytest.mark.parametrize("kind", GUARDRAILS)
def test_no_failure_in_many_checkouts_clears_the_guardrail(kind):
    found = checked_out(*GUARDRAILS[kind][:2], 20)
    assert (found.verdict, found.metrics[1].guard) == ("better", "safe")


def test_a_share_near_one_is_bounded_as_its_complement_is():
    paid, failed = (checked_out(*GUARDRAILS[kind][:2], 3).metrics[1] for kind in ("successes", "failures"))
    assert -paid.launch.low == pytest.approx(failed.launch.high, rel=0.01)


def test_a_share_of_failures_needs_no_margin_once_there_are_many_checkouts():
    assert checked_out("share", Metric("lower", ratio=("failed", "checkouts")), 20).verdict == "better"


def test_a_cluster_with_no_failure_has_an_interval_too():
    [row] = checked_out(*GUARDRAILS["failures"][:2], 1).metrics[1].clusters
    assert row.high >= 3 / (PAIRS * KEPT_SLICES)


@pytest.mark.parametrize(("checkouts", "verdict"), [(1, "withheld"), (20, "better")])
def test_a_quantile_needs_values_beyond_it(checkouts, verdict):
    assert checked_out("percent", Metric("lower", (0.99,), margin=20), checkouts).verdict == verdict


def with_errors(plan, rate, requests, pairs):
    def draw(random, seal):
        failed = random.random((SLICES, requests)) < rate
        calls = random.normal(7 - 3 * seal.plan.arm, 0.1, failed.shape)
        return {"error": failed, "paid": ~failed, "calls": calls}

    return answer(recorded(plan, draw, range(2 * pairs)), ExperimentRecord.begin(plan))


def test_an_early_interval_that_is_cut_off_at_no_errors_does_not_lean_towards_harm():
    metrics = {"calls": Metric("lower"), "error": Metric("lower")}
    plans = (experiment(1, 40, seed, coin="staged", primary="calls", metrics=metrics) for seed in range(30))
    rows = [with_errors(plan, 0.01, 200, 6).metrics[1] for plan in plans]
    within = [row for row in rows if row.low == -row.control and row.launch.high <= row.tolerated]
    assert len(within) > 3 and {row.guard for row in within} <= {"safe", "bounded"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Cut there, it would often miss the truth.")
@pytest.mark.parametrize(("name", "better"), [("error", "lower"), ("paid", "higher")])
def test_no_interval_takes_a_rate_below_none_or_above_all(name, better):
    plan = experiment(2, 40, primary=name, metrics={name: Metric(better)})
    found = with_errors(plan, 0.004, 5, 12)
    [row] = found.metrics
    for each in (found, row, row.short_blocks, row.likeliest, row.launch):
        assert 0 <= row.control + each.low < row.control + each.high <= 1
