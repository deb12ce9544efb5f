from itertools import product

import numpy as np
import pytest

from switchback.analysis.inputs.infer_design import infer_design
from switchback.analysis.inputs.table import NO_ARM, Schedule, Series, Table
from switchback.analysis.report import Results
from switchback.analysis.verdicts.decision import analyze
from switchback.errors import InputError
from switchback.schedule.experiment import Metric
from tests.analysis.worlds import experiment

RANDOM = np.random.default_rng(0)


def scheduled(clusters: int, pairs: int, seed: int = 1, **changes: object) -> Schedule:
    return Schedule.of(experiment(clusters, pairs, seed, settles_within_us=None, **changes).design)


def losing(arms: np.ndarray, share: float) -> np.ndarray:
    return np.where(np.random.default_rng(0).random(arms.shape) < share, NO_ARM, arms).astype(np.int8)


@pytest.mark.parametrize("lost", [0, 0.1])
@pytest.mark.parametrize("coin", ["mixed", "matched", "fleet", "independent"])
@pytest.mark.parametrize(("clusters", "pairs"), [(1, 20), (3, 16), (4, 168), (1, 300), (40, 168), (9, 77)])
def test_our_own_schedules_are_recognised(clusters: int, pairs: int, coin: str, lost: float) -> None:
    for seed in range(5):
        ours = scheduled(clusters, pairs, seed, coin=coin)
        found, _ = infer_design(losing(ours.arms, lost))
        held = tuple(each for each in ours.rounds if not ours.short[:, each.start // 2].all())
        assert (found.paired, found.rounds) == (ours.paired, held)
        assert (found.short == ours.short)[found.arms[:, 0::2] != NO_ARM].all() or not ours.paired


def test_a_lost_block_gets_the_arm_that_it_must_have_had() -> None:
    ours = scheduled(40, 168)
    arms = ours.arms.copy()
    arms[:, 0::2] = losing(arms[:, 0::2], 0.2)
    found, _ = infer_design(arms)
    assert (found.arms == ours.arms).all()
    assert (found.matches[0::2] == found.matches[1::2]).all() and len(np.unique(found.matches)) == 20


def test_an_export_may_begin_and_end_in_the_middle_of_a_pair_and_a_hold() -> None:
    ours = scheduled(40, 168)
    found, blocks = infer_design(ours.arms[:, 7:-5], (0, 1))
    assert blocks == slice(1, 323) and (found.short == ours.short[:, 4:-3])[:, 8:].all()


@pytest.mark.parametrize("lost", [0, 0.05])
@pytest.mark.parametrize(("clusters", "pairs"), [(1, 168), (4, 168), (40, 168), (9, 77), (3, 400), (12, 16)])
def test_the_ramp_and_uneven_rounds_are_recognised(clusters: int, pairs: int, lost: float) -> None:
    for seed in range(5):
        ours = scheduled(clusters, pairs, seed, coin="staged")
        found, _ = infer_design(losing(ours.arms, lost))
        assert found.paired and len(found.rounds) == len(ours.rounds)
        assert (found.arms == ours.arms).mean() >= 1 - lost / 2 and (lost or found.rounds == ours.rounds)


@pytest.mark.parametrize("coin", ["staged", "mixed"])
@pytest.mark.parametrize("clusters", [1, 4, 40])
def test_a_file_of_the_default_schedule_may_end_at_any_time(clusters: int, coin: str) -> None:
    ours = scheduled(clusters, 504, coin=coin, block_us=20 * 60 * 10**6)
    for pairs in range(12, 504, 7):
        found, _ = infer_design(ours.arms[:, : 2 * pairs])
        assert found.paired and (found.arms == ours.arms[:, : 2 * pairs]).all()


def test_a_cluster_that_is_lost_for_days_does_not_hide_that_the_fleet_ran_together() -> None:
    ours = scheduled(40, 168, coin="mixed")
    arms = ours.arms.copy()
    arms[3, 20:200] = NO_ARM
    assert (infer_design(arms)[0].compared == ours.compared).all()


@pytest.mark.parametrize(
    ("arms", "cause"),
    [
        (np.tile([0, 1], (4, 41)), "alternate"),
        (np.tile([0, 1, 1, 0], (4, 21)), "not to be tossed"),
        (np.tile([[0], [1]], (2, 40)), "ever changes arm"),
        (np.arange(40) > np.array([[10], [20], [30]]), "switches back"),
        (np.tile([0, 0, 0, 1, 1, 1], (2, 10)), "not to be tossed"),
        (np.tile([0] * 4 + [1] * 4, (2, 10)), "held for several blocks"),
        (RANDOM.random((8, 100)) < 0.2, "ran treatment"),
        (RANDOM.integers(2, size=(8, 50)).repeat(2, axis=1), "repeat the one before"),
        (np.tile(RANDOM.integers(2, size=(8, 24)), (1, 7)), "repeat"),
        (np.eye(2)[(RANDOM.random((8, 60)) < 0.15) * 1].reshape(8, -1), "treatment first"),
    ],
)
def test_a_schedule_that_was_not_tossed_is_refused(arms: np.ndarray, cause: str) -> None:
    with pytest.raises(InputError, match=cause):
        infer_design(arms.astype(np.int8))


def with_a_gain(arms: np.ndarray) -> Results:
    schedule, _ = infer_design(arms.astype(np.int8))
    counts = np.full((*arms.shape, 1), 1000.0)
    values = np.random.default_rng(0).normal(20, 0.01, counts.shape) - arms[..., None]
    series = {"latency_ms": Series(counts, counts * values, Metric("lower"))}
    return analyze(Table(tuple("abcd"[: len(arms)]), schedule, 0, "latency_ms", series, settles_within_us=0))


@pytest.mark.parametrize(
    ("arms", "cause"),
    [
        (np.tile([0, 1], (4, 20)), "alternate"),
        (np.tile([[0, 1], [1, 0]], (2, 6)), "alternate"),
        (np.tile([0, 1, 1, 0], (4, 20)), "repeat the one before"),
        (np.eye(2)[np.random.default_rng(0).permutation(58) // 49].reshape(1, -1), "84% of the pairs"),
    ],
)
def test_a_pattern_that_luck_could_explain_gets_numbers_and_a_reason(arms: np.ndarray, cause: str) -> None:
    found = with_a_gain(arms)
    assert found.verdict == "withheld" and "follow a pattern" in found.headline and cause in found.reasons[0]
    assert found.effect == pytest.approx(-1, abs=0.05)


def test_no_way_for_a_fair_coin_to_fall_in_eight_pairs_is_refused() -> None:
    every_way = [np.eye(2)[list(orders)].reshape(1, -1) for orders in product((0, 1), repeat=8)]
    assert sum(bool(infer_design(arms.astype(np.int8))[0].pattern) for arms in every_way) == 2
    assert with_a_gain(every_way[0b01101001]).verdict == "better"


@pytest.mark.parametrize(
    "letters",
    [
        "CCCCTCCCCCCCTTTTTTTTTTTT",
        "CCTCCCTTTTTT",
        "TTTTTTTTTCTTCCCCCCCTCC",
        "CCCCCTT" * 2,
        "CCCCCTT" * 4,
        "CCT" * 6,
        "CTTC" * 6,
    ],
)
def test_a_short_rollout_or_calendar_gets_no_verdict(letters: str) -> None:
    found = with_a_gain(np.tile([each == "T" for each in letters], (4, 1)))
    assert found.verdict == "withheld" or found.effect is None


@pytest.mark.parametrize(("blocks", "most"), [(24, 0.06), (60, 0.01)])
def test_a_fair_coin_for_every_block_is_seldom_doubted(blocks: int, most: float) -> None:
    tosses = np.random.default_rng(1).integers(2, size=(500, 1, blocks), dtype=np.int8)
    assert np.mean([bool(infer_design(arms)[0].pattern) for arms in tosses]) <= most


@pytest.mark.parametrize(("orders", "pairs"), [((0,), 14), ((0,), 24), ((0, 1), 24)])
def test_one_slip_does_not_pass_a_fixed_order_off_as_tossed(orders, pairs):
    first = np.resize(orders, pairs) ^ (np.arange(pairs) == 5)
    arms = np.stack([first, 1 - first], axis=1).reshape(1, -1).astype(np.int8)
    assert "seems not to be tossed" in infer_design(arms)[0].pattern


@pytest.mark.parametrize("pairs", [14, 40, 200])
def test_a_fair_coin_for_every_pair_is_seldom_doubted(pairs):
    first = np.random.default_rng(0).integers(2, size=(1000, pairs), dtype=np.int8)
    runs = np.stack([first, 1 - first], axis=2).reshape(1000, 1, -1)
    assert sum(bool(infer_design(arms)[0].pattern) for arms in runs) <= 15


def test_a_weekly_rota_of_orders_is_not_taken_for_tosses():
    first = np.resize([0, 1, 1, 0, 1, 0, 0], 21)
    arms = np.stack([first, 1 - first], axis=1).reshape(1, -1).astype(np.int8)
    assert "repeat the one 7 before" in infer_design(arms)[0].pattern
