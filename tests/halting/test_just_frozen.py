"""A node that has had a grant owes a receipt, however new it is, and whatever the servers' clocks do."""

import asyncio

import pytest

from switchback.server.door.door import Door
from switchback.server.fleet_time.keeper import FleetTime
from tests.halting.test_jump_ahead import DAY_S, named
from tests.schedule.world import S
from tests.server.clients import RawClient
from tests.server.test_fleet_time import step_clocks
from tests.server.test_half_failed import serving
from verification.simulation.loop import simulated


@pytest.mark.parametrize("wall_step_s", [0, DAY_S])
@pytest.mark.parametrize("error_s", [0, 2])
@simulated
async def test_a_node_that_froze_just_after_its_first_grant_is_named(wall_step_s, error_s):
    """It is born while the server's bound on the time is `error_s` wider than it is at the halt."""
    world = await serving(1, nodes=0, block_us=60 * S)
    with pytest.MonkeyPatch.context() as patch:
        for keeper in Door, FleetTime:
            patch.setattr(keeper, "now", lambda self, now=keeper.now: widened(now(self), error_s * S))
        await RawClient.join(world)
    step_clocks(world, wall_step_s * S)
    await RawClient.join(world, role="reader")  # The ledger takes a step.
    await world.users.halt("alpha")
    for _ in range(30):
        await asyncio.sleep(1)
        assert named(world) == ["raw"]


def widened(now, by_us):
    return now._replace(low_us=now.low_us - by_us, high_us=now.high_us + by_us)
