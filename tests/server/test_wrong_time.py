"""No clock moves fleet time on its own word."""

import asyncio

import pytest

from switchback.clock import Interval, TimeBounds
from switchback.node.stamper import due
from switchback.server.fleet_time.start import Start
from switchback.server.fleet_time.state import Moment, TimeState
from switchback.server.fleet_time.walls import FURTHEST_US, Walls
from switchback.wire.stamp import Status
from tests.server.clients import CLUSTER
from tests.server.test_fleet_time import errors_us
from tests.server.test_time_under_faults import serving
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated

S, DAY = 1_000_000, 86_400_000_000
NOW = 1_800_000_000 * S


async def worst_node_error_us(world, seconds):
    worst_us = 0
    for _ in range(seconds * 20):
        await asyncio.sleep(0.05)
        for low_us, high_us in filter(None, (node.stream.now() for node in world.nodes)):
            worst_us = max(worst_us, low_us - true_us(), true_us() - high_us)
    return worst_us


async def after_a_pause_of_all(servers, pause_s, seed=1, block_s=4, wall_error_s=0, stops_wall=False):
    world = await serving(servers, seed, block_s=block_s, blocks=900)
    machines = world.install.machines.values()
    for machine in machines:
        machine.clock.wall_error_us += wall_error_s * S
    await asyncio.sleep(12 + world.random.random())
    for machine in machines:
        machine.server.process.pause()
    await asyncio.sleep(pause_s)
    for machine in machines:
        machine.clock.booted_us -= pause_s * S
        machine.clock.wall_error_us -= pause_s * S * stops_wall
        machine.server.process.resume()
    return world


@pytest.mark.parametrize("servers", [1, 3, 5])
@pytest.mark.parametrize("pause_s", [2, 20])
@pytest.mark.parametrize(("block_s", "wall_error_s"), [(4, 0), (4, 600), (4, -600), (1200, 0)])
@simulated
async def test_a_server_that_was_paused_does_not_make_a_node_sure_of_a_time_that_has_passed(
    servers, pause_s, block_s, wall_error_s
):
    world = await after_a_pause_of_all(servers, pause_s, 1, block_s, wall_error_s)
    assert await worst_node_error_us(world, 20) < 100_000
    assert max(map(abs, errors_us(world))) < 100_000


@pytest.mark.parametrize("servers", [1, 3])
@pytest.mark.parametrize("pause_s", [6, 20, 200])
@simulated
async def test_no_block_runs_twice_though_the_servers_wall_clocks_stood_still_too(servers, pause_s):
    world = await after_a_pause_of_all(servers, 0)
    confirmed = {node: [] for node in world.nodes}

    async def watch(seconds):
        for _ in range(seconds * 10):
            await asyncio.sleep(0.1)
            for node, blocks in confirmed.items():
                stamp = due(node.stream.grant_state, node.clock.monotonic_us())[0]["alpha"].stamp
                blocks += [stamp.block] if stamp and stamp.status is Status.CONFIRMED else []

    for machine in world.install.machines.values():
        machine.server.process.pause()
    await watch(pause_s)
    for machine in world.install.machines.values():
        machine.clock.hold_back(pause_s * S)
        machine.server.process.resume()
    reached = max(map(max, confirmed.values()))
    await watch(pause_s + 20)
    assert all(blocks == sorted(blocks) and blocks[-1] > reached + 2 for blocks in confirmed.values())


@pytest.mark.parametrize("servers", [1, 3])
@pytest.mark.parametrize("wall_error_s", [0, 600])
@simulated
async def test_nodes_whose_clocks_leap_move_nothing(servers, wall_error_s):
    world = await after_a_pause_of_all(servers, 0, wall_error_s=wall_error_s)
    for node in world.nodes:
        node.clock.booted_us += 20 * S
    await asyncio.sleep(15)
    assert max(map(abs, errors_us(world))) < 50_000
    assert await worst_node_error_us(world, 1) < 100_000


