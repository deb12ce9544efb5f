"""Bad bits in one etcd member's database, and values that an earlier release left without a checksum."""

import asyncio
from contextlib import asynccontextmanager
from functools import partial

import pytest

from switchback.deploy.etcd.admin import EtcdAdmin
from switchback.deploy.etcd.comparing import is_out_of_step
from switchback.errors import UnavailableError
from switchback.http_client.pooled import HttpClient
from switchback.metadata import etcd, etcd_echo
from switchback.metadata.checksums import DAMAGED
from switchback.metadata.etcd import EtcdMeta
from switchback.metadata.etcd_copies import Copy, believed, stored_checksum
from switchback.metadata.store import MAX_OPERATIONS, Entry
from switchback.server.fleet_time.keeper import TIME
from tests.storage.waiting import once_available
from verification.harness.etcd import BareEtcd, call, encoded, read, write

NAMES = ("s1", "s2", "s3")


@pytest.fixture
def bare(install, monkeypatch):
    monkeypatch.setattr(etcd, "TIMEOUT_S", 20)  # These tests are about answers, also on a loaded machine.
    monkeypatch.setattr(etcd, "READ_ATTEMPT_S", 20)
    (bare := BareEtcd(install)).start(*NAMES, new=True)
    write(install, "s1", ["ready"])
    for name in NAMES:  # Each serves only once its own announcement has been committed.
        read(install, name)
    return bare


@asynccontextmanager
async def store(install, names=NAMES):
    urls = [install.manifest().server(name).etcd_url for name in names]
    meta = EtcdMeta(urls, install.bundle("s1").tls(), "test/")
    try:
        yield meta
    finally:
        await meta.close()


async def transact(install, names=NAMES, **transaction):
    """It asks the first of those members first."""
    async with store(install, names) as meta:
        return await once_available(lambda: meta.transact(**transaction))


def damage(install, bare, name, *changes):
    read(install, name)
    bare.processes[name].terminate()  # It then writes out its database.
    bare.processes[name].wait()
    file = install.data(name) / "member" / "snap" / "db"
    for old, new in changes:
        assert old in file.read_bytes()
        file.write_bytes(file.read_bytes().replace(old, new))
    bare.start(name)
    read(install, name)


async def test_a_value_that_is_damaged_in_one_member_s_database_is_never_read(install, bare):
    await transact(install, put={"a/new": b"to be damaged", "experiments/e": b"to be damaged"})
    write(install, "s1", ["a/old"], "to be damaged")
    damage(install, bare, "s1", (b"to be damaged", b"that is wrong"))
    for transaction in {"read": ["a/new", "a/old"]}, {"read": ["a/"], "put": {"b": b""}}:
        entries = (await transact(install, **transaction)).entries
        assert [entry.value for entry in entries.values()] == [b"to be damaged"] * 2
    async with store(install, ["s1"]) as alone:
        assert (await alone.transact(read=["experiments/"])).entries["experiments/e"].value == DAMAGED
        with pytest.raises(UnavailableError, match="fails its checksum"):
            await alone.transact(read=["a/new"])
    bare.kill("s3")
    assert (await transact(install, read=["a/new"])).entries["a/new"].value == b"to be damaged"


async def test_a_key_that_one_member_has_lost_is_found_and_is_not_made_again(install, bare):
    await transact(install, put={"shards/new": b"head"})
    write(install, "s1", ["shards/old"], "head")
    damage(
        install, bare, "s1", (b"\x0ftest/shards/new", b"\x0ftest/shards/nex"), (b"shards/old", b"shardz/old")
    )
    assert "shards/nex" not in (await transact(install, read=["shards/"])).entries
    assert (await transact(install, read=["shards/new"])).entries["shards/new"].value == b"head"
    for key in "shards/new", "shards/old":
        outcome = await transact(install, expect={key: 0}, put={key: b"afresh"}, read=[key])
        assert not outcome.succeeded and outcome.entries[key].value == b"head"


