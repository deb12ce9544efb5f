"""A reader that is killed or paused costs only time. Halts go through, and the harm watch goes on."""

import json
import signal
import threading
import time
from contextlib import ExitStack, suppress
from functools import partial

import psutil

import switchback
from switchback.cli.client import Client
from switchback.wire.stamp import Status
from tests.server.test_workers import processes_of
from tests.waiting import alive, until, until_stamped
from verification.harness.creating import create_file_soon

CLUSTERS = [f"cache-{number}" for number in range(4)]
FILE = """
name = "{name}"
clusters = {clusters}
start = {start}
seed = 1
coin = "matched"
primary = "{name}"
{more}
"""
EXPERIMENTS = {
    "done": 'block = "1s"\nduration = "8s"\nmetrics.done.better = "lower"',
    "stopped": 'block = "1h"\nduration = "2d"\nmetrics.stopped.better = "lower"',
    "slower": 'block = "1s"\nduration = "1h"\nmetrics.slower.better = "lower"',
    "harms": 'block = "1h"\nduration = "2d"\nmetrics.harms = { better = "lower", halt_above = 0.05 }',
}


def create(name):
    create_file_soon(
        partial(FILE.format, name=name, clusters=json.dumps(CLUSTERS), more=EXPERIMENTS[name]), 5
    )


def test_the_only_reader_is_paused_and_then_killed(install, cli, tmp_path):
    install.up(1)
    create("done")
    create("stopped")
    with ExitStack() as stack:
        done = threading.Event()
        nodes = [switchback.connect(cluster, spool_dir=tmp_path / "spool") for cluster in CLUSTERS]
        for node in nodes:
            stack.callback(node.close, timeout=0)

        def serve():
            while not done.wait(0.02):
                for request in (node.begin() for node in nodes):
                    harms = request.arm("harms") == "treatment"
                    request.record(done=1.0, stopped=1.0, harms=harms)

        (serving := threading.Thread(target=serve)).start()
        stack.callback(serving.join)
        stack.callback(done.set)

        def halted_on_every_node(count):
            return all(sum(s.status is Status.HALTED for s in node.begin().stamps) == count for node in nodes)

        client = Client(patience_s=60)
        until(lambda: not client.get("/v1/experiments/done/results")["running"])
        before = client.get("/v1/experiments/done/results")
        (server,) = processes_of(install, "s1")

        create("harms")
        until(lambda: any(node.begin().arm("harms") == "treatment" for node in nodes))
        for fault in signal.SIGSTOP, signal.SIGKILL:
            (reader,) = processes_of(install, "s1", "reader", "1")
            reader.send_signal(fault)
            cli("halt", "stopped")
            assert client.get("/v1/experiments/done/results") == before
            assert not alive(reader)
        assert until(lambda: client.get("/v1/experiments/harms")["trip"])["rule"] == "halt_above"
        until(lambda: halted_on_every_node(2))
        assert alive(server)

        (replacement,) = processes_of(install, "s1", "reader", "1")
        server.kill()
        until(lambda: not alive(replacement))


def test_a_worse_verdict_halts_with_nobody_asking_though_the_reader_dies(install, cli, tmp_path):
    """The slowdown is under the harm watch's bar."""
    install.up(1)
    with ExitStack() as stack:
        nodes = [switchback.connect(cluster, spool_dir=tmp_path / "spool") for cluster in CLUSTERS]
        for node in nodes:
            stack.callback(node.close, timeout=0)

        def serve():
            """At a fixed rate, or the traffic check could take this test's own polling for an effect."""
            due_s = time.time()
            while not done.wait((due_s := due_s + 0.02) - time.time()):
                for request in (node.begin() for node in nodes):
                    request.record(slower=17 if request.arm("slower") == "treatment" else 10)

        assert all(node.wait_ready(90) for node in nodes)
        client, done = Client(patience_s=60), threading.Event()
        (serving := threading.Thread(target=serve)).start()
        stack.callback(serving.join)
        stack.callback(done.set)
        create("slower")
        until_stamped(nodes)
        until(lambda: client.get("/v1/experiments/slower")["block"] >= 4)
        (reader,) = processes_of(install, "s1", "reader", "1")
        reader.kill()
        until_stamped(nodes, Status.HALTED)
    summary, found = client.get("/v1/experiments/slower"), client.get("/v1/experiments/slower/results")
    assert (summary["trip"], summary["halting_verdict"]["verdict"], found["verdict"]) == (
        None,
        "worse",
        "worse",
    )
    assert "its verdict was `worse`" in cli("history", "slower").stdout


def test_status_and_halts_need_no_reader(install):
    install.up(1)
    create("stopped")
    client, done = Client(), threading.Event()

    def stop_every_reader():
        while not done.wait(0.02):
            for reader in processes_of(install, "s1", "reader", "1"):
                with suppress(psutil.NoSuchProcess):
                    reader.suspend()

    (stopping := threading.Thread(target=stop_every_reader)).start()
    try:
        status = until(lambda: (s := client.get("/v1/status"))["experiments"][0]["state"] == "running" and s)
        assert status["servers"][0]["up"]
        until(lambda: any(map(is_about_unread_seals, client.get("/v1/status")["attention"])))
        assert client.post("/v1/experiments/stopped/halt")["state"] == "halted"
    finally:
        done.set()
        stopping.join()


def is_about_unread_seals(concern):
    return concern["kind"] == "install" and concern["experiments"] == ["stopped"]
