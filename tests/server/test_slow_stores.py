"""A slow store costs time, and nothing else."""

import asyncio
import time
from contextlib import suppress

import pytest

from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.metadata import sqlite
from switchback.server.ingest import limits
from switchback.server.ingest.budget import Budget
from switchback.slowness import Timeout
from switchback.wire.messages import Ack, Ping
from tests.server.clients import CLUSTER, RawClient, seals, started
from verification.simulation import meta
from verification.simulation.checkers import broken_promises
from verification.simulation.loop import simulated
from verification.simulation.rawlog import Stored


async def seals_while_slow(world, for_s):
    await asyncio.sleep(for_s)
    await world.users.read()
    assert len(seals(world)) >= for_s // 2 // 5
    assert not any(seal.missing for seal in seals(world))


async def serving(servers):
    world = await started(servers)
    node = world.node(CLUSTER, rate=5)
    fields = {"block_us": 5 * SECOND_US, "blocks": 40, "missing_after_us": 5 * SECOND_US}
    assert await world.users.write("create", world.experiment("alpha", [CLUSTER], **fields))
    await asyncio.sleep(3)
    return world, node


@pytest.mark.parametrize(("servers", "sync_s"), [(1, 2.5), (3, 2.5), (3, 7)])
@simulated
async def test_blocks_seal_on_slow_disks(servers, sync_s):
    world, node = await serving(servers)
    for machine in world.install.machines.values():
        machine.disk.sync_s = sync_s
    await seals_while_slow(world, 180)
    for machine in world.install.machines.values():
        machine.disk.sync_s = 0.005
    await world.settle()
    assert node.stream.stats().late == 0 and broken_promises(world.evidence, Stored(world.install)) == {}


@pytest.mark.parametrize("servers", [1, 3])
@simulated
async def test_blocks_seal_and_no_shard_moves_while_metadata_takes_two_seconds(servers, monkeypatch):
    world, _ = await serving(servers)
    transact = meta.MetaClient.transact

    async def slowly(self, **asked):
        await asyncio.sleep(2 if asked.get("put") else 0)
        return await transact(self, **asked)

    monkeypatch.setattr(meta.MetaClient, "transact", slowly)
    await asyncio.sleep(40)
    epoch = world.install.owner(CLUSTER).server.shards[CLUSTER].epoch
    await seals_while_slow(world, 120)
    assert world.install.owner(CLUSTER).server.shards[CLUSTER].epoch == epoch


async def answers(timeout, took_s):
    try:
        await timeout.run(asyncio.sleep(took_s), 1)
    except TimeoutError:
        await asyncio.sleep(min(took_s, 70))
        return False
    return True


@simulated
async def test_a_timeout_grows_after_two_late_answers_and_shrinks_again():
    timeout = Timeout()
    assert [await answers(timeout, 3) for _ in range(4)] == [False, False, True, True]
    await asyncio.sleep(60)
    assert timeout.seconds(1) == 1


@simulated
async def test_an_outage_lengthens_no_timeout():
    timeout = Timeout()
    assert not any([await answers(timeout, 1000) for _ in range(3)]) and timeout.seconds(1) == 1


async def test_a_busy_writer_keeps_no_other_process_out_of_a_slow_sqlite(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite, "TIMEOUT_S", 0.1)
    write = sqlite.SqliteMeta._write

    def write_slowly(self, *arguments):
        time.sleep(0.15)
        return write(self, *arguments)

    monkeypatch.setattr(sqlite.SqliteMeta, "_write", write_slowly)
    stores = [sqlite.SqliteMeta(tmp_path / "metadata.sqlite") for _ in range(2)]
    written = [0, 0]

    async def keep_writing(number):
        while min(written) < 3:
            try:
                await stores[number].transact(put={"key": b""})
                written[number] += 1
            except UnavailableError:
                await asyncio.sleep(0.1)

    async with asyncio.timeout(60):
        await asyncio.gather(keep_writing(0), keep_writing(1))
    for store in stores:
        await store.close()


