"""Sentinels give up a primary that they cannot reach, though clients that are cut off with it still can."""

import signal
import subprocess
import sys
import time

import pytest

from switchback.agent.targets.observer import Look, Observer
from switchback.agent.targets.target import Reading, Usage
from switchback.config import load_config
from tests.agent.deployments import pair
from tests.agent.rig import Agent, free_port, program
from tests.agent.test_deployments import FAILS_OVER, app, begin, name, next_block
from tests.agent.test_parts import S
from tests.observe.asking import Api
from tests.waiting import until

__all__ = ["app"]
IDLE_NODE = "import switchback as s, time; print(s.connect('a').wait_ready(90), flush=True); time.sleep(900)"


def cut_off_a_primary(rig, remote=False, silently=False):
    """Only its own client can still reach it. Returns it once it has been given up."""
    (primary, replica), port = pair(rig), free_port()
    if remote:  # The agent cannot learn that it is on this machine, where a refusal would prove it stopped.
        primary.client.execute_command("ACL SETUSER default -client|info")
    (rig.folder / "sentinel.conf").write_text(
        f"bind 127.0.0.1\nport {port}\nsentinel monitor m 127.0.0.1 {primary.port} 1\n{FAILS_OVER}"
    )
    rig.start(program("valkey-server"), "sentinel.conf", "--sentinel", stdout=subprocess.DEVNULL)
    agent = Agent(rig, "--cluster", "a", "--sentinel", f"valkey://127.0.0.1:{port}")
    until(lambda: agent.said().count("keeps its state") == 3)
    for each in primary, replica:
        each.await_readings(2)
    if silently:
        primary.process.send_signal(signal.SIGSTOP)
    else:
        primary.client.config_set("bind", "127.0.0.2")
        for kind in "replica", "normal", "pubsub":
            primary.client.client_kill_filter(_type=kind, skipme=True)
    until(lambda: f"{name(primary)} has left" in agent.said())
    return primary, agent


def test_the_absence_of_a_primary_that_served_meanwhile_is_in_doubt_once_it_returns(rig):
    rig.create(block="3s", clusters=("a",))
    node = rig.start(sys.executable, "-c", IDLE_NODE, stdout=subprocess.PIPE)
    node.stdout.readline()
    node.send_signal(signal.SIGSTOP)  # As if it were cut off too. No block seals without it.
    primary, agent = cut_off_a_primary(rig)
    time.sleep(3)
    primary.client.get("k")
    served_us = time.time() * 1e6
    time.sleep(15)  # Longer than a Sentinel may take to hear of a server, which is always in doubt.
    primary.client.config_set("bind", "127.0.0.1")
    until(lambda: agent.said().count("keeps its state") == 4)
    time.sleep(3)
    node.send_signal(signal.SIGCONT)

    def doubts(block):
        return rig.json("blocks", "e", "--cluster", "a", "--block", block["block"])["detail"]["doubts"]

    block = next(each for each in rig.sealed_past("e", "a", time.time()) if each["end_us"] > served_us)
    caches = [each["cache"] for each in doubts(block) if each["from_us"] < served_us < each["to_us"]]
    assert name(primary) in caches
    until(lambda: all(each["to_us"] - each["from_us"] < 2 * S for each in doubts(next_block(rig))))


@pytest.mark.parametrize(
    ("instance", "hits", "idle_until_s"),
    [("same", 5, 38), ("same", 6, None), ("restarted", 0, 38), ("restarted", 1, 21)],
)
def test_a_server_that_returns_was_idle_only_while_its_lookups_show_that(instance, hits, idle_until_s):
    observer = Observer(["p"], 2 * S, None)
    observer.note_absence(10 * S, 50 * S, 12 * S, Reading({}, instance="same", usage=Usage(5, 0)))
    assert observer.take().report.idle == ()
    reading = Reading({}, instance=instance, uptime_us=30 * S, usage=Usage(hits, 0))
    observer.see(Look(reading, 51 * S, 51 * S, {}))
    assert observer.take().report.idle == (((10 * S, idle_until_s * S),) if idle_until_s else ())


@pytest.mark.parametrize("until_it", ["returns", "is retired"])
def test_a_primary_that_closed_its_connections_excludes_nothing_and_is_named_in_seals(rig, app, until_it):
    def unreached():
        block = next_block(rig)
        detail = rig.json("blocks", "e", "--cluster", "a", "--block", block["block"])["detail"]
        named = [each["target"] for each in detail["causes"] if each["cause"] == "unreached"]
        return named, block["counts"]["included"] > 0

    begin(rig)
    primary, _ = cut_off_a_primary(rig, remote=True)
    until(lambda: unreached() == ([name(primary)], True))
    assert unreached()[0] == [name(primary)]
    block, config = next_block(rig)["block"], load_config()
    assert "unreached" in rig.cli("blocks", "e", "--cluster", "a", "--block", block).stdout
    api = Api(config.api[0], config.admin_token, config.tls())
    assert "Unreached" in api.send("GET", f"/v1/pages/experiments/e/clusters/a/blocks/{block}")[2]
    if until_it == "returns":
        primary.client.config_set("bind", "127.0.0.1")
    else:
        rig.cli("agent", "--cluster", "a", "--name", name(primary), "--retire")
    until(lambda: unreached() == ([], True))


@pytest.mark.parametrize("until_it", ["returns", "is retired"])
def test_a_primary_that_fell_silent_excludes_its_cluster(rig, app, until_it):
    begin(rig)
    primary, agent = cut_off_a_primary(rig, silently=True)
    until(lambda: "It fell silent" in agent.said())
    assert not any(next_block(rig)["counts"]["included"] for _ in range(2))
    until(lambda: "It fell silent" in str(rig.json("status")))
    if until_it == "returns":
        primary.process.send_signal(signal.SIGCONT)
    else:
        rig.cli("agent", "--cluster", "a", "--name", name(primary), "--retire")
    until(lambda: next_block(rig)["counts"]["included"])
