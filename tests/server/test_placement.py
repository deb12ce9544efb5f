"""Where shards go as servers and workers come and go. Production code runs here, on virtual time."""

import asyncio
from collections import Counter

import msgspec
import pytest

from switchback.server.halting.halts import AskedHalt
from switchback.server.placement import load
from switchback.server.placement.assignment import ASSIGNMENT, decode_assignment
from switchback.server.placement.heartbeat import SERVERS, Heartbeat
from switchback.server.placement.workers import Slot
from tests.server.clients import CLUSTER, started
from verification.simulation import meta
from verification.simulation.loop import simulated
from verification.simulation.servers import Install

CLUSTERS = [f"cache-{number:02}" for number in range(1, 401)]
FAULTS = ["crash", "pause", "isolation", "cut from etcd", "cut from peers"]


def assignment(world):
    return decode_assignment(world.install.metadata.entries[ASSIGNMENT].value)


def owners(world):
    servers = [machine.server for machine in world.install.machines.values()]
    return [core for s in servers for slot, core in s.owners.items() if s.workers[slot].process.running]


def holders(world):
    """By shard, the epoch and the name of the process with the latest claim."""
    claims = [
        (shard.epoch, core.membership.name, name)
        for core in owners(world)
        for name, shard in core.shards.items()
        if shard.held
    ]
    return {name: (epoch, holder) for epoch, holder, name in sorted(claims)}


def strike(world, machine, fault):
    if fault in ("crash", "pause"):
        machine.server.process.kill() if fault == "crash" else machine.server.process.pause()
    else:
        world.network.cut((machine.name,), ({"isolation": "", "cut from etcd": "etcd"}.get(fault, "s"),))


def cluster_on(world, server):
    return next(name for name in CLUSTERS if assignment(world).default_owner(name).server == server)


async def create(world, clusters):
    await world.users.write("create", world.experiment("alpha", clusters, block_us=1_200_000_000, blocks=2))


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("assigns", [False, True])
@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_acknowledgements_resume_within_five_seconds(fault, assigns, seed):
    world = await started(3, seed)
    victim = next(m for m in world.install.machines.values() if (m is world.install.assigner()) == assigns)
    node = world.node(cluster_on(world, victim.name))
    await asyncio.sleep(3 + world.random.random())
    strike(world, victim, fault)
    node.record()
    assert await node.stream.flush(5)


@simulated
async def test_a_server_that_returns_is_given_shards_and_nothing_is_lost():
    world = await started(3)
    (machine := world.install.machines["s3"]).server.process.kill()
    nodes = [world.node(cluster) for cluster in CLUSTERS[:12]]
    await asyncio.sleep(15)
    machine.start()
    await asyncio.sleep(30)
    owners = Counter(world.install.owner(cluster).name for cluster in CLUSTERS[:12])
    assert len(owners) == 3 and min(owners.values()) >= 2
    await world.all_close()
    assert all(node.client.last_stats.recorded == node.client.last_stats.acknowledged for node in nodes)


@simulated
async def test_a_server_that_stops_hands_over_without_the_wait_for_a_dead_one():
    world = await started(3)
    await create(world, CLUSTERS[:12])
    await asyncio.sleep(2)
    await world.install.assigner().server.terminate()
    await asyncio.sleep(0.5)
    assert len(holders(world)) == 12


@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_an_assigner_that_wakes_from_a_pause_takes_nothing_back(seed):
    world = await started(3, seed)
    await create(world, CLUSTERS[:12])
    await asyncio.sleep(2 + world.random.random())
    (former := world.install.assigner()).server.process.pause()
    await asyncio.sleep(5)
    successor, before = world.install.assigner(), holders(world)
    former.server.process.resume()
    await asyncio.sleep(5)
    assert world.install.assigner() is successor is not former
    assert len(before) == 12 and holders(world) == before and not former.server.shards


@pytest.mark.parametrize("other", ["s1", "s2", "s3", meta.PLACE])
@simulated
async def test_nothing_moves_for_a_cut_between_two_servers_or_a_pause_of_the_store(other):
    world = await started(3)
    await create(world, CLUSTERS[:12])
    await asyncio.sleep(2)
    before, assigner = holders(world), world.install.assigner()
    heal = world.network.cut(("s",) if other == meta.PLACE else (assigner.name,), (other,))
    await asyncio.sleep(4)
    heal()
    await asyncio.sleep(15)
    assert holders(world) == before and world.install.assigner() is assigner


