"""A wrong wall clock dates no halt, and makes no backlog's times wrong."""

import asyncio

import pytest

from switchback.clock import SECOND_US
from tests.server.clients import CLUSTER, seals, started
from tests.server.test_fleet_time import errors_us, step_clocks
from tests.server.test_long_stops import catch_up
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated


async def halted_without_fleet_time(wall_error_s):
    """On s1, which has come back alone."""
    world = await started(3)
    await world.users.write("create", world.experiment("alpha", [CLUSTER], blocks=500))
    await asyncio.sleep(30)
    for machine in world.install.machines.values():
        machine.server.process.kill()
    first, left_off_us = world.install.machines["s1"], true_us()
    heal = world.network.cut(("s",), ("etcd",))
    first.clock.wall_error_us += wall_error_s * SECOND_US
    first.start()
    await asyncio.sleep(20)
    assert first.server.core.time.now() is None
    first.server.core.halts.ask("alpha", first.server.core.halts.asked_now("operator"))
    asked_us = true_us()
    await asyncio.sleep(20)
    return world, heal, left_off_us, asked_us


async def stopped_us(world, heal):
    heal()
    for name in "s2", "s3":
        world.install.machines[name].start()
    await world.until("it is halted", lambda: world.records()[0].halted_us, 60, 0.1)
    return world.records()[0].stopped_us


@pytest.mark.parametrize("wall_error_s", [0, -300, 300])
@simulated
async def test_a_halt_without_fleet_time_is_dated_by_its_age(wall_error_s):
    world, heal, _, asked_us = await halted_without_fleet_time(wall_error_s)
    assert abs(await stopped_us(world, heal) - asked_us) < SECOND_US


@pytest.mark.parametrize("mended", [False, True])
@simulated
async def test_after_a_reboot_it_is_dated_no_earlier_than_the_server_left_off(mended):
    world, heal, left_off_us, asked_us = await halted_without_fleet_time(-300)
    first = world.install.machines["s1"]
    saved = dict(first.server.core.halts.uncommitted)
    first.server.process.kill()
    first.clock.booted_us += 77 * SECOND_US
    first.clock.wall_error_us += mended * 300 * SECOND_US
    first.start()
    first.server.core.halts.obey(saved)
    assert abs(await stopped_us(world, heal) - (left_off_us if mended else asked_us)) < 2 * SECOND_US


@pytest.mark.parametrize("servers", [1, 3])
@pytest.mark.parametrize("step_s", [-3, 3])
@simulated
async def test_time_jumps_only_once_the_blocks_that_wait_for_a_backlog_are_sealed(step_s, servers):
    world = await started(servers)
    node = world.node(CLUSTER)
    await world.users.write("create", world.experiment("alpha", [CLUSTER], block_us=6 * SECOND_US))
    await asyncio.sleep(3)
    step_clocks(world, step_s * SECOND_US)
    heal = world.network.cut((node.place,), ("s",))
    await asyncio.sleep(120)
    await catch_up(world, true_us() + 600 * SECOND_US)
    assert max(map(abs, errors_us(world))) < 100_000
    heal()
    await asyncio.sleep(20)
    await world.users.read()
    assert not world.unsealed()
    included, excluded = (sum(seal.counts[key] for seal in seals(world)) for key in ("included", "excluded"))
    assert included > 5 * excluded
    await catch_up(world, true_us() + 600 * SECOND_US)
    await asyncio.sleep(70)
    assert all(abs(error_us - max(step_s, 0) * SECOND_US) < 100_000 for error_us in errors_us(world))


@pytest.mark.parametrize("step_s", [-3, -0.4, 0.4, 3])
@simulated
async def test_a_backlog_counts_though_fleet_time_was_steered_while_it_waited(step_s):
    world = await started()
    node = world.node(CLUSTER, rate=20)
    node.clock.drift_ppm = 0
    fields = {"block_us": 6 * SECOND_US, "washout_us": SECOND_US, "start_us": true_us() + 4 * SECOND_US}
    await world.users.write("create", world.experiment("alpha", [CLUSTER], **fields))
    await asyncio.sleep(6)
    step_clocks(world, int(step_s * SECOND_US))
    heal = world.network.cut((node.place,), ("s",))
    await asyncio.sleep(300)
    heal()
    await world.all_seal()
    included, excluded = (sum(seal.counts[key] for seal in seals(world)) for key in ("included", "excluded"))
    assert included > 300 and excluded < included / 20
