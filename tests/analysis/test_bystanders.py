"""An app counts its requests, and an agent beside its cache makes a measurement of each lookup."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.ledger.seal import Deaths, Requests
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_results import answer
from tests.analysis.worlds import experiment, recorded, summary

REQUESTS = 200
LATENCY = {"latency_ms": Metric("lower")}
METRICS = {
    "alone": LATENCY,
    "with the hits": LATENCY | {"hit": Metric("higher", margin=0.05)},
    "with a ratio": LATENCY | {"each": Metric("lower", ratio=("cost", "sales"), margin_percent=10)},
}


def judged(metrics, lookups=(2, 1), served=(1, 1), hung=(0, 0), hits=(0.5, 0.5), unwatched=0, **changes):
    """Each pair is control's and treatment's. All but `hits` are for each of the usual requests."""
    plan, random = experiment(1, 20, metrics=metrics, **changes), np.random.default_rng(1)

    def draw(random, seal):
        shape = SLICES, round(REQUESTS * served[seal.plan.arm])
        means = {"latency_ms": 20 - 3 * seal.plan.arm, "cost": 20, "sales": 20}
        return {name: random.normal(means[name], 2, shape) for name in plan.recorded_metrics if name in means}

    def with_lookups(seal):
        arm, count = seal.plan.arm, REQUESTS * lookups[seal.plan.arm]
        listed = (
            {"hit": summary(1.0 * (random.random((SLICES, count)) < hits[arm]))} if "hit" in metrics else {}
        )
        return replace(
            seal,
            format=6,
            requests=Requests(sum(seal.confirmed), round(SLICES * REQUESTS * hung[arm])),
            confirmed=tuple(each + count for each in seal.confirmed),
            metrics=seal.metrics | listed,
            deaths=Deaths(0, (), unwatched),
        )

    return answer([*map(with_lookups, recorded(plan, draw))], ExperimentRecord.begin(plan))


@pytest.mark.parametrize("metrics", METRICS.values(), ids=METRICS)
@pytest.mark.parametrize("lookups", [(2, 1), (1, 1), (1, 3)])
def test_lookups_are_no_requests(metrics, lookups):
    found = judged(metrics, lookups)
    told = "lost requests behind a fall of 50% in what nobody counted, such as a cache's lookups"
    assert (found.verdict, found.unseen) == ("better", (told,) * (lookups == (2, 1)))
    assert not any(check.name == "recorded" for row in found.metrics for check in row.checks)


@pytest.mark.parametrize("hung", [0, 0.1])
def test_more_lookups_do_not_make_up_for_requests_that_are_gone(hung):
    assert judged(LATENCY, (1, 2), served=(1, 0.9), hung=(0, hung)).verdict == "withheld"


def test_their_hit_rate_still_guards():
    assert judged(METRICS["with the hits"], hits=(0.5, 0.3)).verdict == "harmful"


def test_a_primary_hit_rate_must_be_over_the_same_lookups():
    assert judged(METRICS["with the hits"], hits=(0.5, 0.7), primary="hit").verdict == "withheld"


def test_an_app_that_nobody_watches_is_no_bystander():
    assert judged(LATENCY, unwatched=1).verdict == "withheld"
