"""Credit, fairness, and one bad node among good ones."""

import asyncio
import math
import statistics
from collections import deque
from types import SimpleNamespace

import msgspec
import pytest
import zstandard

from switchback.clock import SECOND_US
from switchback.server.flow_control import BASE_BYTES, MOST_BYTES, fair_share_bytes, window_bytes
from switchback.server.ingest import limits
from switchback.server.ingest.senders import Sender, Senders
from switchback.wire.batch import Batch, Dropped, Group
from switchback.wire.frames import encode_frame
from switchback.wire.messages import Ack, Close, Ping, Send
from switchback.wire.stamp import Arm, Stamp, Status
from tests.server.clients import CLUSTER, RawClient, seals, started
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated


def test_a_window_doubles_up_to_its_share_of_two_steps():
    assert [window_bytes(size, 1 << 30) for size in (0, BASE_BYTES, 1 << 30)] == [
        BASE_BYTES,
        2 * BASE_BYTES,
        MOST_BYTES,
    ]
    assert [window_bytes(MOST_BYTES, share) for share in (0, 100_000)] == [BASE_BYTES, 200_000]
    assert [window_bytes(0, share, 30) for share in (1000, 1 << 30)] == [60_000, 30 * BASE_BYTES]


@pytest.mark.parametrize(
    ("waiting", "share"),
    [([], 900), ([5], 900), ([10] * 20 + [5000], 700), ([100, 600, 600], 400), ([1000] * 9, 100)],
)
def test_what_small_senders_leave_of_a_step_goes_to_the_large(waiting, share):
    assert fair_share_bytes([(size, 1) for size in waiting], 900) == share


def test_a_step_that_cannot_take_all_is_shared_by_weight():
    assert fair_share_bytes([(100, 1)] * 15 + [(3000, 30)], 900) == 20
    assert fair_share_bytes([(10, 1)] * 15 + [(3000, 30)], 900) == 25


def test_a_sender_weighs_its_rate_over_the_mean_but_at_least_one():
    senders = Senders()
    for number, rate in enumerate([0, 10, 10, 10, 90]):
        sender = Sender(SimpleNamespace(stream=str(number), is_forwarder=False), 0)
        sender.meter.measurements, sender.meter.span_us = rate * 60, 60 * SECOND_US
        senders.add(sender)
    assert senders.weigh() == 7 and [each.weight for each in senders.waiting()] == [1, 1, 1, 1, 3]


@simulated
async def test_a_busy_node_keeps_its_window_when_all_its_neighbours_speak_at_once(monkeypatch):
    """As they do at a block's end."""
    monkeypatch.setattr(limits, "BUDGET_BYTES", 1 << 20)
    world = await started()
    busy, *others = [await RawClient.join(world) for _ in range(60)]
    for other in others:
        other.say(other.batch(0))
    busy.say(*(batches := [busy.batch(seq, rows=2000) for seq in range(3)]))
    ack = await busy.next(Ack)
    assert ack.next_seq == 3 and ack.credit_bytes == 2 * sum(len(each.batch) for each in batches)


@simulated
async def test_a_backlog_speeds_up_within_a_few_commits():
    client = await RawClient.join(await started())
    backlog = deque(client.batch(seq, rows=2000) for seq in range(128))
    ack, commits = client.first_ack, 0
    while backlog:
        window = math.ceil(ack.credit_bytes / len(backlog[0].batch))
        client.say(*(backlog.popleft() for _ in range(min(window, len(backlog)))))
        ack, commits = await client.next(Ack), commits + 1
    assert ack.next_seq == 128 and commits <= 7


@simulated
async def test_a_sender_past_its_credit_is_not_read_and_loses_nothing():
    world = await started()
    client = await RawClient.join(world)
    world.install.machines["s1"].disk.sync_s = 1
    client.say(client.batch(0))
    await asyncio.sleep(0.3)  # until a commit is stuck in its sync
    for seq in range(1, 60):
        client.say(client.batch(seq, rows=2000))
    await asyncio.sleep(0.1)
    unread_bytes = sum(map(len, client.socket.far_end.unread))
    assert unread_bytes > 59 * 14_000 - 6 * BASE_BYTES
    while (await client.next(Ack)).next_seq < 60:
        pass
    assert not client.socket.far_end.unread


