"""One server's monotonic clock leaps ten minutes ahead.

What follows depends on a race, so each test tries seeds until one fails.
"""

import asyncio

import pytest

from switchback.clock import SECOND_US
from tests.server.clients import CLUSTER
from tests.server.test_fleet_time import errors_us
from tests.server.test_time_under_faults import keeper, serving
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulate

SEEDS = range(60)


async def after_a_leap(seed, of_keeper):
    """Of the keeper's clock, or else of the owner's. None if the owner is wanted and is the keeper too."""
    world = await serving(3, seed, block_s=4, blocks=900)
    await asyncio.sleep(4 * world.random.random())
    name = keeper(world) if of_keeper else world.install.owner(CLUSTER).name
    if name == keeper(world) and not of_keeper:
        return None
    world.install.machines[name].clock.booted_us += 600 * SECOND_US
    await asyncio.sleep(20)
    return world


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing replaces a grant made meanwhile.")
def test_nodes_have_stamps_soon_after_their_owner_s_clock_leaps():
    async def unstamped(seed):
        world = await after_a_leap(seed, of_keeper=False)
        served = world.evidence.requests if world else []
        return sum(not each.stamps for each in served if (each.finished_us or 0) > true_us() - 5 * SECOND_US)

    assert not any(simulate(unstamped(seed)) for seed in SEEDS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The others follow a keeper that is ahead.")
def test_fleet_time_stays_right_when_its_keeper_s_clock_leaps():
    async def error_us(seed):
        return max(map(abs, errors_us(await after_a_leap(seed, of_keeper=True))))

    assert all(simulate(error_us(seed)) < SECOND_US for seed in SEEDS)
