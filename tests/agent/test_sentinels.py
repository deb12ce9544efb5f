"""One server is one source, and is driven for as long as it may serve, whatever one Sentinel says of it."""

import time

import pytest

from switchback.agent.targets.valkey.topology import parse_cluster_nodes
from tests.agent.deployments import Sentinel, pair
from tests.agent.rig import LFU, LRU, Agent
from tests.agent.test_halt_reach import kill_with_its_watchdog
from tests.waiting import until


@pytest.mark.parametrize("others", [0, 2])
def test_a_replica_that_one_sentinel_cannot_reach_is_driven(rig, others):
    primary, replica = pair(rig, "user first on >word +@all &*")
    first = Sentinel(rig, primary, "sentinel auth-user m first", "sentinel auth-pass m word")
    for _ in range(others):
        Sentinel(rig, primary)
    until(lambda: any(each["runid"] for each in first.replicas()))
    replica.client.execute_command("ACL", "SETUSER", "first", "-ping")
    until(lambda: first.replicas()[0]["is_sdown"])
    agent = Agent(rig, "--cluster", rig.create(), "--sentinel", first.url)
    until(lambda: primary.policy() == replica.policy() == LFU, patience_s=30)
    replica.kill()
    until(lambda: f"127.0.0.1:{replica.port} has left" in agent.said())


def test_a_server_that_is_listed_by_name_and_by_address_counts_once(rig):
    primary, replica = pair(rig)
    sentinel = Sentinel(rig, primary, f"sentinel known-replica m 127.0.0.2 {replica.port}")
    replica.client.config_set("bind", "127.0.0.1 127.0.0.2")
    until(lambda: [each["is_sdown"] for each in sentinel.replicas()] == [False, False])
    agent = Agent(rig, "--cluster", "a", "--sentinel", sentinel.url, "--hits", "x")
    rig.create(block="2s", clusters=("a",))
    until(lambda: agent.said().count("keeps its state") == 4 and replica.policy() == LFU)
    for _ in range(80):
        replica.client.mget(["absent"] * 10)
        time.sleep(0.1)
    blocks = rig.sealed_past("e", "a", time.time() + 1)
    assert sum(sum(block["counts"].values()) for block in blocks) == 800
    assert len({block["arm"] for block in blocks if block["counts"]["included"]}) == 2
    assert rig.troubles() == {}


@pytest.mark.parametrize("folder", ["kept", "lost"])
def test_the_next_agent_restores_control_though_no_sentinel_answers(rig, cache, folder):
    sentinel = Sentinel(rig, cache)
    agent = Agent(rig, "--cluster", rig.create(), "--name", "shop", "--sentinel", sentinel.url)
    until(lambda: cache.policy() == LFU)
    kill_with_its_watchdog(agent)
    sentinel.process.kill()
    if folder == "lost":
        (rig.folder / "state").rename(rig.folder / "lost")
    agent.start()
    until(lambda: cache.policy() == LRU, patience_s=30)


def test_a_cluster_that_prefers_host_names_is_reached_by_them():
    nodes = """a 10.0.0.1:7000@17000,one.example,shard-id=1 myself,master - 0 0 1 connected 0-99
b 10.0.0.2:7000@17000,,shard-id=2 master - 0 0 2 connected 100-16383
"""
    assert parse_cluster_nodes(nodes, "seed", by_name=True).members == {"one.example:7000", "10.0.0.2:7000"}
