"""A halt is confirmed though no batch can be stored."""

import asyncio

import pytest

from switchback.server.results.reach import reach_of
from tests.schedule.world import S
from tests.server.clients import CLUSTER, RawClient
from tests.server.test_half_failed import serving
from verification.simulation.loop import simulated


@pytest.mark.parametrize("deaf", [0, 1])
@simulated
async def test_receipts_count_while_a_full_disk_holds_their_batches_back(deaf):
    world = await serving(1, block_us=3600 * S)
    others = [await RawClient.join(world) for _ in range(deaf)]
    machine = world.install.owner(CLUSTER)
    machine.disk.others_bytes = 1 << 30
    await asyncio.sleep(20)
    await world.users.halt("alpha")
    for node in others:
        node.say(node.batch(0))
    await asyncio.sleep(14)
    (core,) = (each for each in machine.server.owners.values() if each.shards)
    shard = core.shards[CLUSTER]
    assert len(list(shard.senders.parked)) == len(world.nodes) + deaf
    assert reach_of(shard, [core.catalog.history("alpha")]).unheard["alpha"].count == deaf
