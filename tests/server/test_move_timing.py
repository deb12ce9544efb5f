"""A server that returns is given shards at moments when that makes no seal late."""

import asyncio

import pytest

from switchback.clock import SECOND_US
from tests.server.clients import seals, started
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated

CLUSTERS = [f"cache-{n:02}" for n in range(1, 13)]


async def with_a_late_server(block_s, blocks, return_after_s):
    world = await started(3)
    (machine := world.install.machines["s3"]).server.process.kill()
    for cluster in CLUSTERS:
        world.node(cluster)
    await asyncio.sleep(15)
    start_us = true_us() + 2 * SECOND_US
    fields = {"start_us": start_us, "block_us": block_s * SECOND_US, "blocks": blocks}
    assert await world.users.write("create", world.experiment("policy", CLUSTERS, **fields))
    await asyncio.sleep(return_after_s)
    machine.start()
    return world


def owned_by_the_late_server(world):
    return [cluster for cluster in CLUSTERS if world.install.owner(cluster).name == "s3"]


@pytest.mark.parametrize("return_after_s", range(10))
@simulated
async def test_a_move_delays_no_seal(return_after_s):
    world = await with_a_late_server(10, 4, return_after_s)
    await world.all_seal()
    assert len(owned_by_the_late_server(world)) >= 2
    assert max(seal.sealed_us - seal.plan.end_us for seal in seals(world)) < 5 * SECOND_US


@simulated
async def test_shards_move_although_a_block_is_always_about_to_end():
    world = await with_a_late_server(2, 40, 0)
    await asyncio.sleep(30)
    assert len(owned_by_the_late_server(world)) >= 2
