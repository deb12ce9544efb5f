"""Deaths and begun requests, as seals count them, in place of guesses from the shape of the traffic."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.analysis.checks.stays import stays, unsurvived
from switchback.analysis.results import read_run
from switchback.analysis.verdicts.decision import analyze
from switchback.ledger.seal import Death, Deaths, Explained, Missing, Requests
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.fleets import SECOND_US, scaled
from tests.analysis.test_results import answer, panel_of
from tests.analysis.test_silences import doubts
from tests.analysis.worlds import HOUR_US, World, experiment, recorded, seals

pytestmark = pytest.mark.filterwarnings("error")
SHORT = experiment(1, 10, block_us=6 * SECOND_US, washout_us=SECOND_US, hold_us=0)


def outcome(sealed, plan):
    found = answer([replace(seal, format=5) for seal in sealed], ExperimentRecord.begin(plan))
    return found.verdict, doubts(found)


SHIPPED = "better", set()


def dying(seal, count=1, alive_us=None, unseen_us=SECOND_US // 2):
    alive_us = (seal.plan.start_us + seal.plan.end_us) // 2 if alive_us is None else alive_us
    listed = (Death("a" * 32, "app-1", alive_us, alive_us + unseen_us),) * min(count, 2)
    return replace(seal, deaths=Deaths(count, listed, 0))


@pytest.mark.parametrize(
    ("arms", "expected"),
    [((1,), ("withheld", {"deaths"})), ((0,), SHIPPED), ((0, 1), SHIPPED), ((), SHIPPED)],
)
def test_a_death_counts_against_its_arm_though_nothing_was_lost(arms, expected):
    assert outcome([dying(seal, int(seal.plan.arm in arms)) for seal in seals(SHORT)], SHORT) == expected


def test_a_death_at_the_flip_counts_against_it_though_its_last_sign_of_life_came_before():
    sealed = seals(SHORT)
    for at, seal in enumerate(sealed[1:]):
        sealed[at] = dying(sealed[at], int(seal.plan.arm), seal.plan.start_us - 400_000)
    assert outcome(sealed, SHORT) == ("withheld", {"deaths"})


@pytest.mark.parametrize(("node", "deaths"), [("app-1", 1), ("app-1's parent", 2)])
def test_a_death_that_also_lost_rows_counts_once(node, deaths):
    sealed = seals(SHORT)
    span = Missing("a" * 32, node, sealed[4].plan.start_us + SECOND_US, sealed[4].plan.end_us, "lost")
    roster = tuple(replace(m, node=node) if m.stream == span.stream else m for m in sealed[4].roster)
    sealed[4] = replace(dying(sealed[4]), missing=(span,), roster=roster)
    assert read_run(panel_of(sealed), ExperimentRecord.begin(SHORT))[0].deaths[0].sum() == deaths


@pytest.mark.parametrize(("crashes", "expected"), [(1, ("withheld", {"deaths"})), (0, SHIPPED)])
def test_the_deaths_of_other_clusters_hide_none_that_comes_in_every_block_of_one(crashes, expected):
    plan, random = experiment(2, 30, coin="fleet", hold_us=0), np.random.default_rng(0)

    def deaths(seal):
        return crashes * seal.plan.arm if seal.cluster == "cache-01" else int(random.poisson(200))

    assert outcome([dying(seal, deaths(seal)) for seal in seals(plan)], plan) == expected


def test_deaths_that_lean_only_since_an_upgrade_say_that_earlier_ones_went_unreported():
    sealed = [dying(s, s.plan.arm) if s.plan.block > 7 else replace(s, deaths=None) for s in seals(SHORT)]
    found = answer(sealed, ExperimentRecord.begin(SHORT))
    assert found.verdict == "withheld" and "In 4 treatment and 4 control blocks" in " ".join(found.reasons)


@pytest.mark.parametrize("crashes", [0, 3])
def test_the_deaths_of_other_clusters_hide_none_that_come_only_in_the_holds_of_one(crashes):
    table = World(effect=-3).table(experiment(4, 168, 3, coin="staged", settles_within_us=None))
    deaths = 1.0 * np.random.default_rng(0).poisson(5, table.schedule.arms.shape)
    deaths[3] = crashes * (stays(table)[3] > 20)
    found = analyze(dataclasses.replace(table, deaths=(deaths,) * 3))
    assert (found.verdict, doubts(found)) == (("withheld", {"deaths"}) if crashes else SHIPPED)


def counted(seal, unrecorded=0):
    return replace(seal, requests=Requests(sum(seal.counts.values()), int(unrecorded)))


def with_unrecorded(control, treatment, factor=0.8, **fields):
    """Each arm begins so many more requests than it records, as a share."""
    plan = experiment(1, 20, **fields)
    sealed = seals(plan, factor=factor, requests=1000)
    return outcome([counted(s, SLICES * 1000 * (control, treatment)[s.plan.arm]) for s in sealed], plan)


@pytest.mark.parametrize(
    ("control", "treatment", "expected"),
    [
        (0, 0.005, ("withheld", {"unrecorded"})),
        (1, 1.1, ("withheld", {"unrecorded"})),
        (0, 0.0002, SHIPPED),
        (1, 1, SHIPPED),
        (0.1, 0, SHIPPED),
    ],
    ids=["hung", "hung-beside-sampling", "too-few-to-matter", "sampling", "cured"],
)
def test_treatment_may_not_leave_more_requests_unrecorded(control, treatment, expected):
    assert with_unrecorded(control, treatment) == expected


@pytest.mark.parametrize(("lost", "expected"), [(0.05, ("withheld", {"unrecorded"})), (0.0005, SHIPPED)])
def test_what_other_clusters_leave_unrecorded_hides_none_that_treatment_loses_in_one(lost, expected):
    plan, random = experiment(2, 20, coin="fleet", hold_us=0), np.random.default_rng(0)

    def share(seal):
        return lost * seal.plan.arm if seal.cluster == "cache-01" else random.uniform(0, 1)

    sealed = seals(plan, requests=1000)
    assert outcome([counted(seal, SLICES * 1000 * share(seal)) for seal in sealed], plan) == expected


def test_treatment_is_not_worse_for_want_of_the_requests_that_control_left_unrecorded():
    assert with_unrecorded(0.1, 0, factor=1.08) == ("withheld", {"unrecorded"})
    assert with_unrecorded(0, 0.1, factor=1.08)[0] == "worse"


@pytest.mark.parametrize(
    "metrics",
    [{"error": Metric("lower", margin=0.0002)}, {"latency_ms": Metric("lower", (0.999,))}],
    ids=["errors", "tail"],
)
def test_unrecorded_requests_that_the_primary_metric_could_bear_count_against_a_guardrail(metrics):
    plan = experiment(1, 24, metrics={"latency_ms": Metric("lower")} | metrics)

    def draw(random, seal):
        latency_ms = random.normal(19 - 6 * seal.plan.arm, 2, (SLICES, 2000))
        return {"latency_ms": latency_ms, "error": 0 * latency_ms}

    sealed = recorded(plan, draw)
    assert outcome(map(counted, sealed), plan)[0] == "better"
    assert outcome([counted(s, 13 * s.plan.arm) for s in sealed], plan) == ("withheld", {"unrecorded"})


HELD = experiment(1, 168, 0, coin="staged", settles_within_us=None)
SEALS = seals(HELD, factor=0.7, requests=200)
HOURS = np.arange(336)
STAY = HOURS - np.maximum.accumulate(np.where([seal.plan.arm for seal in SEALS], -1, HOURS))


def under(load):
    """The run ends in its longest hold on treatment. Its traffic wavers, and is times `load` by block."""
    shares = np.rint(200 * load * np.random.default_rng(0).lognormal(0, 0.05, len(HOURS))) / 200
    return list(map(scaled, SEALS, shares))


def held(load=1.0, unrecorded=0, counts=True, deaths=0):
    sealed = map(dying, under(load), (deaths + 0 * HOURS).tolist())
    return outcome(map(counted, sealed, unrecorded + 0 * HOURS) if counts else sealed, HELD)


def test_a_tenth_of_the_requests_that_go_unrecorded_in_the_hold_that_ends_the_run_are_counted():
    late = STAY > 40
    assert late[-1] and held(1 - 0.1 * late, 260 * late) == ("withheld", {"unrecorded"})


def test_without_counts_that_tenth_passes_for_less_traffic_and_the_verdict_says_so():
    found = answer(under(1 - 0.1 * (STAY > 40)), ExperimentRecord.begin(HELD))
    assert found.verdict == "better" and "could pass for less traffic" in " ".join(found.caveats)


def test_an_incident_that_leaves_requests_unrecorded_in_one_hold_of_several_leaves_a_gain_standing():
    assert held(unrecorded=260 * ((STAY > 4) & (STAY < 12) & (HOURS < 66))) == SHIPPED


@pytest.mark.parametrize(("failed_before", "time"), [(False, 11), (True, 0)])
def test_blocks_that_show_nothing_as_a_hold_begins_do_not_make_its_failure_an_older_one(failed_before, time):
    """They may be set aside, or from before an upgrade."""
    blocks = np.arange(60)
    stay, failed = (blocks - 19).clip(min=0), (blocks >= 30) | failed_before & (blocks == 15)
    assert unsurvived(stay, failed, alive=blocks < 15) == time


def test_an_arm_in_which_no_request_was_counted_is_not_said_to_have_lost_none():
    sealed = [counted(seal, 130) if seal.plan.block > 330 else seal for seal in under(1.0)]
    checks = {
        check.name: check.finding for check in answer(sealed, ExperimentRecord.begin(HELD)).metrics[0].checks
    }
    assert checks["unrecorded"].endswith("not counted in control.")


def dips(seed):
    return np.where(np.isin(HOURS // 2, np.random.default_rng(seed).choice(168, 10, replace=False)), 0.1, 1)


@pytest.mark.parametrize("counts", [True, False])
@pytest.mark.parametrize("seed", range(3))
def test_short_dips_of_the_fleet_hide_no_collapse_that_comes_in_every_hold(seed, counts):
    load = dips(seed) * np.where((STAY > 14) & (STAY <= 20), 0.05, 1)
    assert held(load, counts=counts) == ("withheld", {"silent_holds"})


LULL = np.where((STAY > 40) & (STAY <= 50), 0.05, 1)


def test_a_lull_in_one_hold_is_idle_unless_something_hung_or_died_as_it_began():
    assert held(LULL) == SHIPPED
    for sign in ({"unrecorded": 8 * (STAY == 40)}, {"deaths": STAY == 41}, {"counts": False}):
        assert held(LULL, **sign) == ("withheld", {"silent_holds"})


def lulls_in_control(*lengths):
    """In its longest hold, which ends as treatment's begins."""
    load, end = np.ones(len(HOURS)), len(HOURS) - STAY[-1]
    for length in lengths:
        end -= length + 13
        load[end : end + length] = 0.05
    assert not STAY[load < 1].any()
    return load


