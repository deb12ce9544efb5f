"""One agent replaces another on the same server, and for a while both drive it."""

import json
import signal
import time

import psutil
import pytest

from tests.agent.rig import LFU, Agent
from tests.agent.test_halt_reach import kill_with_its_watchdog
from tests.waiting import alive, until


def test_lookups_that_two_agents_read_are_named_and_not_counted_twice(rig, cache):
    def look_up(times):
        time.sleep(2)  # The agents hear of each other, and read the cache again.
        cache.await_readings(4)
        cache.client.mget(["absent"] * times)
        time.sleep(2)
        cache.await_readings(4)

    rig.create(block="2s", clusters=("a",))
    own = "--cluster", "a", "--valkey", cache.url, "--name", "cache", "--hits", "x", "--state-dir"
    old = Agent(rig, *own, rig.folder / "old")
    until(lambda: cache.policy() == LFU)
    look_up(1)
    new = Agent(rig, *own, rig.folder / "new")
    until(lambda: all("Another agent" in each.said() for each in (old, new)))
    look_up(10)
    old.process.terminate()
    old.process.wait(60)
    look_up(100)
    blocks = rig.sealed_past("e", "a", time.time())
    assert sum(sum(block["counts"].values()) for block in blocks) == 101
    gaps = {(gap["stream"], gap["reason"], gap["count"]) for block in blocks for gap in block["missing"]}
    assert [gap[1:] for gap in gaps] == [("dropped", 10)] * 2  # A gap can be in two blocks.


def is_stopped_on_treatment(agent, cache):
    """One that finds itself alone sets control until the ledger has its restore again, so hold it still."""
    if cache.policy() != LFU:
        return False
    agent.suspend()
    until(lambda: agent.status() == psutil.STATUS_STOPPED)
    if cache.client.ping() and cache.policy() == LFU:  # The ping lets its last write land.
        return True
    agent.resume()
    return False


def test_the_agent_that_leaves_takes_no_debt_of_the_one_that_stays(rig, cache):
    own = "--cluster", rig.create(), "--valkey", cache.url, "--name", "cache", "--hits", "y", "--state-dir"
    old = Agent(rig, *own, rig.folder / "old")
    until(lambda: cache.policy() == LFU)
    new = Agent(rig, *own, rig.folder / "new")
    until(lambda: all("Another agent" in each.said() for each in (old, new)))
    time.sleep(3)  # So that neither takes what follows for the other's start.
    until(lambda: cache.policy() == LFU)
    old.process.terminate()
    until(lambda: "for control" in old.said().rpartition("Another agent")[2])
    until(lambda: is_stopped_on_treatment(psutil.Process(new.process.pid), cache))
    kill_with_its_watchdog(new)
    old.process.wait(60)
    halted = rig.cli("halt", "e", check=False)
    assert (halted.returncode, cache.policy()) == (1, LFU)


@pytest.mark.parametrize("replacement", ["stays", "is forgotten"])
def test_halt_names_an_agent_that_was_replaced_and_may_only_be_cut_off(rig, cache, replacement):
    cluster = rig.create(block="2s", clusters=("a",), more='missing_after = "3s"')
    own = "--cluster", cluster, "--valkey", cache.url, "--name", "cache", "--state-dir"
    old = Agent(rig, *own, rig.folder / "old")
    until(lambda: cache.policy() == LFU)
    kill_with_its_watchdog(old)  # To the servers, that is the same.
    new = Agent(rig, *own, rig.folder / "new")
    until(lambda: rig.troubles() == {} and cache.policy() == LFU)
    if replacement == "is forgotten":
        new.process.terminate()
        new.process.wait(60)
        rig.sealed_past("e", cluster, time.time() + 2)
    halted = rig.cli("halt", "e", "--json", check=False)
    (exposure,) = json.loads(halted.stdout)["exposures"]
    assert halted.returncode == 1 and f"switchback mark {cluster} cache --gone" in exposure["text"]
    rig.cli("mark", cluster, "cache", "--gone")
    until(lambda: rig.cli("halt", "e", check=False).returncode == 0)


def test_a_killed_agents_watchdog_leaves_the_cache_to_the_agent_that_stays(rig, cache):
    own = "--cluster", rig.create(), "--valkey", cache.url, "--name", "cache", "--hits", "y", "--poll", "20ms"
    old = Agent(rig, *own, "--state-dir", rig.folder / "old")
    until(lambda: cache.policy() == LFU)
    (watchdog,) = psutil.Process(old.process.pid).children()
    new = Agent(rig, *own, "--state-dir", rig.folder / "new")
    until(lambda: "Another agent" in new.said() and cache.policy() == LFU)
    old.process.send_signal(signal.SIGKILL)
    until(lambda: not alive(watchdog), patience_s=40)
    until(lambda: cache.policy() == LFU and not rig.troubles())


def test_one_of_two_agents_that_crashes_and_restarts_at_once_does_not_end_treatment(rig, cache):
    own = "--cluster", rig.create(), "--valkey", cache.url, "--name", "cache", "--hits", "y", "--poll", "20ms"
    own += "--timeout", "8s", "--state-dir"
    old = Agent(rig, *own, rig.folder / "old")
    until(lambda: cache.policy() == LFU)
    (watchdog,) = psutil.Process(old.process.pid).children()
    twin = Agent(rig, *own, rig.folder / "twin")
    until(lambda: all("Another agent" in each.said() for each in (old, twin)))
    cache.await_readings(20)
    until(lambda: cache.policy() == LFU)
    old.process.send_signal(signal.SIGKILL)
    until(lambda: cache.policy() != LFU)
    new = Agent(rig, *own, rig.folder / "old")
    until(lambda: not alive(watchdog) and "Another agent" in new.said(), patience_s=60)
    new.process.terminate()
    new.process.wait(60)
    until(lambda: cache.policy() == LFU and not rig.troubles(), patience_s=60)
