"""Harm that the watch is slow on."""

from dataclasses import replace

import numpy as np
import pytest

from verification.calibration.suites.halting import FIVE_MINUTES, THREE_HOURS
from verification.calibration.suites.halting_world import HOUR_S, Fleet, Harm, run


@pytest.mark.xfail(strict=True, reason="each spell must reach the bar, and several are needed for a halt")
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
