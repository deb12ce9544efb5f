"""The newest schedule, and the verdicts that it gives before an interval could."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest
from msgspec import structs

from switchback.analysis.estimates.shapes import stays
from switchback.analysis.inputs.infer_design import infer_design
from switchback.analysis.inputs.table import Schedule
from switchback.analysis.verdicts.decision import analyze
from switchback.schedule.assignment import arms
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_long_run_effect import adding, lagged, plan
from tests.analysis.test_results import answer
from tests.analysis.test_rule import DAYS, hours_on
from tests.analysis.worlds import HOUR_US, World, experiment, recorded, seals
from verification.calibration import changes, estimator
from verification.calibration.suites.launch import Setting

pytestmark = pytest.mark.filterwarnings("error")
P99 = {"latency_ms": Metric("lower", (0.99,))}


def newest(clusters=4, **changes):
    return plan(clusters, **changes).newly_laid_out()


def hourly(**changes):
    return experiment(2, 168, **{"coin": "staged", "settles_within_us": None} | changes).newly_laid_out()


@pytest.mark.parametrize("coin", ["staged", "matched"])
def test_every_cluster_is_held_for_four_days_and_the_flips_keep_to_no_hour(coin):
    ends = set()
    for seed in range(20):
        stays = hours_on(Schedule.of(newest(coin=coin, seed=seed).design).arms, 3)
        assert (stays.max(axis=1) >= 96).all() and (stays[:, -1] < 96).all()
        ends.add(int(stays.argmax(axis=1).max()))
    assert len(ends) > 5


@pytest.mark.parametrize("coin", ["staged", "matched"])
def test_any_part_of_a_long_schedule_is_that_of_the_whole(coin):
    design = newest(5, days=60, coin=coin).design
    whole = arms(design, "cache-01", 0, design.blocks)
    assert all(arms(design, "cache-01", at, 9) == whole[at : at + 9] for at in range(0, design.blocks - 9, 7))


@pytest.mark.parametrize("coin", ["staged", "matched"])
@pytest.mark.parametrize("days", [5, 10, 12, 14, 30])
def test_a_file_of_the_schedule_is_understood(days, coin):
    schedule = Schedule.of(newest(days=days, coin=coin).design)
    found, _ = infer_design(schedule.arms)
    assert found.paired and (found.arms == schedule.arms).all() and len(found.rounds) == len(schedule.rounds)


@pytest.mark.parametrize(("effect", "verdict"), [(-3, "better"), (0, "no_difference")])
def test_no_early_look_favours_shipping_before_the_eleventh_day(effect, verdict):
    table = World(effect, noise=0.1).table(newest(metrics={"latency_ms": Metric("lower", margin=1.0)}))
    looks = [analyze(table.first(pairs)) for pairs in DAYS[3:]]
    assert [each.verdict for each in looks] == ["undecided"] * 7 + [verdict] * 4
    assert "rare harm" in looks[0].headline and "7d more" in " ".join(looks[0].reasons)
    assert "so far" in looks[7].headline and "Slower harm will have been tested in" in looks[7].headline


def test_neither_a_loss_nor_a_declared_time_to_settle_waits_for_rare_harm():
    assert analyze(World(1, noise=0.1).table(newest()).first(DAYS[3])).verdict == "worse"
    declared = World(noise=0.1).table(newest(settles_within_us=12 * HOUR_US))
    assert analyze(declared.first(DAYS[3])).headline.startswith("Ship it.")


def test_a_week_ships_neither_at_its_end_nor_for_being_halted():
    week = World(noise=0.1).table(newest(days=7))
    early = week.first(DAYS[5])
    verdicts = [
        analyze(each).verdict for each in (early, replace(early, halted=True, stage="other_end"), week)
    ]
    assert verdicts == ["undecided"] * 3


@pytest.mark.usefixtures("no_wait")
def test_a_gain_is_clear_from_the_fourth_day_and_ships_once_the_longest_hold_has_ended():
    looks = [analyze(World().table(newest()).first(pairs)) for pairs in DAYS[3:]]
    assert {each.verdict for each in looks} == {"better"}
    assert [each.headline.startswith("Ship it.") for each in looks] == [False] * 8 + [True] * 3
    assert "That covers 12h on treatment. Slower harm will have been tested in 7d" in looks[0].headline
    assert "Ship it" not in looks[0].headline


@pytest.mark.usefixtures("no_wait")
def test_a_halt_before_the_longest_hold_does_not_make_it_ship():
    record = structs.replace(ExperimentRecord.begin(hourly()), horizon=130, halted_us=120 * HOUR_US)
    found = answer(seals(hourly(), range(120)), record)
    assert found.verdict == "better" and found.headline.startswith("Do not ship yet.")
    assert "Slower harm went untested" in found.headline


def test_a_verdict_can_come_before_the_interval_and_is_then_seldom_withdrawn():
    early = withdrawn = 0
    for seed in range(12):
        table = World(effect=-0.3, noise=0.4).table(newest(seed=seed))
        looks = [analyze(table.first(pairs)) for pairs in DAYS[3:]]
        better = [each.verdict == "better" for each in looks]
        early += any(each.verdict == "better" and each.high > 0 for each in looks[:8])
        withdrawn += better != sorted(better)
    assert early >= 6 and withdrawn <= 1


@pytest.mark.parametrize(
    ("gain", "first_line"), [*((gain, "Treatment is better") for gain in (0.2, 0.3, 3)), (3, "Ship it")]
)
def test_a_gain_seldom_passes_before_a_stall_that_comes_once_in_two_days_on_treatment(gain, first_line):
    """Until its first stall, such a run looks sound. So each counts by its chance of having had none.

    The small gain has as many standard errors as 2% has in the calibration.
    """
    wrong = []
    for seed in range(12):
        table = World(effect=-gain, noise=0.3).table(newest(seed=seed))
        first = next((t for t in map(table.first, DAYS) if first_line in analyze(t).headline), None)
        wrong.append(np.exp(-first.schedule.arms[0].sum() / 144) if first else 0)
    assert 0 < np.mean(wrong) < 0.1


@pytest.mark.parametrize("days", [3, 7, 10, 14])
def test_a_run_that_ends_before_day_eleven_does_not_ship(days):
    found = analyze(World(effect=-3, noise=0.3).table(newest(days=days)))
    assert found.verdict == ("better" if days > 11 else "undecided")
    assert ("rare harm" in found.headline) == ("14 days" in " ".join(found.next_steps)) == (days < 11)


@pytest.mark.usefixtures("no_wait")
def test_one_huge_stall_takes_away_a_verdict_though_it_cost_less_than_the_gain():
    table = World(effect=-0.5, noise=0.1).table(newest())
    at = hours_on(table.schedule.arms, 3)[0].argmax() - 100
    stalled = adding(table, lambda arms, share: 100 * (np.arange(12 * 1008) // 12 == at))
    assert [analyze(each).verdict for each in (stalled.first(at // 2), stalled)] == ["better", "undecided"]


@pytest.mark.parametrize("hours", [0.3, 1, 10, 20])
def test_two_huge_stalls_count_in_full_however_soon_after_a_flip_they_come(hours):
    table = World().table(newest())
    at = np.flatnonzero(np.isclose(hours_on(table.schedule.arms, 3)[0], hours, atol=0.1))[-2:]
    stalled = np.isin(np.arange(12 * 1008) // 12, at)
    found = analyze(adding(table, lambda arms, share: 400 * stalled))
    assert found.verdict != "better" and found.low < 800 / table.schedule.arms[0].sum() - 1 < found.high


def test_the_interval_allows_for_five_stalls_where_one_was_seen():
    """Runs that expect five have one or none in 4%."""
    table = World(noise=0.05).table(newest())
    at = hours_on(table.schedule.arms, 3)[0].argmax() - 100
    found = analyze(adding(table, lambda arms, share: 400 * (np.arange(12 * 1008) // 12 == at)))
    assert found.high > 5 * 400 / table.schedule.arms[0].sum() - 1


@pytest.mark.usefixtures("no_wait")
def test_an_incident_that_lasts_as_long_as_the_first_hold_gets_no_verdict():
    table = World(effect=0).table(newest()).first(72)
    hours = hours_on(table.schedule.arms, 3)[0].repeat(12)
    assert analyze(adding(table, lambda arms, share: -20 * (hours > 8))).verdict == "undecided"


def test_a_step_late_in_one_hold_convicts_no_treatment_that_does_nothing_else():
    table = World(effect=0).table(newest())
    hours = hours_on(table.schedule.arms, 3)[0].repeat(12)
    found = analyze(adding(table, lambda arms, share: 12 * (hours > 39)))
    assert found.verdict == "undecided" and found.high > 12


def test_halves_find_a_gain_that_warms_up_amid_noise_that_the_fleet_shares():
    shared = 30 * lagged(np.random.default_rng(0).normal(size=12 * 1008), 3)

    def found(coin):
        table = World(effect=0).table(newest(40, coin=coin, settles_within_us=12 * HOUR_US))
        return analyze(adding(table, lambda arms, share: shared - 0.4 * lagged(arms, 2)))

    assert found("staged").verdict == "undecided"
    halves = found("matched")
    assert halves.verdict == "better" and halves.low < -0.4 < halves.high
    assert 'your word in `coin = "matched"`' in " ".join(halves.reasons)
    assert "cannot rule out harm through anything that the clusters share" in halves.headline


@pytest.mark.parametrize(("factor", "verdict"), [(0.8, "better"), (1.08, "worse")])
def test_halves_measure_a_quantile(factor, verdict):
    halves = hourly(coin="matched", settles_within_us=12 * HOUR_US, metrics=P99, primary="latency_ms.p99")
    found = answer(seals(halves, factor=factor, requests=300), ExperimentRecord.begin(halves))
    row = found.metrics[0]
    assert found.verdict == verdict and row.launch.low < (factor - 1) * row.control < row.launch.high


@pytest.mark.parametrize("pairs", [12, 20])
@pytest.mark.parametrize("slice_", [2, 8])
def test_one_slow_request_does_not_blow_up_a_p99(pairs, slice_):
    metrics = {"replicas": Metric("lower"), "latency_ms": Metric("lower", (0.99,), margin_percent=20)}
    saving = experiment(1, 20, primary="replicas", metrics=metrics)

    def draw(random, seal):
        values = random.normal(25, 4, (SLICES, 20))
        values[slice_, 0] += 170 * (seal.plan.block // 2 == 3 and seal.plan.arm)
        return {"latency_ms": values, "replicas": random.normal(10 - 5 * seal.plan.arm, 0.1, values.shape)}

    found = answer(recorded(saving, draw, range(2 * pairs)), ExperimentRecord.begin(saving))
    p99 = found.metrics[-1]
    assert (p99.guard, found.verdict) == ("safe", "better")
    assert -0.25 < p99.relative.low < p99.relative.high < 0.25


@pytest.mark.parametrize(("from_hour", "hours"), [(45, 40), (60, 20), (70, 20), (80, 10)])
def test_an_incident_late_in_the_longest_hold_does_not_convict_a_gain(from_hour, hours):
    for seed in range(6):
        run = Setting(partial(changes.plain, -0.1), 4, (60, 30)).draw(np.random.default_rng(seed))
        since = np.arange(run.arms.shape[1]) - np.flatnonzero(stays(run.arms[0]) == from_hour)[0]
        incident = (since >= 0) & (since < hours)
        run = replace(run, sums={"latency_ms": run.sums["latency_ms"] * (1 + incident)[:, None]})
        assert "worse" not in {look.verdict for look in estimator.after_every_pair(run, 12)}
