"""A node's batches name a halt only once it has left that treatment for good."""

import asyncio
from collections import Counter

from switchback.clock import SECOND_US
from switchback.wire.messages import Send
from tests.node.test_deaths import batches
from tests.node.test_slow_servers import settled
from tests.node.world import World
from verification.simulation.loop import simulated


async def next_receipts(world):
    await asyncio.sleep(11)
    report = batches(world.platform)[-1].cache
    return report.node.halts if report else ()


def halt(world):
    world.platform.halted = True
    world.platform.announce()


@simulated
async def test_each_batch_after_a_halt_names_it_and_none_names_a_halt_file_s():
    with World() as world:
        node = await world.ready_node()
        node.begin().arm("eviction")
        node.stream.on_halt_file(True)
        assert await next_receipts(world) == ()
        halt(world)
        assert await next_receipts(world) == await next_receipts(world) == ("eviction",)


@simulated
async def test_a_receipt_waits_for_on_flip():
    async def apply(_, arm, __):
        if arm == "control":
            await may_finish.wait()

    with World() as world:
        world.platform.pattern, may_finish = b"\1", asyncio.Event()
        await world.ready_node(apply=apply)
        halt(world)
        assert await next_receipts(world) == ()
        may_finish.set()
        assert await next_receipts(world) == ("eviction",)


@simulated
async def test_a_large_fleet_gives_its_receipts_in_time_and_with_no_burst():
    with World() as world:
        world.platform.redial_us = 8 * SECOND_US
        nodes = await settled(world, 200)
        halt(world)
        await asyncio.sleep(8.5)
        assert len({each.stream for each in batches(world.platform) if each.cache}) == len(nodes)
        each_s = Counter(us // SECOND_US for us, said in world.platform.heard if isinstance(said, Send))
        assert max(each_s.values()) < 2.5 * len(nodes) / 10
