"""What is lost is judged from what the logs name, and not from what the disks list."""

import asyncio

import pytest

from switchback.backup.give_up import give_up_in
from switchback.clock import SECOND_US
from switchback.log import chain, loss_check, named
from switchback.log.chain import read_heads
from switchback.log.loss_check import ANSWER, TURN, LossCheck
from switchback.log.retention import RETENTION
from switchback.metadata.transaction import checked
from switchback.segments import pack
from switchback.segments.replicated import writer
from tests.server.clients import started
from tests.storage.test_retention import policy_of, retaining
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored
from verification.simulation.rebuilds import Operator, packs_of


@pytest.fixture(autouse=True, params=["walked whole", "summarized"])
def small_limits(request, monkeypatch):
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 4)
    monkeypatch.setattr(writer, "PACK_BYTES", 1000)
    if request.param == "summarized":
        monkeypatch.setattr(named, "SUMMARY_FROM_READS", 1)
        monkeypatch.setattr(named, "PAGE_PACKS", 5)


def check_losses(machine):
    server = machine.server
    server.process.watch(
        server.process.spawn(LossCheck(server.meta, server.store, server.core.membership.peers).run())
    )


async def with_history(world):
    for machine in world.install.machines.values():
        check_losses(machine)
    world.node("a")
    assert await world.users.write("create", world.experiment("e", ["a"], blocks=6))
    await asyncio.sleep(10)
    await restart(world)  # So that there has been a check, with more to come after it.
    await world.all_seal()
    await world.all_close()
    return world


async def restart(world, change=lambda disk: None):
    """Each disk also loses its index, as a new one has none."""
    for machine in world.install.machines.values():
        machine.server.process.kill()
        change(machine.disk)
        machine.disk.restore(
            {name: file for name, file in machine.disk.durable.items() if pack.is_name(name)}
        )
        machine.start()
        check_losses(machine)


def healths(world):
    return [m.server.store.health() for m in world.install.machines.values() if m.server.process.running]


def said(world):
    return {health.lost_bytes or (0 if health.logs_checked else None) for health in healths(world)}


async def all_said(world, for_s=20):
    seen = set()
    for _ in range(for_s * 10):
        seen |= said(world)
        await asyncio.sleep(0.1)
    return seen


@pytest.mark.parametrize("servers", [1, 3])
@simulated
async def test_every_pack_that_the_log_names_is_missed_after_a_restart_of_all(servers):
    world = await with_history(await started(servers))
    disk = world.install.machines["s1"].disk
    packs = sorted({ref.pack for ref in Stored(world.install).logs["a"].refs})
    assert len(packs) > 8 and {pack.kind_of(name) for name in packs} == {"raw", "kept"}
    for name in packs[::2]:
        file = disk.durable[name]
        await restart(world, lambda disk, name=name: disk.durable.pop(name, None))
        assert 0 not in await all_said(world, 8) and all(said(world))
        await restart(world, lambda disk, name=name, file=file: disk.durable.update({name: file}))
        await all_said(world, 8)
        assert said(world) == {0}


@simulated
async def test_a_pack_that_is_deleted_under_running_servers_is_missed():
    world = await with_history(await started(3))
    name = Stored(world.install).logs["a"].refs[5].pack
    for machine in world.install.machines.values():
        del machine.disk.cache[name]
    await asyncio.sleep(10)
    assert all(said(world))


@simulated
async def test_the_logs_that_a_restore_brings_are_checked():
    source, world, restored = await with_history(await started(1)), await started(1), []
    server = world.install.machines["s1"].server
    check = LossCheck(server.meta, server.store, server.core.membership.peers, lambda: bool(restored))
    server.process.spawn(check.run())
    await asyncio.sleep(10)
    assert said(world) == {0}
    head = source.install.metadata.entries[chain.HEADS + "a"].value
    restored.append(world.install.metadata.apply(checked(None, {chain.HEADS + "a": head}, (), ())))
    await asyncio.sleep(10)
    assert all(said(world))


@simulated
async def test_a_cluster_goes_on_after_its_last_step_has_lost_every_copy():
    world = await with_history(await started(1))
    before = chain.decode_head(world.install.metadata.entries[chain.HEADS + "a"].value).tail
    await restart(world, lambda disk: disk.durable.pop(before.pack))
    node, server = world.node("a"), world.install.machines["s1"].server
    await asyncio.sleep(20)
    assert not node.spool.acknowledged
    await server.process.spawn(give_up_in(Operator(server), packs_of(world.install), True, "me"))
    await asyncio.sleep(100)
    assert chain.decode_head(world.install.metadata.entries[chain.HEADS + "a"].value).tail != before
    assert node.spool.acknowledged


