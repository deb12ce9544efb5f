"""A watch that has just moved waits for owners that are replaying, and so reads none of their raw tails."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from switchback.ledger.totals import HeldTotals
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.membership import Membership
from switchback.server.watch.deltas import ShardTotals, TotalsSource
from tests.halting.test_spare_owners import member
from verification.simulation.loop import simulated

HELD = HeldTotals({}, 0, None)


@pytest.mark.parametrize(
    ("owner", "replayed_s", "held", "told", "waited_s"),
    [
        pytest.param("s1/1", 0, HELD, "ab", 0, id="nobody replays"),
        pytest.param("s1/1", 2.5, HELD, "ab", 3, id="a replay"),
        pytest.param("s1/1", math.inf, HELD, "a", 10, id="a replay that never ends"),
        pytest.param("s2/1", math.inf, HELD, "a", 0, id="a home that is out"),
        pytest.param("s1/1", 0, None, "a", 0, id="an owner of 0.7.0"),
    ],
)
@simulated
async def test_how_long_it_waits(owner, replayed_s, held, told, waited_s):
    async def of_servers(*_):
        answers = [ShardTotals("a", 1, 0, {}, held=HELD), ShardTotals("b", 1, 0, {}, held=held)]
        return answers[: 1 + (time() - began_s >= replayed_s)]

    time, membership = asyncio.get_running_loop().time, Membership(member("s1"))
    members = {"s1": member("s1"), "s1/1": member("s1/1", worker_of="s1")}
    membership.follow(Assignment(members=members, owners={"a": "s1/1", "b": owner}))
    source, began_s = TotalsSource(SimpleNamespace(membership=membership), None), time()
    source._of_servers = of_servers
    assert await source.held_totals() == dict.fromkeys(told, HELD)
    assert time() - began_s == pytest.approx(waited_s, abs=0.1)
