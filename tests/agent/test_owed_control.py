"""Control stays owed, and a cache stays in doubt, until there is evidence to the contrary."""

import json
import signal
import subprocess
import sys
import time
from unittest import mock

import psutil
import pytest
import redis

import switchback
from switchback.agent.targets.observer import CRASH_US, Look, Observer
from switchback.agent.targets.target import Reading, TargetDownError
from switchback.agent.targets.valkey.server import DEFAULT_PARAMETERS, Valkey
from tests.agent.deployments import Sentinel, pair
from tests.agent.rig import LFU, LRU, Agent, Cache
from tests.agent.test_halt_reach import POOLS, pool_size
from tests.agent.test_parts import S, counted, witnessed
from tests.waiting import strike, until

TUNNEL = """
import socket, sys, threading
def carry(source, sink):
    while data := source.recv(65536):
        sink.sendall(data)
listener = socket.create_server(("127.0.0.2", int(sys.argv[1])))
print(flush=True)
near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(sys.argv[1])))
threading.Thread(target=carry, args=(far, near), daemon=True).start()
carry(near, far)
"""


def test_only_a_server_with_nothing_in_between_is_direct(bare_rig):
    cache = Cache(bare_rig, "user agent on >word +info +config", f"unixsocket {bare_rig.folder}/s")

    def is_direct(url):
        return Valkey(url, "word" if "@" in url else None, DEFAULT_PARAMETERS, 5).read().local

    bare_rig.start(sys.executable, "-c", TUNNEL, cache.port, stdout=subprocess.PIPE).stdout.readline()
    assert not is_direct(f"valkey://127.0.0.2:{cache.port}")
    assert not is_direct(f"valkey://agent@127.0.0.1:{cache.port}"), "it may not ask"
    assert is_direct(cache.url) and is_direct(f"unix://{bare_rig.folder}/s")
    cache.kill()
    with pytest.raises(TargetDownError):
        is_direct(cache.url)


def test_a_reading_does_not_list_the_machines_sockets(cache, monkeypatch):
    """With very many, that outlasts the watchdog's patience."""
    monkeypatch.delattr(psutil.Process, "net_connections")
    assert Valkey(cache.url, None, DEFAULT_PARAMETERS, 60).read().local


@pytest.mark.parametrize("how", ["restarted with the setting", "counts lookups"])
def test_a_deployment_whose_servers_are_unknown_is_in_doubt_for_what_it_serves(rig, cache, how):
    sentinel = Sentinel(rig, cache)
    own = "--cluster", "a", "--name", "shop", "--sentinel", sentinel.url
    agent = Agent(rig, *own, *["--hits", "x"] * (how == "counts lookups"))
    rig.create(block="2s", clusters=("a",), arms="control.hz = 10\ntreatment.hz = 20")
    rig.sealed_past("e", "a", time.time() + 3)
    if how != "counts lookups":
        agent.process.terminate()
        agent.process.wait(60)
        agent = Agent(rig, *own, "--setting", "hz")
        until(lambda: cache.client.config_get("hz")["hz"] == "20")
    sentinel.process.kill()
    until(lambda: "Cannot learn which servers" in agent.said())
    block = rig.sealed_past("e", "a", time.time() + 2)[-1]["block"]
    assert "shop" in str(rig.json("blocks", "e", "--cluster", "a", "--block", block)["detail"]["doubts"])


@pytest.mark.parametrize("direct", [False, True])
def test_a_refusal_shows_that_a_cache_serves_nothing_only_if_it_was_reached_directly(direct):
    observer = Observer(["p"], 2 * S, None)
    observer.see(Look(Reading({"p": 1}, local=direct), 0, 1, {}))
    for at_us in range(S, 2 * CRASH_US, S):
        observer.miss(at_us, at_us + 1, down=True)
    assert bool(observer.take().report.idle) == observer.down == direct


@pytest.mark.parametrize("how", ["halt", signal.SIGTERM, signal.SIGKILL])
def test_a_treatment_that_has_yet_to_take_effect_is_overwritten(rig, how):
    """The service has not loaded its file yet, so it still reads as control."""
    (rig.folder / "live.json").write_text('{"pool_size": 4}')
    (file := rig.folder / "pool.json").write_text('{"pool_size": 4}')
    commands = "--apply", "sh -c 'cat > pool.new; mv pool.new pool.json'", "--read", "cat live.json"
    agent = Agent(
        rig, "--cluster", rig.create(arms=POOLS), "--name", "pool", "--setting", "pool_size", *commands
    )
    until(lambda: json.loads(file.read_text())["pool_size"] == 16)
    if how == "halt":
        until(lambda: "until the change is serving" in agent.said())
        halted = rig.cli("halt", "e", check=False)
        assert halted.returncode == 1 and "is on its way" in halted.stderr
    else:
        agent.process.send_signal(how)
    until(lambda: json.loads(file.read_text())["pool_size"] == 4, patience_s=0.1 if how == "halt" else 30)
    if how == "halt":
        until(lambda: rig.cli("halt", "e", check=False).returncode == 0, patience_s=120)


