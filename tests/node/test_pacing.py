"""When a node speaks. All times here are virtual."""

import asyncio
from collections import Counter
from itertools import pairwise

import pytest

from switchback.clock import SECOND_US
from switchback.timing import BATCH_INTERVAL_US, FAILOVER_US, report_window_us
from switchback.wire import messages as wire
from switchback.wire.batch import decode_batch
from tests.node.world import World
from verification.simulation.clocks import SimulatedClock
from verification.simulation.loop import simulated

LONG_BLOCK_US = 1200 * SECOND_US
TAKEOVER_S = 2.5
"""What real servers need to find one of them dead, and replay its shards."""


def sends(world):
    return [(at_us, sent) for at_us, sent in world.platform.heard if isinstance(sent, wire.Send)]


@pytest.mark.parametrize("rate", [0, 660])
@simulated
async def test_in_a_long_block_a_node_writes_once_an_interval_and_all_else_rides_along(rate):
    with World() as world:
        world.long_blocks()
        node = await world.ready_node()
        await node.serve(25, rate)
        world.platform.heard.clear()
        await node.serve(200, rate)
        writes_us = sorted({at_us for at_us, _ in world.platform.heard})
        assert len(writes_us) == len(sends(world)) == 20
        assert all(sent.can_wait for _, sent in sends(world))
        assert max(b - a for a, b in pairwise(writes_us)) < BATCH_INTERVAL_US + 20_000
        assert len(world.heard_at_us(wire.Ping)) == 20
        assert max(b - a for a, b in pairwise(world.heard_at_us(wire.Renew))) < 60 * SECOND_US
        assert not node.stream.recorder.page.spilled


@pytest.mark.parametrize("block_s", [4, 60, 1200])
@simulated
async def test_every_node_reports_a_block_within_its_window(block_s):
    with World() as world:
        platform = world.platform
        platform.block_us = block_s * SECOND_US
        end_us = platform.now_us() + 30 * SECOND_US
        platform.start_us = end_us - 20 * platform.block_us
        nodes = [world.node(clock=SimulatedClock(0, drift_ppm)) for drift_ppm in range(-400, 400, 10)]
        await asyncio.sleep(30.03 + report_window_us(platform.block_us) / SECOND_US)
        assert min(node.received.watermark_us for node in nodes) >= end_us


@pytest.mark.parametrize("block_s", [0.5, 4, 10, 60, 150, 280, 600, 1200])
@simulated
async def test_the_rate_of_messages_is_flat_across_a_block_s_end(block_s):
    with World() as world:
        world.long_blocks()
        platform = world.platform
        platform.block_us = int(block_s * SECOND_US)
        interval_s = report_window_us(platform.block_us) / SECOND_US
        platform.start_us = platform.now_us() + 16 * SECOND_US - 20 * platform.block_us
        nodes = [world.node() for _ in range(100)]
        for index, node in enumerate(nodes):  # A hundred random phases would be uneven by chance.
            node.stream._pacer._phase = (index + 0.5) / len(nodes)
        for second in range(26):
            if second == 11:
                platform.heard.clear()
                from_us = platform.now_us()
            for node in nodes:
                node.record()
            await asyncio.sleep(1)
        span_us = 500_000 if interval_s > 1 else 200_000
        spans = Counter((at_us - from_us) // span_us for at_us, _ in platform.heard)
        assert max(spans.values()) <= 1.25 * spans.total() * span_us / (15 * SECOND_US)


@simulated
async def test_a_block_is_reported_though_the_grant_has_dropped_its_experiment():
    with World() as world:
        world.long_blocks()
        end_us = world.platform.now_us() + 30 * SECOND_US
        world.platform.start_us = end_us - LONG_BLOCK_US
        nodes = [world.node() for _ in range(50)]
        await asyncio.sleep(30)
        for session in world.platform.sessions:
            session.send(wire.Grant(session.stream.hello.stream, 2, ()))
        await asyncio.sleep(0.03 + report_window_us(LONG_BLOCK_US) / SECOND_US)
        assert min(node.received.watermark_us for node in nodes) >= end_us


@pytest.mark.parametrize("already_sent", [False, True])
@simulated
async def test_a_flush_does_not_wait_for_the_commit_tick(already_sent):
    with World() as world:
        world.long_blocks()
        node = await world.ready_node()
        await asyncio.sleep(2)
        node.record(5)
        if already_sent:
            node.stream.cut()
        assert await node.stream.flush(world.platform.commit_s + 0.05)
        heard = len(world.platform.heard)
        assert await node.stream.flush(0)
        await asyncio.sleep(0.01)
        assert len(world.platform.heard) == heard


@simulated
async def test_a_sudden_burst_is_cut_before_it_fills_the_page():
    with World() as world:
        world.long_blocks()
        node = await world.ready_node()
        await asyncio.sleep(60)
        for _ in range(300):
            node.record(500)
            assert not node.stream.recorder.page.spilled
            await asyncio.sleep(0.005)
        assert node.stream.stats().uncut < 35_000
        assert await node.stream.flush(3)
        assert sum(decode_batch(sent.batch).count > 0 for _, sent in sends(world)) <= 12


@pytest.mark.parametrize("fault", ["dead", "paused", "cut"])
@pytest.mark.parametrize("after_s", [-5, 0.01, 1])
@simulated
async def test_losing_the_owner_at_any_moment_of_a_batch_costs_it_five_seconds_at_most(fault, after_s):
    with World() as world:
        world.long_blocks()
        nodes = await world.nodes_at_the_owner(100)
        await asyncio.sleep(18)
        loop = asyncio.get_running_loop()
        loop.call_later(5 + after_s, world.set, fault, world.owner)
        loop.call_later(5 + after_s + TAKEOVER_S, setattr, world, "owner", "b:1")
        await asyncio.sleep(5)
        for node in nodes:
            node.record()
            node.stream.cut()
        await asyncio.sleep(FAILOVER_US / SECOND_US)
        assert sum(node.stream.stats().acknowledged for node in nodes) == len(nodes)


@simulated
async def test_a_slow_round_trip_does_not_pass_for_a_check_of_the_clock():
    with World() as world:
        node = await world.ready_node()
        await asyncio.sleep(9.8 - world.platform.now_us() % world.platform.block_us / SECOND_US)
        node.clock.booted_us += 300_000  # So it takes the next block to have begun.
        node.record()
        world.delay_s = 0.5
        node.stream.cut()
        await asyncio.sleep(0.9)
        world.delay_s = 0.001
        assert await node.stream.flush(5)
        assert [sent.clock_in_doubt for _, sent in sends(world) if decode_batch(sent.batch).count] == [True]


@pytest.mark.parametrize(("frozen_us", "in_doubt"), [(0, False), (300_000, True)])
@pytest.mark.parametrize("lived_s", [0.2, 35])
@simulated
async def test_a_killed_node_s_last_rows_are_doubted_for_a_freeze_and_not_for_drift(
    lived_s, frozen_us, in_doubt
):
    with World() as world:
        world.long_blocks()
        node = await world.ready_node(clock=SimulatedClock(0, 400))
        await node.serve(lived_s)
        node.record()
        node.crash()
        await asyncio.sleep(15)
        node.clock.hold_back(frozen_us)
        await node.adopt()
        assert sends(world)[-1][1].clock_in_doubt == in_doubt
