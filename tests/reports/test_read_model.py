"""A read is current and right, or it fails, whatever has happened to the local index."""

import asyncio
import contextlib
import random
import sqlite3
from types import SimpleNamespace

import msgspec
import pytest

from switchback.analysis.panel import Panel
from switchback.analysis.results import results
from switchback.clock import Interval
from switchback.errors import UnavailableError
from switchback.metadata.sqlite import SqliteMeta
from switchback.server.results import blocks as reports_blocks
from switchback.server.results import panels as reports_panels
from switchback.server.results.blocks import sealed_story
from switchback.server.results.panels import Panels
from tests.reports.logs import T0, Owner, following, history, listed


def digests(*owners):
    return [seal.digest() for owner in owners for seal in owner.seals]


async def shown(model, **query):
    return [block.digest for block in await listed(model, **query)]


async def late(owner, stream, block, count):
    group = [owner.stamp(block)], [block * 20 + 7] * count, {"x": [1] * count}
    await owner.step(owner.second, owner.batch(stream, None, group))


async def test_a_read_sees_every_seal_committed_before_it(model, a, b):
    assert await shown(model) == []
    for blocks in (1, 3, 1):
        await a.run(blocks)
        await b.run(1)
        assert await shown(model) == digests(a, b)
    assert len(a.seals) == 5


async def test_reads_that_overlap_commits_never_miss_an_earlier_seal(model, a):
    async def read():
        known = digests(a)[:-1]  # The last may still be on its way to the head.
        assert (await shown(model))[: len(known)] == known

    async with asyncio.TaskGroup() as tasks:
        for _ in range(20):
            tasks.create_task(read())
            await a.run(1)
            tasks.create_task(read())


async def test_a_line_says_what_the_seal_says(model, a):
    await a.run(1)
    (line,), (seal,) = await listed(model), a.seals
    assert msgspec.to_builtins(line.counts) == {"included": 4, "washout": 4, "excluded": 0}
    assert (line.arm, line.roster_size, line.missing) == (seal.plan.arm.label, 2, [])
    assert (line.metrics["x"].count, line.metrics["x"].confirmed_count) == (4, 8)
    assert line.metrics["x"].sum == seal.metrics["x"].sum


async def test_an_unsealed_block_is_not_shown(model, a):
    await a.run(1)
    await a.step(30, a.batch("s0", 30, ([a.stamp(1)], [27], {"x": [5]})))
    assert [block.block for block in await listed(model)] == [0]
    assert await sealed_story(model, "e", "a", 1) is None


async def test_pages_and_filters(model, a, b, monkeypatch):
    monkeypatch.setattr(reports_blocks, "PAGE_BLOCKS", 4)
    await a.run(6)
    await b.run(6)
    assert await shown(model) == digests(a, b)
    assert await shown(model, clusters=["b"], blocks=range(4, 99)) == digests(b)[4:]


async def test_experiments_on_one_cluster_stay_apart(model, meta, store):
    owner = Owner(meta, store, "a", history(), history("f"))
    await owner.run(2)
    for name in "ef":
        assert await shown(model, name=name) == [s.digest() for s in owner.seals if s.plan.experiment == name]


async def test_late_notes_add_up_beside_a_seal_that_does_not_change(model, a):
    await a.run(2)
    await late(a, "s0", 0, 2)
    assert [block.late for block in await listed(model)] == [2, 0]
    await late(a, "s0", 0, 3)
    await late(a, "s1", 0, 1)
    story = await sealed_story(model, "e", "a", 0)
    assert [(note.node, note.count) for note in story.late] == [("node-s0", 5), ("node-s1", 1)]
    assert (story.seal.late, story.seal.digest) == (6, a.seals[0].digest())
    assert [member.node for member in story.detail.roster] == ["node-s0", "node-s1"]


async def test_an_unreachable_chain_fails_only_the_reads_that_need_it(model, store, a, b):
    await a.run(1)
    await b.run(1)
    await listed(model)
    await a.run(1)
    store.hidden.add(a.log.head.reports)
    await a.run(1)
    with pytest.raises(UnavailableError, match="seals of a cannot be read"):
        await listed(model)
    assert await shown(model, clusters=["b"]) == digests(b)
    store.hidden.clear()
    assert await shown(model) == digests(a, b)


async def test_without_the_metadata_store_a_read_fails_rather_than_go_stale(model, meta, a, monkeypatch):
    await a.run(1)
    await listed(model)

    async def down(**_):
        raise UnavailableError("no quorum")

    monkeypatch.setattr(meta, "transact", down)
    with pytest.raises(UnavailableError, match="no quorum"):
        await listed(model)


async def test_a_restart_reads_only_what_is_new(meta, store, path, a):
    await a.run(5)
    async with following(meta, store, path) as model:
        await listed(model)
    await a.run(1)
    store.gets = 0
    async with following(meta, store, path) as model:
        assert await shown(model) == digests(a)
    assert store.gets == 1


def sql(*statements):
    def damage(path, _):
        with contextlib.closing(sqlite3.connect(path)) as database, database:
            for statement in statements:
                database.execute(statement)

    return damage


def flip_bits(seed):
    def damage(path, _):
        data, rng = bytearray(path.read_bytes()), random.Random(seed)
        used = [at for at, byte in enumerate(data) if byte]
        for at in rng.sample(used, 1 + seed * 3):
            data[at] ^= 1 << rng.randrange(8)
        path.write_bytes(data)

    return damage


