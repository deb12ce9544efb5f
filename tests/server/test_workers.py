"""A server's workers: real ones, that are killed, paused and orphaned."""

import json
import signal
from contextlib import suppress

import psutil
import pytest
from msgspec.structs import replace

import switchback
from switchback.cli.client import Client
from switchback.server.placement.workers import CORES_VARIABLE
from tests.waiting import alive, processes_with, until


def processes_of(install, name, *slot):
    """With no slot, the server's own process."""
    command = ["-m", "switchback.server", str(install.bundle(name).settings_file), *slot]
    return processes_with(lambda words: words[1:] == command)


def has_callers(worker):
    connections = worker.net_connections()
    port = min((c.laddr.port for c in connections if c.status == "LISTEN"), default=None)
    return any(c.status == "ESTABLISHED" and c.laddr.port == port for c in connections)


@pytest.mark.parametrize("role", ["owner", "door"])
@pytest.mark.parametrize("servers", [1, 3])
def test_nothing_is_lost_with_a_worker(servers, role, install, cli, tmp_path, monkeypatch):
    monkeypatch.setenv(CORES_VARIABLE, "4")
    monkeypatch.setenv("SWITCHBACK_CONFIG", str(install.config_path))
    install.up(servers)
    nodes = {}

    def busy_worker():
        """Bring new clusters until one falls to the worker."""
        workers = until(lambda: processes_of(install, "s1", role, "1"))
        until(lambda: any(each.status == "LISTEN" for each in workers[0].net_connections()))
        while not has_callers(workers[0]):
            assert len(nodes) < 200
            cluster = f"cache-{len(nodes)}"
            nodes[cluster] = switchback.connect(cluster, spool_dir=tmp_path / "spool")
            assert nodes[cluster].wait_ready(60)
        return workers[0]

    def all_get_through():
        for node in nodes.values():
            node.begin().record(latency_ms=1.0)
        assert all(node.flush(60) for node in nodes.values())

    try:
        worker = busy_worker()
        all_get_through()

        def whole_status():
            status = json.loads(cli("status", "--json").stdout)["servers"]
            return sum(server["streams"] for server in status) == len(nodes) and status

        status = until(whole_status)
        assert len(status) == servers and worker.pid in status[0]["pids"]
        assert {cluster for server in status for cluster in server["shards"]} == nodes.keys()
        for number, (cluster, node) in enumerate(nodes.items()):
            api = install.config.api[number % servers :][:1]
            roster = Client(replace(install.config, api=api)).get(f"/v1/clusters/{cluster}/nodes")
            assert [each["stream"] for each in roster] == [node.stats().stream]

        worker.send_signal(signal.SIGSTOP)
        all_get_through()
        with suppress(psutil.NoSuchProcess):  # It is replaced if a node's calls keep landing on it.
            worker.send_signal(signal.SIGCONT)
        all_get_through()

        (worker := busy_worker()).kill()
        all_get_through()
        until(lambda: not alive(worker))

        worker = busy_worker()
        processes_of(install, "s1")[0].kill()
        until(lambda: not alive(worker))
        all_get_through()
        assert all(node.stats().acknowledged == node.stats().recorded for node in nodes.values())
    finally:
        for node in nodes.values():
            node.close(timeout=5)


@pytest.mark.parametrize("role", ["owner", "door"])
def test_a_worker_that_stays_paused_is_replaced_and_none_outlives_down(role, install):
    install.up(1)
    (paused,) = until(lambda: processes_of(install, "s1", role, "1"))
    paused.send_signal(signal.SIGSTOP)
    until(lambda: not alive(paused))
    (replacement,) = until(lambda: processes_of(install, "s1", role, "1"))
    install.down()
    assert not alive(replacement)
