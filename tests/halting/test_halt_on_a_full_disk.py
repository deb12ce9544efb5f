"""A halt is confirmed though no batch can be stored."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from switchback.server.halting.halt_status import halt_status_of
from switchback.wire.batch import decode_batch
from switchback.wire.messages import Ack, Send
from switchback.wire.vouch import CacheReport, CacheState
from tests.schedule.world import S
from tests.server.clients import CLUSTER, RawClient
from tests.server.test_half_failed import serving
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated

OWED = b'{"control": {"alpha": "old"}}'


@pytest.mark.parametrize("deaf", [0, 1])
@simulated
async def test_receipts_count_while_a_full_disk_holds_their_batches_back(deaf):
    world = await serving(1, block_us=3600 * S)
    others = [await RawClient.join(world) for _ in range(deaf)]
    machine = world.install.owner(CLUSTER)
    machine.disk.others_bytes = 1 << 30
    await asyncio.sleep(20)
    await world.users.halt("alpha")
    for node in others:
        node.say(node.batch(0))
    await asyncio.sleep(14)
    (core,) = (each for each in machine.server.owners.values() if each.shards)
    shard = core.shards[CLUSTER]
    assert len(list(shard.senders.parked)) == len(world.nodes) + deaf
    assert halt_status_of(shard, [core.catalog.record_of("alpha")]).unheard["alpha"].count == deaf


def owner_s_reach(world):
    (core,) = (each for each in world.install.owner(CLUSTER).server.owners.values() if each.shards)
    return halt_status_of(core.shards[CLUSTER], [core.catalog.record_of("alpha")])


async def fill(world):
    world.install.owner(CLUSTER).disk.others_bytes = 1 << 30
    await asyncio.sleep(20)


@pytest.mark.parametrize("fails", [False, True])
@simulated
async def test_on_flip_confirms_control_while_the_disk_is_full(fails):
    world = await serving(1, nodes=1, block_us=3600 * S)
    node = world.node(CLUSTER, cache=True)
    await asyncio.sleep(12)
    await fill(world)
    assert owner_s_reach(world).unconfirmed and node.in_force == {"alpha": "new"}
    node.flips_fail = fails
    await world.users.halt("alpha")
    await asyncio.sleep(8)
    assert len(owner_s_reach(world).unconfirmed) == (node.in_force != {"alpha": "old"}) == fails


@pytest.mark.parametrize(
    ("said", "is_named"),
    [({}, False), ({"pending_restore": OWED}, True), ({"agent": 2}, True), ({"at_us": 1}, True)],
    ids=["control", "still pending", "another agent", "an older reading"],
)
@simulated
async def test_an_agent_confirms_control_while_the_disk_is_full(said, is_named):
    def report(seq, **fields):
        state = replace(CacheState(true_us(), agent=1), **fields)
        batch = replace(decode_batch(agent.batch(seq).batch), cache=CacheReport(state=state))
        agent.say(Send(msgspec.msgpack.encode(batch)))

    world = await serving(1, nodes=1, block_us=3600 * S)
    agent = await RawClient.join(world, role="agent")
    report(0, pending_restore=OWED)
    await agent.next(Ack)
    await fill(world)
    agent = await RawClient.join(world, agent.stream, role="agent", unanswered_seq=1)
    assert owner_s_reach(world).owing
    await world.users.halt("alpha")
    report(1, **said)
    await asyncio.sleep(3)
    assert bool(owner_s_reach(world).owing) == is_named


@simulated
async def test_a_node_that_has_used_up_its_credit_confirms_a_halt_while_the_disk_is_full():
    world = await serving(1, nodes=1, block_us=3600 * S)
    await fill(world)
    for _ in range(8):
        world.nodes[0].record(2000, padding=50)
        await asyncio.sleep(10)
    await world.users.halt("alpha")
    await asyncio.sleep(14)
    assert owner_s_reach(world).unheard["alpha"].count == 0
