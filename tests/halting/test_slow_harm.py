"""Harm that the watch is slow on."""

from dataclasses import replace

import numpy as np
import pytest

from switchback.analysis.halting.clockwork import Spell
from switchback.analysis.halting.evidence import ENOUGH
from switchback.analysis.halting.tally import Tally
from verification.calibration.suites.halting import FIVE_MINUTES, THREE_HOURS, _daily
from verification.calibration.suites.halting_world import DAY_S, HOUR_S, Fleet, Harm, run

TWO_SPELLS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a halt needs several spells at the bar"
)


@pytest.mark.parametrize(
    "harm",
    [
        pytest.param(Harm("hang", 1, THREE_HOURS, shared=True, ramp_s=HOUR_S), marks=TWO_SPELLS),
        pytest.param(Harm("slow", 3, THREE_HOURS, shared=True, ramp_s=HOUR_S), marks=TWO_SPELLS),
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


@pytest.mark.parametrize(("does", "size"), [("slow", 3), ("hang", 0.5)])
def test_harm_that_takes_twenty_minutes_to_heal_does_not_get_its_treatment_back(does, size):
    harm = Harm(does, size, THREE_HOURS, shared=True, heals_s=(1200, 1200))
    outcome = run(Fleet(4, (60, 30), harm=harm), [], np.random.default_rng(0))
    assert outcome.halted and outcome.harm_minutes <= 90


def test_spells_count_against_treatment_only_if_those_of_their_size_need_it():
    def evidence(worst_without_treatment):
        tally = Tally()
        for day in range(6):
            tally.add((0, 0), Spell(day * DAY_S, 300, 0.5), age_s=HOUR_S)
            tally.add((0, 0), Spell(day * DAY_S + 600, 300, 0.5), age_s=HOUR_S + 600)
            tally.add((0, 0), Spell((day + 0.5) * DAY_S, 300, worst_without_treatment), age_s=np.nan)
        count = tally.count((0, 0), 0.5, since_s=0, least_age_s=0, share=0.15)
        assert len(count.exposed) == 6, "a burst counts once"
        return count.evidence

    assert evidence(0.45) < 0 < ENOUGH < evidence(0.2) == evidence(0.9)


@pytest.mark.parametrize("does", ["fail", "hang"])
@pytest.mark.parametrize("seed", range(3))
def test_harm_is_halted_by_watches_that_take_over_with_only_the_seals(does, seed):
    harm = Harm(does, after_s=THREE_HOURS, shared=True)
    outcome = run(
        Fleet(4, (60, 30), harm=harm, takeover=True, stores_levels=False), [], np.random.default_rng(seed)
    )
    assert outcome.halted and outcome.harm_minutes <= 60