async def miss_a_commit(install, bare):
    made = await transact(install, put={"shards/a": b"old", "shards/b": b"old"})
    damage(install, bare, "s1", (b"\x0dtest/shards/a", b"\x0dtest/shardz/a"))
    heads = {"shards/a": b"new", "shards/b": b"new"}
    outcome = await transact(install, ["s2", "s3"], expect=dict.fromkeys(heads, made.revision), put=heads)
    if not outcome.succeeded:
        pytest.fail("The sound members refused the commit.")
    return made.revision


async def test_a_member_that_missed_a_commit_for_a_damaged_key_serves_nothing_stale(install, bare):
    await miss_a_commit(install, bare)
    assert (await transact(install, read=["shards/b"])).entries["shards/b"].value == b"new"
    assert (await transact(install, put={"c": b""}, read=["shards/b"])).entries["shards/b"].value == b"new"


async def test_a_member_that_has_lost_a_key_s_last_value_confirms_no_commit_of_a_fenced_owner(install, bare):
    fenced = await transact(install, put={"shards/a": b"old"})
    claimed = await transact(install, put={"shards/a": b"new"})
    its_revisions = b"\x10%c\x18%c" % (fenced.revision, claimed.revision)
    damage(install, bare, "s1", (b"\x0dtest/shards/a" + its_revisions, b"\x0dtest/shardz/a" + its_revisions))
    async with store(install) as meta:
        await once_available(meta.transact)
        with pytest.raises(UnavailableError, match="has other entries"):
            await meta.transact(expect={"shards/a": fenced.revision}, put={"shards/a": b"fenced"})
    assert read(install, "s1")["shards/a"] == "fenced"
    assert (await transact(install, read=["shards/a"])).entries["shards/a"].value == b"new"


async def test_it_serves_nothing_stale_while_others_commit_or_a_sound_member_is_down(install, bare):
    await miss_a_commit(install, bare)
    for _ in range(3):
        await transact(install, ["s2", "s3"], put={"time": b""})
    for names in NAMES, ("s2", "s1", "s3"):
        assert (await transact(install, names, read=["shards/b"])).entries["shards/b"].value == b"new"
    async with store(install, ["s1", "s2"]) as meta:
        with pytest.raises(UnavailableError, match="has other entries"):
            await meta.transact(read=["shards/b"])


async def test_a_commit_that_only_the_damaged_member_made_is_not_confirmed(install, bare):
    stale = await miss_a_commit(install, bare)
    fenced = {"expect": {"shards/b": stale}, "put": {"shards/b": b"by a fenced owner"}}
    async with store(install) as meta:
        with pytest.raises(UnavailableError, match="has other entries"):
            await meta.transact(**fenced)
        assert not (await meta.transact(**fenced)).succeeded


async def test_a_commit_that_only_the_damaged_member_refused_is_not_said_to_have_failed(install, bare):
    await miss_a_commit(install, bare)
    latest = (await transact(install, ["s2", "s3"], read=["shards/b"])).revision_of("shards/b")
    async with store(install) as meta:
        with pytest.raises(UnavailableError, match="has other entries"):
            await meta.transact(expect={"shards/b": latest}, put={"shards/b": b"newer"})
        assert (await meta.transact(read=["shards/b"])).entries["shards/b"].value == b"newer"


async def until_echoed(meta, monkeypatch):
    """Return the list of second members' reads, once a commit has needed none."""
    monkeypatch.setattr(etcd_echo, "PATIENCE_S", 3)
    monkeypatch.setattr(etcd_echo, "REST_S", 0)
    reads, check = [None], meta._second_members.check
    monkeypatch.setattr(meta._second_members, "check", lambda *given: reads.append(given) or check(*given))
    async with asyncio.timeout(60):
        while reads:
            reads.clear()
            await once_available(lambda: meta.transact(expect={"absent": 0}, put={"warm": b""}))
    return reads


