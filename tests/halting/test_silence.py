"""Silence that treatment causes is harm, and silence that it does not cause holds up as little as it can."""

import pytest

from switchback.server.watch.rules.before import Before
from switchback.server.watch.rules.signals import signals_of
from tests.halting.test_quiet_harm import cut_off, steady
from tests.halting.test_suspending import PLAIN, incident, live, melts
from tests.schedule.world import S, experiment


@pytest.mark.parametrize(("after_s", "down_s"), [(0, 5), (0, 70), (0, 200), (300, 5), (1800, 70)])
def test_a_treatment_that_stops_every_node_halts_though_their_requests_wait_in_a_queue(after_s, down_s):
    queued = down_until_s = 0

    def requests(second, age_s, _):
        nonlocal queued, down_until_s
        if second >= max(600, down_until_s) and age_s is not None and age_s >= after_s:
            down_until_s = second + down_s
        queued += 100
        if second < down_until_s:
            return None
        served, queued = queued, 0
        return served

    run = live(PLAIN, steady, 12 * 3600, requests)
    assert run.trip and len(run.spans_s) <= 7


def test_a_healthy_cluster_that_is_cut_off_again_and_again_is_not_halted():
    def requests(second, *_):
        return cut_off(second - max(at for at in (0, 1900, 4400, 6100, 9000) if at <= second))

    run = live(PLAIN, steady, 16_000, requests)
    assert len(run.spans_s) > 1 and not run.trip and run.record.suspicion() is None


def drained_in_its_trial(mean, suffering, seconds):
    """The first and the third cluster run treatment. The first is the busiest, until it is drained."""
    return live(
        PLAIN,
        lambda at, age_s, row: mean(at, age_s, row) if row in suffering else 0.01,
        seconds,
        lambda at, _, row: 100 if row else 200 * (at < 2400),
        clusters=3,
    )


def test_a_trial_begins_again_in_another_cluster_that_showed_the_harm():
    early, late = (drained_in_its_trial(incident(1800, 1845, 0.5), (0, 2), s) for s in (6400, 7000))
    assert early.record.suspensions[0].suspect and not late.record.suspensions[0].suspect


def test_a_harm_that_returns_in_the_other_cluster_still_halts():
    assert drained_in_its_trial(melts(1800), (0, 2), 29_000).trip.rule == "twice_as_bad"


@pytest.mark.parametrize(
    "suffering",
    [
        (0, 2),
        pytest.param(
            (0,), marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other showed it")
        ),
    ],
    ids=["shared", "alone"],
)
def test_a_cluster_that_is_drained_in_its_trial_holds_up_no_verdict(suffering):
    assert drained_in_its_trial(incident(1800, 1845, 0.5), suffering, 25_000).record.suspicion() is None


def without_a_region(others_take_it, is_drained=lambda at, _: at >= 1800):
    """The region is the first six of ten clusters, with three of the five that run treatment."""

    def requests(at, age_s, row):
        return 100 if not is_drained(at, age_s) else 0 if row < 6 else 100 + 150 * others_take_it

    return live(PLAIN, steady, 5400, requests, clusters=10)


def test_traffic_that_is_moved_away_suspends_only_the_clusters_that_it_left():
    run = without_a_region(others_take_it=True)
    assert {name for one in run.record.suspensions for name in one.clusters or "*"} == {"c00", "c02", "c04"}
    assert not run.trip


def test_traffic_that_turns_up_nowhere_suspends_every_cluster():
    first = without_a_region(others_take_it=False).record.suspensions[0]
    assert not first.clusters


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A hang sends the same numbers.")
def test_traffic_that_leaves_the_experiment_costs_its_other_clusters_under_an_hour():
    assert without_a_region(others_take_it=False).record.suspensions[0].until_us


def test_a_treatment_that_makes_a_balancer_drain_its_clusters_is_halted():
    assert without_a_region(True, lambda at, age_s: at >= 1800 and age_s is not None).trip


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="their requests are spread over two minutes")
def test_nodes_that_start_seconds_before_the_experiment_do_not_make_a_trickle_usual():
    before = Before(1, signals_of(experiment(metrics={"x": PLAIN}, primary="x")), 6005 * S, 6007 * S)
    before.add(0, 100, {"x": (200, 4000)})  # Two seconds, at 100 a second.
    requests, seconds, _ = before.typical()[:, 0, 1]
    assert requests >= 50 * seconds
