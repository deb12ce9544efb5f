"""Nodes whose owner has time to spare take their turns together. All times here are virtual."""

import asyncio
from collections import Counter
from itertools import pairwise

import pytest

from switchback.clock import SECOND_US
from switchback.server.placement.heartbeat import ShardLoad
from switchback.server.placement.load import FULL_US, gather_us_for
from switchback.server.watch.harm_watch import LOOK_EVERY_S
from switchback.timing import BATCH_INTERVAL_US, GATHER_US, next_turn_us
from switchback.wire import messages as wire
from switchback.wire.batch import decode_batch
from tests.node.world import World
from verification.simulation.loop import simulated


def batches(world):
    heard = world.platform.heard
    return [(at_us, decode_batch(sent.batch)) for at_us, sent in heard if isinstance(sent, wire.Send)]


def is_gathered(batch):
    return 390_000 <= -batch.watermark_us % GATHER_US <= 500_000


async def gathered_node(world):
    world.long_blocks()
    world.platform.gather_us, world.platform.credit_bytes = GATHER_US, 4 << 20
    return await world.ready_node()


def test_only_an_owner_with_time_to_spare_gathers_its_nodes():
    assert gather_us_for([ShardLoad(1, FULL_US // 100, 75)] * 14) == GATHER_US
    assert gather_us_for([ShardLoad(1, FULL_US // 100, 75)] * 50) == 0
    assert GATHER_US < LOOK_EVERY_S * SECOND_US


def test_every_other_commit_has_an_equal_share_of_the_fleet():
    turns_us = [next_turn_us(0, node / 3000, BATCH_INTERVAL_US, GATHER_US) for node in range(3000)]
    shares = Counter(turn_us // SECOND_US + 1 for turn_us in turns_us)
    assert sorted(shares) == [2, 4, 6, 8, 10]
    assert max(shares.values()) - min(shares.values()) <= 2


@pytest.mark.parametrize(("rate", "turns"), [(0, 6), (660, 6), (4000, 6), (8000, 12), (20_000, 30)])
@simulated
async def test_a_node_speaks_only_just_before_a_commit_however_busy_it_is(rate, turns):
    with World() as world:
        node = await gathered_node(world)
        await node.serve(25, rate)
        world.platform.heard.clear()
        await node.serve(60, rate)
        last_of_each_write = dict(batches(world))
        assert len(last_of_each_write) == turns
        assert all(map(is_gathered, last_of_each_write.values()))
        assert not node.stream.recorder.page.spilled


@simulated
async def test_a_burst_that_cannot_wait_for_the_others_is_cut_before_it_fills_the_page():
    with World() as world:
        node = await gathered_node(world)
        await asyncio.sleep(60)
        for _ in range(900):
            node.record(500)
            assert not node.stream.recorder.page.spilled
            assert node.stream.stats().uncut < 70_000
            await asyncio.sleep(0.005)
        assert await node.stream.flush(3)
        assert sum(batch.count for _, batch in batches(world)) == 450_000


@simulated
async def test_no_gap_between_batches_grows_when_the_owner_changes_its_mind():
    with World() as world:
        await gathered_node(world)
        for gather_us in [0, GATHER_US] * 10:
            world.platform.gather_us = gather_us
            world.platform.announce()
            await asyncio.sleep(13.3)
        assert max(b - a for (a, _), (b, _) in pairwise(batches(world))) < BATCH_INTERVAL_US + 20_000


@simulated
async def test_in_short_blocks_nodes_stay_spread():
    with World() as world:
        world.platform.block_us, world.platform.gather_us = 120 * SECOND_US, GATHER_US
        for _ in range(20):
            world.node()
        await asyncio.sleep(20)
        assert len({batch.watermark_us // 100_000 % 20 for _, batch in batches(world)[-20:]}) > 6
