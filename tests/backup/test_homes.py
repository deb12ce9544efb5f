"""etcd is lost in an install that has a home region. Time is virtual."""

import asyncio

import msgspec
import pytest

from switchback.backup.give_up import give_up_in
from switchback.backup.rebuild import from_packs, lost_at_home
from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.log.chain import HEADS, decode_head, read_cluster_heads
from switchback.log.retention import RETENTION, policy_in
from switchback.server.catalog import copies
from switchback.server.placement.homes import HOMES
from switchback.server.scans.audit import audit
from switchback.server.scans.export import export
from switchback.server.scans.scan import Scan
from tests.simulation.test_give_up import read_seals
from verification.simulation.loop import simulated
from verification.simulation.rebuilds import Operator, equip, packs_of, start_empty
from verification.simulation.world import World

ZONES = {"s1": "us/a", "s2": "ap/a", "s3": "eu/a", "s4": "eu/b", "s5": "eu/c"}
AT_HOME = {"eu": ("a",)}


async def lost_with(emptied):
    """The world, and the seals that it had published."""
    world = World(1, len(ZONES), list(ZONES.values()))
    machines = world.install.machines
    await world.started()
    await machines["s1"].server.meta.transact(put={HOMES: msgspec.msgpack.encode(AT_HOME)})
    for machine in machines.values():
        equip(machine)
    await asyncio.sleep(3)
    experiment = world.experiment("alpha", ["a", "b"], block_us=SECOND_US, blocks=60, lease_us=3 * SECOND_US)
    await world.users.write("create", experiment)
    world.node("a"), world.node("b")
    await asyncio.sleep(15)
    published = await read_seals(world)
    for machine in machines.values():
        machine.server.process.kill()
    for name in emptied:
        machines[name].disk.restore({})
    await start_empty(world)
    await asyncio.sleep(3)
    return world, published


async def rebuild(world, emptied, accept_loss):
    server, packs = world.install.machines["s1"].server, packs_of(world.install)
    work = from_packs(Operator(server), packs, "", accept_loss, "me", lost_at_home(ZONES, emptied))
    await server.process.spawn(work)
    return server


@simulated
async def test_a_rebuild_keeps_the_homes():
    world, _ = await lost_with(["s3"])
    server = await rebuild(world, ["s3"], accept_loss=False)
    await asyncio.sleep(10)
    assert server.core.membership.assignment.homes == AT_HOME
    tail = decode_head(world.install.metadata.entries[HEADS + "a"].value).tail
    await asyncio.sleep(60)
    holders = {name for name, machine in world.install.machines.items() if machine.disk.holds(tail)}
    assert holders == {"s3", "s4", "s5"}


@simulated
async def test_two_zones_of_a_home_may_have_had_the_only_copies():
    world, _ = await lost_with(["s3", "s4"])
    with pytest.raises(InputError, match="may be gone: s3, s4 lost the packs too"):
        await rebuild(world, ["s3", "s4"], accept_loss=False)


@pytest.mark.parametrize("heads_every_s", [7, copies.HEADS_EVERY_S])
@simulated
async def test_the_seals_of_a_destroyed_home_stay_and_its_run_goes_on(monkeypatch, heads_every_s):
    monkeypatch.setattr(copies, "HEADS_EVERY_S", heads_every_s)
    world, published = await lost_with(emptied := ["s3", "s4", "s5"])
    server = await rebuild(world, emptied, accept_loss=True)
    await asyncio.sleep(5)
    assert server.store.health().lost_bytes
    await server.process.spawn(give_up_in(Operator(server), packs_of(world.install), True, "me"))
    await asyncio.sleep(6)
    await server.process.spawn(server.core.catalog.resume("alpha"))
    await asyncio.sleep(42)
    (record,), seals = world.records(), await read_seals(world)
    assert ("a", 5) in published and {place: seals.get(place) for place in published} == published
    assert seals.keys() == {(c, block) for c in "ab" for block in range(60) if not record.is_lost(c, block)}
    assert ("a", 59) in seals

    async def scanned():
        _, heads = await read_cluster_heads(server.meta, "a")
        expiry = policy_in(await server.meta.transact(read=[RETENTION])).expiry
        digests = {block: seal.digest() for (cluster, block), seal in seals.items() if cluster == "a"}
        scan = Scan("audit", record, "a", heads[""], 0, digests, {}, expiry)
        return [[event async for event in kind(server.store, scan)][-1] for kind in (audit, export)]

    audited, exported = await server.process.spawn(scanned())
    assert audited.problems == [] and audited.measurements == exported.measurements - exported.late > 0
    assert audited.expired.blocks == sum(cluster == "a" for cluster, _ in published)
