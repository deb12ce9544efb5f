"""A clone may continue a stream that has ended here, while some of the batches here have no answer."""

import asyncio

from switchback.wire.batch import decode_batch
from tests.node.world import World
from verification.simulation.loop import simulated


@simulated
async def test_the_rows_that_an_adopter_then_gives_up_are_declared():
    with World() as world:
        node = await world.ready_node()
        await asyncio.sleep(2)
        world.set("dead")
        node.record(7)
        assert not await node.stream.close(1)
        node.received.next_seq = node.stream.spool.progress.next_seq + 3
        world.set("up")
        await node.adopt()
        streams = world.platform.streams.values()
        batches = [decode_batch(data) for stream in streams for data in stream.batches.values()]
        assert [span.count for batch in batches for span in batch.dropped] == [7]
