"""What differs between the two metadata stores: how each fails."""

import asyncio
import contextlib
import shutil
import signal
import socket
import sqlite3
import ssl
import subprocess
import sys

import pytest
from aiohttp import web

from switchback.errors import InputError, UnavailableError
from switchback.metadata import etcd
from switchback.metadata.etcd import EtcdMeta
from switchback.metadata.sqlite import SqliteMeta
from tests.storage.etcd_members import Members
from tests.storage.tls import Tls
from tests.storage.waiting import once_available
from tests.waiting import strike

COUNT_FOR_EVER = """
import asyncio, itertools, sys
from switchback.metadata.sqlite import SqliteMeta

async def main():
    meta = SqliteMeta(sys.argv[1])
    for count in itertools.count(1):
        await meta.transact(put={"a": b"%d" % count, "b": b"%d" % count})
        print(count, flush=True)

asyncio.run(main())
"""


@contextlib.asynccontextmanager
async def closing(meta):
    try:
        yield meta
    finally:
        await meta.close()


@pytest.fixture
def members(tmp_path):
    members = Members(tmp_path, 3)
    yield members
    members.stop()


async def test_sqlite_keeps_whole_transactions_through_a_kill(tmp_path):
    command = [sys.executable, "-c", COUNT_FOR_EVER, tmp_path / "meta.db"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as child:
        for _ in range(50):
            answered = int(child.stdout.readline())
        child.kill()
    async with closing(SqliteMeta(tmp_path / "meta.db")) as meta:
        outcome = await once_available(lambda: meta.transact(read=["a", "b"]))
    assert outcome.entries["a"] == outcome.entries["b"]
    assert outcome.revision - 1 == int(outcome.entries["a"].value) >= answered


async def test_sqlite_that_is_full_refuses_the_whole_transaction_and_recovers(tmp_path):
    async with closing(SqliteMeta(tmp_path / "meta.db")) as meta:
        meta._database.execute("PRAGMA max_page_count = 8")
        with pytest.raises(UnavailableError, match="full"):
            await meta.transact(put={"a": b"1", "b": bytes(100_000)})
        assert await meta.transact(read=["a"]) == (True, 1, {})
        meta._database.execute("PRAGMA max_page_count = 1000")
        assert (await once_available(lambda: meta.transact(put={"b": bytes(100_000)}))).succeeded


async def test_sqlite_leaves_wal_mode_and_keeps_what_was_only_in_that_log(tmp_path):
    await SqliteMeta(tmp_path / "old.db").close()
    with contextlib.closing(sqlite3.connect(tmp_path / "old.db", isolation_level=None)) as database:
        database.executescript(
            "PRAGMA journal_mode = WAL; DROP TABLE checksums; INSERT INTO entries VALUES ('a', x'31', 1)"
        )
        for suffix in "", "-wal":  # As a kill leaves them.
            shutil.copy(tmp_path / f"old.db{suffix}", tmp_path / f"meta.db{suffix}")
    async with closing(SqliteMeta(tmp_path / "meta.db")) as meta:
        outcome = await once_available(lambda: meta.transact(put={"b": b"2"}, read=["a"]))
        assert outcome.entries["a"].value == b"1"
        assert not (tmp_path / "meta.db-wal").exists()


def test_sqlite_leaves_a_newer_or_foreign_file_alone(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "newer.db")) as database:
        database.execute("PRAGMA user_version = 2")
    (tmp_path / "foreign.db").write_bytes(b"something else" * 100)
    for name, message in [("newer.db", "needs a newer release"), ("foreign.db", "not a database")]:
        before = (tmp_path / name).read_bytes()
        with pytest.raises(InputError, match=message):
            SqliteMeta(tmp_path / name)
        assert (tmp_path / name).read_bytes() == before


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
async def test_etcd_goes_on_without_its_leader_and_answers_nothing_without_a_quorum(members, fault):
    async with closing(EtcdMeta(members.endpoints, members.tls.calling())) as meta:
        await once_available(lambda: meta.transact(put={"a": b"1"}))
        leader = await once_available(lambda: _leader(meta))
    endpoints = members.endpoints[leader:] + members.endpoints[:leader]
    async with closing(EtcdMeta(endpoints, members.tls.calling())) as meta:
        revision = (await once_available(lambda: meta.transact(read=["a"]))).revision_of("a")
        strike(members.processes[leader], fault)
        outcome = await once_available(
            lambda: meta.transact(expect={"a": revision}, put={"a": b"2"}, read=["a"])
        )
        assert outcome.entries["a"].value == b"2"

        members.processes[leader - 1].kill()
        members.processes[leader - 1].wait()
        for arguments in ({}, {"read": ["a"]}, {"expect": {"a": 0}}, {"put": {"a": b"3"}}):
            with pytest.raises(UnavailableError):
                await meta.transact(**arguments)


