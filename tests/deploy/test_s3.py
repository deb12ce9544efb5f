"""An install whose segments are in a real S3 server."""

import contextlib
import json
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow.parquet as pq
import pytest

import switchback
from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.deploy.install import Install
from switchback.server.placement import workers
from tests.fleet.test_live import create, open_fleet
from tests.server.test_workers import has_callers, processes_of, until
from verification.harness.seaweed import SECRET, running


@pytest.fixture(scope="module")
def shared_seaweed(tmp_path_factory):
    with running(tmp_path_factory.mktemp("seaweed")) as seaweed:
        yield seaweed


@pytest.fixture
def seaweed(shared_seaweed, monkeypatch):
    for name, value in shared_seaweed.environment.items():
        monkeypatch.setenv(name, value)
    return shared_seaweed


@pytest.fixture
def keeper():
    with socket.socket() as keeper:
        yield keeper


def test_wrong_keys_make_no_install_and_the_store_is_fixed_once_one_is_made(
    seaweed, cli, tmp_path, monkeypatch
):
    install, on_disks = Install(tmp_path / "in-s3"), tmp_path / "on-disks"
    with monkeypatch.context() as patch:
        patch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
        assert "refused the keys" in cli("up", install.folder, "--s3", seaweed.url, check=False).stderr
    assert not list(install.folder.iterdir())

    cli("bundle", install.folder, "a=127.0.0.1", "--s3", seaweed.url)
    cli("bundle", install.folder, "a=127.0.0.1")
    assert install.bundle("a").settings(tmp_path, "127.0.0.1").s3 == seaweed.bucket
    holders = [f for f in install.folder.rglob("*") if f.is_file() and SECRET in f.read_text()]
    assert {f.name: f.stat().st_mode & 0o777 for f in holders} == {
        "install.toml": 0o600,
        "machine.toml": 0o600,
    }

    cli("bundle", on_disks, "a=127.0.0.1")
    for folder in install.folder, on_disks:
        assert (
            "cannot change"
            in cli("bundle", folder, "a=127.0.0.1", "--s3", seaweed.url + "2", check=False).stderr
        )


def test_nothing_is_lost_with_a_server_killed_and_the_store_paused_then_restarted(
    seaweed, install, cli, keeper, tmp_path, monkeypatch
):
    monkeypatch.setenv(workers.CORES_VARIABLE, "4")
    cli("up", install.folder, "--servers", 3, "--s3", seaweed.url)
    until(lambda: all(processes_of(install, name, "owner", "2") for name in ("s1", "s2", "s3")))

    def servers():
        return json.loads(cli("status", "--json").stdout)["servers"]

    def seals():
        return list(sealed_blocks(Client(), "eviction"))

    def sealed_past_now():
        now_us = time.time_ns() // 1000
        until(lambda: len({seal.cluster for seal in seals() if seal.end_us > now_us}) == 2, 180)

    def faults():
        try:
            until(seals)
            install.kill(dead := max(servers(), key=lambda server: len(server["shards"]))["name"])
            # After a minute, another install could be given its ports.
            keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            keeper.bind(("127.0.0.1", install.manifest().server(dead).port))
            sealed_past_now()
            seaweed.process.send_signal(signal.SIGSTOP)
            until(lambda: f"cannot write to {seaweed.url}" in cli("status").stdout)
            seaweed.process.send_signal(signal.SIGCONT)
            sealed_past_now()
            seaweed.kill()
            seaweed.start()
            sealed_past_now()
        finally:
            fleet.stop()

    with open_fleet(install, processes=1, autoscale_s=0) as fleet, ThreadPoolExecutor() as pool:
        create("eviction", {"policy": "lru"}, {"policy": "sieve"}, blocks=600)
        faulting = pool.submit(faults)
        report = fleet.run(lambda _: None)
        faulting.result()
    sealed_past_now()
    cli("halt", "eviction")

    assert report.recorded == report.acknowledged > 0 and report.late == report.dropped == 0
    found = seals()
    total = sum(seal.counts.included + seal.counts.washout + seal.counts.excluded for seal in found)
    inside, unsure = (sum(getattr(each, part) for each in report.accounts) for part in ("inside", "unsure"))
    assert 0 < inside <= total <= inside + unsure

    install.up()
    assert [server["storage"]["bucket"] for server in servers()] == [seaweed.url] * 3
    assert not list(install.folder.glob("data/*/server/segments"))
    audit = json.loads(cli("audit", "eviction", "--json").stdout)
    assert audit["measurements"] == total and not audit["problems"]
    cli("export", "eviction", tmp_path / "export")
    assert pq.read_table(tmp_path / "export" / "raw").num_rows == total


def test_a_worker_writes_to_the_store_and_retention_deletes_from_it(
    seaweed, install, cli, tmp_path, monkeypatch
):
    monkeypatch.setenv(workers.CORES_VARIABLE, "4")
    cli("up", install.folder, "--s3", seaweed.url)
    (worker,) = until(lambda: processes_of(install, "s1", "owner", "1"))
    objects = seaweed.client(install.manifest().id)
    with contextlib.ExitStack() as stack:
        nodes = []
        while not has_callers(worker):
            assert len(nodes) < 200
            nodes.append(
                stack.enter_context(switchback.connect(f"c{len(nodes)}", spool_dir=tmp_path / "spool"))
            )
            assert nodes[-1].wait_ready(60)

        def flushed_keys():
            for node in nodes:
                node.begin().record(latency_ms=1.0)
            assert all(node.flush(60) for node in nodes)
            return {item["path"] for item in objects.list("raw").collect()}

        unneeded = "raw/0/" + "0" * 32
        objects.put(unneeded, b"as from a writer that gave up")
        assert flushed_keys() > {unneeded}
        cli("retention", "5s", "--force")
        until(lambda: unneeded not in flushed_keys())
        install.kill("s1")
        install.up()
        assert flushed_keys()  # Every shard was loaded from what retention pinned.
