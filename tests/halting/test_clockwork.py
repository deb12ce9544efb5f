"""A job that keeps time on control is not blamed on treatment, and excuses nothing else."""

import numpy as np
import pytest

from verification.calibration.suites.halting import _clockwork
from verification.calibration.suites.halting_world import DAY_S, HOUR_S, Fleet, Harm, Incident, run

JOB = [Incident(at_s, at_s + 90, slice(None), 0.2) for at_s in range(HOUR_S // 2, 5 * DAY_S, 3 * HOUR_S)]


@pytest.mark.parametrize("seed", range(4))
def test_a_job_does_not_stand_in_the_way_of_shipping(seed):
    """The run ends with its second round of holds, and so half of the time on treatment."""
    outcome = run(Fleet(4, (60, 30), days=5), JOB, np.random.default_rng(seed))
    assert not (outcome.halted or outcome.suspect)


def test_a_meltdown_beside_a_job_is_still_halted():
    fleet = Fleet(4, (60, 30), days=5, harm=Harm(after_s=(2 * HOUR_S, 2 * HOUR_S), shared=True))
    assert all(run(fleet, JOB, np.random.default_rng(seed)).halted for seed in range(2))


def test_a_job_that_is_first_seen_in_a_hold_is_not_halted_as_a_meltdown():
    """Treatment resumes after each run of the job, which so comes at the same age every time."""
    fleet, random = Fleet(4, (60, 30)), np.random.default_rng(1280001)
    assert not run(fleet, _clockwork(fleet, random), random).halted


def test_a_job_that_runs_all_through_a_hold_of_four_days_is_not_halted():
    fleet, random = Fleet(4, (60, 30)), np.random.default_rng([2460001, 834323290])
    assert not run(fleet, _clockwork(fleet, random), random).halted
