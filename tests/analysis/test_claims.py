"""A result claims only what its seals showed, and its first line agrees with its table."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.plans.planning import Question, plan
from switchback.analysis.verdicts.amounts import amount
from switchback.schedule.changes import halt
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord, Suspension, Trip
from tests.analysis.fleets import scaled
from tests.analysis.test_results import answer, edited
from tests.analysis.worlds import HOUR_US, experiment, recorded, seals

pytestmark = pytest.mark.filterwarnings("error")


def without_big(weight, blocks=40, factor=0.8, reports_until=0):
    ours = experiment(weights={"small": 1, "big": weight}, coin="fleet")
    sealed = seals(ours, range(blocks), factor)
    sealed = [s if s.cluster == "small" or s.plan.block < reports_until else scaled(s, 0) for s in sealed]
    return answer(sealed, ExperimentRecord.begin(ours))


@pytest.mark.parametrize("reports_until", [0, 4, 14])
@pytest.mark.parametrize(("blocks", "verdict"), [(40, "withheld"), (36, "undecided")])
def test_a_gain_does_not_ship_for_a_cluster_that_hardly_reported(blocks, verdict, reports_until):
    found = without_big(99, blocks, reports_until=reports_until)
    assert found.verdict == verdict and "in big, with 99.0% of the stated weight" in found.headline


def test_a_cluster_that_idles_for_most_of_every_day_stands_in_no_verdicts_way():
    ours = experiment(pairs=60, weights={"small": 1, "big": 99}, coin="fleet")
    sealed = [s if s.cluster == "small" or s.plan.block % 24 < 8 else scaled(s, 0) for s in seals(ours)]
    assert answer(sealed, ExperimentRecord.begin(ours)).verdict == "better"


def test_a_small_cluster_that_never_reported_is_named_beside_the_verdict():
    found = without_big(0.02)
    assert found.verdict == "better" and "cannot rule out harm in big, where too little" in found.headline


def test_a_cluster_that_never_reported_excuses_no_loss():
    found = without_big(99, factor=1.5)
    assert found.verdict == "worse" and "in big" in found.reasons[-1]


def test_the_worst_case_in_the_first_line_is_the_end_of_the_tables_interval():
    ours = experiment(1, primary="failed", metrics={"failed": Metric("lower")})
    sealed = recorded(ours, lambda random, _: {"failed": random.random((13, 100)) < 0.005})
    found = answer(sealed, ExperimentRecord.begin(ours))
    assert f"could raise failed by {amount(100 * found.metrics[0].relative.high)}%" in found.headline


@pytest.mark.parametrize("halted", [False, True])
@pytest.mark.parametrize(("block", "of_the_new"), [(20, True), (19, False)])
def test_harm_is_put_down_to_the_settings_under_which_it_came(block, of_the_new, halted):
    first, trip = experiment(), Trip(metric="latency_ms", rule="twice_as_bad")
    sealed, record = edited(20, replace(first, treatment={"depth": 9}), first)
    at_us = first.start_of(block) + 1
    suspension = Suspension(
        trip=trip, from_us=at_us, worst_cluster="cache-00", treated_us=at_us, harmed_us=at_us
    )
    record = replace(record, horizon=24, suspensions=(suspension,))
    record = replace(halt(record, first.start_of(21), ""), trip=trip) if halted else record
    headline = answer((seal for seal in sealed if seal.plan.block < 20), record).headline
    assert ("The harm came under the new settings." in headline) == of_the_new
    assert ("and not the new ones" in headline) != of_the_new


def test_an_incident_under_treatment_does_not_move_control():
    ours = experiment(1, pairs=120)

    def draw(random, seal):
        harmed = seal.plan.arm and 100 <= seal.plan.block < 124
        return {"latency_ms": random.normal(23 + 300 * harmed, 1, (13, 50))}

    assert answer(recorded(ours, draw), ExperimentRecord.begin(ours)).metrics[0].control == pytest.approx(
        23, abs=0.05
    )


def test_a_plan_weighs_a_new_cluster_by_its_traffic_since_it_began():
    counts = np.outer([400.0, 100.0], np.ones(14 * 48))
    counts[0, : 12 * 48] = 0
    sums = counts * np.random.default_rng(0).normal(20, 1, counts.shape)
    question = Question(HOUR_US, HOUR_US // 2, duration_us=48 * HOUR_US, settles_within_us=0)
    assert plan(counts, sums, HOUR_US // 2, question).weights == [0.8, 0.2]
