"""The agent damages no cache, and leaves none on treatment unnoticed. Real caches, agents and servers."""

import contextlib
import json
import resource
import shutil
import signal
import socket
import subprocess
import time

import psutil
import pytest

from switchback.config import load_config
from switchback.wire.addresses import host_and_port
from tests.agent.rig import LFU, LRU, POLICIES, Agent, Cache, free_port, program
from tests.observe.asking import Api, values
from tests.waiting import alive, strike, until

SIZED = f'{POLICIES}\ncontrol.maxmemory = "4mb"\ntreatment.maxmemory = "4mb"'
CONTAINER = "unshare", "--user", "--map-root-user", "--pid", "--fork"


def treating(rig, cache, *options, under=(), **experiment):
    cluster = rig.create(**experiment)
    agent = Agent(rig, "--cluster", cluster, "--name", "v", "--valkey", cache.url, *options, under=under)
    until(lambda: cache.policy() == LFU)
    return agent


def fill(cache):
    cache.client.mset({f"key-{number}": "x" * 10_000 for number in range(1000)})


def paid(rig):
    return json.loads(next(rig.control_files()).read_text())["control"] == {}


@pytest.fixture
def container():
    if not shutil.which("unshare") or subprocess.run([*CONTAINER, "true"]).returncode:
        pytest.skip("This machine allows no PID namespace.")
    return CONTAINER


@pytest.mark.parametrize("policy", ["volatile-lru", LRU, LFU])
def test_a_cache_that_differs_from_control_is_named_and_not_touched(rig, policy):
    cache = Cache(rig, f"maxmemory-policy {policy}", "maxmemory 200mb")
    fill(cache)
    agent = Agent(rig, "--cluster", rig.create(arms=SIZED), "--name", "v", "--valkey", cache.url)
    until(lambda: rig.json("status")["experiments"][0]["state"] == "running")
    time.sleep(1)
    assert (cache.client.dbsize(), cache.policy()) == (1000, policy)
    until(lambda: rig.troubles() == {"v": "differs_from_control"})
    assert "maxmemory is '209715200', and not '4mb'" in rig.cli("status").stdout
    assert "cmdstat_config|set" not in cache.client.info("commandstats")
    cache.client.config_set("maxmemory-policy", LRU, "maxmemory", "4mb")
    until(lambda: cache.policy() == LFU and not rig.troubles())
    cache.await_readings(5)
    assert not rig.troubles()
    assert agent.said().count("left alone") == 1


def test_a_value_that_an_operator_sets_during_treatment_stays(rig):
    cache = Cache(rig, "maxmemory 4mb")
    agent = treating(rig, cache, arms=SIZED)
    until(lambda: "It is on" in agent.said())
    cache.client.config_set("maxmemory", "200mb")
    fill(cache)
    until(lambda: cache.policy() == LRU or cache.client.dbsize() < 1000)
    assert cache.client.dbsize() == 1000
    until(lambda: rig.troubles() == {"v": "differs_from_control"})
    rig.cli("halt", "e")
    until(lambda: not rig.troubles())
    assert cache.client.config_get("maxmemory") == {"maxmemory": str(200 << 20)}


def test_a_treatment_that_reads_back_otherwise_is_taken_back(rig, cache):
    arms = 'control.events = ""\ntreatment.events = "Kg"'
    setting = "--setting", "events=notify-keyspace-events"
    agent = Agent(rig, "--cluster", rig.create(arms=arms), "--name", "v", "--valkey", cache.url, *setting)
    until(lambda: rig.troubles() == {"v": "unconfirmed"})
    assert "reads back as {'events': 'gK'}" in rig.cli("status").stdout
    agent.kill()
    until(lambda: paid(rig))
    assert cache.client.config_get("notify-keyspace-events") == {"notify-keyspace-events": ""}


