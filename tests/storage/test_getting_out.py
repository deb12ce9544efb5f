"""Full disks and stuck blocks, with production servers and nodes in a simulated world."""

import asyncio

import pytest

from switchback.clock import SECOND_US, Interval
from switchback.log import retention
from switchback.log.chain import read_heads, read_tail
from switchback.log.lanes import UNKNOWN_KEEPS_S
from switchback.log.policy import Policy, RetentionPeriod
from switchback.log.retention import Retention
from tests.server.clients import CLUSTER, RawClient, seals, started
from tests.storage.test_retention import KEEP_US, keep_house, keeper_of, policy_of, replay, retaining
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated

HOUR_US = 3600 * SECOND_US


async def packs_of(machine, cluster):
    head = (await read_heads(machine.server.meta))[cluster]
    return {ref.pack for ref, _ in await read_tail(machine.server, head)}


async def mark_gone(world, stream):
    shard = world.install.owner(CLUSTER).server.shards[CLUSTER]
    await asyncio.wait_for(shard.mark(stream, True, "admin"), 10)


async def fill(world):
    """Leave the disks just their reserve."""
    machines = world.install.machines.values()
    for machine in machines:
        used_bytes = sum(map(len, machine.disk.cache.values()))
        machine.disk.total_bytes, machine.disk.others_bytes = 10 * used_bytes, 8 * used_bytes
    await world.until("the disks are full", lambda: all(m.server.store.health().full for m in machines), 10)
    await asyncio.sleep(10)


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("servers", [1, 3])
@simulated
async def test_a_retention_frees_full_disks_and_every_block_seals_whole(servers, restart):
    """All that was stored is in one pack, which also has the checkpoint, and the one block is running."""
    world = await started(servers)
    machines = list(world.install.machines.values())
    for cluster in "aab":  # Enough that measurements fill the disk, and not checkpoints.
        world.node(cluster, rate=40)
    experiment = world.experiment("e", ["a", "b"], block_us=150 * SECOND_US, blocks=2)
    assert await world.users.write("create", experiment)
    await asyncio.sleep(100)
    await fill(world)
    if restart:
        for machine in machines:
            machine.server.process.kill()
            machine.start()
        await asyncio.sleep(10)
    before = [set(machine.disk.cache) for machine in machines]
    for machine in machines:
        keep_house(machine)
    await keeper_of(machines[0]).keep_for(5 * SECOND_US)
    await asyncio.sleep(15)
    for machine, names in zip(machines, before, strict=True):
        assert not [name for name in names & set(machine.disk.cache) if name.startswith("raw")]
        assert not machine.server.store.health().full
        machine.disk.total_bytes *= 10
    await world.all_seal()
    await world.all_close()
    assert len(seals(world)) == 4 and not any(seal.missing for seal in seals(world))
    assert keeper_of(machines[0]).problem == ""
    await replay(machines[0], [])


@simulated
async def test_on_a_full_disk_a_mark_seals_and_nobody_goes_missing_by_silence():
    world = await started(1)
    world.node(CLUSTER)
    dead = await RawClient.join(world)
    experiment = world.experiment("e", [CLUSTER], blocks=100, missing_after_us=90 * SECOND_US)
    assert await world.users.write("create", experiment)
    dead.socket.abort()
    await asyncio.sleep(11)
    disk = world.install.machines["s1"].disk
    disk.others_bytes = disk.total_bytes * 95 // 100
    await asyncio.sleep(120)
    await world.users.read()
    assert not seals(world)

    await mark_gone(world, dead.stream)
    await world.users.read()
    assert 2 <= len(seals(world)) <= 4
    disk.others_bytes = 0
    await world.all_seal()
    assert {gap.stream for seal in seals(world) for gap in seal.missing} == {dead.stream}


@pytest.mark.parametrize("percent", [95, 100])
@simulated
async def test_on_a_full_disk_a_node_on_the_roster_gets_its_grant_and_no_acknowledgement(percent):
    world = await started(1)
    client = await RawClient.join(world)
    disk = world.install.machines["s1"].disk
    disk.others_bytes = disk.total_bytes * percent // 100
    await asyncio.sleep(3)
    client.say(client.batch(0))
    await asyncio.sleep(5)
    again = await RawClient.join(world, client.stream)
    assert again.first_ack.next_seq == 0
    again.say(again.batch(0))
    with pytest.raises(TimeoutError):
        await again.next(type(again.first_ack), within_s=5)
    disk.others_bytes = 0
    assert (await again.next(type(again.first_ack))).next_seq == 1


