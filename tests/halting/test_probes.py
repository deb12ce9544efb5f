"""The bets are fair, the stages are whole, and all that the watch concludes is stored."""

from typing import get_args

import msgspec
import numpy as np
import pytest

from switchback.schedule.assignment import arms
from switchback.schedule.suspensions import Probe, Stage, Suspension
from switchback.schedule.versions import ExperimentRecord, decode_record
from switchback.server.watch.rules import probes
from switchback.server.watch.rules.stages import TRANSITIONS, Event, stage_of
from switchback.server.watch.rules.suspending import Suspender
from tests.halting.test_after_incidents import beside_another, suspensions
from tests.halting.test_suspending import LIMITED, PLAIN, from_second, live
from tests.schedule.world import T0, S
from verification.calibration import layout


@pytest.mark.parametrize("ages_s", [(5,), (600, 610), (7000, 12_000, 16_000)])
@pytest.mark.parametrize("window_s", [90, 3000, 80_000])
@pytest.mark.parametrize("harmed_s", [30, 700, 2900, 50_000])
def test_harm_that_ignores_treatment_pays_one_on_average_whenever_it_comes(ages_s, window_s, harmed_s):
    ages_us, forecast = [each * S for each in ages_s], probes.Forecast([each * S for each in ages_s])
    draws_us = (np.arange(20_000) + 0.5) * min(window_s, harmed_s) * S / 20_000
    payoffs = [
        probes.of_return(ages_us, ((0, window_s * S),), each, harmed_s * S)
        for each in draws_us.tolist()
        if forecast.admits(harmed_s * S - each)
    ]
    assert sum(payoffs) / 20_000 * min(harmed_s / window_s, 1) <= 1.01


@pytest.mark.parametrize("harmed_s", [700, 2900, 6000, 12_000])
def test_the_bet_is_fair_when_the_draw_has_gaps(harmed_s):
    instants_us = (0, 1000 * S), (2000 * S, 2500 * S), (5000 * S, 9000 * S)
    draws_us = [each for from_us, to_us in instants_us for each in range(from_us + S // 2, to_us, S)]
    early_us = [each for each in draws_us if each < harmed_s * S]
    paid = sum(probes.of_return([600 * S, 900 * S], instants_us, each, harmed_s * S) for each in early_us)
    assert paid / len(draws_us) == pytest.approx(1, abs=0.01)


@pytest.mark.parametrize("seed", range(3))
def test_a_long_rest_ends_where_the_schedule_leaves_the_harm_time_to_return(seed):
    """Each trial that the schedule cuts short costs a harm, and proves nothing."""
    plan = layout.experiment(1, (60, 30), 14, seed, ("error",), hold_us=0)
    (cluster,), record = plan.weights, ExperimentRecord.begin(plan)
    suspender = Suspender(record.versions[0], 0)
    probe = Probe(ages_us=(1800 * S,) * 2, odds=0.5, rest_us=(S, 6 * 3600 * S))
    times = {"from_us": 0, "treated_us": -1800 * S, "harmed_us": 0, "recovered_us": 0}
    one = Suspension(
        trip=suspender.signals[0].trip, worst_cluster=cluster, stage="resting", probe=probe, **times
    )
    record, nothing = (
        msgspec.structs.replace(record, suspensions=(one,)),
        np.zeros((3, 1, len(suspender.signals))),
    )
    looks = (suspender.look(record, nothing, at_us) for at_us in range(S, 6 * 3600 * S, 30 * S))
    resumed_us = next(filter(None, (each.suspensions[0].until_us for each in looks)))
    assert all(arms(plan.design, cluster, plan.block_at(resumed_us + us), 1)[0] for us in (0, 1800 * S))


@pytest.mark.parametrize(("metric", "pays"), [(PLAIN, True), (LIMITED, False)])
def test_the_end_of_a_long_hover_at_a_limit_pays_nothing(metric, pays):
    record, at_us = live(metric, from_second(0), 0).record, T0 + 6000 * S
    suspender, probe = Suspender(record.versions[0], at_us), Probe(ages_us=(1000 * S,), odds=0.4)
    times = {"from_us": at_us, "treated_us": T0, "harmed_us": T0 + 1000 * S, "recovered_us": at_us}
    one = Suspension(trip=suspender.signals[0].trip, worst_cluster="c00", probe=probe, **times)
    record = msgspec.structs.replace(record, suspensions=(one,))
    (after,), _ = suspender.look(record, np.zeros((3, 1, len(suspender.signals))), at_us + 30 * S)
    assert after.stage == "resting" and (after.probe.odds > probe.odds) == pays


async def test_a_resumption_that_came_late_pays_no_more_than_its_delay_is_worth():
    rig = await beside_another(lambda at, _: 0.5 if 140 <= at < 200 or at >= 1300 else 0.01, LIMITED)
    while rig.second < 900 and not any(one.stage == "resting" for one in suspensions(rig)):
        await rig.run_until(rig.second + 5)
    rig.second = 1290  # Nobody watches meanwhile.
    await rig.run_until(1400)
    first, second = suspensions(rig)
    assert first.stage == "returned" and len(second.probe.ages_us) == 2 and second.probe.odds < 20


def test_an_equal_harm_in_the_rest_loses_the_bets_so_far():
    run = live(PLAIN, lambda second, *_: 30 if 600 <= second < 700 or 740 <= second < 1000 else 10, 1000)
    (one,) = run.record.suspensions
    assert one.probe.odds == 0 and one.probe.comes_anyway and not one.suspect


def test_a_whole_run_stakes_less_than_one():
    last, total = Probe(), 0
    for size in np.random.default_rng(0).lognormal(0, 3, 5000):
        last = probes.staked(Probe(size=size, share=1), last)
        total += last.odds
    assert 0.9 < total <= 1


def test_the_table_has_every_stage_and_every_event():
    assert set(TRANSITIONS) == set(get_args(Stage))
    assert {event for its in TRANSITIONS.values() for event in its} == set(get_args(Event))


@pytest.mark.parametrize(
    ("more", "stage"),
    [({}, "withdrawn"), ({"until_us": 9}, "on_trial"), ({"until_us": 9, "suspect": False}, "dismissed")],
)
def test_a_suspension_from_the_last_release_has_a_stage(more, stage):
    times = {"from_us": 3, "treated_us": 1, "harmed_us": 2, "evidence": 6.5}
    old = {"trip": {"metric": "x", "rule": "twice_as_bad"}, "witness": "a", **times, **more}
    assert stage_of(msgspec.convert(old, Suspension)) == stage


def test_the_test_is_stored_whole_and_none_of_its_numbers_is_public():
    record = live(PLAIN, from_second(600), 3600).record
    assert decode_record(record.stored()) == record and record.suspensions[-1].probe.size
    assert {one.probe for one in record.public().suspensions} == {Probe()}


async def test_a_takeover_in_each_rest_changes_no_decision():
    async def course(moves):
        rig, moved = await beside_another(lambda at, treated: 80.5 if treated and at >= 600 else 20.5), set()
        while not rig.trips and rig.second < 3600:
            await rig.run_until(rig.second + 10)
            if moves and (
                resting := {one.from_us for one in suspensions(rig) if one.stage == "resting"} - moved
            ):
                moved |= resting
                rig.move_watch()
        return [(one.from_us, one.until_us, one.stage) for one in suspensions(rig)]

    steady = await course(moves=False)
    assert steady[-1][2] == "proven" and await course(moves=True) == steady
