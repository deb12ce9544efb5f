"""Retention as an admin meets it, on real servers: seals stay, and expired blocks are named."""

import json
import shutil
import time
from datetime import UTC, datetime, timedelta

import duckdb
import pytest

import switchback
from switchback.cli.client import Client
from switchback.errors import InputError
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.files import parse_experiment
from tests import waiting
from tests.creating import created
from tests.reports.test_commands import until
from tests.reports.test_export import documented_check

BLOCKS = 60
FILE = """
name = "{name}"
clusters = {clusters}
start = {start}
block = "1s"
duration = "4s"
seed = 1
primary = "x"
{keep_raw}
[metrics]
x = {{ better = "lower", precision = "1%" }}
"""


def run(name, cluster, blocks, spool):
    node = switchback.connect(cluster, spool_dir=spool)
    assert node.wait_ready(60)
    experiment = Experiment(
        name=name,
        weights={cluster: 1.0},
        start_us=0,
        block_us=1_000_000,
        washout_us=0,
        blocks=blocks,
        seed=1,
        primary="x",
        metrics={"x": Metric("lower")},
        control={name: "old"},
        treatment={name: "new"},
    )
    experiment = created(experiment, 3_000_000)
    while time.time() < experiment.end_us / 1e6:
        node.begin().record(x=1.5)
        node.flush(5)  # A commit in every cycle brings a checkpoint soon.
    assert node.close(60)


def test_raw_measurements_expire_and_seals_stay(three_servers, cli, tmp_path):
    def report(*arguments):
        return json.loads(cli(*arguments, "--json").stdout)

    def raw_packs(server):
        return {path.name for path in three_servers.data(server).rglob("raw-*")}

    def whole():
        stores = [server["storage"] for server in report("status")["servers"]]
        return all(store and (store["short_packs"], store["lost_bytes"]) == (0, 0) for store in stores)

    assert report("retention") == {
        "keep_us": None,
        "expired_before_us": None,
        "problem": "",
        "limits_keep_raw": False,
    }
    assert "--force" in cli("retention", "30m", check=False).stderr
    assert "must be from 5s" in cli("retention", "0", "--force", check=False).stderr
    with pytest.raises(InputError, match="admin"):
        Client().call("POST", "/v1/retention", {"keep_us": None}, token=three_servers.config.reader_token)

    assert "deleted after 2m" in cli("retention", "2m", "--force").stdout
    run("old", "a", BLOCKS, tmp_path / "spool")
    blocks = until(lambda: len(found := report("blocks", "old")) == BLOCKS and found)
    report("export", "old", archive := tmp_path / "archive")
    archived = f"SELECT * REPLACE (epoch_us(time) AS time) FROM '{archive}/raw/*.parquet' ORDER BY ALL"
    rows = duckdb.sql(archived).fetchall()
    three_servers.kill("s3")
    segments = next(three_servers.data("s3").rglob("segments"))
    shutil.copytree(segments, tmp_path / "before")
    had = raw_packs("s3")
    cli("retention", "5s", "--force")
    until(lambda: (report("retention")["expired_before_us"] or 0) > blocks[-1]["sealed_us"])
    assert "have expired" in cli("retention", "off").stdout
    until(lambda: had - raw_packs("s1") - raw_packs("s2"))

    three_servers.down()
    shutil.copytree(tmp_path / "before", segments, dirs_exist_ok=True)
    three_servers.up()
    until(lambda: raw_packs("s1") == raw_packs("s2") == raw_packs("s3") and whole())
    assert had - raw_packs("s3")
    assert report("blocks", "old") == blocks

    audit = report("audit", "old")
    (expired,) = audit["expired"]
    assert (audit["problems"], expired["first_block"], expired["blocks"] + audit["blocks"]) == ([], 0, BLOCKS)
    assert "were NOT checked" in cli("audit", "old").stdout
    assert "No seal could be checked" in cli("audit", "old", "--block", 0).stdout
    export = report("export", "old", tmp_path / "out")
    assert (export["blocks"], export["expired"], export["measurements"]) == (
        BLOCKS,
        [expired],
        audit["measurements"],
    )
    assert [row[-1] for row in documented_check(tmp_path)] == [True] * audit["blocks"]
    flagged = duckdb.sql(f"SELECT block FROM '{tmp_path}/out/sealed/*.parquet' WHERE raw_expired ORDER BY 1")
    assert flagged.fetchall() == [(block,) for block in range(expired["blocks"])]
    for _ in range(2):
        again = report("export", "old", archive)
        assert (again["carried"], again["earlier_dir"]) == (len(rows) - audit["measurements"], None)
        assert again["carried"] and duckdb.sql(archived).fetchall() == rows

    run("new", "a", 2, tmp_path / "spool")  # The idle shard was taken over from what was pinned.
    until(lambda: len(report("blocks", "new")) == 2)
    assert "All 2 seals match" in cli("audit", "new").stdout


def test_each_experiment_has_its_own_retention_and_the_longest_wins(one_server, cli, tmp_path):
    def report(*arguments):
        return json.loads(cli(*arguments, "--json").stdout)

    def run_together(**experiments):
        start = datetime.now(UTC) + timedelta(seconds=6 + len(experiments))
        for name, (clusters, keep_raw) in experiments.items():
            text = FILE.format(name=name, clusters=clusters, start=start.isoformat(), keep_raw=keep_raw)
            Client().post("/v1/experiments", {"experiment": parse_experiment(text.encode(), name).experiment})
        while time.time() < start.timestamp() + 4:
            for node in nodes:
                node.begin().record(x=0.1)
            time.sleep(0.01)
        for name, (clusters, _) in experiments.items():
            until(lambda name=name, clusters=clusters: len(report("blocks", name)) == 4 * len(clusters))

    def expired(name):
        audit = report("audit", name)
        export = report("export", name, tmp_path / f"{name}-{time.time()}")
        if report("audit", name)["expired"] != audit["expired"]:  # Some expired between the two commands.
            return expired(name)
        assert audit["problems"] == [] and bool(export["measurements"]) == bool(audit["blocks"])
        return {each["cluster"]: each["blocks"] for each in audit["expired"]}

    nodes = [switchback.connect(cluster, spool_dir=tmp_path / "spool") for cluster in "abc"]
    assert all(node.wait_ready(60) for node in nodes)
    run_together(earlier=(["a"], ""))
    before = {path.name for path in one_server.data("s1").rglob("raw-*")}
    run_together(
        brief=(["a", "b", "c"], 'keep_raw = "5s"'), long=(["b"], 'keep_raw = "1h"'), plain=(["c"], "")
    )
    until(lambda: expired("brief") == {"a": 4})
    looks_every_s = 5
    waiting.until(lambda: not list(one_server.data("s1").rglob("raw-*-k5-*")), looks_every_s)
    assert [expired(name) for name in ("earlier", "long", "plain")] == [{}, {}, {}]

    cli("backup", tmp_path / "backup")  # It must walk over the gap too.
    earlier = {path.name for path in one_server.data("s1").rglob("raw-*")} & before
    assert earlier and earlier <= {path.name for path in (tmp_path / "backup").rglob("raw-*")}

    cli("retention", "5s", "--force")
    until(lambda: (expired("earlier"), expired("plain")) == ({"a": 4}, {"c": 4}))
    assert expired("long") == {}
    cli("retention", "5s", "--force", "--all")
    until(lambda: expired("long") == {"b": 4})
    assert all(node.close(60) for node in nodes)
