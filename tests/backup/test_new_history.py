"""A rebuild keeps every published seal and confirmed change, or refuses. Time is virtual."""

import asyncio
import re
from contextlib import suppress

import msgspec
import pytest
from msgspec.structs import replace

from switchback.api.credentials import token_hash
from switchback.backup.give_up import give_up_in
from switchback.backup.rebuild import from_packs
from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.log import chain
from switchback.segments import pack as packs
from switchback.segments.replicated import writer
from switchback.server.catalog import copies
from switchback.server.catalog.catalog import CREDENTIALS, restoration_puts
from switchback.server.catalog.credentials import Credential, decode_credential
from switchback.server.catalog.restore_state import Restoration
from switchback.server.ingest import limits
from tests.simulation.test_give_up import read_seals
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.network import LONGEST_DELAY_S
from verification.simulation.rebuilds import Operator, equip, packs_of, start_empty
from verification.simulation.world import World

BLOCKS = 200


async def on_server(world, work):
    server = world.install.machines["s1"].server
    return await server.process.spawn(work(server))


async def running(seed=1, servers=1, revisions_before=0, run_s=20, **fields):
    world = World(seed, servers)
    await world.started()
    if revisions_before:
        opening = restoration_puts(Restoration(done=True, revisions_before=revisions_before))
        await on_server(world, lambda server: server.meta.transact(put=opening))
        world.install.metadata.revision += 10**5  # As after a day.
        await asyncio.sleep(2)
    for machine in world.install.machines.values():
        equip(machine)
    fields = {"block_us": SECOND_US, "blocks": BLOCKS, "lease_us": 3 * SECOND_US} | fields
    await world.users.write("create", world.experiment("alpha", ["a", "b"], **fields))
    for cluster in "aaab":
        world.node(cluster)
    await asyncio.sleep(run_s)
    return world


def stop(world):
    for machine in world.install.machines.values():
        machine.server.process.kill()
        machine.disk.lose_power()


def keep_files(world, is_kept):
    for machine in world.install.machines.values():
        machine.disk.restore({name: file for name, file in machine.disk.durable.items() if is_kept(name)})


def frames(world, kind):
    """Each segment on the first server's disk, with its place."""
    for name, file in sorted(world.install.machines["s1"].disk.durable.items()):
        at = 0
        while name.startswith(kind) and (ref := packs.read_header(name, 0, bytes(file), at)):
            at = ref.offset + ref.size
            yield ref, bytes(file[ref.offset : at])


def step_in(data):
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.msgpack.decode(data, type=chain.Segment)
    return None


