"""What the copies of the metadata hold, and what a rebuild makes of them. Time is virtual."""

import asyncio

import pytest
from msgspec.structs import replace

from switchback.backup.log_ends import LogEnds
from switchback.clock import SECOND_US
from switchback.metadata.store import REMOVED
from switchback.server.catalog import copies
from switchback.server.catalog.catalog import ROLLED_BACK
from tests.simulation.test_lossy_rebuilds import rebuilt, running
from verification.simulation.loop import simulated
from verification.simulation.network import LONGEST_DELAY_S
from verification.simulation.rebuilds import equip, packs_of

WEBHOOK = "https://hooks.example/secret"


async def on_server(world, work):
    server = world.install.machines["s1"].server
    return await server.process.spawn(work(server))


@pytest.fixture
def stored(monkeypatch):
    """Each copy that is stored from now on."""

    async def watching(put, copy):
        found.append(copy)
        await store_copy(put, copy)

    found, store_copy = [], copies.store_copy
    monkeypatch.setattr(copies, "store_copy", watching)
    return found


@simulated
async def test_no_copy_has_a_webhook_and_a_rebuild_says_which_are_gone():
    async def copied(_):
        with LogEnds(packs_of(world.install)) as ends:
            await ends.search()
        return repr(ends.copy.entries())

    world, experiment = await running(1)
    await on_server(world, lambda server: server.core.catalog.edit(experiment, webhook=WEBHOOK))
    await world.users.write("create", world.experiment("beta", ["b"], blocks=600))
    await asyncio.sleep(1)
    assert "beta" in (copy := await on_server(world, copied)) and "secret" not in copy
    _, found = await rebuilt(world, 0)
    assert found.had_webhooks == ["alpha"]


@simulated
async def test_a_running_install_that_nobody_changes_copies_only_its_heads_once_an_hour(stored, monkeypatch):
    monkeypatch.setattr(copies, "HEADS_EVERY_S", 100)
    world, experiment = await running(1)
    await world.users.write("edit", replace(experiment, blocks=600))
    await asyncio.sleep(1)
    horizon = world.records()[0].horizon
    stored.clear()
    await asyncio.sleep(150)
    assert world.records()[0].horizon > horizon
    assert [copy.period is not None for copy in stored] == [True]


@simulated
async def test_nodes_keep_a_halt_that_reached_no_pack(monkeypatch):
    world, _ = await running(1)
    with monkeypatch.context() as patch:
        patch.setattr(copies, "store_copy", lambda *_: asyncio.sleep(0))
        await world.users.halt("alpha")
        await asyncio.sleep(2)
    before = [node.stream.link.grant for node in world.nodes]
    await rebuilt(world, 0)
    await asyncio.sleep(10)
    for node, old in zip(world.nodes, before, strict=True):
        grant = node.stream.link.grant
        assert grant.revision > old.revision and [each.halted for each in grant.experiments] == [True]


@simulated
async def test_a_removed_server_stays_removed(monkeypatch):
    monkeypatch.setattr(copies, "HEADS_EVERY_S", 5)
    world, _ = await running(1)
    await on_server(world, lambda server: server.meta.transact(put={REMOVED + "s9": b""}))
    await asyncio.sleep(12)
    await rebuilt(world, 0)
    assert world.install.metadata.read(REMOVED).keys() == {REMOVED + "s9"}


@simulated
async def test_what_a_rollback_lost_stays_lost_though_the_packs_kept_it_as_a_bucket_does():
    world, _ = await running(1)
    metadata, machines = world.install.metadata, world.install.machines.values()
    entries, revision = dict(metadata.entries), metadata.revision
    metadata.revision += 10**6  # As after days.
    await world.users.write("create", world.experiment("lost", ["a"], block_us=SECOND_US, blocks=600))
    await on_server(world, lambda server: server.core.catalog.set_grave_levels("alpha", ()))
    await asyncio.sleep(8)
    for machine in machines:
        machine.server.process.kill()
    await asyncio.sleep(LONGEST_DELAY_S + 5)
    metadata.entries, metadata.revision = entries, revision
    for machine in machines:
        machine.start()
        equip(machine)
    await world.started()
    await asyncio.sleep(20)
    (before,) = world.records()
    granted = world.nodes[0].stream.link.grant.revision
    await rebuilt(world, 0)
    await asyncio.sleep(20)
    assert before.halt_reason == ROLLED_BACK and before.gaps
    assert [replace(each, horizon=0) for each in world.records()] == [replace(before, horizon=0)]
    assert world.nodes[0].stream.link.grant.revision > granted
