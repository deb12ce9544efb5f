"""Fleet time runs steadily while servers die and wall clocks step."""

import asyncio

import pytest
from msgspec.structs import replace

from switchback.clock import SECOND_US, Interval
from switchback.server.catalog.catalog import EXPERIMENTS, restoration_puts
from switchback.server.catalog.restore_state import Restoration
from switchback.server.fleet_time.keeper import SET_BACK
from tests.server.clients import started
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.world import World

NAMES = ("s1", "s2", "s3")


def errors_us(world):
    servers = [machine.server for machine in world.install.machines.values()]
    return [s.core.time.now().middle_us - true_us() for s in servers if s.process.running]


async def worst_error_us(world, seconds):
    worst_us = 0
    for _ in range(seconds * 10):
        await asyncio.sleep(0.1)
        worst_us = max(worst_us, *map(abs, errors_us(world)))
    return worst_us


@pytest.mark.parametrize("step_s", [-3600, -2, 0.5, 3600])
@pytest.mark.parametrize("name", NAMES)
@simulated
async def test_one_stepped_clock_moves_nothing(name, step_s):
    world = await started(3)
    world.install.machines[name].clock.wall_error_us += round(step_s * SECOND_US)
    assert await worst_error_us(world, 10) < 10_000


@pytest.mark.parametrize("stepped", NAMES)
@pytest.mark.parametrize("dead", NAMES)
@simulated
async def test_nor_does_it_when_a_server_dies_too(dead, stepped):
    world = await started(3)
    world.install.machines[stepped].clock.wall_error_us -= 3 * SECOND_US
    world.install.machines[dead].server.process.kill()
    assert await worst_error_us(world, 10) < 10_000


@pytest.mark.parametrize("name", NAMES)
@simulated
async def test_a_server_that_returns_with_a_wrong_clock_follows_the_others(name):
    world = await started(3)
    machine = world.install.machines[name]
    machine.server.process.kill()
    machine.clock.wall_error_us -= 3 * SECOND_US
    machine.clock.booted_us = 0
    machine.start()
    await world.until("it has time", machine.server.core.time.now, 5, 0.01)
    assert await worst_error_us(world, 10) < 10_000


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("error_s", [-3600, -3, 3])
@simulated
async def test_time_starts_from_the_majority(error_s, seed):
    world = World(seed)
    world.install.machines[NAMES[seed % 3]].clock.wall_error_us += error_s * SECOND_US
    await world.started()
    assert await worst_error_us(world, 3) < 10_000


@simulated
async def test_time_jumps_to_follow_a_majority_only_at_an_operator_s_word():
    world = await started(3)
    for name in NAMES[1:]:
        world.install.machines[name].clock.wall_error_us += 30 * SECOND_US
    assert await worst_error_us(world, 10) < 10_000
    time = world.install.machines["s1"].server.core.time
    await time.accept(time.wanted_jump())
    await asyncio.sleep(4)
    assert all(abs(error_us - 30 * SECOND_US) < 10_000 for error_us in errors_us(world))


@simulated
async def test_a_small_error_is_steered_out_within_the_drift_that_nodes_allow():
    world = await started(3)
    before_us = errors_us(world)
    for machine in world.install.machines.values():
        machine.clock.wall_error_us += SECOND_US // 2
    await asyncio.sleep(40)
    for old_us, new_us in zip(before_us, errors_us(world), strict=True):
        assert 40 * 150 < new_us - old_us < 40 * 350


async def running_experiment(servers):
    world = await started(servers)
    await world.users.write(
        "create", world.experiment("alpha", ["cache-01"], block_us=20 * SECOND_US, blocks=6)
    )
    await asyncio.sleep(5)
    for machine in world.install.machines.values():
        machine.clock.wall_error_us -= 30 * SECOND_US
    return world


@pytest.mark.parametrize("servers", [1, 3])
@simulated
async def test_time_goes_back_neither_by_itself_nor_at_an_earlier_release_s_word(servers):
    world = await running_experiment(servers)
    assert await worst_error_us(world, 235) < 100_000
    time = world.install.machines["s1"].server.core.time
    await time.accept(time.wanted_jump())  # As a server of an earlier release would store it.
    assert await worst_error_us(world, 10) < 100_000
    assert all(error_us < -40_000 for error_us in errors_us(world))  # It steers towards them.


@pytest.mark.parametrize("servers", [1, 3])
@simulated
async def test_a_restart_begins_no_earlier_than_the_servers_left_off(servers):
    world = await running_experiment(servers)
    for machine in world.install.machines.values():
        machine.server.process.kill()
    for machine in world.install.machines.values():
        machine.start()
    await world.started()
    assert await worst_error_us(world, 5) < 5 * SECOND_US


DAY_US = 24 * 3600 * SECOND_US


def step_clocks(world, by_us):
    for machine in world.install.machines.values():
        machine.clock.wall_error_us += by_us


def shift_time(server, by_us):
    time_bounds = server.core.time.time_bounds
    server.core.time.follow(time_bounds._replace(then=Interval(*(us + by_us for us in time_bounds.then))))