def spoil(world, refs):
    for ref in list(refs):
        world.install.machines["s1"].disk.corrupt(ref.pack, ref.offset + ref.size // 2)


async def rebuild(world, accept_loss=False, **options):
    def work(server):
        return from_packs(Operator(server), packs_of(world.install), "", accept_loss, "me", **options)

    return await on_server(world, work)


async def assert_kept(world, published):
    seals = await read_seals(world)
    (record,) = world.records()
    assert published and {place: seals.get(place) for place in published} == published
    assert all(block < record.blocks and not record.is_lost(cluster, block) for cluster, block in published)


@pytest.mark.parametrize("servers", [1, 3])
@simulated
async def test_a_halt_that_waited_for_the_rebuild_ends_the_run_after_its_seals(servers):
    world = await running(servers=servers)
    published = await read_seals(world)
    stop(world)
    await start_empty(world)
    for machine in world.install.machines.values():
        catalog, halts = machine.server.core.catalog, machine.server.core.halts
        catalog._horizon_moves = lambda _: {}  # So the halt commits first.
        halts.ask("alpha", halts.asked_now("me"))
    await rebuild(world)
    await asyncio.sleep(10)
    assert world.records()[0].is_halted_for_good
    await assert_kept(world, published)


@pytest.mark.parametrize("has_index", [True, False], ids=["listed", "unlisted"])
@pytest.mark.parametrize("seed", range(12))
@simulated
async def test_whatever_the_raw_packs_lose_every_published_seal_stays(seed, has_index, monkeypatch):
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 5)
    monkeypatch.setattr(writer, "PACK_BYTES", 8 << 10)
    monkeypatch.setattr(limits, "SPLIT_STREAMS", 2 if seed % 2 else 100)
    monkeypatch.setattr(copies, "HEADS_EVERY_S", 5 if seed % 4 < 2 else 3600)
    world = await running(seed)
    published = await read_seals(world)
    await asyncio.sleep(2)
    stop(world)
    steps = [
        (segment.step.at_us, segment.note.start, ref)
        for ref, data in frames(world, "raw")
        if (segment := step_in(data)) and segment.cluster == "a"
    ]
    since_us = true_us() - world.random.choice([5, 10, 60]) * SECOND_US
    shard = world.random.choice(sorted({start for _, start, _ in steps}))
    spoil(world, (ref for at_us, start, ref in steps if at_us > since_us and start == shard))
    keep_files(world, lambda name: has_index or packs.is_name(name))
    await start_empty(world)
    with pytest.raises(InputError, match=r"may be gone: .*--accept-loss"):
        await rebuild(world)
    await rebuild(world, accept_loss=True)
    await on_server(world, lambda server: give_up_in(Operator(server), packs_of(world.install), True, "me"))
    await asyncio.sleep(6)
    await on_server(world, lambda server: server.core.catalog.resume("alpha"))
    await asyncio.sleep(15)
    await assert_kept(world, published)

    published = await read_seals(world)
    stop(world)
    await start_empty(world)
    await rebuild(world)  # What has been given up raises no more doubt.
    await asyncio.sleep(10)
    await assert_kept(world, published)
    assert len(await read_seals(world)) > len(published)


@simulated
async def test_the_end_of_a_log_is_missed_though_it_sealed_nothing(monkeypatch):
    monkeypatch.setattr(copies, "HEADS_EVERY_S", 15)
    world = await running(block_us=600 * SECOND_US)
    stop(world)
    steps = ((ref, step_in(data)) for ref, data in frames(world, "raw"))
    spoil(world, (ref for ref, each in steps if each and each.step.at_us > true_us() - 12 * SECOND_US))
    keep_files(world, packs.is_name)
    await start_empty(world)
    with pytest.raises(InputError, match="the log of a cannot be read to its end"):
        await rebuild(world)


@simulated
async def test_a_lost_last_link_is_not_taken_for_one_that_was_never_committed():
    world = await running(blocks=10, run_s=9)
    await world.until("all are sealed", lambda: true_us() > world.records()[0].end_us + 5 * SECOND_US, 60)
    published = await read_seals(world)
    stop(world)
    spoil(world, [chain.decode_head(world.install.metadata.entries[chain.HEADS + "b"].value).reports])
    keep_files(world, packs.is_name)
    await start_empty(world)
    with pytest.raises(InputError, match="the log of b cannot be read to its end"):
        await rebuild(world)
    await rebuild(world, accept_loss=True)
    await on_server(world, lambda server: give_up_in(Operator(server), packs_of(world.install), True, "me"))
    await asyncio.sleep(5)
    await assert_kept(world, published)


@simulated
async def test_each_rebuild_outranks_the_last_though_revisions_are_ahead_of_the_time():
    world = await running(revisions_before=true_us() + 3600 * SECOND_US)
    for _ in range(3):
        published = await read_seals(world)
        stop(world)
        await start_empty(world)
        await rebuild(world)
        await asyncio.sleep(10)
        await assert_kept(world, published)
        assert world.records()[0].halted_us is None and len(await read_seals(world)) > len(published)


