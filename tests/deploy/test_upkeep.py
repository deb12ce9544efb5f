from contextlib import nullcontext
from functools import partial
from unittest.mock import AsyncMock

import pytest

from switchback.deploy.bundle import Server
from switchback.deploy.etcd.admin import EtcdAdmin
from switchback.deploy.etcd.commit_note import read_note
from switchback.deploy.etcd.comparing import contents, differs
from switchback.deploy.etcd.maintenance import EtcdMaintenance
from switchback.deploy.etcd.program import ETCD_VARIABLE, find_etcd
from switchback.deploy.install import Install
from switchback.errors import InputError, UnavailableError
from switchback.http_client.pooled import HttpClient
from switchback.metadata.watched_key import READ_LASTS_S
from tests.waiting import until
from verification.harness.etcd import BareEtcd, call, encoded, member_id, read, swap, write

QUOTA_BYTES = 8 << 20
NAMES = ("s1", "s2", "s3")
VALUE = "x" * 200_000


def start(install: Install) -> BareEtcd:
    bare = BareEtcd(install, f"--quota-backend-bytes={QUOTA_BYTES}")
    bare.start(*NAMES, new=True)
    for name in NAMES:
        write(install, name, ["kept"], "safe")
    return bare


async def tend(install: Install) -> None:
    """What the launchers do. Only the leader's acts."""
    members = install.manifest().members
    async with HttpClient(install.bundle("s1").tls()) as http:
        for member in members:
            await EtcdMaintenance(EtcdAdmin(http), member, members, QUOTA_BYTES).step()


def sizes(install: Install) -> list[int]:
    return [int(call(install, name, "maintenance/status")["dbSize"]) for name in NAMES]


def demote(install: Install, bare: BareEtcd, name: str) -> None:
    """Leave a member as the guard has it in mid-replacement."""
    old = member_id(install, name)
    bare.kill(name)
    write(install, "s1", ["kept"], "safe")
    call(install, "s1", "cluster/member/remove", timeout_s=30, ID=old)
    url = install.manifest().server(name).etcd_peer_url
    call(install, "s1", "cluster/member/add", timeout_s=30, peerURLs=[url], isLearner=True)
    read(install, "s2")
    swap(install.data(name), None)
    bare.start(name)
    until(lambda: call(install, name, "maintenance/status").get("isLearner"))


def fill(install: Install) -> None:
    """etcd sees its size only when it writes its file, and takes any number of puts until then."""
    put = partial(call, install, "s1", "kv/put", timeout_s=30, key=encoded("test/big"), value=encoded(VALUE))
    with pytest.raises(UnavailableError, match="space exceeded"):
        for _ in range(QUOTA_BYTES // len(VALUE) + 1):
            put()
        until(lambda: sizes(install)[0] > QUOTA_BYTES)
        put()
    until(lambda: all(call(install, name, "maintenance/status").get("errors") for name in NAMES))


async def test_a_learner_does_not_keep_the_voters_full(install: Install) -> None:
    demote(install, start(install), "s3")
    fill(install)
    await tend(install)
    assert max(sizes(install)[:2]) < QUOTA_BYTES / 8
    read(install, "s1")  # It has then applied all that the leader did.
    assert not call(install, "s1", "maintenance/status").get("errors")


async def test_a_member_that_lags_is_not_defragmented() -> None:
    admin, me = AsyncMock(EtcdAdmin), Server(name="s1", host="127.0.0.1", port=20_000)
    admin.status.return_value = {"leader": 1, "header": {"member_id": 1}, "dbSize": 1 << 30, "dbSizeInUse": 1}
    admin.barrier.side_effect = UnavailableError("it has not applied the entry")
    with pytest.raises(UnavailableError):
        await EtcdMaintenance(admin, me, [me]).step()
    admin.call.assert_not_called()


async def test_members_are_compared_in_pages_at_one_revision(install: Install) -> None:
    start(install)
    write(install, "s1", [f"many/{number}" for number in range(60)])
    first, *others = install.manifest().members
    async with HttpClient(install.bundle("s1").tls()) as http:
        admin = EtcdAdmin(http)
        before = await admin.barrier(first)
        digest = await contents(admin, first, before)
        write(install, "s1", ["many/9"], "the last key")
        assert await contents(admin, others[0], before) == digest != await contents(admin, first, before + 1)
        assert not await differs(admin, first, others)


@pytest.mark.parametrize(
    ("version", "usable"),
    [("3.4.16", False), ("3.4.23", True), ("3.5.2", False), ("3.5.16", True), ("3.8.0-alpha.0", False)],
)
def test_only_known_releases_of_etcd_are_run(version, usable, tmp_path, monkeypatch) -> None:
    (program := tmp_path / "etcd").write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
    program.chmod(0o700)
    monkeypatch.setenv(ETCD_VARIABLE, str(program))
    with (
        nullcontext() if usable else pytest.raises(InputError, match=r"Name etcd 3\.4 from 3\.4\.22, or 3\.5")
    ):
        assert find_etcd().path == str(program)


async def test_a_full_quota_is_cleared(install: Install) -> None:
    start(install)
    fill(install)
    await tend(install)
    call(install, "s1", "kv/put", timeout_s=30, key=encoded("test/big"))
    assert read(install, "s3") == {"big": "", "kept": "safe"}
    assert max(sizes(install)) < QUOTA_BYTES / 8


async def test_a_file_that_is_mostly_free_pages_is_shrunk(install: Install) -> None:
    start(install)
    write(install, "s1", ["big"] * 15, VALUE)
    revision = call(install, "s1", "kv/deleterange", key=encoded("test/big"))["header"]["revision"]
    call(install, "s1", "kv/compaction", timeout_s=30, revision=revision, physical=True)

    def pages_are_free() -> bool:
        write(install, "s1", ["kept"], "safe")  # Pages count as free only after a later commit.
        return all(int(call(install, name, "maintenance/status")["dbSizeInUse"]) < 500_000 for name in NAMES)

    until(pages_are_free)
    assert min(sizes(install)) > 3_000_000
    await tend(install)
    assert max(sizes(install)) < 500_000
    assert read(install, "s2") == {"kept": "safe"}


async def test_every_launcher_s_note_names_a_recovery_long_before_it_would_look_by_itself(install: Install):
    def notes():
        return [read_note(install.bundle(name).had_data_file) for name in NAMES]

    install.up(3)
    until(lambda: all(notes()))
    first = notes()
    until(lambda: all(note.position > before.position for note, before in zip(notes(), first, strict=True)))
    async with HttpClient(install.bundle("s1").tls()) as http:
        await (admin := EtcdAdmin(http)).mark_recovered(member := install.manifest().members[0])
        date = await admin.last_recovery(member)
    assert date > 0
    until(lambda: [note.recovery for note in notes()] == [date] * 3, READ_LASTS_S / 2)
