"""`halt` succeeds only once control is confirmed, and a rollback by hand stays."""

import contextlib
import json
import signal
import sys
import time

import psutil
import pytest

from tests.agent.rig import LFU, LRU, Agent, pool_agent
from tests.waiting import strike, until

POOLS = "control.pool_size = 4\ntreatment.pool_size = 16"


def pool_size(rig):
    return json.loads((rig.folder / "pool.json").read_text())["pool_size"]


def kill_with_its_watchdog(agent):
    family = [psutil.Process(agent.process.pid), *psutil.Process(agent.process.pid).children()]
    for number in signal.SIGSTOP, signal.SIGKILL:
        for process in family:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)
    agent.process.wait()


def test_halt_returns_with_the_cache_on_control(rig):
    pool_agent(rig, rig.create(arms=POOLS))
    until(lambda: pool_size(rig) == 16)
    assert rig.json("halt", "e")["exposures"] == [] and pool_size(rig) == 4


def test_pause_returns_with_the_cache_on_control_or_names_it(rig):
    agent = pool_agent(rig, rig.create(arms=POOLS))
    until(lambda: pool_size(rig) == 16)
    assert rig.json("pause", "e")["exposures"] == {"e": []} and pool_size(rig) == 4
    rig.cli("resume", "e")
    until(lambda: pool_size(rig) == 16)
    kill_with_its_watchdog(agent)
    paused = rig.cli("pause", "e", "--json", check=False)
    assert paused.returncode == 1 and pool_size(rig) == 16
    assert [each["name"] for each in json.loads(paused.stdout)["exposures"]["e"]] == ["pool"]


@pytest.mark.parametrize("fate", ["frozen", "killed"])
def test_halt_names_what_it_cannot_reach_and_fails_also_for_a_halt_credential(rig, fate):
    cluster = rig.create(arms=POOLS)
    agent = pool_agent(rig, cluster)
    flipper = (
        f"import switchback, time\nnode = switchback.connect({cluster!r}, name='worker', "
        "on_flip=print, shared=False)\n"
    )
    worker = rig.start(
        sys.executable,
        "-c",
        flipper
        + "node.wait_ready(60); node.begin().record(x=1)\nnode.flush(60); open('up', 'w'); time.sleep(600)",
    )
    until(lambda: pool_size(rig) == 16 and (rig.folder / "up").exists())
    kill_with_its_watchdog(agent)
    strike(worker, signal.SIGSTOP) if fate == "frozen" else worker.kill()
    rig.cli("credentials", "issue", "halt", "--label", "pager", "--out", pager := rig.folder / "pager.toml")
    halted = rig.cli("--config", pager, "halt", "e", "--json", check=False)
    assert halted.returncode == 1 and "MAY STILL BE ON TREATMENT" in halted.stderr and pool_size(rig) == 16
    answer = json.loads(halted.stdout)
    assert answer["state"] == "halted"
    assert [(each["kind"], each["name"]) for each in answer["exposures"]] == [
        ("cache", "pool"),
        ("on_flip", "worker"),
    ]

    agent.start()
    worker.send_signal(signal.SIGCONT) if fate == "frozen" else rig.cli("mark", cluster, "worker", "--gone")
    until(lambda: rig.cli("halt", "e", check=False).returncode == 0)
    assert pool_size(rig) == 4


def test_an_experiment_that_once_had_the_cluster_has_not_taken_its_setting_over(rig):
    rig.create("first", block="1s", arms=POOLS, lease="1s", more="auto_halt = false")
    (file := rig.folder / "first.toml").write_text(file.read_text().replace('["a", "b"]', '["b"]'))
    effective_us = rig.json("edit", file)["effective_us"]
    until(lambda: time.time() * 1e6 > effective_us)
    rig.create(block="3s", arms=POOLS, clusters=("a",), more="auto_halt = false")
    agent = pool_agent(rig, "a")
    until(lambda: pool_size(rig) == 16)
    rig.sealed_past("e", "a", time.time())
    kill_with_its_watchdog(agent)
    halted = rig.cli("halt", "e", "--json", check=False)
    assert [each["name"] for each in json.loads(halted.stdout)["exposures"]] == ["pool"]


def test_a_successor_has_taken_a_setting_over_only_while_an_agent_works(rig):
    rig.create(block="2s", arms=POOLS, lease="1s", more="auto_halt = false")
    agent = pool_agent(rig, "a")
    until(lambda: pool_size(rig) == 16)
    kill_with_its_watchdog(agent)
    (file := rig.folder / "e.toml").write_text(file.read_text().replace('["a", "b"]', '["b"]'))
    effective_us = rig.json("edit", file)["effective_us"]
    until(lambda: time.time() * 1e6 > effective_us)
    rig.create("next", block="2s", arms=POOLS, clusters=("a",), more="auto_halt = false")
    until(lambda: {each["state"] for each in rig.json("list")} == {"running"})
    assert rig.cli("halt", "e", check=False).returncode == 1
    (rig.folder / "pool.json").rename(rig.folder / "unreadable.json")
    (rig.folder / "pool.json").mkdir()  # So that applying control does not make it readable.
    agent.start()
    until(lambda: "Cannot read it" in str(rig.json("status")))
    assert rig.cli("halt", "e", check=False).returncode == 1
    (rig.folder / "pool.json").rename(rig.folder / "folder")
    (rig.folder / "unreadable.json").rename(rig.folder / "pool.json")
    until(lambda: rig.cli("halt", "e", check=False).returncode == 0)


def test_a_rollback_by_hand_stays_through_blocks_and_agents_until_it_is_taken_back(rig, cache):
    def rolled_back():
        return any("put it back on control" in each["text"] for each in rig.json("status")["attention"])

    def treatment_blocks():
        return [each for each in rig.json("blocks", "e") if each["arm"] == "treatment"]

    agent = Agent(rig, "--cluster", "a", "--name", "v", "--valkey", cache.url)
    rig.create(block="2s", clusters=("a",), more='missing_after = "5s"')
    while not rolled_back():  # The block may have ended just then.
        until(lambda: cache.policy() == LFU)
        cache.client.config_set("maxmemory-policy", LRU)
        rig.sealed_past("e", "a", time.time())
    sets = cache.client.info("commandstats")["cmdstat_config|set"]["calls"]
    agent.kill()
    until(lambda: rig.troubles().get("v") == "unconfirmed" and not rolled_back())
    (rig.folder / "state").rename(rig.folder / "lost")
    agent.start()
    until(rolled_back)
    sealed = len(treatment_blocks())
    until(lambda: len(treatment_blocks()) > sealed + 3)
    assert cache.client.info("commandstats")["cmdstat_config|set"]["calls"] == sets

    cache.client.config_set("maxmemory-policy", LFU)
    until(lambda: not rolled_back())
    for policy in LRU, LFU:
        until(lambda: cache.policy() == policy)  # noqa: B023
