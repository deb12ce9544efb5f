"""How strict the bound on a launch is, for the primary metric and for a guardrail with no margin."""

import numpy as np
import pytest
from scipy.special import ndtr

from switchback.analysis.checks.biases import Biases
from switchback.analysis.estimates.answer import Answer
from switchback.analysis.estimates.intervals import Estimate, Look
from switchback.analysis.estimates.long_run_effect import LongRunEffect
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.verdicts.decision import analyze
from tests.analysis.test_long_run_effect import adding, lagged, plan
from tests.analysis.test_rule import DAYS, GAIN, hours_on, with_errors
from tests.analysis.worlds import World, experiment

pytestmark = [pytest.mark.filterwarnings("error"), pytest.mark.usefixtures("no_wait")]


def moving_average(share, hours):
    return np.convolve(share, np.full(3 * hours, 1 / (3 * hours)))[: len(share)]


SHAPES = {
    "a lag": lambda share: lagged(share.repeat(12), 3)[6::12],
    "a mean over half a day": lambda share: moving_average(share, 12),
    "a mean over eight hours": lambda share: moving_average(share, 8),
    "a wait": lambda share: hours_on(share[None], 3)[0] > 7,
    "a mix": lambda share: (moving_average(share, 12) + (hours_on(share[None], 3)[0] > 7)) / 2,
}


def waiting(hours):
    return lambda share: hours_on(share[None], 3)[0] > hours


WAITS = {f"a wait of {hours}h": waiting(hours) for hours in (1, 3, 5, 6, 8, 9, 10)}


@pytest.mark.parametrize("shape", SHAPES | WAITS)
def test_some_answer_goes_as_far_as_any_way_to_settle(shape):
    """The move is far too small to be clear, so it goes straight through the weights that the noise chose."""
    launch = LongRunEffect(measure := Measure(World().table(plan(4)), "latency_ms"))
    move = 1e-4 * (SHAPES | WAITS)[shape](GAIN.schedule.arms[0] * 1.0)
    before, after = (launch.holds_of(launch.fleet.of(measure.values) + each)[0].now for each in (0, move))
    furthest = max(new.value - old.value for old, new in zip(before.answers, after.answers, strict=True))
    assert not after.moved and 0.96e-4 < furthest < 1.25e-4


@pytest.mark.parametrize("se", [0.1, 0.3, 0.65, 2])
def test_a_bound_is_as_strict_on_a_noisy_fleet_as_on_a_quiet_one(se):
    high = Look(final=True).bound(Estimate(0, se, 1e6), length=28).high
    assert ndtr(-high / se) == pytest.approx(0.06, abs=0.005)


def test_both_ends_of_the_primary_metrics_bound_share_five_percent_at_the_end_of_a_run_with_holds():
    high = Look(final=True, of_primary=True).bound(Estimate(0, 1, 1e6), length=28).high
    assert 2 * ndtr(-high) == pytest.approx(0.05, abs=0.001)


def test_a_gain_that_a_launch_takes_back_exactly_seldom_ships():
    def verdict(seed):
        table = World(effect=0, noise=0.5).table(plan(4, seed=seed))
        return analyze(adding(table, lambda arms, share: 0.25 * (lagged(arms, 3) - arms))).verdict

    assert sum(verdict(seed) == "better" for seed in range(100)) <= 6


