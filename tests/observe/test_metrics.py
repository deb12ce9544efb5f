"""Scrapes of real servers, workers and agents, through the faults that they are there to show."""

import json
import signal
import subprocess
import sys
import time

from msgspec.structs import replace

import switchback
from switchback.server.placement.workers import CORES_VARIABLE
from tests.agent.rig import Agent
from tests.observe.asking import Api, check_names, samples, values
from tests.waiting import until

DYING_NODE = """
import os, signal, sys, time, switchback
node = switchback.connect("a", name="dying", spool_dir=sys.argv[1])
assert node.wait_ready(60)
time.sleep(max(0, float(sys.argv[2]) - time.time()))
for _ in range(7):
    node.begin().record(x=1)
os.kill(os.getpid(), signal.SIGKILL)
"""


def servers_of(install):
    return [Api(url, install.config.reader_token, install.config.tls()) for url in install.config.api]


def once_counted(server):
    """Sums from the first scrape that has the owner's series. One that is a second late is left out."""
    text = until(lambda: samples(scrape := server.scrape(), "measurements_total", worker="1") and scrape)
    return lambda name, **labels: sum(values(text, name, **labels))


def test_three_servers_with_workers_then_two_then_one(install, bare_rig, tmp_path, monkeypatch):
    monkeypatch.setenv(CORES_VARIABLE, "4")
    install.up(3)
    servers = servers_of(install)

    def everywhere(name, **labels):
        return [sample for server in servers for sample in samples(server.scrape(), name, **labels)]

    def total(name, **labels):
        return sum(sample.value for sample in everywhere(name, **labels))

    until(lambda: total("worker_up") == 9 and total("ready") == 9)
    bare_rig.create()
    nodes = []
    try:
        while not total("measurements_total", answer="acknowledged", worker="1"):
            assert len(nodes) < 100
            nodes.append(switchback.connect(f"c{len(nodes)}", spool_dir=tmp_path / "spool"))
            for _ in range(10):
                nodes[-1].begin().record(x=0.123456789)
            assert nodes[-1].flush(60)
        until(lambda: total("cluster_streams", state="connected") == len(nodes))
        until(lambda: total("shards", state="serving") == len(nodes) + 2)
        assert 0 < until(lambda: total("measurements_total", answer="acknowledged")) <= 10 * len(nodes)
    finally:
        for node in nodes:
            node.close(60)

    def a_full_scrape():
        not_always_there = "cluster_streams", "storage_short_packs", "storage_lost_bytes", "etcd_size_bytes"
        texts = (server.scrape() for server in servers)
        return next((text for text in texts if all(values(text, name) for name in not_always_there)), None)

    check_names(until(a_full_scrape), agent=False)
    until(lambda: total("etcd_up") == 9)
    assert len({sample.labels["member"] for sample in everywhere("etcd_up")}) == 3

    install.kill("s3")
    until(lambda: values(servers[0].scrape(), "server_up", server="s3") == [0])
    until(lambda: sorted(values(servers[0].scrape(), "etcd_up")) == [0, 1, 1])

    install.kill("s2")
    # The probe also fails for a worker, which may miss the quorum a moment before the main process does.
    until(lambda: values(servers[0].scrape(), "ready", worker="0") == [0])
    assert servers[0].send("GET", "/health/ready", token="")[0] == 503
    assert servers[0].send("GET", "/health/live", token="")[0] == 200
    assert servers[0].send("GET", "/metrics", token="guess")[0] in (401, 503)


