"""A shard that outgrows a core splits, and nobody can tell from its cluster's seals and answers."""

import asyncio
import io
from array import array
from collections import Counter

import msgspec
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from switchback.api.scans import Chunk
from switchback.clock import SECOND_US
from switchback.ledger import sealing
from switchback.ledger.records import Deliver
from switchback.ledger.shards import middle_of
from switchback.log import archive, chain
from switchback.log.retention import RETENTION, policy_in
from switchback.schedule.grants import Schedule
from switchback.server.ingest import joint_sealing, limits, step
from switchback.server.ingest.splitting import Splitting
from switchback.server.placement.assignment import Assignment
from switchback.server.scans.audit import audit
from switchback.server.scans.export import export
from switchback.server.scans.scan import Scan, with_other_shards
from switchback.timing import seal_delay_us
from switchback.wire.batch import LongRequests, Rows, decode_batch, encode_batch
from switchback.wire.messages import Ack, Close, Closed, Send
from switchback.wire.stamp import Stamp, Status
from switchback.wire.vouch import CacheReport, Vouch
from tests.server.clients import CLUSTER, RawClient, seals, started
from tests.storage.test_retention import keep_house, policy_of, retaining
from verification.simulation import checkers
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulate, simulated
from verification.simulation.outage import KINDS, outage
from verification.simulation.rawlog import Stored

QUARTERS = [CLUSTER, f"{CLUSTER}/40", f"{CLUSTER}/80", f"{CLUSTER}/c0"]


def shards(world):
    return [key.removeprefix(chain.HEADS) for key in world.install.metadata.read(chain.HEADS)]


def split_into_quarters(monkeypatch):
    def where(_, state):
        at = middle_of(state.start, state.end)
        return at if at in ("40", "80", "c0") else None

    monkeypatch.setattr(Splitting, "where", where)


async def quartered(world, monkeypatch):
    split_into_quarters(monkeypatch)
    await world.until("it splits", lambda: all(map(world.install.owner, QUARTERS)), 10, 0.1)
    await asyncio.sleep(1)


async def until_us(time_us):
    await asyncio.sleep((time_us - true_us()) / SECOND_US)


async def scanned(world, kind, name="alpha"):
    server = world.install.machines["s1"].server
    (record,) = (each for each in world.records() if each.name == name)
    digests = {seal.plan.block: seal.digest() for seal in seals(world) if seal.cluster == CLUSTER}

    async def run():
        expiry = policy_in(await server.meta.transact(read=[RETENTION])).expiry
        head = (await chain.read_heads(server.meta))[CLUSTER]
        scan = await with_other_shards(server.meta, Scan(kind, record, CLUSTER, head, 0, digests, {}, expiry))
        return [event async for event in {"audit": audit, "export": export}[kind](server, scan)]

    return await server.process.spawn(run())


async def delivered(world):
    """Batches in all the logs."""
    server = world.install.machines["s1"].server
    logs = [
        (await chain.read_since(server, head, 0))[1]
        for head in (await chain.read_heads(server.meta)).values()
    ]
    return sum([isinstance(record, Deliver) for log in logs async for each in log for record in each.records])


def table(events, name):
    data = b"".join(event.data for event in events if isinstance(event, Chunk) and event.table == name)
    return pq.read_table(io.BytesIO(data)).to_pylist()


