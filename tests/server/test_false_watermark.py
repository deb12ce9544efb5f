"""A node whose clock ran ahead takes its watermark back, while the batch that states it waits in a door."""

import asyncio

from switchback.clock import SECOND_US
from tests.server.clients import CLUSTER, started
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored


@simulated
async def test_it_seals_no_block_without_the_rows_that_follow():
    world = await started()
    experiment = world.experiment("alpha", [CLUSTER], block_us=400 * SECOND_US, blocks=2)
    assert await world.users.write("create", experiment)
    end_us = experiment.start_of(1)

    async def until(after_end_s):
        await asyncio.sleep((end_us - true_us()) / SECOND_US + after_end_s)

    await until(-30)
    node = world.node(CLUSTER, rate=0)
    await until(-4)
    server = world.install.machines["s1"].server
    owners = [server.workers[slot].process for slot in server.owners]
    for owner in owners:
        owner.pause()
    node.clock.hold_back(-20 * SECOND_US)
    node.stream.cut(heartbeat=True, hurry=True)
    await until(-2)
    assert node.spool.progress.watermark_us < end_us
    heal = world.network.cut(node.place, "s1")
    node.record(5)
    await until(0.5)
    for owner in owners:
        owner.resume()
    await until(10)
    heal()
    assert await node.stream.flush(30)
    await asyncio.sleep(10)
    (seal,) = Stored(world.install).logs[CLUSTER].seals
    assert sum(seal.counts.values()) == 5 and not seal.missing
