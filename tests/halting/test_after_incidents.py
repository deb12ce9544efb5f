"""An incident, before the start or on control, gives later harm no cover."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.server.watch.rules.before import Before
from switchback.server.watch.rules.signals import signals_of
from switchback.server.watch.usual_levels import USUAL_LEVELS
from tests.halting.test_suspending import LIMITED, PLAIN
from tests.halting.watch_rig import Rig, plan
from tests.schedule.world import T0, S, experiment


async def beside_another(mean, metric=PLAIN, start_s=120, block_s=86400, **changes):
    """`mean` takes the second and whether treatment runs. It may give a count too."""

    def serve(second, _, treated):
        served = mean(second, "x" in treated)
        return {"m": served if isinstance(served, tuple) else (100, served)}

    rig = Rig(serve)
    await rig.catalog.create(plan("other", 0, {"m": PLAIN}, first="C", auto_halt=False))
    await rig.catalog.create(plan("x", start_s, {"m": metric}, block_us=block_s * S, **changes))
    return rig


def suspensions(rig):
    return rig.catalog.record_of("x").suspensions


@pytest.mark.parametrize(
    ("metric", "well", "incident", "harm"), [(LIMITED, 0.01, 0.5, 0.2), (PLAIN, 20.5, 100.5, 48.5)]
)
@pytest.mark.parametrize("span_s", [(200, 260), (800, 1050), (200, 990), (200, 1050)], ids=str)
async def test_harm_after_an_incident_on_control_is_withdrawn(metric, well, incident, harm, span_s):
    def mean(second, treated):
        return incident if span_s[0] <= second < span_s[1] else harm if treated else well

    rig = await beside_another(mean, metric, block_s=880, first="CT")
    await rig.run_until(max(span_s[1], 1000) + 55)
    assert suspensions(rig)


async def test_harm_that_takes_an_incidents_place_unseen_is_tested_again():
    rig = await beside_another(
        lambda at, treated: 80.5 if 2450 <= at < 3200 or treated else 20.5, block_s=3000, first="CT"
    )
    await rig.run_until(5900)
    (one, *_) = suspensions(rig)
    assert one.from_us > T0 + 5000 * S, "a level that control had for ten minutes is accepted at first"


async def test_a_long_incident_is_not_learned_as_usual():
    def mean(second, treated):
        return 150.5 if 200 <= second < 1400 else 60.5 if treated and second >= 1500 else 20.5

    rig = await beside_another(mean, block_s=800, first="CT")
    await rig.run_until(1545)
    assert suspensions(rig)


async def test_episodes_on_control_do_not_raise_the_threshold():
    def mean(second, treated):
        return 60.5 if treated or (second < 1000 and second % 200 >= 160) else 20.5

    rig = await beside_another(mean, block_s=1000, first="CT")
    await rig.run_until(1250)
    assert suspensions(rig)


async def test_a_treatment_that_mends_what_control_breaks_is_not_suspended():
    def mean(second, treated):
        return 0.3 if second > 200 and not treated else 0.01

    rig = await beside_another(mean, LIMITED, block_s=203, first="CTCT")
    await rig.run_until(900)
    assert not suspensions(rig)


async def test_the_end_of_harm_that_was_there_before_treatment_is_no_evidence():
    rig = await beside_another(
        lambda at, _: 0.5 if 200 <= at < 455 else 0.01, LIMITED, block_s=300, first="CT"
    )
    await rig.run_until(600)
    (one,) = suspensions(rig)
    assert one.until_us and not one.probe.ages_us and not one.suspect


async def test_an_incident_in_the_last_ten_minutes_before_the_start_is_not_usual():
    rig = await beside_another(
        lambda at, treated: 100.5 if 2400 <= at < 3000 else 80.5 if treated else 20.5, start_s=3000
    )
    await rig.run_until(3045)
    assert suspensions(rig)


async def test_control_corrects_what_an_incident_made_usual():
    def mean(second, treated):
        return 200.5 if second < 140 else 80.5 if treated else 20.5

    rig = await beside_another(mean, block_s=120, first="CT")
    await rig.run_until(285)
    assert suspensions(rig)


async def test_an_outage_that_fails_fast_on_the_first_control_block_costs_minutes_and_not_hours():
    rig = await beside_another(lambda at, _: 1.5 if 150 <= at < 240 else 40.5, block_s=120, first="CTT")
    await rig.run_until(1400)
    assert all(one.until_us and not one.suspect for one in suspensions(rig))


@pytest.mark.parametrize("bad_minutes", [range(4), range(12), range(25, 60)], ids=str)
def test_a_fall_of_a_good_thing_before_the_start_is_not_usual(bad_minutes):
    signals = signals_of(experiment(metrics={"x": replace(PLAIN, better="higher")}, primary="x"))
    before = Before(1, signals, 6000 * S, 6000 * S)
    for age in range(60):
        before.add(0, 99 - age, {"x": (600, 6000.5 if age in bad_minutes else 30_000.5)})
    total, divisor, _ = before.typical()
    assert np.isclose(total[0, 0] / divisor[0, 0], 50, 0.05)


@pytest.mark.parametrize("harmed", [(100, 80.5), (0, 20.5)], ids=["slow", "hangs"])
async def test_a_watch_that_takes_over_a_suspension_sees_the_harm_end_and_return(harmed):
    rig = await beside_another(lambda _, treated: harmed if treated else (100, 20.5))
    await rig.run_until(165)
    assert len(suspensions(rig)) == 1
    rig.move_watch()
    await rig.run_until(1200)
    assert len(suspensions(rig)) > 1


async def test_harm_that_begins_as_the_watch_moves_in_a_first_block_is_withdrawn():
    rig = await beside_another(lambda at, treated: 80.5 if treated and at >= 300 else 20.5)
    await rig.run_until(305)
    rig.move_watch()
    await rig.run_until(450)
    assert suspensions(rig)


async def test_a_hang_that_begins_as_the_watch_moves_is_withdrawn():
    rig = await beside_another(lambda at, treated: (50 if treated and at >= 600 else 100, 20.5))
    await rig.run_until(605)
    rig.move_watch()
    await rig.run_until(900)
    assert [one.trip.rule for one in suspensions(rig)[:1]] == ["traffic_vanished"]


@pytest.mark.parametrize("moves_s", [595, 605, 620])
async def test_a_takeover_delays_half_a_hangs_suspension_only_by_what_came_before_its_first_look(moves_s):
    async def suspended_s(moves):
        rig = await beside_another(lambda at, treated: (50 if treated and at >= 600 else 100, 20.5))
        await rig.run_until(moves_s)
        if moves:
            rig.move_watch()
        await rig.run_until(900)
        return rig.suspended_s("x")[0]

    first_look_s, one_report_s = moves_s + 5, 10
    assert await suspended_s(True) <= await suspended_s(False) + (first_look_s - 600) + one_report_s


async def test_nodes_that_are_slow_to_return_after_an_outage_of_ours_are_no_hang():
    rig = await beside_another(lambda at, _: (40 if 1200 <= at < 1310 else 100, 20.5))
    await rig.run_until(600)
    rig.second = 1200
    rig.move_watch()
    await rig.run_until(1500)
    assert not suspensions(rig)


async def test_a_level_that_one_watch_accepted_is_not_tested_again_by_the_next():
    rig = await beside_another(lambda at, _: 60.5 if at >= 300 else 20.5, block_s=1000, first="CT")
    await rig.run_until(1200)
    rig.move_watch()
    await rig.run_until(1500)
    assert not suspensions(rig)


async def test_stored_levels_that_cannot_be_read_cost_only_what_they_knew():
    rig = await beside_another(lambda at, treated: 80.5 if treated and at >= 600 else 20.5)
    await rig.run_until(305)
    await rig.world.store.transact(put={USUAL_LEVELS + "x": b"of a later release"})
    rig.move_watch()
    await rig.run_until(660)
    assert suspensions(rig)


async def beside_lesser_harm(metric, well, block_s, other_block_s, size):
    """The other experiment makes it three times as bad, and is not watched."""
    rig = Rig(lambda _, __, on: {"m": (100, well * (1 + 2 * ("other" in on)) * (size if "x" in on else 1))})
    other = {"first": "CT", "auto_halt": False, "block_us": other_block_s * S, "blocks": 400}
    await rig.catalog.create(plan("other", 0, {"m": PLAIN}, **other))
    await rig.catalog.create(plan("x", 240, {"m": metric}, first="CT", block_us=block_s * S, blocks=400))
    while not rig.trips and rig.second < 7200:
        await rig.run_until(rig.second + 100)
    return rig


async def test_harm_that_begins_with_a_spike_is_not_taken_for_the_incidents_before_it():
    def mean(second, treated):
        into_s = min((second - at for at in (155, 240) if second >= at), default=99)
        if treated:
            return 700.5 if second < 345 else 110.5
        return 200.5 if into_s < 10 else 48.5 if into_s < 50 else 20.5

    rig = await beside_another(mean, block_s=210, first="CTTC")
    await rig.run_until(600)
    assert len(suspensions(rig)) > 1


async def test_lesser_episodes_without_treatment_do_not_keep_a_far_greater_harm_from_its_halt():
    assert (await beside_lesser_harm(PLAIN, 20.5, 300, 120, 15)).trips


async def test_harm_is_halted_though_something_else_keeps_breaking_its_limit():
    assert (await beside_lesser_harm(LIMITED, 0.02, 300, 120, 4)).trips


@pytest.mark.parametrize(("metric", "well"), [(PLAIN, 20.5), (LIMITED, 0.02)])
async def test_a_harmless_treatment_is_not_halted_beside_a_fault_that_keeps_coming(metric, well):
    rig = await beside_lesser_harm(metric, well, 300, 120, 1)
    assert suspensions(rig) and not rig.trips


@pytest.mark.parametrize(
    ("metric", "well", "harm", "onset_s", "first"),
    [(LIMITED, 0.01, 0.3, 140, "CTCTCTCT"), (PLAIN, 20.5, 200.5, 132, "CTTCCTTC")],
)
async def test_harm_that_returns_with_each_short_block_is_suspended_again(metric, well, harm, onset_s, first):
    """Treatment resumes too late in a block for the first return to be suspended."""
    rig = await beside_another(
        lambda at, treated: harm if treated and at >= onset_s else well,
        metric,
        block_s=30,
        first=first,
        blocks=1000,
    )
    await rig.run_until(900)
    assert len(suspensions(rig)) > 1


async def test_a_lasting_change_just_before_the_start_costs_minutes_and_not_hours():
    """The hour before had only quick requests."""
    rig = await beside_another(lambda at, _: 1.5 if at < 3000 else 40.5, start_s=3660)
    await rig.run_until(4700)
    assert all(one.until_us for one in suspensions(rig))


@pytest.mark.parametrize("times", [1, 5])
async def test_a_good_minute_on_control_does_not_stay_usual(times):
    def mean(second, treated):
        return 6.5 if 200 <= second < 260 else 20.5 * (times if treated else 1)

    rig = await beside_another(mean, block_s=240, first="CT")
    await rig.run_until(480)
    assert [one.recovered_us is not None for one in suspensions(rig)][:1] == [True] * (times > 1)


async def test_spiky_incidents_on_control_hide_no_steady_harm():
    def mean(second, treated):
        into_s = min((second - at for at in (160, 290) if second >= at), default=99)
        return 120.5 if treated else 2500.5 if into_s < 3 else 140.5 if into_s < 50 else 20.5

    rig = await beside_another(mean, block_s=300, first="CT")
    await rig.run_until(520)
    assert suspensions(rig)


def test_one_burst_of_cheap_requests_does_not_overrule_the_last_ten_minutes():
    before = Before(1, signals_of(experiment(metrics={"x": PLAIN}, primary="x")), 6000 * S, 6000 * S)
    for age in range(12):
        before.add(0, 99 - age, {"x": (60_000, 240_000.5) if age == 11 else (600, 12_000.5)})
    total, divisor, _ = before.typical()
    assert np.isclose(total[0, 0] / divisor[0, 0], 20, 0.01)


async def test_a_blip_on_control_does_not_make_an_incident_usual_again():
    def mean(second, treated):
        return 200.5 if second < 140 else 600.5 if 220 <= second < 222 else 80.5 if treated else 20.5

    rig = await beside_another(mean, block_s=120, first="CT")
    await rig.run_until(355)
    assert suspensions(rig)


async def test_a_lull_that_ends_with_a_block_on_control_suspends_nothing():
    rig = await beside_another(lambda at, _: 6.5 if 300 <= at < 360 else 20.5, block_s=240, first="CT")
    await rig.run_until(480)
    assert not suspensions(rig)


@pytest.mark.parametrize(("incident_until_s", "harm"), [(300, 80.5), (170, 200.5)], ids=["lesser", "alike"])
async def test_the_end_of_an_incident_on_control_is_not_taken_for_a_lull(incident_until_s, harm):
    def mean(second, treated):
        return 200.5 if second < incident_until_s else harm if treated else 20.5

    rig = await beside_another(mean, block_s=240, first="CT")
    await rig.run_until(405)
    assert suspensions(rig)


@pytest.mark.parametrize("harmed", [(100, 80.5), (0, 20.5)], ids=["slow", "hangs"])
async def test_a_watch_that_takes_over_a_suspension_and_knows_nothing_usual_learns_it_from_control(harmed):
    rig = await beside_another(lambda _, treated: harmed if treated else (100, 20.5))
    await rig.run_until(165)
    assert len(suspensions(rig)) == 1
    await rig.world.store.transact(delete=[USUAL_LEVELS + "x"])
    rig.move_watch()
    await rig.run_until(1200)
    assert len(suspensions(rig)) > 1


@pytest.mark.parametrize(
    ("metric", "accepted"),
    [(PLAIN, {"margin_percent": 10_000.0}), (LIMITED, {"margin_percent": 10_000.0, "halt_above": 0.9})],
)
async def test_an_edit_that_accepts_a_lasting_level_lifts_its_suspension(metric, accepted):
    rig = await beside_another(lambda at, _: 0.5 if at > 200 else 0.01, metric, block_s=300)
    await rig.run_until(600)
    edited = replace(rig.catalog.record_of("x").experiment, metrics={"m": replace(metric, **accepted)})
    await rig.catalog.edit(edited)
    await rig.run_until(2400)
    assert [bool(one.until_us and not one.suspect) for one in suspensions(rig)] == [True] and not rig.trips
