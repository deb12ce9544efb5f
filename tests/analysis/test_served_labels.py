"""Labels from the SDK to the commands, on real servers."""

import json
import time
from collections import Counter
from datetime import UTC, datetime, timedelta

import pyarrow.parquet as pq
import pytest

import switchback
from switchback.deploy.install import Install
from tests.analysis.test_served import EXPERIMENT
from tests.waiting import until
from verification.harness.creating import create_now

ODD = "<i>=1+1</i>"
LABELS = f'[labels]\nroute = ["search", "{ODD}"]\nregion = ["eu"]\n'
FILE = 'settles_within = "0s"\nauto_halt = false\n' + EXPERIMENT


@pytest.mark.usefixtures("three_servers", "no_collections")
def test_labels_reach_results_the_report_audit_export_and_backups(cli, tmp_path):
    with switchback.connect("cache-01", spool_dir=tmp_path / "spool", labels={"region": "eu"}) as node:
        assert node.wait_ready(90)
        start, due_s = datetime.fromtimestamp(create_now(FILE + LABELS), UTC), time.time()
        while datetime.now(UTC) < start + timedelta(seconds=12):
            for route, gain in (("search", 4), (ODD, 0), ("unlisted", 1), ([], 1)):
                request = node.begin()
                request.label(route=route)
                request.record(latency_ms=10.0 - gain * (request.arm("eviction") == "treatment"))
            time.sleep(max(0, (due_s := due_s + 0.002) - time.time()))
    until(lambda: json.loads(cli("results", "eviction", "--json").stdout)["pairs"] == 12)

    def effects(label):
        found = json.loads(cli("results", "eviction", "--by", label, "--json").stdout)
        return found, {row["value"]: row["metrics"][0] for row in found["breakdown"]["values"]}

    found, routes = effects("route")
    assert {value: row["effect"] for value, row in routes.items()} == pytest.approx(
        {"search": -4, ODD: 0, None: -1}
    )
    assert effects("region")[1]["eu"]["count"] == found["metrics"][0]["count"]
    shown = cli("results", "eviction", "--by", "route", "--detail", "--html", tmp_path / "report.html").stdout
    assert ODD in shown
    report = (tmp_path / "report.html").read_text()
    assert ODD not in report
    assert "&lt;i&gt;=1+1" in report or found["verdict"] == "withheld"
    assert "They have route, region" in cli("results", "eviction", "--by", "x", check=False).stderr

    cli("audit", "eviction")
    cli("export", "eviction", tmp_path / "out")
    raw, sealed = Counter(), Counter()
    for path in (tmp_path / "out").rglob("*.parquet"):
        for row in pq.ParquetFile(path).read().to_pylist():
            if row.get("tally") == "included":
                assert not row["other_metrics"]
                raw[json.loads(row["labels"])["route"]] += 1
            for each in row.get("by_label", ()):
                sealed[each["label"], each["value"]] += each["count"]
    assert raw["search"] == sealed["route", "search"] > 0
    assert raw["unlisted"] + raw[""] == sealed["route", None]

    cli("backup", tmp_path / "backup")
    times = start.isoformat(), (start + timedelta(seconds=1)).isoformat()
    cli("set-aside", "eviction", "--from", times[0], "--to", times[1], "--reason", "INC-1")
    before = effects("route")[0]
    assert before["set_aside"]["pairs"] == [0]
    cli("backup", tmp_path / "backup")
    restored = Install(tmp_path / "restored")
    try:
        cli("restore", tmp_path / "backup", restored.folder)
        after = cli("--config", restored.config_path, "results", "eviction", "--by", "route", "--json")
    finally:
        cli("down", restored.folder, check=False)
    assert json.loads(after.stdout) == before
