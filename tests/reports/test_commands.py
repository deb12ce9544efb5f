"""The commands, against real servers and real nodes."""

import asyncio
import json
import math
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from functools import partial

import duckdb
import msgspec
import psutil
import pytest

import switchback
from switchback.cli.client import Client
from switchback.errors import InputError, NotFoundError
from switchback.metadata.sqlite import SqliteMeta
from switchback.schedule.experiment import Experiment, Metric
from tests import waiting
from tests.creating import created
from tests.reports.test_export import documented_check

CLUSTERS = ["a", "b", "c"]
BLOCKS = 4
SLEEPER = """
import sys, time, switchback
node = switchback.connect("a", name="[red]sleepy", spool_dir=sys.argv[1])
print(node.wait_ready(60), flush=True)
time.sleep(600)
"""


until = partial(waiting.until, patience_s=120, every_s=0.2)


def create():
    experiment = Experiment(
        name="e",
        weights=dict.fromkeys(CLUSTERS, 1.0),
        start_us=0,
        block_us=1_000_000,
        washout_us=200_000,
        blocks=BLOCKS,
        seed=1,
        primary="x",
        metrics={"x": Metric("lower")},
        control={"policy": "lru"},
        treatment={"policy": "lfu"},
    )
    return created(experiment, 4_000_000)


@pytest.fixture
def report(cli):
    return lambda *arguments: json.loads(cli(*arguments, "--json").stdout)


@pytest.fixture
def stuck_node(three_servers, tmp_path):
    """Registered on cluster a, and then killed."""
    with subprocess.Popen([sys.executable, "-c", SLEEPER, tmp_path / "lost"], stdout=subprocess.PIPE) as node:
        try:
            assert node.stdout.readline() == b"True\n"
        finally:
            node.kill()


def test_from_a_stuck_block_to_an_audited_export(three_servers, stuck_node, cli, report, tmp_path):
    nodes = [switchback.connect(c, name=f"app-{c}", spool_dir=tmp_path / c) for c in CLUSTERS]
    assert all(node.wait_ready(60) for node in nodes)
    experiment, recorded = create(), set()
    while time.time() < experiment.end_us / 1e6 + 0.2:
        for node in nodes:
            recorded.add(x := random.random())
            node.begin().record(x=x)
        time.sleep(0.01)
    assert all(node.close(60) for node in nodes)

    until(lambda: len(report("blocks", "e")) == 2 * BLOCKS)
    text = cli("blocks", "e").stdout
    assert "0 and 3 later" in text
    assert "[red]sleepy (silent" in text
    story = report("blocks", "e", "--cluster", "a", "--block", 0)
    (awaited,) = story["waiting_for"]
    assert (story["state"], story["seal"], awaited["connected"]) == ("waiting", None, False)
    assert [block["cluster"] for block in report("status")["waiting"]] == ["a"]
    assert report("export", "e", tmp_path / "out", "--cluster", "a")["measurements"] == 0
    assert "not sealed" in cli("audit", "e", "--cluster", "a", "--block", 0, check=False).stderr
    assert "switchback nodes a" in cli("mark", "a", "nobody", check=False).stderr

    config = three_servers.config
    clients = [Client(msgspec.structs.replace(config, api=(api,))) for api in config.api]
    marks = {"streams": [awaited["stream"]]}
    with pytest.raises(InputError, match="admin"):
        clients[0].call("POST", "/v1/clusters/a/marks", marks, token=config.reader_token)
    for client in clients:  # Two of the three must forward these.
        assert [node["stream"] for node in client.get("/v1/clusters/a/nodes")] == marks["streams"]
        assert len(client.post("/v1/clusters/a/marks", marks)["marked"]) == 1
    assert "gone" in cli("mark", "a", awaited["node"], "--gone").stdout
    assert report("nodes", "a") == []
    assert clients[0].post("/v1/clusters/a/marks", marks)["absent"] == marks["streams"]

    blocks = until(lambda: len(found := report("blocks", "e")) == 3 * BLOCKS and found)
    assert [[gap["reason"] for gap in b["missing"]] for b in blocks] == [["operator"]] * 4 + [[]] * 8
    assert report("blocks", "e", "--from-block", 3) == blocks[3::4]
    assert blocks[0]["digest"] in cli("blocks", "e", "--cluster", "a", "--block", 0).stdout
    for route in ("blocks", "results"):
        answers = [client.get(f"/v1/experiments/e/{route}") for client in clients]
        assert answers[0] == answers[1] == answers[2]

    three_servers.kill("s1")
    total = sum(sum(block["counts"].values()) for block in blocks)
    audit = report("audit", "e")
    assert (audit["ok"], audit["blocks"], audit["measurements"]) == (True, 12, total)
    assert report("export", "e", tmp_path / "out")["measurements"] == total > 0
    assert sorted(os.listdir(tmp_path / "out/raw")) == [f"e@{cluster}.parquet" for cluster in CLUSTERS]
    assert [row[-1] for row in documented_check(tmp_path)] == [True] * 12
    rows = duckdb.sql(f"SELECT metrics.x, tally FROM '{tmp_path}/out/raw/*.parquet'").fetchall()
    assert len({x for x, _ in rows} & recorded) == total
    included = math.fsum(block["metrics"]["x"]["sum"] for block in blocks)
    assert math.fsum(x for x, tally in rows if tally == "included") == pytest.approx(included)


