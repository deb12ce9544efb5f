"""A node that names the owner as unreachable is relayed to it, or held until there is another."""

import asyncio

from switchback.server.placement.relay import LASTS_S
from switchback.wire.messages import Ack, Ping, Pong, Redirect, Refuse, Welcome
from tests.server.clients import CLUSTER, RawClient, started
from verification.simulation.loop import simulated


async def owner_and_others():
    world = await started(3)
    assert await world.node(CLUSTER).stream.wait_ready(5)
    await asyncio.sleep(1)
    owner = world.install.owner(CLUSTER)
    return world, owner, [address for address in world.install.addresses if address != owner.address]


@simulated
async def test_a_relay_carries_a_whole_conversation_and_ends_by_itself():
    world, owner, others = await owner_and_others()
    client = await RawClient.connect(world, others[0])
    client.hello(unreachable=owner.address)
    assert await client.next(Welcome) and (await client.next(Ack)).next_seq == 0
    client.say(client.batch(0, rows=50_000))
    assert (await client.next(Ack)).next_seq == 1
    for second in range(LASTS_S[1] + 1):
        client.say(Ping(second))
        if not await client.next(Pong):
            break
        await asyncio.sleep(1)
    assert LASTS_S[0] - 10 < second < LASTS_S[1]


@simulated
async def test_nothing_is_relayed_without_a_credential_or_to_another_address():
    world, owner, others = await owner_and_others()
    for address in others[1], "elsewhere:1":
        client = await RawClient.connect(world, others[0])
        client.hello(unreachable=address)
        assert await client.next() == Redirect(owner.address)
    client = await RawClient.connect(world, others[0])
    client.hello(unreachable=owner.address, token="wrong")
    assert (await client.next(Refuse)).code == "denied"
    assert not world.evidence.counts["connection.relayed"]


@simulated
async def test_a_node_waits_at_the_door_for_a_dead_owner_s_successor():
    world, owner, others = await owner_and_others()
    world.network.cut((owner.name,), ("",))
    clients = {address: await RawClient.connect(world, address) for address in others}
    for client in clients.values():
        client.hello(unreachable=owner.address)
        client.say(Ping(7))
    answers = {address: await client.next() for address, client in clients.items()}
    (heir,) = (address for address, answer in answers.items() if isinstance(answer, Pong))
    assert Redirect(heir) in answers.values()
    assert await clients[heir].next(Welcome)
