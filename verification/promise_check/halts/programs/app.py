"""An app that never asks for the arm, and records the one that served it. Arguments: CLUSTER KIND WHERE."""

import os
import random
import socket
import sys
import time
from contextlib import suppress
from pathlib import Path

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

import switchback

from . import rollout, service

POLICY, POLICIES = "maxmemory-policy", ("allkeys-lru", "allkeys-lfu")
VALKEY_PORT, SENTINEL_PORT = 6379, 26379


def valkey(host: str, port: int, timeout_s: float = 0.5) -> redis.Redis:
    return redis.Redis(
        host,
        port,
        socket_timeout=timeout_s,
        socket_connect_timeout=timeout_s,
        decode_responses=True,
        retry=Retry(NoBackoff(), 0),
    )


def arm_of(client: redis.Redis) -> int:
    return POLICIES.index(client.config_get(POLICY)[POLICY])


def primary(sentinel_host: str, timeout_s: float = 0.5) -> str:
    with valkey(sentinel_host, SENTINEL_PORT, timeout_s) as sentinel:
        return str(sentinel.info("sentinel")["master0"]["address"].split(":")[0])


class Pool:
    """One connection is kept for as long as it works, and the other is renewed often."""

    def __init__(self, kind: str, host: str) -> None:
        self.kind, self.host = kind, host
        self.clients: dict[bool, redis.Redis] = {}

    def ask(self) -> int:
        kept = random.random() < 0.5
        if not (client := self.clients.pop(kept, None)):
            client = valkey(primary(self.host) if self.kind == "sentinel" else self.host, VALKEY_PORT)
        client.get("absent")
        arm = arm_of(client)
        if kept or random.random() < 0.9:
            self.clients[kept] = client
        return arm


def run(cluster: str, kind: str, where: str) -> None:
    (spool := Path(f"spool-{os.getpid()}")).mkdir()
    node, pool = switchback.connect(cluster, spool_dir=spool), Pool(kind, where)
    while not node.wait_ready():
        pass
    Path(f"ready-{os.getpid()}").touch()
    while True:
        time.sleep(0.01)
        request = node.begin()
        with suppress(OSError, redis.RedisError):
            if kind == "rollout":
                request.record(served=random.choice(rollout.state(float(where))[0]))
            elif kind in ("valkey", "sentinel"):
                request.record(served=pool.ask())
            else:
                with socket.create_connection((where, service.PORT), timeout=0.5) as connection:
                    reply = connection.recv(4096)
                if kind == "tokens":
                    request.merge(reply[1:])
                if reply:
                    request.record(served=reply[0])
        request.discard()


if __name__ == "__main__":
    run(*sys.argv[1:])