@pytest.mark.parametrize("sign", [{"counts": False}, {"unrecorded": 1}], ids=["uncounted", "stray-errors"])
@pytest.mark.parametrize(
    ("lengths", "ships"),
    [
        ((10, 6, 4), True),
        ((9, 9, 9), False),
        ((2, 2, 2), False),
        ((20, 2, 2), False),
        ((20,), False),
    ],
    ids=["as-long", "nearly-as-long", "far-shorter", "an-incident-and-dips", "an-incident"],
)
def test_a_lull_in_a_hold_is_idle_if_control_has_the_like(lengths, ships, sign):
    expected = SHIPPED if ships else ("withheld", {"silent_holds"})
    assert held(LULL * lulls_in_control(*lengths), **sign) == expected


def test_lulls_under_control_excuse_no_crash_loop_and_no_hang_that_they_lack():
    load, loop = lulls_in_control(10, 6, 4), np.where((STAY > 40) & (STAY % 4 > 0), 0.05, 1)
    assert held(load * loop, counts=False) == ("withheld", {"silent_holds"})
    assert held(load * LULL, unrecorded=8 * (STAY == 40)) == ("withheld", {"silent_holds"})


def test_a_few_hung_requests_that_take_a_third_of_the_workers_are_not_less_traffic():
    load = np.where(STAY > 40, 2 / 3, 1)
    assert held(load) == SHIPPED
    assert held(load, unrecorded=STAY == 41) == ("withheld", {"silent_holds"})


