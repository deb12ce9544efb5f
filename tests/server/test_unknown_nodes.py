"""Nodes that have no stream of their own on the roster when a block seals."""

import asyncio

import pytest

from switchback.clock import SECOND_US
from switchback.node.link.session import Session
from switchback.server.ingest.clones import Clones
from tests.server.clients import CLUSTER, RawClient, started
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored


async def running(servers=1, **fields):
    world = await started(servers)
    node = world.node(CLUSTER)
    fields = {"blocks": 20, "missing_after_us": 5 * SECOND_US} | fields
    assert await world.users.write("create", world.experiment("alpha", [CLUSTER], **fields))
    await asyncio.sleep(4)
    return world, node


def seals_that_name_nobody(world, since_us):
    seals = Stored(world.install).logs[CLUSTER].seals
    return [seal.plan.block for seal in seals if seal.plan.start_us > since_us and not seal.missing]


@simulated
async def test_a_cut_off_node_is_named_though_the_spool_of_its_clone_has_been_closed():
    world, node = await running()
    world.network.cut((node.place,), ("s",))
    clone = node.clone()
    clone.crash()
    clone.adopt()
    await asyncio.sleep(20)
    assert seals_that_name_nobody(world, clone.client.born_us + 2 * SECOND_US) == []


def named_until_us(world):
    seals = Stored(world.install).logs[CLUSTER].seals
    return max((gap.to_us for seal in seals for gap in seal.missing), default=None)


@pytest.mark.parametrize("clone_after_s", [0, 65])
@pytest.mark.parametrize("clone_dies", [False, True])
@simulated
async def test_a_cut_off_clone_is_named_from_its_last_report_until_it_returns(clone_after_s, clone_dies):
    world, node = await running(3, blocks=56, missing_after_us=200 * SECOND_US)
    heal, cut_us = world.network.cut((node.place,), ("s",)), true_us()
    await asyncio.sleep(clone_after_s)
    clone = node.clone()
    if clone_dies:
        clone.crash()
        clone.adopt()
    await asyncio.sleep(15)
    heal()
    healed_us = true_us()
    await asyncio.sleep(20)
    named_us = named_until_us(world)
    assert named_us and healed_us < named_us < healed_us + 5 * SECOND_US
    assert min(whole := seals_that_name_nobody(world, cut_us)) > (healed_us - cut_us) // (2 * SECOND_US)
    assert whole == list(range(whole[0], whole[-1] + 1))


@simulated
async def test_a_door_s_last_node_is_known_to_have_hung_up_whenever_in_a_round_it_does(monkeypatch):
    monkeypatch.setattr(Clones, "fell_silent", lambda _, sender: silent.append(sender.hello.stream))
    world, silent = await started(), []
    for number in range(50):
        client = await RawClient.join(world)
        await asyncio.sleep(2 - true_us() / SECOND_US % 1 + number / 100)
        client.say(client.batch(0))  # The door's next word to the owner must wait a moment.
        await asyncio.sleep(0.01)
        client.socket.abort()
    await asyncio.sleep(3)
    assert silent == []


@simulated
async def test_a_clone_that_never_returns_is_named_until_its_grant_ends():
    world, node = await running(lease_us=10 * SECOND_US)
    world.network.cut((node.place,), ("s",))
    node.clone()
    cut_us = true_us()
    await asyncio.sleep(30)
    assert named_until_us(world) == pytest.approx(cut_us + 10 * SECOND_US, abs=1.5 * SECOND_US)


@pytest.mark.parametrize("cut_s", [5, 65])
@pytest.mark.parametrize("dies", [False, True])
@simulated
async def test_a_node_that_returns_or_is_adopted_in_its_own_place_after_a_cut_is_not_named(cut_s, dies):
    world, node = await running(3, blocks=40, missing_after_us=200 * SECOND_US)
    heal = world.network.cut((node.place,), ("s",))
    await asyncio.sleep(cut_s)
    if dies:
        node.crash()
        node.adopt()
    heal()
    await world.settle()
    assert named_until_us(world) is None


