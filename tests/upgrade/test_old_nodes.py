"""Nodes of the last release go on reporting to today's servers, and spools of any release are delivered.

Each sdk-VERSION.tar.gz is a `git archive` of that release: pyproject.toml, sdk/, and the sources of the SDK.
"""

import json
import signal
import subprocess
import sys
import tarfile
import zipfile
from contextlib import contextmanager
from pathlib import Path

import pytest
from msgspec.structs import astuple

import switchback
from switchback.cli.blocks import sealed_blocks
from switchback.cli.client import Client
from switchback.deploy.remote import not_working
from tests.waiting import strike, until

LAST_RELEASE = "0.8.0"
NODES, ROWS = 30, 10
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
FILE = """
name = "e"
clusters = ["a", "b", "c"]
start = "now"
block = "4s"
washout = "0s"
duration = "400s"
seed = 1
primary = "x"
metrics.x.better = "lower"
arms.control.size = 0
arms.treatment.size = 1
"""
PROGRAM = f"""
import os, sys, time, switchback
assert switchback.__file__.startswith(os.getcwd())
nodes = [switchback.connect("abc"[number % 3]) for number in range({NODES})]
assert all(node.wait_ready(90) for node in nodes)

def statuses():
    # A node whose clock has not reached the start has no stamp, and shows here as empty text.
    return {{" ".join(stamp.status.name for stamp in node.begin().stamps) for node in nodes}}

for line in sys.stdin:
    end_s = time.monotonic() + 60
    while statuses() != {{line.strip()}}:
        assert time.monotonic() < end_s, statuses()
        time.sleep(0.05)
    if line == "CONFIRMED\\n":
        for node in nodes * {ROWS}:
            node.begin().record(x=1)
        assert all(node.flush(60) for node in nodes)
    print(sum(node.stats().acknowledged for node in nodes), flush=True)
assert all(node.close(60) for node in nodes)
"""
SHARED = """
import sys, time, switchback
applied = []
node = switchback.connect("a", name="old", on_flip=lambda name, arm, settings: applied.append(arm))
while [stamp.status.name for stamp in node.begin().stamps] != ["EXPIRED"]:
    time.sleep(0.05)
print("expired", flush=True)
sys.stdin.readline()
assert node.close(60) and applied[-1:] != ["treatment"]
"""
KILLED = f"""
import os, time, switchback
node = switchback.connect("b")
assert node.wait_ready(90)
while [stamp.status.name for stamp in node.begin().stamps] != ["CONFIRMED"]:
    time.sleep(0.05)
for _ in range({ROWS}):
    node.begin().record(x=1)
os.kill(os.getpid(), 9)
"""


def built(release, tmp_path):
    with tarfile.open(Path(__file__).with_name(f"sdk-{release}.tar.gz")) as archive:
        archive.extractall(source := tmp_path / "source", filter="data")
    build = ["wheel", "-q", "--no-deps", "--no-build-isolation", "--no-index", "./sdk"]
    subprocess.run([sys.executable, "-m", "pip", *build], cwd=source, check=True)
    (wheel,) = source.glob("switchback_sdk-*.whl")
    zipfile.ZipFile(wheel).extractall(tmp_path / "site")
    return tmp_path / "site"


def create(cli, tmp_path, monkeypatch):
    monkeypatch.setenv("SWITCHBACK_SPOOL", str(tmp_path / "spools"))
    (tmp_path / "e.toml").write_text(FILE)
    cli("create", tmp_path / "e.toml")


@contextmanager
def frozen_if(is_frozen, app):
    """Its nodes then send no receipt."""
    if is_frozen:
        strike(app, signal.SIGSTOP)
    try:
        yield
    finally:
        app.send_signal(signal.SIGCONT)


