"""Every lease that a file may give holds on a healthy install."""

import asyncio

import pytest

from switchback.clock import SECOND_US
from tests.server.clients import CLUSTER, started
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored


@pytest.mark.parametrize("lease_ms", [1000, 1500, 2000, 3000])
@pytest.mark.parametrize("servers", [1, 3])
@simulated
async def test_a_connected_node_never_finds_its_lease_expired(servers, lease_ms):
    world = await started(servers)
    world.node(CLUSTER, rate=50)
    await asyncio.sleep(3)
    experiment = world.experiment(
        "alpha", [CLUSTER], block_us=2 * SECOND_US, blocks=10, lease_us=1000 * lease_ms
    )
    assert await world.users.write("create", experiment)
    await asyncio.sleep(25)
    await world.settle()
    seals = Stored(world.install).logs[CLUSTER].seals
    assert len(seals) == 10 and all(sum(seal.confirmed) for seal in seals)
    assert [seal.plan.block for seal in seals if "expired" in seal.excluded] == []
