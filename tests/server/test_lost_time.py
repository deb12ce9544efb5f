"""One server's monotonic clock stands still or is slewed. Fleet time goes on as before."""

import asyncio
import time

import pytest

from switchback.api.status import Jump
from switchback.clock import SECOND_US, Interval
from switchback.node.dating import STEADY_AFTER_US
from switchback.server.fleet_time.steady_clock import SteadyClock
from switchback.server.placement.workers import Slot
from switchback.wire.messages import Ping, Pong
from switchback.wire.stamp import Status
from tests.node.world import World as NodeWorld
from tests.server.clients import CLUSTER, RawClient, started
from tests.server.test_fleet_time import errors_us, set_back_as_0_5_0, shift_time, step_clocks
from tests.server.test_time_under_faults import keeper, serving
from tests.simulation.test_one_speaker import included
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored


@pytest.mark.parametrize("pause_s", [0.6, 1.5, 8])
@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_a_keeper_whose_clock_stood_still_sets_nobody_back(pause_s, seed):
    world = await serving(3, seed)
    await asyncio.sleep(10 + world.random.random())
    paused = world.install.machines[keeper(world)]
    others = [machine.server.core for machine in world.install.machines.values() if machine is not paused]
    paused.server.process.pause()
    await asyncio.sleep(pause_s)
    paused.clock.booted_us -= int(pause_s * SECOND_US)
    paused.server.process.resume()
    for _ in range(150):
        await asyncio.sleep(0.1)
        assert all(abs(core.time.now().middle_us - true_us()) < 50_000 for core in others)
    assert max(map(abs, errors_us(world))) < 50_000


@pytest.mark.parametrize(("pause_s", "starts_s"), [(0.6, 0), (0.6, 0.6), (0.6, 0.9), (1.8, 2.1), (8, 8)])
@pytest.mark.parametrize("seed", [1, 3])
@simulated
async def test_a_server_that_reboots_beside_such_a_keeper_sets_nobody_back(pause_s, starts_s, seed):
    world = await serving(3, seed)
    await asyncio.sleep(10 + world.random.random())
    paused = world.install.machines[keeper(world)]
    rebooted, steady = (machine for machine in world.install.machines.values() if machine is not paused)
    rebooted.server.process.kill()
    rebooted.clock.booted_us += 3600 * SECOND_US
    asyncio.get_running_loop().call_later(starts_s, rebooted.start)
    paused.server.process.pause()
    await asyncio.sleep(pause_s)
    paused.clock.hold_back(int(pause_s * SECOND_US))
    paused.server.process.resume()
    for _ in range(100):
        await asyncio.sleep(0.1)
        for machine in rebooted, steady:
            assert (now := machine.server.core.time.now()) is None or true_us() - now.high_us < 50_000
    assert max(map(abs, errors_us(world))) < 50_000


@pytest.mark.parametrize("how", ["restart", "reboot", "reboot one"])
@simulated
async def test_servers_that_restart_as_another_wakes_keep_their_time_though_every_wall_clock_is_behind(how):
    world = await serving(3, block_s=2, blocks=44)
    step_clocks(world, -600 * SECOND_US)
    await restart_as_another_wakes(world, how, stops_wall=False)


@pytest.mark.parametrize("how", ["restart", "reboot", "reboot one"])
@pytest.mark.parametrize(
    ("stops_wall", "accepted_s"),
    [(False, 0), (True, 0), (False, -5), (False, -600)],
)
@simulated
async def test_servers_that_restart_as_another_wakes_run_no_sealed_block_again(how, stops_wall, accepted_s):
    world = await serving(3, block_s=2, blocks=44)
    server = world.install.machines["s1"].server
    await server.process.spawn(
        server.core.time.accept(Jump(true_us() - 60 * SECOND_US, accepted_s * SECOND_US))
    )
    await restart_as_another_wakes(world, how, stops_wall)


@pytest.mark.parametrize("how", ["restart", "reboot", "reboot one"])
@pytest.mark.parametrize("stops_wall", [False, True])
@simulated
async def test_nor_do_they_take_its_time_once_that_has_passed_where_they_left_off(how, stops_wall):
    await restart_as_another_wakes(await serving(3, block_s=2, blocks=60), how, stops_wall, after_s=35)


