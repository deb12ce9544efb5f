"""A server's fault, a slow one or a wrong clock after a reboot costs the nodes no good data."""

import asyncio
from collections import Counter

import pytest

from switchback.clock import SECOND_US
from switchback.server.placement.health import Health
from switchback.server.results.survey import of_fleet_time
from tests.server.clients import CLUSTER, started
from tests.server.test_fleet_time import errors_us, has_time, long_experiment, restart, worst_error_us
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.network import Network
from verification.simulation.rawlog import Stored

HOUR_US = 3600 * SECOND_US


async def serving(servers, seed=1, block_s=1, blocks=40):
    world = await started(servers, seed)
    for _ in range(4):
        world.node(CLUSTER, rate=20)
    experiment = world.experiment("alpha", [CLUSTER], block_us=block_s * SECOND_US, blocks=blocks)
    await world.users.write("create", experiment)
    await asyncio.sleep(8)
    return world


def doubted(world):
    return sum(row.clock_in_doubt for row in Stored(world.install).logs[CLUSTER].rows)


def keeper(world):
    return world.install.machines["s1"].server.core.membership.assignment.time_keeper


def slow_down_calls(world, monkeypatch, there_s, back_s):
    """Those between servers."""
    call = world.network.call

    async def slow(caller, callee, work):
        between = caller.place in world.install.machines and callee.place in world.install.machines
        await asyncio.sleep(there_s * between)
        answer = await call(caller, callee, work)
        await asyncio.sleep(back_s * between)
        return answer

    monkeypatch.setattr(world.network, "call", slow)


@pytest.mark.parametrize("how", ["keeper lost", "all restarted"])
@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_servers_that_know_the_time_only_roughly_contradict_no_node(monkeypatch, how, seed):
    world = await serving(3, seed, blocks=90)
    slow_down_calls(world, monkeypatch, 0.2, 0)
    await asyncio.sleep(60)
    if how == "keeper lost":
        world.install.machines[keeper(world)].server.process.kill()
    else:
        await restart(world, 2)
    await world.all_seal()
    assert doubted(world) == 0


@pytest.mark.parametrize("servers", [1, 3])
@pytest.mark.parametrize("wrong_us", [0, 400_000, -400_000, 60 * SECOND_US, 3 * HOUR_US, -3 * HOUR_US])
@simulated
async def test_after_a_reboot_the_nodes_say_how_long_it_took(servers, wrong_us):
    world = await serving(servers, block_s=2, blocks=30)
    await restart(world, 10, wrong_us, reboot=True)
    await has_time(world)
    assert max(map(abs, errors_us(world))) < 20_000
    await world.all_seal()
    assert doubted(world) == 0
    assert all(seal.counts["included"] for _, seal in world.evidence.seen)


@simulated
async def test_a_long_outage_is_crossed_if_the_nodes_bear_it_out():
    world = await long_experiment(1)
    world.node(CLUSTER, rate=0)
    await asyncio.sleep(5)
    await restart(world, 1800, reboot=True)
    await has_time(world)
    assert await worst_error_us(world, 3) < SECOND_US


@simulated
async def test_with_no_node_to_ask_a_lone_clock_skips_no_hours():
    world = await long_experiment(1)
    await restart(world, 5, 3 * HOUR_US, reboot=True)
    await has_time(world)
    assert await worst_error_us(world, 30) < 10 * SECOND_US
    (concern,) = of_fleet_time(world.install.machines["s1"].server.core.time.wanted_jump())
    assert concern.text.startswith("The servers' wall clocks are 3h") and "ahead of" in concern.text


@simulated
async def test_one_frozen_node_does_not_outvote_the_clocks_and_another_node():
    world = await serving(1, block_s=2, blocks=30)
    await restart(world, 20, reboot=True)
    time, now_us = (
        world.install.machines["s1"].server.core.time,
        world.install.machines["s1"].clock.monotonic_us(),
    )
    for stream, behind_s in ("a", 15), ("b", 15), ("c", 0):
        time.witness(stream, true_us() - behind_s * SECOND_US - now_us)
    await has_time(world)
    assert await worst_error_us(world, 3) < 20_000


@simulated
async def test_a_lone_node_that_is_a_little_off_does_not_rule_out_the_wall_clock():
    world = await long_experiment(1)
    await restart(world, 5, reboot=True)
    machine = world.install.machines["s1"]
    machine.server.core.time.witness("slewed", true_us() + 180_000 - machine.clock.monotonic_us())
    await has_time(world)
    now = machine.server.core.time.now()
    assert now.low_us < true_us() < true_us() + 180_000 < now.high_us


@simulated
async def test_nodes_whose_word_came_slowly_do_not_set_time_back():
    world = await long_experiment(1)
    await restart(world, 5, reboot=True)
    machine = world.install.machines["s1"]
    for delay_us in 60_000, 70_000, 80_000:
        machine.server.core.time.witness(str(delay_us), true_us() - delay_us - machine.clock.monotonic_us())
    await has_time(world)
    now = machine.server.core.time.now()
    assert now.low_us < true_us() - 70_000 and true_us() < now.high_us


@pytest.mark.parametrize("is_wall_fast", [False, True])
@pytest.mark.parametrize("servers", [1, 3])
@simulated
async def test_nor_do_hellos_that_a_lost_packet_holds_up_after_a_reboot(servers, is_wall_fast, monkeypatch):
    """A fast wall clock looks the same to the server, if its own half of the handshake is what was late."""
    world, connect = await serving(servers, block_s=2, blocks=20), Network.connect

    async def late(network, caller, address):
        socket = await connect(network, caller, address)
        if address in world.install.addresses and is_wall_fast:
            await asyncio.sleep(0.4)
        elif address in world.install.addresses:
            write, later = socket.write, asyncio.get_running_loop().call_later
            socket.write = lambda data: later(0.4, write, data)
        return socket

    monkeypatch.setattr(Network, "connect", late)
    await restart(world, 10, 300_000 * is_wall_fast, reboot=True)
    await has_time(world)
    times = [machine.server.core.time.now() for machine in world.install.machines.values()]
    assert all(now.low_us <= true_us() <= now.high_us for now in times)


@pytest.mark.parametrize("reboot", [False, True])
@pytest.mark.parametrize("seed", range(5))
@simulated
async def test_time_is_back_soon_after_the_metadata_store(reboot, seed):
    world = await serving(3, seed)
    heal = world.network.cut(("s",), ("etcd",))
    await restart(world, 5, reboot=reboot)
    await asyncio.sleep(3)
    heal()
    healed_us = true_us()
    await has_time(world)
    assert true_us() - healed_us < (2.5 if reboot else 1.5) * SECOND_US


@simulated
async def test_servers_whose_answers_take_seconds_keep_their_time_and_stay_able(monkeypatch):
    world = await started(3)
    slow_down_calls(world, monkeypatch, 1, 1)
    await asyncio.sleep(4)
    healths = Counter()
    for _ in range(300):
        await asyncio.sleep(0.1)
        healths.update(machine.server.core.health.own() for machine in world.install.machines.values())
    assert set(healths) == {Health.UP}
    assert await worst_error_us(world, 1) < 20_000


@simulated
async def test_such_servers_also_get_time_back_after_a_reboot(monkeypatch):
    world = await started(3)
    slow_down_calls(world, monkeypatch, 1, 0)
    await restart(world, 5, reboot=True)
    await has_time(world)
    assert all(
        (now := machine.server.core.time.now()).low_us - 10_000 < true_us() < now.high_us + 10_000
        for machine in world.install.machines.values()
    )
