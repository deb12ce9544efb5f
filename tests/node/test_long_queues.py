"""A caller with no grant keeps its place in a busy server's queue, even if it has only that address."""

import asyncio

from tests.node.world import World
from verification.simulation.loop import simulated

QUEUE_S = 35.0


@simulated
async def test_a_newborn_node_registers_when_its_turn_comes():
    with World() as world:
        world.configured, world.queue_s["a:1"] = ("a:1",), QUEUE_S
        assert await world.node().stream.wait_ready(QUEUE_S + 1)
        await asyncio.sleep(2 * QUEUE_S)
        assert world.handshakes() == ["a:1"] and world.calls == 4


@simulated
async def test_a_dead_node_s_spool_is_delivered_when_its_turn_comes():
    with World() as world:
        world.configured = ("a:1",)
        node = await world.ready_node()
        node.record(7)
        node.crash()
        world.queue_s["a:1"] = QUEUE_S
        await asyncio.wait_for(node.adopt(), QUEUE_S + 2)
        assert world.platform.values() == list(range(7))


@simulated
async def test_an_adopter_does_not_queue_among_the_new_streams(monkeypatch):
    with World() as world:
        node = await world.ready_node()
        node.record(7)
        node.crash()
        callers, open_connection = [], world._open
        monkeypatch.setattr(
            world, "_open", lambda *both: callers.append(both[1].caller) or open_connection(*both)
        )
        await node.adopt()
        assert [caller.new for caller in callers] == [False]
