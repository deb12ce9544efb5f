"""All servers come back, from older disks or from current ones, and the nodes show which."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.ledger.records import Mark
from switchback.log.chain import Head
from switchback.metadata.audit_trail import ACTS
from switchback.server.catalog.catalog import ROLLED_BACK
from switchback.server.catalog.restore_state import ROLLBACK, Restoration, Rollback
from switchback.server.catalog.scope import Scope
from switchback.server.ingest import limits
from switchback.server.ingest.errands import ErrandList
from switchback.server.ingest.rollback import RollbackCheck
from switchback.server.ingest.sealed_again import SealedAgain
from switchback.server.ingest.step import StepBuilder
from switchback.server.ingest.views import view_of
from switchback.server.results.rollback import of_rollback
from switchback.wire.messages import Answered
from tests.ledger.driver import Driver
from tests.simulation.test_give_up import read_seals
from tests.simulation.test_lossy_rebuilds import rebuilt, running
from verification.simulation.loop import simulated
from verification.simulation.network import LONGEST_DELAY_S


def snapshot(world):
    metadata = world.install.metadata
    disks = [each.disk.snapshot() for each in world.install.machines.values()]
    return disks, dict(metadata.entries), metadata.revision


async def servers_die(world):
    for machine in world.install.machines.values():
        machine.server.process.kill()
    await asyncio.sleep(max(5, LONGEST_DELAY_S + 1))  # No request of theirs is still on its way.


def put_back(world, old):
    disks, entries, world.install.metadata.revision = old
    world.install.metadata.entries = dict(entries)
    for machine, files in zip(world.install.machines.values(), disks, strict=True):
        machine.disk.restore({pack: bytearray(file) for pack, file in files.items()})


async def restart(world):
    for machine in world.install.machines.values():
        machine.start()
    await world.started()


async def rebuild(world):
    await rebuilt(world, 0)


either_way = pytest.mark.parametrize("come_back", [restart, rebuild])


def history_of(world, name):
    return next(each for each in world.records() if each.name == name)


def catalog_of(world):
    return world.install.machines["s1"].server.core.catalog


async def assert_ended_with_no_seal_changed(world, published):
    (record,), seals = world.records(), await read_seals(world)
    assert [place for place, seal in published.items() if seals.get(place, seal) != seal] == []
    assert published.keys() - seals.keys() and record.halt_reason == ROLLED_BACK
    blocks = {(cluster, block) for cluster in record.clusters() for block in range(record.blocks)}
    assert seals.keys() == {place for place in blocks if not record.is_lost(*place)}


async def assert_ran_to_its_end(world):
    (record,), seals = world.records(), await read_seals(world)
    assert seals.keys() == {("a", block) for block in range(60)}
    assert (record.halted_us, record.gaps, world.install.metadata.read(ROLLBACK)) == (None, (), {})
    return seals


@either_way
@pytest.mark.parametrize(("seed", "back_s", "split_streams"), [(1, 8, 100), (2, 2, 100), (3, 8, 2)])
@simulated
async def test_no_published_seal_changes_after_the_disks_were_rolled_back(
    come_back, seed, back_s, split_streams, monkeypatch
):
    monkeypatch.setattr(limits, "SPLIT_STREAMS", split_streams)
    world, _ = await running(seed)
    old = snapshot(world)
    await asyncio.sleep(back_s)
    published = await read_seals(world)
    await servers_die(world)
    put_back(world, old)
    await come_back(world)
    await asyncio.sleep(60)
    await assert_ended_with_no_seal_changed(world, published)


@simulated
async def test_one_witness_ends_the_runs_of_every_cluster_and_no_halt_is_undone():
    world, _ = await running(1)
    await world.users.write("create", world.experiment("beta", ["b", "c"], block_us=SECOND_US, blocks=600))
    await asyncio.sleep(5)
    old = snapshot(world)
    await world.users.halt("beta")
    await asyncio.sleep(8)
    await servers_die(world)
    put_back(world, old)
    await restart(world)
    await asyncio.sleep(10)
    newcomer = world.node("b")
    await asyncio.sleep(5)
    assert [(each.name, each.halted) for each in newcomer.stream.link.grant.experiments] == [("beta", True)]
    (gap,) = history_of(world, "beta").gaps
    assert (gap.cause, gap.first_blocks.keys()) == ("rollback", {"b", "c"})
    (act,) = world.install.metadata.read(ACTS).values()
    assert b"as n00" in act.value and ROLLED_BACK in next(of_rollback(catalog_of(world))).text


@simulated
async def test_nodes_drop_a_run_of_the_lost_history_and_take_up_a_new_one():
    world, _ = await running(1)
    old = snapshot(world)
    await world.users.write("create", world.experiment("lost", ["a"], blocks=600))
    await asyncio.sleep(8)
    world.install.metadata.revision += 10**6  # As after days.
    await world.users.halt("alpha")
    await asyncio.sleep(3)
    await servers_die(world)
    put_back(world, old)
    await restart(world)
    await asyncio.sleep(10)
    await world.users.write("create", world.experiment("new", ["a"], blocks=600))
    await asyncio.sleep(5)
    for node in world.nodes:
        assert {each.name for each in node.stream.link.grant.experiments if not each.halted} == {"new"}


@simulated
async def test_a_late_witness_ends_no_later_run_but_a_second_rollback_does():
    async def roll_back_and_create(name):
        await asyncio.sleep(8)
        await servers_die(world)
        heal = world.network.cut(("s",), (world.nodes[0].process.place,))
        put_back(world, old)
        await restart(world)
        await asyncio.sleep(10)
        assert history_of(world, "alpha").halt_reason == ROLLED_BACK
        await world.users.write("create", world.experiment(name, ["a"], blocks=600))
        assert not world.nodes[0].stream.link.connected
        heal()
        await asyncio.sleep(10)
        assert world.nodes[0].stream.link.connected and history_of(world, name).halted_us is None

    world, experiment = await running(1)
    await world.users.write("edit", replace(experiment, blocks=600))
    old = snapshot(world)
    await roll_back_and_create("first")
    await roll_back_and_create("second")


async def rolled_back_unseen(world, for_s):
    """Return the seals of the lost history, and what lets the nodes back."""
    old = snapshot(world)
    await asyncio.sleep(8)
    published = await read_seals(world)
    await servers_die(world)
    heal = world.network.cut(("s",), tuple(node.process.place for node in world.nodes))
    put_back(world, old)
    await restart(world)
    await asyncio.sleep(for_s)
    return published, heal


@pytest.mark.parametrize(("split_streams", "is_whole"), [(100, True), (2, True), (100, False)])
@simulated
async def test_blocks_that_were_sealed_again_before_a_witness_returned_are_named_as_lost(
    split_streams, is_whole, monkeypatch
):
    monkeypatch.setattr(limits, "SPLIT_STREAMS", split_streams)
    monkeypatch.setattr(Scope, "is_whole", is_whole)
    world, experiment = await running(1)
    sound = await read_seals(world)
    published, heal = await rolled_back_unseen(world, 30 + experiment.missing_after_us / SECOND_US)
    heal()
    await asyncio.sleep(60)
    (record,), seals = world.records(), await read_seals(world)
    changed = [place for place, seal in published.items() if seals.get(place, seal) != seal]
    assert changed and [place for place in changed if not record.is_lost(*place)] == []
    assert [place for place in sound if record.is_lost(*place)] == []
    assert catalog_of(world).rollback.answered_us == 0


@simulated
async def test_a_late_witness_names_second_seals_in_every_cluster_and_spares_those_of_later_blocks():
    world, _ = await running(1)
    beta = world.experiment("beta", ["b"], block_us=SECOND_US, blocks=600)
    await world.users.write("create", replace(beta, missing_after_us=20 * SECOND_US))
    closing = world.node("b")
    await asyncio.sleep(15)
    asyncio.get_running_loop().call_later(4, closing.close, None)
    published, heal = await rolled_back_unseen(world, 150)
    before = await read_seals(world)
    heal()
    await asyncio.sleep(60)
    beta = history_of(world, "beta")
    (first, end), *_ = beta.gaps_in("b")
    changed = [b for (c, b), seal in published.items() if c == "b" and before[c, b] != seal]
    assert changed and all(first <= block < end for block in changed)
    assert first > 0 and 15 < end < 100 and not beta.is_lost("b", 120) and ("b", 120) in before


@simulated
async def test_second_seals_are_named_though_fleet_time_resumed_where_the_disks_left_off():
    world, _ = await running(1)
    rollback = Rollback(at_us=2**60, experiments=frozenset(["alpha"]), answered_us=2**59)
    server, seals = world.install.machines["s1"].server, await read_seals(world)
    catalog = Mock(rollback=rollback, records={"alpha": None}, lose_to_rollback=AsyncMock())
    catalog.settle_rollback = AsyncMock()
    naming = SealedAgain(catalog, server.meta, server.store, lambda: True)
    naming.resumed_us = seals["a", 5].sealed_us - 1
    naming.due.set()
    server.process.spawn(naming.run())
    await asyncio.sleep(5)
    catalog.lose_to_rollback.assert_any_await("alpha", {"a": 5}, 2**60)


@simulated
async def test_a_node_that_claims_any_revision_is_taken_at_last():
    world, _ = await running(1)
    await servers_die(world)
    progress = world.nodes[0].spool.progress
    progress.answered_seq, progress.granted = progress.next_seq + 5, (progress.granted[0], 2**62)
    await restart(world)
    await asyncio.sleep(20)
    assert len(world.install.metadata.read(ACTS)) == 1 and world.nodes[0].stream.link.connected


@simulated
async def test_a_team_s_node_shows_a_true_rollback(monkeypatch):
    monkeypatch.setattr(Scope, "is_whole", False)
    world, _ = await running(1)
    old = snapshot(world)
    await asyncio.sleep(8)
    published = await read_seals(world)
    await servers_die(world)
    put_back(world, old)
    await restart(world)
    await asyncio.sleep(20)
    await assert_ended_with_no_seal_changed(world, published)


@simulated
async def test_a_team_s_node_cannot_make_one_up(monkeypatch):
    monkeypatch.setattr(Scope, "is_whole", False)
    world, _ = await running(1)
    await servers_die(world)
    world.nodes[0].spool.progress.answered_seq += 5
    await restart(world)
    await asyncio.sleep(60)
    await assert_ran_to_its_end(world)


@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_a_start_of_all_servers_from_current_disks_ends_no_run(seed):
    world, _ = await running(seed)
    await servers_die(world)
    for machine in world.install.machines.values():
        machine.disk.lose_power()
    await restart(world)
    await asyncio.sleep(60)
    assert not any(seal.missing for seal in (await assert_ran_to_its_end(world)).values())


@simulated
async def test_a_node_of_another_opening_is_no_witness():
    world, _ = await running(1)
    await servers_die(world)
    progress = world.nodes[0].spool.progress
    progress.answered_seq, progress.granted = progress.next_seq + 5, (progress.granted[0] + 1, 2**62)
    await restart(world)
    await asyncio.sleep(60)
    await assert_ran_to_its_end(world)


@either_way
@pytest.mark.parametrize("place", [0, 1, 2])
@simulated
async def test_a_hole_in_a_spool_is_named_as_missing_and_costs_no_block(come_back, place):
    world, _ = await running(1)
    await servers_die(world)
    spool = world.nodes[0].spool
    spool.discard(list(spool.backlog.entries.values())[place])
    await come_back(world)
    await asyncio.sleep(60)
    seals = await assert_ran_to_its_end(world)
    assert {(span.node, span.reason) for seal in seals.values() for span in seal.missing} == {
        ("n001", "lost")
    }


@either_way
@pytest.mark.parametrize("whose", ["dead", "0.7.0"])
@simulated
async def test_a_spool_that_lacks_its_first_unanswered_batch_shows_no_rollback(come_back, whose):
    world, experiment = await running(1)
    await servers_die(world)
    spool = (node := world.nodes[0]).spool
    first, second, *_ = spool.backlog.entries.values()
    if whose == "dead":
        node.crash()
        del node.folder.files[f"cuts-{second.file:010}"][: second.offset_bytes]
        node.adopt()
    else:
        spool.discard(first)
        spool.progress.granted = None  # So its Hello has only `unanswered_seq`, as that release's does.
    await come_back(world)
    await asyncio.sleep(60 + experiment.missing_after_us / SECOND_US)
    await assert_ran_to_its_end(world)


@either_way
@simulated
async def test_nodes_that_have_only_their_close_left_to_send_show_a_rollback(come_back, monkeypatch):
    world, _ = await running(1)
    old = snapshot(world)
    await asyncio.sleep(8)
    published = await read_seals(world)
    with monkeypatch.context() as patch:
        patch.setattr(StepBuilder, "_close", lambda *_: None)
        for node in world.nodes:
            node.close(None)
        await asyncio.sleep(1)
        await servers_die(world)
    assert not any(node.spool.backlog.entries for node in world.nodes)
    put_back(world, old)
    await come_back(world)
    await asyncio.sleep(60)
    await assert_ended_with_no_seal_changed(world, published)
    assert all(node.finished for node in world.nodes)


@either_way
@simulated
async def test_the_spools_of_dead_nodes_show_a_rollback_though_they_still_have_the_batches(come_back):
    world, experiment = await running(1)
    old = snapshot(world)
    await asyncio.sleep(5)
    world.nodes[0].close(None)
    await asyncio.sleep(8)
    published = await read_seals(world)
    await servers_die(world)
    put_back(world, old)
    for node in world.nodes[1:]:
        node.crash()
        node.adopt()
    await come_back(world)
    await asyncio.sleep(60 + experiment.missing_after_us / SECOND_US)
    await assert_ended_with_no_seal_changed(world, published)
    assert all(node.finished for node in world.nodes)


@simulated
async def test_a_block_that_had_all_its_reports_waits_for_a_node_to_return():
    world, _ = await running(1)
    old, before = snapshot(world), await read_seals(world)
    await asyncio.sleep(8)
    published = await read_seals(world)
    await servers_die(world)
    put_back(world, old)
    heal = world.network.cut(("s",), ("a/",))
    await restart(world)
    await asyncio.sleep(30)
    assert not any(node.stream.link.connected for node in world.nodes)
    assert (await read_seals(world)).keys() <= before.keys()
    heal()
    await asyncio.sleep(60)
    await assert_ended_with_no_seal_changed(world, published)


def test_the_key_restore_stays_short_enough_to_be_found_on_a_disk():
    longest = Restoration(done=True, backup=16 * "f", at_us=2**62, revisions_before=2**62, apart=True)
    assert len(msgspec.msgpack.encode(longest)) < 128


@pytest.mark.parametrize("returns", [True, False])
def test_only_the_streams_that_the_log_had_are_waited_for(returns):
    driver, catalog = Driver(), Mock(rollback=Rollback())
    driver.open(0)
    driver.join("old")
    driver.at(61).send("old", 60)
    check = RollbackCheck(driver.ledger, None, catalog, ErrandList(), "")
    (block,) = view_of(driver.ledger.state, 0, (), list(check.awaited(0))).waiting
    assert block.streams == ["old"]  # So `status` names it, though it has reported.
    driver.at(70).join("new", born=30)
    assert check.admits(Mock(stream="new", answered=None, is_forwarder=False), 0) and check.holds_seals(0)
    if returns:
        assert check.admits(Mock(stream="old", answered=None, is_forwarder=False), 1)
    else:
        driver.apply(Mark("old", gone=True, by="operator"))
    assert not check.holds_seals(0)


@pytest.mark.parametrize(("stored_epoch", "is_noted"), [(1, True), (2, False)], ids=["its own", "claimed"])
@simulated
async def test_an_owner_that_is_only_behind_its_successor_notes_no_rollback(stored_epoch, is_noted):
    """A paused owner wakes with an old ledger, and a node calls that its successor has answered since."""
    catalog, errands = (
        Mock(rollback=Rollback(), restoration=Restoration(), note_rollback=AsyncMock()),
        ErrandList(),
    )
    check = RollbackCheck(Driver().ledger, Mock(key="head", head=Head(epoch=1)), catalog, errands, "")
    answered = Answered(6, catalog.restoration.install_epoch, 9, b"")
    assert not check.admits(Mock(stream="s", role="app", answered=answered), 0)
    stored = Mock(entries={"head": Mock(value=msgspec.msgpack.encode(Head(epoch=stored_epoch)))})
    (errand,) = errands.take()
    with suppress(UnavailableError):
        await errand.work(Mock(meta=Mock(transact=AsyncMock(return_value=stored))))
    assert catalog.note_rollback.called == is_noted
