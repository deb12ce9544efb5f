"""A verdict is about a full launch, and needs evidence about it."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.signal import lfilter

from switchback.analysis.estimates.intervals import Estimate
from switchback.analysis.estimates.long_run_effect import LongRunEffect
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.estimates.regression import Regression
from switchback.analysis.inputs.table import NO_ARM
from switchback.analysis.verdicts.decision import analyze
from tests.analysis.worlds import HOUR_US, World, experiment

pytestmark = [pytest.mark.filterwarnings("error"), pytest.mark.usefixtures("no_wait")]


def plan(clusters=40, days=14, **changes):
    defaults = {
        "block_us": HOUR_US // 3,
        "washout_us": HOUR_US // 6,
        "coin": "staged",
        "settles_within_us": None,
    }
    return experiment(clusters, round(36 * days), **defaults | changes)


def adding(table, extra):
    """`extra` takes the arms by cluster and slice of the run, and the treated share of the traffic."""
    series = table.series[table.primary]
    arms = table.schedule.arms.repeat(12, axis=1) * 1.0
    traffic = series.counts.sum(axis=(1, 2))
    more = np.broadcast_to(extra(arms, traffic @ arms / traffic.sum()), arms.shape).reshape(
        series.counts.shape
    )
    return replace(table, series={table.primary: replace(series, sums=series.sums + more * series.counts)})


def lagged(array, hours):
    kept = np.exp(-1 / (36 * hours))
    return lfilter([1 - kept], [1, -kept], array)


MISLEADING = {
    "a shared database": lambda arms, share: 3 * share**2,
    "an autoscaler": lambda arms, share: 3 * lagged(arms, 2.5),
    "a shared autoscaler": lambda arms, share: 3 * lagged(share, 2.5),
    "a job in the first minutes of each hour": lambda arms, share: (
        18 * arms * (np.arange(arms.shape[1]) % 36 < 6)
    ),
}


@pytest.mark.parametrize("clusters", [4, 40])
@pytest.mark.parametrize("world", MISLEADING)
def test_the_default_finds_the_harm_behind_a_short_run_gain(world, clusters):
    found = analyze(adding(World().table(plan(clusters)), MISLEADING[world]))
    assert found.verdict == "worse" and found.low - 0.1 < 2 < found.high + 0.1


@pytest.mark.parametrize(
    "world", ["a shared database", "an autoscaler", "a job in the first minutes of each hour"]
)
def test_an_old_schedule_is_not_misled_either(world):
    found = analyze(adding(World().table(plan(coin="matched")), MISLEADING[world]))
    kept = [each for each in found.metrics[0].slices if not each.washout]
    assert max(each.high for each in kept) < 0 and found.verdict in ("undecided", "withheld")


@pytest.mark.parametrize("world", MISLEADING)
def test_the_last_default_still_gets_its_verdict(world):
    assert analyze(adding(World().table(plan(coin="mixed")), MISLEADING[world])).verdict == "worse"


def test_a_shared_backend_that_is_slow_to_respond_is_not_outvoted_by_the_clusters():
    def verdict(seed):
        table = World(noise=0.5).table(plan(seed=seed))
        return analyze(adding(table, lambda arms, share: 1.3 * lagged(share, 0.75))).verdict

    assert "better" not in map(verdict, range(12))


def test_no_early_look_gives_the_verdict_that_the_holds_overturn():
    table = World(effect=-1, slow_effect=3).table(plan())
    assert {analyze(table.first(pairs)).verdict for pairs in range(6, 200, 5)} == {"undecided", "worse"}


def test_an_early_verdict_waits_only_until_a_hold_has_confirmed_it():
    table = World(noise=0.1).table(plan())
    early = analyze(table.first(18))
    assert early.verdict == "undecided" and "short-run effect" in early.headline
    assert early.headline.endswith("is ruled out yet. The long holds will settle it.")
    later = analyze(table.first(90))
    assert later.verdict == "better" and "That covers 12h on treatment." in later.headline


@pytest.mark.parametrize("changes", [{"days": 1}, {"hold_us": 0}, {"clusters": 2, "coin": "matched"}])
def test_a_schedule_that_cannot_see_a_bias_gives_the_short_run_effect_and_no_verdict(changes):
    found = analyze(World().table(plan(**changes)))
    assert found.verdict == "undecided" and found.low < -1 < found.high < 0
    assert (
        "Only the short-run effect is known" in found.reasons[0] and "default `coin`" in found.next_steps[0]
    )


def test_holds_that_never_take_the_whole_fleet_promise_nothing():
    found = analyze(World().table(plan(coin="matched")).first(30))
    assert found.headline.endswith("or the default schedule's long holds, would settle it.")


def test_holds_that_are_too_noisy_confirm_nothing():
    table = World(effect=-0.1, noise=0.05).table(plan(4))
    drifts = np.random.default_rng(0).normal(0, 0.05, (10, 4, 12 * 1008)).cumsum(axis=2)
    runs = [analyze(adding(table, lambda arms, share, drift=drift: drift)) for drift in drifts]
    found, *more = (run for run in runs if run.verdict == "undecided")
    assert len(more) >= 7 and "could be anywhere" in found.reasons[0]
    assert found.metrics[0].short_blocks.high < 0 < found.high
    assert "a full launch could raise latency_ms by" in found.headline and "would settle it" in found.headline


@pytest.mark.parametrize("coin", ["staged", "mixed", "matched", "fleet", "independent"])
def test_a_change_that_is_declared_to_settle_gets_its_verdict_from_a_few_pairs(coin):
    assert (
        analyze(World(effect=-3).table(plan(days=0.25, coin=coin, settles_within_us=0))).verdict == "better"
    )


def test_carry_over_in_the_busiest_cluster_alone_is_weighed_by_its_traffic():
    first = (np.arange(40) == 0)[:, None]
    found = analyze(adding(World().table(plan()), lambda arms, share: 8 * first * lagged(arms, 2)))
    assert found.verdict != "better" and found.effect > 0 and found.low < 8 * 0.234 - 1 < found.high


def after_one_declared_day():
    table = World(noise=0.1).table(plan(days=1, settles_within_us=2 * HOUR_US))
    return analyze(adding(table, lambda arms, share: 3 * lagged(arms, 0.5)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It covers the least known way to settle.")
def test_one_declared_day_bounds_a_loss_within_a_quarter():
    assert after_one_declared_day().high < 2.5


def test_a_declared_time_longer_than_the_washout_is_allowed_for_sooner():
    found = after_one_declared_day()
    assert found.verdict == "worse" and found.low < 2 < found.high < 3.5
    assert found.effect == pytest.approx(2, rel=0.1)


@pytest.mark.parametrize(("coin", "settles_us"), [("staged", 0), ("matched", 0), ("staged", HOUR_US)])
def test_the_data_checks_the_declaration(coin, settles_us):
    table = World().table(plan(coin=coin, settles_within_us=settles_us))
    found = analyze(adding(table, MISLEADING["an autoscaler"]))
    assert found.verdict == "withheld" and any("`settles_within` is wrong" in each for each in found.reasons)


@pytest.mark.parametrize(("move", "way"), [(3, "fading"), (-3, "growing")])
def test_an_effect_that_has_not_settled_says_which_way_it_goes(move, way):
    table = World().table(plan(coin="matched", settles_within_us=0))
    found = analyze(adding(table, lambda arms, _: move * lagged(arms, 2.5)))
    assert f"The gain in {table.primary} seems to go on {way}" in " ".join(found.reasons)


def test_a_declaration_does_not_vouch_for_what_the_clusters_share():
    found = analyze(adding(World().table(plan(days=1, settles_within_us=0)), MISLEADING["a shared database"]))
    assert found.verdict == "worse" and found.low < 2 < found.high


def test_an_effect_that_follows_the_daily_cycle_is_not_carry_over():
    table = adding(
        World().table(plan()), lambda arms, share: -4 * arms * (np.arange(arms.shape[1]) // 36 % 24 < 6)
    )
    found = analyze(table)
    assert (found.verdict, found.basis) == ("better", "short_blocks") and found.low < -2 < found.high


def test_two_estimates_that_are_pooled_by_their_own_errors_do_not_understate_it():
    random = np.random.default_rng(0)
    values, errors = random.normal(0, 1, (20_000, 2)), np.sqrt(random.chisquare(10, (20_000, 2)) / 10)
    pooled = [
        Estimate(value[0], se[0], 10).pooled_with(Estimate(value[1], se[1], 10))
        for value, se in zip(values, errors, strict=True)
    ]
    assert np.mean([each.value**2 for each in pooled]) == pytest.approx(
        np.mean([each.se**2 for each in pooled]), rel=0.05
    )


def test_the_regressions_error_holds_under_noise_that_its_whitening_does_not_fit():
    random, sizes = np.random.default_rng(0), []
    for _ in range(300):
        term = random.choice([-1.0, 1.0], (3, 12)).repeat(20, axis=1)
        noise = random.normal(0, 1, (3, 240)) + random.normal(0, 0.3, (1, 240)).cumsum(axis=1)
        fit = Regression(2 * term + noise, [term], [], np.ones((3, 240), bool), np.ones(3))
        found = fit.slope()
        sizes.append(abs(found.value - 2) / found.half_width(0.1))
    assert 0.85 < np.mean(np.array(sizes) < 1) < 0.96


def test_a_cluster_that_is_left_alone_seldom_seems_to_have_carry_over():
    def objects(seed):
        table = World().table(experiment(2, 30, seed, coin="independent"))
        series, arms = table.series[table.primary], table.schedule.arms.copy()
        arms[1, 14:] = NO_ARM
        counts = np.full(series.counts.shape, 35.0) * (arms != NO_ARM)[..., None]
        values = np.random.default_rng(seed).normal(19 - 0.3 * arms[..., None], 0.33, counts.shape)
        series = replace(series, counts=counts, sums=counts * values)
        table = replace(table, schedule=replace(table.schedule, arms=arms), series={table.primary: series})
        sign = LongRunEffect(Measure(table, table.primary)).sign_of_carry_over
        return abs(sign.value) > sign.half_width(0.005)

    assert sum(map(objects, range(300))) <= 12
