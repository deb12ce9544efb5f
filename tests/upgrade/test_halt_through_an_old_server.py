"""A server of 0.6.0 can take a halt, and knows only the fields that its release had."""

import msgspec
import pytest

from tests.ledger.test_callbacks import Cluster


class Unconfirmed(msgspec.Struct, array_like=True):
    node: str
    experiment: str
    ended_us: int
    connected: bool
    failure: str


class Reach(msgspec.Struct):
    """What that release requires of an owner's answer, and where it looks for nodes with `on_flip`."""

    cluster: str
    owing: list
    flippers: list[str]
    away: int
    named: list[str]
    unconfirmed: list[Unconfirmed] = []


@pytest.mark.parametrize(
    ("connected", "said", "named"),
    [(False, {}, True), (False, {"owed": False}, False), (True, {}, True), (True, {"failure": "No."}, True)],
    ids=["killed", "on control", "driving", "failing"],
)
def test_a_node_that_may_be_left_on_treatment_is_in_the_list_that_it_reads(connected, said, named):
    (cluster := Cluster()).report("a", (50, 90), (61, 90), **said)
    reach = msgspec.json.decode(msgspec.json.encode(cluster.reach(*["a"] * connected)), type=Reach)
    assert reach.unconfirmed == [Unconfirmed("a", "e", 0, connected, said.get("failure", ""))] * named
    assert cluster.holds_up_a_halt() == ["a"] * named
