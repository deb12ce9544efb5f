"""A lost block or two: withheld if it looks like the favoured arm's doing, else a stated assumption."""

import re
from dataclasses import replace

import numpy as np
import pytest

from switchback.analysis.inputs.table import Floats, Table
from switchback.analysis.verdicts.decision import analyze
from switchback.schedule.experiment import Metric
from tests.analysis.test_checks import withheld_for
from tests.analysis.test_estimate import with_values
from tests.analysis.worlds import World, experiment, keeping

pytestmark = pytest.mark.filterwarnings("error")
BASE = World().table(experiment(1, 100))
ARMS = BASE.schedule.arms
WAVE = np.sin(np.arange(200) * 2 * np.pi / 200)[None]
"""Highest at block 50, and lowest at 150."""
PEAK, CALM = 50, 100


def world(effect: float = -1.0, wave: Floats = WAVE, **metric: object) -> Table:
    noise = np.random.default_rng(0).normal(0, 0.01, ARMS.shape)
    table = with_values(BASE, 20 + 2 * wave + effect * ARMS + noise)
    series = replace(table.series["latency_ms"], metric=Metric(**{"better": "lower"} | metric))
    return replace(table, series={"latency_ms": series})


def block(first: int, arm: int) -> Floats:
    """Flags this arm's block in the pair that starts at `first`."""
    return np.isin(np.arange(200), (first, first + 1)) * (arm == ARMS) * 1.0


@pytest.mark.parametrize(("effect", "favoured"), [(-1, 1), (1, 0)])
def test_one_block_that_the_favoured_arm_lost_at_the_worst_time(effect: float, favoured: int) -> None:
    assert withheld_for(keeping(world(effect), 1 - block(PEAK, favoured))) == {"silenced"}


def test_the_worst_time_is_the_lowest_if_higher_is_better() -> None:
    table = world(0.3, better="higher")
    assert withheld_for(keeping(table, 1 - block(150, 1))) == {"silenced"}
    assert analyze(keeping(table, 1 - block(PEAK, 1))).verdict == "better"


def test_one_block_lost_at_the_busiest_time() -> None:
    load = 1 + np.exp(-(((np.arange(200) - CALM - 0.5) / 5) ** 2))
    assert withheld_for(keeping(world(), load * (1 - block(CALM, 1)))) == {"silenced"}


def test_half_the_nodes_of_one_block() -> None:
    assert withheld_for(replace(world(), missing=0.5 * block(PEAK, 1))) == {"silenced"}


@pytest.mark.parametrize("arm", [0, 1])
def test_no_difference_favours_both_arms(arm: int) -> None:
    assert analyze(world(0, margin=0.5)).verdict == "no_difference"
    assert withheld_for(keeping(world(0, margin=0.5), 1 - block(PEAK, arm))) == {"silenced"}


def test_while_running_it_only_delays_the_verdict() -> None:
    found = analyze(replace(keeping(world(), 1 - block(PEAK, 1)), stage="running"))
    assert (
        found.verdict == "undecided" and "Treatment lost much or all of 1 block just when" in found.reasons[0]
    )


def test_loss_in_the_losing_arm_needs_no_assumption() -> None:
    found = analyze(keeping(world(), 1 - block(PEAK, 0)))
    assert found.verdict == "better" and "assumes" not in " ".join(found.reasons)


def test_an_outage_at_the_worst_time_that_takes_both_arms_is_borne() -> None:
    assert analyze(keeping(world(), 1 - block(PEAK, 0) - block(PEAK, 1))).verdict == "better"


def test_a_gain_that_no_disaster_could_undo_stands() -> None:
    assert analyze(keeping(world(-10), 1 - block(PEAK, 1))).verdict == "better"


@pytest.mark.parametrize(("effect", "verdict"), [(0, "undecided"), (-10, "better")])
def test_any_interval_holds_a_disaster_in_a_block_that_treatment_silenced(effect, verdict):
    table = world(effect)
    truth = effect + 9 * (22 + effect) / 100
    found = analyze(keeping(table, 1 - block(PEAK, 1)))
    assert found.verdict == verdict and found.low < effect < truth < found.high
    assert found.metrics[0].launch.high > truth and found.low > effect - 0.1
    assert "which the interval allows for" in " ".join(found.reasons)
    assert "assumes" not in " ".join(found.reasons) and found.needed_pairs is None


@pytest.mark.parametrize(("better", "worst"), [("lower", PEAK), ("higher", 150)])
@pytest.mark.parametrize("arm", [0, 1])
def test_the_interval_stretches_only_against_the_silenced_arm(better, worst, arm):
    found = analyze(keeping(world(0, better=better), 1 - block(worst, arm)))
    near, far = (-found.low, found.high) if (arm == 1) == (better == "lower") else (found.high, -found.low)
    assert near < 0.1 and far > 0.5


def test_a_block_that_is_lost_at_a_calm_time_widens_no_interval():
    found = analyze(keeping(world(0), 1 - block(CALM, 1)))
    assert found.high - found.low < 0.2 and "allows for" not in " ".join(found.reasons)


def test_a_verdict_says_how_bad_its_lost_blocks_would_have_to_be() -> None:
    found = analyze(keeping(world(), 1 - block(CALM, 1) - block(150, 1)))
    assert found.verdict == "better" and "2 blocks of which treatment lost" in " ".join(found.reasons)
    tipping = re.search(r"worse than usual by ([\d.]+) \(", " ".join(found.reasons))
    assert tipping and found.high
    assert float(tipping[1]) * 2 / 100 == pytest.approx(-found.high, rel=0.03)


def test_outages_under_like_strain_in_both_arms_are_accidents():
    treatment = block(42, 1) + block(46, 1) + block(54, 1)
    assert "silenced" in withheld_for(keeping(world(), 1 - treatment))
    assert analyze(keeping(world(), 1 - treatment - block(PEAK, 0))).verdict == "better"


def test_long_outages_count_against_the_arm_under_which_they_began():
    lost = np.zeros(ARMS.shape)
    for first in [each for each in range(100, 190, 6) if ARMS[0, each]][:5]:
        lost[0, first : first + 4] = 1
    found = analyze(keeping(world(), 1 - lost))
    assert found.verdict == "withheld" and "Outages begin mostly under treatment: 5 times" in found.reasons[0]
