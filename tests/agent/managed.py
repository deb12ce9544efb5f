"""A Valkey as a host runs it: its users may not call CONFIG, and a change arrives after it was asked for."""

import sys

from tests.agent.rig import Cache

_SET_POLICY = """#!/bin/sh
cat > asked.new && mv asked.new asked.json
"""
_HOST = """
import contextlib, json, os, sys, time, redis

client = redis.Redis("127.0.0.1", int(sys.argv[1]))
while True:
    time.sleep(0.2)
    with open("asked.json") as asked, contextlib.suppress(redis.RedisError):
        if not os.path.exists("stuck"):
            client.config_set("maxmemory-policy", json.load(asked)["policy"])
"""


def managed_cache(rig):
    cache = Cache(rig, "user customer on >secret ~* +@all -config")
    (rig.folder / "asked.json").write_text('{"policy": "allkeys-lru"}')
    rig.start(sys.executable, "-c", _HOST, cache.port)
    return cache


def customer_url(cache):
    return f"valkey://customer:secret@127.0.0.1:{cache.port}"


def driven_by_host(rig, cache):
    """The agent's options."""
    (script := rig.folder / "set-policy").write_text(_SET_POLICY)
    script.chmod(0o755)
    return "--valkey", customer_url(cache), "--apply", "./set-policy", "--poll=200ms", "--timeout=20s"