def test_a_failover_by_sentinel_leaves_no_treatment_in_any_file(rig):
    primary = Cache(rig, "repl-diskless-sync-delay 0")
    replica = Cache(rig, f"replicaof 127.0.0.1 {primary.port}")
    caches, cluster, port = (primary, replica), rig.create(), free_port()
    for cache in caches:
        Agent(rig, "--cluster", cluster, "--valkey", cache.url)
    until(lambda: replica.client.info("replication")["master_link_status"] == "up")
    (rig.folder / "sentinel.conf").write_text(
        f"bind 127.0.0.1\nport {port}\nsentinel monitor m 127.0.0.1 {primary.port} 1\n"
        "sentinel down-after-milliseconds m 1000\nsentinel failover-timeout m 3000\n"
    )
    sentinel = rig.start(program("valkey-server"), "sentinel.conf", "--sentinel", stdout=subprocess.DEVNULL)
    until(lambda: "known-replica" in (rig.folder / "sentinel.conf").read_text())
    until(lambda: [cache.policy() for cache in caches] == [LFU, LFU])
    primary.client.execute_command("CLIENT PAUSE 4000")
    until(lambda: all(LFU in cache.file.read_text() for cache in caches))
    sentinel.kill()
    rig.cli("halt", "e")
    until(lambda: not any(LFU in cache.file.read_text() for cache in caches))
    for cache in caches:
        cache.kill()
        cache.start()
        assert cache.policy() == LRU


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_saved_treatment_is_undone_however_the_agent_ends(rig, cache, number):
    agent = treating(rig, cache)
    cache.client.config_rewrite()
    agent.process.send_signal(number)
    until(lambda: paid(rig))
    assert LFU not in cache.file.read_text()


def test_a_file_that_nobody_rewrote_is_not_rewritten(rig, cache):
    before = cache.file.read_text()
    treating(rig, cache)
    rig.cli("halt", "e")
    until(lambda: paid(rig))
    assert cache.file.read_text() == before


def test_a_saved_treatment_that_it_may_not_undo_is_named_and_watched(rig, monkeypatch):
    cache = Cache(rig, "user agent on >secret +info +config|get +config|set")
    cache.url = cache.url.replace("//", "//agent@")
    monkeypatch.setenv("SWITCHBACK_VALKEY_PASSWORD", "secret")
    treating(rig, cache)
    cache.client.config_rewrite()
    halted = rig.cli("halt", "e", check=False)
    assert halted.returncode == 1 and "Run CONFIG REWRITE" in halted.stderr
    until(lambda: cache.policy() == LRU and rig.troubles() == {"v": "left_on_treatment"})
    assert "Run CONFIG REWRITE" in rig.cli("status").stdout
    cache.kill()
    cache.start()
    until(lambda: cache.policy() == LRU and rig.troubles() == {"v": "left_on_treatment"})
    cache.client.config_rewrite()
    until(lambda: not rig.troubles())


def test_a_killed_container_is_named_until_a_fresh_one_restores_control(rig, cache, container):
    agent = treating(rig, cache, under=container)
    psutil.Process(agent.process.pid).children()[0].kill()
    agent.process.wait(60)
    assert rig.cli("halt", "e", check=False).returncode == 1
    shutil.rmtree(rig.folder / "state")
    assert cache.policy() == LFU
    assert "v, in the cluster" in (said := rig.cli("status").stdout) and "MAY BE LEFT ON TREATMENT" in said
    config = load_config()
    scrape = Api(config.api[0], config.admin_token, config.tls()).scrape()
    assert values(scrape, "cluster_cache_trouble", cache="v", trouble="left_on_treatment") == [1]
    agent.start()
    until(lambda: cache.policy() == LRU and not rig.troubles())


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_container_outlives_its_agent_until_control_is_back(rig, cache, container, number):
    agent = treating(rig, cache, "--timeout", "1s", under=container)
    family = psutil.Process(agent.process.pid).children(recursive=True)
    (watchdog,) = [process for process in family if "switchback.agent.targets.watchdog" in process.cmdline()]
    watchdog.parent().send_signal(number)
    assert agent.process.wait(60) == 128 + signal.SIGKILL
    assert (cache.policy(), rig.troubles()) == (LRU, {"v": "unconfirmed"})