@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_a_killed_node_whose_spool_another_container_delivers_at_once_is_not_named(seed):
    world, node = await running(3)
    await asyncio.sleep(seed * 0.4)
    node.crash()
    node.client.name = "elsewhere"
    node.adopt()
    await world.settle()
    assert named_until_us(world) is None


def late_rows(world, node):
    notes = Stored(world.install).logs[CLUSTER].late
    return sum(note.count for note in notes if note.node == node.client.name)


@simulated
async def test_a_node_that_is_born_cut_off_runs_control_in_no_seal_and_its_rows_show_as_late():
    world, _ = await running()
    newborn = world.node(CLUSTER)
    heal = world.network.cut((newborn.place,), ("s",))
    await asyncio.sleep(20)
    assert newborn.stream.repin()[1].stamps == ()
    before = Stored(world.install).logs[CLUSTER].seals
    assert seals_that_name_nobody(world, newborn.client.born_us)
    heal()
    await asyncio.sleep(10)
    log = Stored(world.install).logs[CLUSTER]
    assert {note.node for note in log.late} == {newborn.client.name} and log.seals[: len(before)] == before
    assert late_rows(world, newborn) == newborn.stream.stats().late > 50


@simulated
async def test_a_cut_off_clone_that_a_restart_of_its_server_hides_has_its_rows_declared_when_it_returns():
    world, node = await running()
    heal = world.network.cut((node.place,), ("s",))
    world.install.machines["s1"].server.process.kill()
    world.install.machines["s1"].start()
    node.clone()
    await asyncio.sleep(25)
    before = node.stream.stats()
    heal()
    await asyncio.sleep(15)
    after = node.stream.stats()
    assert not await node.stream.flush(10)
    assert after.late + after.dropped >= before.recorded - before.acknowledged > 50


UNKNOWN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="No server knows of such a node")


@pytest.mark.parametrize("kind", [pytest.param("newborn", marks=UNKNOWN), "clone"])
@simulated
async def test_seals_name_a_node_that_is_cut_off_before_a_server_knows_of_it(kind):
    world, node = await running()
    world.network.cut(((node if kind == "clone" else world.node(CLUSTER)).place,), ("s",))
    if kind == "clone":
        world.install.machines["s1"].server.process.kill()
        world.install.machines["s1"].start()
        node.clone()
    cut_us = true_us()
    await asyncio.sleep(25)
    assert seals_that_name_nobody(world, cut_us) == []


@simulated
async def test_a_cache_that_is_cut_off_with_its_first_grant_excludes_its_cluster(monkeypatch):
    world, _ = await running(lease_us=5 * SECOND_US)
    cache = world.node(CLUSTER, cache=True)
    add_batches = Session._add_batches
    monkeypatch.setattr(
        Session,
        "_add_batches",
        lambda self, *rest: self._link is cache.stream.link or add_batches(self, *rest),
    )
    while not cache.stream.link.grant:
        await asyncio.sleep(0.01)
    world.network.cut((cache.place,), ("s",))
    cut_us = true_us()
    await asyncio.sleep(25)
    seals = [seal for seal in Stored(world.install).logs[CLUSTER].seals if seal.plan.start_us > cut_us]
    assert len(seals) > 5
    for seal in seals:
        assert [(each.from_us, each.to_us) for each in seal.doubts] == [
            (seal.plan.start_us, seal.plan.end_us)
        ]


@pytest.mark.parametrize("server", ["s1", "s2", "s3"])
@pytest.mark.parametrize("is_cloned", [False, True])
@simulated
async def test_whichever_server_is_lost_a_cut_off_node_is_named_only_if_it_has_a_clone(server, is_cloned):
    world, node = await running(3, blocks=40, missing_after_us=200 * SECOND_US)
    heal, cut_us = world.network.cut((node.place,), ("s",)), true_us()
    world.install.machines[server].server.process.kill()
    if is_cloned:
        node.clone()
    await asyncio.sleep(25)
    assert seals_that_name_nobody(world, cut_us) == []
    heal()
    await asyncio.sleep(25)
    assert (named_until_us(world) or cut_us) - cut_us == pytest.approx(25 * SECOND_US * is_cloned, rel=0.4)
