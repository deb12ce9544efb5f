"""Repairs that follow each other, or meet a limit. Time is virtual."""

import asyncio
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from switchback.api.credentials import DEFAULT_GRACE_US, token_hash
from switchback.backup.give_up import give_up_in
from switchback.backup.rosters import FORGOTTEN
from switchback.clock import SECOND_US
from switchback.deploy import install as installs
from switchback.deploy.bundle import Server
from switchback.deploy.manifest import Manifest
from switchback.deploy.zones import seated
from switchback.errors import InputError, UnavailableError
from switchback.log.chain import HEADS, decode_head
from switchback.log.retention import RETENTION, policy_in
from switchback.metadata.store import Outcome
from switchback.schedule import changes
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.layout import region_of
from switchback.segments.pack import home_of, is_name
from switchback.server.catalog import copies
from switchback.server.catalog.catalog import CREDENTIALS
from switchback.server.catalog.credentials import Credential
from switchback.server.catalog.endings import lost_endings, sketch_of
from switchback.server.catalog.restore_state import ROLLBACK, Rollback
from switchback.server.ingest import limits
from switchback.server.placement.homes import HOMES
from switchback.wire.limits import MAX_EXPERIMENTS
from tests.backup.test_homes import AT_HOME, ZONES
from tests.backup.test_new_history import (
    frames,
    keep_files,
    on_server,
    rebuild,
    running,
    spoil,
    step_in,
    stop,
    works,
)
from tests.backup.test_rollback import put_back, restart, servers_die, snapshot
from tests.schedule.world import T0, S, experiment
from tests.simulation.test_give_up import read_seals
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.pausing import unconfirmed
from verification.simulation.rebuilds import Operator, equip, packs_of, start_empty
from verification.simulation.world import World


def tail_of(world, cluster):
    return decode_head(world.install.metadata.entries[HEADS + cluster].value).tail


async def give_up(world):
    return await on_server(world, lambda s: give_up_in(Operator(s), packs_of(world.install), True, "me"))


async def lose_the_ends(world, clusters):
    stop(world)
    spoil(world, (tail_of(world, cluster) for cluster in clusters))
    await restart(world)
    return await give_up(world)


def test_each_restore_stops_anew_a_run_that_could_have_been_resumed():
    once = changes.end_by_restore(ExperimentRecord.begin(experiment()), {"a": 4, "b": 2}, T0 + 100 * S)
    twice = changes.end_by_restore(once, dict.fromkeys("ab", once.blocks), T0 + 500 * S)
    assert twice.can_resume and twice.loss.first_blocks == {"a": 4, "b": 2}
    assert twice.leases_end_us > T0 + 530 * S and twice.end_us >= twice.leases_end_us
    halted = changes.halt(once, T0 + 200 * S, "me")
    assert changes.end_by_restore(halted, dict.fromkeys("ab", once.blocks), T0 + 500 * S) == halted


@simulated
async def test_the_end_of_a_log_that_a_repair_cuts_off_is_still_there_to_give_up(monkeypatch):
    monkeypatch.setattr(copies, "HEADS_EVERY_S", 1)
    world = await running(blocks=6, run_s=10)
    await world.all_close()
    await asyncio.sleep(20)
    stop(world)
    spoil(world, [tail_of(world, "b")])
    await start_empty(world)
    await rebuild(world, accept_loss=True)
    assert (await give_up(world)).segments.keys() == {"b"}


@simulated
async def test_a_cluster_with_the_most_experiments_can_be_given_up():
    world = World(1, 1)
    await world.started()
    names = {f"e{number}" for number in range(MAX_EXPERIMENTS)}
    for name in sorted(names):
        assert await world.users.write("create", world.experiment(name, ["a"], block_us=600 * SECOND_US))
    await asyncio.sleep(5)
    assert {each.experiment for each in (await lose_the_ends(world, "a")).blocks} == names
    link = world.node("a").stream.link
    await world.until("the cluster takes a node", lambda: link.grant, 20)
    assert all(record.gaps_in("a") for record in world.records())


