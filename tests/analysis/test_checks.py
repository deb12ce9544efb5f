"""Each way to get a confident wrong answer, and the check that stops it."""

from dataclasses import replace

import numpy as np
import pytest

from switchback.analysis.inputs.table import Table
from switchback.analysis.report import Results
from switchback.analysis.verdicts.decision import analyze
from switchback.analysis.verdicts.losses import calls_for_halt
from tests.analysis.test_estimate import with_values
from tests.analysis.worlds import World, experiment, keeping

pytestmark = pytest.mark.filterwarnings("error")
SOUND = World().table(experiment(8, 40))
TREATED = SOUND.schedule.arms == 1
KEPT_COUNTS = SOUND.series["latency_ms"].counts[:, :, 6:].sum(axis=2)


def failed(found: Results) -> set[str]:
    checks = [check for check in found.metrics[0].checks if check.status == "failed"]
    assert all(check.finding and check.next_step for check in checks)
    return {check.name for check in checks}


def withheld_for(table: Table) -> set[str]:
    found = analyze(table)
    assert found.verdict == "withheld" and found.reasons and found.next_steps
    return failed(found)


def by_chance(share: float) -> np.ndarray:
    return np.random.default_rng(0).random(TREATED.shape) < share


def test_a_sound_experiment_says_what_it_could_not_rule_out() -> None:
    found = analyze(SOUND)
    assert found.verdict == "better"
    assert any("`settles_within`" in reason for reason in found.reasons)


def test_carry_over_inside_the_washout_shows_in_the_slices_and_does_no_harm() -> None:
    found = analyze(World(lag=1).table(experiment(8, 40)))
    effects = [each.effect for each in found.metrics[0].slices]
    assert found.verdict == "better" and effects[0] > -0.6 and effects[-1] == pytest.approx(-1, abs=0.1)


@pytest.mark.parametrize("coin", ["matched", "independent"])
def test_carry_over_past_the_washout(coin: str) -> None:
    assert "carry_over" in withheld_for(World(lag=5).table(experiment(8, 40, coin=coin)))


@pytest.mark.parametrize("coin", ["matched", "independent"])
def test_carry_over_that_is_flat_through_the_next_block(coin: str) -> None:
    table = World().table(experiment(8, 40, coin=coin))
    arms, noise = table.schedule.arms, np.random.default_rng(0).normal(0, 0.2, TREATED.shape)
    assert withheld_for(with_values(table, 20 - arms + 3 * np.roll(arms, 1, axis=1) + noise)) >= {
        "previous_arm"
    }


def test_loss_by_chance_is_borne() -> None:
    assert analyze(keeping(SOUND, 1.0 - by_chance(0.05))).verdict == "better"


def test_loss_in_one_arm() -> None:
    assert "loss" in withheld_for(keeping(SOUND, 1.0 - (by_chance(0.1) & TREATED)))


def test_a_few_lost_blocks_that_could_each_be_a_disaster() -> None:
    table = World(effect=-0.5).table(experiment(1, 60))
    kept = np.ones((1, 120))
    kept[0, np.flatnonzero(table.schedule.arms[0])[::15]] = 0
    assert withheld_for(keeping(table, kept)) == {"hidden_effect"}


def test_so_much_loss_that_it_could_hide_the_effect() -> None:
    assert withheld_for(keeping(SOUND, 1.0 - by_chance(0.4))) == {"hidden_effect"}


def test_an_idle_fleet_has_lost_nothing() -> None:
    table = keeping(SOUND, np.broadcast_to(np.arange(80) < 24, TREATED.shape) * 1.0)
    assert analyze(replace(table, missing=np.zeros(TREATED.shape))).verdict == "better"


def test_nodes_that_go_missing_in_one_arm() -> None:
    assert withheld_for(replace(SOUND, missing=0.2 * (by_chance(0.3) & TREATED))) == {"missing"}


def test_exclusion_that_differs_by_arm() -> None:
    assert "exclusion" in withheld_for(replace(SOUND, excluded=0.05 * KEPT_COUNTS * ~TREATED))


def test_a_trace_of_exclusion_in_one_arm_is_borne() -> None:
    assert analyze(replace(SOUND, excluded=1e-4 * KEPT_COUNTS * TREATED)).verdict == "better"


def test_invalid_values_in_one_arm() -> None:
    series = replace(SOUND.series["latency_ms"], invalid=0.05 * KEPT_COUNTS * TREATED)
    assert "exclusion" in withheld_for(replace(SOUND, series={"latency_ms": series}))


@pytest.mark.parametrize("share", [0.05, 1.0])
def test_unconfirmed_nodes_contaminate_even_if_both_arms_have_them(share: float) -> None:
    assert withheld_for(replace(SOUND, excluded=share * KEPT_COUNTS)) == {"contamination"}


@pytest.mark.parametrize("share", [0, 0.05])
def test_a_large_loss_halts_though_contamination_has_shrunk_it(share: float) -> None:
    series = SOUND.series["latency_ms"]
    slower = replace(series, sums=series.sums * (1 + 0.5 * TREATED[..., None]))
    table = replace(SOUND, series={"latency_ms": slower}, excluded=share * KEPT_COUNTS)
    found = analyze(table)
    assert calls_for_halt(found) and found.verdict == ("withheld" if share else "worse")


def test_traffic_that_moves_with_the_arm() -> None:
    assert withheld_for(keeping(SOUND, 1 - 0.03 * TREATED)) == {"traffic"}


def test_while_running_a_doubt_delays_the_verdict_without_withholding_it() -> None:
    table = World(lag=5, noise=0.6).table(experiment(4, 60))
    verdicts = [analyze(table.first(pairs)).verdict for pairs in range(25, 60)]
    assert "better" not in verdicts and verdicts[-1] == "withheld"


def statuses(table: Table) -> dict[str, str]:
    return {check.name: check.status for check in analyze(table).metrics[0].checks}


def test_an_experiment_with_no_requests_passes_no_check() -> None:
    found = statuses(keeping(SOUND, np.zeros(TREATED.shape)))
    assert found["loss"] == "untested" and set(found.values()) == {"untested"}
    assert statuses(SOUND)["loss"] == "passed"


def test_one_outage_that_takes_half_of_the_fleet_in_a_hold_is_one_event() -> None:
    plan = experiment(40, 168, coin="mixed", settles_within_us=None)
    table = World().table(plan)
    lost = np.zeros(table.schedule.arms.shape)
    block = table.schedule.rounds[0].start + 3
    lost[:, block] = table.schedule.arms[:, block] == 1
    found = analyze(keeping(table, 1 - lost))
    assert "loss" not in failed(found) and found.verdict == "better"


def test_a_clear_effect_in_a_short_run_outlasts_the_false_alarms_of_the_checks_for_carry_over() -> None:
    brief = {"block_us": 6 * 10**6, "washout_us": 3 * 10**6, "coin": "staged", "hold_us": 0}
    world = World(effect=-3, memory=0)
    found = [analyze(world.table(experiment(2, 10, seed, **brief))) for seed in range(300)]
    # The check of traffic is wrong in one run of 200, and with no histograms it can excuse nothing.
    assert [failed(each) for each in found if each.verdict != "better"] in ([], [{"traffic"}])
    alarmed = [each for each in found if "could be chance" in " ".join(each.reasons)]
    assert alarmed and all(each.low < -3 < each.high for each in alarmed)