@simulated
async def test_an_idle_server_makes_one_transaction_a_second_and_only_the_assigner_reads_all(monkeypatch):
    world = await started(9)
    await asyncio.sleep(5)
    apply, read = world.install.metadata.apply, []

    def counting(transaction):
        outcome = apply(transaction)
        read.append(sum(key.startswith(SERVERS) for key in outcome.entries))
        return outcome

    monkeypatch.setattr(world.install.metadata, "apply", counting)
    await asyncio.sleep(10)
    assert Counter(read) == {9: 10, 1: 80}


@simulated
async def test_a_shard_that_no_node_needs_is_closed_and_opens_again(monkeypatch):
    monkeypatch.setattr(load, "UNUSED_AFTER_US", 5_000_000)
    world = await started(3)
    await create(world, ["covered"])
    assert await world.node(CLUSTER).stream.wait_ready(5)
    await asyncio.sleep(10)
    assert assignment(world).owners.keys() == holders(world).keys() == {"covered", CLUSTER}
    await world.all_close()
    await asyncio.sleep(10)
    assert assignment(world).owners.keys() == holders(world).keys() == {"covered"}
    assert await world.node(CLUSTER).stream.wait_ready(5)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@simulated
async def test_a_lost_worker_s_shards_move_and_it_is_replaced(fault, monkeypatch):
    monkeypatch.setattr(Install, "owners", 2)
    monkeypatch.setattr(load, "SHARD_US", load.FULL_US // 4)
    world = await started(1)
    nodes = [world.node(cluster) for cluster in CLUSTERS[:6]]
    await asyncio.sleep(20)
    server = world.install.machines["s1"].server
    worker = server.workers[slot := Slot("owner", 2)]
    assert len(server.owners[slot].shards) == 3
    getattr(worker.process, fault)()
    for node in nodes:
        node.record()
    assert all(await asyncio.gather(*(node.stream.flush(5) for node in nodes)))
    await asyncio.sleep(25)
    assert worker.process.dead and len(server.owners[slot].shards) == 3


@simulated
async def test_hundreds_of_shards_on_dozens_of_processes_stay_put_but_for_a_dead_assigner_s(monkeypatch):
    monkeypatch.setattr(Install, "owners", 5)
    monkeypatch.setattr(load, "SHARD_US", load.FULL_US // 15)
    world = await started(9)
    await create(world, CLUSTERS)
    await asyncio.sleep(20)
    before = holders(world)
    assert len(before) == 400 and len(owners(world)) == 45
    assert max(Counter(holder for _, holder in before.values()).values()) <= 15
    await asyncio.sleep(5)
    assert holders(world) == before
    (victim := world.install.assigner()).server.process.kill()
    await asyncio.sleep(2.5)
    after = holders(world)
    lost = {shard for shard, (_, holder) in before.items() if holder.startswith(victim.name)}
    assert len(after) == 400 and {shard for shard in after if after[shard] != before[shard]} == lost
    await asyncio.sleep(12)
    assert holders(world) == after


@simulated
async def test_a_server_keeps_its_shards_while_its_only_peer_is_slow_to_tell_the_time():
    world = await started(3)
    world.install.machines["s3"].server.process.kill()
    for turn in range(10):  # So that a batch comes each second.
        world.node(CLUSTER).stream._pacer._phase = turn / 10
    await asyncio.sleep(8)
    before, server = holders(world), world.install.owner(CLUSTER).server
    server.hears_time = False
    await asyncio.sleep(10)
    assert len(server.core.health.unanswering()) == 2 and holders(world) == before


@pytest.mark.parametrize("quorum", [True, False])
@simulated
async def test_a_halt_reaches_every_process_at_once(quorum, monkeypatch):
    """Without a quorum, every process of the server that takes it."""
    monkeypatch.setattr(Install, "owners", 2)
    monkeypatch.setattr(load, "SHARD_US", load.FULL_US // 2)
    world = await started(3)
    await create(world, CLUSTERS[:12])
    await asyncio.sleep(5)
    server = world.install.machines["s2"].server
    if quorum:
        await server.core.catalog.halt("alpha")
    else:
        world.network.cut(("s",), (meta.PLACE,))
        server.core.halts.ask("alpha", AskedHalt(0, "ann"))
    await asyncio.sleep(0.15)
    told = [core for core in owners(world) if core.catalog.grants(CLUSTER)[0].halted]
    assert len(told) == (6 if quorum else 2)


@simulated
async def test_the_key_of_a_worker_of_stored_format_1_is_not_taken_for_a_server():
    world = await started(3)
    place = {"api_url": "", "ingest_address": "", "pid": 0, "data_dir": ""}
    left = Heartbeat(name="s2/1", able=True, **place)
    await world.install.machines["s1"].server.meta.transact(
        put={SERVERS + "s2/1": msgspec.msgpack.encode(left)}
    )
    await asyncio.sleep(1.5)
    assert assignment(world).servers.keys() == world.install.machines.keys()
