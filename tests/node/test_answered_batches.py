"""A dead node's log still has batches that were answered."""

import asyncio

from switchback.clock import SECOND_US
from switchback.node.spool.adoption import Orphan
from switchback.node.spool.proof import Proof
from tests.node.world import World
from verification.simulation.loop import simulated


async def adopted(world, node):
    node.crash()
    orphan = Orphan(world.link_config(node.clock), node.folder, node.id, "boot-1", Proof.DIED)
    assert await orphan.finish()
    return orphan.spool


@simulated
async def test_an_adopter_does_not_take_rows_that_were_late_as_acknowledged():
    with World() as world:
        node = await world.ready_node()
        world.platform.late_before_us = world.platform.now_us() + SECOND_US
        node.record(3)
        await asyncio.sleep(30)
        assert node.stream.spool.late == 3
        node.record(2)
        spool = await adopted(world, node)
        assert (spool.acknowledged, spool.late, spool.dropped) == (2, 0, 0)


@simulated
async def test_an_adopter_sends_answered_batches_to_servers_that_have_lost_them():
    with World() as world:
        node = await world.ready_node()
        node.record(3)
        await asyncio.sleep(30)
        assert node.stream.spool.acknowledged == 3
        del world.platform.streams[node.id]
        await adopted(world, node)
        assert world.platform.values() == [0, 1, 2]