@pytest.mark.parametrize("block_s", [10, 60])
@simulated
async def test_a_growing_cluster_splits_past_a_shards_limit_and_seals_in_time(block_s, monkeypatch):
    monkeypatch.setattr(limits, "SPLIT_STREAMS", 3)
    monkeypatch.setattr(step, "MAX_STREAMS", 12)
    world = await started(3)
    blocks = 120 // block_s
    experiment = world.experiment("alpha", [CLUSTER, "small"], block_us=block_s * SECOND_US, blocks=blocks)
    await world.users.write("create", experiment)
    for _ in range(3):
        world.node("small", rate=0.1)
    for _ in range(16):
        world.node(CLUSTER, rate=10 / block_s)
        await asyncio.sleep(1)
    await until_us(experiment.start_of(blocks))
    await world.settle()
    stored = Stored(world.install)
    log = stored.logs[CLUSTER]
    assert len(log.born_us) >= 6 and len(stored.logs["small"].born_us) == 1
    assert checkers.broken_promises(world.evidence, stored) == {}
    assert not log.late and not any(seal.missing for seal in log.seals) and len(log.seals[-1].roster) == 16
    for seal in log.seals:
        if seal.plan.end_us > max(log.born_us.values()) + 5 * SECOND_US:
            published_us = log.records[log.sealed["alpha", seal.plan.block]].committed_us
            assert (
                published_us - seal.plan.end_us < seal_delay_us(experiment.block_us) - 400_000
            )  # For real disks.
    audited = (await scanned(world, "audit"))[-1]
    assert (audited.blocks, audited.problems) == (blocks, [])


@simulated
async def test_traffic_splits_a_shard_and_a_backlog_of_the_same_size_does_not(monkeypatch):
    monkeypatch.setattr(limits, "SPLIT_VALUES_PER_S", 100)
    world = await started()
    low, high = [await RawClient.join(world, digit * 32) for digit in "1e"]
    high.say(*(high.batch(seq, 200, true_us() - (20 - seq) * 10 * SECOND_US) for seq in range(10)))
    await asyncio.sleep(5)
    assert shards(world) == [CLUSTER]
    low.say(*(low.batch(seq, 200) for seq in range(10)))
    await world.until("it splits", lambda: len(shards(world)) == 2, 5, 0.1)
    low.say(*(low.batch(seq, 200) for seq in range(10, 20)))
    await asyncio.sleep(5)
    assert shards(world) == [CLUSTER, f"{CLUSTER}/80"]  # One stream cannot be divided.
    high.say(high.batch(10))
    while (await high.next(Ack)).next_seq < 11:  # On the connection that it has always had.
        pass


@pytest.mark.parametrize("archived", [False, True])
@simulated
async def test_a_retry_gets_its_first_answer_from_the_shard_that_has_its_stream_now(archived, monkeypatch):
    if archived:
        monkeypatch.setattr(limits, "ARCHIVE_MARKS", 1)
        monkeypatch.setattr(limits, "ARCHIVE_ANSWERS_BYTES", 1)
        monkeypatch.setattr(archive, "PAGE_MARKS", 2)
    world = await started()
    experiment = world.experiment("alpha", [CLUSTER], blocks=2)
    await world.users.write("create", experiment)
    await world.all_seal()
    roles = {digit * 32: "agent" if digit in "3b" else "app" for digit in "13579bdf"}
    first = {}
    for number, (stream, role) in enumerate(roles.items()):
        client = await RawClient.join(world, stream, role=role)
        sends = client.batch(0, number + 1, experiment.start_us), client.batch(1)
        client.say(*sends)
        first[stream] = sends, await client.next(Ack)
        assert first[stream][1].late[0].count == number + 1
        if number != 6:
            client.say(Close(None))
            assert await client.next(Closed)
    await asyncio.sleep(10)
    machine = world.install.machines["s1"]
    state = machine.server.shards[CLUSTER].held.ledger.state
    assert (len(state.progress), len(state.late)) == ((1, 0) if archived else (8, 8))
    await quartered(world, monkeypatch)
    for _ in range(2):
        for stream, (sends, ack) in first.items():
            client = await RawClient.connect(world, stream=stream)
            client.hello(role=roles[stream])
            assert (await client.next(Ack)).late == ack.late
            client.say(*sends)
            again = await client.next(Ack)
            assert (again.next_seq, again.late, again.checksum) == (2, ack.late, ack.checksum)
        machine.server.process.kill()
        machine.start()
        await asyncio.sleep(5)
    assert await delivered(world) == 16


