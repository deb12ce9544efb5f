"""What a halt or a pause costs an owner that has many nodes."""

import msgspec
import pytest
from msgspec.structs import replace

from switchback.server.catalog.edition import Edit, only_stops
from switchback.wire.frames import encode_frame
from switchback.wire.messages import ExperimentGrant, Grant, GrantedRun
from switchback.wire.replacements import as_sent
from switchback.wire.rounding import Rounding

LAST = {"a": Edit("1", False, False), "b": Edit("1", False, False, ("b/2",)), "c": Edit("1", True, False)}


@pytest.mark.parametrize(
    ("changes", "stops"),
    [
        ({"a": Edit("1", True, False)}, ("a",)),
        ({"a": Edit("1", False, False, ("a/1",))}, ("a/1",)),
        ({"a": Edit("1", True, False), "b": Edit("1", False, False, ("b/1", "b/2"))}, ("a", "b/1")),
        ({"a": Edit("1", True, False), "b": Edit("1", False, False)}, ()),
        ({"b": Edit("1", False, False, ("b/3",))}, ()),
        ({"a": Edit("2", True, False)}, ()),
        ({"a": Edit("1", True, True)}, ()),
        ({"a": Edit("1", True, False), "c": Edit("1", False, False)}, ()),
        ({"a": Edit("1", True, False), "d": Edit("1", False, False)}, ()),
    ],
)
def test_only_new_stops_are_told_by_name_alone(changes, stops):
    assert only_stops(LAST, LAST | changes) == stops


@pytest.mark.parametrize("count", [0, 1, 100])
def test_grants_that_share_their_parts_are_encoded_as_if_each_were_alone(count):
    run = GrantedRun(1, 0, b"\0\1", ({"x": 1}, {"x": 2}))
    experiments = tuple(ExperimentGrant(f"e{n}", n, 10, 10, 10, False, (run,)) for n in range(count))
    grant = Grant("s", 1, experiments, rounding=Rounding(5))
    for changes in (
        {},
        {"stream": "t", "revision": 2},
        {"rounding": Rounding(6)},
        {"rounding": None},
        {"replacements": (b"x",)},
        {"experiments": tuple(replace(each, halted=True) for each in experiments)},
    ):
        grant = replace(grant, **changes)
        assert encode_frame(grant)[4:] == msgspec.msgpack.encode(as_sent(grant))
