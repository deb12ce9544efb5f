"""Power that earlier releases had. A test that is expected to fail says why that was given up."""

import pytest

from switchback.analysis.plans import planning
from switchback.analysis.verdicts.decision import analyze
from tests.analysis.test_bound import leaking
from tests.analysis.test_long_run_effect import MISLEADING, adding, plan
from tests.analysis.test_rule import GAIN
from tests.analysis.worlds import HOUR_US, World, experiment


def history_of(seed, pairs=168):
    series = World(effect=0).table(experiment(4, pairs, seed)).series["latency_ms"]
    return series.counts.reshape(4, -1), series.sums.reshape(4, -1)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="An early bound is strict until two rounds have ended."
)
@pytest.mark.usefixtures("no_wait")
def test_a_clear_gain_ships_after_a_day():
    assert analyze(World(noise=0.1).table(plan()).first(36)).verdict == "better"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Under this coin the whole fleet is never held."
)
@pytest.mark.parametrize(
    "world", ["a shared database", "an autoscaler", "a job in the first minutes of each hour"]
)
def test_matched_clusters_find_the_harm_behind_a_short_run_gain(world):
    assert analyze(adding(World().table(plan(coin="matched")), MISLEADING[world])).verdict == "worse"


def test_a_plan_has_at_most_six_points_more_power_than_it_says():
    question = planning.Question(HOUR_US, HOUR_US // 2, 0.05, coin="matched", settles_within_us=0)
    verdicts = []
    for seed in range(0, 400, 20):
        pairs = planning.plan(*history_of(seed), HOUR_US // 12, question).pairs
        verdicts += [
            analyze(World(-0.05).table(experiment(4, pairs, seed + i))).verdict for i in range(1, 20)
        ]
    assert 0.75 < verdicts.count("better") / len(verdicts) < 0.86


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The shorter run also has fewer degrees of freedom."
)
def test_four_times_the_duration_finds_half_the_effect():
    week, month = (
        planning.plan(
            *history_of(1, 100),
            HOUR_US // 12,
            planning.Question(HOUR_US, HOUR_US // 2, duration_us=days * 24 * HOUR_US, hold_us=0),
        )
        for days in (7, 28)
    )
    assert week.detectable == pytest.approx(2 * month.detectable, rel=0.03)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like a leak that a restart ended.")
def test_an_incident_of_some_hours_late_in_a_hold_leaves_a_gain_standing():
    assert analyze(adding(GAIN, lambda arms, share: 3 * leaking(45, 53))).verdict == "better"


def test_a_plan_with_no_word_on_settling_advises_no_run_that_could_not_ship():
    question = planning.Question(HOUR_US, HOUR_US // 2, 5.0)
    found = planning.plan(*history_of(0), HOUR_US // 12, question)
    assert found.duration_us == 11 * 24 * HOUR_US and not found.short_run_only
