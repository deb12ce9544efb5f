"""A read does no work for another experiment, and waits for none."""

import asyncio
import threading

from switchback.log.reports import Encoded
from switchback.server.results import reader as reader_module
from switchback.server.results.reader import Reader
from tests.reports.logs import Owner, listed, new_record


async def test_it_decodes_only_its_own_seals(reader, meta, store, monkeypatch):
    await Owner(meta, store, "a", new_record(), new_record("f")).run(4)
    decoded, decode = [], Encoded.decoded
    monkeypatch.setattr(Encoded, "decoded", lambda each: decoded.append(each.experiment) or decode(each))
    assert len(await listed(reader, "e")) == 4
    assert decoded == ["e"] * 4
    assert len(await listed(reader, "f")) == 4


async def test_it_does_not_wait_for_the_chain_of_another_cluster(reader, store, a, b, monkeypatch):
    await a.run(2)
    await b.run(2)
    get, asked, free = store.get, asyncio.Event(), asyncio.Event()

    async def slow_for_a(ref):
        if ref == a.log.head.reports:
            asked.set()
            await free.wait()
        return await get(ref)

    monkeypatch.setattr(store, "get", slow_for_a)
    stuck = asyncio.create_task(listed(reader))
    await asked.wait()
    assert len(await asyncio.wait_for(listed(reader, clusters=["b"]), 60)) == 2
    free.set()
    assert len(await stuck) == 4


async def test_a_read_goes_before_work_on_every_experiment(reader, meta, store, monkeypatch):
    others = [f"f{number}" for number in range(8)]
    await Owner(meta, store, "a", new_record(), *map(new_record, others)).run(10)
    monkeypatch.setattr("switchback.server.results.tail._TURN_BYTES", 0)
    decoded, decode = [], Encoded.decoded
    monkeypatch.setattr(Encoded, "decoded", lambda each: decoded.append(each.experiment) or decode(each))
    await asyncio.gather(*(reader.seals(name, ["a"]) for name in others), listed(reader, clusters=["a"]))
    assert len(decoded) == 90 and decoded[:35].count("e") == 10


async def test_a_small_analysis_does_not_wait_for_a_large_one(reader, meta, store, monkeypatch):
    await Owner(meta, store, "a", new_record(), new_record("f")).run(2)
    began, free = threading.Event(), threading.Event()

    def endless(*_):
        began.set()
        return free.wait()

    with monkeypatch.context() as patch:
        patch.setattr(reader_module, "SMALL_SERIES", 0)
        large = asyncio.create_task(reader.analyze(new_record("f"), endless))
        await asyncio.to_thread(began.wait)
    try:
        small = reader.analyze(new_record(), lambda panel, _: panel.sealed_until("a", range(9)))
        assert await asyncio.wait_for(small, 60) == 2
    finally:
        free.set()
    assert await large


async def test_reads_that_race_the_publisher_leave_whole_summaries(meta, store, a, b, monkeypatch):
    for name, value in {
        "follower.PUBLISH_REPORTS": 1,
        "follower.PUBLISH_REPORTS_PER_SHARD": 0,
        "tail._TURN_BYTES": 0,
    }.items():
        monkeypatch.setattr(f"switchback.server.results.{name}", value)
    reader = Reader(meta, store)
    async with asyncio.TaskGroup() as tasks:
        for _ in range(12):
            await a.run(3)
            tasks.create_task(reader.follower.publish_if_due())
            await b.run(1)
            tasks.create_task(listed(reader, clusters=["b"]))
            tasks.create_task(listed(reader))
    for each in (reader, Reader(meta, store)):
        assert [block.digest for block in await listed(each)] == [s.digest() for s in a.seals + b.seals]
        count = await each.analyze(new_record(), lambda panel, _: panel.seals(("a", "b"), range(12))[0])
        assert count == 24
