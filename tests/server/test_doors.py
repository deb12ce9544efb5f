"""A node keeps its connection, whatever happens to its shard. All times here are virtual."""

import asyncio

import pytest

from switchback.clock import SECOND_US
from switchback.log.chain import HEADS
from switchback.server.feed_messages import Introduce, Probe
from switchback.server.fleet_time.gaps import GapWatch
from switchback.server.halting.halts import AskedHalt
from switchback.server.ingest.feeds import FeedProtocol
from switchback.server.placement.workers import Slot
from switchback.wire.frames import encode_frame
from switchback.wire.messages import (
    Ack,
    Close,
    Closed,
    Grant,
    Halted,
    Ping,
    Pong,
    Refuse,
    Renew,
    Send,
    Welcome,
)
from tests.goals import missed
from tests.server.clients import CLUSTER, RawClient, started
from verification.simulation import meta
from verification.simulation.clocks import true_us
from verification.simulation.loop import Process, simulated


async def through_another_door():
    world = await started(3)
    await world.users.write("create", world.experiment("alpha", [CLUSTER], block_us=600 * SECOND_US))
    await asyncio.sleep(1)
    owner = world.install.owner(CLUSTER)
    door = next(machine for machine in world.install.machines.values() if machine is not owner)
    client = await RawClient.connect(world, door.address)
    client.hello()
    assert await client.next(Grant)
    return world, owner, door, client


async def answered(client, next_seq, within_s):
    async with asyncio.timeout(within_s):
        while (await client.next(Ack)).next_seq < next_seq:
            pass


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("whole_server", [True, False])
@simulated
async def test_batches_that_a_lost_owner_never_answered_reach_the_next(fault, whole_server):
    _, owner, _, client = await through_another_door()
    client.say(client.batch(0))
    await answered(client, 1, 1)
    process = owner.server.process if whole_server else owner.server.workers[Slot("owner", 1)].process
    getattr(process, fault)()
    client.say(client.batch(1), client.batch(2), Ping(7))
    assert (await client.next(Pong, within_s=0.1)).sent_us == 7
    await answered(client, 3, 4)


@simulated
async def test_a_halt_reaches_a_node_whose_owner_is_stopped():
    _, owner, door, client = await through_another_door()
    owner.server.process.pause()
    await door.server.core.catalog.halt("alpha")
    assert await client.next(within_s=0.1) == Halted(("alpha",))


@pytest.mark.parametrize(
    ("door_knows", "quiet_s"),
    [(True, 1.5), (False, 0.3), (False, 1.5), missed(False, 3, "by then its server is found to be down")],
)
@simulated
async def test_a_halt_costs_a_node_one_message_until_its_next_ack(door_knows, quiet_s):
    world, owner, door, client = await through_another_door()
    if not door_knows:
        world.network.cut((door.name,), (meta.PLACE,))
    await owner.server.core.catalog.halt("alpha")
    assert await client.next(within_s=0.5) == Halted(("alpha",))
    with pytest.raises(TimeoutError):
        await client.next(within_s=quiet_s)
    client.say(client.batch(0))
    assert (await client.next(Grant)).experiments[0].halted


@simulated
async def test_a_door_that_cannot_reach_a_working_owner_sends_only_its_nodes_away():
    world, owner, door, client = await through_another_door()
    assignment = door.server.core.membership.assignment
    own = next(f"c{n}" for n in range(99) if assignment.default_owner(f"c{n}").server == door.name)
    spared = await RawClient.connect(world, door.address)
    spared.hello(cluster=own)
    world.network.cut((door.name,), (owner.name,))
    assert (await client.next(Refuse, within_s=6)).code == "unavailable"
    spared.say(spared.batch(0))
    await answered(spared, 1, 2)
    assert world.install.owner(CLUSTER) is owner


@simulated
async def test_a_door_that_can_only_answer_pings_sends_its_nodes_away(monkeypatch):
    """They would never leave by themselves. Only the feed is lost, so the servers find nothing wrong."""
    world, owner, door, client = await through_another_door()
    ((feed, _),) = door.server.workers[Slot("door", 1)].door._feeds.values()
    monkeypatch.setattr(feed._writer, "_write", lambda _: None)
    client.say(client.batch(0), Ping(7))
    assert await client.next(Pong, within_s=0.1)
    assert (await client.next(within_s=22)).code == "unavailable"
    assert world.install.owner(CLUSTER) is owner


@simulated
async def test_a_node_that_cannot_reach_the_owner_s_server_is_served_through_another():
    world, owner, _, client = await through_another_door()
    world.network.cut(("raw",), (owner.name,))
    client.say(client.batch(0, rows=50_000))
    await answered(client, 1, 1)


@simulated
async def test_a_newborn_waits_at_the_door_for_a_dead_owner_s_successor():
    world, owner, _, _ = await through_another_door()
    world.network.cut((owner.name,), ("",))
    others = [address for address in world.install.addresses if address != owner.address]
    clients = [await RawClient.connect(world, address, hello=True) for address in others]
    async with asyncio.timeout(4):
        assert [type(await client.next()) for client in clients] == [Welcome] * 2


@simulated
async def test_nodes_stay_connected_while_every_server_lacks_the_store():
    world, _, _, client = await through_another_door()
    heal = world.network.cut(("s",), (meta.PLACE,))
    client.say(client.batch(0))
    await asyncio.sleep(30)
    heal()
    await answered(client, 1, 5)


