"""`pause` and `resume` on real servers."""

import json
import os
import signal
import subprocess
import sys
from contextlib import ExitStack
from functools import partial

import pytest

from switchback.cli.client import Client
from tests.waiting import until
from verification.harness.creating import create_file_soon
from verification.harness.etcd import signal_role
from verification.harness.margins import Limit

pytestmark = pytest.mark.wall_clock

FILE = """
name = "{name}"
clusters = ["{cluster}"]
start = {start}
block = "{block}"
washout = "200ms"
duration = "8h"
settles_within = "100ms"
seed = 1
primary = "latency_ms"
arms.control.{name} = "old"
arms.treatment.{name} = "new"
metrics.latency_ms.better = "lower"
"""
NODE = """
import os, sys, time, switchback
cluster, name, incident = sys.argv[1:]
with switchback.connect(cluster, name=name) as node:
    while True:
        request = node.begin()
        treated = request.arm("eviction") == "treatment"
        request.record(latency_ms=10 - 2 * treated + 3 * os.path.exists(incident))
        time.sleep(0.01)
"""


def test_everything_is_paused_in_an_incident_with_no_quorum_and_then_reaches_its_verdict(
    three_servers, cli, tmp_path, monkeypatch
):
    monkeypatch.setenv("SWITCHBACK_SPOOL", str(tmp_path / "spools"))
    incident, pager, client = tmp_path / "incident", tmp_path / "pager.toml", Client()
    cli("credentials", "issue", "halt", "--label", "on-call", "--out", pager)
    with ExitStack() as stack:
        nodes = {}
        for cluster, name in ("a", "sound"), ("a", "frozen"), ("b", "other"):
            nodes[name] = stack.enter_context(
                subprocess.Popen([sys.executable, "-c", NODE, cluster, name, incident])
            )
            stack.callback(nodes[name].kill)
        for name, cluster, block in ("eviction", "a", "1s"), ("pool", "b", "1h"):
            create_file_soon(partial(FILE.format, name=name, cluster=cluster, block=block), 4)

        def roster():
            return {each["node"] for cluster in "ab" for each in client.get(f"/v1/clusters/{cluster}/nodes")}

        until(lambda: client.get("/v1/experiments/pool")["state"] == "running" and roster() == nodes.keys())
        incident.touch()
        os.kill(nodes["frozen"].pid, signal.SIGSTOP)
        with ExitStack() as outage:
            for name in "s2", "s3":
                signal_role(three_servers, name, "etcd", signal.SIGSTOP)
                outage.callback(signal_role, three_servers, name, "etcd", signal.SIGCONT)
            done = cli("--config", pager, "pause", "--all", "--reason", "paged", "--json", check=False)
        answer = json.loads(done.stdout)
        assert done.returncode == 1 and answer["servers"] and "1 node of a (frozen)" in done.stderr
        named = {name: [each["name"] for each in its] for name, its in answer["exposures"].items()}
        assert named == {"eviction": ["frozen"], "pool": []}

        os.kill(nodes["frozen"].pid, signal.SIGCONT)
        until(lambda: cli("--config", pager, "list", check=False).stdout.count('reason "paged"') == 2)
        until(
            lambda: "MAY STILL" not in (said := cli("--config", pager, "status").stdout) and "on-call" in said
        )
        assert cli("--config", pager, "resume", "--all", check=False).returncode == 1
        incident.unlink()
        assert cli("resume", "--all").stdout.count("Resumed") == 2

        def results():
            found = client.get("/v1/experiments/eviction/results")
            return found["verdict"] == "better" and found

        found = until(results, 240)
        assert abs(found["effect"] + 2) <= Limit(0.5) and found["suspended_pairs"] > 2
        assert "for which it was paused" in found["headline"] and "on-call" in str(found["notes"])
        events = json.loads(cli("history", "pool", "--json").stdout)
        assert [each["action"] for each in events] == ["create", "pause", "resume"]
        assert "on-call" in events[1]["by_name"] and "paged" in events[1]["detail"]
        assert "All that was paused is on control." in cli("pause", "--cluster", "a*", "--for", "1h").stdout
        passed_over = json.loads(cli("halt", "pool", "--json").stdout)["passed_over"]
        assert [(each["node"], each["why"]) for each in passed_over] == [("other", "receipt")]