def test_a_shared_callback_is_kept_on_control_and_a_dead_node_s_spool_is_delivered(
    one_server, cli, tmp_path, monkeypatch
):
    old_sdk = built("0.5.0", tmp_path)
    create(cli, tmp_path, monkeypatch)
    client = Client()

    def seals(cluster):
        return [each for each in sealed_blocks(client, "e") if each.cluster == cluster]

    def advice():
        return " ".join(each["text"] for each in client.get("/v1/status")["attention"])

    with subprocess.Popen([sys.executable, "-c", SHARED], cwd=old_sdk, **PIPES) as app:
        assert subprocess.run([sys.executable, "-c", KILLED], cwd=old_sdk).returncode == -signal.SIGKILL
        with switchback.connect("b"), switchback.connect("a") as neighbour:
            assert app.stdout.readline() == "expired\n"
            until(lambda: "old of a has a shared on_flip" in advice())

            def is_excluded():
                neighbour.begin().record(x=1)
                return any(each.excluded.get("cache_unconfirmed") for each in seals("a"))

            until(is_excluded)
            until(lambda: sum(sum(astuple(each.counts)) for each in seals("b")) == ROWS)
        print(file=app.stdin, flush=True)
    assert app.returncode == 0 and not any(each.counts.included for each in seals("a"))
    assert "`switchback mark a on_flip --gone`" in advice() and "LEFT ON TREATMENT" not in advice()
    cli("mark", "a", "on_flip", "--gone")
    until(lambda: "on_flip" not in advice())


@pytest.mark.parametrize("release", ["0.7.0", "0.8.0"])
def test_a_dead_node_s_spool_is_delivered(release, one_server, cli, tmp_path, monkeypatch):
    old_sdk = built(release, tmp_path)
    create(cli, tmp_path, monkeypatch)
    assert subprocess.run([sys.executable, "-c", KILLED], cwd=old_sdk).returncode == -signal.SIGKILL
    with switchback.connect("b"):
        client = Client()
        until(lambda: sum(sum(astuple(each.counts)) for each in sealed_blocks(client, "e")) == ROWS)


@pytest.mark.parametrize("unheard", ["abc", ""])
def test_they_report_through_failovers_and_hear_a_halt(unheard, three_servers, cli, tmp_path, monkeypatch):
    old_sdk = built(LAST_RELEASE, tmp_path)
    create(cli, tmp_path, monkeypatch)
    with subprocess.Popen([sys.executable, "-c", PROGRAM], cwd=old_sdk, **PIPES) as app:

        def acknowledged_once(status):
            print(status, file=app.stdin, flush=True)
            return int(app.stdout.readline())

        assert acknowledged_once("CONFIRMED") == NODES * ROWS
        three_servers.send(signal.SIGSTOP, "s1")
        assert acknowledged_once("CONFIRMED") == 2 * NODES * ROWS
        three_servers.send(signal.SIGCONT, "s1")
        # After a pause of ten seconds it has lost its vote, though it still passes for ready.
        until(lambda: not not_working(three_servers.bundle("s1").tls(), three_servers.manifest().servers))
        three_servers.kill("s2")
        assert acknowledged_once("CONFIRMED") == 3 * NODES * ROWS
        with frozen_if(unheard, app):
            halted = cli("halt", "e", "--json", check=False)
        named = [(each["kind"], each["cluster"]) for each in json.loads(halted.stdout)["exposures"]]
        assert (halted.returncode, named) == (int(bool(unheard)), [("nodes", each) for each in unheard])
        assert acknowledged_once("HALTED") == 3 * NODES * ROWS
    assert app.returncode == 0

    def seals():
        return json.loads(cli("blocks", "e", "--json").stdout)

    until(lambda: sum(sum(seal["counts"].values()) for seal in seals()) == 3 * NODES * ROWS)
    assert not any(seal["missing"] for seal in seals())


@pytest.mark.parametrize("unheard", ["abc", ""])
def test_they_obey_a_pause_and_its_end(unheard, one_server, cli, tmp_path, monkeypatch):
    old_sdk = built(LAST_RELEASE, tmp_path)
    create(cli, tmp_path, monkeypatch)
    with subprocess.Popen([sys.executable, "-c", PROGRAM], cwd=old_sdk, **PIPES) as app:

        def wait_for(status):
            print(status, file=app.stdin, flush=True)
            assert app.stdout.readline()

        wait_for("CONFIRMED")
        with frozen_if(unheard, app):
            paused = cli("pause", "e", "--reason", "paged", check=False)
        named = paused.stderr.count(f"reached {NODES // 3} nodes of")
        assert (paused.returncode, named) == (int(bool(unheard)), len(unheard)), paused.stderr
        wait_for("SUSPENDED")
        cli("resume", "e")
        wait_for("CONFIRMED")
    assert app.returncode == 0
