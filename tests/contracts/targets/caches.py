"""Drivers for a Valkey and its replica: with an agent each, as a Valkey cluster, and behind a Sentinel."""

from contextlib import suppress

import redis

from switchback.agent.targets.specs import ValkeySpec
from switchback.agent.targets.valkey.topology import Deployment
from tests.agent.deployments import Sentinel, ask, cluster_server, join, pair
from tests.agent.rig import LFU, LRU, POLICIES, Agent
from tests.contracts.targets.fleet import CLUSTER, CONTROL, TREATMENT, Fleet
from tests.waiting import until


class Valkey(Fleet):
    kind, arms = ValkeySpec, POLICIES

    def __init__(self, rig):
        self._primary, self._replica = pair(rig)
        self._agent, _ = (
            Agent(rig, "--cluster", CLUSTER, "--valkey", each.url) for each in (self._primary, self._replica)
        )

    def served(self):
        with suppress(redis.RedisError):
            return {{LRU: CONTROL, LFU: TREATMENT}[self._primary.client.info("memory")["maxmemory_policy"]]}
        return set()

    def deploy(self):
        """Of the agent. It sets control as it leaves."""
        self._agent.process.terminate()
        self._agent.process.wait()
        self._agent.start()

    def scale_in(self):
        self._replica.process.terminate()

    def reboot(self):
        self._primary.kill()
        self._primary.start()

    def detach(self):
        self._primary.client.execute_command("ACL", "SETUSER", "default", "-config|set")

    def attach(self):
        self._primary.client.execute_command("ACL", "SETUSER", "default", "+config|set")


class ValkeyCluster(Valkey):
    kind = Deployment

    def __init__(self, rig):
        primary, replica = self._primary, self._replica = cluster_server(rig), cluster_server(rig)
        ask(primary, "ADDSLOTSRANGE", 0, 16383)
        join(replica, [primary])
        ask(replica, "REPLICATE", ask(primary, "MYID"))
        until(lambda: replica.client.info("replication")["master_link_status"] == "up")
        self._agent = Agent(rig, "--cluster", CLUSTER, "--valkey-cluster", primary.url)


class Sentinels(Valkey):
    kind = Deployment

    def __init__(self, rig):
        self._primary, self._replica = pair(rig)
        sentinel = Sentinel(rig, self._primary)
        until(lambda: any(each["runid"] for each in sentinel.replicas()))
        self._agent = Agent(rig, "--cluster", CLUSTER, "--sentinel", sentinel.url, "--primary", "m")