@simulated
async def test_a_shard_takes_nothing_from_a_stream_that_an_old_assignment_sends_it(monkeypatch):
    world = await started()
    await RawClient.join(world, "1" * 32)
    await quartered(world, monkeypatch)
    with monkeypatch.context() as stale:
        stale.setattr(Assignment, "shard_of", lambda _, hello: hello.cluster)
        client = await RawClient.connect(world, stream="e" * 32, hello=True)
        client.say(client.batch(0))
        with pytest.raises(TimeoutError):
            await client.next(within_s=5)
        assert await delivered(world) == 0
    assert (await client.next(Ack, within_s=2)).next_seq == 1


@pytest.mark.parametrize("kind", KINDS)
def test_shards_with_no_streams_wait_for_nodes_that_are_born_in_an_outage(kind, monkeypatch):
    split_into_quarters(monkeypatch)
    for seed, lasts_s in enumerate([2, 4, 20]):
        run = simulate(outage(seed, kind, lasts_s))
        assert (run.failures, run.left_out, run.late) == ({}, 0, 0)


def test_they_would_leave_them_out_if_each_closed_when_it_was_ready(monkeypatch):
    split_into_quarters(monkeypatch)
    monkeypatch.setattr(joint_sealing.Siblings, "all_ready", lambda *_: True)
    assert any(simulate(outage(seed, "partition", 20)).left_out for seed in range(10))