@simulated
async def test_after_a_rollback_grants_outrank_those_that_followed_a_give_up():
    world = await running()
    old = snapshot(world)
    for _ in world.nodes:  # Each of them can show the rollback once, which adds as much as one of these.
        await lose_the_ends(world, "ab")
        await asyncio.sleep(10)
    await servers_die(world)
    put_back(world, old)
    await restart(world)
    await asyncio.sleep(10)
    await world.users.write("create", world.experiment("new", ["a", "b"], blocks=600))
    await asyncio.sleep(5)
    for node in world.nodes:
        assert {each.name for each in node.stream.link.grant.experiments if not each.halted} == {"new"}


def test_a_wait_for_servers_on_other_machines_names_the_one_that_does_not_run(tmp_path, monkeypatch):
    servers = [Server(name=name, host="127.0.0.1", port=7000 + 10 * n) for n, name in enumerate("abc")]
    Manifest.new(local=False).with_servers(servers).save(tmp_path)
    monkeypatch.setattr(installs.Bundle, "tls", lambda _: None)
    monkeypatch.setattr(installs, "not_ready", lambda *_: "it waits")
    monkeypatch.setattr(installs, "_state", lambda bundle: bundle.folder.name != "c")
    with pytest.raises(UnavailableError, match=r"^c is not ready: it waits.$"):
        installs.Install(tmp_path).wait_ready(["a", "b", "c"], -1)


def test_every_unit_with_a_read_only_system_has_a_folder_for_temporary_files():
    units = [file.read_text() for file in (Path(__file__).parents[2] / "examples/systemd").glob("*.service")]
    strict = [unit for unit in units if "ProtectSystem=strict" in unit]
    assert strict and all(
        "PrivateTmp=yes" in it or "TemporaryFileSystem=/tmp:mode=1777" in it for it in strict
    )


def test_the_relays_unit_does_not_hide_the_machines_halt_file():
    unit = (Path(__file__).parents[2] / "examples/systemd/switchback-relay.service").read_text()
    assert not any(each in unit for each in ("PrivateTmp", "DynamicUser", "TemporaryFileSystem=/var"))


@simulated
async def test_a_rollback_loses_every_block_up_to_its_witness_s_last_answer():
    world = await running(lease_us=60 * SECOND_US)
    answered_us = true_us() + 30 * SECOND_US
    await on_server(world, lambda s: s.core.catalog.note_rollback(Rollback(), "a node", answered_us))
    await asyncio.sleep(60)
    (record,) = world.records()
    assert record.is_lost("a", record.experiment.block_at(answered_us) - 1)


@simulated
async def test_after_a_give_up_no_seal_omits_a_node_that_is_cut_off():
    world = await running(lease_us=120 * SECOND_US)
    world.network.cut(("b",), ("s",))
    await lose_the_ends(world, "b")
    await asyncio.sleep(30)
    (record,), seals = world.records(), await read_seals(world)
    after_gap = record.gaps_in("b")[-1][1]
    assert all(
        seal.missing for (cluster, block), seal in seals.items() if cluster == "b" and block >= after_gap
    )


@simulated
async def test_a_node_that_only_a_lost_step_knew_is_named_and_owes_a_receipt_for_one_lease():
    world = await running(lease_us=20 * SECOND_US, run_s=5)
    newcomer = world.node("b")
    await world.until("it has a grant", lambda: newcomer.grants, 5, 0.01)
    world.network.cut((newcomer.place,), ("s",))
    await lose_the_ends(world, "b")
    await asyncio.sleep(8)
    pause = await world.users.pause("alpha")
    await asyncio.sleep(4)
    assert await unconfirmed(world, "alpha", pause) == [FORGOTTEN]
    await asyncio.sleep(20)
    assert await unconfirmed(world, "alpha", pause) == []
    after_gap, seals = world.records()[0].gaps_in("b")[-1][1], await read_seals(world)
    named = [[span.node for span in seals["b", after_gap + later].missing] for later in (0, 22)]
    assert named == [[FORGOTTEN], []]