async def test_a_read_and_a_write_outwait_another_process_s_slow_commit(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite, "TIMEOUT_S", 0.1)
    stores = [sqlite.SqliteMeta(tmp_path / "metadata.sqlite") for _ in range(2)]
    with sqlite._turn(tmp_path / "metadata.sqlite"):
        calls = asyncio.gather(stores[0].transact(read=["key"]), stores[1].transact(put={"key": b""}))
        await asyncio.sleep(0.5)
    assert all(outcome.succeeded for outcome in await calls)
    for store in stores:
        await store.close()


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="SQLite's journal keeps readers out of a commit.")
async def test_one_server_s_reads_do_not_wait_for_its_slow_commits(tmp_path):
    store = sqlite.SqliteMeta(tmp_path / "metadata.sqlite")
    try:
        with sqlite._turn(tmp_path / "metadata.sqlite"):
            await asyncio.wait_for(store.transact(read=["key"]), 1)
    finally:
        await store.close()


async def test_a_worker_that_starts_first_waits_for_its_server_to_make_the_metadata(tmp_path):
    waiting = asyncio.create_task(sqlite.until_made(path := tmp_path / "metadata.sqlite"))
    await asyncio.sleep(0.1)
    assert not waiting.done()
    await sqlite.SqliteMeta(path).close()
    await asyncio.wait_for(waiting, 20)
    await sqlite.SqliteMeta(path, may_create=False).close()


async def deliver_three_large_batches(hog):
    for seq in range(3):
        hog.say(hog.batch(seq, rows=25_000))
        while not await answered(hog, seq):
            hog.say(Ping(0))


async def answered(hog, seq):
    with suppress(TimeoutError):
        return (await hog.next(Ack, within_s=10)).next_seq > seq
    return False


async def longest_wait_behind_a_backlog(world, cluster):
    """Of a quiet node, until all of about 80 MB is acknowledged."""
    hogs = await asyncio.gather(*(RawClient.join(world) for _ in range(130)))
    neighbour = await RawClient.join(world, cluster=cluster)
    loop, waits_s = asyncio.get_running_loop(), []
    backlog = asyncio.gather(*map(deliver_three_large_batches, hogs))
    async with asyncio.timeout(100):
        while not backlog.done():
            began_s = loop.time()
            neighbour.say(neighbour.batch(len(waits_s)))
            assert await neighbour.next(Ack)
            waits_s.append(loop.time() - began_s)
    await backlog
    return max(waits_s)


TAKES_TURNS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A shard's senders take turns.")


@pytest.mark.parametrize("cluster", ["cache-02", pytest.param(CLUSTER, marks=TAKES_TURNS)])
@simulated
async def test_answers_keep_coming_while_a_backlog_is_stored_at_a_megabyte_a_second(cluster, monkeypatch):
    world = await started()
    assert await world.users.write("create", world.experiment("alpha", [CLUSTER], block_us=600 * SECOND_US))
    await asyncio.sleep(3)
    disk = world.install.machines["s1"].disk
    write, link = disk.write, asyncio.Lock()

    async def slowly(name, offset, data):
        async with link:
            await asyncio.sleep(len(data) / 1e6)
        return await write(name, offset, data)

    monkeypatch.setattr(disk, "write", slowly)
    assert await longest_wait_behind_a_backlog(world, cluster) < 15


def test_the_budget_shrinks_for_a_slow_link_and_not_for_a_slow_disk():
    def settled_bytes(took_s):
        budget = Budget()
        for _ in range(12):
            budget.note_stored(budget.bytes, int(took_s(budget.bytes) * SECOND_US))
        return budget.bytes

    assert settled_bytes(lambda _: 0.01) == settled_bytes(lambda _: 9) == limits.BUDGET_BYTES
    assert 3e6 < settled_bytes(lambda size_bytes: size_bytes / 1e6) < 6e6
