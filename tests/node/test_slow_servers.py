"""Slowness never makes work: what nodes send to servers that are slow, stalled or gone. Time is virtual."""

import asyncio
from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from switchback.node.link.dialer import Dialer
from switchback.node.link.tls import TCP_TIMEOUT_S
from switchback.wire import messages as wire
from switchback.wire.calling import Caller
from tests.goals import missed
from tests.node.world import ADDRESSES, World
from verification.simulation.loop import simulated


async def settled(world, count):
    world.long_blocks()
    nodes = [world.node() for _ in range(count)]
    await asyncio.sleep(12)
    world.platform.heard.clear()
    return nodes


async def serve(nodes, seconds):
    for _ in range(seconds):
        for node in nodes:
            node.record()
        await asyncio.sleep(1)


def any_server_will_do(world):
    world.owner, world.platform.servers = None, ADDRESSES


@pytest.mark.parametrize(
    ("commit_s", "tells_behind", "most_pings"),
    [
        *((commit_s, *its) for commit_s in (3, 10, 30) for its in ((True, 1.1), (False, 4))),
        *(missed(commit_s, True, 1.05, "it sends 1.09") for commit_s in (3, 10, 30)),
    ],
)
@simulated
async def test_a_server_that_answers_slowly_gets_no_more_calls_or_batches(commit_s, tells_behind, most_pings):
    with World() as world:
        world.platform.tells_behind = tells_behind
        nodes = await settled(world, 20)
        calls, world.platform.commit_s = world.calls, commit_s
        await serve(nodes, 100)
        assert world.calls == calls
        assert len(world.heard(wire.Send)) == 10 * len(nodes)
        assert len(world.heard(wire.Ping)) <= most_pings * 10 * len(nodes)


@simulated
async def test_a_stall_of_three_seconds_is_sat_out():
    with World() as world:
        nodes = await settled(world, 200)
        await serve(nodes, 1)
        calls, world.stalled_until_s = world.calls, asyncio.get_running_loop().time() + 3
        await serve(nodes, 10)
        # Those whose batch was already waiting for the commit tick have heard nothing for longer.
        assert world.calls - calls <= 0.1 * len(nodes)


@simulated
async def test_a_silent_server_is_kept_while_the_others_are_as_busy():
    with World() as world:
        nodes = await settled(world, 50)
        handshakes, world.queue_s = world.handshakes(), dict.fromkeys(ADDRESSES, 30.0)
        world.stalled_until_s = asyncio.get_running_loop().time() + 20
        await serve(nodes, 19)
        assert not any(node.stream.stats().connected for node in nodes)
        await serve(nodes, 40)
        assert all(node.stream.stats().connected for node in nodes)
        assert world.handshakes() == handshakes


@simulated
async def test_slow_round_trips_cost_a_backlog_no_extra_pings_far_from_a_block_s_edge():
    with World() as world:
        any_server_will_do(world)
        (node,) = await settled(world, 1)
        world.set("dead")
        await node.serve(30)
        world.delay_s = 0.1
        world.set("up")
        assert await node.stream.flush(3)
        assert len(world.heard(wire.Hello)) == len(world.heard(wire.Ping)) == 1


@pytest.mark.parametrize(("fault", "within_s"), [("cut", 2), ("paused", 3.5)])
@simulated
async def test_a_lost_server_s_nodes_soon_scatter_evenly_with_one_handshake_each(fault, within_s):
    with World() as world:
        any_server_will_do(world)
        world.configured = ADDRESSES[:1]
        nodes = await settled(world, 200)
        world.set(fault, "a:1")
        await serve(nodes, 1)
        for node in nodes:
            node.record()
            node.stream.cut()
        await asyncio.sleep(within_s)
        assert all(node.stream.stats().acknowledged == 2 for node in nodes)
        moved = Counter(world.handshakes()[len(nodes) :])
        assert moved.total() == len(nodes) and max(moved.values()) < 0.6 * len(nodes)


@simulated
async def test_a_batch_draws_one_write_from_its_server_and_the_clock_stays_as_exact():
    with World() as world:
        (node,) = await settled(world, 1)
        await node.serve(20)
        answers, widths_us = world.answers, []
        for _ in range(200):
            await node.serve(1)
            low_us, high_us = node.stream.now()
            assert low_us <= world.platform.now_us() <= high_us
            widths_us.append(high_us - low_us)
        assert world.answers - answers == 20 and world.heard(wire.Renew)
        assert max(widths_us) < 14_000


