"""Real Valkey clusters, replicas and Sentinels for a test."""

import subprocess

import redis

from tests.agent.rig import Cache, free_port, program
from tests.waiting import until


def cluster_server(rig):
    bus = free_port()
    return Cache(
        rig,
        "cluster-enabled yes",
        f"cluster-port {bus}",
        f"cluster-config-file nodes-{bus}.conf",
        "cluster-node-timeout 2000",
        "enable-debug-command local",
        "repl-diskless-sync-delay 0",
    )


def ask(cache, *command):
    return cache.client.execute_command("CLUSTER", *command)


def join(cache, others):
    for other in others:
        ask(cache, "MEET", "127.0.0.1", other.port, other.client.config_get("cluster-port")["cluster-port"])
    until(lambda: all(ask(cache, "MYID") in ask(other, "NODES") for other in others))
    until(lambda: all(ask(other, "MYID") in ask(cache, "NODES") for other in others))


class Sentinel:
    def __init__(self, rig, primary, *lines):
        self.port = free_port()
        self.url = f"valkey://127.0.0.1:{self.port}"
        own = f"sentinel monitor m 127.0.0.1 {primary.port} 2", "sentinel down-after-milliseconds m 1000"
        (file := rig.folder / f"sentinel-{self.port}.conf").write_text(
            "\n".join(["bind 127.0.0.1", f"port {self.port}", *own, *lines, ""])
        )
        self.process = rig.start(program("valkey-server"), file, "--sentinel", stdout=subprocess.DEVNULL)

    def replicas(self):
        try:
            return redis.Redis("127.0.0.1", self.port, protocol=2).sentinel_slaves("m")
        except redis.ConnectionError:
            return []


def pair(rig, *lines):
    primary = Cache(rig, "repl-diskless-sync-delay 0", *lines)
    replica = Cache(rig, f"replicaof 127.0.0.1 {primary.port}", *lines)
    until(lambda: replica.client.info("replication")["master_link_status"] == "up")
    return primary, replica
