"""What keeps a takeover short. All times here are virtual."""

import asyncio
from collections import Counter
from functools import partial

import pytest

from switchback.log import chain
from switchback.segments.replicated import disks
from switchback.segments.store import Ref
from switchback.server.placement.health import Health
from switchback.wire.messages import Ack, Refuse, Welcome
from tests.server.clients import CLUSTER, RawClient, started
from verification.simulation import meta
from verification.simulation.loop import simulated


async def joined(seed=1):
    world = await started(3, seed)
    assert await world.node(CLUSTER).stream.wait_ready(5)
    await asyncio.sleep(2 + world.random.random())
    owner = world.install.owner(CLUSTER)
    return world, owner, await RawClient.connect(world, owner.address, hello=True)


@pytest.mark.parametrize("seed", range(8))
@simulated
async def test_the_first_look_after_an_election_finds_a_paused_server_dead(seed):
    world, owner, _ = await joined(seed)
    heal = world.network.cut(("s",), (meta.PLACE,))
    owner.server.process.pause()
    await asyncio.sleep(2)
    heal()
    watcher = next(machine for machine in world.install.machines.values() if machine is not owner)
    health, healed_us = watcher.server.core.health, watcher.clock.monotonic_us()
    await world.until("a new look gets through", lambda: health.contact.heartbeat_us >= healed_us, 5, 0.001)
    assert [name for name in world.install.machines if health.of_server(name) is Health.DOWN] == [owner.name]


@pytest.mark.parametrize("seed", range(8))
@simulated
async def test_a_node_that_a_cut_off_owner_sends_away_is_served_by_any_other_server(seed):
    world, owner, client = await joined(seed)
    others = [machine for machine in world.install.machines.values() if machine is not owner]
    world.network.cut((owner.name,), (meta.PLACE, *(machine.name for machine in others)))
    heal = world.network.cut(("s",), (meta.PLACE,))
    assert (await client.next(Refuse, within_s=2.5)).code == "unavailable"
    clients = [await RawClient.connect(world, machine.address, hello=True) for machine in others]
    await asyncio.sleep(0.1)
    heal()
    for client in clients:
        assert isinstance(await client.next(within_s=2.5), Welcome)


@simulated
async def test_after_a_restart_of_all_the_first_to_be_ready_leaves_shards_for_the_rest():
    world = await started(3)
    clusters = [f"cache-{number:02}" for number in range(1, 13)]
    await world.users.write("create", world.experiment("alpha", clusters, block_us=60_000_000, blocks=2))
    await asyncio.sleep(3)
    machines = list(world.install.machines.values())
    for machine in machines:
        machine.server.process.kill()
    await asyncio.sleep(5)
    for machine in machines:
        machine.start()
        await asyncio.sleep(1.2)
    await world.until("all are owned", lambda: all(map(world.install.owner, clusters)), 3, 0.1)
    assert len(Counter(world.install.owner(cluster).name for cluster in clusters)) == 3


@simulated
async def test_a_tail_is_read_whole_and_in_order_in_few_round_trips(monkeypatch):
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 50)
    world = await started()
    server = world.install.machines["s1"].server
    client = await RawClient.join(world)
    writer = server.shards[CLUSTER].held.log
    heads = []
    for seq in range(120):
        client.say(client.batch(seq))
        assert await client.next(Ack)
        heads.append(writer.head)

    class SlowStore:
        async def get(self, ref):
            await asyncio.sleep(1)
            return await server.store.get(ref)

    loop = asyncio.get_running_loop()
    for head in heads:
        began_s = loop.time()
        refs = [ref for ref, _ in await chain.read_tail(SlowStore(), head)]
        assert loop.time() - began_s < 2 * chain.STRETCH_SEGMENTS + 2
        stop = head.checkpoint and (await chain.read_chapter(server.store, head.checkpoint)).segments[-1]
        before = [(await chain.read_segment(server.store, ref)).previous for ref in refs]
        assert [*before, head.tail] == [stop, *refs]


@pytest.mark.parametrize(("takes_turns", "asked"), [(5, ["own"]), (100, ["own", "peer"])])
@simulated
async def test_a_reader_that_is_only_busy_itself_asks_no_second_server(takes_turns, asked):
    calls = []

    async def read(name):
        calls.append(name)
        await asyncio.sleep(disks.GET_PATIENCE_S + 0.001 * (name == "peer"))
        for _ in range(takes_turns):
            await asyncio.sleep(0)
        return b""

    ref = Ref("raw-" + "0" * 32, 0, 0, bytes(32))
    assert await disks.first_good_copy(ref, [partial(read, "own"), partial(read, "peer")]) == (0, b"")
    assert calls == asked
