"""Copied spools, cloned processes and lying clocks, one at a time, against the production server."""

import asyncio

import pytest

from switchback.clock import SECOND_US
from switchback.server.ingest import limits, pace
from switchback.wire.batch import decode_batch
from switchback.wire.messages import Ping, Send
from switchback.wire.stamp import Status
from tests.node.world import World as StandInWorld
from tests.server.clients import started
from verification.simulation import checkers
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored


async def running(block_s, blocks=4, **options):
    world = await started(1)
    node = world.node("cache-01", **options)
    experiment = world.experiment("alpha", ["cache-01"], block_us=block_s * SECOND_US, blocks=blocks)
    await world.users.write("create", experiment)
    await asyncio.sleep(4)
    return world, node


async def settled(world):
    await world.settle()
    stored = Stored(world.install)
    assert checkers.broken_promises(world.evidence, stored) == {}
    return stored.logs["cache-01"]


def included(log):
    for seal in log.seals:
        for row in log.rows:
            if row.stamps and seal.plan.start_us <= row.time_us < seal.plan.end_us and not row.clock_in_doubt:
                (stamp,) = row.stamps
                if (stamp.block, stamp.status) == (seal.plan.block, Status.CONFIRMED):
                    yield seal.plan, row


@pytest.mark.parametrize("elsewhere", [False, True])
@pytest.mark.parametrize("cut_off", [False, True])
@simulated
async def test_a_copy_of_a_spool_costs_the_live_stream_nothing(cut_off, elsewhere):
    world, node = await running(5, rate=50)
    heal = world.network.cut((node.place,), ("s",)) if cut_off else lambda: None
    await asyncio.sleep(3.3)
    await node.pass_on_copy(elsewhere)
    await asyncio.sleep(3)
    heal()
    log = await settled(world)
    stats = node.client.last_stats
    assert stats.recorded == stats.acknowledged == len(log.rows) > 500
    assert not any(seal.missing for seal in log.seals)


@pytest.mark.parametrize("cut_off_s", [0, 4])
@simulated
async def test_of_two_clones_one_goes_on_under_a_new_id(cut_off_s):
    world, node = await running(5, rate=50)
    heal = world.network.cut(("cache-01",), ("s",))
    await asyncio.sleep(cut_off_s + 0.3)
    clone = node.clone()
    await asyncio.sleep(cut_off_s)
    heal()
    await asyncio.sleep(10)
    assert node.stream.stats().stream != clone.stream.stats().stream
    assert sorted([await node.stream.flush(5), await clone.stream.flush(5)]) == [False, True]
    log = await settled(world)
    assert len({row.stream for row in log.rows}) == 2
    # A batch that was cut before the cloning, and answered after it, is rightly acknowledged to both.
    shared = sum(
        decode_batch(data).count for data in {*node.client.acknowledged} & {*clone.client.acknowledged}
    )
    assert sum(each.client.last_stats.acknowledged for each in (node, clone)) - shared == len(log.rows)
    assert {missing.reason for seal in log.seals for missing in seal.missing} >= {"dropped"}


async def parted(world, *clones):
    """Wait until one of them has gone on as a new stream, and return that one's spool."""
    spools = [each.stream.spool for each in clones]
    shared = spools[0].origin.stream
    await world.until("the clones part", lambda: len({each.origin.stream for each in spools}) == 2, 600, 0.05)
    return next(each for each in spools if each.origin.stream != shared)


@pytest.mark.parametrize("cut_off_s", [5, 6, 7, 8])
@simulated
async def test_a_clone_s_new_stream_reports_without_waiting_for_its_turn(cut_off_s):
    world, node = await running(60, rate=50)
    heal = world.network.cut(("cache-01",), ("s",))
    clone = node.clone()
    await asyncio.sleep(cut_off_s)
    heal()
    spool = await parted(world, node, clone)
    (link,) = (each.stream.link for each in (node, clone) if each.stream.spool is spool)
    await world.until("it has a grant", lambda: link.on_roster, 60, 0.01)
    await asyncio.sleep(0.05)
    assert spool.progress.watermark_us > true_us() - SECOND_US


