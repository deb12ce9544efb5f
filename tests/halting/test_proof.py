"""A final halt needs proof that it is this treatment that does the harm."""

import numpy as np
import pytest

from switchback.server.watch.rules.suspending import Suspender
from tests.halting.test_suspending import LIMITED, PLAIN, incident, live, melts
from tests.halting.watch_rig import Rig, plan
from tests.ledger.driver import Driver, rows, stamp
from tests.schedule.world import T0, S


def test_an_outage_at_the_start_that_control_has_too_halts_nothing():
    run = live(LIMITED, incident(0, 30, 1), 900, clusters=2)
    assert run.spans_s and run.trip is None
    assert live(LIMITED, melts(0), 900, clusters=2).ended_s <= 60


@pytest.mark.parametrize(("outage_from_s", "halts"), [(-40, False), (-15, False), (0, True)])
async def test_a_limit_that_was_broken_before_the_start_takes_a_second_episode(outage_from_s, halts):
    rig = Rig(lambda second, *_: {"x": (100, float(outage_from_s <= second - 120 < 25))})
    await rig.catalog.create(plan("other", 0, {"x": PLAIN}, first="C", auto_halt=False))
    await rig.catalog.create(plan("x", 120, {"x": LIMITED}))
    await rig.run_until(400)
    assert rig.suspended_s("x") and bool(rig.trips) == halts


@pytest.mark.parametrize(("failed_at_first", "from_the_start"), [(0, False), (500, True)])
def test_an_outage_that_begins_inside_the_first_report_is_not_from_the_start(failed_at_first, from_the_start):
    def reading(count, total):
        parts = [[each.read({"x": (count, total)}, 5) for each in suspender.signals]]
        return np.array(parts, float).transpose(2, 0, 1)

    record = live(LIMITED, melts(0), 0).record
    suspender = Suspender(record.versions[0], T0)
    suspender.first_moment.missed = reading(500, failed_at_first)
    for second, failed in (10, 200 + failed_at_first), (20, 1000):
        suspensions, _ = suspender.look(record, reading(1000, failed), T0 + second * S)
    assert (suspensions[0].harmed_us == T0) == from_the_start


def test_the_ledger_keeps_an_experiments_first_seconds_apart():
    driver = Driver()
    driver.open(0)
    driver.join("s")
    driver.at(20).send("s", 20, rows([stamp(0)], [1, 4.9, 5.1, 19], [1, 2, 4, 8]))
    assert list(driver.ledger.openings().values()) == [{"x": (2, [3])}]
    assert driver.at(200).ledger.openings() == {}


@pytest.mark.parametrize("risky", ["a-risky", "z-risky"])
@pytest.mark.parametrize(("metric", "after_s"), [(LIMITED, 0), (PLAIN, 0), (LIMITED, 600)])
async def test_of_two_experiments_that_begin_together_only_the_harmful_one_halts(risky, metric, after_s):
    age = {"s": 0}

    def serve(second, _, treated):
        age["s"] = age["s"] + 1 if risky in treated else 0
        return {"x": (100, 0.3 if age["s"] > after_s else 0.002)}

    rig = Rig(serve)
    await rig.catalog.create(plan("before", 0, {"x": PLAIN}, first="C", auto_halt=False))
    await rig.catalog.create(plan("harmless", 120, {"x": LIMITED}))
    await rig.catalog.create(plan(risky, 120, {"x": metric}))
    await rig.run_until(4000 + 25 * after_s)
    assert list(rig.trips) == [risky]
    assert not rig.catalog.record_of("harmless").suspended(rig.world.now_us)


def is_only_learning(suspension):
    return (suspension.trip.lacks, suspension.until_us) == ("usual", suspension.from_us + 120 * S)


@pytest.mark.parametrize("listed", [{}, {"ms": PLAIN}])
async def test_a_treatment_that_cuts_misses_loses_no_traffic(listed):
    rig = Rig(lambda at, _, treated: {"ms": (100, 5.5), "miss_ms": (5 if treated and at > 600 else 40, 99.5)})
    await rig.catalog.create(plan("x", 0, {"miss_ms": PLAIN} | listed))
    await rig.run_until(1200)
    (learning,) = rig.catalog.record_of("x").suspensions
    assert is_only_learning(learning)