@pytest.mark.parametrize("days", [4, 14])
def test_releases_at_the_hour_when_holds_flip_seldom_give_a_verdict(days):
    def verdict(seed):
        builds = np.random.default_rng(seed).normal(0, 0.8, days + 1)
        levels = builds[(np.arange(72 * 12 * days) // 12 + 36) // 72]
        table = World(effect=0, memory=0.7).table(plan(4, seed=seed)).first(36 * days)
        return analyze(adding(table, lambda arms, share: levels)).verdict

    assert sum(verdict(seed) in ("better", "worse") for seed in range(100)) <= 5


def test_the_interval_of_a_gain_allows_for_releases_at_the_hour_when_holds_flip():
    def holds_the_truth(seed):
        builds = np.random.default_rng(seed).normal(0, 0.6, 15)
        levels = builds[(np.arange(72 * 12 * 14) // 12 + 36) // 72]
        table = World(effect=-0.4, noise=0.15).table(plan(4, seed=seed))
        found = analyze(adding(table, lambda arms, share: levels))
        return found.low <= -0.4 <= found.high

    assert sum(map(holds_the_truth, range(120))) >= 0.95 * 120


def leaking(lasts, restart):
    """By cluster and slice: memory has run out. Both are in hours, the second into the longest hold."""
    arms = GAIN.schedule.arms.repeat(12, axis=1)
    stays = hours_on(arms, 36)
    start = stays[0].argmax() / 36 - stays.max()
    return np.minimum(stays, (np.arange(arms.shape[1]) / 36 - start - restart) % 168) > lasts


@pytest.mark.parametrize(("lasts", "restart"), [(30, 53), (30, 77), (36, 44), (36, 60), (45, 50), (45, 68)])
def test_a_leak_that_a_restart_cuts_short_is_not_shipped(lasts, restart):
    found = analyze(adding(GAIN, lambda arms, share: 3 * leaking(lasts, restart)))
    assert found.high > 1
    if restart == 77:  # It leaks until the last of the hold's 78 hours, as one with no restart would.
        assert found.verdict == "worse"
    else:
        assert found.verdict == "undecided" and "late in a hold" in found.reasons[0]


def test_a_leak_that_a_restart_cuts_short_does_not_clear_a_guardrail():
    assert analyze(with_errors(1, margin_percent=5)).verdict == "better"
    assert analyze(with_errors(1 + 0.3 * leaking(36, 60)[:, 6::12], margin_percent=5)).verdict != "better"


@pytest.mark.parametrize(("size", "hours"), [(20, 1), (0.3, 12), (-3, 12)])
def test_a_brief_incident_or_a_harmless_episode_late_in_a_hold_leaves_a_gain_standing(size, hours):
    assert analyze(adding(GAIN, lambda arms, share: size * leaking(45, 45 + hours))).verdict == "better"


def test_a_leak_that_a_restart_hides_leaves_a_sound_change_s_data_so_the_verdict_says_whose_time_it_covers():
    def cost(arms, share):
        since_restart = (np.arange(arms.shape[1]) / 36 - restart) % 168
        return 3 * (np.minimum(hours_on(arms, 36), since_restart) > 45)

    stays = hours_on(GAIN.schedule.arms, 3)[0]
    restart = stays.argmax() / 3 - stays.max() / 2
    found = analyze(adding(GAIN, cost))
    assert found == analyze(adding(GAIN, lambda arms, share: 0 * arms)) and found.verdict == "better"
    assert "That time is the schedule's, and a process that restarted in it had less." in " ".join(
        found.caveats
    )


def test_a_verdict_that_rests_on_settles_within_says_so():
    found = analyze(World().table(experiment()))
    assert found.verdict == "better" and "rests on your word in `settles_within`" in " ".join(found.reasons)


def test_a_steady_guardrail_with_no_margin_must_rule_out_far_less_than_a_quarter():
    creep = 1 + 0.04 * lagged(GAIN.schedule.arms.repeat(12, axis=1) * 1.0, 3)[:, 6::12]
    harmed, sound = (with_errors(factors, noise=0.12) for factors in (creep, 1))
    assert "better" not in {analyze(harmed.first(pairs)).verdict for pairs in DAYS}
    found = analyze(sound)
    assert found.verdict == "better" and found.metrics[1].tolerated < 0.04 * found.metrics[1].control


def test_an_early_look_allows_a_guardrail_about_as_much_harm_as_a_full_run():
    table = with_errors(1, noise=0.12)
    *early, full = (analyze(table.first(pairs)).metrics[1] for pairs in DAYS[3:])
    assert max(row.tolerated for row in early) < 1.3 * full.tolerated


def test_early_looks_with_holds_share_one_percent():
    measure = Measure(World().table(plan(4)).first(300), "latency_ms")
    biases, look = Biases(measure), Look(final=False, of_primary=True)
    answer = Answer(biases, measure.effect, biases.holds, look)
    assert biases.settled and not answer.from_holds
    held = biases.settled.held.plus(biases.settled.spikes.effect)
    assert answer.likeliest == look.interval(measure.effect.pooled_with(held))