@pytest.mark.parametrize("how", ["restart", "reboot", "reboot one"])
@pytest.mark.parametrize("step_s", [-600, 600])
@simulated
async def test_nor_if_the_wall_clocks_are_far_from_fleet_time(step_s, how):
    world = await serving(3, block_s=2, blocks=60)
    step_clocks(world, step_s * SECOND_US)
    await restart_as_another_wakes(world, how, stops_wall=False, after_s=35)


async def restart_as_another_wakes(world, how, stops_wall, after_s=1):
    paused, *others = world.install.machines.values()
    paused.server.process.pause()
    await asyncio.sleep(30)
    for machine in others:
        machine.server.process.kill()
        machine.clock.booted_us += 77 * SECOND_US * (how != "restart")
    await asyncio.sleep(10)
    paused.clock.booted_us -= 40 * SECOND_US
    paused.clock.wall_error_us -= 40 * SECOND_US * stops_wall
    paused.server.process.resume()
    await asyncio.sleep(after_s)
    others[0].start()
    await asyncio.sleep(12 * (how == "reboot one"))
    others[1].start()
    await asyncio.sleep(12)
    assert max(map(abs, errors_us(world))) < 50_000
    await world.settle()
    assert_every_row_is_counted_or_late(world)


@pytest.mark.parametrize("restarted", [(), ("s2",), ("s1", "s2")])
@pytest.mark.parametrize("seed", range(2))
@simulated
async def test_a_server_that_was_down_as_0_5_0_set_time_back_takes_nobody_ahead(restarted, seed):
    world = await started(3, seed)
    machines, back_us = world.install.machines, 600 * SECOND_US
    machines["s3"].server.process.kill()
    await set_back_as_0_5_0(world, back_us)
    await asyncio.sleep(12)
    for name in restarted:
        machines[name].server.process.kill()
    for machine in machines.values():
        machine.start()
    for _ in range(100):
        await asyncio.sleep(0.1)
        times = [machine.server.core.time.now() for machine in machines.values()]
        assert all(now.high_us < true_us() - back_us // 2 for now in times if now)
    assert all(times)


@simulated
async def test_a_server_that_wakes_alone_gives_no_node_its_old_time():
    world = await serving(3, block_s=2, blocks=44)
    paused, *others = world.install.machines.values()
    paused.server.process.pause()
    await asyncio.sleep(30)
    for machine in others:
        machine.server.process.kill()
    paused.clock.hold_back(30 * SECOND_US)
    paused.server.process.resume()
    for _ in range(150):
        await asyncio.sleep(0.1)
        assert all(true_us() - node.stream.now().high_us < SECOND_US for node in world.nodes)


def assert_every_row_is_counted_or_late(world):
    log, ends_us = Stored(world.install).logs[CLUSTER], world.records()[0].end_us
    first_us = log.seals[0].plan.start_us
    counted = sum(sum(seal.counts.values()) for seal in log.seals) + sum(note.count for note in log.late)
    assert counted == sum(first_us <= row.time_us < ends_us for row in log.rows)


@pytest.mark.parametrize("steps_s", [(-20, 20), (-20,), (-6,), (4, -4), (-80, *[0] * 9)])
@simulated
async def test_an_owner_takes_no_step_while_its_time_is_behind_its_seals(steps_s):
    world = await serving(1, block_s=2, blocks=30)
    await asyncio.sleep(22)
    for by_s in steps_s:
        shift_time(world.install.machines["s1"].server, by_s * SECOND_US)
        await asyncio.sleep(8)
    await asyncio.sleep(20)
    await world.settle()
    assert_every_row_is_counted_or_late(world)


def test_a_servers_clock_ignores_a_slew_and_counts_sleep(monkeypatch):
    clocks_s = {time.CLOCK_MONOTONIC_RAW: 100, time.CLOCK_MONOTONIC: 90, time.CLOCK_BOOTTIME: 95}
    monkeypatch.setattr(time, "clock_gettime_ns", lambda which: clocks_s[which] * 10**9)
    began_us = (clock := SteadyClock()).monotonic_us()
    for which, passed_s in zip(clocks_s, (12, 13, 13 + 60), strict=True):
        clocks_s[which] += passed_s
    assert clock.monotonic_us() - began_us == (12 + 60) * SECOND_US


async def after_short_pauses(seed):
    world = await serving(3, seed, block_s=4, blocks=12)
    for _ in range(8):
        world.node(CLUSTER, rate=30)
    (record,) = world.records()
    start_us, block_us = record.experiment.start_us, record.experiment.block_us
    followers = [machine for machine in world.install.machines.values() if machine.name != keeper(world)]
    for block in range(4, 12, 2):
        paused = followers[block // 2 % 2]
        await asyncio.sleep((start_us + block * block_us - true_us()) / SECOND_US - 1.9)
        paused.server.process.pause()
        await asyncio.sleep(1.8)
        paused.clock.booted_us -= 1_800_000
        paused.server.process.resume()
    await world.settle()
    return world


@pytest.mark.parametrize("seed", range(4))
@simulated
async def test_no_row_is_included_in_the_wrong_block_after_a_short_pause_of_a_door_s_machine(seed):
    world = await after_short_pauses(seed)
    rows = list(included(Stored(world.install).logs[CLUSTER]))
    finished_us = [(plan, world.evidence.requests[row.n].finished_us) for plan, row in rows]
    assert len(rows) > 5000 and all(
        p.start_us - 50_000 <= at_us < p.end_us + 50_000 for p, at_us in finished_us
    )


@pytest.mark.parametrize("seed", range(4))
@simulated
async def test_no_node_confirms_a_block_that_has_ended_after_a_short_pause_of_a_door_s_machine(seed):
    world = await after_short_pauses(seed)
    log = Stored(world.install).logs[CLUSTER]
    ends_us = {seal.plan.block: seal.plan.end_us for seal in log.seals}
    late_us = [
        world.evidence.requests[row.n].began_us - ends_us[row.stamps[0].block]
        for row in log.rows
        if len(row.stamps) == 1 and row.stamps[0].status == Status.CONFIRMED
    ]
    assert max(late_us) < 50_000


@pytest.mark.parametrize("pause_s", [0.6, 1.8, 9])
@pytest.mark.parametrize(("servers", "of_keeper"), [(3, False), (3, True), (5, True)])
@simulated
async def test_a_node_that_starts_as_a_server_wakes_gets_the_right_time(servers, of_keeper, pause_s):
    world = await serving(servers)
    paused = next(m for m in world.install.machines.values() if (m.name == keeper(world)) == of_keeper)
    await asyncio.sleep(10.1)
    paused.server.process.pause()
    await asyncio.sleep(pause_s)
    paused.clock.hold_back(int(pause_s * SECOND_US))
    paused.server.process.resume()
    nodes = [world.node(CLUSTER) for _ in range(15)]
    for _ in range(200):
        await asyncio.sleep(0.01)
        assert all(true_us() - now.high_us < 50_000 for node in nodes if (now := node.stream.now()))
    assert any(node.stream.ready for node in nodes)


@pytest.mark.parametrize("vague", [False, True])
@simulated
async def test_a_door_checks_its_time_again_for_a_ping_that_asks(vague):
    world = await serving(3)
    behind = next(m for m in world.install.machines.values() if m.name != keeper(world))
    client = await RawClient.connect(world, f"{behind.name}:7400", hello=True)
    await asyncio.sleep(3)
    time_bounds = behind.server.core.time.time_bounds
    stale = time_bounds._replace(
        then=Interval(*(us - SECOND_US for us in time_bounds.then))
    )  # As after a pause.
    behind.server.core.time.follow(stale)
    behind.server.workers[Slot("door", 1)].door._time = stale
    client.say(Ping(0, vague=vague))
    pong = await client.next(Pong)
    assert (true_us() - pong.high_us < 50_000) == vague


@pytest.mark.parametrize("seed", range(4))
@simulated
async def test_an_idle_node_that_is_set_back_asks_again_as_soon_as_an_answer_would_settle_it(seed):
    """Until then its grants count as expired, if the time that it had before is past their end."""
    with NodeWorld(seed) as world:
        world.long_blocks()
        node = await world.ready_node()
        await asyncio.sleep(30)
        node.clock.booted_us += 3600 * SECOND_US
        while not node.stream.grant_state.may_lag_us:
            await asyncio.sleep(0.1)
        await asyncio.sleep(STEADY_AFTER_US / SECOND_US + 0.2)
        assert not node.stream.grant_state.may_lag_us
        world.platform.violations.clear()  # The stand-in server objects to any clock that is ahead.


@pytest.mark.parametrize("stall_s", [0, 0.8])
@simulated
async def test_a_node_asks_for_that_only_after_a_slow_first_pong(stall_s):
    with NodeWorld() as world:
        world.stalled_until_s = asyncio.get_running_loop().time() + stall_s
        await world.ready_node()
        await asyncio.sleep(5)
        assert [n for n, ping in enumerate(world.heard(Ping)) if ping.vague] == ([1] if stall_s else [])