@simulated
async def test_a_lost_orphan_is_no_loss():
    world = await with_history(await started(3))
    (orphan,) = await world.install.machines["s1"].server.store.put("raw", [bytes(2000)])
    await asyncio.sleep(1)
    for machine in world.install.machines.values():
        machine.disk.corrupt(orphan.pack, orphan.offset)
    await asyncio.sleep(150)
    assert all(m.server.store.survey.lost_bytes for m in world.install.machines.values())
    assert {(h.lost_bytes, h.logs_checked, h.short_packs) for h in healths(world)} == {(0, True, 0)}


@simulated
async def test_a_lost_summary_is_no_loss():
    world = await with_history(await started(3))
    used = {ref.pack for ref in Stored(world.install).logs["a"].refs}

    def drop_the_rest(disk):
        disk.durable = {name: file for name, file in disk.durable.items() if name in used}

    await restart(world, drop_the_rest)
    assert await all_said(world) == {None, 0}


@simulated
async def test_what_expires_is_no_loss(monkeypatch):
    monkeypatch.setattr(loss_check, "ANSWER_LASTS_S", 3)
    world = await retaining(keep_us=4 * SECOND_US)
    for machine in world.install.machines.values():
        check_losses(machine)
    world.node("a"), world.node("idle")
    assert await world.users.write("create", world.experiment("e", ["a"], blocks=20))
    assert await all_said(world, 60) == {None, 0} and policy_of(world).expiry.before_period > 20


@simulated
async def test_packs_on_servers_that_are_away_count_as_lost_until_those_return():
    world = await with_history(await started(7))
    await asyncio.sleep(10)
    ref = Stored(world.install).logs["a"].refs[5]
    away = [machine for machine in world.install.machines.values() if machine.disk.holds(ref)]
    for machine in away:
        machine.server.process.pause()
    await asyncio.sleep(20)
    assert all(said(world))
    for machine in away:
        machine.server.process.resume()
    await asyncio.sleep(15)
    assert said(world) == {0}


@simulated
async def test_nothing_is_read_or_written_while_nothing_changes():
    world = await with_history(await started(3))
    await asyncio.sleep(15)
    before = world.install.metadata.entries[ANSWER]
    await asyncio.sleep(100)
    assert world.install.metadata.entries[ANSWER] == before and said(world) == {0}


@simulated
async def test_a_walk_reads_only_what_is_newer_than_its_summary(monkeypatch):
    monkeypatch.setattr(named, "SUMMARY_FROM_READS", 1)
    monkeypatch.setattr(named, "PAGE_PACKS", 1000)
    world = await with_history(await started(1))
    server, reads = world.install.machines["s1"].server, []
    get = server.store.get
    monkeypatch.setattr(server.store, "get", lambda ref: reads.append(ref) or get(ref))

    async def expiry():
        return server.store.survey._expiry

    heads, census = await read_heads(server.meta), await server.store.census()
    first = await named.find_lost(server.store, census, heads, None, expiry)
    assert first.lost_bytes == 0 and len(reads) > 8
    reads.clear()
    await named.find_lost(server.store, census, heads, first.summary, expiry)
    assert reads == [first.summary.page, first.summary.heads]


@simulated
async def test_a_loss_that_is_given_up_is_not_believed_and_is_soon_forgotten():
    async def is_outdated():
        read = await server.process.spawn(server.meta.transact(read=[ANSWER, RETENTION]))
        return loss_check.is_loss_outdated(read, read.revision_of(RETENTION))

    world = await with_history(await started(3))
    name = min(ref.pack for ref in Stored(world.install).logs["a"].refs if ref.pack.startswith("raw"))
    await restart(world, lambda disk: disk.durable.pop(name, None))
    await asyncio.sleep(8)
    server = world.install.machines["s1"].server
    assert all(said(world)) and not await is_outdated()
    await server.process.spawn(give_up_in(Operator(server), packs_of(world.install), True, "me"))
    assert await is_outdated()
    for machine in world.install.machines.values():
        await machine.server.store.expire(policy_of(world).expiry)
    await asyncio.sleep(5)
    assert said(world) == {0}


async def seconds_to_check(is_behind):
    world, now_s = await with_history(await started(3)), asyncio.get_running_loop().time
    await restart(world)
    for machine in world.install.machines.values():

        async def slowly(ref, get=machine.server.store.get):
            await asyncio.sleep(0.1)
            return await get(ref)

        machine.server.store.get, machine.server.store.repair.is_ingest_behind = slowly, lambda: is_behind
    await world.until("a walk begins", lambda: TURN in world.install.metadata.entries, 60, 0.01)
    began_s = now_s()
    await world.until("it ends", lambda: TURN not in world.install.metadata.entries, 600, 0.01)
    took_s = now_s() - began_s
    await world.until("all know", lambda: said(world) == {0}, 600, 0.1)
    return took_s


@simulated
async def test_the_walk_yields_to_ingest_and_still_ends():
    assert await seconds_to_check(is_behind=True) > 3 * await seconds_to_check(is_behind=False)