@pytest.mark.parametrize("how", ["stopped", "saved and stopped", "silent"])
def test_a_replica_that_leaves_is_named_if_it_may_come_back_on_treatment(rig, how):
    primary, replica = pair(rig)
    sentinel = Sentinel(rig, primary)
    until(lambda: any(each["runid"] for each in sentinel.replicas()))
    agent = Agent(rig, "--cluster", rig.create(), "--sentinel", sentinel.url)
    until(lambda: primary.policy() == replica.policy() == LFU)
    if "saved" in how:
        replica.client.config_rewrite()
        until(lambda: any(b'"saved":true' in file.read_bytes() for file in rig.control_files()))
    replica.process.send_signal(signal.SIGSTOP if how == "silent" else signal.SIGKILL)
    until(lambda: f"127.0.0.1:{replica.port} has left" in agent.said())
    halt = rig.cli("halt", "e", check=False)
    assert (halt.returncode, str(replica.port) in halt.stderr) == (how != "stopped",) * 2


def test_a_stranger_at_the_seeds_address_is_not_followed_while_the_old_servers_may_serve(rig):
    primary, other = Cache(rig), Cache(rig)
    seed, second = Sentinel(rig, primary), Sentinel(rig, primary)
    until(lambda: redis.Redis(port=seed.port, protocol=2).sentinel_sentinels("m"))
    agent = Agent(rig, "--cluster", rig.create(), "--sentinel", seed.url)
    until(lambda: primary.policy() == LFU)
    seed.process.kill()
    seed.process.wait()
    with mock.patch("tests.agent.deployments.free_port", lambda: seed.port):
        Sentinel(rig, other)
    strike(second.process, signal.SIGSTOP)
    until(lambda: "may still be serving" in agent.said() or other.policy() == LFU)
    assert (primary.policy(), other.policy()) == (LFU, LRU)


def test_another_servers_past_is_not_counted():
    old, other = counted(5, 1, instance="old"), counted(50_000, 9, instance="other", uptime_us=600 * S)
    (rows,) = witnessed(old, other, other._replace(usage=other.usage._replace(misses=12))).rows
    assert len(rows.times_us) == 3


def test_a_refused_reset_of_the_statistics_is_no_reset(bare_rig):
    cache = Cache(bare_rig, "user app on >word +get")
    valkey = Valkey(cache.url, None, DEFAULT_PARAMETERS, 5)
    before = valkey.read()
    with pytest.raises(redis.ResponseError):
        redis.Redis(port=cache.port, username="app", password="word", protocol=2).config_resetstat()
    assert valkey.read().unchanged_since(before)


def test_lookups_that_nobody_read_are_in_doubt_though_the_agent_drives_nothing(rig, cache):
    agent = Agent(rig, "--cluster", "a", "--name", "v", "--valkey", cache.url, "--hits", "x")
    rig.create(block="2s", clusters=("a",), arms=POOLS)
    until(lambda: cache.client.get("k") or rig.sealed_past("e", "a", time.time())[-1]["counts"]["included"])
    agent.process.terminate()
    agent.process.wait(60)
    block = rig.sealed_past("e", "a", time.time() + 2)[-1]["block"]
    assert rig.json("blocks", "e", "--cluster", "a", "--block", block)["detail"]["doubts"]


def test_a_long_request_that_used_the_cache_before_its_flip_is_excluded(rig):
    """Each request reads the pool before a slow `--apply` has landed, and ends well after it has."""
    (rig.folder / "pool.json").write_text('{"pool_size": 4}')
    apply = "sh -c 'cat > pool.new; sleep 1; mv pool.new pool.json'"
    own = "--name", "pool", "--setting", "pool_size", "--poll", "100ms"
    Agent(rig, "--cluster", "a", *own, "--apply", apply, "--read", "cat pool.json")
    rig.create(block="5s", clusters=("a",), arms=POOLS)
    with switchback.connect("a") as node:
        assert node.wait_ready(60)

        def early():
            request = node.begin()
            return request.settings("e").get("pool_size", 4) != pool_size(rig) and request

        for _ in range(3):
            request = until(early)
            until(lambda request=request: request.settings("e")["pool_size"] == pool_size(rig))
            time.sleep(1.5)
            request.record(x=1)
    assert not any(block["counts"]["included"] for block in rig.sealed_past("e", "a", time.time()))
