"""The promise check's `vouching`, on made-up records. Block 0 is treatment, guarded from 4.75 s."""

import numpy as np
import pytest

from verification.promise_check.checks import vouching
from verification.promise_check.plan import CLUSTERS, SECOND
from verification.promise_check.record import TALLIES, Record


def record(on_control_s, row_s, tally):
    """Node 3 is a cache with a request every 5 ms, and node 1 has one row."""
    asked = np.arange(0, 6 * SECOND, 5000)
    on_control = (on_control_s[0] * SECOND <= asked) & (asked < on_control_s[1] * SECOND)
    sent = {"id": (3 << 24) + np.arange(len(asked)), "node": np.full(len(asked), 3), "asked": asked}
    sent |= {"e.status": 1 * on_control, "e.applied": 1 * ~on_control}
    row = {"id": 1 << 24, "cluster": 0, "block": 0, "late": False}
    row |= {"time": row_s * SECOND, "tally": TALLIES.index(tally)}
    stored = {"e": {key: np.array([value]) for key, value in row.items()}}
    schedule = {"start_us": 0, "block_us": 5 * SECOND, "arms": dict.fromkeys(CLUSTERS, "TC")}
    schedule["versions"] = [{"first_block": 0, "experiment": {}}]
    nodes = {3: {"cache": True, "vouches": True, "cluster": CLUSTERS[0]}}
    return Record([], nodes, sent, stored, {"e": {"schedule": schedule}}, {}, {}, {})


@pytest.mark.parametrize(
    ("on_control_s", "row_s", "tally"),
    [
        pytest.param((2, 3), 2.5, "included", id="in the kept window"),
        pytest.param((4.6, 6), 4.66, "included", id="just before the guard window"),
        pytest.param((4.6, 6), 4.66, "washout", id="there, and called washout"),
        pytest.param((0.1, 0.25), 0.18, "washout", id="in the washout"),
        pytest.param((4.69, 6), 4.95, "washout", id="in the guard window, since before it"),
        pytest.param((4.873, 6), 4.95, "included", id="included in the guard window"),
    ],
)
def test_a_row_that_met_the_other_arm_is_found(on_control_s, row_s, tally):
    assert list(vouching(record(on_control_s, row_s, tally)))
    assert not list(vouching(record(on_control_s, row_s, "excluded")))


def test_a_row_stays_washout_if_the_cache_left_its_arm_inside_the_guard_window():
    assert not list(vouching(record((4.873, 6), 4.95, "washout")))
