"""What `rebuild` and `give-up` keep of damaged disks, and that the simulation's checker sees a loss."""

import asyncio
import sys
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from switchback.backup import lost_chapters
from switchback.backup.give_up import give_up_in
from switchback.backup.rebuild import from_packs
from switchback.log import chain
from switchback.log.retention import RETENTION, policy_in
from switchback.segments.expiry import Expiry
from switchback.server.catalog.restore_state import RESTORE, Restoration, restoration_in
from switchback.server.results.reader import Reader
from switchback.server.scans.export import export
from switchback.server.scans.scan import Scan
from tests.simulation.test_give_up import read_seals
from tests.simulation.test_lossy_rebuilds import rebuilt, running
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored
from verification.simulation.rebuilds import Operator, packs_of, start_empty


def disks_of(world):
    return [machine.disk for machine in world.install.machines.values()]


async def rolled_back_and_rebuilt(accept_loss=False):
    world, _ = await running(1)
    old = [{pack: bytearray(file) for pack, file in disk.durable.items()} for disk in disks_of(world)]
    await asyncio.sleep(8)
    published = await read_seals(world)
    for machine, files in zip(world.install.machines.values(), old, strict=True):
        machine.server.process.kill()
        machine.disk.restore(files)
    await start_empty(world)
    server = world.install.machines["s1"].server
    await server.process.spawn(from_packs(Operator(server), packs_of(world.install), "", accept_loss, "me"))
    return world, published


def head_of(world):
    return chain.decode_head(world.install.metadata.entries[chain.HEADS + "a"].value)


async def read(world, reader, place):
    server = world.install.machines["s1"].server
    return await server.process.spawn(reader(server.store, place))


async def given_up(world, ref, kinds=()):
    """That segment is lost, and every pack of those kinds."""
    for machine in world.install.machines.values():
        machine.server.process.kill()
        files = {pack: bytearray(file) for pack, file in machine.disk.durable.items()}
        files[ref.pack][ref.offset] ^= 1
        machine.disk.restore({pack: file for pack, file in files.items() if not pack.startswith(kinds)})
        machine.start()
    await world.started()
    server = world.install.machines["s1"].server
    found = await server.process.spawn(give_up_in(Operator(server), packs_of(world.install), True, "me"))
    assert found.segments


@simulated
async def test_the_checker_sees_the_commits_that_a_rebuild_drops():
    world, _ = await rolled_back_and_rebuilt()
    assert any("does not lead to the commit" in each for each in Stored(world.install).logs["a"].broken)


@simulated
async def test_accepting_a_loss_that_the_rebuild_cannot_see_keeps_published_blocks_from_sealing_again():
    world, published = await rolled_back_and_rebuilt(accept_loss=True)
    await asyncio.sleep(50)
    (record,), seals = world.records(), await read_seals(world)
    assert all(seals.get(place, seal) == seal for place, seal in published.items())
    assert (gone := published.keys() - seals.keys()) and all(record.is_lost(*place) for place in gone)


@simulated
async def test_giving_up_a_chapter_keeps_the_intact_ones_before_it_in_reach(monkeypatch):
    async def checkpoints():
        found = [head_of(world).checkpoint]
        while before := (await read(world, chain.read_chapter, found[-1])).previous:
            if before.chapter == lost:
                break
            found.append(before)
        return found

    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 3)
    (world, _), lost = await running(1), None
    await asyncio.sleep(20)
    _, second, *_, oldest = await checkpoints()
    await given_up(world, lost := second.chapter)
    assert oldest.state in {each.state for each in await checkpoints()}


@simulated
async def test_giving_up_a_link_and_the_raw_packs_keeps_the_seals_of_the_link_before():
    world, _ = await running(1)
    lost = (await read(world, chain.read_reports, head_of(world).reports)).previous
    before = (await read(world, chain.read_reports, lost)).previous
    intact = {("a", seal.plan.block) for seal in (await read(world, chain.read_reports, before)).reports}
    await given_up(world, lost, ("raw",))
    await asyncio.sleep(10)
    assert intact and intact <= (await read_seals(world)).keys()


