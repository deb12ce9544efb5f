from dataclasses import replace

import numpy as np
import pytest
from scipy import stats

from switchback.analysis.estimates.intervals import Estimate
from switchback.analysis.inputs.table import Series, Table
from switchback.analysis.verdicts.decision import analyze
from switchback.schedule.experiment import Metric
from tests.analysis.worlds import World, experiment, keeping

pytestmark = pytest.mark.filterwarnings("error")


def with_values(table: Table, values: np.ndarray, metric: Metric | None = None) -> Table:
    """From one value for each cluster and block."""
    series = table.series[table.primary]
    changed = Series(series.counts, series.counts * values[:, :, None], metric or series.metric)
    return replace(table, series={table.primary: changed})


def test_a_short_experiment_gets_the_documented_formula() -> None:
    table = World().table(experiment(5, 12))
    series = table.series["latency_ms"]
    counts, sums = series.counts[:, :, 6:].sum(axis=2), series.sums[:, :, 6:].sum(axis=2)
    means = sums / counts
    halfway = (means[:, 0::2] + means[:, 1::2]) / 2
    beside = np.pad(halfway, ((0, 0), (1, 1)), "reflect")
    level = ((beside[:, :-2] + beside[:, 2:]) / 2).repeat(2, axis=1)
    signed = 2 * counts * (means - level) * (2 * table.schedule.arms - 1)
    weights = counts[:, 0::2] + counts[:, 1::2]
    totals, sizes = (signed[:, 0::2] + signed[:, 1::2]).sum(axis=0), weights.sum(axis=0)
    effect = totals.sum() / sizes.sum()
    half = stats.t.ppf(0.98, 11) * np.sqrt(12 / 11 * ((totals - effect * sizes) ** 2).sum()) / sizes.sum()

    found = analyze(table)
    assert (found.effect, found.low, found.high) == pytest.approx((effect, effect - half, effect + half))
    assert found.metrics[0].relative.effect == pytest.approx(effect / found.metrics[0].control)


@pytest.mark.parametrize(
    ("clusters", "pairs", "coin"),
    [(1, 6, "matched"), (4, 32, "matched"), (5, 32, "fleet"), (4, 8, "independent"), (4, 20, "independent")],
)
def test_intervals_cover(clusters: int, pairs: int, coin: str) -> None:
    runs = [analyze(World().table(experiment(clusters, pairs, seed, coin=coin))) for seed in range(300)]
    given = [run.low < -1 < run.high for run in runs if run.effect is not None]
    assert len(given) > 290 and 0.92 < np.mean(given) < 0.99
    assert np.mean([run.verdict == "withheld" for run in runs]) < 0.1


def test_the_effect_is_the_fleets_and_not_the_average_clusters() -> None:
    table = World().table(experiment(4, 40, weights={"big": 7, "a": 1, "b": 1, "c": 1}))
    effects = np.array([[-1.0], [1.0], [1.0], [1.0]])
    big_loses_half = np.ones((4, 80))
    big_loses_half[0, :30] = 0
    found = analyze(keeping(with_values(table, 20 + effects * table.schedule.arms), big_loses_half))
    assert found.effect == pytest.approx(-0.4, abs=0.005)
    assert [each.effect for each in found.metrics[0].clusters] == pytest.approx(effects[:, 0])


def test_predicting_slow_noise_narrows_the_interval() -> None:
    table = World(memory=0.95).table(experiment(1, 200, hold_us=0))
    found = analyze(table)
    plain_slices = found.metrics[0].slices[6:]
    assert found.high - found.low < 0.85 * np.mean([each.high - each.low for each in plain_slices])


def test_nothing_is_published_below_six_pairs() -> None:
    table = World().table(experiment(40, 20))
    for pairs in range(6):
        found = analyze(table.first(pairs))
        assert (found.effect, found.low, found.high, found.verdict) == (None, None, None, "undecided")
        assert found.needed_pairs == 6 - pairs
    assert analyze(table.first(6)).effect is not None


def test_interim_looks_spend_under_their_one_percent() -> None:
    values, pairs = np.random.default_rng(0).normal(size=(10_000, 200)), np.arange(1, 201)
    means = values.cumsum(axis=1) / pairs
    errors = np.sqrt(((values**2).cumsum(axis=1) / pairs - means**2)[:, 5:] / (pairs[5:] - 1))
    bounds = np.array([Estimate(0, 1, df).sequence_half_width(0.01) for df in range(5, 200)])
    assert 0.001 < (np.abs(means[:, 5:]) > bounds * errors).any(axis=1).mean() < 0.01


def test_a_trend_is_no_early_verdict_when_the_first_tosses_fall_alike() -> None:
    tables = (World().table(experiment(1, 20, seed)) for seed in range(1000))
    table = next(each for each in tables if each.schedule.arms[0, :12:2].all())
    found = analyze(with_values(table, 20 + np.arange(40.0)[None]).first(6))
    assert (found.verdict, found.low) == ("undecided", None)
    assert "same order" in found.reasons[0]


@pytest.mark.parametrize(
    ("effect", "metric", "verdict"),
    [
        (-1, Metric("lower"), "better"),
        (-1, Metric("higher"), "worse"),
        (0, Metric("lower"), "undecided"),
        (0, Metric("lower", margin=0.5), "no_difference"),
        (0, Metric("lower", margin=0.01), "undecided"),
        (-1, Metric("lower", margin=2), "no_difference"),
    ],
)
def test_verdicts(effect: float, metric: Metric, verdict: str) -> None:
    found = analyze(World(effect).table(experiment(metrics={"latency_ms": metric})))
    assert found.verdict == verdict
    if verdict == "undecided":
        assert found.needed_us == found.needed_pairs * 2 * 3600 * 10**6 > 0
        assert found.reasons and found.next_steps


@pytest.mark.parametrize("level", [0.0, 0.1, -1e90])
def test_values_that_never_vary_show_no_effect(level: float) -> None:
    found = analyze(with_values(World().table(experiment(40, 40)), np.full((40, 80), level)))
    assert found.verdict == "undecided" and found.low < 0 < found.high


def test_guardrails_share_their_error() -> None:
    table = World().table(experiment())
    harmed = replace(table.series["latency_ms"], metric=Metric("higher"))
    one, five = (
        analyze(replace(table, series=table.series | dict.fromkeys("abcde"[:n], harmed))) for n in (1, 5)
    )
    assert five.low == one.low
    assert five.metrics[1].low < one.metrics[1].low


def test_a_big_cluster_that_has_just_left_a_hold_does_not_make_a_look_overconfident() -> None:
    plans = (experiment(4, 168, seed, weights={"a": 9, "b": 8, "c": 1, "d": 1}) for seed in range(400))
    looks = [analyze(World(0).table(plan).first(12)) for plan in plans]
    assert sum(look.verdict == "withheld" or (look.low or 0) * (look.high or 0) > 0 for look in looks) <= 1
