"""`test_jump_ahead` once more, with real processes and the commands."""

import signal
import subprocess
import sys

import pytest

from switchback.cli.client import Client
from tests.backup.test_restore import CLUSTERS
from tests.fleet.test_live import create
from tests.waiting import strike, until
from verification.harness.wall_clock import WallClock

NODE = f"""
import switchback, time
node = switchback.connect({CLUSTERS[0]!r}, name="far", spool_dir="spool")
while not (request := node.begin()).stamps:
    request.discard()
    time.sleep(0.1)
request.record(hit=1)
print(node.flush(60), flush=True)
time.sleep(600)
"""


def behind_s():
    return Client().get("/v1/clock")["by_us"] / 1e6


@pytest.fixture
def silent_node(install, tmp_path, monkeypatch):
    """It has a grant for `e`. Fleet time is then a day behind the server's wall clock."""
    wall = WallClock(tmp_path / "wall")
    with monkeypatch.context() as patch:
        for name, value in wall.environment.items():
            patch.setenv(name, value)
        install.up(1)
    create("e", {"policy": "lru"}, {"policy": "lfu"}, blocks=600)
    with subprocess.Popen([sys.executable, "-c", NODE], cwd=tmp_path, stdout=subprocess.PIPE) as node:
        try:
            if node.stdout.readline() != b"True\n":
                pytest.fail("The node has no grant.")
            strike(node, signal.SIGSTOP)
            wall.set(86_400)
            until(lambda: behind_s() > 86_000)
            yield node
        finally:
            node.kill()


def test_halt_names_a_frozen_node_after_clock_accept(silent_node, cli):
    cli("clock", "--accept")
    until(lambda: abs(behind_s()) < 1)
    halted = cli("halt", "e", check=False)
    assert halted.returncode == 1 and "(far)" in halted.stderr
