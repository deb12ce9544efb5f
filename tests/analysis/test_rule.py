"""Shipping needs evidence for every metric, and a large loss needs little."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs
from scipy.special import ndtr

from switchback.analysis.checks.stays import stays
from switchback.analysis.estimates.quantiles import merge_blocks
from switchback.analysis.estimates.spectrum import SeriesFit
from switchback.analysis.inputs.table import Series
from switchback.analysis.verdicts.decision import analyze
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord
from switchback.wording import verdicts
from tests.analysis.test_long_run_effect import adding, lagged, plan
from tests.analysis.test_results import answer
from tests.analysis.worlds import HOUR_US, World, experiment, seals, summary

pytestmark = [pytest.mark.filterwarnings("error"), pytest.mark.usefixtures("no_wait")]
GAIN = World(noise=0.1).table(plan(4))
COUNTS = GAIN.series["latency_ms"].counts
DAYS = range(36, 505, 36)


def hours_on(arms, a_hour):
    clock = np.arange(arms.shape[1])
    return (clock - np.maximum.accumulate(np.where(arms == 1, -1, clock), axis=1)) / a_hour


def with_errors(factors, noise=0.02, seed=1, **metric):
    rates = 0.01 * factors * np.random.default_rng(seed).lognormal(0, noise, COUNTS.shape[:2])
    errors = Series(COUNTS, COUNTS * rates[..., None], Metric("lower", **metric))
    return replace(GAIN, series=GAIN.series | {"error": errors})


@pytest.mark.parametrize(
    ("cost", "at_first"),
    [
        (lambda hours: 3 * (hours > 40), "Treatment is better so far"),
        (lambda hours: 0.6 * hours / 24, "The verdict is undecided"),
    ],
)
def test_a_leak_that_takes_days_is_not_shipped_at_the_end(cost, at_first):
    table = adding(GAIN, lambda arms, share: cost(hours_on(arms, 36)))
    assert analyze(table.first(90)).headline.startswith(f"Keep it running. {at_first}")
    found = analyze(table)
    assert (found.verdict, found.covers_us) == ("worse", 78 * HOUR_US)


def test_harm_that_comes_through_more_traffic_is_not_explained_away():
    """Latency follows the load, which treatment slowly raises by a tenth."""
    arms = GAIN.schedule.arms.repeat(12, axis=1) * 1.0
    load = 1 + 0.1 * lagged(arms, 3) + 0.3 * lagged(np.random.default_rng(0).normal(size=arms.shape[1]), 2)
    series = adding(GAIN, lambda *_: 20 * (load - 1)).series["latency_ms"]
    load = load.reshape(COUNTS.shape)
    series = replace(series, counts=series.counts * load, sums=series.sums * load)
    assert analyze(replace(GAIN, series={"latency_ms": series})).metrics[0].launch.high > 0.5


def test_nodes_that_die_only_after_hours_on_treatment_stop_an_early_verdict():
    hours = hours_on(GAIN.schedule.arms, 3)
    deaths = (hours > 8) * (np.random.default_rng(0).random(hours.shape) < 0.1) * 1.0
    found = analyze(replace(GAIN, deaths=(deaths,) * 3).first(180))
    assert found.verdict == "undecided" and "nodes die more often under one arm" in found.headline


def test_a_gain_that_grows_later_is_not_counted_on():
    found = analyze(adding(GAIN, lambda arms, share: -3 * (hours_on(arms, 36) > 40)))
    assert (found.verdict, found.covers_us) == ("better", 12 * HOUR_US)


def test_a_guardrail_that_is_harmed_after_hours_is_never_shipped():
    table = with_errors(1 + 0.3 * (hours_on(GAIN.schedule.arms, 3) > 7))
    verdicts = [analyze(table.first(pairs)).verdict for pairs in range(6, 200, 6)]
    assert set(verdicts) == {"undecided", "harmful"} and verdicts[-1] == "harmful"


def test_a_guardrail_must_rule_out_harm_beyond_its_stated_margin():
    found = analyze(with_errors(1, noise=1, margin_percent=0.2))
    assert (found.verdict, found.metrics[1].guard) == ("undecided", "unproven")
    assert "the guardrail error may be harmed, as a launch could raise error by" in found.headline
    found = analyze(with_errors(1, noise=1, margin_percent=25))
    assert (found.verdict, found.metrics[1].guard) == ("better", "safe")


@pytest.mark.parametrize(("margin", "verdict"), [(None, "better"), (10, "no_difference")])
def test_nothing_allows_a_launch_until_the_longest_hold_has_ended(margin, verdict):
    metrics = {"latency_ms": Metric("lower", margin=margin)}
    table = World(noise=0.1).table(structs.replace(plan(4), layout=2, metrics=metrics))
    ended = (stays(table)[0].argmax() + 1) // 2
    before, after = (analyze(table.first(pairs)) for pairs in (ended - 1, ended))
    assert (before.verdict, after.verdict, before.only_so_far, after.only_so_far) == (
        verdict,
        verdict,
        True,
        False,
    )
    assert before.headline.startswith("Keep it running.") and "so far" not in after.headline
    assert [verdicts.standing(r, r.metrics[0]).tone for r in (before, after)] == ["undecided", verdict]
    assert verdicts.listed(verdict, before.headline).tone != "better"
    assert verdicts.listed(verdict, after.headline).tone == verdict


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its noise leans to late harm by chance.")
def test_a_noisy_guardrail_that_is_unharmed_lets_a_gain_ship():
    found = analyze(with_errors(1, noise=0.5))
    assert (found.verdict, found.metrics[1].guard) == ("better", "bounded")


def test_with_no_margin_the_first_line_names_the_harm_that_is_left_open():
    """About one such guardrail in ten leans to late harm by chance, and leaves its run undecided."""
    runs = [analyze(with_errors(1, noise=0.5, seed=seed)) for seed in range(1, 21)]
    decided = [found for found in runs if found.verdict != "undecided"]
    assert len(decided) >= 18
    for found in decided:
        assert (found.verdict, found.metrics[1].guard) == ("better", "bounded")
        assert "A launch could still raise error by" in found.headline and "within" not in found.headline
    assert analyze(with_errors(1, noise=2.5)).verdict == "undecided"


def test_a_tail_that_grows_only_in_the_holds_is_seen_by_its_own_quantile():
    """The mean gains throughout, since the fast requests make up for the slow ones."""
    design = experiment(1, 60, coin="staged", settles_within_us=None)
    design = structs.replace(design, metrics={"latency_ms": Metric("lower", (0.99,))})
    sealed, stay, random = [], 0, np.random.default_rng(0)
    for seal in seals(design, requests=500):
        stay = (stay + 1) * seal.plan.arm
        values = random.lognormal(0, 0.1, (13, 500)) * (9 if stay else 10)
        values[:, :10] = random.lognormal(0, 0.05, (13, 10)) * (70 if stay > 6 else 50)
        values[:, 10:] -= 10 * 20 / 490 * (stay > 6)
        sealed.append(structs.replace(seal, metrics={"latency_ms": summary(values)}))
    found = answer(sealed, ExperimentRecord.begin(design))
    assert [row.verdict for row in found.metrics] == ["better", "harmful"]


def in_buckets(slow_ms, spread, edges=(0, 25, 50, 100, 250, 500, 1000)):
    """One request in fifty is slow. Under control those take 160 ms."""
    edges, schedule = np.array(edges, float), GAIN.schedule
    medians = np.where(schedule.arms == 1, slow_ms, 160.0)[..., None]
    below = 0.98 * (edges[1:-1] > 20) + 0.02 * ndtr(np.log(edges[1:-1] / medians) / spread)
    counts = np.random.default_rng(0).multinomial(100_000, np.diff(below, prepend=0, append=1).clip(0)) * 1.0
    low, middle, high = (
        merge_blocks(each.view(np.int64) >> 47, counts, schedule)
        for each in (edges[:-1], (edges[:-1] + edges[1:]) / 2, edges[1:])
    )
    metric = Metric("lower", (0.99,), series="latency")
    series = replace(GAIN.series["latency_ms"], metric=metric, histograms=middle, edges=(low, high))
    return replace(GAIN, series={"latency_ms": series})


def test_a_quantile_that_moves_inside_one_bucket_is_too_coarse_to_ship():
    found = analyze(in_buckets(230, 0.01))
    assert (found.verdict, found.metrics[1].guard) == ("undecided", "coarse")
    assert "latency_ms.p99 is too coarse to tell. Give latency_ms finer buckets" in found.headline


def test_a_tail_that_crosses_a_buckets_edge_is_harmful():
    found = analyze(in_buckets(192, 0.25))
    assert found.verdict == "harmful" and "share of latency_ms above about 250 from 0.07%" in found.headline


def test_fine_buckets_let_a_sound_change_ship():
    assert analyze(in_buckets(160, 0.25, (0, 25, *np.geomspace(100, 400, 30), 1000))).verdict == "better"


def test_a_quantile_of_a_summary_has_no_number():
    series = replace(in_buckets(230, 0.01).series["latency_ms"], histograms=None, edges=None)
    found = analyze(replace(GAIN, series={"latency_ms": series}))
    assert (found.verdict, found.metrics[1].effect, found.metrics[1].guard) == ("withheld", None, "blind")
    assert "the guardrail latency_ms.p99 has no histograms" in found.headline


@pytest.mark.parametrize("seed", range(4))
def test_a_large_regression_is_worse_at_once_and_stays_so(seed):
    table = World(effect=10, noise=0.5).table(plan(4, seed=seed))
    table = adding(table, lambda arms, share: -3 * lagged(arms, 1))
    verdicts = [analyze(table.first(pairs)).verdict for pairs in (*range(6, 20), *DAYS[:4], 504)]
    assert set(verdicts[verdicts.index("worse") :]) == {"worse"} and verdicts.index("worse") < 6


def test_nothing_is_said_to_fall_by_more_than_all_of_it():
    rates = np.where(GAIN.schedule.arms == 1, 0.02, 1)
    rows = [analyze(with_errors(rates, noise=0.5).first(pairs)).metrics[1] for pairs in range(7, 16)]
    assert rows[0].low == -rows[0].control and all(row.relative.effect > -1 for row in rows)
    assert min(row.relative.low for row in rows if row.relative.low is not None) == -1


def test_a_share_of_control_has_no_ends_while_control_itself_could_be_zero():
    row = analyze(with_errors(np.where(GAIN.schedule.arms == 1, 3, 1), noise=0.5).first(7)).metrics[1]
    assert row.control_error.reach > row.control and row.high is not None
    assert row.relative.effect > 1 and (row.relative.low, row.relative.high) == (None, None)


@pytest.mark.parametrize("steps", [0.0, 0.1, 1.0])
def test_the_fleets_error_holds_from_white_noise_to_a_random_walk(steps):
    random, inside = np.random.default_rng(0), []
    for _ in range(300):
        term = np.outer(random.choice([-1.0, 1.0], 5), [1, -1]).repeat(30)
        noise = random.normal(0, 1, 300) + random.normal(0, steps, 300).cumsum()
        found = SeriesFit(2 * term + noise, [term], [], [0]).sum_of_slopes([0], [0])
        inside.append(abs(found.value - 2) < found.half_width(0.1))
    assert 0.83 < np.mean(inside) < 0.99
