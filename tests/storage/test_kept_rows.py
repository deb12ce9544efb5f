"""What retention must leave, with production servers in a simulated world, as `export` and `audit` see it."""

import asyncio
import io
from collections import Counter

import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from switchback.api.scans import Chunk
from switchback.clock import SECOND_US
from switchback.log import chain
from switchback.log.lanes import LateLanes
from switchback.metadata.transaction import checked
from switchback.server.scans.audit import audit
from switchback.server.scans.export import export
from switchback.server.scans.scan import Scan
from switchback.wire.messages import Ack
from tests.server.clients import CLUSTER, RawClient, seals, started
from tests.server.test_fleet_time import set_back_as_0_5_0, step_clocks
from tests.storage.test_retention import keep_house, keeper_of, policy_of
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulated

HOUR_US = 3600 * SECOND_US


@pytest.fixture(autouse=True)
def short_chapters(monkeypatch):
    monkeypatch.setattr(chain, "CHAPTER_SEGMENTS", 4)


async def keeping(keep_us=5 * SECOND_US):
    world = await started(1)
    keep_house(machine := world.install.machines["s1"])
    await keeper_of(machine).keep_for(keep_us)
    return world, machine


async def looked_at(world, name, late=None):
    """The audit's outcome, the raw rows and the sealed rows."""
    server = world.install.machines["s1"].server
    await world.users.read()
    digests = {seal.plan.block: seal.digest() for seal in seals(world) if seal.plan.experiment == name}

    async def run():
        head, record = (await chain.read_heads(server.meta))[CLUSTER], server.core.catalog.records[name]
        scan = Scan("audit", record, CLUSTER, head, 0, digests, late or {}, policy_of(world).expiry)
        return [each async for each in audit(server, scan)][-1], [each async for each in export(server, scan)]

    audited, events = await server.process.spawn(run())
    assert audited.problems == [] and audited.expired == events[-1].expired
    files = (
        b"".join(e.data for e in events if isinstance(e, Chunk) and e.table == t) for t in ("raw", "sealed")
    )
    return audited, *(pq.read_table(io.BytesIO(file), use_threads=False).to_pylist() for file in files)


@simulated
async def test_blocks_on_either_side_of_expired_ones_are_exported_and_audited():
    world, _ = await keeping(None)
    world.node(CLUSTER)
    experiment = world.experiment("e", [CLUSTER], blocks=40, keep_raw_us=HOUR_US, lease_us=2 * SECOND_US)
    assert await world.users.write("create", experiment)
    for keep_us in 5 * SECOND_US, HOUR_US:
        await asyncio.sleep(25)
        assert await world.users.write("edit", replace(experiment, keep_raw_us=keep_us))
    await world.all_seal()
    await asyncio.sleep(30)
    audited, raw, sealed = await looked_at(world, "e")
    rows = Counter(row["block"] for row in raw)
    assert {seal["version"] for seal in sealed if seal["raw_expired"]} == {2}
    assert {seal["version"] for seal in sealed if not seal["raw_expired"]} >= {1, 3}
    for seal in sealed:
        assert rows[seal["block"]] == (
            0 if seal["raw_expired"] else sum(seal[k] for k in ("included", "washout", "excluded"))
        )
    assert audited.blocks == 40 - audited.expired.blocks == sum(not seal["raw_expired"] for seal in sealed)


@pytest.mark.parametrize("as_before", [False, True])
@simulated
async def test_late_rows_are_kept_for_their_experiments_keep_raw(as_before, monkeypatch):
    """Those that an earlier release let expire are owned up to."""
    if as_before:
        monkeypatch.setattr(LateLanes, "admit", lambda *_: True)
    world, _ = await keeping()
    world.node(CLUSTER)
    experiment = world.experiment("e", [CLUSTER], keep_raw_us=HOUR_US)
    assert await world.users.write("create", experiment)
    await world.all_seal()
    await asyncio.sleep(60)
    client = await RawClient.join(world)
    client.say(client.batch(0, rows=7, at_us=experiment.start_of(1) + 5))
    assert [answer.count for answer in (await client.next(Ack, within_s=3)).late] == [7]
    await asyncio.sleep(120)
    _, raw, sealed = await looked_at(world, "e", late={1: 7})
    assert sum(row["late"] for row in raw) == (0 if as_before else 7)
    assert [seal["block"] for seal in sealed if seal["raw_expired"]] == ([1] if as_before else [])


@simulated
async def test_the_rows_of_an_unreadable_experiment_are_there_once_it_is_mended():
    world, machine = await keeping()
    client = await RawClient.join(world)
    experiment = world.experiment(
        "e", [CLUSTER], blocks=20, keep_raw_us=HOUR_US, lease_us=HOUR_US, missing_after_us=15 * SECOND_US
    )
    assert await world.users.write("create", experiment)
    await asyncio.sleep((experiment.start_of(1) - true_us()) / SECOND_US - 1)
    client.say(client.batch(0, rows=3))
    await client.next(Ack)

    async def restart_with(record):
        machine.server.process.kill()
        world.install.metadata.apply(checked(None, {"experiments/e": record}, (), ()))
        machine.start()
        keep_house(machine)
        await asyncio.sleep(10)

    good = world.install.metadata.entries["experiments/e"].value
    await restart_with(good[:-1])
    client = await RawClient.join(world, client.stream)
    client.say(client.batch(1, rows=5))
    assert (await client.next(Ack)).next_seq == 2
    client.socket.abort()
    world.node(CLUSTER)
    await asyncio.sleep(100)
    await restart_with(good)
    await world.all_seal()
    await asyncio.sleep(60)
    audited, raw, _ = await looked_at(world, "e")
    assert (audited.blocks, audited.expired) == (20, None)
    assert Counter(row["seq"] for row in raw if row["stream"] == client.stream) == {0: 3, 1: 5}


@pytest.mark.parametrize("restart", [False, True])
@simulated
async def test_a_clock_that_was_ahead_expires_no_later_block(restart):
    world, machine = await keeping()
    world.node(CLUSTER)
    for by_us in 24 * HOUR_US, -24 * HOUR_US:
        if by_us < 0:
            await set_back_as_0_5_0(world, -by_us)
        else:
            step_clocks(world, by_us)
            await asyncio.sleep(3)
            await machine.server.core.time.accept(machine.server.core.time.wanted_jump())
        if restart:
            await asyncio.sleep(3)
            machine.server.process.kill()
            machine.start()
            keep_house(machine)
        await asyncio.sleep(40)
    assert await world.users.write("create", world.experiment("e", [CLUSTER], blocks=8, keep_raw_us=HOUR_US))
    await world.all_seal()
    await asyncio.sleep(30)
    audited, raw, _ = await looked_at(world, "e")
    assert (audited.blocks, audited.expired) == (8, None) and len(raw) == audited.measurements > 0
