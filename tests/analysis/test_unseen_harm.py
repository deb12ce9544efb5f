"""Harm that the counts of deaths and requests could miss."""

import numpy as np
import pytest
from msgspec.structs import replace

from switchback.ledger.seal import Death, Deaths
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_counts import (
    HELD,
    LULL,
    SHIPPED,
    STAY,
    counted,
    held,
    lulls_in_control,
    outcome,
    under,
)
from tests.analysis.test_results import answer
from tests.analysis.worlds import experiment, seals


def amid_churn(after_s, seed, pairs, others, hourly_s=()):
    plan, random = experiment(1, pairs, hold_us=0), np.random.default_rng(seed)
    sealed = seals(plan)
    flips = np.diff([seal.plan.arm for seal in sealed], prepend=0) > 0
    times_us = random.integers(plan.end_us, size=others * len(sealed)).tolist()
    times_us += [seal.plan.start_us + each * 10**6 for seal in sealed for each in hourly_s]
    if after_s is not None:
        times_us += [plan.start_of(block) + after_s * 10**6 for block in np.flatnonzero(flips).tolist()]

    def with_deaths(seal):
        own = sorted(us for us in times_us if seal.plan.start_us <= us < seal.plan.end_us)
        listed = tuple(Death("a" * 32, "app-1", us, us + 5 * 10**6) for us in own)
        return replace(seal, deaths=Deaths(len(own), listed, 0))

    return outcome(map(with_deaths, sealed), plan)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("after_s", "ships"), [(-3, False), (2, False), (50, False), (None, True)])
def test_a_death_at_every_flip_does_not_ship_amid_churn(after_s, ships, seed):
    assert amid_churn(after_s, seed, 100, 12) == (SHIPPED if ships else ("withheld", {"deaths"}))


def test_a_death_at_every_flip_of_a_short_run_does_not_ship_amid_dozens():
    assert all(amid_churn(2, seed, 30, 30)[0] != "better" for seed in range(5))


@pytest.mark.parametrize("after_s", [200, 900, 3000])
@pytest.mark.parametrize("seed", range(3))
def test_a_death_at_any_one_time_after_every_flip_does_not_ship_amid_churn(after_s, seed):
    assert amid_churn(after_s, seed, 100, 12) == ("withheld", {"deaths"})


@pytest.mark.parametrize(("after_s", "expected"), [(30, ("withheld", {"deaths"})), (None, SHIPPED)])
def test_a_job_that_kills_by_the_clock_neither_hides_deaths_at_flips_nor_passes_for_them(after_s, expected):
    assert amid_churn(after_s, 0, 100, 12, hourly_s=[1]) == expected


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_silence_in_a_hold_that_passes_for_one_of_control_s_lulls_is_in_the_first_line(is_silent):
    sealed = under((LULL if is_silent else 1) * lulls_in_control(10, 6, 4))
    found = answer([replace(counted(seal, 1), format=5) for seal in sealed], ExperimentRecord.begin(HELD))
    assert found.verdict == "better" and ("a hang in a hold on treatment" in found.headline) == is_silent


@pytest.mark.parametrize(
    "sign",
    [{"unrecorded": 1 + 8 * (STAY == 40)}, {"counts": False, "deaths": STAY == 41}],
    ids=["hung", "died"],
)
def test_a_hang_in_a_hold_does_not_ship_though_control_has_lulls_as_long(sign):
    assert held(LULL * lulls_in_control(10, 6, 4), **sign) == ("withheld", {"silent_holds"})