@simulated
async def test_a_cluster_that_is_far_behind_finds_its_clones_together(monkeypatch):
    monkeypatch.setattr(limits, "OPEN_SUMMARIES", 3)
    monkeypatch.setattr(limits, "SPLIT_STREAMS", 2)
    world, first = await running(2, blocks=60)
    nodes = [first, *(world.node("cache-01") for _ in range(5))]
    await asyncio.sleep(4)
    heal, pairs = world.network.cut(("cache-01",), ("s",)), []
    for node in nodes:
        pairs.append((node, node.clone()))
        await asyncio.sleep(15)
    heal()
    found_us = [await each and true_us() for each in asyncio.as_completed([parted(world, *p) for p in pairs])]
    assert found_us[-1] - found_us[0] < 10 * SECOND_US


@pytest.mark.parametrize(("block_s", "frozen_s"), [(5, 12), (20, 12), (20, 19), (20, 45)])
@pytest.mark.parametrize("cut_off", [False, True])
@simulated
async def test_a_frozen_clock_puts_no_request_in_another_block(block_s, frozen_s, cut_off):
    world, node = await running(block_s, blocks=6, rate=30)
    await asyncio.sleep(3)
    node.client.clock_lied = True
    node.process.pause()
    heal = world.network.cut((node.place,), ("s",)) if cut_off else lambda: None
    await asyncio.sleep(frozen_s)
    node.clock.hold_back(frozen_s * SECOND_US)
    node.process.resume()
    await asyncio.sleep(4)
    heal()
    steady_us = true_us() + 8 * SECOND_US
    log = await settled(world)
    finished_us = [(row, world.evidence.requests[row.n].finished_us) for _, row in included(log)]
    assert all(abs(row.time_us - at_us) < 100_000 for row, at_us in finished_us)
    assert any(row.clock_in_doubt for row in log.rows)
    assert not any(row.clock_in_doubt for row in log.rows if row.time_us > steady_us)


@pytest.mark.parametrize("ppm", [-83_333, 83_333])
@pytest.mark.parametrize("block_s", [2, 20])
@simulated
async def test_a_slewed_clock_puts_no_request_in_another_block(block_s, ppm):
    world, node = await running(block_s, blocks=80 // block_s, rate=50)
    node.client.clock_lied, began_us = True, true_us()
    node.clock.slew(ppm)
    await asyncio.sleep(45)
    node.clock.slew(-ppm)
    log = await settled(world)
    requests, plans = world.evidence.requests, {seal.plan.block: seal.plan for seal in log.seals}
    offset_us = world.install.machines["s1"].server.core.time.now().middle_us - true_us()
    margin_us = 10_000
    for plan, row in included(log):
        assert plan.start_us - margin_us <= requests[row.n].finished_us + offset_us < plan.end_us + margin_us
    assert len(list(included(log))) > 500
    for served in requests:  # Once it has noticed, it does not even serve the wrong arm.
        if served.began_us > began_us + 8 * SECOND_US and served.arms["alpha"] == "treatment":
            near_us = [served.began_us + offset_us + each for each in (-margin_us, margin_us)]
            assert any(p.arm and p.start_us <= at < p.end_us for p in plans.values() for at in near_us)


@simulated
async def test_in_long_blocks_the_check_of_the_clock_costs_almost_no_pings():
    with StandInWorld() as world:
        world.platform.block_us = 1200 * SECOND_US
        node = await world.ready_node()
        await node.serve(600)
        assert len(world.heard_at_us(Send)) > 59
        assert len(set(world.heard_at_us(Ping)) - set(world.heard_at_us(Send))) < 8


@simulated
async def test_two_clones_that_both_exit_do_not_put_each_other_off_for_ever(monkeypatch):
    monkeypatch.setattr(pace, "EARLY_GAP_US", SECOND_US)
    monkeypatch.setattr(pace, "BUSY_GAP_US", SECOND_US)
    world, node = await running(60, rate=0.001)
    heal = world.network.cut(("cache-01",), ("s",))
    clone = node.clone()
    for each in node, clone:
        each.close(30)
    await asyncio.sleep(8)
    heal()
    await asyncio.sleep(23)
    assert node.finished and clone.finished