def test_status_lists_every_server_and_process_whatever_is_down(three_servers, cli, report, tmp_path):
    def states():
        return {server["name"]: (server["up"], len(server["pids"])) for server in report("status")["servers"]}

    # The launcher, etcd, the server, two doors, an owner and the reader.
    until(lambda: states() == dict.fromkeys(("s1", "s2", "s3"), (True, 7)))
    for server in report("status")["servers"]:
        assert server["dir"] == str(three_servers.data(server["name"]))
        assert "etcd" in [psutil.Process(pid).name() for pid in server["pids"]]
    copy = shutil.copy(three_servers.config_path, tmp_path)  # As on another machine.
    here, afar = report("status")["servers"], report("--config", copy, "status")["servers"]
    assert [(s["dir"], s["pids"]) for s in afar] == [(s["dir"], s["pids"]) for s in here]
    three_servers.send(signal.SIGSTOP, "s1")
    until(lambda: states() == {"s1": (False, 7), "s2": (True, 7), "s3": (True, 7)})
    three_servers.kill("s1", "s2")
    until(lambda: states() == {"s1": (False, 0), "s2": (False, 0), "s3": (True, 7)})
    three_servers.kill("s3")
    assert states() == dict.fromkeys(("s1", "s2", "s3"), (False, 0))
    assert "switchback up" in cli("status").stdout


def test_wrong_names_and_damaged_data_fail_clearly(one_server, cli, report, tmp_path):
    create()
    for arguments, words in [
        (["blocks", "nope"], "no experiment named 'nope'"),
        (["blocks", "e", "--cluster", "../z"], "no cluster named '../z'"),
        (["blocks", "e", "--cluster", "a", "--block", 4], "has no block 4"),
        (["audit", "e", "--cluster", "z"], "no cluster named 'z'"),
        (["export", "nope", tmp_path / "out"], "no experiment named"),
        (["export", "e", one_server.config_path / "out"], "Cannot write the export"),
        (["nodes", "z"], "cluster named 'z'"),
    ]:
        failed = cli(*arguments, check=False)
        assert (failed.returncode, failed.stdout) == (1, "")
        assert words in failed.stderr
    assert not (tmp_path / "out").exists()
    with pytest.raises(InputError, match="`after`"):
        Client().get("/v1/experiments/e/blocks", after="x")
    with pytest.raises(NotFoundError):
        Client().get("/v1/experiments/e/clusters/a/blocks/-1")

    until(lambda: len(report("blocks", "e")) == 3 * BLOCKS)
    assert "All 12 seals match" in cli("audit", "e").stdout
    digest = report("blocks", "e")[0]["digest"].encode()
    one_server.down()
    for pack in one_server.data("s1").rglob("raw-*"):
        if digest in (data := pack.read_bytes()):
            pack.write_bytes(data.replace(digest, digest[::-1]))
    one_server.up()
    failed = cli("audit", "e", "--json", check=False)
    assert failed.returncode == 1
    assert [problem["cluster"] for problem in json.loads(failed.stdout)["problems"]] == ["a"]
    assert cli("export", "e", tmp_path / "out", "--cluster", "a", check=False).returncode == 1
    assert os.listdir(tmp_path / "out/raw") == []

    async def rewrite_the_seed():
        meta = SqliteMeta(next(one_server.data("s1").rglob("metadata.sqlite")))
        stored = (await meta.transact(read=["experiments/e"])).entries["experiments/e"].value
        await meta.transact(put={"experiments/e": stored.replace(b'"seed":1', b'"seed":2')})
        await meta.close()

    one_server.down()
    asyncio.run(rewrite_the_seed())
    one_server.up()
    failed = cli("audit", "e", "--cluster", "b", check=False)
    assert failed.returncode == 1
    assert "hash chain" in failed.stderr
