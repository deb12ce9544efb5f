"""What a node tells a door as it calls, and what it does when it is queued. Time is virtual."""

import asyncio

import pytest

from switchback.wire import messages as wire
from tests.node.test_slow_servers import any_server_will_do, serve, settled
from tests.node.world import ADDRESSES, World
from verification.simulation.loop import simulated


def noting_calls(world, queues=False):
    calls, open_connection = [], world._open

    def noted(address, call):
        calls.append(call)
        if queues:
            call.on_queued()
        return open_connection(address, call)

    world._open = noted
    return calls


@pytest.mark.parametrize(("queues", "expected_calls"), [(True, 1), (False, 3)])
@simulated
async def test_a_new_stream_that_a_door_has_queued_calls_no_other(queues, expected_calls):
    with World() as world:
        any_server_will_do(world)
        world.queue_s, calls = dict.fromkeys(ADDRESSES, 15.0), noting_calls(world, queues)
        assert await world.node().stream.wait_ready(16)
        assert [call.caller.new for call in calls] == [True] * expected_calls


@simulated
async def test_a_queued_call_that_fails_is_followed_by_another_at_once():
    with World() as world:
        any_server_will_do(world)
        noting_calls(world, queues=True)
        world.set("dead")
        node = world.node()
        await asyncio.sleep(2)
        world.set("up")
        assert await node.stream.wait_ready(1)


@simulated
async def test_a_node_says_how_long_its_oldest_batch_has_waited():
    with World() as world:
        calls = noting_calls(world)
        (node,) = await settled(world, 1)
        node.record()
        assert await node.stream.flush(1)
        world.set("dead")
        node.record()
        node.stream.cut()
        await serve([node], 25)
        assert not calls[-1].caller.new and 24_000 <= calls[-1].caller.waited_ms <= 25_000


@simulated
async def test_a_large_fleet_s_node_calls_as_soon_as_it_has_a_batch():
    with World() as world:
        any_server_will_do(world)
        world.platform.redial_us = 15_000_000
        nodes = await settled(world, 20)
        world.set("dead")
        world.set("up")
        await asyncio.sleep(0.01)
        for node in nodes:
            node.record()
            node.stream.cut()
        await asyncio.sleep(0.5)
        assert all(node.stream.stats().acknowledged == 1 for node in nodes)


@simulated
async def test_a_busy_node_owes_no_heartbeat_after_an_outage():
    with World() as world:
        nodes = await settled(world, 20)
        world.set("dead")
        await serve(nodes, 20)
        world.set("up")
        await serve(nodes, 10)
        assert len(world.heard(wire.Send)) < 3.5 * len(nodes)  # Three turns each, and no fourth batch.


@simulated
async def test_a_node_whose_only_address_led_to_a_hung_door_soon_tries_it_again():
    with World() as world:
        world.configured, world.platform.servers = ("a:1",), ("a:1",)
        (node,) = await settled(world, 1)
        world.queue_s["a:1"] = 60.0
        world.set("dead")
        world.set("up")
        await asyncio.sleep(4)
        world.queue_s["a:1"] = 0.0
        node.record()
        assert await node.stream.flush(2)
