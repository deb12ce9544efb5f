"""A server's workers: how many there are, and real ones that are killed, paused and orphaned."""

import json
import signal
import time

import psutil
import pytest
from msgspec.structs import replace

import switchback
from switchback.cli.client import Client
from switchback.server.placement import crew
from switchback.server.placement.crew import GROW_AFTER_S, SHRINK_AFTER_S, UNEXPLAINED_AFTER_S, Sizer


def settled(sizer, processes, busy_cores, seconds, demand_cores=0.0):
    for _ in range(seconds):
        processes = sizer.wanted(processes, min(busy_cores, processes), demand_cores)
    return processes


def test_a_light_load_and_a_short_burst_start_no_worker():
    sizer = Sizer(8)
    assert settled(sizer, 1, 0.6, 300) == 1
    assert settled(sizer, 1, 5, GROW_AFTER_S - 1, demand_cores=5) == 1


def test_work_that_demand_does_not_explain_must_last_longer():
    sizer = Sizer(8)
    assert settled(sizer, 1, 1, UNEXPLAINED_AFTER_S - 1, demand_cores=0.2) == 1
    assert settled(sizer, 1, 1, 1, demand_cores=0.2) == 2


@pytest.mark.parametrize(("busy_cores", "most", "expected"), [(0.9, 8, 2), (3, 8, 5), (30, 8, 8), (30, 1, 1)])
def test_workers_are_added_until_none_is_busy_or_the_cores_run_out(busy_cores, most, expected):
    sizer = Sizer(most)
    assert settled(sizer, 1, busy_cores, 4 * GROW_AFTER_S, demand_cores=busy_cores) == expected
    assert settled(sizer, expected, busy_cores, 10 * SHRINK_AFTER_S) == expected


def test_workers_retire_one_at_a_time_but_not_while_their_nodes_are_only_cut_off():
    sizer = Sizer(8)
    assert settled(sizer, 3, 0.1, 5 * SHRINK_AFTER_S, demand_cores=1.5) == 3
    assert settled(sizer, 3, 0.1, SHRINK_AFTER_S) == 2
    assert settled(sizer, 2, 0.1, SHRINK_AFTER_S) == 1


def until(condition, patience_s=90):
    deadline_s = time.monotonic() + patience_s
    while not (result := condition()):
        assert time.monotonic() < deadline_s
        time.sleep(0.2)
    return result


def alive(process):
    return process.is_running() and process.status() != psutil.STATUS_ZOMBIE


def processes_of(install, name):
    """The server's own process, and its workers."""
    command = ["-m", "switchback.server", str(install.bundle(name).settings_file)]
    found = [p for p in psutil.process_iter(["cmdline"]) if (p.info["cmdline"] or [])[1:4] == command]
    return [p for p in found if not p.info["cmdline"][4:]], [p for p in found if p.info["cmdline"][4:]]


def serves_nodes(worker):
    connections = worker.net_connections()
    port = min((c.laddr.port for c in connections if c.status == "LISTEN"), default=None)
    return any(c.status == "ESTABLISHED" and c.laddr.port == port for c in connections)


@pytest.mark.parametrize("servers", [1, 3])
def test_workers_own_shards_and_nothing_is_lost_with_them(servers, install, cli, tmp_path, monkeypatch):
    monkeypatch.setenv(crew.LEAST_VARIABLE, "1")
    monkeypatch.setenv("SWITCHBACK_CONFIG", str(install.config_path))
    install.up(servers)
    nodes = {}

    def busy_worker():
        """Idle shards are not worth moving, so bring new clusters until one falls to the worker."""
        workers = until(lambda: processes_of(install, "s1")[1])
        while not serves_nodes(workers[0]):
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
        worker.send_signal(signal.SIGCONT)
        all_get_through()

        (worker := busy_worker()).kill()
        all_get_through()
        until(lambda: not alive(worker))

        worker = busy_worker()
        processes_of(install, "s1")[0][0].kill()
        until(lambda: not alive(worker))
        all_get_through()
        assert all(node.stats().acknowledged == node.stats().recorded for node in nodes.values())
    finally:
        for node in nodes.values():
            node.close(timeout=5)


def test_a_worker_that_stays_paused_is_replaced_and_none_outlives_down(install, monkeypatch):
    monkeypatch.setenv(crew.LEAST_VARIABLE, "1")
    install.up(1)
    (paused,) = until(lambda: processes_of(install, "s1")[1])
    paused.send_signal(signal.SIGSTOP)
    until(lambda: not alive(paused))
    (replacement,) = until(lambda: processes_of(install, "s1")[1])
    install.down()
    assert not alive(replacement)
