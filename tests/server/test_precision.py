"""Rounding between real nodes and servers, where an experiment arrives that a node has not heard of."""

import asyncio

import pytest
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.schedule.experiment import Metric
from switchback.server.ingest import owned_shard, shard
from tests.server.clients import CLUSTER, started
from verification.simulation.checkers import broken_promises
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored

ROUGH = {"value": Metric("lower", precision_percent=1.0)}


async def rounding_node():
    world = await started()
    assert await world.users.write("create", world.experiment("alpha", [CLUSTER], blocks=30, metrics=ROUGH))
    node = world.node(CLUSTER, rate=20)
    await asyncio.sleep(4)
    assert await node.stream.flush(5)
    return world, node


async def rows_at_the_end(world):
    await world.all_seal()
    await world.all_close()
    stored = Stored(world.install)
    assert broken_promises(world.evidence, stored) == {}
    return [(row, row.value == world.evidence.requests[row.n].value) for row in stored.logs[CLUSTER].rows]


@pytest.mark.parametrize("trouble", ["cut off", "deaf to grants"])
def test_an_experiment_gets_exact_values_from_a_node_that_has_not_heard_of_it(trouble, monkeypatch):
    @simulated
    async def run():
        world, node = await rounding_node()
        heal = world.network.cut(node.place, "s1") if trouble == "cut off" else None
        if not heal:
            monkeypatch.setattr(owned_shard.OwnedShard, "follow_catalog", lambda _: None)
        exact = world.experiment("beta", [CLUSTER], start_us=true_us() // 1000 * 1000 + SECOND_US, blocks=8)
        assert await world.users.write("create", exact)
        await asyncio.sleep(12)
        if heal:
            heal()
        rows = await rows_at_the_end(world)
        inside = [(row, same) for row, same in rows if exact.start_us <= row.time_us < exact.end_us]
        assert len(inside) > 200 and all(same for _, same in inside)
        assert any(len(row.stamps) == 1 for row, _ in inside)
        for outside in (range(exact.start_us), range(exact.end_us, 1 << 62)):
            assert not all(same for row, same in rows if row.time_us in outside)

    run()


def test_a_server_that_states_no_terms_gets_only_the_first_format(monkeypatch):
    @simulated
    async def run():
        world, node = await rounding_node()
        grant = shard.Shard.grant
        monkeypatch.setattr(shard.Shard, "grant", lambda *both: replace(grant(*both), rounding=None))
        machine, next_seq = world.install.machines["s1"], node.spool.progress.next_seq
        machine.server.process.kill()
        machine.start()
        rows = await rows_at_the_end(world)
        assert not all(same for _, same in rows)
        later = [
            batch
            for _, batch, _ in Stored(world.install).logs[CLUSTER].batches
            if batch.groups and batch.seq >= next_seq
        ]
        assert later and {batch.format for batch in later} == {1} and node.stream.stats().dropped == 0

    run()


@pytest.mark.parametrize("ahead_s", [3, 600])
def test_a_row_from_the_future_is_exact_if_it_arrives_during_an_exact_experiment(ahead_s):
    @simulated
    async def run():
        world = await started()
        exact = world.experiment("beta", [CLUSTER], start_us=true_us() // 1000 * 1000 + SECOND_US, blocks=4)
        rough = world.experiment("alpha", [CLUSTER], start_us=exact.end_us, blocks=400, metrics=ROUGH)
        assert await world.users.write("create", exact) and await world.users.write("create", rough)
        node = world.node(CLUSTER, rate=0)
        await asyncio.sleep((exact.end_us - true_us()) / SECOND_US - 2.5)
        node.clock.hold_back(-ahead_s * SECOND_US)
        node.record(20)
        assert await node.stream.flush(2)
        rows = Stored(world.install).logs[CLUSTER].rows
        assert len(rows) == 20 and all(row.time_us < exact.end_us for row in rows)
        assert [row.value for row in rows] == [world.evidence.requests[row.n].value for row in rows]

    run()
