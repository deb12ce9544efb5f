"""The schedule that opens with the direct effect and then has its longest hold, and its verdicts."""

from dataclasses import replace
from functools import partial

import msgspec
import numpy as np
import pytest

from switchback.analysis.estimates.shapes import stays
from switchback.analysis.inputs.infer_design import infer_design
from switchback.analysis.inputs.table import Schedule
from switchback.analysis.verdicts.decision import analyze
from switchback.schedule.assignment import arms
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord
from switchback.wording.verdicts import direct_lines
from tests.analysis.test_long_run_effect import MISLEADING, adding, lagged, plan
from tests.analysis.test_results import answer
from tests.analysis.test_rule import DAYS, hours_on
from tests.analysis.worlds import HOUR_US, World, experiment, seals
from verification.calibration import changes, estimator
from verification.calibration.suites.launch import Setting

pytestmark = pytest.mark.filterwarnings("error")
OPENING = 15
BLOCKS = np.arange(12 * 1008) // 12
"""By slice."""


def opening(clusters=4, variant=0, **changes):
    laid_out = plan(clusters, **changes).newly_laid_out()
    assert laid_out.layout == 3
    return msgspec.structs.replace(laid_out, variant=variant)


def hourly(**changes):
    return experiment(4, 168, **{"coin": "staged", "settles_within_us": None} | changes).newly_laid_out()


def test_clusters_run_opposite_arms_for_ten_hours_and_the_longest_hold_ends_after_five_days():
    ends = set()
    for seed in range(20):
        schedule = Schedule.of(opening(seed=seed).design)
        assert schedule.opening == OPENING and (schedule.arms[:, 2 : 2 * OPENING].sum(axis=0) == 2).all()
        assert schedule.together[OPENING:].all() and schedule.short[:, OPENING : OPENING + 8].all()
        hours = hours_on(schedule.arms, 3)[0]
        assert hours.max() > 104 and 119 <= hours.argmax() / 3 < 128
        ends.add(int(hours.argmax()))
    assert len(ends) > 5


@pytest.mark.parametrize("variant", range(8))
def test_any_part_of_a_long_schedule_is_that_of_the_whole_and_a_file_of_it_is_understood(variant):
    design = opening(5, variant, days=45).design
    whole = arms(design, "cache-01", 0, design.blocks)
    assert all(arms(design, "cache-01", at, 9) == whole[at : at + 9] for at in range(0, design.blocks - 9, 7))
    schedule = Schedule.of(design)
    found, _ = infer_design(schedule.arms)
    assert found.paired and found.opening == OPENING and not found.pattern
    assert found.rounds[:-1] == tuple(replace(each, first_arm=None) for each in schedule.rounds[:-1])


@pytest.mark.parametrize("clusters", [2, 4, 40])
def test_the_first_day_gives_the_direct_effect_and_the_day_on_which_the_tests_end(clusters):
    table = World(effect=-1).table(opening(clusters))
    first, later = analyze(table.first(OPENING)), analyze(table.first(DAYS[4]))
    assert first.direct.complete and -1.3 < first.direct.low < first.direct.high < -0.7
    assert later.direct == first.direct and not analyze(table.first(OPENING - 1)).direct.complete
    for found in (first, later):
        assert found.verdict == "undecided" and found.still_testing.until_day == 7
        assert found.headline.startswith("Keep it running.") and not direct_lines(found)
        assert "within a cluster, treatment lowers latency_ms by" in found.headline
        assert "Until the end of day 7, the run tests for shared or slow effects, leaks" in found.headline
    assert first.still_testing.left_us == 158 * HOUR_US


def test_noise_that_the_fleet_shares_does_not_reach_the_direct_effect():
    table = World(effect=-1).table(opening(40)).first(OPENING)
    shared = np.random.default_rng(0).normal(0, 5, 2 * OPENING).repeat(12)
    quiet, noisy = (analyze(each).direct for each in (table, adding(table, lambda arms, share: shared)))
    assert noisy.low < -1 < noisy.high and noisy.high - noisy.low < 2 * (quiet.high - quiet.low)


@pytest.mark.parametrize("primary", ["latency_ms", "latency_ms.p99"])
def test_seals_give_the_direct_effect_of_a_mean_or_a_quantile(primary):
    stored = hourly(metrics={"latency_ms": Metric("lower", (0.99,))}, primary=primary)
    found = answer(seals(stored, range(20), requests=300), ExperimentRecord.begin(stored))
    assert found.direct.relative.low < -0.2 < found.direct.relative.high < -0.1
    assert found.direct.pairs == 8 and found.still_testing.until_day == 8


@pytest.mark.parametrize(("effect", "verdict"), [(-3, "better"), (0, "no_difference")])
def test_a_verdict_for_shipping_comes_on_the_seventh_day_and_no_sooner(effect, verdict):
    table = World(effect, noise=0.1).table(opening(metrics={"latency_ms": Metric("lower", margin=1.0)}))
    looks = [analyze(table.first(pairs)) for pairs in (*DAYS[:6], DAYS[6] - 1, *DAYS[6:])]
    assert [each.verdict for each in looks] == ["undecided"] * 7 + [verdict] * 8
    assert not any(each.only_so_far or each.still_testing for each in looks[7:])
    assert direct_lines(looks[7])[0].startswith("In the first hours and within a cluster")


def test_time_that_is_set_aside_is_no_time_on_treatment():
    table = World(noise=0.1).table(opening())
    kept = (np.arange(1008) < 100) | (np.arange(1008) >= 172)
    table = replace(
        table, kept=kept, series={name: each.only_in(kept) for name, each in table.series.items()}
    )
    assert analyze(table.first(DAYS[6])).still_testing.until_day > 7


