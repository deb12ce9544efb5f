"""One metric's rows, or one cluster's, do not stand for another's."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.panel import Panel
from switchback.analysis.results import results
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import History
from tests.analysis.worlds import experiment, seals, summary

ERRORS = Metric("lower", series="errors", per="asked", counter="added", margin=0.01)
MEMORY = Metric("lower", series="memory", gauge="mean", margin=50)


def answer(guardrail, counts_of):
    """Treatment is a tenth faster. `counts_of` takes whether it is the first cluster, and the arm."""
    metrics = {"ms": Metric("lower", series="took"), "guard": guardrail}
    plan, random, found = experiment(2, 30, primary="ms", metrics=metrics), np.random.default_rng(1), []
    for seal in seals(plan, requests=1):
        counts = counts_of(seal.cluster == min(plan.weights), seal.plan.arm)
        levels = {"ms": (10 - seal.plan.arm) * random.normal(1, 0.01), "guard": 0.0, "guard.unmatched": 1.0}
        made = {name: summary(np.full((SLICES, count), levels[name])) for name, count in counts.items()}
        rows = (sum if guardrail.gauge else max)(counts.values())
        found.append(replace(seal, metrics=made, confirmed=(rows,) * SLICES))
    return results(Panel.of(found), History.begin(plan)), min(plan.weights)


@pytest.mark.parametrize("lacks", [False, True])
def test_a_cluster_that_never_matched_a_ratio_s_selector_clears_no_guardrail(lacks):
    marked = {"guard.unmatched": 100} if lacks else {}
    found, first = answer(
        ERRORS, lambda is_first, _: {"ms": 100, "guard": 100} | (marked if is_first else {})
    )
    assert (found.verdict, first in found.headline) == ("withheld" if lacks else "better", lacks)


@pytest.mark.parametrize("lacks", [False, True])
@pytest.mark.parametrize("guardrail", [MEMORY, ERRORS], ids=["gauge", "rare"])
def test_a_guardrail_does_not_vouch_for_a_cluster_whose_requests_nothing_measures(guardrail, lacks):
    found, first = answer(
        guardrail, lambda is_first, _: {"guard": 1} | ({} if is_first and lacks else {"ms": 9000})
    )
    assert (found.verdict, first in found.headline) == ("withheld" if lacks else "better", lacks)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The busiest metric stands for the requests.")
def test_a_treatment_that_saves_queries_has_not_lost_requests():
    found, _ = answer(ERRORS, lambda _, arm: {"ms": 100, "guard": 300 - 100 * arm})
    assert found.verdict == "better"
