"""A watch that keeps dying leaves each spell to the next, as far as it has come."""

import pytest

from switchback.metadata.checksums import DAMAGED
from switchback.server.watch.restarts import WATCH_RESTARTS, are_too_long, read_unsettled_s
from switchback.server.watch.usual_levels import UsualLevels
from tests.halting.test_after_incidents import beside_another, suspensions
from tests.halting.test_suspending import LIMITED, PLAIN
from tests.halting.watch_rig import Rig, plan
from tests.schedule.world import T0, S, World


async def restart_until(rig, end_s):
    """Each watch sees one report."""
    while rig.second < end_s:
        rig.move_watch()
        await rig.run_until(rig.second + 10)


@pytest.mark.parametrize(
    ("metric", "harmed"), [(LIMITED, (100, 0.5)), (PLAIN, (100, 0.5)), (PLAIN, (0, 0.01))]
)
async def test_a_suspension_lifts_in_time_though_the_watch_keeps_starting_afresh(metric, harmed):
    rig = await beside_another(lambda at, _: harmed if 570 <= at < 630 else 0.01, metric)
    await rig.run_until(630)
    await restart_until(rig, 900)
    (one,) = suspensions(rig)
    assert one.until_us


@pytest.mark.parametrize("metric", [LIMITED, PLAIN])
async def test_one_healthy_report_ends_no_suspension_while_the_watch_keeps_starting_afresh(metric):
    rig = await beside_another(lambda at, _: 0.5 if at >= 570 and at % 50 >= 10 else 0.01, metric)
    await rig.run_until(640)
    await restart_until(rig, 900)
    assert [one.recovered_us for one in suspensions(rig)] == [None]


@pytest.mark.parametrize("metric", [LIMITED, PLAIN])
async def test_harm_is_suspended_though_no_watch_sees_two_reports(metric):
    rig = await beside_another(lambda at, treated: 0.5 if treated and at >= 700 else 0.01, metric)
    await rig.run_until(600)
    await restart_until(rig, 740)
    assert [one.from_us > T0 + 700 * S for one in suspensions(rig)] == [True]


async def test_a_watch_that_lasts_takes_its_scores_away_and_stops_writing():
    rig = await beside_another(lambda *_: 0.01)
    await rig.run_until(600)
    await restart_until(rig, 640)
    await rig.run_until(800)
    stored = await UsualLevels(rig.world.store).read(rig.catalog.record_of("x"), rig.world.now_us)
    assert not stored.scores and stored.at_us <= T0 + 700 * S


async def test_a_damaged_count_of_restarts_stops_no_owner():
    store = World().store
    await store.transact(put={WATCH_RESTARTS + "x": DAMAGED})
    assert await read_unsettled_s(store, T0) == {"x": {}}


async def test_the_restarts_of_one_servers_watch_count_only_against_its_own_experiments():
    rig = Rig(lambda *_: {"m": (100, 20.5)}, servers=2)
    by_server = {rig.dealt_to(name): name for name in "abcdefgh"}
    for name in by_server.values():
        await rig.catalog.create(plan(name, 0, {"m": PLAIN}, first="C"))
    for second in range(10, 300, 10):
        steady = rig.watches[0]
        rig.move_watch()
        rig.watch = rig.watches[0] = steady
        await rig.run_until(second)
    counts = await read_unsettled_s(rig.world.store, rig.world.now_us)
    assert [are_too_long(counts[by_server[number]]) for number in (0, 1)] == [False, True]
