"""Whatever has been accepted fits every step, record, grant and message."""

import asyncio
import mmap
import socket

import msgspec
import pytest

from switchback.api.credentials import token_hash
from switchback.clock import SECOND_US
from switchback.ledger.ledger import Ledger
from switchback.log.chain import Head
from switchback.metadata.transaction import MAX_TRANSACTION_BYTES
from switchback.node.child_roster import ROSTER_BYTES, ChildRoster
from switchback.node.parent import Board
from switchback.schedule import grant_size, rules
from switchback.schedule.experiment import Metric
from switchback.schedule.plan import BlockPlan
from switchback.server import worker_link
from switchback.server.catalog.credentials import Credential
from switchback.server.http.blocks import _Span
from switchback.server.ingest import owned_shards
from switchback.server.placement import assigner, heartbeat_loop, shares
from switchback.server.placement.assignment import ASSIGNMENT, decode_assignment
from switchback.server.placement.briefing import Briefing, Report
from switchback.server.placement.health import HUNG_AFTER_US, HealthMonitor
from switchback.server.placement.workers import Slot, Workers
from switchback.server.scans.scan import Scan, unexpired
from switchback.wire.limits import MAX_EXPERIMENTS, MAX_FRAME_BYTES, MAX_GRANT_BYTES
from switchback.wire.messages import ExperimentGrant, GrantedRun, Refuse
from tests.ledger import driver
from tests.reports.logs import new_record
from tests.server.clients import CLUSTER, RawClient, started
from tests.server.test_assigner import Servers
from verification.simulation.checkers import broken_promises
from verification.simulation.clocks import SimulatedClock, true_us
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored


def test_an_assignment_of_any_number_of_clusters_fits_one_transaction():
    servers = Servers(3, 2, {f"{number}".ljust(128, "x"): 0 for number in range(12_000)})
    servers.run(2)
    assert len(msgspec.msgpack.encode(servers.assignment)) < MAX_TRANSACTION_BYTES
    assert all(map(servers.assignment.assigned_owner, servers.streams))


@simulated
async def test_clusters_that_the_assignment_has_no_room_for_seal_and_fail_over(monkeypatch):
    for module in assigner, heartbeat_loop, owned_shards:
        monkeypatch.setattr(module, "MAX_SHARDS", 4)
    monkeypatch.setattr(assigner, "_MOST_IDLE", 2)
    world = await started(3)
    clusters = [f"cache-{number:02}" for number in range(12)]
    assert await world.users.write("create", world.experiment("alpha", clusters, blocks=10))
    for cluster in clusters[6:]:
        world.node(cluster, rate=5)
    await asyncio.sleep(8)
    world.install.machines["s2"].server.process.kill()
    await world.all_seal()
    assert len(decode_assignment(world.install.metadata.entries[ASSIGNMENT].value).owners) == 4
    world.install.machines["s2"].start()
    await world.settle()
    assert not any(node.stream.stats().late for node in world.nodes)
    assert broken_promises(world.evidence, Stored(world.install)) == {}


async def test_a_message_between_a_server_and_its_worker_has_no_limit():
    ours, theirs = socket.socketpair()
    reader, closing = await asyncio.open_connection(sock=ours, limit=worker_link._LONGEST_LINE_BYTES)
    _, writer = await asyncio.open_connection(sock=theirs)
    report = Report(refusals={"x" * (20 << 20): 1})
    worker_link._send(writer, report)
    assert msgspec.json.decode(await worker_link._line(reader), type=Report) == report
    writer.close(), closing.close()


def test_a_backlog_is_tallied_without_a_walk_through_every_open_block(monkeypatch):
    log, blocks, looks = driver.Driver().at(1000), 200, []
    log.join("a", born=0)
    for block in range(blocks):
        log.open(block, block_us=4 * SECOND_US)
    start_us = BlockPlan.start_us
    monkeypatch.setattr(
        BlockPlan, "start_us", property(lambda plan: looks.append(1) or start_us.__get__(plan))
    )
    for block in range(blocks):
        log.send("a", None, driver.rows([driver.stamp(block)], [4 * block + 2]))
    tallies = log.ledger.tallies()
    assert len(looks) < 50 * blocks and [sum(tally.confirmed) for tally in tallies] == [1] * blocks
    replayed = Ledger.empty("c")
    for step in log.log:
        replayed.replay(step)
    assert replayed.checkpoint() == log.ledger.checkpoint()


@simulated
async def test_an_owner_whose_first_step_outlasts_the_patience_of_its_server_gets_through():
    starts, finished = [], asyncio.Event()

    class Busy:
        def __init__(self):
            starts.append(true_us())
            self.reports = 0

        def send(self, _):
            pass

        async def receive(self):
            self.reports += 1
            if self.reports > 1:
                await asyncio.sleep(3 * HUNG_AFTER_US / SECOND_US)
                finished.set()
            return Report(ready=True)

        def is_paused(self):
            return False

        async def end(self):
            pass

    async def start(_):
        return Busy()

    clock = SimulatedClock()
    workers = Workers(health := HealthMonitor(clock, 1), clock, [Slot("owner", 1)], start)
    running = asyncio.create_task(workers.run())
    for _ in range(120):
        await asyncio.sleep(1)
        workers.brief(Briefing(health.contact, None, None, {}, None, None))
    running.cancel()
    assert finished.is_set() and len(starts) == 3


