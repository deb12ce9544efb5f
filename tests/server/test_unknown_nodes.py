"""Nodes that no server can know of when a block seals."""

import asyncio

import pytest

from switchback.clock import SECOND_US
from tests.server.clients import CLUSTER, started
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored


async def running():
    world = await started()
    node = world.node(CLUSTER)
    fields = {"blocks": 20, "missing_after_us": 5 * SECOND_US}
    assert await world.users.write("create", world.experiment("alpha", [CLUSTER], **fields))
    await asyncio.sleep(4)
    return world, node


def seals_that_name_nobody(world, since_us):
    seals = Stored(world.install).logs[CLUSTER].seals
    return [seal.plan.block for seal in seals if seal.plan.start_us > since_us and not seal.missing]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="To the servers, it does not exist yet.")
@simulated
async def test_a_node_that_is_born_cut_off_is_named_in_the_seals_that_lack_its_rows():
    world, _ = await running()
    newborn = world.node(CLUSTER)
    world.network.cut((newborn.place,), ("s",))
    await asyncio.sleep(20)
    assert seals_that_name_nobody(world, newborn.client.born_us) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A crash in a cut sends the same bytes.")
@simulated
async def test_a_cut_off_node_is_named_though_the_spool_of_its_clone_has_been_closed():
    world, node = await running()
    world.network.cut((node.place,), ("s",))
    clone = node.clone()
    clone.crash()
    clone.adopt()
    await asyncio.sleep(20)
    assert seals_that_name_nobody(world, clone.client.born_us + 2 * SECOND_US) == []
