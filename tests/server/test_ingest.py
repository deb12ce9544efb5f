"""The conversation, the refusals and the limits of src/switchback/wire/README.md."""

import asyncio

import msgspec
import pytest
import zstandard

from switchback.api.credentials import token_hash
from switchback.clock import SECOND_US
from switchback.log.chain import LogWriter
from switchback.server.catalog.credentials import Credential
from switchback.server.door import door
from switchback.server.ingest import owned_shards, step
from switchback.server.ingest.senders import Senders
from switchback.server.ingest.shard import Shard
from switchback.timing import BATCH_INTERVAL_US
from switchback.wire import limits
from switchback.wire.batch import Batch, Group
from switchback.wire.messages import (
    Ack,
    Close,
    Closed,
    Grant,
    Ping,
    Pong,
    Refuse,
    Renew,
    Send,
    Welcome,
)
from switchback.wire.stamp import Arm, Stamp, Status
from tests.server.clients import CLUSTER, RawClient, seals, started
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.world import World


async def refusal(client, code):
    refused = await client.next(Refuse, within_s=1)
    assert refused.code == code and await client.next() is None
    return refused


@simulated
async def test_a_whole_conversation():
    client = await RawClient.connect(await started())
    client.hello()
    client.say(Ping(7))
    pong, welcome, ack, grant = [await client.next() for _ in range(4)]
    assert isinstance(pong, Pong) and pong.sent_us == 7 and abs(pong.low_us - true_us()) < SECOND_US
    assert (welcome, ack.next_seq, grant.stream) == (
        Welcome(("s1:7400",), BATCH_INTERVAL_US),
        0,
        client.stream,
    )
    client.say(client.batch(0), client.batch(1), Renew(), Close())
    assert [type(await client.next()) for _ in range(4)] == [Grant, Ack, Closed, type(None)]
    assert (
        await (await RawClient.connect(client.world, stream=client.stream, hello=True)).next(Ack)
    ).next_seq == 2


@simulated
async def test_every_server_leads_to_the_one_owner():
    world = await started(3)
    node = world.node(CLUSTER)
    assert await node.stream.wait_ready(5)
    await asyncio.sleep(1)
    for address in world.install.addresses:
        client = await RawClient.connect(world, address)
        client.hello()
        assert isinstance(await client.next(), Welcome)
    assert len(world.install.owner(CLUSTER).server.shards[CLUSTER].senders.by_stream) == 4


@pytest.mark.parametrize(
    ("fields", "code"),
    [
        ({"protocol": 2}, "protocol"),
        ({"token": "wrong"}, "denied"),
        ({"token": "x" * limits.MAX_HELLO_BYTES}, "protocol"),
        ({"cluster": "c" * 129}, "protocol"),
        ({"cluster": "../shards"}, "protocol"),
        ({"node": "n" * 129}, "protocol"),
        ({"role": "admin"}, "protocol"),
        ({"age_us": -1}, "protocol"),
    ],
)
@simulated
async def test_a_bad_hello_is_refused_and_leaves_nothing(fields, code):
    world = await started()
    client = await RawClient.connect(world)
    client.hello(**fields)
    await refusal(client, code)
    assert world.install.metadata.read("shards/") == {}


@simulated
async def test_a_token_works_for_its_clusters_until_it_is_revoked():
    world = await started()
    catalog = world.install.machines["s1"].server.core.catalog
    mine = Credential(sha256=token_hash("mine"), role="node", clusters=(CLUSTER,))
    reader = Credential(sha256=token_hash("reader"), role="reader")
    await catalog.change_credentials(lambda _: [mine, reader])
    for fields in ({"token": "mine", "cluster": "cache-02"}, {"token": "reader"}):
        stranger = await RawClient.connect(world)
        stranger.hello(**fields)
        await refusal(stranger, "denied")
    client = await RawClient.join(world, token="mine")
    await catalog.change_credentials(lambda _: catalog.access.revoke(mine.id))
    assert (await client.next(Refuse, within_s=3)).code == "denied"


