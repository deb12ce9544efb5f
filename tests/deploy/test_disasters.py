"""Real servers lose a zone under load, and every copy of a pack."""

import json
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import switchback
from switchback.server.placement.workers import CORES_VARIABLE
from tests.creating import started
from tests.waiting import until
from verification.harness.margins import Limit

CLUSTERS = [f"k{number}" for number in range(6)]
LONGEST_WAIT_S = 15


def create(clusters):
    started(clusters, "x", block_us=2_000_000, control={"e": "old"}, treatment={"e": "new"})


def test_a_zone_of_nine_servers_is_destroyed_under_load(install, cli, tmp_path, monkeypatch):
    def report(*arguments):
        return json.loads(cli(*arguments, "--json").stdout)

    def load(cluster):
        node, waits_s = switchback.connect(cluster, spool_dir=tmp_path / "spool"), waits[cluster]
        assert node.wait_ready(60)  # Or its first block could seal before it has joined.
        while not done.wait(0.1):
            for _ in range(50):
                node.begin().record(x=1.0)
            began_s = time.monotonic()
            assert node.flush(60)
            waits_s.append(time.monotonic() - began_s)
        assert node.close(60)

    def all_flush(times):
        before = {cluster: len(each) for cluster, each in waits.items()}
        until(lambda: all(len(waits[cluster]) > before[cluster] + times for cluster in CLUSTERS))

    def sealed():
        return {(each["cluster"], each["block"]): each for each in report("blocks", "e")}

    monkeypatch.setenv(CORES_VARIABLE, "1")
    cli("up", install.folder, "--servers", 9, "--zones", "a,b,c")
    assert "any one zone" in cli("wait", install.folder).stdout
    create(CLUSTERS)
    waits, done = {cluster: [] for cluster in CLUSTERS}, Event()
    with ThreadPoolExecutor(len(CLUSTERS)) as pool:
        loads = [pool.submit(load, cluster) for cluster in CLUSTERS]
        try:
            all_flush(5)
            published, servers = until(sealed), report("status")["servers"]
            # Of the two zones that have two seats each, the one that owns more.
            zone = max("ab", key=lambda zone: sum(len(s["shards"]) for s in servers if s["zone"] == zone))
            dead = [server["name"] for server in servers if server["zone"] == zone]
            install.send(signal.SIGSTOP, *dead)  # Like machines that are gone, they refuse no call.
            for name in dead:  # A thread may still make a file, until it takes the signal.
                shutil.rmtree(install.data(name).rename(tmp_path / name))
            all_flush(10)
        finally:
            done.set()
    for each in loads:
        each.result()
    assert max(map(max, waits.values())) < Limit(LONGEST_WAIT_S)
    install.kill(*dead)
    acknowledged = 50 * sum(map(len, waits.values()))
    until(lambda: sum(sum(each["counts"].values()) for each in sealed().values()) == acknowledged)
    assert published.items() <= sealed().items() and report("audit", "e")["ok"]
    until(lambda: report("status")["can_bear"]["loss"] == "nothing")

    install.up()
    assert "any one zone" in cli("wait", install.folder).stdout
    assert report("audit", "e")["ok"]


def test_a_pack_that_lost_every_copy_is_missed_after_a_restart_of_all(three_servers, cli, tmp_path):
    def lost_bytes():
        servers = json.loads(cli("status", "--json").stdout)["servers"]
        return {server["storage"]["lost_bytes"] for server in servers}

    install = three_servers
    create(["k"])
    node = switchback.connect("k", spool_dir=tmp_path / "spool")
    node.begin().record(x=1.0)
    assert node.close(60)
    install.down()
    gone = [*install.folder.glob("data/*/server/segments/raw*")]
    for path in (*gone, *install.folder.glob("data/*/server/segments/index*")):
        path.rename(path.with_name(f"aside-{path.name}"))
    install.up()
    assert 0 not in lost_bytes()
    waited = cli("wait", install.folder, check=False)
    assert waited.returncode == 1 and "Data is lost" in waited.stderr and "whole" not in waited.stdout
    assert all(lost_bytes()) and "with no good copy" in cli("status").stdout

    install.down()
    for path in gone:
        path.with_name(f"aside-{path.name}").rename(path)
    install.up()
    assert "The install is whole." in cli("wait", install.folder).stdout and lost_bytes() == {0}