def test_a_variant_ships_only_once_its_own_longest_hold_has_ended():
    for variant in range(1, 6):
        table = World(effect=-3, noise=0.1).table(opening(variant=variant))
        day = analyze(table.first(OPENING)).still_testing.until_day
        before, then = (analyze(table.first(36 * day + more)) for more in (-1, 0))
        assert before.verdict == "undecided" and then.headline.startswith("Ship it.")
        assert hours_on(table.schedule.arms, 3)[0, : 72 * day].max() > 104


def test_a_halt_does_not_lower_the_bar():
    stored = hourly()
    record = msgspec.structs.replace(ExperimentRecord.begin(stored), horizon=160, halted_us=156 * HOUR_US)
    found = answer(seals(stored, range(156)), record)
    assert found.verdict == "undecided" and found.direct.high < 0 and not found.still_testing


@pytest.mark.parametrize("world", MISLEADING)
def test_a_direct_gain_that_a_launch_turns_into_a_loss_never_ships(world):
    table = adding(World().table(opening(40)), MISLEADING[world])
    verdicts = [analyze(table.first(pairs)).verdict for pairs in DAYS]
    assert "better" not in verdicts and verdicts[-1] == "worse"


def test_a_large_loss_through_something_shared_is_found_before_the_longest_hold():
    table = adding(World().table(opening()), lambda arms, share: 10 * (share > 0.9))
    assert analyze(table.first(table.schedule.rounds[0].start // 2)).verdict == "worse"


def test_a_large_direct_loss_stays_proved_when_the_fleets_own_pairs_take_over():
    table = World(effect=4, noise=0.5).table(opening(40))
    assert {analyze(table.first(pairs)).verdict for pairs in range(OPENING, OPENING + 10)} == {"worse"}


def test_a_gain_through_something_shared_ships_with_no_direct_effect():
    table = adding(World(effect=0).table(opening(40)), lambda arms, share: -0.4 * (share > 0.9))
    found = analyze(table)
    assert found.direct.low < 0 < found.direct.high
    assert found.verdict == "better" and found.metrics[0].lasting.high < 0


def test_a_verdict_can_come_before_the_interval_and_is_then_seldom_withdrawn():
    early = withdrawn = 0
    for seed in range(12):
        table = World(effect=-0.3, noise=0.4).table(opening(seed=seed))
        looks = [analyze(table.first(pairs)) for pairs in DAYS[6:]]
        better = [each.verdict == "better" for each in looks]
        early += any(each.verdict == "better" and each.high > 0 for each in looks[:5])
        withdrawn += better != sorted(better)
    assert early >= 6 and withdrawn <= 1


def test_a_huge_gain_seldom_ships_before_a_stall_that_comes_once_in_two_days_on_treatment():
    for seed in range(4):
        table = World(effect=-3).table(opening(seed=seed))
        first = next(each for each in map(table.first, DAYS) if analyze(each).verdict == "better")
        assert np.exp(-first.schedule.arms.mean(axis=0).sum() / 144) < 0.08


@pytest.mark.parametrize(
    ("block", "slices"), [(9, slice(6, 12)), (200, slice(6, 12)), (200, slice(6))], ids=str
)
def test_one_huge_stall_stops_a_gain_in_the_opening_in_a_hold_and_in_a_washout(block, slices):
    """It costs a third of the gain."""
    table, stalled = World(effect=-3, noise=0.1).table(opening()), np.zeros((1008, 12))
    stalled[block, slices] = 2 * table.schedule.arms[0, : 2 * DAYS[6]].sum()
    stalled = adding(table, lambda arms, share: arms * stalled.ravel() / share.clip(0.1))
    assert [analyze(each.first(DAYS[6])).verdict for each in (table, stalled)] == ["better", "undecided"]


@pytest.mark.parametrize("hours", [0.3, 1, 10, 20])
def test_two_huge_stalls_count_in_full_however_soon_after_a_flip_they_come(hours):
    table = World().table(opening())
    at = np.flatnonzero(np.isclose(hours_on(table.schedule.arms, 3)[0], hours, atol=0.1))[-2:]
    found = analyze(adding(table, lambda arms, share: 400 * np.isin(BLOCKS, at)))
    assert found.verdict != "better" and found.low < 800 / table.schedule.arms[0].sum() - 1 < found.high


@pytest.mark.parametrize(("from_hour", "hours"), [(20, 200), (45, 40), (60, 50), (70, 20), (95, 12)])
def test_an_incident_in_the_longest_hold_convicts_no_gain(from_hour, hours):
    for seed in range(3):
        run = Setting(partial(changes.plain, -0.1), 4, (60, 30)).draw(np.random.default_rng(seed))
        since = np.arange(run.arms.shape[1]) - np.flatnonzero(stays(run.arms[0]) == from_hour)[0]
        incident = (since >= 0) & (since < hours)
        run = replace(run, sums={"latency_ms": run.sums["latency_ms"] * (1 + incident)[:, None]})
        assert "worse" not in {look.verdict for look in estimator.after_every_pair(run, 12)}


def test_a_burst_of_spikes_in_one_hold_is_one_incident():
    burst = 50 * np.isin(BLOCKS, range(100, 340, 8))
    assert analyze(adding(World(effect=0).table(opening()), lambda arms, share: burst)).verdict == "undecided"


def test_the_interval_allows_for_a_leak_to_go_on_growing():
    table = World(effect=-1).table(opening())
    found = analyze(adding(table, lambda arms, share: hours_on(arms, 36) / 24))
    assert found.verdict == "undecided" and found.high > 7 - 1


def test_a_slow_gain_ships():
    table = adding(World(effect=0).table(opening(40)), lambda arms, share: -lagged(arms, 2))
    assert analyze(table).headline.startswith("Ship it.")