@simulated
async def test_an_edit_reaches_only_the_clusters_that_it_changes():
    world, _, _, client = await through_another_door()
    await world.users.write(
        "create", world.experiment("beta", ["other"], start_us=true_us() + 60 * SECOND_US)
    )
    with pytest.raises(TimeoutError):
        await client.next(within_s=3)
    await world.users.write("create", world.experiment("gamma", [CLUSTER], start_us=true_us() + SECOND_US))
    assert [each.name for each in (await client.next(Grant, within_s=1)).experiments] == ["alpha", "gamma"]


@simulated
async def test_a_pong_and_a_grant_that_can_wait_come_in_the_write_of_the_ack():
    *_, client = await through_another_door()
    asked_us = true_us()
    client.say(Ping(7, can_wait=True), Renew(can_wait=True), Send(client.batch(0).batch, can_wait=True))
    pong, heard_us = await client.next(), true_us()
    assert [type(await client.next()) for _ in range(2)] == [Ack, Grant] and true_us() == heard_us
    assert pong.sent_us == 7 and 0 < heard_us - asked_us - pong.held_us < 5000 < pong.held_us


@simulated
async def test_a_door_that_is_preempted_after_it_takes_a_pong_s_bounds_does_not_count_that_as_held(
    monkeypatch,
):
    """The node would take it off the round trip, find its clock contradicted, and have its batch excluded."""
    *_, client = await through_another_door()
    time_by = GapWatch.time_by

    def then_preempted(watch, time_bounds):
        bounds, read = time_by(watch, time_bounds), watch._clock.monotonic_us
        monkeypatch.setattr(watch._clock, "monotonic_us", lambda: read() + 5000)
        return bounds

    monkeypatch.setattr(GapWatch, "time_by", then_preempted)
    client.say(Ping(7))
    assert (await client.next(Pong)).held_us < 5000


@pytest.mark.parametrize("first", [Introduce("guess", "s2"), Probe()])
@simulated
async def test_an_owner_takes_nothing_from_a_caller_that_is_no_server(first):
    world = await started()
    socket = await world.network.connect(Process("raw"), "s1:7405")
    socket.write(encode_frame(first) + encode_frame(Probe()))
    assert await socket.read() == b""


@simulated
async def test_joiners_that_never_stop_share_two_commits_a_second_and_a_lone_one_does_not_wait():
    world = await started()
    await RawClient.join(world)

    def commits():
        return sum(write.key.startswith(HEADS) for write in world.install.metadata.writes)

    by_second = []
    for _ in range(25):
        before = commits()
        for _ in range(20):
            await RawClient.connect(world, hello=True)
            await asyncio.sleep(0.05)
        by_second.append(commits() - before)
    assert sum(by_second[5:]) <= 46 and max(by_second[5:]) <= 3
    await asyncio.sleep(10)
    for _ in range(5):
        began_us = true_us()
        await RawClient.join(world)
        assert true_us() - began_us < 250_000


@simulated
async def test_batches_that_can_wait_cross_a_feed_in_two_writes_a_tick_and_miss_no_commit(monkeypatch):
    world = await started()
    clients = [await RawClient.join(world) for _ in range(40)]
    await asyncio.sleep(2)
    writes, receive = [], FeedProtocol.data_received
    monkeypatch.setattr(FeedProtocol, "data_received", lambda *both: (writes.append(1), receive(*both)))

    async def speak(client, turn):
        await asyncio.sleep(turn / len(clients) * 2)
        for seq in range(5):
            client.say(Send(client.batch(seq).batch, can_wait=True))
            await asyncio.gather(answered(client, seq + 1, 1.12), asyncio.sleep(2))

    await asyncio.gather(*(speak(client, turn) for turn, client in enumerate(clients)))
    assert len(writes) <= 35  # A write each tenth of a second would make over eighty.


@pytest.mark.parametrize(("next_seq", "other_checksum"), [(1, False), (2, True), (2, False)])
@simulated
async def test_a_clone_cannot_close_a_stream_that_another_has_continued(next_seq, other_checksum):
    _, _, _, client = await through_another_door()
    client.say(client.batch(0), client.batch(1))
    while (ack := await client.next(Ack)).next_seq < 2:
        pass
    client.say(Close(None, next_seq, ack.checksum ^ other_checksum))
    last = await client.next(Closed | Refuse)
    assert last == Closed() if (next_seq, other_checksum) == (2, False) else last.code == "forked"


@pytest.mark.parametrize(("servers", "stalled"), [(1, "door"), (3, "door"), (1, "server")])
@simulated
async def test_a_stall_is_not_taken_for_being_cut_off(servers, stalled):
    world = await started(servers)
    client = await RawClient.join(world)
    server = world.install.machines["s1"].server
    doors = [each.process for slot, each in server.workers.items() if slot.role == "door"]
    for process in doors if stalled == "door" else [server.process]:
        process.spend(8)
    await asyncio.sleep(10)
    client.say(client.batch(0))
    assert isinstance(await client.next(Ack | Refuse), Ack)


@simulated
async def test_an_owner_does_not_undo_a_halt_whose_commit_it_has_yet_to_read():
    _, owner, _, client = await through_another_door()
    core = owner.server.owners[Slot("owner", 1)]
    core.halts.obey({"alpha": AskedHalt(true_us(), "operator")})
    assert await client.next(within_s=0.5) == Halted(("alpha",))
    core.halts.obey({})
    assert core.catalog.grants(CLUSTER)[0].halted
    with pytest.raises(TimeoutError):
        await client.next(Grant, within_s=2)
