"""Measurements outside every experiment leave only totals by the minute."""

import asyncio
import math
from array import array
from types import SimpleNamespace
from zlib import crc32

from switchback.clock import SECOND_US
from switchback.ledger import totals
from switchback.log.chain import read_heads
from switchback.log.totals import read_totals
from switchback.schedule.experiment import MINUTE_US
from switchback.segments.pack import kind_of
from switchback.wire.batch import Rows, encode_batch
from switchback.wire.messages import Ack, Send
from switchback.wire.stamp import Arm, Stamp, Status
from tests.server.clients import CLUSTER, RawClient, seals, started
from verification.simulation.checkers import broken_promises
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored


async def totals_of(world):
    server, found = world.install.machines["s1"].server, {}
    async for minutes in read_totals(server, (await read_heads(server.meta))[CLUSTER], 0):
        totals.add_minutes(found, minutes)
    return found


def stored_bytes(world):
    return sum(map(len, world.install.machines["s1"].disk.cache.values()))


@simulated
async def test_totals_are_exact_through_restarts_and_leave_the_ledger(monkeypatch):
    monkeypatch.setattr(totals, "_HELD_MINUTES", 2)
    monkeypatch.setattr("switchback.log.chain.CHAPTER_SEGMENTS", 6)
    world = await started()
    machine = world.install.machines["s1"]
    world.node(CLUSTER), world.node(CLUSTER)
    for turn in range(6):
        await asyncio.sleep(55)
        assert len(machine.server.shards[CLUSTER].held.ledger.state.totals) <= 3
        if turn == 2:
            assert await world.users.write("create", world.experiment("alpha", [CLUSTER]))
        machine.server.process.kill()
        machine.start()
    await world.all_seal()
    await world.all_close()
    stored, found = Stored(world.install), await totals_of(world)
    assert broken_promises(world.evidence, stored) == {}
    log = stored.logs[CLUSTER]
    in_blocks = sum(sum(seal.counts.values()) for seal in seals(world))
    assert in_blocks and sum(minute.count for minute in found.values()) + in_blocks == len(log.rows)
    assert len(log.only_totalled) > 0.85 * len(log.rows)
    first = min(found)
    values = [row.value for row in log.rows if row.time_us // MINUTE_US == first]
    assert (found[first].metrics["value"].count, found[first].metrics["value"].sum) == (
        len(values),
        math.fsum(values),
    )


@simulated
async def test_an_owner_tells_the_same_totals_as_its_log_with_no_raw_read(monkeypatch):
    monkeypatch.setattr(totals, "_HELD_MINUTES", 1)
    world = await started()
    machine, node = world.install.machines["s1"], world.node(CLUSTER)
    await asyncio.sleep(130)
    machine.server.process.kill()
    machine.start()
    await asyncio.sleep(20)
    before = machine.server.shards[CLUSTER].held.held_totals()
    await asyncio.sleep(130)
    await node.stream.close(10)
    server, stored = machine.server, await totals_of(world)
    head, reads = (await read_heads(server.meta))[CLUSTER], []

    async def get(ref):
        reads.append(ref)
        return await server.get(ref)

    async def told(held, since_us=0):
        found = {}
        async for minutes in read_totals(SimpleNamespace(get=get), head, since_us, held):
            totals.add_minutes(found, minutes)
        return found

    held = server.shards[CLUSTER].held.held_totals()
    assert len(stored) > 4 and await told(held) == stored
    assert {kind_of(ref.pack) for ref in reads} == {"kept"}
    earlier = await told(before)
    assert len(earlier) > 1 and all(minute.count <= stored[at].count for at, minute in earlier.items())

    assert await world.users.write("create", world.experiment("alpha", [CLUSTER], blocks=200))
    await asyncio.sleep(20)
    reads.clear()
    await told(server.shards[CLUSTER].held.held_totals(), true_us() - SECOND_US)
    assert not reads


@simulated
async def test_a_stamp_keeps_nothing_and_a_retry_adds_nothing():
    world = await started()
    client = await RawClient.join(world)
    values = array("d", [world.random.random() for _ in range(20_000)])
    stamps = (Stamp("alpha", 1, 0, Arm.TREATMENT, Status.CONFIRMED),)
    rows = Rows(
        stamps, [true_us() - 1] * len(values), {"value": values, "bad": array("d", [math.nan]) * len(values)}
    )
    send, before_bytes = Send(encode_batch(client.stream, 0, true_us(), [rows])), stored_bytes(world)
    for _ in range(2):
        client.say(send)
        ack = await client.next(Ack)
        assert (ack.next_seq, ack.late, ack.checksum) == (1, (), crc32(send.batch))
    (minute,) = (await totals_of(world)).values()
    assert (minute.count, minute.metrics["value"].sum, minute.metrics["bad"].count) == (
        20_000,
        math.fsum(values),
        0,
    )
    assert stored_bytes(world) - before_bytes < 2000


@simulated
async def test_an_experiment_that_is_created_while_a_step_is_stored_loses_nothing():
    """The step has taken rows from after the start for outside. It must not commit."""
    world = await started()
    node, machine = world.node(CLUSTER, rate=50), world.install.machines["s1"]
    await asyncio.sleep(3)
    transact = machine.server.core.catalog._transact

    async def slowly(put):
        await asyncio.sleep(2)
        machine.disk.sync_s = 0.5
        node.stream.cut()
        await asyncio.sleep(0.2)
        machine.server.core.catalog._transact = transact
        return await transact(put)

    assert await node.stream.flush(5)
    machine.server.core.catalog._transact = slowly
    experiment = world.experiment("alpha", [CLUSTER], start_us=true_us() + SECOND_US)
    assert await world.users.write("create", experiment)
    machine.disk.sync_s = 0.001
    await world.all_seal()
    await world.all_close()
    assert broken_promises(world.evidence, Stored(world.install)) == {}
    first = min(seals(world), key=lambda seal: seal.plan.block)
    assert not first.missing and sum(first.counts.values()) > 70


@simulated
async def test_a_batch_with_too_many_minutes_and_metrics_is_stored_as_it_came():
    world = await started()
    client = await RawClient.join(world)
    times_us = range(true_us() - 1000 * MINUTE_US, true_us(), MINUTE_US)
    rows = Rows((), times_us, {f"m{n}": array("B", bytes(len(times_us))) for n in range(100)})
    client.say(send := Send(encode_batch(client.stream, 0, true_us(), [rows])))
    assert (await client.next(Ack)).next_seq == 1
    assert any(send.batch in data for data in world.install.machines["s1"].disk.cache.values())
    assert await totals_of(world) == {}