async def test_a_write_that_died_with_the_leader_is_given_up_once_there_is_another(members, monkeypatch):
    async with closing(EtcdMeta(members.endpoints, members.tls.calling())) as meta:
        leader = await once_available(lambda: _leader(meta))
    async with closing(EtcdMeta([members.endpoints[leader - 1]], members.tls.calling())) as meta:
        await once_available(meta.transact)
        monkeypatch.setattr(etcd, "TIMEOUT_S", 60)
        strike(members.processes[leader], signal.SIGSTOP)
        try:
            await meta.transact(put={"a": b""})  # It succeeds only if the election came first.
        except UnavailableError as error:
            assert "has chosen a new leader" in str(error)
        assert (await once_available(lambda: meta.transact(put={"a": b""}))).succeeded


async def test_calls_return_to_the_nearest_member_once_it_works_again(members, monkeypatch):
    monkeypatch.setattr(etcd, "_RETURN_AFTER_S", 0)
    async with closing(EtcdMeta(members.endpoints, members.tls.calling())) as meta:
        await once_available(meta.transact)
        strike(members.processes[0], signal.SIGSTOP)
        await once_available(meta.transact)
        assert meta._current
        members.processes[0].send_signal(signal.SIGCONT)
        while meta._current:
            await once_available(meta.transact)
            await asyncio.sleep(0.05)


async def test_etcd_is_not_reached_without_a_client_certificate_or_the_right_authority(members, tmp_path):
    async with closing(EtcdMeta(members.endpoints, members.tls.calling())) as meta:
        await once_available(meta.transact)
    (tmp_path / "other").mkdir()
    for tls in (ssl.create_default_context(cafile=members.tls.authority), Tls(tmp_path / "other").calling()):
        async with closing(EtcdMeta(members.endpoints, tls)) as meta:
            with pytest.raises(UnavailableError):
                await meta.transact(read=["a"])


@pytest.mark.parametrize("manner", ["hangs", "hangs up", "refuses"])
async def test_a_write_that_may_have_arrived_is_never_sent_again(tmp_path, monkeypatch, manner):
    monkeypatch.setattr(etcd, "CONNECT_TIMEOUT_S", 3)
    monkeypatch.setattr(etcd, "TIMEOUT_S", 3)
    arrived = []

    async def member(request):
        if len((await request.json())["success"]) == 1:  # Any member confirms an answer.
            return web.json_response({"header": {"revision": "7"}, "succeeded": True})
        arrived.append(request.match_info["name"])
        if arrived[-1] == "good":
            return web.json_response({"header": {"revision": "7"}, "succeeded": True})
        if manner == "hangs":
            await asyncio.Event().wait()
        if manner == "hangs up":
            request.transport.abort()
        return web.json_response({"message": "etcdserver: leader changed"}, status=503)

    async def scouted(_):
        return web.json_response({})

    tls, application = Tls(tmp_path), web.Application()
    application.router.add_post("/{name}/v3/kv/txn", member)
    application.router.add_post("/good/v3/kv/range", scouted)
    runner = web.AppRunner(application, handler_cancellation=True)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=tls.serving()).start()
    url = f"https://127.0.0.1:{runner.addresses[0][1]}"
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        endpoints = [f"https://127.0.0.1:{closed.getsockname()[1]}", f"{url}/bad", f"{url}/good"]
        async with closing(EtcdMeta(endpoints, tls.calling())) as meta:
            with pytest.raises(UnavailableError):
                await meta.transact(put={"a": b""})
            assert arrived == ["bad"]
            assert await meta.transact(put={"a": b""}) == (True, 7, {})
        async with closing(EtcdMeta(endpoints, tls.calling())) as meta:
            for _ in range(2):
                assert (await meta.transact(read=["a"])).revision == 7
    await runner.cleanup()
    assert arrived == ["bad", "good", "bad", "good", "good"]


async def _leader(meta: EtcdMeta) -> int:
    for at, endpoint in enumerate(meta.endpoints):
        status = await meta.status(endpoint)
        if status.get("leader") == status["header"]["member_id"]:
            return at
    raise UnavailableError("no leader")
