"""Restores on real servers, from a damaged install and into one that has waited or was left half done."""

import asyncio
import contextlib
import json
import time

import msgspec
import pytest

from switchback.backup.folder import BackupFolder
from switchback.backup.restore import restore
from switchback.backup.target import Target
from switchback.cli.client import Client
from switchback.config import CONFIG_VARIABLE
from switchback.deploy.remote import fetch
from switchback.errors import UnavailableError
from switchback.log.chain import Head, decode_head, read_chapter
from switchback.log.policy import Policy, RetentionPeriod
from switchback.log.retention import RETENTION, policy_in
from switchback.segments.replicated.folder import FolderDisk
from tests.backup.test_restore import CLUSTERS, sealed_everywhere, seals, traffic
from tests.creating import started
from tests.fleet.test_live import create
from tests.waiting import until
from verification.harness.wall_clock import WallClock


@pytest.fixture
def sealed(one_server, tmp_path):
    with traffic(tmp_path / "spool"):
        started(CLUSTERS, "hit", blocks=2, keep_raw_us=3_600_000_000)  # So its end is the end of a chapter.
        sealed_everywhere("e", 1)
    return seals("e")


def transact(install, **call):
    async def run():
        async with contextlib.AsyncExitStack() as cleanup:
            return await Target(install, cleanup).transact(**call)

    return asyncio.run(run())


@pytest.mark.parametrize("where", ["step", "tail", "state", "chapter"])
def test_damage_to_raw_rows_leaves_a_backup_of_all_else(
    where, one_server, sealed, other, cli, tmp_path, monkeypatch
):
    folder, key = one_server.data("s1") / "server" / "segments", f"shards/{CLUSTERS[0]}"

    class Disk:
        async def get(self, ref):
            return await FolderDisk(folder).read(ref.pack, ref.offset, ref.size)

    def its_segments():
        checkpoint, found = decode_head(transact(one_server, read=[key]).entries[key].value).checkpoint, []
        while checkpoint:
            chapter = asyncio.run(read_chapter(Disk(), checkpoint))
            checkpoint, found = chapter.previous, found + chapter.segments
        return [ref for ref in found if "-k3600-" in ref.pack]

    step = until(its_segments)[0]
    head = decode_head(transact(one_server, read=[key]).entries[key].value)
    ref = {
        "step": step,
        "tail": head.tail,
        "state": head.checkpoint.state,
        "chapter": head.checkpoint.chapter,
    }[where]
    with open(folder / ref.pack, "r+b") as file:
        file.seek(ref.offset)
        file.write(b"spoilt")
    backup = cli("backup", tmp_path / "backup", check=False)
    assert backup.returncode == 1 and "lacks 1 of the segments" in backup.stderr
    assert "lacks 1 of the segments" in cli("restore", tmp_path / "backup", other.folder).stderr
    monkeypatch.setenv("SWITCHBACK_CONFIG", str(other.config_path))
    assert seals("e") == sealed
    assert Client().get("/v1/experiments/e")["state"] == "finished"
    problems = json.loads(cli("audit", "e", "--json", check=False).stdout)["problems"]
    has_its_rows = where in ("tail", "state")
    assert {problem["cluster"] for problem in problems} == (set() if has_its_rows else {CLUSTERS[0]})
    with traffic(tmp_path / "spool"):
        create("after", {}, {}, blocks=2)
        sealed_everywhere("after", 1)
    cli("audit", "after")


def test_a_lost_seal_leaves_a_backup_that_restores_the_other_clusters(
    one_server, sealed, other, cli, tmp_path, monkeypatch
):
    key, (damaged, sound, *_) = f"shards/{CLUSTERS[0]}", CLUSTERS
    before = cli("blocks", "e", "--cluster", sound, "--json").stdout
    ref = decode_head(transact(one_server, read=[key]).entries[key].value).reports
    with open(one_server.data("s1") / "server" / "segments" / ref.pack, "r+b") as file:
        file.seek(ref.offset)
        file.write(b"spoilt")
    backup = cli("backup", tmp_path / "backup", check=False)
    assert backup.returncode == 1 and "holds seals" in backup.stderr
    assert "holds seals" in cli("restore", tmp_path / "backup", other.folder).stderr
    monkeypatch.setenv("SWITCHBACK_CONFIG", str(other.config_path))
    assert cli("blocks", "e", "--cluster", sound, "--json").stdout == before
    assert "All 2 seals match" in cli("audit", "e", "--cluster", sound).stdout
    assert cli("blocks", "e", "--cluster", damaged, check=False).returncode == 1


def test_a_restore_is_run_again_after_a_long_wait_and_a_bad_read(sealed, other, cli, tmp_path, monkeypatch):
    cli("backup", tmp_path / "backup")
    folder = BackupFolder(tmp_path / "backup")
    other.up(1, await_restore=True)
    waited = Policy(periods=(RetentionPeriod(0, 0, 0), RetentionPeriod(99, time.time_ns() // 1000, 99)))
    transact(other, put={RETENTION: msgspec.msgpack.encode(waited)})

    def progress(text):
        if text.startswith("Copying"):
            folder.read = lambda *place: BackupFolder.read(folder, *place)[:-1]

    with pytest.raises(UnavailableError, match="read wrongly"):
        restore(folder, other, None, None, "me", progress)
    del folder.read

    # As a restore of a split cluster leaves it before its last step, once an earlier release has claimed it.
    claimed = msgspec.msgpack.encode(Head(epoch=7, owner="s1"))
    transact(other, put={"splits/wide/80": b"", "shards/wide/80": claimed, "shards/wide": claimed})
    beat = transact(other, read=["time"]).revision
    until(lambda: transact(other, read=["time"]).revision > beat + 3)
    assert b"wide" not in transact(other, read=["assignment"]).entries["assignment"].value

    restore(folder, other, None, None, "me", print)
    assert policy_in(transact(other, read=[RETENTION])).period < 99
    monkeypatch.setenv("SWITCHBACK_CONFIG", str(other.config_path))
    assert seals("e") == sealed


def test_a_malformed_transaction_is_the_caller_s_fault(one_server):
    manifest, tls = one_server.manifest(), one_server.bundle("s1").tls()
    url = f"{manifest.servers[0].api_url}/peer/v1/metadata"
    too_many = {}, {}, [], [f"key{n}" for n in range(1000)]
    for body in (
        b"",
        b"\xc1",
        *map(msgspec.msgpack.encode, [7, too_many, ({}, {"k": bytes(2 << 20)}, [], [])]),
    ):
        with pytest.raises(UnavailableError, match=r"answered 400 .*is not valid"):
            fetch(tls, url, body, token=manifest.server_token, timeout_s=60)


def test_fleet_time_resumes_at_a_backup_that_is_ahead_of_the_wall_clocks(
    one_server, sealed, other, cli, tmp_path, monkeypatch
):
    cli("backup", tmp_path / "backup")
    one_server.down()
    (wall := WallClock(tmp_path / "wall")).set(-1800)
    with monkeypatch.context() as patch:
        for name, value in wall.environment.items():
            patch.setenv(name, value)
        done = cli("restore", tmp_path / "backup", other.folder, "--servers", 1, "--json")
    monkeypatch.setenv(CONFIG_VARIABLE, str(other.config_path))
    assert until(lambda: Client().get("/v1/clock"))["from_us"] >= json.loads(done.stdout)["backup_us"]
    assert seals("e") == sealed

    until(lambda: cli("clock", "--accept", check=False).returncode == 0)
    until(lambda: abs(Client().get("/v1/clock")["by_us"]) < 1e6)
    assert seals("e") == sealed
    cli("audit", "e")
