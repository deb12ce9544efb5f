"""What is seen is acted on at once: a process that has ended, and a halt."""

import asyncio
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from switchback.clock import SECOND_US
from switchback.node.link.dialer import SCATTER_S, Dialer
from switchback.server.catalog.scope import Scope
from switchback.server.halting import halt_status
from switchback.server.halting.halt_status import unheard_in
from switchback.server.http import status
from switchback.server.placement.assignment import ASSIGNMENT, decode_assignment
from switchback.server.placement.health import DOWN_AFTER_US, OVERDUE_US, Health, HealthMonitor
from switchback.server.placement.heartbeat import Heartbeat
from switchback.wire.calling import Caller
from tests.server.clients import started
from verification.simulation.clocks import true_us
from verification.simulation.crowd import starve
from verification.simulation.loop import simulated


async def found_dead_after_us(strike, starved_s=0):
    """Since its last heartbeat, or since the strike if it was starved until then."""
    world = await started(3)
    await asyncio.sleep(5)
    victim, witness, _ = (machine.server for machine in world.install.machines.values())
    await starve(victim.process, world.random, starved_s)
    writes = (write for write in world.install.metadata.writes if write.key == ASSIGNMENT)
    assert all(each.live for write in writes for each in decode_assignment(write.value).servers.values())
    beat_us = true_us() - (0 if starved_s else victim.core.health.silent_us())
    strike(victim.process)
    while witness.core.membership.servers["s1"].live:
        await asyncio.sleep(0.01)
    return true_us() - beat_us


@simulated
async def test_a_server_whose_port_refuses_is_dead_once_its_heartbeat_is_overdue():
    assert OVERDUE_US <= await found_dead_after_us(lambda process: process.kill()) < DOWN_AFTER_US


@simulated
async def test_a_server_that_is_only_silent_is_given_longer():
    assert await found_dead_after_us(lambda process: process.pause()) >= DOWN_AFTER_US


@simulated
async def test_a_busy_server_lives_and_is_found_dead_as_soon_as_any_once_it_is_killed():
    assert await found_dead_after_us(lambda process: process.kill(), starved_s=30) < DOWN_AFTER_US


@simulated
async def test_a_busy_server_that_falls_silent_is_given_a_few_seconds_more():
    assert await found_dead_after_us(lambda process: process.pause(), starved_s=30) < 6 * SECOND_US


@pytest.mark.parametrize(
    ("last", "apart_s"), [({}, 3), ({"slack_us": 4 * SECOND_US}, 7), ({"took_us": SECOND_US}, 6)]
)
def test_a_slow_server_is_given_longer_before_it_is_said_to_take_no_calls(last, apart_s):
    health, now_us = HealthMonitor(SimpleNamespace(monotonic_us=lambda: now_us), 2), 0
    beat = Heartbeat(name="s2", api_url="", ingest_address="", pid=0, data_dir="", able=True, at_us=1)
    health.called("s2", answered=True, **last)
    while not health.contact.apart:
        health.called("s2", answered=False)
        health.heartbeat_written(now_us := now_us + SECOND_US)
        health.saw({"s2": (beat, now_us)}, 1)
    assert now_us == apart_s * SECOND_US