def test_a_container_stops_in_order(rig, cache, container):
    agent = treating(rig, cache, under=container)
    psutil.Process(agent.process.pid).children()[0].terminate()
    assert (agent.process.wait(60), cache.policy()) == (0, LRU)


def test_a_halt_file_needs_no_server(rig, cache, one_server):
    treating(rig, cache)
    one_server.kill("s1")
    (halt_file := rig.folder / "state/switchback-halt").touch()
    until(lambda: cache.policy() == LRU)
    one_server.up(1)
    until(lambda: "A halt file" in rig.cli("status").stdout)
    halt_file.unlink()
    until(lambda: cache.policy() == LFU and not rig.troubles())


def test_the_watchdog_needs_no_folder(rig, cache):
    agent = treating(rig, cache)
    strike(agent.process, signal.SIGSTOP)
    shutil.rmtree(rig.folder / "state")
    agent.kill()
    until(lambda: cache.policy() == LRU, patience_s=30)


def test_an_agent_whose_folder_is_deleted_makes_it_again(rig, cache):
    agent = treating(rig, cache)
    (rig.folder / "state").rename(rig.folder / "deleted")
    shutil.rmtree(rig.folder / "deleted", ignore_errors=True)
    until(lambda: agent.said().count("keeps its state") == 2 and cache.policy() == LFU)
    assert not paid(rig)
    rig.cli("halt", "e")
    until(lambda: cache.policy() == LRU)
    assert agent.process.poll() is None and "stacktrace" not in agent.said()


def test_callers_cannot_take_the_descriptors_that_a_halt_needs(rig, cache, one_server):
    agent = treating(rig, cache, "--listen", 0)
    resource.prlimit(agent.process.pid, resource.RLIMIT_NOFILE, (64, 64))
    with contextlib.ExitStack() as callers:
        for _ in range(120):
            callers.enter_context(socket.create_connection(host_and_port(agent.url.removeprefix("http://"))))
        one_server.kill("s1")
        one_server.up(1)
        rig.cli("halt", "e")
        until(lambda: cache.policy() == LRU, patience_s=15)
    assert agent.process.poll() is None and len(agent.said()) < 10_000


def test_an_agent_with_no_descriptor_left_stops_on_control(rig, cache):
    agent = treating(rig, cache)
    resource.prlimit(agent.process.pid, resource.RLIMIT_NOFILE, (3, 3))
    assert (agent.process.wait(60), cache.policy()) == (1, LRU)
    assert "Too many open files" in agent.said() and len(agent.said()) < 10_000


def test_the_last_releases_note_of_what_it_owed_is_honoured(rig, cache):
    agent = Agent(rig, "--cluster", "a", "--valkey", cache.url)
    agent.process.terminate()
    agent.process.wait(60)
    home = next(rig.folder.glob("state/*/a/agent-*"))
    (home / "control.json").write_text(json.dumps({"format": 1, "control": {"policy": LRU}}))
    cache.client.config_set("maxmemory-policy", LFU)
    agent.start()
    until(lambda: cache.policy() == LRU and paid(rig))


def test_a_machine_that_stands_still_costs_the_agent_its_vouch_and_not_its_life(rig, cache):
    Agent(rig, "--cluster", "a", "--name", "v", "--valkey", cache.url, "--timeout", "2s")
    agent = psutil.Process(rig.processes[-1].pid)
    rig.create(block="2s", clusters=("a",))
    until(lambda: cache.policy() == LFU)
    (watchdog,) = agent.children()
    for process in watchdog, agent:
        process.suspend()
    time.sleep(3)
    paused_us = time.time() * 1e6
    time.sleep(3)
    watchdog.resume()
    time.sleep(0.3)
    assert alive(agent)
    agent.resume()
    block = next(each for each in rig.sealed_past("e", "a", time.time()) if each["end_us"] > paused_us)
    (doubt,) = rig.json("blocks", "e", "--cluster", "a", "--block", block["block"])["detail"]["doubts"]
    assert (doubt["to_us"] - doubt["from_us"], alive(agent)) == (2_000_000, True)
