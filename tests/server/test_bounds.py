"""Whatever a fleet does, a shard's steps and memory stay bounded, and its faults stay its own."""

import asyncio
from zlib import crc32

import msgspec
import pytest

from switchback.clock import SECOND_US
from switchback.ledger import roster, sealing
from switchback.ledger.ledger import Ledger
from switchback.ledger.sealing import NEWBORN_WAIT_US
from switchback.log import chain
from switchback.segments import pack
from switchback.server.ingest import limits, shard, step
from switchback.server.ingest.tally_archiver import overdue
from switchback.wire.batch import Dropped, encode_batch
from switchback.wire.messages import Ack, Close, Closed, Grant, Refuse, Renew, Send
from tests.server.clients import CLUSTER, RawClient, seals, started
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated

HOUR_US = 3600 * SECOND_US


def ledger_of(world, cluster=CLUSTER):
    return world.install.owner(cluster).server.shards[cluster].held.ledger


async def restart(world):
    machine = world.install.machines["s1"]
    machine.server.process.kill()
    machine.start()
    await asyncio.sleep(6)


async def sealed(world, count):
    while len(seals(world)) < count:
        await asyncio.sleep(1)
        await world.users.read()
    return sorted(seals(world), key=lambda seal: seal.plan.block)


async def create(world, **fields):
    experiment = world.experiment("alpha", [CLUSTER], **fields)
    await world.users.write("create", experiment)
    return experiment


async def late_answers(client, until_seq):
    """Of one connection: the sequence numbers answered late, and how far its Acks came."""
    late, next_seq = [], 0
    while next_seq < until_seq and (ack := await client.next(Ack)):
        late, next_seq = late + [answer.seq for answer in ack.late], ack.next_seq
    return late, next_seq


@simulated
async def test_late_answers_leave_the_ledger_and_a_retry_still_gets_them(monkeypatch):
    for name, size in ("ARCHIVE_ANSWERS_BYTES", 500), ("ARCHIVE_MARKS", 1), ("ANSWER_PAGE_BYTES", 2000):
        monkeypatch.setattr(limits, name, size)
    world = await started()
    start_us = (await create(world)).start_us
    await sealed(world, 4)
    client = await RawClient.join(world)
    batches = [client.batch(seq, at_us=start_us if seq % 3 else None) for seq in range(600)]
    expected = [seq for seq in range(600) if seq % 3]
    client.say(*batches, Close(None))
    assert await late_answers(client, 600) == (expected, 600)
    await asyncio.sleep(15)
    await restart(world)
    state = ledger_of(world).state
    assert (state.late, state.progress) == ({}, {})

    again = await RawClient.connect(world, stream=client.stream)
    again.hello(unanswered_seq=590)
    assert await late_answers(again, 600) == (expected[-7:], 600)
    again.say(batches[7])
    assert await late_answers(again, 600) == (expected[4:], 600)

    monkeypatch.setattr(limits, "ACK_ANSWERS_BYTES", 3000)
    told, next_seq, calls = [], 0, 0
    while next_seq < 600:
        again = await RawClient.connect(world, stream=client.stream)
        again.hello(unanswered_seq=next_seq)
        late, next_seq = await late_answers(again, 600)
        told, calls = told + late, calls + 1
    assert told == expected and calls > 3


@simulated
async def test_blocks_that_one_node_held_up_seal_in_steps_and_do_not_fill_the_memory(monkeypatch):
    monkeypatch.setattr(limits, "STEP_SEALS", 3)
    monkeypatch.setattr(limits, "OPEN_SUMMARIES", 5)
    world = await started()
    dead, live = await RawClient.join(world), world.node(CLUSTER)
    dead.socket.abort()
    await create(world, blocks=20, missing_after_us=30 * SECOND_US)
    await asyncio.sleep(25)
    ledger_of(world).tallies()
    await asyncio.sleep(2)
    assert sum(bool(tally.metrics) for tally in overdue(ledger_of(world).state)) <= 5
    assert any(tally.archived for tally in ledger_of(world).tallies())
    assert await live.process.spawn(live.stream.flush(1))
    all_seals = await sealed(world, 20)
    assert max(sum(other.sealed_us == seal.sealed_us for other in all_seals) for seal in all_seals) == 3
    assert {gap.stream for seal in all_seals for gap in seal.missing} == {dead.stream}
    assert live.stream.stats().late == live.stream.stats().dropped == 0


