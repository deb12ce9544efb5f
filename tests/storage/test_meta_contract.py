"""What the server relies on, asked of SQLite and of a real etcd in the same words."""

import asyncio
import random
import uuid

import pytest

from switchback.errors import RemovedError
from switchback.metadata import etcd, sqlite
from switchback.metadata.store import MAX_OPERATIONS, REMOVED, Entry
from switchback.metadata.transaction import MAX_TRANSACTION_BYTES
from switchback.metadata.watched_key import WatchedKey
from tests.storage.etcd_members import Members
from tests.storage.waiting import once_available


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    members = Members(tmp_path_factory.mktemp("etcd"), 1)
    yield members
    members.stop()


@pytest.fixture(params=["sqlite", "etcd"])
async def meta(request, tmp_path, monkeypatch):
    for module in (etcd, sqlite):  # These tests are about answers, also on a loaded machine.
        monkeypatch.setattr(module, "TIMEOUT_S", 60)
    if request.param == "sqlite":
        store = sqlite.SqliteMeta(tmp_path / "new" / "meta.db")
    else:
        members = request.getfixturevalue("members")
        store = etcd.EtcdMeta(members.endpoints, members.tls.calling(), prefix=f"{uuid.uuid4()}/")
    await once_available(store.transact)
    yield store
    await store.close()


async def test_a_transaction_reads_its_own_writes_at_its_own_revision(meta):
    before = await meta.transact(read=["a"])
    after = await meta.transact(put={"a": b"\0\xff", "é\0'": b""}, read=["a", "é\0'", "é", "absent"])
    assert (before.succeeded, before.entries, before.revision_of("a")) == (True, {}, 0)
    assert after.revision == before.revision + 1
    assert after.entries == {"a": Entry(b"\0\xff", after.revision), "é\0'": Entry(b"", after.revision)}


async def test_a_failed_expectation_changes_nothing_and_still_reads(meta):
    first = await meta.transact(expect={"a": 0}, put={"a": b"1", "b": b"1"}, read=["a", "b"])
    second = await meta.transact(
        expect={"b": first.revision, "a": 0}, put={"a": b"2"}, delete=["b"], read=["a", "b"]
    )
    assert first.succeeded
    assert second == (False, first.revision, first.entries)


@pytest.mark.parametrize(
    "value", [None, b"", b"12", b"12,", b"12,\0", b"12,\xff\xff", b"12-", b"123,x", b"11,x", b"12+\xff"]
)
async def test_a_beginning_is_expected_of_a_longer_value(meta, value):
    await meta.transact(put={} if value is None else {"a": value})
    outcome = await meta.transact(expect={"a": b"12,"}, put={"b": b""}, read=["b"])
    assert outcome.succeeded == bool(outcome.entries) == (value in (b"12,\0", b"12,\xff\xff"))


async def test_the_revision_moves_only_when_a_key_is_written(meta):
    start = (await meta.transact(put={"a": b"1"})).revision
    assert (await meta.transact()).revision == start
    assert (await meta.transact(delete=["absent"])).revision == start
    assert (await meta.transact(put={"a": b"1"})).revision == start + 1
    assert (await meta.transact(delete=["a", "a"])).revision == start + 2


async def test_a_key_that_was_deleted_and_made_again_fails_an_old_expectation(meta):
    old = (await meta.transact(put={"a": b"1"})).revision
    await meta.transact(delete=["a"])
    assert (await meta.transact(expect={"a": 0}, put={"a": b"1"})).succeeded
    assert not (await meta.transact(expect={"a": old})).succeeded


async def test_a_prefix_covers_exactly_the_keys_under_it_in_order(meta):
    await meta.transact(put=dict.fromkeys(["s", "s.", "s/b", "s/\U0010ffff", "s/a/x", "s0", "S/a"], b""))
    assert list((await meta.transact(read=["s/"])).entries) == ["s/a/x", "s/b", "s/\U0010ffff"]
    assert list((await meta.transact(delete=["s/"], read=["s/b"])).entries) == ["s/b"]


async def test_long_ranges_are_read_at_one_revision_while_they_change(meta):
    keys = [f"{folder}/{n:02}" for folder in "ab" for n in range(60)]
    await meta.transact(put=dict.fromkeys(keys, b""))

    async def rewrite():
        for _ in range(20):
            await meta.transact(put=dict.fromkeys(keys, b""))

    writer = asyncio.create_task(rewrite())
    while not writer.done():
        entries = (await meta.transact(read=["a/", "absent", "b/"])).entries
        assert list(entries) == keys and len({entry.revision for entry in entries.values()}) == 1
    await writer


