"""A rate of successes is judged as its rate of failures would be."""

import numpy as np
import pytest

from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_results import answer
from tests.analysis.worlds import experiment, recorded

pytestmark = pytest.mark.filterwarnings("error")
SHAPE = 13, 1000
FAILURES = Metric("lower"), lambda failed: {"m": failed}
SUCCESSES = {
    "a flag": (Metric("higher"), lambda failed: {"m": ~failed}),
    "a percentage": (Metric("higher"), lambda failed: {"m": 100 * ~failed}),
    "a ratio": (Metric("higher", ratio=("ok", "all")), lambda failed: {"ok": ~failed, "all": failed | True}),
}


def judged(metric, values, control, treatment):
    plan = experiment(1, metrics={"latency_ms": Metric("lower"), "m": metric})

    def draw(random, seal):
        failed = random.random(SHAPE) < (treatment if seal.plan.arm else control)
        return {"latency_ms": random.normal(20 - 3 * seal.plan.arm, 2, SHAPE)} | values(failed)

    return answer(recorded(plan, draw), ExperimentRecord.begin(plan))


@pytest.mark.parametrize("kind", SUCCESSES)
@pytest.mark.parametrize(
    ("control", "treatment", "verdict"),
    [
        (0.0003, 0.004, "harmful"),
        (0, 0.004, "harmful"),
        (0, 0, "better"),
        (0.0003, 0.0003, "better"),
        (0.05, 0.05, "better"),
    ],
)
def test_both_ways_to_count_get_one_verdict(kind, control, treatment, verdict):
    failures, successes = (judged(*each, control, treatment) for each in (FAILURES, SUCCESSES[kind]))
    assert failures.verdict == successes.verdict == verdict
    whole = successes.metrics[1].ceiling
    assert successes.metrics[1].tolerated / whole == pytest.approx(failures.metrics[1].tolerated, rel=0.1)


def test_a_stated_margin_means_what_it_says():
    found = judged(Metric("higher", margin_percent=1), SUCCESSES["a flag"][1], 0.001, 0.005)
    assert found.verdict == "better" and found.metrics[1].margin == pytest.approx(0.01, rel=0.01)


def test_rare_successes_are_judged_by_their_own_number():
    assert judged(*SUCCESSES["a flag"], 0.98, 0.985).verdict == "harmful"


def test_a_guardrail_at_zero_is_advised_a_margin_that_works():
    found = judged(Metric("lower", margin_percent=10), FAILURES[1], 0, 0)
    assert found.verdict == "undecided" and found.headline.endswith("Give m a `margin` in its own units.")
    assert judged(Metric("lower", margin=0.001), FAILURES[1], 0, 0).verdict == "better"


@pytest.mark.parametrize("stray", [2, -1, 200])
def test_one_stray_value_leaves_it_a_rate_of_successes(stray):
    strays = [stray]

    def values(failed):
        succeeded = 1 * ~failed
        succeeded[8, 0] = strays.pop() if strays else 1
        return {"m": succeeded}

    assert judged(Metric("higher"), values, 0.0003, 0.008).verdict == "harmful"


def test_a_quantity_with_a_unit_is_no_rate_for_being_just_under_one():
    speeds = np.linspace(0.9, 0.98, SHAPE[1])
    found = judged(Metric("higher", unit="Gbit/s"), lambda slow: {"m": speeds - 0.002 * slow}, 0.01, 0.99)
    assert found.verdict == "better" and found.metrics[1].ceiling is None
