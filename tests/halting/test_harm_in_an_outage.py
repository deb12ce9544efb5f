"""Harm that begins while real servers have no quorum."""

import threading
from contextlib import ExitStack

import pytest

import switchback
from tests.server.test_workers import processes_of
from tests.waiting import etcd_processes, until
from verification.harness.creating import create_file_soon

FILE = """
name = "x"
clusters = ["a", "b"]
start = {start}
block = "1h"
duration = "2d"
seed = 1
coin = "matched"
primary = "error"
metrics.error = {{ better = "lower", halt_above = 0.05 }}
"""


@pytest.fixture
def node(install, tmp_path):
    """It runs treatment. The servers' harm watch may not have started yet."""
    install.up(3)
    create_file_soon(FILE.format, 8)
    with ExitStack() as stack:
        nodes = [switchback.connect(cluster, spool_dir=tmp_path / "spool") for cluster in "ab"]
        for each in nodes:
            stack.callback(each.close, timeout=0)
        yield until(lambda: [each for each in nodes if each.begin().arm("x") == "treatment"])[0]


def fail_until_withdrawn(node):
    deadline = threading.Event()
    (timer := threading.Timer(45, deadline.set)).start()
    while (request := node.begin()).arm("x") == "treatment":
        request.record(error=1)
        if deadline.wait(0.02):
            raise TimeoutError("it still runs treatment")
    timer.cancel()


@pytest.mark.parametrize("has_watch", [True, False])
def test_harm_is_withdrawn_while_etcd_is_down_and_the_suspension_is_stored_later(
    node, install, cli, tmp_path, has_watch
):
    """No watch can start without etcd. Then the node itself must withdraw."""
    logs = list(install.folder.glob("servers/*/log"))
    until(lambda: not has_watch or any("now watching for harm" in log.read_text() for log in logs))
    with ExitStack() as stack:
        members = etcd_processes(tmp_path)
        assert members
        for process in members:
            process.suspend()
            stack.callback(process.resume)
        for name in () if has_watch else ("s1", "s2", "s3"):
            for reader in processes_of(install, name, "reader", "1"):
                reader.kill()
        fail_until_withdrawn(node)
    assert until(lambda: "suspend" in cli("history", check=False).stdout.lower())


def test_harm_is_withdrawn_without_a_quorum(node, install):
    install.kill("s2")
    install.kill("s3")
    fail_until_withdrawn(node)