@simulated
async def test_a_server_that_runs_through_a_rollback_of_the_metadata_drops_the_lost_history():
    world = await running()
    metadata = world.install.metadata
    entries, revision = dict(metadata.entries), metadata.revision
    metadata.revision += 10**5  # As after a day.
    await world.users.write("create", world.experiment("lost", ["a"], blocks=600))
    metadata.entries, metadata.revision = entries, revision
    await asyncio.sleep(30)
    assert "lost" not in world.install.machines["s1"].server.core.catalog.records


@simulated
async def test_a_segment_that_is_listed_and_cannot_be_served_can_be_given_up():
    async def read(holder, pack, offset, size):
        if (pack, offset) == (lost.pack, lost.offset):
            raise UnavailableError("the store fails to serve it")
        return await read_sound(holder, pack, offset, size)

    world = await running(blocks=6, run_s=30)
    lost, packs = (
        decode_head(world.install.metadata.entries[HEADS + "a"].value).reports,
        packs_of(world.install),
    )
    read_sound, packs._read = packs._read, read
    found = await on_server(world, lambda server: give_up_in(Operator(server), packs, False, "me"))
    assert found.packs == found.unserved == [lost.pack]


@simulated
async def test_a_store_that_serves_nothing_has_lost_nothing():
    async def read(*_):
        raise UnavailableError("the store is down")

    world = await running(blocks=6, run_s=10)
    packs = packs_of(world.install)
    packs._read = read
    with pytest.raises(UnavailableError, match="nor can other packs"):
        await on_server(world, lambda server: give_up_in(Operator(server), packs, True, "me"))


@simulated
async def test_a_rebuild_misses_all_the_packs_of_a_short_last_start():
    world = await running(run_s=5)
    (machine,) = world.install.machines.values()
    await servers_die(world)
    earlier = set(machine.disk.durable)
    await restart(world)
    equip(machine)
    await asyncio.sleep(6)
    stop(world)
    keep_files(world, lambda name: name in earlier or not is_name(name))
    await start_empty(world)
    with pytest.raises(InputError, match="no server has all of"):
        await rebuild(world)


@simulated
async def test_a_rebuild_misses_a_step_whose_seals_have_no_receipt_yet():
    def last_link():
        return decode_head(world.install.metadata.entries[HEADS + "b"].value).reports

    world = await running(run_s=8)
    link = last_link()
    await world.until("a seal is published", lambda: last_link() != link, 5, 0.001)
    stop(world)
    spoil(world, [tail_of(world, "b")])
    keep_files(world, is_name)
    await start_empty(world)
    with pytest.raises(InputError, match="b may have published seals in a step that is lost"):
        await rebuild(world)


@simulated
async def test_a_lost_split_leaves_no_shard_out_of_the_seals(monkeypatch):
    monkeypatch.setattr(limits, "SPLIT_STREAMS", 2)
    world = await running(run_s=8)
    stop(world)
    steps = [(ref, step) for ref, data in frames(world, "raw") if (step := step_in(data))]
    split_us = min(step.step.at_us for _, step in steps if step.note.new_shard)
    first = ((ref, step) for ref, step in steps if (step.cluster, step.note.start) == ("a", ""))
    spoil(world, (ref for ref, step in first if step.step.at_us >= split_us))
    await start_empty(world)
    await rebuild(world, accept_loss=True)
    await give_up(world)
    await asyncio.sleep(6)
    await world.users.resume("alpha")
    await asyncio.sleep(15)
    seals = await read_seals(world)
    assert len(seals[max(place for place in seals if place[0] == "a")].roster) == 3


