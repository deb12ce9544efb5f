"""While callers wait to be let in at a door, a silent stream may be one of them."""

import asyncio

import pytest

from switchback.clock import SECOND_US
from switchback.wire.calling import tag_of
from tests.server.clients import CLUSTER, started
from verification.simulation.checkers import broken_promises
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored
from verification.simulation.workers import SimulatedDoor


async def one_node_kept_out(monkeypatch, method="is_crowded", answer=True):
    """For 40 s, which is far longer than its lease and `missing_after`."""
    world = await started()
    short = {"lease_us": 3 * SECOND_US, "missing_after_us": 4 * SECOND_US}
    assert await world.users.write("create", world.experiment("alpha", [CLUSTER], blocks=40, **short))
    _, node = world.node(CLUSTER), world.node(CLUSTER)
    await asyncio.sleep(5)
    monkeypatch.setattr(SimulatedDoor, method, lambda _: answer)
    heal = world.network.cut(node.place, "s1")
    await asyncio.sleep(40)
    return world, node, heal


def seals(world):
    return Stored(world.install).logs[CLUSTER].seals


@pytest.mark.parametrize("sign", [("is_crowded", True), ("turned_away", {tag_of(CLUSTER)})])
@simulated
async def test_it_is_not_missing_or_gone_and_nothing_is_late(monkeypatch, sign):
    world, node, heal = await one_node_kept_out(monkeypatch, *sign)
    heal()
    monkeypatch.undo()
    await world.settle()
    assert not any(seal.missing or seal.gone for seal in seals(world)) and node.stream.stats().late == 0
    assert broken_promises(world.evidence, Stored(world.install)) == {}


@simulated
async def test_it_is_missing_if_it_is_still_silent_once_the_crowd_has_gone(monkeypatch):
    world, _, _ = await one_node_kept_out(monkeypatch)
    monkeypatch.undo()
    await asyncio.sleep(15)
    assert any(seal.missing for seal in seals(world))


@simulated
async def test_an_operator_can_still_mark_it(monkeypatch):
    world, node, _ = await one_node_kept_out(monkeypatch)
    await world.users.mark(node.client, gone=False)
    await asyncio.sleep(5)
    assert {gap.reason for seal in seals(world) for gap in seal.missing} == {"operator"}
