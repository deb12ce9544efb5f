"""`launch` on a real server, with an app and an agent: from an experiment that is over, to the handover."""

import json
import subprocess
import sys
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest

from switchback.cli.client import Client
from tests.halting.listener import listening
from tests.observe.asking import DescribedApi
from tests.waiting import until
from verification.harness.creating import create_file_soon

pytestmark = pytest.mark.wall_clock

ROOT = "/v1/experiments/{name}"
FILE = """
name = "pool"
clusters = ["a"]
start = {start}
block = "1s"
washout = "500ms"
duration = "24s"
settles_within = "100ms"
lease = "10s"
seed = 1
primary = "latency_ms"
webhook = "{webhook}"
arms.control.size = 2
arms.treatment.size = 8
metrics.latency_ms.better = "lower"
"""
APP = """
import sys, time, switchback
with switchback.connect("a") as node:
    while True:
        request = node.begin()
        if size := request.settings("pool").get("size"):
            with open(sys.argv[1], "a") as sizes:
                sizes.write(str(size))
        request.record(latency_ms=20 - (size or 2))
        time.sleep(0.01)
"""


def test_a_winner_is_launched_paused_and_handed_over(one_server, cli, tmp_path, monkeypatch):
    monkeypatch.setenv("SWITCHBACK_SPOOL", str(tmp_path / "spools"))
    config, client, sizes, target = one_server.config, Client(), tmp_path / "sizes", tmp_path / "pool.json"
    api = DescribedApi(config.api[0], config.admin_token, config.tls())
    target.write_text('{"size": 2}')
    drive = "--apply", f"sh -c 'cat > {target}.new && mv {target}.new {target}'", "--read", f"cat {target}"
    agent = [Path(sys.executable).with_name("switchback"), "agent", "--cluster", "a", "--name", "p", *drive]
    agent += ["--setting", "size", "--timeout", "20s", "--state-dir", tmp_path / "agent"]

    def phase():
        return client.get("/v1/experiments/pool/standing")["phase"]

    def size():
        return json.loads(target.read_text())["size"]

    with ExitStack() as stack:
        listener = stack.enter_context(listening())
        stack.callback(stack.enter_context(subprocess.Popen([sys.executable, "-c", APP, sizes])).kill)
        create_file_soon(partial(FILE.format, webhook=listener.url), 4)
        assert 'Only "Ship it"' in cli("launch", "pool", check=False).stderr
        found = json.loads(cli("results", "pool", "--wait", "--json").stdout)
        assert found["headline"].startswith("Ship it")

        stack.callback((driver := stack.enter_context(subprocess.Popen(agent))).terminate)
        launching = cli("launch", "pool", "--guard-for", "2s")
        assert "It has one cluster, so the traffic cannot be split" in launching.stdout
        assert not api.ask("POST", ROOT + "/launch", {}, name="pool")[1]["changed"]
        until(lambda: size() == 8)
        assert phase() == "launched" and "launched to 100%" in cli("status").stdout
        assert "Launched to all" in api.send("GET", "/v1/pages/experiments/pool")[2]
        until(lambda: "2s of 2s served" in cli("status").stdout)
        until(lambda: cli("pause", "pool", check=False).returncode == 0)
        assert size() == 2 and "is paused" in cli("launch", "pool", "--hand-over", check=False).stderr
        cli("resume", "pool")
        until(lambda: size() == 8 and sizes.read_text().endswith("8"))

        driver.terminate()
        driver.wait()
        assert size() == 2 and "not confirmed" in cli("launch", "pool", "--hand-over", check=False).stderr
        stack.callback((driver := stack.enter_context(subprocess.Popen(agent))).terminate)
        until(lambda: size() == 8)
        time.sleep(2)  # A restore that is younger than this may be one that nobody has heard of.

        done = until(
            lambda: (one := cli("launch", "pool", "--hand-over", check=False)).returncode == 0 and one
        )
        assert "handed over" in done.stdout
        assert api.ask("POST", ROOT + "/hand-over", name="pool")[1]["unreleased"] == []
        until(lambda: listener.taken[-1]["event"] == "handed_over")
        end_us, heard = client.get("/v1/experiments/pool")["end_us"], len(sizes.read_text())
        until(lambda: time.time() > end_us / 1e6 + 1)
        driver.terminate()
        driver.wait()
        assert size() == 8 and set(sizes.read_text()[heard:]) == {"8"}
    assert json.loads(cli("results", "pool", "--json").stdout) == found and phase() == "handed_over"
    assert [each["event"] for each in listener.taken].count("launched") >= 1
    cli("audit", "pool")