def still_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@simulated
async def test_other_regions_packs_expire_while_a_home_is_down():
    def expiry():
        return policy_in(Outcome(True, 0, world.install.metadata.read(RETENTION))).expiry

    def kept_at_home():
        names = {name for machine in home for name in machine.disk.durable if is_name(name)}
        return {name for name in names if home_of(name) and not expiry().covers(name)}

    world = World(1, len(ZONES), list(ZONES.values()))
    await world.started()
    await on_server(world, lambda server: server.meta.transact(put={HOMES: msgspec.msgpack.encode(AT_HOME)}))
    keeper, *_ = map(equip, world.install.machines.values())
    await on_server(world, lambda _: keeper.keep_for(6 * SECOND_US))
    await asyncio.sleep(3)
    await world.users.write("create", world.experiment("alpha", ["a", "b"], block_us=SECOND_US, blocks=200))
    world.node("a"), world.node("b")
    await asyncio.sleep(15)
    home = [machine for machine in world.install.machines.values() if region_of(machine.zone) == "eu"]
    for machine in home:
        machine.server.process.kill()
    await asyncio.sleep(20)
    before, kept = expiry().before_period, kept_at_home()
    await asyncio.sleep(30)
    assert expiry().before_period > before and kept and kept_at_home() == kept

    for machine in home:
        machine.start()
        equip(machine)
    await asyncio.sleep(45)
    assert {("a", 80), ("b", 80)} <= (await read_seals(world)).keys()
    assert not expiry().held and not kept & kept_at_home()
    assert (await give_up(world)).packs == []


@pytest.mark.parametrize(
    "others", [0, pytest.param(1, marks=still_open("A witness's sketch has a token that the disks lack."))]
)
@simulated
async def test_a_token_stays_revoked_after_a_rollback_that_a_node_shows(others):
    world, leaked = await running(), Credential(sha256=token_hash("leaked"), role="reader")
    catalog = world.install.machines["s1"].server.core.catalog
    await on_server(world, lambda _: catalog.change_credentials(lambda _: [leaked]))
    old = snapshot(world)
    await on_server(world, lambda _: catalog.change_credentials(lambda _: catalog.access.revoke(leaked.id)))
    passing = [Credential(sha256=token_hash("passing"), role="reader", revoked=True)] * others
    await on_server(world, lambda _: catalog.change_credentials(lambda _: passing))
    await asyncio.sleep(8)
    await servers_die(world)
    put_back(world, old)
    await restart(world)
    await world.until("a node shows it", lambda: world.install.metadata.read(ROLLBACK), 30)
    assert not works(world, CREDENTIALS + leaked.id)


@still_open("Only `give-up` leaves an entry that stands for the nodes which it forgot.")
@simulated
async def test_after_a_rollback_no_seal_omits_a_node_that_only_the_lost_history_knew():
    world = await running(lease_us=60 * SECOND_US, run_s=5)
    old, newcomer = snapshot(world), world.node("b")
    await asyncio.sleep(3)
    world.network.cut((newcomer.place,), ("s",))
    await servers_die(world)
    put_back(world, old)
    await restart(world)
    await asyncio.sleep(20)
    halted_us, seals = world.records()[0].halted_us, await read_seals(world)
    assert all(s.missing for s in seals.values() if s.cluster == "b" and s.plan.start_us > halted_us)


def test_a_sketch_tells_a_few_lost_endings_from_earlier_ones():
    old = [Credential(sha256=token_hash(str(n)), role="admin", revoked=n < 5) for n in range(30)]
    ended = [replace(old[7], revoked=True), replace(old[9], revoked=True), replace(old[20], expires_us=1)]
    later = {each.id: each for each in (*old, *ended)}.values()
    found = lost_endings(old, sketch_of(later), T0)
    assert found == [*ended[:2], replace(old[20], expires_us=T0 + DEFAULT_GRACE_US)]
    assert lost_endings(old, sketch_of(old), T0) == []


@still_open("Seats are dealt before servers that take their zones from their machines have told them.")
def test_no_zone_gets_most_of_the_seats_when_the_zones_come_from_the_machines():
    zones = {f"s{number}": zone for number, zone in enumerate("aaabc")}
    seats = seated([Server(name=name, host=name, port=7000) for name in zones])
    assert 2 * sum(zones[each.name] == "a" for each in seats) < len(seats)
