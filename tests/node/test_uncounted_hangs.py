"""Hung requests in a process that has not recorded yet, or that is killed."""

import asyncio

import pytest

from tests.node.test_unrecorded import unrecorded
from tests.node.world import World
from verification.simulation.loop import simulated


@simulated
async def test_a_process_that_hangs_from_its_first_request_is_counted():
    with World() as world:
        node = await world.ready_node()
        await asyncio.sleep(1)
        hung = node.begin()
        await asyncio.sleep(25)
        assert unrecorded(world.platform) == {hung.stamps[0].block: 1}


@simulated
async def test_a_node_that_only_hands_out_arms_counts_a_long_request_only_while_it_holds_it():
    with World() as world:
        node = await world.ready_node()
        await asyncio.sleep(1)
        held = [node.begin()]
        for expected in {held[0].stamps[0].block: 1}, {}:
            for _ in range(40):
                node.begin().arm("eviction")
                await asyncio.sleep(1)
            assert unrecorded(world.platform) == expected
            held.clear()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the count is as of its last batch")
@simulated
async def test_a_request_that_began_just_before_its_process_was_killed_is_counted():
    with World() as world:
        node = await world.ready_node()
        await node.serve(3)
        hung = node.begin()
        node.crash()
        await asyncio.sleep(60)
        await node.adopt()
        assert unrecorded(world.platform) == {hung.stamps[0].block: 1}
