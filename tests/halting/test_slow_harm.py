"""Harm that the watch is slow on."""

from dataclasses import replace

import numpy as np
import pytest

from verification.calibration.suites.halting import FIVE_MINUTES, THREE_HOURS, _daily
from verification.calibration.suites.halting_world import HOUR_S, Fleet, Harm, run


@pytest.mark.parametrize(
    "harm",
    [
        Harm("hang", 1, THREE_HOURS, shared=True, ramp_s=HOUR_S),
        Harm("slow", 3, THREE_HOURS, shared=True, ramp_s=HOUR_S),
        Harm("slow", 3, heals_s=FIVE_MINUTES),
    ],
    ids=["a-creeping-hang", "a-creeping-slowdown", "a-slowdown-that-heals-slowly"],
)
def test_harm_that_creeps_or_heals_slowly_runs_for_at_most_an_hour(harm):
    fleet = replace(Fleet(4, (60, 30)), harm=harm)
    outcomes = (run(fleet, [], np.random.default_rng(seed)) for seed in range(20))
    assert all(each.halted and each.harm_minutes <= 60 for each in outcomes)


@pytest.mark.parametrize("seed", range(6))
def test_a_creeping_slowdown_is_caught_sooner_when_it_comes_back(seed):
    fleet = replace(Fleet(4, (60, 30)), harm=Harm("slow", 3, THREE_HOURS, shared=True, ramp_s=HOUR_S))
    outcome = run(fleet, [], np.random.default_rng(seed))
    assert outcome.halted and outcome.harm_minutes <= 90


@pytest.mark.parametrize("seed", range(3))
def test_harm_that_heals_slowly_is_halted_among_daily_incidents(seed):
    harm = Harm(after_s=(2 * HOUR_S, 5 * HOUR_S), shared=True, heals_s=FIVE_MINUTES)
    fleet, random = replace(Fleet(4, (60, 30)), harm=harm), np.random.default_rng(seed)
    outcome = run(fleet, _daily(fleet, random), random)
    assert outcome.halted and outcome.harm_minutes <= 60


def test_a_meltdown_is_halted_though_the_whole_fleet_is_down_for_days():
    harm = Harm(after_s=(2 * HOUR_S, 5 * HOUR_S), shared=True, heals_s=FIVE_MINUTES)
    fleet, random = Fleet(4, (60, 30), harm=harm), np.random.default_rng([2460000, 4167350617])
    incidents = _daily(fleet, random)
    assert any(each.to_s - each.from_s > 60 * HOUR_S and not each.traffic for each in incidents)
    outcome = run(fleet, incidents, random)
    assert outcome.halted and outcome.harm_minutes <= 60


@pytest.mark.parametrize(("does", "size"), [("slow", 3), ("hang", 0.5)])
def test_harm_that_takes_twenty_minutes_to_heal_does_not_get_its_treatment_back(does, size):
    harm = Harm(does, size, THREE_HOURS, shared=True, heals_s=(1200, 1200))
    outcome = run(Fleet(4, (60, 30), harm=harm), [], np.random.default_rng(0))
    assert outcome.halted and outcome.harm_minutes <= 90


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a halt needs two or three returns to the bar")
@pytest.mark.parametrize("slowly", [{"ramp_s": HOUR_S}, {"heals_s": (1200, 1200)}], ids=["creeps", "heals"])
def test_half_a_hang_that_is_very_slow_runs_for_at_most_an_hour(slowly):
    fleet = Fleet(4, (60, 30), harm=Harm("hang", 0.5, THREE_HOURS, shared=True, **slowly))
    assert run(fleet, [], np.random.default_rng(0)).harm_minutes <= 60


@pytest.mark.parametrize("does", ["fail", "hang"])
@pytest.mark.parametrize("seed", range(3))
def test_harm_is_halted_by_watches_that_take_over_with_only_the_seals(does, seed):
    harm = Harm(does, after_s=THREE_HOURS, shared=True)
    outcome = run(
        Fleet(4, (60, 30), harm=harm, takeover=True, stores_levels=False), [], np.random.default_rng(seed)
    )
    assert outcome.halted and outcome.harm_minutes <= 60


def test_wear_that_outlasts_a_rest_runs_for_at_most_eleven_minutes():
    fleet = Fleet(4, (60, 30), harm=Harm(after_s=THREE_HOURS, shared=True, wear_stays=True))
    assert run(fleet, [], np.random.default_rng(0)).harm_minutes <= 11


def test_a_meltdown_that_keeps_no_time_and_fades_runs_for_at_most_an_hour():
    harm = Harm(after_s=(2 * HOUR_S, 5 * HOUR_S), shared=True, heals_s=(600, 600), fades=True)
    random = np.random.default_rng([2480008, 4077707896])
    assert run(Fleet(4, (60, 30), harm=harm), [], random).harm_minutes <= 60


@pytest.mark.parametrize("seed", range(3))
def test_a_slow_healer_that_keeps_exact_time_is_halted_at_its_third_suspension(seed):
    harm = Harm("hang", 0.5, THREE_HOURS, shared=True, heals_s=(1200, 1200))
    assert run(Fleet(4, (60, 30), harm=harm), [], np.random.default_rng(seed)).harm_minutes <= 65
