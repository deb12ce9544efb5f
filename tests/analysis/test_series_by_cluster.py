"""One metric's rows, or one cluster's, do not stand for another's."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import results
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.worlds import experiment, seals, summary

ERRORS = Metric("lower", series="errors", per="asked", counter="added", margin=0.01)
MEMORY = Metric("lower", series="memory", gauge="mean", margin=50)


def answer(guardrail, counts_of, is_marked=lambda seal: False):
    """Treatment is a tenth faster. `counts_of` takes whether it is the first cluster, and the arm."""
    metrics = {"ms": Metric("lower", series="took"), "guard": guardrail}
    plan, random, found = experiment(2, 30, primary="ms", metrics=metrics), np.random.default_rng(1), []
    for seal in seals(plan, requests=1):
        counts = counts_of(seal.cluster == min(plan.weights), seal.plan.arm)
        counts |= {"guard.unmatched": counts["guard"]} if is_marked(seal) else {}
        levels = {"ms": (10 - seal.plan.arm) * random.normal(1, 0.01), "guard": 0.0, "guard.unmatched": 1.0}
        made = {name: summary(np.full((SLICES, count), levels[name])) for name, count in counts.items()}
        rows = (sum if guardrail.gauge else max)(counts.values())
        found.append(replace(seal, metrics=made, confirmed=(rows,) * SLICES))
    return results(Panel.of(found), ExperimentRecord.begin(plan)), min(plan.weights)


@pytest.mark.parametrize("lacks", [False, True])
def test_a_cluster_that_never_matched_a_ratio_s_selector_clears_no_guardrail(lacks):
    marked = {"guard.unmatched": 100} if lacks else {}
    found, first = answer(
        ERRORS, lambda is_first, _: {"ms": 100, "guard": 100} | (marked if is_first else {})
    )
    assert (found.verdict, first in found.headline) == ("withheld" if lacks else "better", lacks)


def test_a_mean_of_gauges_counts_each_cluster_for_its_series():
    found, _ = answer(MEMORY, lambda is_first, _: {"ms": 100, "guard": 38 if is_first else 2})
    assert [each.share for each in found.metrics[1].clusters] == pytest.approx([0.95, 0.05])


def marked_in(blocks):
    return answer(ERRORS, lambda *_: {"ms": 100, "guard": 100}, lambda seal: seal.plan.block in blocks)[0]


@pytest.mark.parametrize("block", [1, 12, 29])
def test_a_numerator_that_is_renamed_in_mid_run_clears_no_guardrail(block):
    found = marked_in(range(block, 60))
    assert found.verdict == "withheld" and "guard" in found.headline


def test_the_zeros_after_a_late_rename_are_invalid():
    assert "Invalid values: 33% in treatment, 33% in control." in repr(marked_in(range(40, 60)).metrics)


@pytest.mark.parametrize("blocks", [range(50), range(4, 50), range(58, 60)], ids=str)
def test_a_counter_that_is_shown_only_once_it_has_counted_withholds_nothing(blocks):
    assert marked_in(blocks).verdict == "better"


@pytest.mark.parametrize("lacks", [False, True])
@pytest.mark.parametrize("guardrail", [MEMORY, ERRORS], ids=["gauge", "rare"])
def test_a_guardrail_does_not_vouch_for_a_cluster_whose_requests_nothing_measures(guardrail, lacks):
    found, first = answer(
        guardrail, lambda is_first, _: {"guard": 1} | ({} if is_first and lacks else {"ms": 9000})
    )
    assert (found.verdict, first in found.headline) == ("withheld" if lacks else "better", lacks)


def test_a_count_that_falls_may_be_hung_requests_so_it_is_withheld_with_the_remedy_for_queries():
    found, _ = answer(ERRORS, lambda _, arm: {"ms": 100, "guard": 300 - 100 * arm})
    assert found.verdict == "withheld" and "a series that counts requests" in " ".join(found.next_steps)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The busiest metric stands for the requests.")
def test_a_treatment_that_saves_queries_has_not_lost_requests():
    found, _ = answer(ERRORS, lambda _, arm: {"ms": 100, "guard": 300 - 100 * arm})
    assert found.verdict == "better"