class Reporter:
    """A stream with a confirmed measurement at each half second of the experiment."""

    def __init__(self, world, experiment, stream, role="app"):
        self.world, self.experiment, self.stream, self.role, self.seq = world, experiment, stream, role, 0
        self.plans = None
        self.took_s = 0

    async def send(self, from_s, to_s, vouched_s=()):
        """It calls anew each time, wherever its stream is by now."""
        (record,), start_us = self.world.records(), self.experiment.start_us
        await until_us(start_us + to_s * SECOND_US + 50_000)
        plans = Schedule(record).plans(CLUSTER, 0, true_us())
        groups, vouches = [], []
        for second in range(from_s, to_s):
            plan, at_us = plans[second * SECOND_US // self.experiment.block_us], start_us + second * SECOND_US
            stamp = Stamp("alpha", plan.version, plan.block, plan.arm, Status.CONFIRMED)
            if self.role == "app":
                ended_us, took_us = at_us + SECOND_US // 2, self.took_s * SECOND_US
                long = LongRequests(ended_us - took_us, took_us) if took_us else None
                groups.append(Rows((stamp,), [ended_us], {"value": array("d", [second + 0.1])}, long))
            elif second in vouched_s:
                vouches.append(Vouch("alpha", plan.version, plan.arm, at_us, at_us + SECOND_US))
        batch = decode_batch(encode_batch(self.stream, self.seq, start_us + to_s * SECOND_US, groups))
        if self.role == "agent":
            batch = replace(batch, cache=CacheReport(tuple(vouches)))
        client = await RawClient.join(self.world, self.stream, role=self.role, unanswered_seq=self.seq)
        client.say(Send(msgspec.msgpack.encode(batch)))
        self.seq += 1
        return await client.next(Ack)


@simulated
async def test_every_shard_withdraws_the_first_shards_doubts_and_audit_and_export_agree(monkeypatch):
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 3)
    world = await started()
    experiment = world.experiment("alpha", [CLUSTER], block_us=20 * SECOND_US, blocks=2)
    experiment = replace(experiment, start_us=true_us() + 3 * SECOND_US)
    await world.users.write("create", experiment)
    apps = [Reporter(world, experiment, digit * 32) for digit in "159d"]
    agent = Reporter(world, experiment, "f" * 32, "agent")
    for each in [*apps, agent]:
        await RawClient.join(world, each.stream, role=each.role)
    in_doubt = {2, 3, 14, 30}
    await asyncio.gather(*(app.send(0, 6) for app in apps))
    await quartered(world, monkeypatch)
    for from_s, to_s in (6, 20), (20, 40):
        await asyncio.gather(*(app.send(from_s, to_s) for app in apps))
        await asyncio.sleep(5)
        await world.users.read()
        assert len(seals(world)) == from_s // 20  # The apps' shards wait for the agent.
        await agent.send(from_s // 20 * 20, to_s, set(range(40)) - in_doubt)
    await world.all_seal()
    for seal, doubted in zip(
        sorted(seals(world), key=lambda s: s.plan.block), ([2, 3, 14], [30]), strict=True
    ):
        assert sum(seal.excluded["cache_unconfirmed"]) == 4 * len(doubted)
        assert sum(seal.confirmed) == 4 * (20 - len(doubted)) and len(seal.roster) == 5
        assert sum(seal.excluded_metrics["value"].slice_sums) == pytest.approx(
            4 * sum(s + 0.1 for s in doubted)
        )

    for app, late in zip(apps, (1, 0, 2, 3), strict=True):
        assert not late or (await app.send(0, late)).late[0].count == late
    audited = (await scanned(world, "audit"))[-1]
    assert (audited.blocks, audited.measurements, audited.problems) == (2, 160, [])
    events = await scanned(world, "export")
    assert [(row["block"], row["late"]) for row in table(events, "sealed")] == [(1, 0), (0, 6)]
    raw = table(events, "raw")
    assert Counter(row["reason"] for row in raw) == {None: 144, "cache_unconfirmed": 16, "late": 6}
    assert len({(row["stream"], row["seq"], row["row"]) for row in raw}) == 166


@simulated
async def test_audit_finds_a_part_that_its_shards_measurements_do_not_give(monkeypatch):
    world = await started()
    await world.users.write("create", world.experiment("alpha", [CLUSTER], blocks=6))
    for _ in range(8):
        world.node(CLUSTER)
    await quartered(world, monkeypatch)
    merge = joint_sealing.merge

    def lossy(cluster, at_us, parts):
        return merge(cluster, at_us, parts[:1] if parts[0].plan.block == 4 else parts)

    monkeypatch.setattr(joint_sealing, "merge", lossy)
    await world.all_seal()
    (problem,) = (await scanned(world, "audit"))[-1].problems
    assert problem.block == 4 and "the raw measurements give the digest" in problem.problem


@simulated
async def test_retention_keeps_the_parts_that_wait_for_another_shard(monkeypatch):
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 1000)
    world = await retaining()
    await world.users.write("create", world.experiment("alpha", [CLUSTER], missing_after_us=5 * SECOND_US))
    nodes = [world.node(CLUSTER) for _ in range(6)]
    await quartered(world, monkeypatch)
    with monkeypatch.context() as stuck:
        stuck.setattr(joint_sealing, "merged_seals", lambda *_: ())
        await asyncio.sleep(12)
        await world.all_close()
        await asyncio.sleep(60)
        expiry = policy_of(world).expiry
        heads = [
            chain.decode_head(entry.value) for entry in world.install.metadata.read(chain.HEADS).values()
        ]
        assert all(head.parts and not expiry.covers(head.parts.pack) for head in heads)
        assert expiry.before_period > 30
    for machine in world.install.machines.values():
        machine.server.process.kill()
        machine.start()
        keep_house(machine)
    await world.all_seal()
    assert [len(seal.roster) for seal in seals(world)] == [len(nodes)] * 4


@simulated
async def test_no_server_of_format_1_can_claim_a_split_cluster(monkeypatch):
    world = await started()
    await RawClient.join(world)
    await quartered(world, monkeypatch)
    heads = [write.value for write in world.install.metadata.writes if write.key.startswith(chain.HEADS)]
    assert {msgspec.msgpack.decode(head)[0] for head in heads} == {2}  # Release 0.2 refuses all but 1.


