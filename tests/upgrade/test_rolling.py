"""Servers are upgraded one by one, in a simulated world.

One of the last release is played by today's code, which leaves the formats out of its heartbeat and pays them
no heed.
"""

import asyncio
from functools import partial

import msgspec
import pytest
from msgspec.structs import replace

from switchback.api.credentials import token_hash
from switchback.ledger.seal import LATEST_FORMAT
from switchback.schedule.experiment import Metric, parts_over_time
from switchback.schedule.pauses import Pause
from switchback.server.catalog.credentials import TEAM_FORMAT, Credential
from switchback.server.ingest.owned_shards import OwnedShards
from switchback.server.placement.formats import UNABLE_FOR_US, FormatGate
from switchback.server.placement.heartbeat_loop import HeartbeatLoop
from switchback.server.placement.homes import HOMES
from tests.server.clients import started
from tests.server.test_placement import CLUSTERS, assignment, create, holders
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.world import World

SOME = CLUSTERS[:12]


class Releases:
    def __init__(self, monkeypatch):
        self.old, self.unable, self.opened_by = {"s1", "s2", "s3"}, set(), set()
        self.formats = {"reads_format": 3, "writes_format": 0}
        heartbeat, assigns, opens = HeartbeatLoop._heartbeat, HeartbeatLoop._should_assign, OwnedShards._open

        def old_heartbeat(loop):
            if loop._membership.name not in self.old:
                return heartbeat(loop)
            loop._gate.is_open = True
            made = replace(heartbeat(loop), **self.formats)
            return replace(made, able=False, owners=()) if made.name in self.unable else made

        def old_assigns(loop):
            with pytest.MonkeyPatch.context() as patch:
                if loop._membership.name in self.old:
                    patch.setattr(loop._gate, "is_open", False)
                return assigns(loop)

        def noted_open(shards, name):
            self.opened_by.add("old" if shards._membership.identity.server in self.old else "new")
            opens(shards, name)

        monkeypatch.setattr(HeartbeatLoop, "_heartbeat", old_heartbeat)
        monkeypatch.setattr(HeartbeatLoop, "_should_assign", old_assigns)
        monkeypatch.setattr(OwnedShards, "_open", noted_open)

    async def start(self, seed=1):
        self.world = await started(3, seed)
        await create(self.world, SOME)
        self.nodes = [self.world.node(cluster) for cluster in SOME]
        await asyncio.sleep(5)

    async def restart(self, *names, upgrades=True, killed=False, away_s=0):
        machines = [self.world.install.machines[name] for name in names]
        for machine in machines:
            machine.server.process.kill() if killed else await machine.server.terminate()
        self.old -= set(names) if upgrades else set()
        await asyncio.sleep(away_s)
        for machine in machines:
            machine.start()
        await asyncio.sleep(40)

    async def serving(self):
        """The servers that hold the shards, all of which work."""
        for node in self.nodes:
            node.record()
            assert await node.stream.flush(5)
        return {holder.split("/")[0] for _, holder in holders(self.world).values()}


@pytest.fixture
def releases(monkeypatch):
    return Releases(monkeypatch)


@pytest.mark.parametrize("killed", [False, True])
@pytest.mark.parametrize("order", ["s1 s2 s3", "s3 s2 s1"])
@simulated
async def test_no_ledger_moves_on_while_an_old_server_could_be_given_it(releases, order, killed):
    first, second, last = order.split()
    await releases.start()
    await releases.restart(first, killed=killed)
    await releases.restart(last, upgrades=False, away_s=8)
    await releases.restart(second, upgrades=False, away_s=8)
    assert await releases.serving() == {second, last} and assignment(releases.world).time_keeper == last
    await releases.restart(second, killed=killed)
    assert await releases.serving() == {last}
    assert releases.opened_by == {"old"} and assignment(releases.world).time_keeper == last
    await releases.restart(last, killed=killed)
    assert await releases.serving() == {first, second, last}


@pytest.mark.parametrize("seed", range(3))
@simulated
async def test_an_old_server_that_returns_too_late_is_given_nothing(releases, seed):
    await releases.start(seed)
    await releases.restart("s1")
    await releases.restart("s2")
    releases.opened_by.clear()
    await releases.restart("s3", upgrades=False, killed=True, away_s=8)
    assert await releases.serving() == {"s1", "s2"} and releases.opened_by == {"new"}
    await releases.restart("s1", "s2", away_s=8)  # The old one is then the assigner, and the most senior.
    assert await releases.serving() == {"s1", "s2"}
    assert "s3" not in (assignment(releases.world).assigner, assignment(releases.world).time_keeper)


@simulated
async def test_an_old_server_that_cannot_work_is_not_waited_for(releases):
    await releases.start()
    await releases.restart("s1", "s2")
    releases.unable.add("s3")
    await asyncio.sleep(UNABLE_FOR_US / 1e6 + 5)
    assert await releases.serving() <= {"s1", "s2"}


@simulated
async def test_one_server_never_moves_on_alone(releases):
    await releases.start()
    await releases.restart("s1")
    await releases.restart("s3", "s2", "s1", upgrades=False, away_s=3)
    assert await releases.serving() == {"s2", "s3"} and releases.opened_by == {"old"}


@pytest.mark.parametrize("killed", [False, True])
@simulated
async def test_servers_that_are_upgraded_together_move_on(releases, killed):
    await releases.start()
    await releases.restart("s1", "s2", "s3", killed=killed)
    assert await releases.serving() == {"s1", "s2", "s3"}


