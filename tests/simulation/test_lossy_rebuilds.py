"""etcd is lost, and so is some of what the packs had."""

import asyncio

import pytest
from msgspec.structs import replace

from switchback.backup.give_up import give_up_in
from switchback.backup.rebuild import from_packs
from switchback.clock import SECOND_US
from switchback.log import chain
from switchback.segments.replicated import writer
from switchback.server.catalog import copies
from switchback.server.ingest import limits
from tests.simulation.test_give_up import read_seals
from verification.simulation.loop import simulated
from verification.simulation.rebuilds import Operator, equip, packs_of, start_empty
from verification.simulation.world import World


async def running(seed):
    world = World(seed)
    for machine in world.install.machines.values():
        equip(machine)
    await world.started()
    experiment = world.experiment("alpha", ["a"], block_us=SECOND_US, blocks=60, lease_us=3 * SECOND_US)
    await world.users.write("create", experiment)
    for _ in range(3):
        world.node("a")
    await asyncio.sleep(15)
    return world, experiment


async def rebuilt(world, lost_share, accept_loss=False):
    machines = world.install.machines.values()
    names = sorted({pack for machine in machines for pack in machine.disk.durable if pack.startswith("raw")})
    gone = world.random.sample(names, int(len(names) * lost_share))
    for machine in machines:
        machine.server.process.kill()
        machine.disk.restore({pack: file for pack, file in machine.disk.durable.items() if pack not in gone})
    await start_empty(world)
    server, doubt = world.install.machines["s1"].server, "disks are lost" * bool(gone)
    work = from_packs(Operator(server), packs_of(world.install), doubt, accept_loss or bool(gone), "me")
    return server, await server.process.spawn(work)


@pytest.mark.parametrize("seed", range(4))
@simulated
async def test_a_run_goes_on_after_a_rebuild_that_accepts_a_loss(seed, monkeypatch):
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 5)
    monkeypatch.setattr(writer, "PACK_BYTES", 4 << 10)
    monkeypatch.setattr(limits, "SPLIT_STREAMS", 2 if seed % 2 else 100)
    world, _ = await running(seed)
    published = await read_seals(world)
    server, _ = await rebuilt(world, 0.4)
    await server.process.spawn(give_up_in(Operator(server), packs_of(world.install), True, "me"))
    await asyncio.sleep(6)
    await server.process.spawn(server.core.catalog.resume("alpha"))
    await asyncio.sleep(50)
    (record,), seals = world.records(), await read_seals(world)
    assert seals.keys() == {("a", block) for block in range(60) if not record.is_lost("a", block)}
    assert all(seals.get(place, seal) == seal for place, seal in published.items()) and ("a", 59) in seals


@simulated
async def test_a_run_whose_last_edit_reached_no_pack_is_halted_before_that(monkeypatch):
    world, experiment = await running(1)
    with monkeypatch.context() as patch:
        patch.setattr(copies, "store_copy", lambda *_: asyncio.sleep(0))
        assert await world.users.write("edit", replace(experiment, treatment={"alpha": "newer"}))
        await asyncio.sleep(10)
    edit = world.records()[0].versions[-1]
    _, found = await rebuilt(world, 0, accept_loss=True)
    assert found.outdated == ["alpha"] and world.records()[0].halted_us <= experiment.start_of(
        edit.first_block
    )
