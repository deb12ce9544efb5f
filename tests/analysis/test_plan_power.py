"""A plan has about the power that it says, or is refused."""

import numpy as np
import pytest
from scipy.signal import lfilter

from switchback.analysis.inputs.table import Schedule, Series, Table
from switchback.analysis.plans import planning
from switchback.analysis.verdicts.decision import analyze
from switchback.errors import InputError
from switchback.schedule.experiment import Metric
from tests.analysis.worlds import HOUR_US, experiment


def power(history_days, wander, idle):
    """Of two weeks, for the gain that a plan says they find in four runs of five."""

    def fleet(seed, days):
        random = np.random.default_rng(seed)
        counts = 1e4 * (random.random((4, 24 * days)) >= idle).repeat(2, axis=1)
        slow = lfilter([0.2], [1, -0.98], random.normal(size=counts.shape[1]))
        return counts, counts * (20 + wander * slow + random.normal(0, 0.1, counts.shape))

    question = planning.Question(HOUR_US, HOUR_US // 2, duration_us=14 * 24 * HOUR_US)
    gain = planning.plan(*fleet(0, history_days), HOUR_US // 2, question).detectable

    def ships(seed):
        ours = experiment(4, 168, seed, coin="staged", settles_within_us=None)
        schedule, (counts, sums) = Schedule.of(ours.design), (a.reshape(4, -1, 2) for a in fleet(seed, 14))
        series = {"m": Series(counts, sums - gain * counts * schedule.arms[..., None], Metric("lower"))}
        return (
            analyze(Table(tuple(ours.weights), schedule, 1, "m", series, block_us=HOUR_US)).verdict
            == "better"
        )

    return np.mean([ships(seed) for seed in range(1, 31)])


@pytest.mark.parametrize("days", [1, 3])
def test_a_history_that_cannot_show_the_noise_of_holds_is_refused(days):
    with pytest.raises(InputError, match=f"A history of {days}d cannot .* Plan from 3d8h or more"):
        power(history_days=days, wander=0.4, idle=0)


@pytest.mark.parametrize("smoke_test", [0, 20])
@pytest.mark.parametrize(("new_share", "days"), [(0.75, 4), (0.05, 7)])
def test_history_starts_once_nearly_all_of_the_traffic_is_in_it(new_share, days, smoke_test):
    counts = np.outer([new_share, 1 - new_share], np.full(7 * 48, 1e4))
    counts[0, : 3 * 48] = 0
    counts[0, 0] = smoke_test
    sums = counts * np.random.default_rng(0).normal(20, 0.1, counts.shape)
    question = planning.Question(HOUR_US, HOUR_US // 2, duration_us=14 * 24 * HOUR_US)
    assert planning.plan(counts, sums, HOUR_US // 2, question).history_pairs == 12 * days


def test_a_plan_from_the_shortest_history_that_is_taken_has_about_the_power_that_it_says():
    assert power(history_days=4, wander=0.4, idle=0) > 0.6


def test_a_plan_allows_for_the_checks_that_gaps_like_its_historys_will_fail():
    assert power(history_days=14, wander=0, idle=0.1) > 0.6
