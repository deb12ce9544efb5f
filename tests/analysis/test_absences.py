"""The checks for loss use what was really lost, and under which arm."""

import random

import pytest
from msgspec.structs import replace

from switchback.analysis.checks.by_arm import Lean
from switchback.analysis.results import read_run, results
from switchback.ledger.seal import Gone, Missing
from switchback.schedule.versions import ExperimentRecord
from switchback.timing import BATCH_INTERVAL_US
from tests.analysis.fleets import SECOND_US, Fleet, scaled
from tests.analysis.test_checks import failed
from tests.analysis.test_results import BEGUN, PLAN, SEALS, answer, panel_of
from tests.analysis.worlds import HOUR_US, experiment

pytestmark = pytest.mark.filterwarnings("error")


def lost_shares(sealed):
    return read_run(panel_of(sealed), BEGUN)[0].missing


def test_two_deploys_that_kill_every_node_lose_only_their_last_seconds():
    fleet = Fleet(PLAN)
    for cluster in PLAN.weights:
        for block in (5, 18):
            fleet.kill(cluster, PLAN.start_of(block) + 3 * HOUR_US // 4, fleet.nodes)
    assert 0 < lost_shares(fleet.seals()).mean() < 1e-4
    assert answer(fleet.seals()).verdict == "better"


def test_machines_that_vanish_at_random_seldom_cost_the_verdict():
    fleet, chance, verdicts = Fleet(PLAN, nodes=100), random.Random(1), []
    for _ in range(40):
        fleet.deaths = {name: [chance.randrange(PLAN.end_us) for _ in range(5)] for name in PLAN.weights}
        verdicts.append(answer(fleet.seals()).verdict)
    assert verdicts.count("better") >= 36


def test_nodes_that_died_before_the_experiment_count_for_nothing():
    fleet = Fleet(PLAN)
    fleet.kill("cache-00", -1, 20)
    assert answer(fleet.seals()).metrics == answer(SEALS).metrics


@pytest.mark.parametrize("block_us", [2 * SECOND_US, HOUR_US])
@pytest.mark.parametrize("when", ["at the flip", "at the block's edge", "midway", "at the end"])
def test_a_death_counts_against_the_arm_under_which_it_happened(block_us, when):
    plan = experiment(block_us=block_us, washout_us=block_us // 4, hold_us=0)
    after_us = {"at the flip": -1_060_000, "at the block's edge": 0, "midway": block_us // 3}
    fleet = Fleet(plan)
    for seal in [each for each in fleet.sound if each.plan.arm and each.plan.block][::7]:
        fleet.kill(seal.cluster, seal.plan.start_us + after_us.get(when, block_us - 400_000))
    found = answer(fleet.seals(), ExperimentRecord.begin(plan))
    assert found.verdict == "withheld" and "deaths" in failed(found)


@pytest.mark.parametrize("block_us", [20 * SECOND_US, HOUR_US])
def test_a_death_at_the_flip_counts_against_it_though_nodes_report_rarely(block_us):
    plan, chance = experiment(block_us=block_us, washout_us=block_us // 4, hold_us=0), random.Random(1)
    fleet = Fleet(plan)
    for seal in [each for each in fleet.sound if each.plan.arm and each.plan.block][::7]:
        fleet.kill(seal.cluster, seal.plan.start_us - chance.randrange(BATCH_INTERVAL_US))
    assert "deaths" in failed(
        answer([replace(s, format=2) for s in fleet.seals()], ExperimentRecord.begin(plan))
    )


@pytest.mark.parametrize(("seal_format", "lost_s"), [(1, 1.0), (2, 5.5)])
def test_a_vanished_node_loses_half_of_its_releases_interval(seal_format, lost_s):
    fleet = Fleet(PLAN, nodes=9)
    fleet.kill("cache-00", PLAN.start_of(5) + 3 * HOUR_US // 4)
    shares = lost_shares([replace(seal, format=seal_format) for seal in fleet.seals()])
    assert shares[0, 5] == pytest.approx(lost_s / 1799 / 10)


def test_one_accident_that_kills_many_nodes_is_one_event_and_is_mentioned():
    fleet = Fleet(PLAN, nodes=60)
    seal = next(each for each in fleet.sound[20:] if each.plan.arm)
    fleet.kill(seal.cluster, seal.plan.start_us + HOUR_US // 2, 30)
    found = answer(fleet.seals())
    assert found.verdict == "better" and "30 under treatment, 0 under control" in " ".join(found.reasons)


def test_deaths_under_control_do_not_stop_treatment_winning():
    fleet = Fleet(PLAN)
    for seal in [each for each in fleet.sound if not each.plan.arm][::7]:
        fleet.kill(seal.cluster, seal.plan.start_us + HOUR_US // 3)
    assert answer(fleet.seals()).verdict == "better"


def test_a_silent_node_whose_traffic_did_not_move_lost_all_of_it():
    def cut_off(seal):
        span = Missing("a" * 32, "app-1", seal.plan.start_us, seal.plan.end_us, "silent")
        return replace(scaled(seal, 0.6), missing=(span,))

    shares = lost_shares(cut_off(seal) if at == 40 else seal for at, seal in enumerate(SEALS))
    assert shares[0, 10] == pytest.approx(0.4) and shares.sum() == pytest.approx(0.4)


def test_a_cluster_that_is_off_for_good_is_lost_and_the_verdict_comes():
    def switched_off(seal):
        if seal.cluster != "cache-01" or seal.plan.block < 12:
            return seal
        empty, (start_us, end_us) = scaled(seal, 0), (seal.plan.start_us, seal.plan.end_us)
        if seal.plan.block == 12:
            spans = tuple(Missing(m.stream, m.node, start_us + 1, end_us, "silent") for m in seal.roster)
            return replace(empty, missing=spans)
        gone = tuple(Gone(m.stream, m.node, 0) for m in seal.roster) if seal.plan.block < 20 else ()
        return replace(empty, roster=(), gone=gone, format=2)

    sealed = [switched_off(seal) for seal in SEALS]
    assert lost_shares(sealed)[1].tolist() == [0] * 12 + [1] * 28
    found = answer(sealed)
    assert found.verdict == "better" and "cache-01 has reported nothing from block 12" in " ".join(
        found.reasons
    )


def test_the_block_in_which_a_stopped_cluster_s_nodes_leave_the_roster_is_lost_too():
    def leaving(seal):
        start_us, left_us = seal.plan.start_us, seal.plan.end_us - 10**8
        spans = tuple(Missing(m.stream, m.node, start_us, left_us, "silent") for m in seal.roster)
        return replace(scaled(seal, 0), missing=spans)

    assert lost_shares([leaving(s) if s.plan.block >= 30 else s for s in SEALS])[:, 30:].min() == 1


def test_a_cluster_that_scaled_to_nothing_in_order_has_lost_nothing():
    sealed = [replace(scaled(s, 0), roster=()) if s.plan.block >= 30 else s for s in SEALS]
    assert not lost_shares(sealed).any()


def with_late(late):
    panel = panel_of(SEALS)
    panel.set_late(late)
    return results(panel, BEGUN)


def test_late_data_is_reported_by_arm_and_changes_no_estimate():
    found = with_late({"cache-00": {4: 7, 5: 7, 6: 3, 7: 3, 99: 1000}})
    assert (found.late.control, found.late.treatment) == (10, 10) and "20 measurements" in found.notes[0]
    assert (found.verdict, found.low) == ("better", answer(SEALS).low)


def test_late_data_in_one_arm_feeds_the_checks_for_loss():
    late = {name: {} for name in PLAN.weights}
    for seal in SEALS:
        late[seal.cluster][seal.plan.block] = 100 * seal.plan.arm
    assert {"missing", "contamination"} <= failed(with_late(late))


@pytest.mark.parametrize(
    ("one_sided", "not_quite"), [((4, 0), (3, 0)), ((7, 1), (6, 1)), ((13, 3), (11, 3)), ((95, 60), (85, 60))]
)
def test_how_many_events_are_one_sided(one_sided, not_quite):
    assert Lean(*one_sided).one_sided and not Lean(*not_quite).one_sided
