"""What `[groups]` gains, and what tests the user's word."""

from dataclasses import replace

import numpy as np
import pytest

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.results import results
from switchback.analysis.verdicts.decision import analyze
from switchback.schedule.experiment import Metric
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.worlds import World, experiment, seals

GROUPS = {"eu": ("cache-00",), "us": ("cache-01", "cache-02", "cache-03")}
RUNS = [{"pairs": 168, "settles_within_us": None}, {"pairs": 40}]


def grouped(groups=GROUPS, **changes):
    return experiment(coin="staged", groups=groups, **changes).newly_laid_out()


def with_added(table, by_block, name="latency_ms"):
    """To every cluster alike."""
    series = table.series[name]
    added = replace(series, sums=series.sums + series.counts * by_block[:, None])
    return replace(table, series=table.series | {name: added})


def treated_share(table):
    traffic = table.series[table.primary].counts.sum(axis=(1, 2))
    return traffic @ table.schedule.arms / traffic.sum()


@pytest.mark.parametrize("run", RUNS, ids=str)
def test_a_true_word_ships_and_the_first_line_says_what_rests_on_it(run):
    found = analyze(World().table(grouped(**run)))
    assert found.verdict == "better" and found.effect == pytest.approx(-1, abs=0.15)
    assert "your word in `[groups]`" in found.headline


@pytest.mark.parametrize("run", RUNS, ids=str)
def test_noise_that_the_groups_have_in_common_cancels(run):
    def width(groups):
        table = World(noise=0.05).table(grouped(groups, **run))
        steps = np.random.default_rng(0).normal(0, 0.3, 2 * table.pairs)
        found = analyze(with_added(table, steps.cumsum()))
        return found.high - found.low

    assert width(GROUPS) < width({}) / 2


@pytest.mark.parametrize("run", RUNS, ids=str)
def test_a_loss_through_what_they_share_after_all_is_withheld(run):
    table = World().table(grouped(**run))
    found = analyze(with_added(table, 2 * treated_share(table)))
    assert found.verdict == "withheld" and "groups seem to share something" in " ".join(found.reasons)


def test_so_is_such_a_loss_on_a_guardrail():
    table = World().table(grouped(pairs=40))
    other = World(effect=0).table(grouped(pairs=40, seed=2)).series["latency_ms"]
    table = replace(table, series=table.series | {"db_ms": replace(other, metric=Metric("lower"))})
    assert analyze(table).verdict == "better"
    assert analyze(with_added(table, 2 * treated_share(table), "db_ms")).verdict == "withheld"


def test_nothing_ships_before_the_word_has_been_tested():
    found = analyze(World(effect=-5).table(grouped(pairs=11)))
    assert found.verdict == "undecided" and "Too few pairs have flipped" in " ".join(found.reasons)


def test_seals_give_the_same_reading():
    plan = grouped(pairs=20)
    found = results(Panel.of(seals(plan)), ExperimentRecord.begin(plan))
    assert found.verdict == "better" and "your word in `[groups]`" in found.headline
