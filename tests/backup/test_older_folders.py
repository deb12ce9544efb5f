"""Three real servers come back from older folders with no notes, as under the Helm chart."""

import json
import shutil

import pyarrow.parquet as pq

import switchback
from switchback.cli.client import Client
from tests.backup.test_restore import CLUSTERS, sealed_everywhere, seals, traffic
from tests.creating import started
from tests.waiting import until

NAMES = "s1", "s2", "s3"


def test_nodes_show_that_three_servers_are_on_older_folders(three_servers, cli, tmp_path):
    def start_without_notes():
        for name in NAMES:
            install.bundle(name).had_data_file.unlink(missing_ok=True)
        install.up()

    def summary():
        return Client().get("/v1/experiments/e")

    install, data = three_servers, three_servers.folder / "data"
    started(CLUSTERS, "hit", blocks=3600, control={"policy": "lru"}, treatment={"policy": "lfu"})
    with traffic(tmp_path / "spool"):
        sealed_everywhere("e", 1)
        install.kill(*NAMES)
        shutil.copytree(data, tmp_path / "snapshot")
        start_without_notes()
        sealed_everywhere("e", summary()["block"] + 1)
        assert (summary()["state"], summary()["gaps"]) == ("running", [])

        cli("halt", "e", check=False)  # Its exit status is about receipts.
        assert summary()["state"] == "halted"
        cli("backup", tmp_path / "backup")
        published = seals("e")
        install.kill(*NAMES)
        shutil.rmtree(data)
        (tmp_path / "snapshot").rename(data)
        start_without_notes()
        until(lambda: [gap["first_blocks"].keys() for gap in summary()["gaps"]] == [set(CLUSTERS)])
        (gap,) = summary()["gaps"]
        sealed_everywhere("e", gap["end_block"])

    kept = {place: seal for place, seal in seals("e").items() if place[1] < gap["end_block"]}
    assert kept.keys() == {(c, block) for c in CLUSTERS for block in range(gap["first_blocks"][c])}
    assert kept.keys() < published.keys()
    assert all(seal.digest == published[place].digest for place, seal in kept.items())
    assert summary()["state"] == "halted"
    with switchback.connect(cluster=CLUSTERS[0], spool_dir=tmp_path / "new") as newcomer:
        assert newcomer.wait_ready(60) and newcomer.begin().arm("e") == "control"

    for command in ["status"], ["history"], ["blocks", "e"]:
        assert "came back from older disks" in " ".join(cli(*command, check=False).stdout.split())
    assert json.loads(cli("results", "e", "--json").stdout)["verdict"] in ("undecided", "withheld")
    cli("audit", "e")
    cli("export", "e", tmp_path / "export")
    rows = pq.read_table(tmp_path / "export" / "raw", columns=["cluster", "block", "reason"]).to_pylist()
    lost = [row for row in rows if row["reason"] == "lost_block"]
    assert lost and all(
        gap["first_blocks"][row["cluster"]] <= row["block"] < gap["end_block"] for row in lost
    )
    assert "left alone" in cli("backup", tmp_path / "backup", check=False).stderr


def test_apps_that_closed_in_order_show_it_after_the_blocks_were_sealed_again(one_server, cli, tmp_path):
    def start():
        one_server.bundle("s1").revision_file.unlink(missing_ok=True)
        one_server.up()

    def gaps():
        return Client().get("/v1/experiments/e")["gaps"]

    data, spool = one_server.folder / "data", tmp_path / "spool"
    started(CLUSTERS, "hit", blocks=3600, missing_after_us=3_000_000)
    with traffic(spool):
        sealed_everywhere("e", 1)
        one_server.kill("s1")
        shutil.copytree(data, tmp_path / "snapshot")
        start()
        sealed_everywhere("e", last := Client().get("/v1/experiments/e")["block"] + 1)
    with traffic(spool):  # With current disks, the notes are taken and show nothing.
        until(lambda: not list(spool.glob("*/.answered-*")))
        sealed_everywhere("e", last := last + 2)
    assert gaps() == [] and Client().get("/v1/experiments/e")["state"] == "running"
    published = seals("e")
    one_server.kill("s1")
    shutil.rmtree(data)
    (tmp_path / "snapshot").rename(data)
    start()
    sealed_everywhere("e", last)
    twice = {place for place, seal in seals("e").items() if published.get(place, seal).digest != seal.digest}
    with traffic(spool):
        until(lambda: not twice & seals("e").keys())
    assert twice and Client().get("/v1/experiments/e")["state"] == "halted"
    assert {(cluster, 0) for cluster in CLUSTERS} <= seals("e").keys()
    cluster, block = min(twice)
    assert Client().get(f"/v1/experiments/e/clusters/{cluster}/blocks/{block}")["state"] == "lost"
    cli("audit", "e")
    cli("export", "e", tmp_path / "export")
    sealed = pq.read_table(tmp_path / "export" / "sealed", columns=["cluster", "block"]).to_pylist()
    assert not twice & {(row["cluster"], row["block"]) for row in sealed}
