"""A node at the end of a slow link. Time is virtual."""

import asyncio

import pytest
from msgspec.structs import replace

from switchback.node.spool.adoption import Orphan
from switchback.wire import messages as wire
from switchback.wire.batch import decode_batch
from switchback.wire.rounding import Rounding, Use
from switchback.wire.stamp import Status
from tests.node.world import Pipe, World
from tests.server.clients import CLUSTER, started
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored


@pytest.mark.parametrize("bytes_per_s", [30_000, 5_000])
@simulated
async def test_a_burst_gets_through_an_uplink_far_slower_than_a_megabit(bytes_per_s, monkeypatch):
    loop = asyncio.get_running_loop()

    def write(pipe, data):
        pipe._written_s = max(getattr(pipe, "_written_s", 0), loop.time()) + len(data) / bytes_per_s
        loop.call_at(pipe._written_s, pipe._carry, pipe._up, data, pipe._session.feed)

    monkeypatch.setattr(Pipe, "write", write)
    with World() as world:
        node = await world.ready_node()
        node.record(60_000)
        await asyncio.sleep(4 * 600_000 / bytes_per_s)
        assert node.stream.stats().acknowledged == 60_000
        assert len(world.heard(wire.Hello)) < 8


@simulated
async def test_a_node_stays_while_its_small_batches_crawl_through_a_crowded_uplink(monkeypatch):
    loop = asyncio.get_running_loop()

    def write(pipe, data):
        pipe._written_s = max(getattr(pipe, "_written_s", 0), loop.time()) + len(data) / 1500
        loop.call_at(pipe._written_s, pipe._carry, pipe._up, data, pipe._session.feed)

    monkeypatch.setattr(Pipe, "write", write)
    monkeypatch.setattr(Pipe, "is_moving", lambda pipe: loop.time() < pipe._written_s)
    with World() as world:
        node = await world.ready_node()
        world.set("cut", *world.states)
        for _ in range(40):
            node.record(1500)
            await asyncio.sleep(1)
        hellos = len(world.heard(wire.Hello))
        world.set("up", *world.states)
        await asyncio.sleep(600)
        assert node.stream.stats().acknowledged == 60_000
        assert len(world.heard(wire.Hello)) - hellos < 3


def is_confirmed(stamp):
    return stamp.status is Status.CONFIRMED


@pytest.mark.parametrize("delay_s", [0, 0.9])
@simulated
async def test_no_measurement_is_included_that_finished_outside_the_kept_window(delay_s, monkeypatch):
    world = await started()
    network = world.network
    later = network._later

    def uplink_is_slow(after_s, source, *rest):
        later(after_s + delay_s * (not source.startswith(("s1", "etcd"))), source, *rest)

    fields = {"block_us": 4_000_000, "washout_us": 1_000_000, "blocks": 10}
    experiment = world.experiment("alpha", [CLUSTER], **fields)
    assert await world.users.write("create", experiment)
    monkeypatch.setattr(network, "_later", uplink_is_slow)
    world.node(CLUSTER, rate=50)
    while true_us() < experiment.end_us + 500_000:
        await asyncio.sleep(0.01)
    await world.settle()
    finished_us = {n: served.finished_us for n, served in enumerate(world.evidence.requests)}
    rows = [row for row in Stored(world.install).logs[CLUSTER].rows if any(map(is_confirmed, row.stamps))]

    def into_block_us(time_us):
        return (time_us - experiment.start_us) % experiment.block_us

    rows = [row for row in rows if row.time_us < experiment.end_us]  # A later one is in no block.
    kept = [row for row in rows if 1_000_000 <= into_block_us(row.time_us) < 3_800_000]
    included = [row for row in kept if not row.clock_in_doubt]
    assert len(included) > len(kept) / 2 if delay_s else included == kept
    assert all(980_000 <= into_block_us(finished_us[row.n]) < 3_820_000 for row in included)


@simulated
async def test_a_cut_does_not_make_a_quick_link_count_as_slow():
    with World() as world:
        node = await world.ready_node()
        node.record(20_000)
        while not any(size > 100_000 for _, size in node.stream.link._open[0]._flying):
            await asyncio.sleep(0.0001)
        world.set("cut", *world.states)
        await asyncio.sleep(30)
        node.record(400_000)
        world.set("up", *world.states)
        assert node.stream.link.slowness > 1
        while node.stream.stats().acknowledged < 100_000:
            await asyncio.sleep(0.001)
        assert node.stream.stats().acknowledged < 400_000 and node.stream.link.slowness == 1


@pytest.mark.parametrize(
    ("washout_ends", "are_known", "is_doubted"),
    [("long before", True, False), ("just before", True, True), ("long before", False, True)],
)
@simulated
async def test_an_adopter_with_a_vague_time_doubts_only_the_ends_of_kept_windows(
    washout_ends, are_known, is_doubted, monkeypatch
):
    with World() as world:
        world.long_blocks()
        node, platform, on_grant = await world.ready_node(), world.platform, Orphan.on_grant
        await asyncio.sleep(2)
        node.record(7)
        node.crash()
        washout_us = true_us() - platform.start_us - 50_000 if washout_ends == "just before" else 0
        use = Use(platform.start_us, platform.start_us + platform.block_us, platform.block_us, washout_us, {})
        rounding = Rounding(0 if are_known else true_us(), (use,))
        monkeypatch.setattr(
            Orphan, "on_grant", lambda it, grant: on_grant(it, replace(grant, rounding=rounding))
        )
        world.delay_s = 0.15
        await node.adopt()
        sent = [(decode_batch(each.batch).count, each.clock_in_doubt) for each in world.heard(wire.Send)]
        assert {each for each in sent if each[0]} == {(7, is_doubted)}
