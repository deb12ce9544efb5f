"""In a screen, harm withdraws one candidate, and the others go on."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.ledger.fold import infinities_of, presence_of
from switchback.schedule.candidates import opened, stepped
from switchback.schedule.experiment import Metric
from switchback.schedule.screen import Step
from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch.rules.recent import RecentBlocks
from switchback.server.watch.rules.screening import ScreenSuspender
from switchback.server.watch.rules.signals import REQUESTS
from switchback.server.watch.rules.suspending import Suspender
from switchback.wire.batch import OwnSuspension
from tests.schedule.world import T0, S, experiment

NAMES = "bad", "fine", "good"
LIMITED = Metric("lower", halt_above=0.05)


def screen(clusters, block_s, metric=LIMITED):
    metrics = {"error": metric}
    fields = {
        "weights": {f"c{n:02}": 1.0 for n in range(clusters)},
        "block_us": block_s * S,
        "blocks": 10_000,
    }
    plan = experiment(candidates={name: {} for name in NAMES}, metrics=metrics, primary="error", **fields)
    return ExperimentRecord.begin(opened(plan))


def looked(suspender, record, failing, second, random, gives_none=False):
    counts = np.full(len(failing), 2000) * ~(failing.astype(bool) & gives_none)
    totals = {"error": (counts, random.binomial(counts, 0.001 + 0.5 * failing))}
    totals |= {
        infinities_of("error"): (counts, 0 * counts),
        presence_of("error"): (0 * counts + 2000, counts),
    }
    totals[REQUESTS] = totals[presence_of("error")]
    reading = np.array([each.read(totals, np.full(len(failing), 10)) for each in suspender.signals], float)
    suspensions, trip = suspender.look(record, reading.transpose(1, 2, 0), T0 + (second + 10) * S)
    return replace(record, suspensions=suspensions, trip=trip)


def watched(fails, clusters=4, block_s=1200, hours=3, gives_none=False):
    """`fails` takes the second, a cluster's row and what each cluster runs. Gives the seconds of harm too."""
    record, random, harm_s = screen(clusters, block_s), np.random.default_rng(1), 0
    suspender, plan = ScreenSuspender(record.versions[0], T0), record.experiment
    arms_of, names = plan.assignment(), list(plan.arms)
    for second in range(0, hours * 3600, 10):
        due = {cluster: names[arms_of(cluster, second // block_s, 1)[0]] for cluster in plan.weights}
        served = ["control" if name in record.withdrawn(cluster) else name for cluster, name in due.items()]
        failing = np.array([fails(second, row, served) for row in range(clusters)])
        harm_s += 10 * failing.any()
        record = looked(suspender, record, failing, second, random, gives_none)
        if record.trip:
            break
    return record, harm_s


@pytest.mark.parametrize(("clusters", "most_s"), [(1, 240), (4, 240), (40, 60)])
def test_a_harmful_candidate_is_suspended_at_once_and_then_for_good(clusters, most_s):
    record, harm_s = watched(lambda _, row, served: served[row] == "bad", clusters)
    assert record.harmful_candidates == {one.candidate for one in record.suspensions} == {"bad"}
    assert record.suspensions[0].from_us - record.suspensions[0].treated_us <= 60 * S
    assert harm_s <= most_s and record.trip is None


@pytest.mark.parametrize("block_s", [10, 1200])
def test_harm_through_a_shared_backend_is_put_down_to_its_candidate(block_s):
    record, harm_s = watched(lambda second, _, served: second > 300 and "bad" in served, 4, block_s, 1)
    assert record.harmful_candidates == record.withdrawn("c00") == {"bad"}
    assert {one.candidate for one in record.suspensions if one.suspect} == {"bad"}
    assert harm_s <= 300 and record.trip is None


def test_the_experiment_halts_once_every_candidate_is_harmful():
    record, _ = watched(lambda _, row, served: served[row] != "control")
    assert record.harmful_candidates == set(NAMES) and record.trip.rule == "halt_above"


@pytest.mark.parametrize("rows", [{0}, {0, 1, 2, 3}])
def test_incidents_drop_no_candidate(rows):
    record, _ = watched(lambda second, row, _: row in rows and 1000 <= second % 3600 < 1700)
    assert record.suspensions and not record.harmful_candidates and not record.withdrawn("c00")


def test_a_candidate_that_takes_a_metrics_values_away_is_suspended_but_not_called_harmful():
    record, missing_s = watched(lambda at, row, on: at > 4800 and on[row] == "bad", gives_none=True)
    assert {(one.candidate, one.trip.lacks) for one in record.suspensions} == {("bad", "values")}
    assert record.withdrawn("c00") == {"bad"} and not record.harmful_candidates and missing_s <= 300


def test_a_candidate_does_not_resume_into_severe_harm_after_six_hours():
    record, _ = watched(lambda second, *_: second > 4800, clusters=1, block_s=4 * 3600, hours=8)
    assert record.suspensions[0].from_us < T0 + 5000 * S and not record.suspensions[0].until_us


@pytest.mark.parametrize(("margin", "blamed"), [(None, ["bad"]), (0.05, [])])
def test_sealed_blocks_blame_no_candidate_for_a_cost_within_its_margin(margin, blamed):
    record = screen(4, 4, Metric("lower", margin=margin))
    recent, plan = RecentBlocks(record.versions[0]), record.experiment
    for cluster in plan.weights:
        for block, arm in enumerate(plan.assignment()(cluster, 0, 6)):
            recent.add(cluster, block, arm, {"error": (1000, 40 if record.arm_name(1, arm) == "bad" else 5)})
    assert [one.candidate for one in recent.harmful_candidates(plan.start_of(7))] == blamed


@pytest.mark.parametrize(("requests", "blamed"), [(1000, []), (100, ["bad"])])
def test_sealed_blocks_blame_a_candidate_for_fewer_values_only_if_its_requests_are_gone(requests, blamed):
    record = screen(4, 4)
    recent, plan = RecentBlocks(record.versions[0]), record.experiment
    for cluster in plan.weights:
        for block, arm in enumerate(plan.assignment()(cluster, 0, 6)):
            values, measurements = (100, requests) if record.arm_name(1, arm) == "bad" else (1000, 1000)
            recent.add(cluster, block, arm, {"error": (values, 0)}, measurements)
    assert [one.candidate for one in recent.harmful_candidates(plan.start_of(7))] == blamed


@pytest.mark.parametrize(("failing", "blamed"), [({"bad"}, ["bad"]), ({"control", *NAMES}, []), (set(), [])])
def test_sealed_blocks_single_out_a_harmful_candidate(failing, blamed):
    record = screen(4, 4)
    recent, plan = RecentBlocks(record.versions[0]), record.experiment
    for cluster in plan.weights:
        for block, arm in enumerate(plan.assignment()(cluster, 0, 6)):
            recent.add(cluster, block, arm, {"error": (100, 50 * (record.arm_name(1, arm) in failing))})
    assert recent.trip(now_us := plan.start_of(7)) is None
    assert [one.candidate for one in recent.harmful_candidates(now_us)] == blamed


def after_a_harmful_rival():
    """The winner runs from the fourth hour, with the number that the rival had."""
    record, _ = watched(lambda _, row, served: served[row] == "bad")
    assert record.harmful_candidates == {"bad"}
    won = stepped(record.experiment, Step(running=("good",), first_block=12))
    record = replace(record, horizon=12).extended(won, T0)
    return record, Suspender(record.versions[-1], won.start_of(12)), np.random.default_rng(1)


def test_the_winner_is_cleared_of_an_incident_though_a_rival_was_harmful():
    record, suspender, random = after_a_harmful_rival()
    treated = record.experiment.assignment()("c00", 16, 2).index(1) + 16
    was_suspected = False
    for second in range(12 * 1200, 24 * 1200, 10):
        failing = np.full(4, 200 <= second - treated * 1200 < 240)
        record = looked(suspender, record, failing, second, random)
        was_suspected |= record.suspicion() is not None
    assert was_suspected and record.suspicion() is None


@pytest.mark.parametrize(("second", "is_the_winners"), [(3600, False), (12 * 1200 + 5, True)])
def test_a_nodes_own_suspension_is_of_the_candidate_that_had_the_number_then(second, is_the_winners):
    record, suspender, random = after_a_harmful_rival()
    suspender.own = {"c03": OwnSuspension(record.name, 1, "error", T0 + second * S)}
    record = looked(suspender, record, np.zeros(4), 12 * 1200, random)
    assert [one.by_node for one in record.bearing_suspensions] == [True] * is_the_winners
