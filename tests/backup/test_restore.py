"""Backups of real servers under load, and what a restore makes of them and of the nodes that live on."""

import json
import shutil
import threading
import time
from contextlib import contextmanager

import msgspec
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import switchback
from switchback.api.blocks import Story
from switchback.backup.folder import BackupFolder
from switchback.backup.restore import restore
from switchback.backup.target import Target
from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.errors import InputError, UnavailableError
from switchback.server.placement.heartbeat import SERVERS, decode_heartbeat
from tests.fleet.test_live import create
from tests.server.test_workers import until

CLUSTERS = ("cache-01", "cache-02")


@contextmanager
def traffic(spool):
    """A node in each cluster, which records all the while."""
    nodes = [
        switchback.connect(cluster=cluster, name=f"app-{cluster}", spool_dir=spool) for cluster in CLUSTERS
    ]
    assert all(node.wait_ready(60) for node in nodes)
    stop = threading.Event()

    def serve():
        while not stop.wait(0.005):
            for node in nodes:
                node.begin().record(latency_ms=1.5, hit=1, error=0)

    thread = threading.Thread(target=serve)
    thread.start()
    try:
        yield nodes
    finally:
        stop.set()
        thread.join()
        for node in nodes:
            node.close(60)


def seals(name):
    return {(seal.cluster, seal.block): seal for seal in sealed_blocks(Client(), name)}


def sealed_everywhere(name, block):
    until(lambda: {(cluster, block) for cluster in CLUSTERS} <= seals(name).keys(), 180)


def files(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_nodes_outlive_the_loss_of_every_disk(three_servers, cli, tmp_path):
    install, folder = three_servers, tmp_path / "backup"
    with traffic(tmp_path / "spool") as nodes:
        doomed = switchback.connect(cluster="cache-01", name="doomed", spool_dir=tmp_path / "spool")
        assert doomed.wait_ready(60)
        create("eviction", {"policy": "lru"}, {"policy": "lfu"}, blocks=600)
        sealed_everywhere("eviction", 1)
        first = json.loads(cli("backup", folder, "--json").stdout)
        backed_up = seals("eviction")
        second = json.loads(cli("backup", folder, "--json").stdout)
        assert first["fetched_bytes"] <= first["bytes"] <= second["bytes"] > second["fetched_bytes"]
        assert {path.stat().st_mode & 0o077 for path in [folder, *folder.rglob("*")]} == {0}
        secrets = [*install.manifest().first_tokens.values(), install.manifest().server_token]
        assert not any(secret.encode() in data for secret in secrets for data in files(folder).values())

        assert doomed.close(60)  # Only the lost history knows that.
        sealed_everywhere("eviction", max(block for _, block in seals("eviction")) + 2)
        published = seals("eviction")
        install.kill("s1", "s2", "s3")
        assert "holds data" in cli("restore", folder, install.folder, check=False).stderr
        shutil.rmtree(install.folder / "data")
        (ended,) = json.loads(cli("restore", folder, install.folder, "--json").stdout)["ended"]

        restored = seals("eviction")
        assert backed_up.keys() <= restored.keys() < published.keys()
        assert all(seal.digest == published[place].digest for place, seal in restored.items())
        assert restored.keys() == {(c, block) for c in CLUSTERS for block in range(ended["lost_from"][c])}
        with pytest.raises(InputError, match="last lease"):
            create("rival", {"policy": "lru"}, {"policy": "sieve"})

        until(lambda: all(node.stats().connected for node in nodes), 120)
        create("after", {}, {}, blocks=600)
        until(
            lambda: len({seal.cluster for seal in seals("after").values() if seal.counts.included}) == 2, 180
        )
        assert not any(seal.missing for seal in seals("after").values())
        assert {node.begin().arm("eviction") for node in nodes for _ in time_passes()} == {"control"}
        assert not any(node.flush(60) for node in nodes)  # What they spooled meanwhile fell in lost blocks.
        newcomer = switchback.connect(cluster="cache-01", spool_dir=tmp_path / "new")
        assert newcomer.wait_ready(60)
        newcomer.begin().record(latency_ms=1.5, hit=1, error=0)
        assert newcomer.flush(60) and newcomer.close(60)
    for stats in (node.stats() for node in nodes):
        assert stats.late and stats.recorded == stats.acknowledged + stats.late

    assert seals("eviction") == restored
    path = f"/v1/experiments/eviction/clusters/cache-01/blocks/{ended['lost_from']['cache-01']}"
    assert Client().get(path, type=Story).state == "lost"
    assert "Lost in the restore" in cli("blocks", "eviction").stdout
    assert json.loads(cli("results", "eviction", "--json").stdout)["seals"]["count"] >= 4
    cli("audit", "after")
    cli("audit", "eviction")
    cli("export", "eviction", tmp_path / "export")
    reasons = pq.read_table(tmp_path / "export" / "raw", columns=["reason"])["reason"].to_pylist()
    assert len(reasons) - reasons.count("lost_block") == sum(
        s.counts.included + s.counts.washout + s.counts.excluded + s.late for s in restored.values()
    )
    assert [e["action"] for e in json.loads(cli("history", "eviction", "--json").stdout)] == [
        "create",
        "restore",
    ]

    before = files(folder)
    assert "was restored" in cli("restore", folder, install.folder, check=False).stderr
    assert "left alone" in cli("backup", folder, check=False).stderr
    assert files(folder) == before


def time_passes():
    """Through a whole pair of blocks."""
    for _ in range(30):
        yield time.sleep(0.1)


def test_damage_and_interruptions_change_nothing(one_server, other, cli, tmp_path, monkeypatch):
    folder = tmp_path / "backup"
    with traffic(tmp_path / "spool"):
        create("eviction", {}, {}, blocks=2)
        sealed_everywhere("eviction", 1)
    (tmp_path / "notes").mkdir()
    (tmp_path / "notes" / "todo.txt").touch()
    assert "no backup" in cli("backup", tmp_path / "notes", check=False).stderr
    cli("backup", folder)
    assert "holds the experiment" in cli("restore", folder, one_server.folder, check=False).stderr

    def refusal():
        answer = cli("restore", folder, other.folder, check=False)
        assert answer.returncode == 1 and not other.folder.exists()
        return answer.stderr

    whole, manifest = files(folder), folder / "backup.json"
    raw, kept = (next(folder.glob(f"packs/{kind}-*")) for kind in ("raw", "kept"))
    manifest.write_bytes(whole[manifest].replace(b'"revision":', b'"revision":1'))
    assert "digest is wrong" in refusal()
    manifest.write_bytes(whole[manifest].replace(b'"format":1', b'"format":2'))
    assert "newer release" in refusal()
    manifest.unlink()  # As a first run leaves it, if it is cut short.
    assert "no finished backup" in refusal()
    assert json.loads(cli("backup", folder, "--json").stdout)["fetched_bytes"] < len(whole[raw]) / 2
    kept.unlink()
    assert kept.name in refusal()
    cli("backup", folder)
    damaged = bytearray(raw.read_bytes())
    damaged[-1] ^= 1
    raw.write_bytes(damaged)
    assert raw.name in refusal()
    cli("backup", folder, "--verify")
    assert raw.read_bytes().startswith(whole[raw]) and kept.read_bytes() == whole[kept]

    transact = Target.transact

    async def of_the_last_release(self, **call):
        outcome = await transact(self, **call)
        for key, entry in outcome.entries.items():
            if key.startswith(SERVERS):
                heartbeat = replace(decode_heartbeat(entry.value), reads_format=3)
                outcome.entries[key] = type(entry)(msgspec.msgpack.encode(heartbeat), entry.revision)
        return outcome

    with monkeypatch.context() as patch, pytest.raises(InputError, match="s1 runs an earlier release"):
        patch.setattr(Target, "transact", of_the_last_release)
        restore(BackupFolder(folder), other, None, None, "me", print)

    async def cut_short(self, **call):
        outcome = await transact(self, **call)
        if "experiments/eviction" in call.get("put", {}):
            raise UnavailableError("cut")
        return outcome

    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="Run this again"):
        patch.setattr(Target, "transact", cut_short)
        restore(BackupFolder(folder), other, None, None, "me", print)
    original = seals("eviction")
    other.down()
    other.up()
    monkeypatch.setenv("SWITCHBACK_CONFIG", str(other.config_path))
    assert Client().get("/v1/experiments")["experiments"] == []
    with pytest.raises(InputError, match="waiting for `switchback restore`"):
        create("early", {}, {})
    assert "waiting for" in cli("backup", tmp_path / "early", check=False).stderr
    node = switchback.connect(cluster="cache-01", spool_dir=tmp_path / "spool")
    until(lambda: "waiting for `switchback restore`" in node.stats().problem)
    assert "switchback restore" in Client().get("/v1/status")["problems"][0]

    assert json.loads(cli("restore", folder, other.folder, "--json").stdout)["ended"] == []
    assert node.wait_ready(60) and node.close(60)
    assert seals("eviction") == original
    assert Client().get("/v1/experiments/eviction")["state"] == "finished"
    cli("audit", "eviction")