@pytest.mark.parametrize("returns", [True, False], ids=["the old disks return", "just before the rebuild"])
@simulated
async def test_it_does_not_choose_between_two_histories(returns):
    world = await running(revisions_before=true_us())
    metadata, (machine,) = world.install.metadata, world.install.machines.values()
    published = await read_seals(world)
    stop(world)
    entries, revision = dict(metadata.entries), metadata.revision
    await start_empty(world)
    await on_server(world, lambda server: server.core.catalog.initialize(true_us()))
    await asyncio.sleep(6)
    stop(world)
    if returns:
        await asyncio.sleep(LONGEST_DELAY_S + 1)
        metadata.entries, metadata.revision = entries, revision
        machine.start()
        equip(machine)
        await asyncio.sleep(20)
        published = await read_seals(world)
        stop(world)
    await start_empty(world)
    for accept_loss in False, True:
        with pytest.raises(InputError, match=r"hold 2 histories(.|\n)*has 0 experiments") as refusal:
            await rebuild(world, accept_loss)
    (meant,) = re.findall(
        r"--history (\d+) began with `init`, and has 1 experiment \(alpha\)", str(refusal.value)
    )
    with pytest.raises(InputError, match="no history 5"):
        await rebuild(world, history=5)
    for options in {"history": int(meant)}, {}:  # The other is given up for good.
        await rebuild(world, **options)
        await asyncio.sleep(10)
        await assert_kept(world, published)
        stop(world)
        await start_empty(world)


async def revoked(world):
    """A credential's key, and the places of the copies that have its revocation."""
    catalog = world.install.machines["s1"].server.core.catalog
    id = (leaked := Credential(sha256=token_hash("leaked"), role="reader")).id
    await on_server(world, lambda _: catalog.change_credentials(lambda _: [leaked]))
    await asyncio.sleep(1)
    before = {ref for ref, _ in frames(world, "kept")}
    await on_server(world, lambda _: catalog.change_credentials(lambda _: catalog.access.revoke(id)))
    await asyncio.sleep(1)
    later = ((ref, copies.copy_in(data)) for ref, data in frames(world, "kept") if ref not in before)
    return CREDENTIALS + id, [ref for ref, copy in later if copy and CREDENTIALS + id in copy.entries]


def works(world, key):
    return decode_credential(world.install.metadata.entries[key].value).works(None)


@simulated
async def test_a_change_outlasts_the_unnoticed_loss_of_any_one_pack():
    world = await running()
    key, (first, *_) = await revoked(world)
    stop(world)
    spoil(world, [first])
    keep_files(world, packs.is_name)
    await start_empty(world)
    await rebuild(world)
    assert not works(world, key)


@simulated
async def test_a_server_that_learns_of_damage_copies_everything_again():
    world = await running()
    key, places = await revoked(world)
    spoil(world, places)
    await on_server(world, lambda server: server.store.local.scrub())
    await asyncio.sleep(20)
    for _ in range(2):
        stop(world)
        await start_empty(world)
        assert not (await rebuild(world)).may_lack_changes and not works(world, key)


@simulated
async def test_damage_that_no_copy_makes_up_for_is_a_doubt():
    world = await running()
    _, places = await revoked(world)
    await asyncio.sleep(20)
    stop(world)
    spoil(world, places)
    await start_empty(world)
    with pytest.raises(InputError, match=r"no server has all of kept-.* such as a revocation"):
        await rebuild(world)
    assert (await rebuild(world, accept_loss=True)).may_lack_changes


@simulated
async def test_a_run_whose_edit_is_lost_keeps_the_seals_before_that(monkeypatch):
    world = await running()
    (before,) = world.records()
    with monkeypatch.context() as patch:
        patch.setattr(copies, "store_copy", lambda *_: asyncio.sleep(0))
        assert await world.users.write("edit", replace(before.experiment, treatment={"alpha": "newer"}))
        await asyncio.sleep(20)
    first_block, seals = world.records()[0].versions[-1].first_block, await read_seals(world)
    stop(world)
    await start_empty(world)
    with pytest.raises(InputError, match="no pack has the last `create` or `edit` of alpha"):
        await rebuild(world)
    assert (await rebuild(world, accept_loss=True)).outdated == ["alpha"]
    assert world.records()[0].blocks == first_block
    assert all(not world.records()[0].is_lost(*place) for place in seals if place[1] < first_block)