@pytest.mark.parametrize(
    ("its_s", "others_s", "redial_s", "refuses", "dead_s"),
    [
        (4, [3, 3, 3], 8, False, 6),
        (0, [3, 3, 3], 8, False, 5),
        (12, [3, 3, 3], 8, False, 10),
        (4, [3, 0, 0], 8, False, 3),
        (4, [3, 3, 3], 0, False, 3),
        (4, [3, 3, 3], 8, True, 1.25),
        (0, [0, 0, 0], 8, False, 2),
    ],
    ids=[
        "busy",
        "as the others",
        "at most",
        "most are idle",
        "a small install",
        "it has ended",
        "all are idle",
    ],
)
def test_while_most_are_busy_a_silent_server_keeps_its_shards_for_longer(
    its_s, others_s, redial_s, refuses, dead_s
):
    health, now_us = HealthMonitor(SimpleNamespace(monotonic_us=lambda: now_us), 2), 1
    beat = Heartbeat(name="s2", api_url="", ingest_address="", pid=0, data_dir="", able=True, at_us=1)
    health.redial_us = redial_s * SECOND_US
    for number, slack_s in enumerate([its_s, *others_s], 2):
        health.called(f"s{number}", answered=True, slack_us=slack_s * SECOND_US)
    health.called("s2", answered=False)
    if refuses:
        health.refused_by("s2")
    while health.of_server("s2") is not Health.DOWN:
        health.heartbeat_written(now_us := now_us + SECOND_US // 4)
        health.saw({"s2": (beat, 7)}, now_us)
    assert now_us - 1 == dead_s * SECOND_US


def test_a_heartbeat_stands_still_only_from_when_it_was_read():
    """Between regions, the read of all heartbeats can come long after the reader's own."""
    health = HealthMonitor(SimpleNamespace(monotonic_us=lambda: now_us), 2)
    beat = Heartbeat(name="far", api_url="", ingest_address="", pid=0, data_dir="", able=True)
    verdicts = []
    for sent_ms, read_ms in (0, 1500), (1600, 1700), (2100, 2200), (3600, 3700):
        now_us = sent_ms * 1000 + 1
        health.heartbeat_written(now_us)
        now_us = read_ms * 1000
        health.saw({"far": (beat, 7)}, None)
        verdicts.append(health.of_server("far"))
    assert verdicts == [Health.UP, Health.UP, Health.UP, Health.DOWN]


@pytest.mark.parametrize("seed", range(5))
@simulated
async def test_a_node_whose_batch_waits_does_not_sit_out_a_large_fleet_s_time_between_calls(seed):
    async def connect(address, call):
        return address

    dialer, began_us = Dialer(["s1", "s2"], connect, Random(seed), Caller), true_us()
    dialer.set_redial(20)
    dialer.welcomed(["s1", "s2"])
    dialer.scatter_briefly()
    await dialer.connect()
    assert true_us() - began_us <= SCATTER_S * SECOND_US


@simulated
async def test_idle_nodes_show_within_seconds_that_a_halt_has_reached_them():
    world = await started(3)
    await world.users.write("create", world.experiment("alpha", ["cache"], block_us=1200 * SECOND_US))
    for _ in range(8):
        world.node("cache", rate=0.001)
    await asyncio.sleep(15)
    server = world.install.owner("cache").server
    halt, shard = await server.core.catalog.halt("alpha"), server.shards["cache"]
    assert unheard_in(shard.state, halt, halt.halted_us, lambda _: ()).count == 8
    await asyncio.sleep(4.3)
    assert unheard_in(shard.state, halt, halt.halted_us, lambda _: ()).count == 0


@simulated
async def test_a_server_reads_a_halt_before_it_says_what_that_has_left_on_treatment(monkeypatch):
    world = await started(3)
    await world.users.write("create", world.experiment("alpha", ["cache"], block_us=1200 * SECOND_US))
    await asyncio.sleep(5)
    first, second, _ = (machine.server.core for machine in world.install.machines.values())
    monkeypatch.setattr(status, "get", lambda _, handler: handler)
    monkeypatch.setattr(status, "caller", lambda _: SimpleNamespace(scope=Scope()))
    monkeypatch.setattr(status, "exposures_of", lambda _, record, __: record)
    *_, exposure = status.routes(second, SimpleNamespace(reports=AsyncMock(return_value=[])), None)
    halt = await first.catalog.halt("alpha")
    assert second.catalog.record_of("alpha").halted_us is None
    assert (await exposure(SimpleNamespace(match_info={"name": "alpha"}))).halted_us == halt.halted_us


@simulated
async def test_a_report_reads_a_stream_s_waiting_batch_once_however_many_stops_there_are(monkeypatch):
    world, names, read = await started(3), ("alpha", "beta", "gamma"), []
    for name in names:
        await world.users.write("create", world.experiment(name, ["cache"], block_us=1200 * SECOND_US))
    for _ in range(4):
        world.node("cache", rate=0.001)
    await asyncio.sleep(15)
    server = world.install.owner("cache").server
    halts = [await server.core.catalog.halt(name) for name in names]
    monkeypatch.setattr(halt_status, "_waiting_reports", lambda sender: read.append(sender) or ())
    unheard = halt_status.halt_status_of(server.shards["cache"], halts).unheard
    assert [unheard[name].count for name in names] == [4] * 3 and len(read) == 4