DAMAGE = {
    "deleted": lambda path, _: path.unlink(),
    "rolled back": lambda path, older: path.write_bytes(older),
    "garbage": lambda path, _: path.write_bytes(b"\xa5" * 9000),
    "cut short": lambda path, _: path.write_bytes(path.read_bytes()[:-5000]),
    "newer format": sql("PRAGMA user_version = 99"),
    "seal lost": sql("DELETE FROM entries WHERE key = 'seal/e/a/3'"),
    "late notes lost": sql("DELETE FROM entries WHERE key LIKE 'late/%'"),
    "cursor lost": sql("DELETE FROM entries WHERE key = 'cursor/a'"),
    "rows swapped": sql(
        "UPDATE entries SET value = (SELECT value FROM entries WHERE key = 'seal/e/a/2')"
        " WHERE key = 'seal/e/a/3'"
    ),
    **{f"bits flipped {seed}": flip_bits(seed) for seed in range(12)},
}


@pytest.mark.parametrize("damage", DAMAGE)
async def test_a_damaged_index_changes_no_answer(meta, store, path, a, b, damage):
    copies = []
    for _ in range(2):
        await a.run(4)
        await b.run(4)
        await late(a, "s0", 1, 2)
        async with following(meta, store, path) as model:
            await listed(model)
        copies.append(path.read_bytes())
    DAMAGE[damage](path, copies[0])
    await late(a, "s0", 1, 3)
    async with following(meta, store, path) as model:
        assert await shown(model) == digests(a, b)
        assert [note.count for note in (await sealed_story(model, "e", "a", 1)).late] == [7]


async def test_an_index_of_another_history_is_thrown_away(meta, store, path, tmp_path, a):
    await a.run(5)
    async with following(meta, store, path) as model:
        await listed(model)
    other_meta = SqliteMeta(tmp_path / "other.sqlite")
    other = Owner(other_meta, store, "a", history(seed=2))
    await other.run(2, streams=["s0"])
    async with following(other_meta, store, path) as model:
        assert await shown(model) == digests(other)
    await other_meta.close()


async def test_results_equal_those_from_the_whole_seals_and_each_is_fed_once(
    model, a, b, monkeypatch, tmp_path
):
    panels, experiment = Panels(model, tmp_path), history()
    fed, add = [], Panel.add
    monkeypatch.setattr(Panel, "add", lambda self, *seal: (fed.append(seal), add(self, *seal)))
    for streams in (["s0", "s1"], ["s0"], ["s0", "s1"]):
        await a.run(8)
        await b.run(8, streams)
        whole = Panel()
        for seal in a.seals + b.seals:
            add(whole, seal)
        for served in await asyncio.gather(*(panels.analyze(experiment, results) for _ in range(3))):
            assert msgspec.json.encode(served) == msgspec.json.encode(results(whole, experiment))
    assert any(seal.missing for seal in b.seals)
    assert len(fed) == len(a.seals + b.seals) == 48


async def test_the_background_feeds_whole_helpings_and_a_request_the_rest(model, a, b, monkeypatch, tmp_path):
    for name, value in {"HELPING_SEALS": 10, "KEEP_UP_EVERY_S": 0.01, "_REST_S": 0}.items():
        monkeypatch.setattr(reports_panels, name, value)
    panels, experiment = Panels(model, tmp_path), history()
    fed, add = [], Panel.add
    monkeypatch.setattr(Panel, "add", lambda self, *seal: (fed.append(seal[1]), add(self, *seal)))
    await a.run(14)
    await b.run(14)
    catalog = SimpleNamespace(histories={"e": experiment}, now=lambda: Interval(T0, T0))
    background = asyncio.create_task(panels.run(catalog))
    while len(fed) < 20:
        await asyncio.sleep(0.01)
    assert not await panels.keep_up(experiment)
    assert len(fed) == 20
    assert (await panels.analyze(experiment, results)).pairs == 7
    assert fed == digests(a, b)
    background.cancel()


async def test_damage_under_a_running_server_changes_no_answer(model, path, a):
    await a.run(3)
    await late(a, "s0", 1, 2)
    for lost in ("cursor/a", "seal/e/a/1", "late/e/a/1"):
        await listed(model)
        sql(f"DELETE FROM entries WHERE key = '{lost}'")(path, None)
        story = await sealed_story(model, "e", "a", 1)
        assert (story.seal.digest, story.seal.late) == (a.seals[1].digest(), 2)


@pytest.mark.parametrize("full_from_the_start", [False, True])
async def test_reads_go_on_while_the_disk_is_full(meta, store, path, monkeypatch, full_from_the_start):
    """SQLite gives the same error for a limit on its pages as for a full disk."""
    connect, pages = sqlite3.connect, [1 if full_from_the_start else 3]

    class Limited(sqlite3.Connection):
        def executescript(self, script):
            return super().executescript(
                script.replace("CREATE", f"PRAGMA max_page_count = {pages[0]}; CREATE")
            )

        def executemany(self, *arguments):
            self.execute(f"PRAGMA max_page_count = {pages[0]}")
            return super().executemany(*arguments)

    owner = Owner(meta, store, "a", history(blocks=200))
    monkeypatch.setattr(sqlite3, "connect", lambda path: connect(path, factory=Limited))
    async with following(meta, store, path) as model:
        for blocks in (1, 120, 1):
            await owner.run(blocks)
            await late(owner, "s0", 0, 1)
            assert await shown(model) == digests(owner)
        assert model._index._unsaved
        pages[0] = 1000
        await owner.run(1)
        assert await shown(model) == digests(owner)
        assert bool(model._index._unsaved) == full_from_the_start
    async with following(meta, store, path) as model:
        assert await shown(model) == digests(owner)
        assert [note.count for note in (await sealed_story(model, "e", "a", 0)).late] == [3]
