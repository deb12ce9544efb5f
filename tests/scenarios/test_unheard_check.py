"""When the promise check excuses a seal for lacking a node that was born in a cut, from 40 s to 53 s."""

import pytest

from verification.promise_check.checks import unheard
from verification.promise_check.plan import SECOND
from verification.promise_check.record import Record


@pytest.mark.parametrize(
    ("flushes_s", "closed_s", "excused"),
    [
        pytest.param([20, 39], 39, True, id="it closed before the cut"),
        pytest.param([20, 39], 54, True, id="the cut held up the answer to its close"),
        pytest.param([39, 54], 54, False, id="it closed after the cut"),
        pytest.param([20, 39], None, False, id="it never closed"),
    ],
)
def test_a_neighbour_that_is_not_named_missing_must_have_ended(flushes_s, closed_s, excused):
    nodes = {n: {"stream": f"s{n}", "cluster": "c0", "at": at * SECOND} for n, at in enumerate([0, 0, 41])}
    events = [{"kind": "fault", "what": "cut", "cluster": "c0", "since": 40 * SECOND, "at": 53 * SECOND}]
    events += [{"kind": "flush", "node": 1, "at": at * SECOND} for at in flushes_s]
    events += [{"kind": "closed", "node": 1, "at": closed_s * SECOND}] if closed_s else []
    record = Record(events, nodes, {}, {}, {}, {("e", "c0", 0): {"s0", "s1"}}, {}, {})
    seal = {"cluster": "c0", "block": 0, "sealed_us": 48 * SECOND, "missing": [{"stream": "s0"}]}
    assert unheard(record, nodes[2], "e", seal) == excused
