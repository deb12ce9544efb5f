"""A Valkey cluster calls a server failed when its peers cannot reach it. Its clients may reach it still."""

import signal
import subprocess
import sys
import time

from tests.agent.deployments import ask
from tests.agent.rig import LFU, Agent
from tests.agent.test_cut_off_primary import IDLE_NODE
from tests.agent.test_deployments import name, servers
from tests.waiting import until

__all__ = ["servers"]


def test_a_failed_replica_is_driven_for_as_long_as_it_answers(rig, servers):
    *primaries, replica = servers
    replica.client.config_set("cluster-allow-reads-when-down", "yes")
    cluster = rig.create()
    agent = Agent(rig, "--cluster", cluster, "--valkey-cluster", primaries[0].url)
    until(lambda: {cache.policy() for cache in servers} == {LFU})
    replica.client.execute_command("DEBUG", "DROP-CLUSTER-PACKET-FILTER", -2)
    until(lambda: all("slave,fail " in ask(each, "NODES") for each in primaries))
    time.sleep(3)  # Several of the agent's looks.
    assert "has left" not in agent.said() and replica.policy() == LFU
    replica.kill()
    until(lambda: f"{name(replica)} has left" in agent.said())


def test_what_a_failed_replica_serves_before_the_agent_finds_it_again_is_in_doubt(rig, servers):
    rig.create(block="3s", clusters=("a",))
    node = rig.start(sys.executable, "-c", IDLE_NODE, stdout=subprocess.PIPE)
    node.stdout.readline()
    agent = Agent(rig, "--cluster", "a", "--valkey-cluster", servers[0].url)
    until(lambda: {cache.policy() for cache in servers} == {LFU})
    node.send_signal(signal.SIGSTOP)  # No block seals without it.
    replica, bus = servers[3], ("DEBUG", "DROP-CLUSTER-PACKET-FILTER")
    replica.client.config_set("cluster-allow-reads-when-down", "yes")
    replica.client.execute_command("READONLY")
    replica.client.execute_command(*bus, -2)
    replica.client.config_set("bind", "127.0.0.2")
    replica.client.client_kill_filter(_type="normal", skipme=True)
    until(lambda: f"{name(replica)} has left" in agent.said())
    time.sleep(2)
    replica.client.get("b")  # Its primary has that key's slot.
    served_us = time.time() * 1e6
    time.sleep(2)
    replica.client.config_set("bind", "127.0.0.1")
    replica.client.execute_command(*bus, -1)
    until(lambda: agent.said().count(f"Agent {name(replica)} ") == 2)
    time.sleep(2)
    node.send_signal(signal.SIGCONT)
    block = next(each for each in rig.sealed_past("e", "a", time.time()) if each["end_us"] > served_us)
    doubts = rig.json("blocks", "e", "--cluster", "a", "--block", block["block"])["detail"]["doubts"]
    assert name(replica) in [each["cache"] for each in doubts if each["from_us"] < served_us < each["to_us"]]