def test_counts_are_exact_and_show_no_value(one_server, bare_rig, tmp_path):
    (server,) = servers_of(one_server)
    config = one_server.config
    assert server.send("GET", "/metrics", token="")[0] == 401
    assert server.send("GET", "/metrics", token=config.node_token)[0] == 403

    def value(name, **labels):
        return sum(values(server.scrape(), name, **labels))

    bare_rig.create(metrics=("secret_metric",))

    def refuse(*_):
        raise RuntimeError("cannot flip")

    good = switchback.connect("a", spool_dir=tmp_path / "good")
    bad = switchback.connect("b", spool_dir=tmp_path / "bad", on_flip=refuse, shared=False)
    try:

        def only_the_bad_is_unconfirmed():
            for node in good, bad:
                node.begin().record(secret_metric=987654.0)
            found = samples(server.scrape(), "cluster_unconfirmed_streams")
            return {sample.labels["cluster"]: sample.value for sample in found} == {"a": 0, "b": 1}

        until(only_the_bad_is_unconfirmed)
        assert good.flush(60) and bad.flush(60)
        recorded = good.stats().recorded + bad.stats().recorded
        of_owner = once_counted(server)
        assert of_owner("measurements_total", answer="acknowledged") == recorded
        assert of_owner("commit_duration_seconds_count") > 0 == of_owner("sealed_measurements_total")
        assert all(
            of_owner("commit_phase_seconds_sum", phase=each) for each in ("step", "segments", "metadata")
        )
        assert not any(word in server.scrape() for word in ("secret_metric", "treatment", "control"))
    finally:
        good.close(60)
        bad.close(0)

    stranger = switchback.connect("a", config=replace(config, node_token="no"), spool_dir=tmp_path / "no")
    try:
        until(lambda: value("refusals_total", code="denied"))
    finally:
        stranger.close(0)


def test_a_dead_node_shows_as_lag_then_as_missing_then_as_late(one_server, bare_rig, tmp_path):
    (server,) = servers_of(one_server)

    def value(name, **labels):
        return sum(values(server.scrape(), name, **labels))

    bare_rig.create(block="2s")
    start_s = bare_rig.json("schedule", "e")["start_us"] / 1e6
    command = [sys.executable, "-c", DYING_NODE, tmp_path / "spool", str(start_s + 0.1)]
    assert subprocess.run(command).returncode == -signal.SIGKILL
    died_s = time.time()
    until(lambda: value("cluster_streams", cluster="a", state="away") == 1)
    until(lambda: value("cluster_seal_lag_seconds", cluster="a") > 4)
    assert value("missing_streams_total") == 0
    bare_rig.cli("mark", "a", "dying")
    bare_rig.sealed_past("e", "a", died_s)
    until(lambda: value("missing_streams_total") and value("cluster_seal_lag_seconds", cluster="a") < 4)
    with switchback.connect("a", spool_dir=tmp_path / "spool"):  # It sends what the dead node left.
        until(lambda: value("measurements_total") == 7)
    late = sum(block["late"] for block in bare_rig.json("blocks", "e", "--cluster", "a"))
    of_owner = once_counted(server)
    assert of_owner("measurements_total", answer="late") == late == 7 - of_owner("sealed_measurements_total")


def test_an_agent_with_only_a_cache(rig, cache, one_server, monkeypatch):
    monkeypatch.setenv("SWITCHBACK_AGENT_TOKEN", "sesame")
    cluster = rig.create()
    process = Agent(rig, "--cluster", cluster, "--valkey", cache.url, "--monitor", 0)
    (line,) = (json.loads(line) for line in process.said().splitlines() if "for health" in line)
    assert (line["component"], line["cluster"]) == ("agent", cluster)
    agent = Api(line["msg"].split()[1], "sesame")
    assert agent.send("GET", "/metrics", token="")[0] == 401
    assert agent.send("POST", "/v1/record", {})[0] == 404
    until(lambda: agent.send("GET", "/health/ready", token="")[0] == 200)
    until(lambda: values(agent.scrape(), "agent_cache_confirmed", cluster=cluster, experiment="e") == [1])
    check_names(agent.scrape(), agent=True)
    cache.kill()
    until(lambda: values(agent.scrape(), "agent_cache_confirmed") == [0])
    one_server.kill("s1")
    until(lambda: values(agent.scrape(), "agent_connected") == [0])
    assert agent.send("GET", "/health/live", token="")[0] == 200