@simulated
async def test_an_experiment_that_is_kept_stays_whole_when_later_shards_first_segments_expire(monkeypatch):
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 3)
    world = await retaining()
    await world.users.write("create", world.experiment("alpha", [CLUSTER], keep_raw_us=3600 * SECOND_US))
    for _ in range(8):
        world.node(CLUSTER)
    await world.all_seal()
    await asyncio.sleep(5)
    await quartered(world, monkeypatch)
    await asyncio.sleep(80)
    assert policy_of(world).expiry.before_period > 30
    audited, exported = [(await scanned(world, kind))[-1] for kind in ("audit", "export")]
    assert (audited.blocks, audited.problems, audited.expired) == (4, [], None)
    assert exported.measurements == audited.measurements > 0


@simulated
async def test_an_experiment_that_is_kept_stays_whole_when_it_begins_as_its_cluster_splits(monkeypatch):
    world = await retaining()
    for _ in range(8):
        world.node(CLUSTER)
    experiment = world.experiment(
        "alpha", [CLUSTER], start_us=true_us() + 10 * SECOND_US, keep_raw_us=3600 * SECOND_US
    )
    await world.users.write("create", experiment)

    def where(_, state):
        return None if state.is_split or true_us() < experiment.start_us - SECOND_US // 10 else "80"

    monkeypatch.setattr(Splitting, "where", where)
    await world.all_seal()
    await asyncio.sleep(80)
    assert shards(world) == [CLUSTER, f"{CLUSTER}/80"] and policy_of(world).expiry.before_period > 30
    audited, exported = [(await scanned(world, kind))[-1] for kind in ("audit", "export")]
    assert (audited.blocks, audited.problems, audited.expired) == (4, [], None)
    assert exported.measurements == audited.measurements > 0


@simulated
async def test_an_experiment_that_is_kept_stays_whole_when_a_shard_is_done_with_it_before_the_seal(
    monkeypatch,
):
    """So it also seems when the seal is made on full disks, where each shard's time stands still."""
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 3)
    monkeypatch.setattr(Splitting, "where", lambda _, state: None if state.is_split else "80")
    world = await retaining()
    for _ in range(8):
        world.node(CLUSTER)
    await world.users.write("create", world.experiment("alpha", [CLUSTER], keep_raw_us=3600 * SECOND_US))
    with monkeypatch.context() as stuck:
        stuck.setattr(joint_sealing, "merged_seals", lambda *_: ())
        await asyncio.sleep(20)
        await quartered(world, stuck)
    await world.all_seal()
    await asyncio.sleep(80)
    assert policy_of(world).expiry.before_period > 30
    audited, exported = [(await scanned(world, kind))[-1] for kind in ("audit", "export")]
    assert (audited.blocks, audited.problems, audited.expired) == (4, [], None)
    assert exported.measurements == audited.measurements > 0


@pytest.mark.parametrize("split", [False, True])
@simulated
async def test_an_experiment_that_is_kept_stays_whole_when_it_seals_on_full_disks(split, monkeypatch):
    world = await retaining()
    await world.users.write("create", world.experiment("alpha", [CLUSTER], keep_raw_us=3600 * SECOND_US))
    for _ in range(8):
        world.node(CLUSTER)
    if split:
        await quartered(world, monkeypatch)
    disks = [machine.disk for machine in world.install.machines.values()]
    with monkeypatch.context() as stuck:
        stuck.setattr(sealing, "due", lambda *_: ())
        await asyncio.sleep(20)
        for disk in disks:
            disk.others_bytes = disk.total_bytes * 93 // 100
        await asyncio.sleep(10)
    await world.all_seal()
    for disk in disks:
        disk.others_bytes = 0
    await asyncio.sleep(200)
    assert policy_of(world).expiry.before_period > 150
    audited, exported = [(await scanned(world, kind))[-1] for kind in ("audit", "export")]
    assert (audited.blocks, audited.problems, audited.expired) == (4, [], None)
    assert exported.measurements == audited.measurements > 0
