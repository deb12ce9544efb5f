"""A watermark that a clock gave while it ran ahead is taken back, for the batches still in the spool too."""

import asyncio

from switchback.clock import SECOND_US
from switchback.wire import messages as wire
from switchback.wire.batch import decode_batch
from tests.node.world import World
from verification.simulation.loop import simulated


@simulated
async def test_no_row_is_dated_before_a_watermark_that_still_counts():
    with World() as world:
        node = await world.ready_node()
        await asyncio.sleep(2)
        world.set("dead")
        world.platform.heard.clear()
        node.clock.hold_back(-20 * SECOND_US)
        node.record()
        node.stream.cut()
        world.set("up")
        await node.serve(4)
        world.platform.violations.clear()  # The stand-in server objects to any clock that is ahead.
        stated_us = counted_us = 0
        disproved = False
        for send in world.heard(wire.Send):
            batch = decode_batch(send.batch)
            assert all(group.first_us >= counted_us for group in batch.groups)
            disproved |= any(group.first_us < stated_us for group in batch.groups)
            stated_us = max(stated_us, batch.watermark_us)
            counted_us = max(counted_us, min(batch.watermark_us, send.watermark_at_most_us or stated_us))
        assert disproved