async def test_an_echo_confirms_commits_of_any_size_also_once_a_member_is_down(install, bare, monkeypatch):
    async with store(install) as meta:
        for keys in 1, 64, MAX_OPERATIONS:
            reads, put = await until_echoed(meta, monkeypatch), {f"k/{n}": b"%d" % keys for n in range(keys)}
            assert (await meta.transact(expect={"absent": 0}, put=put)).succeeded and not reads
            assert {
                key: each.value for key, each in (await meta.transact(read=["k/"])).entries.items()
            } == put
            if keys == 64:
                bare.kill("s2")
                await once_available(lambda: meta.transact(put={"elected": b""}))


async def test_no_echo_confirms_a_commit_that_only_the_damaged_member_made(install, bare, monkeypatch):
    fenced = await transact(install, put={"shards/a": b"old"})
    claimed = await transact(install, put={"shards/a": b"new"})
    its_revisions = b"\x10%c\x18%c" % (fenced.revision, claimed.revision)
    damage(install, bare, "s1", (b"\x0dtest/shards/a" + its_revisions, b"\x0dtest/shardz/a" + its_revisions))
    async with store(install) as meta:
        await until_echoed(meta, monkeypatch)
        with pytest.raises(UnavailableError, match="has other entries"):
            await meta.transact(expect={"shards/a": fenced.revision}, put={"shards/a": b"fenced"})
    assert read(install, "s1")["shards/a"] == "fenced"


async def test_a_voter_that_the_bundle_does_not_name_can_be_the_second_member(install, bare):
    await transact(install, put={"k": b"v"})
    bare.kill("s2")
    assert (await transact(install, ["s1", "s2"], read=["k"])).entries["k"].value == b"v"


async def test_the_next_heartbeat_shows_that_it_is_out_of_step(install, bare):
    http, members = HttpClient(tls := install.bundle("s1").tls()), install.manifest().members
    meta = EtcdMeta([members[1].etcd_url], tls)

    async def out_of_step(time):
        await once_available(lambda: meta.transact(put={TIME: time}))
        asks = (
            partial(is_out_of_step, EtcdAdmin(http), me, [m for m in members if m != me]) for me in members
        )
        return [await once_available(ask) for ask in asks]

    try:
        assert await out_of_step(b"1") == [False, False, False]
        await miss_a_commit(install, bare)
        assert await out_of_step(b"2") == [True, False, False]
    finally:
        await asyncio.gather(meta.close(), http.close())


async def test_an_earlier_release_reads_writes_and_deletes_the_same_keys(install, bare):
    await transact(install, put={"k/kept": b"new", "k/changed": b"new", "k/deleted": b"new"})
    assert read(install, "s2")["k/kept"] == "new"
    write(install, "s2", ["k/changed", "k/added"], "old")
    call(install, "s2", "kv/deleterange", key=encoded("test/k/deleted"))
    async with store(install) as meta:
        before = (await meta.transact(read=["k/"])).entries
        values = {key: entry.value for key, entry in before.items()}
        assert values == {"k/added": b"old", "k/changed": b"old", "k/kept": b"new"}
        await asyncio.wait([meta._adding_checksums])
    async with store(install) as meta:
        meta._confirm = None  # One member is enough now, and no value's revision has moved.
        assert (await meta.transact(read=["k/"])).entries == before


SOUND = Copy(Entry(b"v", 5), Entry(stored_checksum("k", b"v"), 5))
WRONG = SOUND._replace(value=Entry(b"w", 5))
MOVED = SOUND._replace(value=Entry(b"v", 133))
OLD = Copy(Entry(b"v", 5))


@pytest.mark.parametrize(
    ("copies", "expected"),
    [
        ([SOUND], SOUND),
        ([WRONG, SOUND], SOUND),
        ([WRONG, WRONG], None),
        ([MOVED], None),
        ([MOVED, SOUND], SOUND),
        ([OLD], None),
        ([OLD, Copy()], None),
        ([Copy(), OLD, OLD], OLD),
    ],
)
def test_a_copy_needs_its_checksum_or_a_second_member(copies, expected):
    assert believed("k", copies, members=3) == expected
