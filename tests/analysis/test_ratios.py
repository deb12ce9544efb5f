"""A ratio rests on the same blocks as its effect, and on as many pairs as have a denominator."""

import numpy as np
import pytest

from switchback.analysis.verdicts.decision import analyze
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import KEPT, SLICES
from switchback.schedule.versions import ExperimentRecord
from tests.analysis.test_results import answer
from tests.analysis.worlds import HOUR_US, World, experiment, keeping, recorded

pytestmark = pytest.mark.filterwarnings("error")
SHAPE = SLICES, 100
HIT_RATE = {"primary": "rate", "metrics": {"rate": Metric("higher", ratio=("hits", "lookups"))}}
HELD = {"coin": "staged", "settles_within_us": 6 * HOUR_US}


def looked_up(draw, clusters=3, pairs=20, seed=1, **fields):
    """`draw` gives a seal's lookups for each request, and the chance of a hit."""
    plan = experiment(clusters, pairs, seed, **HIT_RATE | fields)

    def values(random, seal):
        lookups, chance = draw(seal)
        return {"hits": random.binomial(lookups, chance, SHAPE), "lookups": np.broadcast_to(lookups, SHAPE)}

    return answer(recorded(plan, values), ExperimentRecord.begin(plan))


def held_blocks(pairs):
    rounds = experiment(3, pairs, **HELD).design.rounds(0)
    return [block for each in rounds for block in range(each.start, each.start + 2 * each.hold)]


@pytest.mark.parametrize(
    ("blocks", "fields"),
    [
        ((0, 1), {"coin": "staged"}),
        ((25,), {"coin": "staged", "hold_us": 4 * HOUR_US, "pairs": 28}),
        ((held_blocks(37)[3],), HELD | {"pairs": 37}),
        ((13,), {"coin": "fleet"}),
        ((13,), {"coin": "independent"}),
    ],
    ids=["ramp", "declared hold", "hold", "short pair", "independent"],
)
def test_a_burst_of_misses_gives_no_effect_no_verdict(blocks, fields):
    def draw(seal):
        return (400, 0.01) if seal.plan.block in blocks else (5, 0.8)

    found = [looked_up(draw, seed=seed, **fields) for seed in range(6)]
    assert all(each.low < 0 < each.high for each in found)
    assert all(each.metrics[0].short_blocks.low < 0 < each.metrics[0].short_blocks.high for each in found)


def test_a_burst_in_the_ramp_does_not_hide_a_real_gain():
    found = looked_up(
        lambda s: (50, 0.1 + s.plan.arm / 10) if s.plan.block < 2 else (5, 0.7 + s.plan.arm / 10),
        coin="staged",
    )
    assert found.verdict == "better" and found.effect == pytest.approx(0.1, abs=0.01)
    # Control is that of all lookups. The ramp has a third of them, and a few more ran control.
    assert found.metrics[0].control == pytest.approx((100 * 0.1 + 190 * 0.7) / 290, abs=0.04)


@pytest.mark.parametrize("busy_pairs", [1, 5])
def test_denominators_in_a_few_pairs_give_no_numbers(busy_pairs):
    found = looked_up(lambda seal: (5 * (seal.plan.block // 2 < busy_pairs), 0.8))
    assert (found.verdict, found.effect) == ("undecided", None)
    assert f"There are {busy_pairs}." in found.reasons[0]


def test_a_pair_with_nearly_all_the_denominators_is_one_pair():
    def draw(seal):
        return (10_000, 0.5 + 0.1 * (seal.plan.block % 2)) if seal.plan.block in (10, 11) else (1, 0.5)

    found = looked_up(draw, clusters=1)
    assert found.verdict == "undecided" and found.low < 0 < found.high


def test_a_pair_with_nearly_all_of_a_means_requests_is_one_pair():
    busy = np.where(np.arange(48) // 2 == 5, 2000.0, 1.0)[None]
    tables = (keeping(World(effect=0).table(experiment(1, 24, seed)), busy) for seed in range(20))
    intervals = [analyze(table).metrics[0].short_blocks for table in tables]
    assert sum(each.low < 0 < each.high for each in intervals) >= 19


@pytest.mark.parametrize("coin", ["matched", "independent"])
def test_each_cluster_shows_its_own_ratio(coin):
    def draw(seal):
        lookups, gain = (20, 0.1) if seal.cluster == "cache-00" else (2, -0.2)
        return lookups, 0.7 + gain * seal.plan.arm

    for row, truth in zip(looked_up(draw, 2, coin=coin).metrics[0].clusters, (0.1, -0.2), strict=True):
        assert row.low < truth < row.high < row.low + 0.06


def test_each_slice_shows_its_own_ratio():
    kept = (np.arange(SLICES) >= KEPT.start)[:, None]
    found = looked_up(lambda seal: (np.where(kept, 20, 2), 0.7 + np.where(kept, 0.1, -0.2) * seal.plan.arm))
    for row in found.metrics[0].slices:
        assert row.effect == pytest.approx(-0.2 if row.washout else 0.1, abs=0.02)


def test_holds_with_no_denominators_say_nothing_about_a_launch():
    held = held_blocks(37)
    found = looked_up(lambda s: (5 * (s.plan.block not in held), 0.7 + s.plan.arm / 10), pairs=37, **HELD)
    assert found.verdict == "undecided"


def test_holds_with_few_denominators_show_their_own_ratio():
    def draw(seal):
        return (1, 0.7 - seal.plan.arm / 5) if seal.plan.block in held else (30, 0.7 + seal.plan.arm / 20)

    held = held_blocks(37)
    found = looked_up(draw, pairs=37, **HELD)
    assert found.verdict != "better" and found.low < -0.19


def test_holds_confirm_a_gain_that_also_halves_the_denominator():
    found = looked_up(lambda seal: (10 - 5 * seal.plan.arm, 0.7 + seal.plan.arm / 10), pairs=37, **HELD)
    assert found.verdict == "better" and 0.08 < found.low < 0.1 < found.high < 0.12
