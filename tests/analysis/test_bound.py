"""How strict the bound on a launch is, for the primary metric and for a guardrail with no margin."""

import numpy as np
import pytest
from scipy.special import ndtr

from switchback.analysis.answer import Answer
from switchback.analysis.checks.biases import Biases
from switchback.analysis.decision import analyze
from switchback.analysis.intervals import Estimate, Look
from switchback.analysis.launch import Launch
from switchback.analysis.measure import Measure
from tests.analysis.test_launch import adding, lagged, plan
from tests.analysis.test_rule import DAYS, GAIN, hours_on, with_errors
from tests.analysis.worlds import World

pytestmark = pytest.mark.filterwarnings("error")


def moving_average(share, hours):
    return np.convolve(share, np.full(3 * hours, 1 / (3 * hours)))[: len(share)]


SHAPES = {
    "a lag": lambda share: lagged(share.repeat(12), 3)[6::12],
    "a mean over half a day": lambda share: moving_average(share, 12),
    "a mean over eight hours": lambda share: moving_average(share, 8),
    "a wait": lambda share: hours_on(share[None], 3)[0] > 7,
    "a mix": lambda share: (moving_average(share, 12) + (hours_on(share[None], 3)[0] > 7)) / 2,
}


@pytest.mark.parametrize("shape", SHAPES)
def test_the_cautious_answer_falls_short_of_no_way_to_settle(shape):
    """The move is far too small to be clear, so it goes straight through the weights that the noise chose."""
    launch = Launch(Measure(World().table(plan(4)), "latency_ms"))
    move = 1e-4 * SHAPES[shape](GAIN.schedule.arms[0] * 1.0)
    before, after = (launch.settled(launch.mean_by_block + each) for each in (0, move))
    assert not after.moved and 0.96e-4 < after.others[0].value - before.others[0].value < 1.25e-4


@pytest.mark.parametrize(("se", "any_loss"), [(0.1, 0.06), (0.3, 0.06), (0.65, 0.22), (2, 0.1)])
def test_only_a_noisy_fleet_is_lenient_and_only_about_a_slight_loss(se, any_loss):
    high = Look(final=True).bound(Estimate(0, se, 1e6), control=100, length=28).high
    assert ndtr(-high / se) == pytest.approx(any_loss, abs=0.005) and ndtr(-(high + 0.5) / se) < 0.0601


def test_a_verdict_that_rests_on_that_leniency_says_so():
    def results(gain):
        return analyze(adding(World(effect=0, noise=0.5).table(plan(4)), lambda arms, share: -gain * arms))

    shipped = [found for gain in np.arange(0, 1, 0.04) if (found := results(gain)).verdict == "better"]
    said = [any("at worst it could raise latency_ms" in each for each in one.reasons) for one in shipped]
    assert said[0] and not said[-1]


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
    answer = Answer(biases, measure.effect, biases.settled, measure.control, look)
    assert biases.settled and not answer.from_holds
    assert answer.likeliest == look.interval(measure.effect.pooled_with(biases.settled.held))