@pytest.mark.parametrize(("fault", "within_s"), [("cut", 2), ("paused", 4), ("rebooted", 0.5)])
@simulated
async def test_a_large_fleet_waits_for_a_new_owner_with_one_ping_and_still_leaves_a_lost_server(
    fault, within_s
):
    with World() as world:
        world.configured, world.platform.servers, world.platform.redial_us = ("b:1",), ADDRESSES, 5_000_000
        nodes = await settled(world, 50)
        world.set("dead", world.owner)
        await serve(nodes, 9)
        world.owner = "c:1"
        assert sum(not ping.can_wait for ping in world.heard(wire.Ping)) <= len(world.heard(wire.Send))
        await asyncio.sleep(2)
        world.set("up", "a:1")
        world.set(fault, "b:1")
        for node in nodes:
            node.stream.cut(heartbeat=True)
        await asyncio.sleep(within_s)
        assert all(node.stream.stats().acknowledged == 9 for node in nodes)


@pytest.mark.parametrize("back_within_s", [6.2, missed(5.2, "some take a second longer")])
@simulated
async def test_a_large_fleet_calls_dead_servers_rarely_unless_somebody_is_waiting(back_within_s):
    with World() as world:
        world.platform.redial_us = 5_000_000
        nodes = await settled(world, 50)
        calls = world.calls
        world.set("dead")
        await serve(nodes, 30)
        assert world.calls - calls <= 8 * len(nodes)
        world.set("up")
        newborn = world.node()
        assert await nodes[0].stream.flush(1) and await newborn.stream.wait_ready(
            0.1 + world.platform.commit_s
        )
        await asyncio.sleep(back_within_s)
        assert all(node.stream.stats().connected for node in nodes)


@simulated
async def test_calls_that_ring_side_by_side_cost_one_handshake():
    with World() as world:
        any_server_will_do(world)
        world.queue_s, world.platform.commit_s = dict.fromkeys(ADDRESSES, 5.0), 3
        nodes = [world.node() for _ in range(50)]
        await asyncio.sleep(10)
        assert all(node.stream.stats().connected for node in nodes)
        assert len(world.handshakes()) == len(nodes) < world.calls


@simulated
async def test_a_large_fleet_keeps_its_places_in_long_queues():
    with World() as world:
        world.platform.redial_us = 5_000_000
        nodes = await settled(world, 50)
        calls, world.queue_s = world.calls, dict.fromkeys(ADDRESSES, 40.0)
        world.set("dead")
        world.set("up")
        await asyncio.sleep(46)
        assert all(node.stream.stats().connected for node in nodes)
        assert world.calls - calls == 2 * len(nodes) == len(world.handshakes())


@simulated
async def test_a_call_that_a_load_balancer_leaves_ringing_is_made_again():
    with World() as world:
        world.configured, world.queue_s["a:1"] = ("a:1",), 60.0
        node = world.node()
        await asyncio.sleep(1)
        world.queue_s["a:1"] = 0.0
        assert await node.stream.wait_ready(10)


@pytest.mark.parametrize("ending", ["refuse", "silence"])
@simulated
async def test_behind_a_load_balancer_the_configured_address_is_called_first(ending):
    with World() as world:
        world.owner, world.configured, world.platform.servers = None, ("a:1",), ("b:1", "c:1")
        (node,) = await settled(world, 1)
        if ending == "refuse":
            world.platform.sessions[-1].send(wire.Refuse("unavailable", "this server is cut off"))
        else:
            world._pipes[-1]._open = False
        node.record()
        assert await node.stream.flush(3)
        assert world.handshakes() == ["a:1", "a:1"]


@simulated
async def test_a_large_fleet_gets_past_a_silent_zone_without_a_long_pause():
    servers, loop = [f"s{number}:1" for number in range(9)], asyncio.get_running_loop()

    async def reconnecting_s(seed):
        silent = []

        async def open_connection(address, _):
            if address in silent:
                await asyncio.sleep(TCP_TIMEOUT_S)
                raise TimeoutError
            return address

        dialer = Dialer(servers, open_connection, Random(seed), Caller)
        dialer.set_redial(8)
        number = servers.index(await dialer.connect())
        dialer.welcomed(servers)
        silent += servers[number % 3 :: 3]
        began_s = loop.time()
        await dialer.connect(at_once=True)
        return loop.time() - began_s

    assert 2 * TCP_TIMEOUT_S < max(await asyncio.gather(*map(reconnecting_s, range(200)))) < 3


@pytest.mark.parametrize(("redial_us", "fewest", "most"), [(0, 55, 125), (8_000_000, 4, 15)])
@simulated
async def test_a_large_fleet_whose_grants_come_expired_asks_again_rarely(redial_us, fewest, most):
    with World() as world:
        world.platform.redial_us, grant = redial_us, world.platform.grant

        def expired(stream):
            (experiment,) = (whole := grant(stream)).experiments
            return replace(whole, experiments=(replace(experiment, expires_us=0),))

        world.platform.grant = expired
        await serve(await settled(world, 1), 60)
        assert fewest <= len(world.heard(wire.Renew)) <= most