@simulated
async def test_a_server_that_is_starting_or_cut_off_sends_nodes_away():
    world = World(1, 1)
    heal = world.network.cut(("s1",), ("etcd",))
    await asyncio.sleep(1)
    with pytest.raises(ConnectionRefusedError):
        await RawClient.connect(world)
    heal()
    await world.started()
    client = await RawClient.join(world)
    world.network.cut(("s1",), ("etcd",))
    client.say(client.batch(0))
    assert (await client.next(within_s=4)).code == "unavailable"


@simulated
async def test_messages_out_of_turn_are_refused():
    world = await started()
    client = await RawClient.connect(world)
    client.say(Ping(1))
    await refusal(client, "protocol")
    for speak in (
        lambda it: it.hello(),
        lambda it: it.say(Close(), it.batch(0)),
        lambda it: it.say(it.batch(1)),
        lambda it: it.say(Closed()),
        lambda it: it.socket.write((limits.MAX_FRAME_BYTES + 1).to_bytes(4)),
    ):
        speak(client := await RawClient.join(world))
        await refusal(client, "protocol")


def group(metrics=1, stamps=0, count=1, first_us=5, name="m"):
    return Group(
        tuple(Stamp(f"e{i}", 1, 0, Arm.CONTROL, Status.CONFIRMED) for i in range(stamps)),
        tuple(f"{name}{i}" for i in range(metrics)),
        ("B",) * metrics,
        count,
        first_us,
        5,
    )


def crafted(stream, groups, extra_bytes=0):
    payload = zstandard.compress(bytes(sum(group.size_bytes for group in groups) + extra_bytes))
    return Send(msgspec.msgpack.encode(Batch(1, stream, 0, None, (), tuple(groups), payload)))