def test_an_experiment_is_resumed_with_the_nodes_that_lived_through_the_restore(one_server, cli, tmp_path):
    install = one_server
    with traffic(tmp_path / "spool") as nodes:
        create("e", {"policy": "lru"}, {"policy": "lfu"}, blocks=600, lease_us=8_000_000)
        sealed_everywhere("e", 3)
        cli("backup", tmp_path / "backup")
        sealed_everywhere("e", max(block for _, block in seals("e")) + 1)
        install.kill("s1")
        shutil.rmtree(install.folder / "data")
        assert "switchback resume" in cli("restore", tmp_path / "backup", install.folder).stdout
        assert "`switchback resume e`" in cli("status").stdout
        assert "forgot any halt" in cli("resume", "--all", check=False).stderr
        restored = seals("e")
        until(lambda: all(node.stats().connected for node in nodes))
        until(lambda: cli("resume", "e", check=False).returncode == 0)
        (gap,) = Client().get("/v1/experiments/e")["gaps"]
        end = gap["end_block"]
        until(
            lambda: (
                len({(c, s.arm) for (c, b), s in seals("e").items() if b >= end and s.counts.included}) == 4
            )
        )
    assert {place: seal for place, seal in seals("e").items() if place[1] < end} == restored
    assert Client().get(f"/v1/experiments/e/clusters/cache-01/blocks/{end - 1}", type=Story).state == "lost"
    assert "Lost in a restore" in cli("blocks", "e").stdout
    results = json.loads(cli("results", "e", "--json").stdout)
    assert results["seals"]["last_block"] > end and "The servers lost blocks of" in results["headline"]
    assert "resume" in cli("history", "e").stdout
    cli("audit", "e")
    cli("export", "e", tmp_path / "export")