@simulated
async def test_the_time_for_which_a_node_was_held_back_is_not_its_silence(monkeypatch):
    world = await started()
    dead, live = await RawClient.join(world), world.node(CLUSTER)
    dead.socket.abort()
    await create(world, blocks=40, missing_after_us=100 * SECOND_US)
    await asyncio.sleep(12)
    monkeypatch.setattr(limits, "MOST_PACKED_BYTES", 0)  # As if the archive took nothing.
    await asyncio.sleep(48)
    live.crash()
    await restart(world)
    state = ledger_of(world).state
    entry = state.roster.streams[live.stream.stats().stream]
    assert state.at_us - entry.watermark_us > 40 * SECOND_US
    assert state.worked_us - entry.heard_worked_us < 12 * SECOND_US


@simulated
async def test_reports_that_the_owner_held_back_do_not_renew_the_wait_for_new_nodes(monkeypatch):
    monkeypatch.setattr(limits, "OPEN_SUMMARIES", 2)
    world = await started()
    dead, _ = await RawClient.join(world), world.node(CLUSTER)
    dead.socket.abort()
    await create(world, blocks=20, block_us=SECOND_US, missing_after_us=40 * SECOND_US)
    first, *_, last = await sealed(world, 20)
    assert last.sealed_us - first.sealed_us < 8 * SECOND_US


@simulated
async def test_reports_that_waited_for_the_archive_seal_their_blocks_with_no_further_wait(monkeypatch):
    world = await started()
    world.node(CLUSTER)
    await create(world, blocks=20, block_us=SECOND_US)
    with monkeypatch.context() as patch:
        patch.setattr(limits, "MOST_PACKED_BYTES", 0)  # As if the archive took nothing.
        await asyncio.sleep(40)
    freed_us = ledger_of(world).state.at_us
    *_, last = await sealed(world, 20)
    assert last.sealed_us - freed_us < NEWBORN_WAIT_US


@simulated
async def test_a_checkpoint_and_a_seal_may_be_larger_than_a_segment(monkeypatch):
    monkeypatch.setattr(pack, "MAX_SEGMENT_BYTES", 3000)
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 4)
    world = await started()
    clients = [await RawClient.join(world, node="n" * 128) for _ in range(30)]
    await create(world, missing_after_us=20 * SECOND_US)
    await asyncio.sleep(15)
    await restart(world)
    assert ledger_of(world).state.roster.streams.keys() == {client.stream for client in clients}
    assert [len(seal.missing) for seal in await sealed(world, 4)] == [30] * 4
    assert len(world.install.oversized) > 4


@simulated
async def test_a_fault_stops_only_its_shard_which_says_so_and_restarts(monkeypatch):
    world = await started()
    victim, bystander = world.node(CLUSTER), world.node("cache-02")
    await asyncio.sleep(3)
    server, deliver = world.install.machines["s1"].server, Ledger.deliver

    def faulty(self, *arguments):
        reports = deliver(self, *arguments)
        if self.state.cluster == CLUSTER:
            raise ZeroDivisionError("a bug")
        return reports

    with monkeypatch.context() as patches:
        patches.setattr(Ledger, "deliver", faulty)
        await asyncio.sleep(20)
        assert await bystander.process.spawn(bystander.stream.flush(2))
        assert not await victim.process.spawn(victim.stream.flush(2))
        (owner,) = server.owners.values()
        (fault,) = owner.faults()
        assert CLUSTER in fault and "ZeroDivisionError: a bug" in fault
    assert await victim.process.spawn(victim.stream.flush(20))
    await asyncio.sleep(70)
    assert server.process.running and not owner.faults()


@pytest.mark.parametrize(("lease_s", "missing_after_s"), [(40, 5), (5, 40)])
@simulated
async def test_a_vanished_node_is_missing_and_then_gone_until_it_returns(lease_s, missing_after_s):
    world = await started()
    patience = {"lease_us": lease_s * SECOND_US, "missing_after_us": missing_after_s * SECOND_US}
    await create(world, blocks=20, block_us=5 * SECOND_US, **patience)
    client = await RawClient.join(world)
    client.socket.abort()
    died_us = true_us()
    await asyncio.sleep(80)
    again = await RawClient.join(world, stream=client.stream)
    again.say(Close(None))
    all_seals = await sealed(world, 20)
    named = [seal for seal in all_seals if seal.missing]
    listed = [seal for seal in all_seals if seal.gone]
    (gone,) = listed[0].gone
    assert gone.stream == client.stream and 39.5 < (gone.since_us - died_us) / SECOND_US < 51
    assert named == all_seals[: len(named)] and named[-1].missing[0].to_us == gone.since_us
    assert listed == all_seals[len(named) : len(named) + len(listed)] and not all_seals[-1].gone
    assert not any(seal.roster for seal in listed)


