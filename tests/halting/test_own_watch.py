"""A node that is cut off leaves a treatment that plainly does harm, and no other."""

from array import array

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.node.own_watch import HANDOVER_US, OwnWatch
from switchback.schedule.grants import Schedule
from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch.rules.suspending import Suspender
from switchback.wire.batch import OwnSuspension, Rows
from switchback.wire.messages import ExperimentGrant, Threshold
from switchback.wire.stamp import Arm, Stamp, Status
from tests.halting.test_after_incidents import beside_another, suspensions
from tests.halting.test_suspending import LIMITED, PLAIN
from tests.schedule.world import T0, S, experiment

ERRORS, LATENCY = Threshold(1, "x", "lower", 0.011, 20), Threshold(1, "x", "lower", 200, 20)
RATIO = Threshold(1, "x", "lower", 0.05, 20, "calls")


def grants_with(threshold):
    return (ExperimentGrant("e", 0, S, S, S, False, (), thresholds=(threshold,)),)


def left_after_s(threshold, cuts, arm=Arm.TREATMENT, watch=None):
    watch, stamps = watch or OwnWatch(), (Stamp("e", 1, 0, arm, Status.CONFIRMED),)
    for number, cut in enumerate(cuts, 1):
        columns = {name: array("d", values) for name, values in cut.items()}
        if watch.judge(grants_with(threshold), [Rows(stamps, (), columns)], 10 * number * S):
            return 10 * number
    return None


@pytest.mark.parametrize(
    ("threshold", "cut"),
    [
        (ERRORS, {"x": [0, 1] * 20}),
        (ERRORS, {"x": [1] * 10 + [np.nan]}),
        (LATENCY, {"x": np.random.default_rng(0).exponential(400, 100)}),
        (replace(ERRORS, better="higher", limit=0.98), {"x": [0, 1] * 20}),
        (RATIO, {"x": [400], "calls": [1000]}),
        (replace(RATIO, limit=0.2), {"x": [900.5], "calls": [1000]}),
    ],
)
def test_grave_harm_is_left_at_its_second_cut(threshold, cut):
    assert left_after_s(threshold, [cut] * 6) == 20
    assert left_after_s(threshold, [cut] * 6, Arm.CONTROL) is None


@pytest.mark.parametrize("requests", [3, 30, 1000])
def test_a_hundred_healthy_nodes_follow_their_schedule_for_ten_minutes(requests):
    for errors in np.random.default_rng(requests).random((100, 60, requests)) < 0.008:
        assert left_after_s(ERRORS, ({"x": cut.tolist()} for cut in errors)) is None


def test_one_bad_moment_or_a_few_slow_requests_are_no_harm():
    assert left_after_s(ERRORS, [{"x": [1] * 500}, *[{"x": [0] * 500}] * 9]) is None
    assert left_after_s(LATENCY, [{"x": [20] * 99 + [60_000]}] * 6) is None


def test_it_stays_on_control_until_the_servers_have_had_time_to_decide():
    watch, grants = OwnWatch(), grants_with(ERRORS)
    assert left_after_s(ERRORS, [{"x": [1] * 50}] * 2, watch=watch)
    assert not watch.note_heard(100 * S) and watch.applied_to(grants)[0].suspended
    assert watch.note_heard(100 * S + HANDOVER_US) and watch.applied_to(grants) == grants


@pytest.mark.parametrize(
    ("metric", "usual", "limit"),
    [(PLAIN, 20.5, 205), (LIMITED, 0.01, 0.05), (LIMITED, 0.001, 0.011), (LIMITED, 0.04, 0.08)],
    ids=["ten-times-usual", "the-limit", "a-point-more-beside-a-far-limit", "twice-a-level-near-the-limit"],
)
async def test_a_grant_carries_the_threshold(metric, usual, limit):
    rig = await beside_another(lambda *_: usual, metric)
    await rig.run_until(600)
    (threshold,) = Schedule(rig.catalog.record_of("x")).grant("a", rig.world.now_us).thresholds
    assert threshold.metric == "m" and threshold.limit == pytest.approx(limit, 0.2)


@pytest.mark.parametrize(
    ("limit", "rule"), [(None, "twice_as_bad"), (100.0, "halt_above"), (900.0, "twice_as_bad")]
)
async def test_a_nodes_own_suspension_becomes_its_clusters_once_and_stands_in_the_way_of_shipping(
    limit, rule
):
    rig = await beside_another(lambda *_: 20.5, replace(PLAIN, halt_above=limit))
    await rig.run_until(900)
    plain, told = rig.of_install, (OwnSuspension("x", 1, "m", T0 + 700 * S),)

    async def with_news(watching):
        return [replace(each, own_suspensions=told) for each in await plain(watching)]

    rig.of_install = with_news
    await rig.run_until(1200)
    (one,) = suspensions(rig)
    assert one.trip.rule == rule
    assert one.by_node and one.until_us and rig.catalog.record_of("x").suspicion() == one


@pytest.mark.parametrize(
    ("threshold", "cut", "mean"),
    [
        (ERRORS, {"x": [0, 1] * 20}, 0.5),
        (replace(ERRORS, better="higher", limit=0.98), {"x": [0, 0, 0, 1] * 10}, 0.25),
        (RATIO, {"x": [400], "calls": [1000]}, 0.4),
    ],
)
def test_a_node_tells_the_mean_that_it_measured(threshold, cut, mean):
    watch, stamps = OwnWatch(), (Stamp("e", 1, 0, Arm.TREATMENT, Status.CONFIRMED),)
    groups = [Rows(stamps, (), {name: array("d", values) for name, values in cut.items()})]
    (told,) = (own for at in (10, 20) for own in watch.judge(grants_with(threshold), groups, at * S))
    assert told.mean == pytest.approx(mean)


@pytest.mark.parametrize("has_learned", [False, True])
@pytest.mark.parametrize(
    ("mean", "rule"), [(2000.0, "halt_above"), (300.0, "twice_as_bad"), (0.5, "halt_below")]
)
def test_what_the_node_measured_names_the_rule_whatever_the_watch_has_learned(has_learned, mean, rule):
    metrics = {"m": replace(PLAIN, halt_above=900.0, halt_below=1.0)}
    record = ExperimentRecord.begin(experiment(metrics=metrics, primary="m"))
    suspender, now_us = Suspender(record.versions[0], T0), T0 + 5 * S
    usual = np.zeros((3, len(record.experiment.weights), len(suspender.signals)))
    if has_learned:
        usual[:, :, [each.is_of_values for each in suspender.signals]] = [[[20_500]], [[1000]], [[1000]]]
        suspender.monitor.thresholds.recall(usual)
    suspender.own = {min(record.experiment.weights): OwnSuspension(record.name, 1, "m", now_us, mean)}
    (one,) = suspender.look(record, np.zeros_like(usual), now_us).suspensions
    assert one.by_node and one.trip.rule == rule
