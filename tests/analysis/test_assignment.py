"""A running experiment must get the same arms from every release, so the golden values here never change."""

import numpy as np
import pytest
from blake3 import blake3
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from switchback.analysis.inputs.table import Schedule
from switchback.errors import InputError
from switchback.schedule.assignment import Design, arms, default_hold_blocks

MINUTE_US = 60 * 10**6
FAREPATH = Design(
    "eviction", 8271, {f"cache-{i:02}": 1 / i for i in range(1, 41)}, 20 * MINUTE_US, 1008, "matched"
)
DEFAULT = replace(FAREPATH, coin="mixed", washout_us=5 * MINUTE_US)


def test_golden_first_blocks() -> None:
    assert "".join(map(str, arms(FAREPATH, "cache-01", 0, 32))) == "00000000000000000000000000000000"


@pytest.mark.parametrize(
    ("changes", "digest"),
    [
        ({}, "b551ca755bbc5793"),
        ({"hold_us": 0}, "1870a247a6a45323"),
        ({"coin": "mixed"}, "dd5cadc8123b06a7"),
        ({"coin": "mixed", "settles_within_us": 0}, "78737b8f1e74b6b5"),
        ({"coin": "mixed", "block_us": 60 * MINUTE_US, "blocks": 120}, "003a1362dbe81cc5"),
        ({"coin": "staged"}, "a4603b8f01e9b6d6"),
        ({"coin": "staged", "block_us": 60 * MINUTE_US, "blocks": 168}, "0c1e0d0581ac14a7"),
        ({"coin": "staged", "settles_within_us": 0}, "e855738ccc7e42af"),
        ({"coin": "staged", "settles_within_us": 120 * MINUTE_US}, "bf5100c8e513fc0e"),
        ({"coin": "staged", "ramp_block": 100}, "6434d7a3f6f239ed"),
        ({"coin": "staged", "blocks": 2400}, "2aefe2a8bdb2d7a6"),
        ({"coin": "fleet"}, "ad83931b40df9bb8"),
        ({"coin": "independent"}, "a906369924e6c1ea"),
        (
            {"weights": dict.fromkeys("abcde", 1.0), "block_us": 60 * MINUTE_US, "blocks": 336},
            "869014a488746278",
        ),
    ],
)
def test_golden_schedules(changes: dict[str, object], digest: str) -> None:
    assert blake3(Schedule.of(replace(FAREPATH, **changes)).arms.tobytes()).hexdigest(8) == digest


@pytest.mark.parametrize(
    ("matches", "minutes", "blocks", "hold"),
    [
        (20, 20, 1008, 36),
        (20, 60, 336, 12),
        (2, 20, 1008, 30),
        (1, 20, 1008, 14),
        (1, 60, 336, 0),
        (4, 1, 40, 0),
    ],
)
def test_golden_default_holds(matches: int, minutes: int, blocks: int, hold: int) -> None:
    assert default_hold_blocks(matches, minutes * MINUTE_US, blocks) == hold


@given(
    st.integers(0, 1007),
    st.integers(0, 200),
    st.sampled_from(["staged", "mixed", "matched", "fleet", "independent"]),
)
def test_any_range_agrees_with_the_whole(first: int, count: int, coin: str) -> None:
    design, count = replace(FAREPATH, coin=coin), min(count, 1008 - first)
    assert arms(design, "cache-04", first, count) == arms(design, "cache-04", 0, 1008)[first : first + count]


def test_partners_are_opposite_and_every_cluster_is_balanced() -> None:
    grid = Schedule.of(FAREPATH).arms
    assert (grid[0::2] + grid[1::2] == 1).all()
    assert (grid.sum(axis=1) == 504).all()
    assert len({row.tobytes() for row in grid}) == 40


def test_a_quarter_of_the_fleet_is_held_each_day_and_every_cluster_has_its_turns() -> None:
    held = ~Schedule.of(FAREPATH).short[:, ::36]
    assert held.sum(axis=0).tolist() == [10] * 14
    assert set(held.sum(axis=1)) == {3, 4}


def test_the_default_varies_the_treated_share_both_quickly_and_slowly() -> None:
    schedule = Schedule.of(DEFAULT)
    short, together = schedule.short.all(axis=0), schedule.together
    assert (short | ~schedule.short.any(axis=0)).all() and (schedule.arms.sum(axis=1) == 504).all()
    kinds = [(short & together), (short & ~together), (~short & together), (~short & ~together)]
    assert [int(kind.sum()) for kind in kinds] == [107, 37, 144, 216]
    assert (schedule.matches[:, together.repeat(2)] == 0).all()


def test_a_treatment_first_meets_only_half_of_the_fleet() -> None:
    assert Schedule.of(DEFAULT).arms[:, :2].sum(axis=0).tolist() == [20, 20]


def test_the_default_compares_every_hour_of_the_day_alike() -> None:
    hours = np.flatnonzero(Schedule.of(DEFAULT).short[0].repeat(2)) // 3 % 24
    assert set(np.bincount(hours)) == {12}
    hourly = Schedule.of(replace(DEFAULT, block_us=60 * MINUTE_US, blocks=336))
    assert np.bincount(np.flatnonzero(hourly.compared[0]) % 12).min() >= 3


def test_a_change_that_settles_in_the_washout_needs_few_holds_or_none() -> None:
    quick = replace(DEFAULT, settles_within_us=2 * MINUTE_US)
    assert Schedule.of(quick).short.mean() > 0.75
    assert replace(quick, coin="matched").hold_blocks == 0
    assert replace(quick, settles_within_us=120 * MINUTE_US).hold_blocks == 12


def test_the_fleet_coin_puts_every_cluster_on_one_arm() -> None:
    assert (np.ptp(Schedule.of(replace(FAREPATH, coin="fleet")).arms, axis=0) == 0).all()


def test_the_quietest_of_an_odd_number_stands_alone() -> None:
    assert replace(FAREPATH, weights={"a": 1, "b": 5, "c": 3}).matches == (("b", "c"), ("a",))


def test_a_copied_seed_gives_another_schedule() -> None:
    ours, theirs = (Schedule.of(replace(FAREPATH, name=name)).arms for name in ("eviction", "pool"))
    assert 0.45 < (ours == theirs).mean() < 0.55


@pytest.mark.parametrize(
    "changes",
    [
        {"hold_us": 50 * MINUTE_US},
        {"hold_us": 4000 * MINUTE_US},
        {"hold_us": 720 * MINUTE_US, "coin": "independent"},
    ],
)
def test_an_unusable_hold_is_refused(changes: dict[str, object]) -> None:
    with pytest.raises(InputError, match="`hold`"):
        Schedule.of(replace(FAREPATH, **changes))


@pytest.mark.parametrize("clusters", [2, 4, 40, 400])
@pytest.mark.parametrize("ramp_block", [0, 100])
def test_a_new_treatment_meets_a_tenth_of_the_traffic_and_then_about_half(clusters, ramp_block):
    weights = np.array([1 / rank for rank in range(1, clusters + 1)])
    design = replace(
        FAREPATH, coin="staged", weights=dict(zip(map(str, range(clusters)), weights, strict=True))
    )
    grid = Schedule.of(replace(design, ramp_block=ramp_block)).arms[:, ramp_block:]
    treated = weights @ grid / weights.sum()
    assert (
        min(0.08, weights[-1] / weights.sum()) <= treated[:2].sum() <= max(0.1, weights[-1] / weights.sum())
    )
    assert 0.3 < treated[2] < 0.7 and (np.ptp(grid[:, 4:], axis=0) == 0).all()
