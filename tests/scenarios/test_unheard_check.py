"""What the promise check excuses as unheard: a node that was born in a cut, and rows past the end."""

import numpy as np
import pytest

from verification.promise_check.checks import fates, unheard
from verification.promise_check.plan import SECOND
from verification.promise_check.record import Record


@pytest.mark.parametrize(
    ("flushes_s", "closed_s", "excused"),
    [
        pytest.param([20, 39], 39, True, id="it closed before the cut"),
        pytest.param([20, 39], 54, True, id="the cut held up the answer to its close"),
        pytest.param([39, 54], 54, False, id="it closed after the cut"),
        pytest.param([20, 45], 54, False, id="its last flush gave up in the cut"),
        pytest.param([20, 39], None, False, id="it never closed"),
    ],
)
def test_a_neighbour_that_is_not_named_missing_must_have_ended(flushes_s, closed_s, excused):
    """The cut lasts from 40 s to 53 s."""
    nodes = {n: {"stream": f"s{n}", "cluster": "c0", "at": at * SECOND} for n, at in enumerate([0, 0, 41])}
    events = [{"kind": "fault", "what": "cut", "cluster": "c0", "since": 40 * SECOND, "at": 53 * SECOND}]
    events += [{"kind": "flush", "node": 1, "at": at * SECOND, "ok": not 40 < at < 53} for at in flushes_s]
    events += [{"kind": "closed", "node": 1, "at": closed_s * SECOND}] if closed_s else []
    record = Record(events, nodes, {}, {}, {}, {("e", "c0", 0): {"s0", "s1"}}, {}, {})
    seal = {"cluster": "c0", "block": 0, "sealed_us": 48 * SECOND, "missing": [{"stream": "s0"}]}
    assert unheard(record, nodes[2], "e", seal) == excused


@pytest.mark.parametrize(("until_s", "past_the_end", "absent"), [(59, 4, 0), (59, 5, 5), (70, 5, 0)])
def test_no_more_rows_are_past_the_end_than_a_stall_holds_up(until_s, past_the_end, absent):
    """Each of two nodes records 200 a second, and the first row is stored."""
    returned = np.array([59, 61, *[61] * past_the_end]) * SECOND
    sent = {
        "id": np.arange(len(returned)),
        "returned": returned,
        "node": np.array([1, 1, *[2] * past_the_end]),
    }
    stored = {"sent": np.array([0]), "time": returned[:1], "late": np.array([False])}
    nodes = {n: {"rate": 200, "until": until_s * SECOND} for n in (1, 2)}
    final = {"schedule": {"end_us": 60 * SECOND}}
    record = Record([], nodes, sent, {"e": stored}, {"e": final}, {}, {}, {})
    assert fates(record, ["e"])[0].sum() == absent