async def test_one_of_many_racing_writers_wins(meta):
    racers = [meta.transact(expect={"a": 0}, put={"a": bytes([n])}, read=["a"]) for n in range(20)]
    outcomes = await asyncio.gather(*racers)
    (winner,) = [n for n, outcome in enumerate(outcomes) if outcome.succeeded]
    assert {outcome.entries["a"].value for outcome in outcomes} == {bytes([winner])}


async def test_the_limits_can_be_reached_and_a_large_answer_comes_whole(meta):
    value = bytes(MAX_TRANSACTION_BYTES // MAX_OPERATIONS - 20)
    for group in range(6):
        put = {f"k/{group}/{n}": value for n in range(MAX_OPERATIONS)}
        assert (await meta.transact(expect=dict.fromkeys(put, 0), put=put)).succeeded
    assert len((await meta.transact(read=["k/"])).entries) == 6 * MAX_OPERATIONS


@pytest.mark.parametrize(
    "arguments",
    [
        {"put": {"a": b""}, "read": [str(n) for n in range(MAX_OPERATIONS)]},
        {"put": {"a": b""}, "expect": {str(n): 0 for n in range(MAX_OPERATIONS + 1)}},
        {"put": {"a": bytes(MAX_TRANSACTION_BYTES)}},
        {"put": {"a": b""}, "delete": ["a"]},
    ],
)
async def test_what_etcd_would_refuse_is_refused_as_a_bug(meta, arguments):
    with pytest.raises(ValueError, match="transaction"):
        await meta.transact(**arguments)
    assert (await meta.transact(read=["a"])).entries == {}


async def test_random_transactions_agree_with_a_dictionary(meta):
    rng = random.Random(1)
    keys = ["a", "a/1", "a/2", "b", "b/1"]
    model: dict[str, Entry] = {}
    revision = (await meta.transact()).revision
    for _ in range(150):
        now = {key: model[key].revision if key in model else 0 for key in keys}
        expect = {key: now[key] + (rng.random() < 0.15) for key in rng.sample(keys, rng.randint(0, 2))}
        put = {key: rng.randbytes(rng.randint(0, 2)) for key in rng.sample(keys, rng.randint(0, 2))}
        delete = [key for key in rng.sample(keys, rng.randint(0, 2)) if key not in put]
        succeeded = all(now[key] == expect[key] for key in expect)
        if succeeded and (put or model.keys() & delete):
            revision += 1
            model = {key: entry for key, entry in model.items() if key not in delete}
            model |= {key: Entry(value, revision) for key, value in put.items()}
        outcome = await meta.transact(expect=expect, put=put, delete=delete, read=["a", "a/", "b", "b/"])
        assert outcome == (succeeded, revision, model)


async def test_a_watch_tells_of_a_write_to_its_key_or_under_it(meta):
    one, under = meta.watch("a"), meta.watch("b/")
    await anext(one), await anext(under)
    first, second = asyncio.ensure_future(anext(one)), asyncio.ensure_future(anext(under))
    await meta.transact(put={"ab": b"1", "b/c": b"1"})
    await second
    assert not first.done()
    await meta.transact(put={"a": b"1"})
    await first
    await one.aclose(), await under.aclose()


@pytest.mark.parametrize(
    "write",
    [
        {"put": {"a": b"2"}},
        {"expect": {"b": 0}, "delete": ["a"]},
        {"put": dict.fromkeys(map(str, range(MAX_OPERATIONS)), b"")},
    ],
    ids=["plain", "with an expectation", "the largest"],
)
async def test_no_write_of_a_removed_server_commits(members, write, monkeypatch):
    monkeypatch.setattr(etcd, "TIMEOUT_S", 60)
    meta = etcd.EtcdMeta(members.endpoints, members.tls.calling(), prefix=f"{uuid.uuid4()}/", server="s1")
    await once_available(meta.transact)
    await meta.transact(put={REMOVED + "s10": b""})
    assert not (await meta.transact(expect={"a": 1}, put={"a": b"0"})).succeeded
    last = await meta.transact(put={"a": b"1", REMOVED + "s1": b""}, read=["a"])
    with pytest.raises(RemovedError):
        await meta.transact(**write)
    assert await meta.transact(read=["a"]) == last
    await meta.close()


async def test_a_watched_key_needs_no_read_until_it_is_written(meta):
    key = WatchedKey("a")
    watching = asyncio.create_task(key.run(meta))
    while key.is_due:
        with key.reading():
            await meta.transact(read=["a"])
    await meta.transact(put={"b": b""})
    assert not key.is_due
    with key.reading():  # A write during a read may have come after it.
        await meta.transact(put={"a": b""})
        while not key.is_due:
            await asyncio.sleep(0.01)
    assert key.is_due
    watching.cancel()
