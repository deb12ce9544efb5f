"""Control is owed to the server that had treatment, by the latest word on it."""

import signal
import subprocess
import sys
import time
from unittest.mock import Mock

import pytest

from switchback.agent.targets.keeper import Keeper
from switchback.agent.targets.observer import digest_of
from switchback.agent.targets.state import State
from switchback.agent.targets.target import Reading
from switchback.clock import SECOND_US as S
from switchback.clock import Interval
from switchback.wire.vouch import CacheState
from tests.agent.rig import LFU, LRU, Agent, Cache, call, free_port
from tests.agent.test_halt_reach import kill_with_its_watchdog
from tests.agent.test_lost_track import ON_TREATMENT
from tests.waiting import until

PROXY = """
import socket, sys, threading
def carry(source, sink):
    while data := source.recv(65536):
        sink.sendall(data)
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
print(flush=True)
while near := listener.accept()[0]:
    far = socket.create_connection(("127.0.0.1", int(sys.argv[2])))
    for ends in (near, far), (far, near):
        threading.Thread(target=carry, args=ends).start()
"""


def mark_gone(rig, cluster):
    """That is refused until the server has seen the connection end."""
    until(lambda: not any(node["connected"] for node in rig.json("nodes", cluster)))
    rig.cli("mark", cluster, "v", "--gone")


def test_an_old_folder_does_not_undo_what_was_shipped_since(rig, cache):
    own = "--cluster", rig.create(), "--name", "v", "--valkey", cache.url
    first = Agent(rig, *own, "--state-dir", rig.folder / "one", "--monitor", port := free_port())
    until(lambda: cache.policy() == LFU)
    kill_with_its_watchdog(first)
    mark_gone(rig, own[1])
    second = Agent(rig, *own, "--state-dir", rig.folder / "two")
    until(lambda: rig.cli("halt", "e", check=False).returncode == 0)
    second.process.terminate()
    second.process.wait(60)
    cache.client.config_set("maxmemory-policy", LFU)
    first.start()
    until(lambda: call(f"http://127.0.0.1:{port}/health/ready")[0] == 200 and not rig.troubles())
    first.process.terminate()
    first.process.wait(60)
    assert cache.policy() == LFU


@pytest.mark.parametrize(
    ("later_s", "agent", "is_owed"), [(2, 1, False), (0.5, 1, False), (0.5, 7, True), (-30, 1, True)]
)
def test_a_later_agent_s_word_that_control_is_back_outranks_an_old_folder(later_s, agent, is_owed):
    """The last two are the folder's own agent, and a word that a backup has brought back."""
    last = CacheState(int(later_s * S), agent=agent, instance=digest_of(ON_TREATMENT.instance))
    stream = Mock(first_state=last, now=lambda: Interval(60 * S, 60 * S))
    keeper = Keeper(Mock(owed_age_us=lambda: 60 * S, owed_by=lambda: 7), stream, ON_TREATMENT, 8)
    state = keeper.inherit(State().inheriting(ON_TREATMENT, ON_TREATMENT.movable), None)
    assert bool(state.pending) == is_owed


async def test_a_restart_is_no_move_though_the_folder_was_written_before_the_ledger_answered():
    last = CacheState(0, pending_restore=ON_TREATMENT.encode())
    folder = Mock(owed_age_us=lambda: 2 * S, owed_by=int)
    keeper = Keeper(folder, Mock(first_state=last, now=lambda: Interval(60 * S, 60 * S)), ON_TREATMENT, 8)
    reading = Reading({}, instance="second", uptime_us=10 * S)
    assert keeper.has_moved_from("first", reading)
    await keeper.write(ON_TREATMENT.after(None, reading))
    assert not keeper.has_moved_from("first", reading)


def test_a_cache_that_was_retired_on_treatment_is_restored_from_its_folder(rig, cache):
    own = "--cluster", rig.create(), "--name", "v"
    agent = Agent(rig, *own, "--valkey", cache.url)
    until(lambda: cache.policy() == LFU)
    kill_with_its_watchdog(agent)
    assert rig.cli("halt", "e", check=False).returncode == 1
    rig.cli("agent", *own, "--retire")
    agent.start()
    until(lambda: cache.policy() == LRU)


