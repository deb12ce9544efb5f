import numpy as np
import pytest

from switchback.analysis.infer_design import infer_design
from switchback.analysis.table import NO_ARM, Schedule
from switchback.errors import InputError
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
        (np.tile([0, 1], (4, 20)), "alternate"),
        (np.tile([[0, 1], [1, 0]], (2, 6)), "alternate"),
        (np.tile([0, 1, 1, 0], (4, 20)), "not tossed"),
        (np.tile([[0], [1]], (2, 40)), "ever changes arm"),
        (np.arange(40) > np.array([[10], [20], [30]]), "switches back"),
        (np.tile([0, 0, 0, 1, 1, 1], (2, 10)), "not tossed"),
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
