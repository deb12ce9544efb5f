"""Verdicts from a real server, on nodes that are really killed, frozen or broken.

All the experiments run at once, each on a cluster of its own. Treatment is a fifth faster in every one.
"""

import json
import os
import signal
import subprocess
import sys
import time

import pytest

from verification.harness.creating import create_now

SECONDS = 32
EXPERIMENT = """
name = "{name}"
clusters = {clusters}
start = "now"
block = "2s"
washout = "200ms"
duration = "{seconds}s"
settles_within = "100ms"
missing_after = "3s"
lease = "4s"
auto_halt = false
seed = 1
primary = "latency_ms"

[arms]
control = {{ policy = "lru" }}
treatment = {{ policy = "lfu" }}

[metrics]
latency_ms = {{ better = "lower", unit = "ms" }}
{guardrail} = {{ better = "lower" }}
"""
NODE = """
import os, signal, sys, time
import switchback

name, cluster, fate = sys.argv[1:4]
with switchback.connect(cluster) as node:
    print(node.wait_ready(90), flush=True)
    start = int(input())
    at, end = (start + float(each) for each in sys.argv[4:])
    while time.time() < end:
        request = node.begin()
        treated = request.arm(name) == "treatment"
        if fate == "serves" or fate == "fails" or (fate == "vanishes" and cluster == "off"):
            request.record(latency_ms=10 - 2 * treated, error=int(treated and fate == "fails"))
        if time.time() > at and (fate == "vanishes" or (fate == "is killed" and treated)):
            os.kill(os.getpid(), signal.SIGKILL)
        if time.time() > at and fate == "freezes":
            fate = "is idle"
            node.begin().record(latency_ms=10, error=0)
            os.kill(os.getpid(), signal.SIGSTOP)
        time.sleep(0.02 - time.time() % 0.02)
"""


@pytest.mark.usefixtures("one_server")
def test_each_mishap_gets_its_own_verdict(cli, tmp_path):
    nodes, starts = {}, {}

    def node(name, fate="serves", at_s=0, cluster=None):
        spool = tmp_path / f"disk-{len(nodes)}"
        command = [sys.executable, "-c", NODE, name, cluster or name, fate, str(at_s), str(SECONDS + 0.5)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        process = subprocess.Popen(command, env=os.environ | {"SWITCHBACK_SPOOL": str(spool)}, **pipes)
        nodes[process] = name
        return process

    try:
        for name in ("deploys", "kills", "misspelt"):
            node(name)
        node("errors", "fails")
        for at_s in (5, 5, 13):
            node("deploys", "vanishes", at_s)
        node("deploys", "vanishes", 20, "off")
        frozen = node("deploys", "freezes", 9)
        for pair in range(6):
            node("kills", "is killed", 4 * pair)
        assert [each.stdout.readline() for each in nodes] == ["True\n"] * len(nodes)
        for name in ("deploys", "kills", "errors", "misspelt"):
            text = EXPERIMENT.format(
                name=name,
                clusters=json.dumps([name, "off"] if name == "deploys" else [name]),
                seconds=SECONDS,
                guardrail="erorr" if name == "misspelt" else "error",
            )
            starts[name] = create_now(text)
        for each, name in nodes.items():
            print(starts[name], file=each.stdin, flush=True)
        time.sleep(starts["deploys"] + SECONDS - time.time())
        frozen.send_signal(signal.SIGCONT)
        for each in nodes:
            each.wait(60)
    finally:
        for each in nodes:
            each.kill()

    def final(name):
        while json.loads((done := cli("results", name, "--json", "--exit-code", check=False)).stdout)[
            "running"
        ]:
            time.sleep(0.5)
        return done.returncode, json.loads(done.stdout)

    code, found = final("deploys")
    assert (code, found["verdict"]) == (0, "better"), found["reasons"]
    assert found["effect"] == pytest.approx(-2) and sum(found["late"].values()) > 0
    assert "off has reported nothing" in " ".join(found["reasons"])
    assert cli("results", "deploys", "--html", tmp_path / "report.html").stdout.startswith(found["headline"])
    assert all(
        sentence in (tmp_path / "report.html").read_text() for sentence in found["headline"].split(". ")
    )

    code, found = final("kills")
    assert (code, found["verdict"]) == (12, "withheld") and "nodes die more often" in found["headline"]
    code, found = final("errors")
    assert (code, found["verdict"]) == (14, "harmful") and "error from 0% to 100%" in found["headline"]
    code, found = final("misspelt")
    assert (code, found["verdict"]) == (12, "withheld") and "erorr has no valid data" in found["headline"]