@simulated
async def test_a_new_owner_waits_out_a_grant_that_the_last_one_renewed():
    world = await started()
    await create(
        world, blocks=24, block_us=5 * SECOND_US, lease_us=40 * SECOND_US, missing_after_us=5 * SECOND_US
    )
    client = await RawClient.join(world)
    for _ in range(7):
        await asyncio.sleep(5)
        client.say(Renew())
        grant = await client.next(Grant)
    await restart(world)
    (gone,) = next(seal.gone for seal in await sealed(world, 24) if seal.gone)
    assert gone.since_us >= grant.experiments[0].expires_us > true_us() - 100 * SECOND_US


@simulated
async def test_a_node_is_awaited_for_as_long_as_missing_after_says():
    world = await started()
    await create(world, missing_after_us=72 * HOUR_US)
    client = await RawClient.join(world)
    client.socket.abort()
    await asyncio.sleep(15)
    ledger_of(world).state.worked_us += 71 * HOUR_US
    await asyncio.sleep(15)
    assert len(list(sealing.waiting(ledger_of(world).state))) == 4
    ledger_of(world).state.worked_us += HOUR_US
    assert all(seal.missing for seal in await sealed(world, 4))


@simulated
async def test_a_full_roster_counts_the_streams_that_closed_in_order(monkeypatch):
    for module in step, shard:
        monkeypatch.setattr(module, "MAX_STREAMS", 5)
    world = await started()
    await create(world, block_us=60 * SECOND_US, blocks=2)
    await asyncio.sleep(2)
    for _ in range(23):
        client = await RawClient.join(world)
        client.say(client.batch(0), Close(None))
        assert await client.next(Closed)
    first, second = await sealed(world, 2)
    assert (len(first.roster), first.unlisted, sum(first.counts.values())) == (3, 20, 23)
    assert (second.roster, second.unlisted) == ((), 0)


@simulated
async def test_a_seal_names_many_gaps_in_few_spans(monkeypatch):
    monkeypatch.setattr(roster, "MAX_SPANS_IN_SEAL", 4)
    world = await started()
    start_us = (await create(world, block_us=20 * SECOND_US, blocks=2)).start_us
    await asyncio.sleep(5)
    client = await RawClient.join(world)
    dropped = [Dropped(start_us + 10 * n, start_us + 10 * n + 1, 2) for n in range(9)]
    client.say(Send(encode_batch(client.stream, 0, true_us(), [], dropped)), Close(None))
    (seal, _) = await sealed(world, 2)
    spans = [(gap.from_us - start_us, gap.to_us - start_us, gap.count) for gap in seal.missing]
    assert spans == [(0, 1, 2), (10, 11, 2), (20, 21, 2), (30, 81, 12)]


@simulated
async def test_a_courier_delivers_batches_but_does_not_speak_for_the_stream():
    world = await started()
    owner = await RawClient.join(world)
    batches = [owner.batch(seq) for seq in range(3)]
    is_forwarder = await RawClient.connect(world, stream=owner.stream)
    is_forwarder.hello(is_forwarder=True)
    assert (await is_forwarder.next(Ack)).next_seq == 0
    await asyncio.sleep(5)
    heard_us = ledger_of(world).state.roster.streams[owner.stream].heard_us
    is_forwarder.say(batches[0], msgspec.structs.replace(batches[2], after_gap=True))
    ack = await is_forwarder.next((Ack, Grant))
    assert (ack.next_seq, ack.checksum) == (1, crc32(batches[0].batch))
    assert (await is_forwarder.next(Refuse)).code == "protocol"
    assert ledger_of(world).state.roster.streams[owner.stream].heard_us == heard_us

    owner.say(msgspec.structs.replace(batches[1], follows=crc32(batches[0].batch)))
    assert (await owner.next(Ack)).next_seq == 2
    owner.say(msgspec.structs.replace(batches[2], follows=crc32(b"what a twin cut")))
    assert (await owner.next(Refuse)).code == "forked"
