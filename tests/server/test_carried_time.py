"""Servers that restart together each carry fleet time on by their own clocks, which have drifted apart."""

import asyncio

import pytest

from verification.simulation.loop import simulated
from verification.simulation.world import World


@pytest.mark.parametrize("drifts_ppm", [(-100, 0, 100), (100, 0, -100), (100, -100, 0)])
@simulated
async def test_the_keeper_s_time_then_lies_in_every_server_s_interval(drifts_ppm):
    world = World(1, 3)
    machines = world.install.machines.values()
    for machine, drift_ppm in zip(machines, drifts_ppm, strict=True):
        machine.clock.drift_ppm = drift_ppm
    await world.started()
    await asyncio.sleep(6)
    for machine in machines:
        machine.server.process.kill()
    await asyncio.sleep(60)
    world.network.latency_s = 0.02
    for machine in machines:
        machine.start()
    await world.started()
    intervals = [machine.server.core.time.now() for machine in machines]
    assert max(each.low_us for each in intervals) <= min(each.high_us for each in intervals)


@simulated
async def test_a_reboot_between_experiments_contradicts_no_node():
    world = World(1, 3)
    await world.started()
    node = world.node("cache-01", rate=0)
    await asyncio.sleep(6)
    before = node.stream.grant_state.time_bounds
    for machine in world.install.machines.values():
        machine.server.process.kill()
        machine.clock.booted_us += 1
        machine.clock.wall_error_us += 12_000
        machine.start()
    await world.started()
    ours, theirs = before.at(node.clock.monotonic_us()), machine.server.core.time.now()
    assert ours.low_us <= theirs.high_us and theirs.low_us <= ours.high_us