@pytest.mark.parametrize("listed", [{}, {"other_ms": PLAIN}])
async def test_measurements_of_another_kind_hide_no_hang(listed):
    rig = Rig(
        lambda at, _, treated: {"other_ms": (900, 5.5), "ms": (0 if treated and at > 600 else 100, 9.5)}
    )
    await rig.catalog.create(plan("x", 0, {"ms": PLAIN} | listed))
    await rig.run_until(670)
    assert rig.suspended_s("x")


def test_the_ledger_knows_which_metrics_are_recorded_together():
    driver = Driver()
    driver.open(0)
    driver.join("s")
    one = rows([stamp(0)], [1])
    driver.at(20).send("s", 20, one, one._replace(columns=dict.fromkeys("xy", one.columns["x"])))
    driver.ledger.checkpoint()
    assert driver.ledger.kinds() == {("x",), ("x", "y")}


@pytest.mark.parametrize("lag_s", [0, 10])
async def test_an_experiment_that_breaks_a_shared_backend_halts_none_on_another_cluster(lag_s):
    """With `lag_s`, the other cluster's reports come later, and so does its suspension."""
    broken = {}

    def serve(second, cluster, treated):
        if cluster == "a":
            broken[second] = "risky" in treated
        if cluster == "b" and second < lag_s:
            return {}
        return {"x": (100, 0.3 if broken.get(second - lag_s * (cluster == "b")) else 0.002)}

    rig = Rig(serve, "ab")
    await rig.catalog.create(plan("risky", 0, {"x": LIMITED}, "a"))
    await rig.catalog.create(plan("harmless", 0, {"x": LIMITED}, "b"))
    await rig.run_until(4000)
    assert list(rig.trips) == ["risky"]


@pytest.mark.parametrize("outage_s", [25, 600])
async def test_an_outage_keeps_two_experiments_off_treatment_only_for_minutes(outage_s):
    rig = Rig(lambda second, *_: {"x": (100, 0.5 if 0 <= second - 7200 < outage_s else 0.002)})
    for name in "first", "second":
        await rig.catalog.create(plan(name, 0, {"x": LIMITED}))
    await rig.run_until(7200 + outage_s + 400)
    for name in "first", "second":
        (one,) = rig.catalog.record_of(name).suspensions
        assert one.until_us and not rig.trips


@pytest.mark.parametrize("first", ["TC", "CT"])
@pytest.mark.parametrize("neighbours_first", ["TCCTTCCT", "CTTCCTTC"])
async def test_a_limit_that_is_broken_from_the_start_halts_in_short_blocks_too(first, neighbours_first):
    rig = Rig(lambda _, __, treated: {"x": (100, 0.5 * ("x" in treated))})
    short = {"block_us": 2 * S, "blocks": 1000}
    await rig.catalog.create(plan("other", 0, {"x": PLAIN}, first=neighbours_first, auto_halt=False, **short))
    await rig.catalog.create(plan("x", 0, {"x": LIMITED}, first=first, **short))
    await rig.run_until(70)
    assert list(rig.trips) == ["x"]


@pytest.mark.parametrize("metric", [LIMITED, PLAIN])
async def test_harmful_experiments_that_are_suspended_together_excuse_each_other_only_once(metric):
    rig = Rig(lambda _, cluster, treated: {"x": (100, 0.5 if cluster in treated else 0.005)}, "abc")
    await rig.catalog.create(plan("before", 0, {"x": PLAIN}, "abc", first="C", auto_halt=False))
    for name in "abc":
        await rig.catalog.create(plan(name, 120, {"x": metric}, name))
    await rig.run_until(1920)
    assert set(rig.trips) == set("abc")
    assert not any(one.confounded for name in "abc" for one in rig.catalog.record_of(name).suspensions[1:])


@pytest.mark.parametrize("clusters", [1, 4])
@pytest.mark.parametrize("later_s", [0, 5, 10])
def test_a_takeover_in_the_first_suspension_changes_no_halt(clusters, later_s):
    suspended_s = live(LIMITED, melts(0), 100, clusters=clusters).spans_s[0][0]

    def run(harmed_rows):
        def mean(second, _, row):
            return 0.5 if row in harmed_rows and second < suspended_s + 10 else 0.01

        return live(LIMITED, mean, 200, clusters=clusters, takeover_s=suspended_s + later_s)

    assert run({0, 2}).ended_s <= 60
    assert clusters == 1 or run({0, 1, 2, 3}).trip is None