@simulated
async def test_a_block_that_waits_for_a_dead_node_holds_back_only_its_own_cluster(monkeypatch):
    monkeypatch.setattr("switchback.log.chain.CHAPTER_SEGMENTS", 6)
    world = await retaining()
    world.node("other"), world.node(CLUSTER)
    await world.until("an owner", lambda: world.install.owner(CLUSTER), 10)
    owner = world.install.owner(CLUSTER)
    dead = await RawClient.connect(world, owner.server.core.membership.members[owner.name].ingest_address)
    dead.hello()
    await asyncio.sleep(1)
    dead.socket.abort()
    experiment = world.experiment("e", [CLUSTER], blocks=2, missing_after_us=72 * HOUR_US)
    assert await world.users.write("create", experiment)
    await asyncio.sleep(40)
    early = await packs_of(owner, "other")
    await asyncio.sleep(80)
    assert len(world.unsealed()) == 2
    assert policy_of(world).periods[0].began_us > true_us() - 2 * KEEP_US
    assert early and not early & set(owner.disk.cache)
    await replay(owner, [])

    await mark_gone(world, dead.stream)
    await world.all_seal()
    assert all(seal.counts["included"] for seal in seals(world)[1:])


@simulated
async def test_a_stuck_block_and_a_restart_do_not_disturb_keep_raw_in_the_next_cluster(caplog):
    world = await started(1)
    machine = world.install.machines["s1"]
    keep_house(machine)
    world.node("other"), world.node(CLUSTER)
    dead = await RawClient.join(world)
    dead.socket.abort()
    fields = {"blocks": 200, "missing_after_us": 72 * HOUR_US, "keep_raw_us": KEEP_US}
    assert await world.users.write("create", world.experiment("e", [CLUSTER, "other"], **fields))
    await asyncio.sleep(30)
    since_us, before = true_us(), set(machine.disk.cache)
    await asyncio.sleep(20)
    mine = await packs_of(machine, "other") - before
    await asyncio.sleep(120)
    assert mine and not mine & set(machine.disk.cache)
    assert policy_of(world).period_at(since_us) < policy_of(world).own[KEEP_US // SECOND_US]
    machine.server.process.kill()
    machine.start()
    await asyncio.sleep(10)
    await replay(machine, [])
    assert "damaged or gone" not in caplog.text


async def clocked():
    server = (await started(1)).install.machines["s1"].server
    now = [true_us(), 0]
    keeper = Retention(server.meta, server, lambda: Interval(now[0], now[0]), lambda: now[1])

    async def wait(step_us, steps, leap=False):
        for _ in range(steps):
            now[0] += step_us
            now[1] += 0 if leap else step_us
            await keeper.step()
        return await keeper.policy()

    return keeper, now, wait


@simulated
async def test_a_first_retention_applies_at_once_to_what_is_stored():
    keeper, now, wait = await clocked()
    policy = await wait(HOUR_US, 1000)
    assert policy.expiry.before_period == 0 and len(policy.periods) <= 256
    await keeper.keep_for(48 * HOUR_US)
    assert (await wait(0, 1)).periods[0].began_us == now[0] - 49 * HOUR_US


@simulated
async def test_a_clock_that_leaps_ahead_leaves_all_of_a_first_retention():
    keeper, now, wait = await clocked()
    await wait(HOUR_US, 200)
    await keeper.keep_for(160 * HOUR_US)
    before_us = now[0]
    await wait(1000 * HOUR_US, 1, leap=True)
    assert (await wait(0, 20)).periods[0].began_us <= before_us - 160 * HOUR_US


@simulated
async def test_expiry_goes_on_after_fleet_time_is_set_back():
    keeper, _, wait = await clocked()
    await keeper.keep_for(KEEP_US)
    stuck = (await wait(720 * HOUR_US, 1, leap=True)).period
    await wait(-720 * HOUR_US, 1, leap=True)
    assert (await wait(SECOND_US, 2 * retention.PERIODS_KEPT)).expiry.before_period > stuck


def test_a_period_whose_date_was_forgotten_stays_while_it_is_needed():
    periods = (
        RetentionPeriod(0, 0, 0),
        RetentionPeriod(2, 2, 2),
        RetentionPeriod(4, 4, 4),
        *(RetentionPeriod(n, n, 3) for n in range(5, 40)),
    )
    assert Policy(keep_us=16, periods=periods).aged(46).expiry.before_period == 2


@simulated
async def test_a_retention_for_all_deletes_what_was_kept_for_an_unreadable_experiment():
    keeper, _, wait = await clocked()
    pack = f"raw-1-m{max(UNKNOWN_KEEPS_S)}-{'0' * 32}"
    await keeper.keep_for(KEEP_US)
    assert not (await wait(SECOND_US, 40)).expiry.covers(pack)
    await keeper.keep_for(KEEP_US, limits_own=True)
    assert (await wait(SECOND_US, 1)).expiry.covers(pack)