def grant(name, versions, arm_bytes=0, blocks=2):
    settings = {"x": "x" * arm_bytes}
    runs = tuple(GrantedRun(v + 1, v * blocks, bytes(blocks), (settings, settings)) for v in range(versions))
    return ExperimentGrant(name, 0, SECOND_US, 900 * SECOND_US, 900 * SECOND_US, False, runs)


def test_an_experiment_that_has_ended_makes_room_in_a_full_grant():
    running = [grant(f"e{number:03}", 1, blocks=100) for number in range(MAX_EXPERIMENTS)]
    assert grant_size.fitted([grant("a", 1), *running], 3 * SECOND_US) == tuple(running)


@simulated
async def test_the_catalog_fits_its_grants(monkeypatch):
    monkeypatch.setattr(grant_size, "MAX_EXPERIMENTS", 1)
    world = await started()
    assert await world.users.write("create", world.experiment("alpha", ["c"], blocks=2))
    await asyncio.sleep(6)
    assert await world.users.write("create", world.experiment("beta", ["c"]))
    await asyncio.sleep(1)
    assert [each.name for each in world.install.machines["s1"].server.core.catalog.grants("c")] == ["beta"]


@pytest.mark.parametrize("read_s", [0, 5, 19])
def test_a_grant_of_many_edits_is_shortened_and_expires_where_it_ends(read_s):
    whole = [grant(f"e{number:02}", 10, 9000) for number in range(MAX_EXPERIMENTS)]
    fitted = grant_size.fitted(whole, read_s * SECOND_US)
    assert len(fitted) == MAX_EXPERIMENTS and len(msgspec.msgpack.encode(fitted)) < MAX_FRAME_BYTES
    for each in fitted:
        end_s = each.runs[-1].first_block + 2
        assert each.runs[0].first_block <= read_s < end_s
        assert each.expires_us == (900 if end_s == 20 else end_s) * SECOND_US


def test_a_grant_holds_every_experiment_however_large_their_files_are():
    whole = [grant(f"e{number}", 1, 250_000) for number in range(8)]
    assert grant_size.fitted(whole, 0) == tuple(whole)


@simulated
async def test_a_node_is_granted_the_most_and_largest_experiments():
    world, wide = await started(), "\N{GRINNING FACE}"
    selector = f'a{{b="{wide * 500}"}}'
    metrics = {
        f"{wide * 100}{n}": Metric("lower", series=selector, per=selector, counter="added") for n in range(16)
    }
    labels = {"route": tuple(f"{wide * 60}{n}" for n in range(6))}
    for number in range(MAX_EXPERIMENTS):
        name, start_us = f"e{number}", true_us() + 600 * SECOND_US
        arms = {"control": {name: "c" * 4000}, "treatment": {name: "t" * 4000}}
        fields = {"metrics": metrics, "primary": min(metrics), "labels": labels, "start_us": start_us}
        experiment = world.experiment(name, [CLUSTER], block_us=60 * SECOND_US, **fields, **arms)
        rules.check(experiment)
        assert await world.users.write("create", experiment)
    node = world.node(CLUSTER, rate=0)
    await world.until("it has a grant", lambda: node.grants, 5)
    granted = node.stream.grant_state.experiments
    assert len(granted) == MAX_EXPERIMENTS and all(len(each.runs[0].rules) == 16 for each in granted)
    assert MAX_FRAME_BYTES < len(msgspec.msgpack.encode(granted)) < MAX_GRANT_BYTES // 2
    (board := Board(ChildRoster(mmap.mmap(-1, ROSTER_BYTES)))).post(node.stream.grant_state)
    assert len(board.read().experiments) == MAX_EXPERIMENTS


@pytest.mark.parametrize("first_block", [10**15 - 1, -(10**15)])
async def test_a_span_far_outside_the_experiment_is_scanned_like_any_other(first_block):
    wanted = _Span(first_block).of(stored := new_record())
    assert len(wanted) == stored.experiment.blocks * (first_block < 0)
    assert not (await unexpired(None, Scan("audit", stored, "a", Head(), wanted.start, {}, {}))).scans


@simulated
async def test_one_credential_s_clusters_leave_a_shard_for_another_s(monkeypatch):
    monkeypatch.setattr(owned_shards, "MAX_SHARDS", 6)
    monkeypatch.setattr(shares, "COMMON_SHARDS", 4)
    monkeypatch.setattr(shares, "TEAM_SHARDS", 2)
    server = (world := await started()).install.machines["s1"].server
    other = Credential(sha256=token_hash("other"), role="node", clusters=("a-*",))
    await server.process.spawn(server.core.catalog.change_credentials(lambda _: [other]))
    for number in range(4):
        world.node(f"b-{number}")
    await asyncio.sleep(5)
    (client := await RawClient.connect(world)).hello(cluster="a-new", token="other")
    assert not isinstance(answer := await client.next(), Refuse), answer
    (client := await RawClient.connect(world)).hello(cluster="b-new")
    assert (await client.next()).code == "limit"


def test_a_heartbeat_with_every_shard_fits_one_transaction():
    count = owned_shards.MAX_SHARDS
    servers = Servers(3, 2, {f"{number}".ljust(128, "x"): 1 for number in range(count)})
    servers.assignment = msgspec.structs.replace(
        servers.assignment, owners=dict.fromkeys(servers.streams, "s" * 32 + "/16")
    )
    heartbeat = servers.heartbeat("s" * 32, lambda: 1000)
    assert len(heartbeat.loads) == count and len(msgspec.msgpack.encode(heartbeat)) < MAX_TRANSACTION_BYTES
