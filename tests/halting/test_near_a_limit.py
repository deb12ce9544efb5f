"""Errors that come and go around a limit: what adds up to a halt, and what does not."""

import pytest

from tests.halting.test_suspending import LIMITED, PLAIN, live
from verification.calibration.suites.halting import CASES


def flickers(episode_s, onset_s=0, harmed=0.5):
    return lambda second, age_s, _: (
        harmed * (age_s is not None and second >= onset_s and second // episode_s % 2)
    )


@pytest.mark.parametrize("onset_s", [0, 600])
@pytest.mark.parametrize("episode_s", [5, 10])
def test_harm_that_comes_and_goes_breaks_a_limit(episode_s, onset_s):
    run = live(LIMITED, flickers(episode_s, onset_s), 3600)
    assert onset_s < run.spans_s[0][0] <= onset_s + 45 and run.trip.rule == "halt_above"


def test_episodes_whose_mean_is_within_the_limit_do_not_add_up():
    assert not live(LIMITED, flickers(10, harmed=0.06), 3600).spans_s


@pytest.mark.parametrize("onset_s", [0, 600])
@pytest.mark.parametrize("episode_s", [15, 20, 30, 60])
def test_harm_that_flickers_slowly_is_halted_and_never_left_to_run(episode_s, onset_s):
    run = live(LIMITED, flickers(episode_s, onset_s), 2 * 3600)
    assert run.trip.rule == "halt_above" and 5 * sum(second >= onset_s for second in run.treated_s) <= 600


@pytest.mark.parametrize("episode_s", [20, 30, 60])
def test_harm_that_flickers_is_halted_with_no_limit_too(episode_s):
    assert live(PLAIN, flickers(episode_s, 600), 4 * 3600).trip.rule == "twice_as_bad"


@pytest.mark.parametrize(("episode_s", "every_s"), [(20, 40), (30, 60), (30, 180), (40, 300), (40, 900)])
def test_a_flicker_that_takes_no_notice_of_treatment_halts_nothing(episode_s, every_s):
    run = live(LIMITED, lambda second, *_: 0.5 * (second > 600 and second % every_s < episode_s), 6 * 3600)
    assert run.spans_s and run.trip is None


def test_errors_that_begin_just_past_the_limit_and_fall_back_halt_nothing():
    run = live(LIMITED, lambda second, *_: 0.06 if second < 30 else 0.04, 600, lambda *_: 2000)
    assert run.spans_s and not run.trip


def test_errors_that_hover_at_the_limit_from_the_start_halt_nothing():
    """They take nearly two minutes to be suspended, and then fall back by chance."""
    (case,) = (each for each in CASES if each.name == "halting/near-the-limit/1c-60/30")
    assert not case.trial(case._random(940_004)).halted
