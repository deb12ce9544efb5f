"""Harm is never learned as usual: beside another experiment, after an edit, or after a blip."""

from array import array

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.server.watch.rules.before import Before
from switchback.server.watch.rules.signals import signals_of
from tests.halting.test_suspending import LIMITED, PLAIN, from_second, live
from tests.halting.watch_rig import Rig, plan
from tests.ledger.driver import Driver, rows, stamp
from tests.schedule.world import S, experiment


@pytest.mark.parametrize(
    ("harmed", "within_s"), [((100, 80.5), 45), ((40, 20.5), 100), ((100, 20.5), None)], ids=str
)
@pytest.mark.parametrize("first_is_halted", [False, True])
async def test_an_experiment_that_begins_inside_anothers_block_knows_what_is_usual(
    harmed, within_s, first_is_halted
):
    rig = Rig(
        lambda _, __, treated: {"other": (100, 1.5), "ms": harmed if "second" in treated else (100, 20.5)}
    )
    await rig.catalog.create(plan("first", 0, {"other": PLAIN}, auto_halt=False, lease_us=120 * S))
    await rig.run_until(200)
    if first_is_halted:
        await rig.catalog.halt("first", "")
    await rig.catalog.create(plan("second", 202, {"ms": PLAIN}))
    await rig.run_until(400)
    episodes_s = rig.suspended_s("second")
    assert episodes_s[0] <= 202 + within_s if within_s else not episodes_s


@pytest.mark.parametrize("added", [{"weights": {"a": 1.0, "b": 1.0}}, {"metrics": {"ms": PLAIN, "y": PLAIN}}])
async def test_an_edit_forgets_nothing_usual(added):
    """The harm begins with the new version, on the cluster that was there before."""
    rig = Rig(lambda second, _, treated: {"ms": (100, 80.5 if treated and second >= 240 else 20.5)}, "ab")
    await rig.catalog.create(first := plan("x", 1, {"ms": PLAIN}, first="CTT", block_us=120 * S))
    await rig.run_until(100)
    await rig.catalog.edit(replace(first, **added))
    await rig.run_until(300)
    assert rig.catalog.record_of("x").versions[1].first_block == 2
    assert 240 < rig.suspended_s("x")[0] <= 285


async def test_a_cluster_that_an_edit_adds_is_judged_by_what_it_reported_before():
    rig = Rig(lambda _, name, treated: {"ms": (100, 80.5 if name == "b" and "x" in treated else 20.5)}, "ab")
    await rig.catalog.create(plan("other", 0, {"ms": PLAIN}, "b", auto_halt=False))
    await rig.catalog.create(first := plan("x", 1, {"ms": PLAIN}, first="CTT", block_us=120 * S))
    await rig.run_until(100)
    await rig.catalog.edit(replace(first, weights={"a": 1.0, "b": 1.0}))
    await rig.run_until(300)
    assert 240 < rig.suspended_s("x")[0] <= 285


def test_the_running_totals_have_metrics_that_no_experiment_uses_yet():
    driver = Driver()
    driver.open(0)
    driver.join("s")
    driver.at(20).send(
        "s", 20, rows([stamp(0)], [1, 19], [2, 3])._replace(columns={"later": array("d", [4, 5])})
    )
    assert driver.ledger.running_totals()["later"] == (2, [9])


def test_a_blip_hides_no_later_harm():
    def latency(second, age_s, _):
        return 30_000 if second == 300 else 40 if second >= 600 and age_s is not None else 5

    assert 600 < live(PLAIN, latency, 700).spans_s[0][0] <= 645


def test_a_burst_of_a_good_thing_is_not_expected_of_treatment():
    run = live(replace(PLAIN, better="higher"), lambda second, *_: 90_000 if second == 300 else 5, 1800)
    assert not run.spans_s


@pytest.mark.parametrize(
    ("sums", "usual"), [([3000.5, 3e6, 3000.5], 5), ([3e6, 3000.5], 5), ([0, 0, 3, 0, 0], 0.001)]
)
def test_a_blip_before_the_start_is_left_out_but_rare_errors_are_not(sums, usual):
    before = Before(1, signals_of(experiment(metrics={"x": PLAIN}, primary="x")), 6000 * S, 6000 * S)
    for age, total in enumerate(sums):
        before.add(0, 99 - age, {"x": (600, total)})
    total, divisor, _ = before.typical()
    assert np.isclose(total[0, 0] / divisor[0, 0], usual, 0.01)


def test_a_drained_cluster_hides_no_broken_limit():
    def requests(second, _, row):
        return 100 if row == 0 else 3000 * (second < 300)

    run = live(LIMITED, from_second(600), 700, requests, clusters=3, auto_halt=False)
    assert 600 < run.spans_s[0][0] <= 630


@pytest.mark.parametrize(
    ("better", "minutes", "usual"),
    [
        ("lower", [(12_000, 240_000.5), (60, 60.5), (60, 60.5)], 19.8),
        ("higher", [(6000, 5994), (6000, 5000), (6000, 5994)], 0.999),
    ],
    ids=["idle-minutes-outvote-no-busy-one", "a-share-of-successes"],
)
def test_what_counts_as_a_blip_before_the_start(better, minutes, usual):
    signals = signals_of(experiment(metrics={"x": replace(PLAIN, better=better)}, primary="x"))
    before = Before(1, signals, 6000 * S, 6000 * S)
    for age, totals in enumerate(minutes):
        before.add(0, 99 - age, {"x": totals})
    total, divisor, _ = before.typical()
    assert np.isclose(total[0, 0] / divisor[0, 0], usual, 0.002)


async def test_a_second_try_does_not_learn_the_first_ones_harm_as_usual():
    rig = Rig(lambda _, __, treated: {"ms": (100, 80.5 if treated else 20.5)})
    await rig.catalog.create(plan("first", 0, {"ms": PLAIN}, lease_us=120 * S))
    await rig.run_until(300)
    await rig.catalog.halt("first", "")
    await rig.catalog.create(plan("second", 341, {"ms": PLAIN}))
    await rig.run_until(400)
    assert rig.suspended_s("second")[0] <= 386


@pytest.mark.parametrize("second", [0, 5, 20, 55])
@pytest.mark.parametrize("age_s", [60, 90, 600])
def test_nodes_that_are_a_minute_old_show_what_traffic_is_usual(second, age_s):
    signals, start_s = signals_of(experiment(metrics={"x": PLAIN}, primary="x")), 6000 + second
    before = Before(1, signals, start_s * S, start_s * S)
    for at_s in range(start_s - age_s, start_s):
        before.add(0, at_s // 60, {"x": (100, 550.0)})
    requests, seconds, _ = before.typical()[:, 0, 1]
    assert 90 <= requests / seconds <= 100


@pytest.mark.parametrize(
    ("peers", "own", "is_harm"), [(-100, -99, False), (100, 101, False), (100, 5000, True)]
)
def test_a_cluster_that_began_on_treatment_is_judged_by_its_peers_only_if_their_level_is_positive(
    peers, own, is_harm
):
    def mean(_, __, row):
        return peers if row else own

    run = live(PLAIN, mean, 300, lambda at, _, row: 100 if row else 20 * (at >= 100), clusters=2)
    assert any(one.trip.lacks != "usual" for one in run.record.suspensions) == is_harm