async def worst_node_error_after_leaps_us(seed, leap_s, one_is_down=False):
    world = await serving(3, seed, block_s=4, blocks=900)
    for _ in range(8):
        world.node(CLUSTER, rate=1)
    machines, worst_us = list(world.install.machines.values()), 0
    if one_is_down:
        machines.pop().server.process.kill()
    for machine in machines:
        await asyncio.sleep(8 + world.random.random())
        machine.clock.hold_back(-int(leap_s * S))
        worst_us = max(worst_us, await worst_node_error_us(world, 5))
        machine.clock.wall_error_us -= int(leap_s * S)
    return worst_us


@pytest.mark.parametrize("leap_s", [0.6, 3, 12])
@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_no_node_gets_the_time_that_both_clocks_of_one_server_leapt_to(seed, leap_s):
    assert await worst_node_error_after_leaps_us(seed, leap_s) < 100_000


@pytest.mark.parametrize("leap_s", [1.2, 3, 12])
@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_a_short_leap_moves_nothing_while_the_third_server_is_down(seed, leap_s):
    assert await worst_node_error_after_leaps_us(seed, leap_s, one_is_down=True) < 100_000


@pytest.mark.parametrize("seed", range(6))
@simulated
async def test_servers_that_only_stalled_take_no_time_from_one_whose_clocks_stood_still_meanwhile(
    seed, caplog
):
    world = await after_a_pause_of_all(3, 0, seed)
    machines = list(world.install.machines.values())
    for machine in machines:
        machine.server.process.pause()
    await asyncio.sleep(3)
    world.random.shuffle(machines)
    machines[0].clock.hold_back(3 * S)
    for machine in machines:
        machine.server.process.resume()
        await asyncio.sleep(0.2)
    assert await worst_node_error_us(world, 10) < 100_000
    assert "moves its time by -" not in caplog.text and "moves its time by +" in caplog.text


@pytest.mark.parametrize("wall_error_s", [0, -600])
def test_one_step_of_the_wall_clock_bears_out_only_one_jump(wall_error_s):
    time = TimeState("s1", "boot", 1)
    time.time_bounds = TimeBounds(0, Interval(NOW, NOW))
    for at_s, step_s, word_s in (10, 0, 0), (11, 2, 2), (20, 2, 4):
        time.start.witness("node", NOW + word_s * S, 0)
        time.make_up_lost_time(Moment(at_s * S, NOW + (at_s + step_s + wall_error_s) * S, "s1", 1))
        assert time.time_bounds.offset_us == NOW + step_s * S


@simulated
async def test_an_experiment_that_is_over_costs_nothing_when_the_date_is_put_right():
    stream = (await serving(1, blocks=12)).nodes[0].stream
    now_us, time_bounds = stream.clock.monotonic_us(), stream.grant_state.time_bounds
    for by_us in DAY, 0:
        stream.on_time_bounds(TimeBounds(now_us, Interval(*(us + by_us for us in time_bounds.at(now_us)))))
    assert stream.grant_state.experiments and not stream.grant_state.may_lag_us


def test_two_steps_of_a_wall_clock_do_not_pass_the_limit_on_one():
    time = TimeState("s1", "boot", 1)
    time.time_bounds = TimeBounds(0, Interval(NOW, NOW))
    for at_s in range(90):
        ahead_us = at_s // 30 * 14 * 60 * S
        time.keep(Moment(at_s * S, NOW + at_s * S + ahead_us, "s1", 1), None)
    assert time.time_bounds.offset_us - NOW <= S


def test_a_server_that_has_never_run_does_not_take_a_date_a_year_ahead():
    walls, start = Walls(NOW + 365 * DAY, clocks=3, spread_us=0, steady_us=60 * S), Start()
    chosen = [start.choose(NOW, walls, NOW + 3600 * S, at_s * S) for at_s in range(120)]
    assert chosen[-1] and all(each.low_us <= NOW + FURTHEST_US for each in chosen if each)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nodes alone do not outvote the servers.")
@simulated
async def test_nodes_are_not_set_back_by_a_lone_server_whose_wall_clock_stood_still_too():
    world = await after_a_pause_of_all(1, 20, stops_wall=True)
    assert await worst_node_error_us(world, 20) < 100_000