@pytest.mark.parametrize("cluster", [CLUSTER, "cache-02"])
@simulated
async def test_a_backlog_does_not_hold_up_a_neighbour(cluster, monkeypatch):
    monkeypatch.setattr(limits, "BUDGET_BYTES", 64 << 10)
    world = await started()
    hog, neighbour = await RawClient.join(world), await RawClient.join(world, cluster=cluster)
    world.install.machines["s1"].disk.sync_s = 0.1
    hog.say(*(hog.batch(seq, rows=1000) for seq in range(300)))
    await asyncio.sleep(0.5)
    for seq in range(3):
        neighbour.say(neighbour.batch(seq))
        assert (await neighbour.next(Ack, within_s=0.5)).next_seq == seq + 1
    state = world.install.machines["s1"].server.shards[CLUSTER].held.ledger.state
    assert 0 < state.progress[hog.stream].next_seq < 150


@pytest.mark.parametrize(("senders", "together"), [(8, 16), (80, 2)])
@simulated
async def test_an_owner_that_is_behind_answers_batches_together_but_soon_reaches_everyone(
    senders, together, monkeypatch
):
    """A step holds 16 of these batches."""
    monkeypatch.setattr(limits, "BUDGET_BYTES", 32 << 10)
    world = await started()
    clients = [await RawClient.join(world) for _ in range(senders)]
    world.install.machines["s1"].disk.sync_s = 0.1
    for client in clients:
        client.say(*(client.batch(seq) for seq in range(40)))
    acks = await asyncio.gather(*(client.next(Ack, within_s=3) for client in clients))
    assert statistics.median(ack.next_seq for ack in acks) >= together


def absurd_batch(random, stream, seq):
    """Well formed, with every number at an extreme. It claims no arm, so it must reach no sum."""

    def instant():
        return random.choice([0, 1, (1 << 53) - 1, true_us() + random.randint(-5, 5) * SECOND_US])

    groups = []
    for _ in range(random.randrange(4)):
        number = random.choice([0, 1, (1 << 53) - 1])
        stamp = Stamp(
            random.choice(["alpha", "\0"]), number, (1 << 53) - 1, Arm.TREATMENT, random.choice([*Status])
        )
        times_us = sorted([instant(), instant()])
        groups.append(Group((stamp,), ("value",), (random.choice("Bfd"),), random.randint(1, 50), *times_us))
    payload = zstandard.compress(random.randbytes(sum(group.size_bytes for group in groups)))
    dropped = tuple(Dropped(instant(), instant(), instant()) for _ in range(random.choice([0, 1, 300])))
    watermark_us = random.choice([None, instant()])
    batch = Batch(1, stream, seq, watermark_us, dropped, tuple(groups), payload)
    return Send(msgspec.msgpack.encode(batch), random.choice([-1, 1]) * instant(), after_gap=True)


async def misbehave(world, streams):
    random = world.random
    while True:
        client = await RawClient.connect(world, stream=random.choice(streams))
        client.hello(
            age_us=random.choice([0, (1 << 53) - 1]), unanswered_seq=random.choice([0, (1 << 53) - 1])
        )
        seq = (await client.next(Ack)).next_seq
        for _ in range(8):
            message = absurd_batch(random, client.stream, seq := seq + random.choice([0, 1, 1, 1 << 40]))
            frame = bytearray(
                encode_frame(random.choice([*[message] * 8, Ping(0), Close(random.getrandbits(53))]))
            )
            if random.random() < 0.15:
                frame[random.randrange(min(len(frame), 80))] = random.randrange(256)
            client.socket.write(bytes(frame))
            await asyncio.sleep(random.choice([0, 0.1]))
        client.socket.abort()


@pytest.mark.parametrize("seed", range(8))
@simulated
async def test_a_bad_node_neither_stops_a_server_nor_harms_a_good_one(seed):
    world = await started(seed=seed)
    experiment = world.experiment("alpha", [CLUSTER], missing_after_us=4 * SECOND_US)
    await world.users.write("create", experiment)
    good = world.node(CLUSTER, rate=0)
    bad = [asyncio.create_task(misbehave(world, [f"{n}{i}" * 16 for i in range(3)])) for n in range(3)]
    for block in range(experiment.blocks):
        await asyncio.sleep((experiment.start_of(block) + SECOND_US - true_us()) / SECOND_US)
        good.record(10)
    for task in bad:
        assert task.cancel()
    machine = world.install.machines["s1"]
    machine.server.process.kill()  # What the bad nodes got into the log must replay too.
    machine.start()
    await world.all_seal()
    assert await good.stream.flush(5)
    values = [served.value for served in world.evidence.requests]
    for seal in seals(world):
        mine = values[10 * seal.plan.block :][:10]
        assert (seal.metrics["value"].count, seal.metrics["value"].sum) == (10, math.fsum(mine))
        assert good.client.stream not in {gap.stream for gap in seal.missing}
    assert sum(seal.counts["excluded"] for seal in seals(world)) > 0