async def set_back_as_0_5_0(world, by_us, marks=True):
    """That release followed wall clocks that were behind, and marked the experiments that it passed over."""
    servers = [each.server for each in world.install.machines.values() if each.server.process.running]
    catalog = servers[0].core.catalog
    to_us = catalog.known_now().middle_us - by_us
    for record in list(catalog.records.values()):
        if marks and to_us < record.end_us:
            put = {EXPERIMENTS + record.name: replace(record, repeated_from_us=to_us).stored()}
            await servers[0].process.spawn(catalog._write(lambda _, put=put: (put, None)))
    for server in servers:
        world.install.machines[server.core.membership.name].clock.wall_error_us -= by_us
        shift_time(server, -by_us)
        server.core.time._time._heard.clear()
    if marks:
        await servers[0].process.spawn(servers[0].core.time._meta.transact(put={SET_BACK: b"{}"}))


@pytest.mark.parametrize("servers", [1, 3])
@pytest.mark.parametrize("done, by_s", [(False, 7200), (True, 0)])
@simulated
async def test_time_resumes_at_a_backup_that_is_ahead_only_while_it_is_restored(servers, done, by_s):
    world = await started(servers)
    server = world.install.machines["s1"].server
    state = Restoration(done=done, backup="any", at_us=true_us() + 7200 * SECOND_US)
    await server.process.spawn(server.core.time._meta.transact(put=restoration_puts(state)))
    await asyncio.sleep(10)
    for _ in range(60):
        await asyncio.sleep(1)
        assert errors_us(world) == pytest.approx([by_s * SECOND_US] * servers, abs=5 * SECOND_US)


async def long_experiment(servers):
    world = await started(servers)
    await world.users.write(
        "create", world.experiment("alpha", ["cache-01"], block_us=1200 * SECOND_US, blocks=1008)
    )
    await asyncio.sleep(5)
    return world


async def restart(world, down_s=0, step_us=0, reboot=False):
    for machine in world.install.machines.values():
        machine.server.process.kill()
        machine.clock.booted_us += reboot * 77 * SECOND_US
    await asyncio.sleep(down_s)
    step_clocks(world, step_us)
    for machine in world.install.machines.values():
        machine.start()


async def has_time(world):
    cores = [machine.server.core for machine in world.install.machines.values()]
    await world.until("there is time", lambda: all(core.time.now() for core in cores), 30, 0.1)


@pytest.mark.parametrize("servers", [1, 3])
@pytest.mark.parametrize(
    ("step_us", "lasts_s"), [(30 * DAY_US, 5), (30 * DAY_US, 100), (600 * SECOND_US, 100)]
)
@simulated
async def test_clocks_that_are_ahead_skip_no_block(servers, step_us, lasts_s):
    world = await long_experiment(servers)
    step_clocks(world, step_us)
    assert await worst_error_us(world, lasts_s) < 100_000
    step_clocks(world, -step_us)
    assert await worst_error_us(world, 5) < 100_000


@simulated
async def test_a_brief_step_moves_nothing_between_experiments_either():
    world = await started(1)
    step_clocks(world, 30 * DAY_US)
    assert await worst_error_us(world, 5) < 10_000


@pytest.mark.parametrize(("servers", "step_us"), [(1, 3600 * SECOND_US), (3, 2 * DAY_US)])
@simulated
async def test_nor_does_a_far_step_that_lasts_since_it_could_not_be_undone(servers, step_us):
    world = await started(servers)
    step_clocks(world, step_us)
    assert await worst_error_us(world, 60) < 100_000


@pytest.mark.parametrize("servers", [1, 3])
@pytest.mark.parametrize("step_us", [30 * DAY_US, 600 * SECOND_US, -DAY_US])
@simulated
async def test_a_restart_carries_on_by_the_monotonic_clock(servers, step_us):
    world = await long_experiment(servers)
    await restart(world, 60, step_us)
    await has_time(world)
    assert await worst_error_us(world, 30) < 100_000


@pytest.mark.parametrize(("servers", "step_us"), [(1, 30 * DAY_US), (3, 30 * DAY_US), (1, 3600 * SECOND_US)])
@simulated
async def test_a_reboot_waits_out_a_clock_that_is_briefly_wrong(servers, step_us):
    world = await long_experiment(servers)
    await restart(world, 60, step_us, reboot=True)
    await asyncio.sleep(5)
    step_clocks(world, -step_us)
    await has_time(world)
    assert await worst_error_us(world, 5) < 100_000


@simulated
async def test_after_a_reboot_with_a_clock_that_stays_far_ahead_the_experiment_resumes_where_it_was():
    world = await long_experiment(1)
    await restart(world, 0, 30 * DAY_US, reboot=True)
    await has_time(world)
    assert await worst_error_us(world, 60) < 30 * SECOND_US


@pytest.mark.parametrize("servers", [1, 3])
@simulated
async def test_an_operator_can_accept_a_jump_once(servers):
    world = await long_experiment(servers)
    step_clocks(world, 600 * SECOND_US)
    await asyncio.sleep(3)
    core = world.install.machines[NAMES[servers - 1]].server.core
    await core.time.accept(core.time.wanted_jump())
    await asyncio.sleep(4)
    step_clocks(world, 600 * SECOND_US)
    await asyncio.sleep(40)
    assert all(abs(error_us - 600 * SECOND_US) < 100_000 for error_us in errors_us(world))