def test_the_usual_deaths_and_their_requests_in_flight_make_no_lull_a_silence():
    deaths = 1 * (HOURS % 3 == 0)
    assert held(LULL, unrecorded=deaths, deaths=deaths) == SHIPPED


def test_a_cluster_that_serves_nothing_more_once_a_hold_is_long_has_not_come_through_it():
    assert held(np.where(STAY > 60, 0, 1)) == ("withheld", {"silent_holds"})


@pytest.mark.parametrize(
    "load",
    [
        np.where(HOURS >= 312, 0.7, 1),
        np.where(HOURS >= 288, 0.6, np.random.default_rng(1).lognormal(0, 0.15, 14).repeat(24)),
        np.where((np.random.default_rng(1).random(84) < 0.2).repeat(4) | (LULL < 1), 0, 1),
    ],
    ids=["holiday", "daily-steps", "idles-at-random"],
)
def test_uneven_traffic_withholds_only_a_run_whose_requests_are_not_counted(load):
    assert held(load) == SHIPPED
    assert held(load, counts=False) == ("withheld", {"silent_holds"})


def test_one_node_that_does_not_count_its_requests_leaves_its_cluster_uncounted():
    sealed = list(map(counted, under(LULL)))
    sealed[0] = replace(sealed[0], requests=Requests(100, 0))
    assert outcome(sealed, HELD) == ("withheld", {"silent_holds"})


@pytest.mark.parametrize("shares", [LULL, np.where(STAY > 40, 0.5, 1)], ids=["lull", "fall"])
def test_a_guardrail_that_falls_silent_while_requests_go_on_is_not_idle(shares):
    plan = replace(HELD, metrics=HELD.metrics | {"cpu_ms": Metric("lower", margin_percent=50)})

    def without_cpu(seal, share):
        return replace(seal, metrics=seal.metrics | {"cpu_ms": scaled(seal, share).metrics["cpu_ms"]})

    sealed = map(without_cpu, map(counted, seals(plan, factor=0.7)), shares)
    assert "silent_holds" in outcome(sealed, plan)[1]


def test_advice_on_contamination_names_the_cause_that_an_agent_gave():
    def doubted(seal):
        span = Explained("cache-1", seal.plan.start_us, seal.plan.start_us + 3 * HOUR_US // 4, "other_write")
        return replace(seal, excluded={"cache_unconfirmed": (3,) * SLICES}, causes=(span,))

    plan = experiment(1, 20)
    found = answer(map(doubted, seals(plan)), ExperimentRecord.begin(plan))
    assert found.verdict == "withheld"
    assert "something else wrote the configuration of cache-1" in " ".join(found.next_steps)