@simulated
async def test_sound_blocks_are_exported_though_the_newest_chapter_is_lost(monkeypatch):
    async def exported(store, head):
        expiry = policy_in(await server.meta.transact(read=[RETENTION])).expiry
        digests = {block: seal.digest() for (_, block), seal in seals.items()}
        scan = Scan("export", world.records()[0], "a", head, 0, digests, {}, expiry, end_block=len(seals))
        return [event async for event in export(store, scan)][-1]

    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 5)
    world, _ = await running(1)
    await world.all_close()
    seals = await read_seals(world)
    await given_up(world, head_of(world).checkpoint.chapter)
    server = world.install.machines["s1"].server
    done = await read(world, exported, head_of(world))
    assert (done.blocks, done.expired, done.unread) == (len(seals), None, None)
    assert done.measurements == sum(sum(seal.counts.values()) for seal in seals.values()) > 0


@pytest.mark.parametrize("kinds", [(), ("raw",)], ids=["alone", "with its steps"])
@simulated
async def test_a_lost_seal_spares_a_later_experiment_of_its_cluster(kinds):
    world, _ = await running(1)
    lost = (await read(world, chain.read_reports, head_of(world).reports)).previous
    await world.users.halt("alpha")
    await asyncio.sleep(10)
    await world.users.write("create", world.experiment("beta", ["a"], blocks=4))
    await asyncio.sleep(30)
    await given_up(world, lost, kinds)
    server = world.install.machines["s1"].server
    snapshot = await server.process.spawn(Reader(server.meta, server.store).follower.snapshot("beta", ["a"]))
    assert snapshot.recent.sealed_until == {"a": 4}


@pytest.mark.parametrize(("backup", "is_joined"), [("", True), ("b1", False)], ids=["as made", "restored"])
@simulated
async def test_steps_of_0_5_in_a_bucket_are_followed_across_a_hole(backup, is_joined, monkeypatch):
    async def remake():
        await packs.relist()
        restoration = Restoration(done=True, backup=backup, revisions_before=5)
        chapters = lost_chapters.LostChapters(packs, ["a"], Expiry(), restoration)
        return await chapters.remake("a", chain.Checkpoint(tail, tail), None, sys.maxsize)

    (world, _), decode = await running(1), lost_chapters.undecoded_segments.decode
    packs, tail = packs_of(world.install), head_of(world).tail
    monkeypatch.setattr(lost_chapters, "InBucket", type(packs))
    with_no_notes = SimpleNamespace(decode=lambda data: replace(decode(data), note=None))
    monkeypatch.setattr(lost_chapters, "undecoded_segments", with_no_notes)
    assert (len(await world.install.machines["s1"].server.process.spawn(remake())) > 1) == is_joined


async def across_a_hole_in_a_bucket(steps_back, monkeypatch):
    """A step from before a rebuild is lost. Returns the log up to it, newest first, and what is joined."""

    async def remake():
        refs = [head_of(world).tail]
        while previous := (await chain.read_segment(server.store, refs[-1])).previous:
            refs.append(previous)
        earlier = refs[refs.index(old_tail) + steps_back :]
        for machine in world.install.machines.values():
            files = machine.disk.snapshot()
            files[earlier[0].pack][earlier[0].offset] ^= 1
            machine.disk.restore(files)
        await packs.relist()
        restoration = restoration_in(await server.meta.transact(read=[RESTORE]))
        chapters = lost_chapters.LostChapters(packs, ["a"], Expiry(), restoration)
        after = refs[-len(earlier) - 1]
        made = await chapters.remake("a", chain.Checkpoint(after, after), after, sys.maxsize)
        return earlier, {ref for _, chapter in made for ref in chapter.segments} - {after}

    world, _ = await running(1)
    for machine in world.install.machines.values():
        machine.server.process.kill()
    old_tail = head_of(world).tail
    server, _ = await rebuilt(world, 0)
    await asyncio.sleep(10)
    monkeypatch.setattr(lost_chapters, "InBucket", type(packs := packs_of(world.install)))
    return await server.process.spawn(remake())


@simulated
async def test_in_a_bucket_an_owner_s_steps_from_before_a_rebuild_are_followed_across_a_hole(monkeypatch):
    earlier, joined = await across_a_hole_in_a_bucket(3, monkeypatch)
    assert earlier[2] in joined <= set(earlier)  # Only the lost step proved the one just before it.


@simulated
async def test_in_a_bucket_steps_from_before_a_rebuild_are_followed_across_a_change_of_owner(monkeypatch):
    earlier, joined = await across_a_hole_in_a_bucket(0, monkeypatch)
    assert earlier[2] in joined
