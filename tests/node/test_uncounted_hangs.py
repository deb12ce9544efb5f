"""Hung requests in a process that has not recorded yet, or that is killed."""

import asyncio

import pytest

from tests.node.test_deaths import batches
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


@pytest.mark.parametrize(("role", "served"), [("app", 2), ("cache", 1)])
@simulated
async def test_the_last_request_of_an_idle_handler_that_records_nothing_is_no_hang(role, served):
    with World() as world:
        node = await world.ready_node(role=role)
        for _ in range(served):
            request = node.begin()
            request.arm("eviction")
        await asyncio.sleep(40)
        assert {batch.unrecorded for batch in batches(world.platform)} == {None}


@pytest.mark.parametrize("records", [False, True])
@simulated
async def test_a_first_request_that_seemed_to_hang_is_taken_back(records):
    with World() as world:
        node = await world.ready_node()
        await asyncio.sleep(1)
        request = node.begin()
        await asyncio.sleep(25)
        assert unrecorded(world.platform)
        if records:
            request.record(n=1)
        else:
            request = node.begin()
        await asyncio.sleep(40)
        assert unrecorded(world.platform) == {}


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