def test_an_agent_on_another_server_does_not_cancel_what_a_folder_owes(rig, cache):
    own = "--cluster", rig.create(), "--name", "v"
    first = Agent(rig, *own, "--valkey", cache.url, "--state-dir", rig.folder / "one")
    until(lambda: cache.policy() == LFU)
    kill_with_its_watchdog(first)
    mark_gone(rig, own[1])
    second = Agent(rig, *own, "--valkey", Cache(rig).url, "--state-dir", rig.folder / "two")
    until(lambda: rig.cli("halt", "e", check=False).returncode == 0)
    second.process.terminate()
    second.process.wait(60)
    first.start()
    until(lambda: cache.policy() == LRU, patience_s=30)


@pytest.mark.parametrize("stop", [None, signal.SIGTERM, signal.SIGKILL])
def test_a_server_that_the_address_has_left_is_named_and_restored_when_it_returns(rig, cache, stop):
    other, port = Cache(rig), free_port()
    until(lambda: other.client.info()["uptime_in_seconds"] > 8)

    def lead_to(server, last=None):
        if last:
            last.kill()
            last.wait()
        proxy = rig.start(sys.executable, "-c", PROXY, port, server.port, stdout=subprocess.PIPE)
        proxy.stdout.readline()
        return proxy

    proxy = lead_to(cache)
    agent = Agent(rig, "--cluster", rig.create(), "--name", "v", "--valkey", f"valkey://127.0.0.1:{port}")
    until(lambda: cache.policy() == LFU)
    proxy = lead_to(other, proxy)
    until(lambda: other.policy() == LFU)
    if stop:
        until(lambda: rig.troubles() == {"v": "left_on_treatment"})
        agent.process.send_signal(stop)
        agent.process.wait(60)
        until(lambda: other.policy() == LRU)
        agent.start()
        until(lambda: other.policy() == LFU)
    halt = rig.cli("halt", "e", check=False)
    assert halt.returncode == 1 and "moved to another server" in halt.stderr
    assert (cache.policy(), other.policy()) == (LFU, LRU)
    lead_to(cache, proxy)
    until(lambda: rig.cli("halt", "e", check=False).returncode == 0)
    assert cache.policy() == LRU


def test_nothing_is_included_while_a_dropped_setting_stays_on_treatment(rig):
    (rig.folder / "live.json").write_text('{"pool": 4, "depth": 1}')
    (rig.folder / "apply.py").write_text(
        "import json, os, sys\n"
        "given = json.load(sys.stdin)\n"
        "assert given.get('pool') != 4 or not os.path.exists('broken')\n"
        "open('new', 'w').write(json.dumps(json.load(open('live.json')) | given))\n"
        "os.replace('new', 'live.json')\n"
    )
    (rig.folder / "broken").touch()
    own = "--name", "v", "--setting", "pool", "--setting", "depth", "--poll", "100ms"
    Agent(rig, "--cluster", "a", *own, "--apply", f"{sys.executable} -S apply.py", "--read", "cat live.json")
    pools = "control.pool = 4\ntreatment.pool = 16\n"
    arms = f"{pools}control.depth = 1\ntreatment.depth = 2"
    rig.create(block="2s", clusters=("a",), arms=arms, lease="1s", more="auto_halt = false")
    until(lambda: "16" in (rig.folder / "live.json").read_text())
    (file := rig.folder / "e.toml").write_text(file.read_text().replace(pools, ""))
    effective_s = rig.json("edit", file)["effective_us"] / 1e6

    def doubted_s(after_s):
        block = rig.sealed_past("e", "a", after_s + 4)[-1]["block"]
        doubts = rig.json("blocks", "e", "--cluster", "a", "--block", block)["detail"]["doubts"]
        return sum(each["to_us"] - each["from_us"] for each in doubts) / 1e6

    assert doubted_s(effective_s) == 2
    (rig.folder / "broken").unlink()
    until(lambda: doubted_s(time.time()) < 2)
