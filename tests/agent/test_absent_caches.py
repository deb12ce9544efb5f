"""A cache that serves nothing excludes nothing. One that may be serving is named. All of it is real."""

import signal
import threading
import time

import psutil
import pytest

import switchback
from tests.agent.rig import LFU, Agent, Cache, free_port
from tests.waiting import alive, until


@pytest.fixture
def traffic(rig):
    """An experiment on the cluster `a`, and an app there."""
    rig.create(block="2s", clusters=("a",), more='missing_after = "10s"')
    done = threading.Event()

    def serve():
        with switchback.connect("a") as node:
            while not done.wait(0.01):
                node.begin().record(x=1)

    (app := threading.Thread(target=serve)).start()
    yield
    done.set()
    app.join()


def next_block(rig):
    """The counts of a block that begins from now on."""
    return rig.sealed_past("e", "a", time.time() + 2)[-1]["counts"]


def replica_with_agent(rig, primary):
    replica = Cache(rig, f"replicaof 127.0.0.1 {primary.port}")
    Agent(rig, "--cluster", "a", "--name", "primary", "--valkey", primary.url)
    agent = Agent(rig, "--cluster", "a", "--name", "replica", "--valkey", replica.url)
    until(lambda: next_block(rig)["included"])
    return replica, agent


@pytest.mark.parametrize("order", ["cache first", "agent first", "agent killed first"])
def test_a_replica_that_is_stopped_with_its_agent_excludes_nothing(rig, cache, traffic, order):
    replica, agent = replica_with_agent(rig, cache)
    if order == "cache first":
        replica.kill()
    agent.process.send_signal(signal.SIGKILL if "killed" in order else signal.SIGTERM)
    agent.process.wait(60)
    time.sleep(1)
    replica.kill()
    until(lambda: next_block(rig)["included"], patience_s=30)
    assert rig.troubles() == {} and rig.json("audit", "e")["ok"]


@pytest.mark.parametrize("order", ["cache first", "agent first"])
def test_a_cache_that_only_restarts_as_its_agent_stops_is_not_retired(rig, cache, traffic, order):
    agent = Agent(rig, "--cluster", "a", "--name", "v", "--valkey", cache.url)
    until(lambda: next_block(rig)["included"])
    if order == "cache first":
        cache.kill()
    agent.process.terminate()
    agent.process.wait(60)
    cache.kill()
    until(lambda: rig.troubles() == {})
    cache.start()
    until(lambda: rig.troubles() == {"v": "unconfirmed"}, patience_s=20)
    assert not next_block(rig)["included"]


def test_a_watchdog_leaves_a_restarted_cache_to_its_new_agent(rig, cache):
    own = "--cluster", rig.create(), "--name", "v", "--valkey", cache.url, "--state-dir"
    old = Agent(rig, *own, rig.folder / "old")
    until(lambda: cache.policy() == LFU)
    (watchdog,) = psutil.Process(old.process.pid).children()
    cache.kill()
    old.process.terminate()
    old.process.wait(60)
    Agent(rig, *own, rig.folder / "new")
    cache.start()
    until(lambda: not alive(watchdog))
    assert "watchdog has applied" not in old.said()
    until(lambda: cache.policy() == LFU and not rig.troubles())


def test_a_cache_that_is_replaced_at_once_under_a_new_name_stays_retired(rig, cache):
    own = "--cluster", rig.create(), "--valkey", cache.url, "--name"
    old = Agent(rig, *own, "old")
    until(lambda: cache.policy() == LFU)
    (watchdog,) = psutil.Process(old.process.pid).children()
    cache.kill()
    old.process.terminate()
    old.process.wait(60)
    until(lambda: rig.troubles() == {})
    cache.start()
    Agent(rig, *own, "new")
    until(lambda: not alive(watchdog))
    until(lambda: cache.policy() == LFU)  # The new agent has reported.
    assert "old" not in rig.troubles()


def test_an_idle_replica_excludes_nothing_until_it_is_read(rig, cache, traffic):
    replica, _ = replica_with_agent(rig, cache)

    def is_set_apart():
        """A flip can overwrite it before the agent has read it."""
        replica.client.config_set("maxmemory-policy", "noeviction")
        return rig.troubles() == {"replica": "differs_from_control"}

    until(is_set_apart)
    assert next_block(rig)["included"]
    until_s = time.time() + 5
    while time.time() < until_s:
        replica.client.get("k")
    assert any(
        until_s - 4.9 < block["start_us"] / 1e6 < until_s - 2 and not block["counts"]["included"]
        for block in rig.sealed_past("e", "a", until_s)
    )


def test_a_cache_that_stays_down_excludes_only_the_start_of_its_absence(rig, cache, traffic):
    Agent(rig, "--cluster", "a", "--name", "v", "--valkey", cache.url)
    until(lambda: next_block(rig)["included"])
    cache.kill()
    assert not next_block(rig)["included"]
    until(lambda: rig.troubles() == {"v": "down"})
    assert next_block(rig)["included"]


def test_a_wrong_address_retires_nothing_and_neither_does_a_wrong_name(rig, traffic):
    agent = Agent(rig, "--cluster", "a", "--name", "a b", "--valkey", f"valkey://127.0.0.1:{free_port()}")
    until(lambda: rig.troubles() == {"a b": "unconfirmed"})
    agent.process.terminate()
    agent.process.wait(60)
    assert not next_block(rig)["included"]
    assert "`switchback agent --cluster a --name 'a b' --retire`" in rig.cli("status").stdout
    wrong = rig.cli("agent", "--cluster", "a", "--name", "ab", "--retire", check=False)
    assert wrong.returncode == 1 and "no agent named 'ab'" in wrong.stderr
    rig.cli("agent", "--cluster", "a", "--name", "a b", "--retire")
    assert next_block(rig)["included"] and not rig.troubles()