@simulated
async def test_an_experiment_that_an_old_server_could_not_load_waits_for_the_upgrade_to_end(releases):
    async def is_created():
        metrics = {"error": Metric("lower", series="errors", per="asked", counter="added")}
        experiment = releases.world.experiment(
            "counted", SOME[:1], block_us=10_000_000, metrics=metrics, primary="error"
        )
        return await releases.world.users.write("create", experiment)

    await releases.start()
    await releases.restart("s1", "s2")
    assert not await is_created()
    await releases.restart("s3")
    assert await is_created()


@simulated
async def test_nothing_that_format_6_lacks_is_dealt_or_stored_until_the_upgrade_ends(releases):
    async def refused(suffix):
        server = releases.world.install.machines["s1"].server
        catalog, made = server.core.catalog, partial(releases.world.experiment, block_us=10_000_000)
        counted = Metric("lower", series="errors", per="asked", counter="added")
        over_time = replace(counted, gauge="sum", ratio=parts_over_time("value"))
        arms = {"control": {suffix: 0}, "treatment": {}, "candidates": {"a": {suffix: 1}, "b": {suffix: 2}}}
        team = Credential(format=TEAM_FORMAT, sha256=token_hash(suffix), role="reader", clusters=("a-*",))
        writes = {
            "counter": catalog.create(made(f"c{suffix}", [f"c{suffix}"], metrics={"value": counted})),
            "gauge": catalog.create(made(f"g{suffix}", [f"g{suffix}"], metrics={"value": over_time})),
            "candidates": catalog.create(made(f"s{suffix}", SOME, blocks=200, **arms)),
            "team": catalog.change_credentials(lambda _: [team]),
        }
        answers = await server.process.spawn(in_turn(writes.values()))
        assert all("Finish upgrading s3" in each for each in answers if each), answers
        return {name for name, answer in zip(writes, answers, strict=True) if answer}

    async def in_turn(writes):
        answers = await asyncio.gather(*writes, return_exceptions=True)
        return [str(each) if isinstance(each, Exception) else "" for each in answers]

    def watching():
        machines = releases.world.install.machines
        return {name for name, each in machines.items() for e in SOME if each.server.core.is_dealt(e)}

    releases.formats = {"reads_format": 6, "writes_format": 6}
    await releases.start()
    await releases.restart("s1", "s2")
    assert await refused("1") == {"gauge", "candidates", "team"}
    assert (assignment(releases.world).readers, watching()) == ((), {"s3"})
    await releases.restart("s3")
    assert await refused("2") == set()
    records = releases.world.install.machines["s1"].server.core.catalog.records
    assert ["error" in records[name].experiment.metrics for name in ("c1", "c2")] == [False, True]
    assert {*assignment(releases.world).readers} == watching() == {"s1", "s2", "s3"}


@simulated
async def test_nothing_that_0_8_0_knows_is_refused_or_left_out_during_an_upgrade(releases):
    releases.formats = {"reads_format": 7, "writes_format": 7}
    await releases.start()
    await releases.restart("s1", "s2")
    assert await releases.serving() == {"s3"}
    server = releases.world.install.machines["s1"].server
    catalog, team = server.core.catalog, Credential(format=TEAM_FORMAT, sha256=token_hash("t"), role="reader")

    async def use():
        await catalog.create(releases.world.experiment("new", SOME, block_us=10_000_000, blocks=100))
        await catalog.change_credentials(lambda _: [replace(team, clusters=("a-*",))])
        paused = await catalog.pause("new", Pause(id="p", from_us=true_us()))
        return paused, await catalog.resume("new")

    paused, resumed = await server.process.spawn(use())
    assert "error" in paused.experiment.metrics
    assert paused.pauses[0].until_us is None and resumed.pauses[0].until_us


@simulated
async def test_a_home_that_is_upgraded_first_keeps_its_clusters_in_the_old_format(releases, monkeypatch):
    def to_obey(gate, given, to_obey=FormatGate.to_obey):
        return replace(given, most_format=7) if gate._server in releases.old else to_obey(gate, given)

    def shard():
        return world.install.owner(SOME[0]).server.shards[SOME[0]].held

    monkeypatch.setattr(FormatGate, "to_obey", to_obey)
    releases.old, releases.formats = {"s1", "s2", "s3", "s4", "s5"}, {"reads_format": 7, "writes_format": 7}
    world = releases.world = World(1, 5, ["eu/a", "eu/b", "eu/c", "us/a", "ap/a"])
    await world.started()
    homes = {HOMES: msgspec.msgpack.encode({"eu": SOME[:1]})}
    await world.install.machines["s1"].server.meta.transact(put=homes)
    await create(world, SOME)
    releases.nodes = [world.node(cluster) for cluster in SOME]
    for name in "s1", "s2", "s3":
        await releases.restart(name)
        await releases.serving()
    ledgers = [each.held.ledger for m in world.install.machines.values() for each in m.server.shards.values()]
    assert {ledger.state.format for ledger in ledgers} == {7} and shard().ledger in ledgers
    assert not releases.nodes[0].stream.link.grant.rounding.reads_unrecorded_each
    await releases.restart("s4", "s5")
    assert await releases.serving() and shard().ledger.state.format == LATEST_FORMAT
