"""How long an undecided run is told that it needs."""

from dataclasses import replace

import numpy as np
import pytest

from switchback.analysis.verdicts.decision import analyze
from tests.analysis.worlds import World, experiment


@pytest.mark.parametrize("swing", [0.4, 0.6, 1])
def test_no_early_look_promises_the_verdict_sooner_than_it_comes(swing):
    """The estimate is right at every look, give or take the swing from pair to pair."""
    table = World(noise=0.001).table(experiment(1, 200, hold_us=0))
    series, swings = table.series["latency_ms"], swing * (-1) ** (np.arange(400) // 2)
    sums = series.sums + series.counts * (table.schedule.arms * swings)[..., None]
    table = replace(table, series={"latency_ms": replace(series, sums=sums)})
    looks = [analyze(table.first(pairs)) for pairs in range(6, 40)]
    decided = next(each.pairs for each in looks if each.high < 0)
    promised = [
        each.pairs + each.needed_pairs for each in looks if each.pairs < decided and each.needed_pairs
    ]
    assert len(promised) > 1 and decided - 1 <= min(promised) <= max(promised) < 3 * decided


def test_no_promise_is_for_a_day_on_which_nothing_could_ship():
    table = World(effect=-0.3).table(experiment(4, 168, coin="staged", settles_within_us=None))
    looks = [analyze(table.first(pairs)) for pairs in range(6, 60, 3)]
    promised = [each.pairs + each.needed_pairs for each in looks if each.needed_pairs]
    assert promised and min(promised) >= 11 * 12