AT_AND_PAST = {
    "payload": lambda over: [group(0, count=limits.MAX_PAYLOAD_BYTES // 4 + over)],
    "groups": lambda over: [group()] * (limits.MAX_GROUPS + over),
    "columns": lambda over: [group(256)] * (limits.MAX_COLUMNS // 256) + [group()] * over,
    "metrics": lambda over: [group(limits.MAX_METRICS + over)],
    "stamps": lambda over: [group(stamps=limits.MAX_EXPERIMENTS + over)],
    "name": lambda over: [group(name="m" * (127 + over))],
    "order": lambda over: [group(first_us=5 + over)],
}


@pytest.mark.parametrize("limit", AT_AND_PAST)
@simulated
async def test_a_batch_is_taken_at_a_limit_and_refused_past_it(limit):
    world = await started()
    client = await RawClient.join(world)
    client.say(crafted(client.stream, AT_AND_PAST[limit](1)))
    assert (await refusal(client, "bad_batch")).seq == 0
    client = await RawClient.join(world, client.stream)
    client.say(crafted(client.stream, AT_AND_PAST[limit](0)))
    assert (await client.next()).next_seq == 1


@simulated
async def test_a_stream_goes_on_after_a_bad_batch_and_the_gap_is_shown():
    world = await started()
    await world.users.write("create", world.experiment("alpha", [CLUSTER], blocks=2))
    client = await RawClient.join(world)
    for bad in (crafted(client.stream, [group()], 1 << 26), crafted("0" * 32, []), Send(b"\xc1")):
        client.say(bad)
        await refusal(client, "bad_batch")
        client = await RawClient.join(world, client.stream)
    await asyncio.sleep(1)
    client.say(Send(client.batch(1).batch, after_gap=True), Close())
    assert (await client.next()).next_seq == 2
    await world.all_seal()
    assert {gap.reason for seal in seals(world) for gap in seal.missing} == {"lost"}


@simulated
async def test_a_late_batch_gets_its_first_answer_from_every_owner():
    world = await started()
    await world.users.write("create", experiment := world.experiment("alpha", [CLUSTER], blocks=2))
    await world.all_seal()
    client = await RawClient.join(world)
    client.say(send := client.batch(0, rows=3, at_us=experiment.start_us))
    first = (await client.next()).late
    assert [(late.seq, late.count, late.by_experiment) for late in first] == [(0, 3, {"alpha": 3})]
    machine = world.install.machines["s1"]
    machine.server.process.kill()
    machine.start()
    await world.started()
    client = await RawClient.join(world, client.stream)
    client.say(send)
    assert client.first_ack.late == (await client.next()).late == first


@simulated
async def test_a_hello_that_waits_for_its_shard_does_not_make_the_stream_younger():
    world = await started()
    await RawClient.join(world)
    machine = world.install.machines["s1"]
    machine.disk.sync_s = 1.5
    await RawClient.connect(world, hello=True)
    await asyncio.sleep(0.3)
    born_us = true_us()
    client = await RawClient.join(world)
    view = machine.server.shards[CLUSTER].view()
    (owed_from_us,) = (stream.watermark_us for stream in view.streams if stream.stream == client.stream)
    assert abs(owed_from_us - born_us) < 50_000


@simulated
async def test_a_second_connection_takes_over_a_stream():
    world = await started()
    old = await RawClient.join(world)
    new = await RawClient.join(world, old.stream)
    await refusal(old, "unavailable")
    new.say(new.batch(0))
    assert (await new.next()).next_seq == 1


@simulated
async def test_pings_are_limited():
    client = await RawClient.join(await started())
    client.say(*[Ping(1)] * 101)
    assert [type(await client.next()) for _ in range(100)] == [Pong] * 100
    await refusal(client, "limit")


@simulated
async def test_silent_connections_are_closed():
    world = await started()
    stranger, client = await RawClient.connect(world), await RawClient.join(world)
    began_us = true_us()
    for connection, after_s in (stranger, 10), (client, 60):
        assert await connection.next() is None
        assert round((true_us() - began_us) / SECOND_US) == after_s


@simulated
async def test_streams_clusters_and_strangers_are_limited(monkeypatch):
    for module, name in (step, "MAX_STREAMS"), (owned_shards, "MAX_SHARDS"), (door, "MAX_STRANGERS"):
        monkeypatch.setattr(module, name, 2)
    world = await started()
    first, _, _ = [await RawClient.join(world, cluster=name) for name in (CLUSTER, CLUSTER, "cache-02")]
    for cluster in CLUSTER, "cache-03":
        client = await RawClient.connect(world)
        client.hello(cluster=cluster)
        client.say(client.batch(0), Close())
        await refusal(client, "limit")
    oldest, _, _ = [await RawClient.connect(world) for _ in range(3)]
    assert await oldest.next(within_s=1) is None
    first.say(Close())
    assert await first.next(Closed)
    assert (await RawClient.join(world)).first_ack.next_seq == 0


@simulated
async def test_a_halt_reaches_connected_nodes_within_a_second():
    world = await started(3)
    clusters = [f"cache-{n:02}" for n in range(1, 7)]
    await world.users.write("create", world.experiment("alpha", clusters, block_us=60 * SECOND_US))
    for cluster in clusters:
        world.node(cluster, rate=20)
    await asyncio.sleep(4)
    asked_us = true_us()
    await world.users.halt("alpha")
    await asyncio.sleep(2)
    statuses = [(r.began_us - asked_us, r.first_stamps) for r in world.evidence.requests]
    assert {s[0].status for us, s in statuses if -SECOND_US < us < 0} == {Status.CONFIRMED}
    assert {s[0].status for us, s in statuses if us > SECOND_US} == {Status.HALTED}


@simulated
async def test_a_new_owner_counts_no_silence_from_before_it_held_the_shard():
    world = await started()
    server = world.install.machines["s1"].server
    writer = await LogWriter.claim(server.meta, CLUSTER, "s1")
    ledger = await writer.load(server.store)
    shard = Shard(writer, ledger, Senders(), server.core.catalog)
    for worked_us in (0, SECOND_US):
        shard.step(true_us(), 5 * SECOND_US + worked_us, 1, ())
        assert ledger.state.worked_us == worked_us
