"""A long stop looks like a clock that is ahead. So fleet time goes far only at somebody's word."""

import asyncio

import pytest

from switchback.clock import SECOND_US
from switchback.errors import InputError
from tests.server.clients import CLUSTER, started
from tests.server.test_fleet_time import (
    DAY_US,
    errors_us,
    has_time,
    long_experiment,
    restart,
    step_clocks,
    worst_error_us,
)
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.world import World

MINUTE_US = 60 * SECOND_US
FAR = pytest.mark.parametrize(
    ("servers", "step_us"), [(1, 60 * MINUTE_US), (1, 365 * DAY_US), (3, 7 * DAY_US)]
)


async def rebooted(servers, step_us):
    world = await started(servers)
    await asyncio.sleep(3)
    await restart(world, 0, step_us, reboot=True)
    await has_time(world)
    await asyncio.sleep(30)
    return world


async def catch_up(world, start_us):
    server = list(world.install.machines.values())[-1].server
    await server.process.spawn(server.core.time.catch_up(start_us))


async def accept(world, name="s1"):
    server = world.install.machines[name].server
    jump = (time := server.core.time).known_jump()
    await server.process.spawn(time.set_back() if jump.by_us < 0 else time.accept(jump))
    await asyncio.sleep(4)


@FAR
@simulated
async def test_an_idle_install_that_boots_with_its_clocks_ahead_is_right_once_they_are(servers, step_us):
    world = await rebooted(servers, step_us)
    with pytest.raises(InputError, match="set them if they are wrong"):
        await catch_up(world, true_us() + MINUTE_US)
    step_clocks(world, -step_us)
    await asyncio.sleep(10)
    assert await worst_error_us(world, 5) < SECOND_US


@FAR
@simulated
async def test_after_a_long_stop_it_catches_up_before_an_experiment_is_created(servers, step_us):
    world = await rebooted(servers, step_us)
    await catch_up(world, true_us() + step_us + MINUTE_US)
    assert abs(errors_us(world)[-1] - step_us) < 100_000


@FAR
@pytest.mark.parametrize("reboot", [False, True])
@simulated
async def test_an_experiment_that_waits_is_brought_forward_only_by_an_operator(servers, step_us, reboot):
    world = await started(servers)
    start_us = true_us() + step_us + 5 * MINUTE_US
    assert await world.users.write("create", world.experiment("alpha", [CLUSTER], start_us=start_us))
    await restart(world, 0, step_us, reboot)
    await asyncio.sleep(40)
    await catch_up(world, start_us)
    assert max(map(abs, errors_us(world))) < 30 * SECOND_US
    await accept(world)
    assert all(abs(error_us - step_us) < 100_000 for error_us in errors_us(world))


@simulated
async def test_nodes_that_ran_through_a_long_stop_give_an_idle_install_its_time():
    world = await started(1)
    world.node(CLUSTER, rate=0.1)
    await asyncio.sleep(5)
    await restart(world, 1000, reboot=True)
    await has_time(world)
    assert await worst_error_us(world, 2) < 100_000


@simulated
async def test_creating_an_experiment_skips_no_block_of_another():
    world = await long_experiment(1)
    step_clocks(world, DAY_US)
    await catch_up(world, true_us() + 2 * DAY_US)
    assert await worst_error_us(world, 30) < 100_000


@simulated
async def test_an_install_that_is_made_while_its_clock_is_ahead_can_be_put_right():
    world = World(1, 1)
    step_clocks(world, 60 * MINUTE_US)
    await world.started()
    step_clocks(world, -60 * MINUTE_US)
    await asyncio.sleep(120)
    await accept(world)
    assert await worst_error_us(world, 5) < SECOND_US
