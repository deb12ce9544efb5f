"""A target that names its instance is watched for crashes, whether it or an app measures."""

import json
import os
import random
import re
import subprocess
import threading
import time

import pytest

from switchback.agent.targets.crashes import Crashes
from switchback.agent.targets.target import Reading, TargetDownError, TargetError, Usage
from tests.agent.rig import BIN, LFU, ROOT, Agent
from tests.waiting import until

S = 1_000_000
FIRST = Reading({}, instance="first", uptime_us=900 * S, usage=Usage(5, 5))
RESTARTED, ANOTHER = FIRST._replace(instance="second", uptime_us=0), FIRST._replace(instance="other")
FAILED, REFUSED = TargetError(), TargetDownError()


@pytest.mark.parametrize(
    ("readings", "alive_s"),
    [
        pytest.param([FIRST, FIRST, FIRST], [], id="healthy"),
        pytest.param([FIRST, FIRST._replace(usage=Usage(0, 0, 1))], [], id="its counts are reset"),
        pytest.param([FIRST, FAILED, FIRST, FAILED, FIRST], [], id="connections end"),
        pytest.param([FIRST, ANOTHER], [], id="its address moves"),
        pytest.param([REFUSED, REFUSED, RESTARTED], [], id="it starts after its agent"),
        pytest.param([FIRST, FIRST, RESTARTED], [1], id="it restarts between two readings"),
        pytest.param([FIRST, FAILED, RESTARTED], [0], id="it restarts after one failure"),
        pytest.param([FIRST, REFUSED, REFUSED, RESTARTED], [0], id="it is down for a while"),
        pytest.param([FIRST, FAILED, FAILED, FAILED], [0], id="its machine is lost"),
        pytest.param([FIRST, REFUSED, RESTARTED, REFUSED], [0, 2], id="twice"),
    ],
)
def test_each_outage_is_one_death_at_the_last_good_reading(readings, alive_s):
    crashes = Crashes("v")
    told = [crashes.see(each, at_s * S, at_s * S) for at_s, each in enumerate(readings)]
    assert [death.alive_us / S for deaths in told for death in deaths or ()] == alive_s
    assert any(deaths is not None for deaths in told)


ONE, TWO, NAMELESS = (Reading({}, instance=each) for each in (1, 2, None))


def test_a_target_that_names_no_instance_is_not_said_to_be_watched():
    crashes = Crashes("pool")
    assert [crashes.see(each, 0, 0) for each in (NAMELESS, NAMELESS, FAILED, FAILED)] == [None] * 4


@pytest.mark.parametrize(
    ("readings", "during_write", "alive_s"),
    [
        pytest.param([ONE, ONE, TWO], [], [1], id="it crashes"),
        pytest.param([ONE, NAMELESS, NAMELESS, TWO], [], [0], id="none runs for a while"),
        pytest.param([ONE, TWO, TWO], [1], [], id="a write restarts it"),
        pytest.param([ONE, FAILED, FAILED, NAMELESS, TWO, TWO], [1, 2, 3, 4], [], id="slowly"),
        pytest.param([ONE, TWO, ONE], [1], [1], id="it crashes once the write is read back"),
        pytest.param([ONE, FAILED, TWO], [2], [0], id="it had crashed before the write"),
    ],
)
def test_a_restart_is_a_death_unless_the_agent_caused_it(readings, during_write, alive_s):
    see = Crashes("pool").see
    told = [see(each, at * S, at * S, is_restarting=at in during_write) for at, each in enumerate(readings)]
    assert [death.alive_us / S for deaths in told for death in deaths or ()] == alive_s


def test_a_seal_has_the_crash_of_a_cache(rig, cache):
    Agent(rig, "--cluster", "a", "--name", "v", "--valkey", cache.url, "--hits", "x")
    rig.create(block="3s", clusters=("a",))
    until(lambda: cache.policy() == LFU)
    cache.await_readings(2)
    cache.kill()
    deaths = [block["deaths"] for block in rig.sealed_past("e", "a", time.time() + 1) if block["deaths"]]
    assert sum(each["count"] for each in deaths) >= 1 and not any(each["unwatched"] for each in deaths)


def look_up(cache, done):
    """A thousand times a second. Three in ten hit under LRU, and nine in ten under LFU."""
    chance, began_s, made = random.Random(1), time.monotonic(), 0
    cache.client.set("there", 1)
    while not done.wait(0.02):
        rate, pipeline = 0.9 if cache.policy() == LFU else 0.3, cache.client.pipeline(transaction=False)
        for _ in range(int((time.monotonic() - began_s) * 1000) - made):
            pipeline.get("there" if chance.random() < rate else "absent")
        made += len(pipeline.execute())


def test_the_manual_s_first_recipe_ships_the_better_policy(rig, cache):
    page = (ROOT / "docs/agent.md").read_text()
    agent, _, *lines = re.search(r"```sh\n(.*?)```", page, re.DOTALL)[1].splitlines()
    quick = {
        "block": '"5s"',
        "washout": '"3s"',
        "settles_within": '"3s"',
        "duration": '"100s"',
    }  # No evictions.
    lines = [line for line in lines if line.partition(" = ")[0] not in quick]
    lines.insert(lines.index('start = "now"'), "\n".join(f"{key} = {each}" for key, each in quick.items()))
    Agent(rig, *agent.replace("valkey://127.0.0.1:6379", cache.url).split()[2:-1])
    until(lambda: rig.json("nodes", "cache-01"))

    done, env = threading.Event(), os.environ | {"PATH": f"{BIN}:{os.environ['PATH']}"}
    (app := threading.Thread(target=look_up, args=(cache, done))).start()
    try:
        ran = subprocess.run(["sh", "-ec", "\n".join(lines)], cwd=rig.folder, env=env, capture_output=True)
    finally:
        done.set()
        app.join()
    assert ran.returncode == 0, ran.stderr
    found = rig.json("results", "eviction")
    assert found["verdict"] == "better", json.dumps(found)
    assert found["effect"] == pytest.approx(0.6, abs=0.05)
