"""A cache node: one part of a cluster's keys, and the pool through which its misses reach the backend."""

import asyncio
import contextlib
import time
from array import array
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from switchback.errors import FormatError
from switchback.fleet.cache import Cache, parse_policy
from switchback.fleet.latency import BACKEND_MS, Conditions, DatabaseUse, Queueing, pool_queueing
from switchback.fleet.layout import CachePlan
from switchback.fleet.protocol import Reply, read_request
from switchback.fleet.settings import CacheSettings, read_settings
from switchback.fleet.spec import FleetSpec
from switchback.fleet.traffic import scramble

WARMING_TURNOVERS = 4
POOL_WINDOW_S = 0.5


def cache_of(keys: NDArray[np.int64], cache_nodes: int) -> NDArray[np.int64]:
    return scramble(keys, 0) % cache_nodes


def warm_cache(spec: FleetSpec, plan: CachePlan) -> Cache:
    """As it stands after serving the requests that came before the run."""
    cache, cache_nodes = spec.cache(), plan.cluster.cache_nodes
    count = 2 * WARMING_TURNOVERS * spec.cache_keys
    traffic = spec.traffic(plan.cluster.number, cache_nodes)
    for first in range(-count * cache_nodes, 0, count):
        keys = traffic.requests(first, count).keys
        cache.serve(keys[cache_of(keys, cache_nodes) == plan.number].tolist())
    return cache


def keys_file(folder: str, plan: CachePlan) -> Path:
    """64-bit keys in this machine's byte order, as they were served."""
    return Path(folder, f"{plan.cluster.name}-{plan.number}.keys")


class CacheNode:
    def __init__(self, spec: FleetSpec, plan: CachePlan) -> None:
        self.cache = warm_cache(spec, plan)
        self.settings = CacheSettings()
        self.backend_ms = BACKEND_MS
        self.clients = 0
        self._served = keys_file(spec.keys_dir, plan).open("wb", buffering=0) if spec.keys_dir else None
        self._rate = plan.cluster.rate / plan.cluster.cache_nodes
        self._given: dict[str, Mapping[str, Any]] = {}
        self._queueing = Queueing()
        self._misses = 0
        self._counting_since_s = self._set_s = time.monotonic()

    def on_flip(self, experiment: str, arm: str, settings: Mapping[str, Any]) -> None:
        """A setting that no experiment sets has its default."""
        wanted = {**self._given, experiment: settings}
        others = [each for name, each in wanted.items() if name != experiment]
        merged = {key: value for each in (*others, settings) for key, value in each.items()}
        if (new := read_settings(merged)) != self.settings:
            self.settings, self._set_s = new, time.monotonic()
        self._given, self.cache.policy = wanted, parse_policy(self.settings.policy)

    @property
    def database_use(self) -> DatabaseUse:
        return DatabaseUse(self._rate, self.settings.query_cost)

    async def serve(
        self, token: Callable[[], bytes], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Answer one connection. `token` gives the node's stamps of the moment."""
        self.clients += 1
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, FormatError):
            while True:
                keys = await read_request(reader)
                before, settings = token(), self.settings
                hits = bytes(self.cache.serve(keys))
                if self._served:
                    self._served.write(array("q", keys))
                if writer.is_closing():
                    break
                queueing = self._queue(hits.count(0))
                fail_share = settings.fail_share * (time.monotonic() - self._set_s >= settings.fail_after_s)
                conditions = Conditions(self.backend_ms, fail_share, settings.crashes_per_hour)
                writer.write(Reply(hits, (before, token()), queueing, conditions).encode())
                await writer.drain()
        self.clients -= 1

    def _queue(self, misses: int) -> Queueing:
        self._misses += misses
        if (elapsed_s := time.monotonic() - self._counting_since_s) >= POOL_WINDOW_S:
            self._queueing = pool_queueing(self.settings.pool_size, self._misses / elapsed_s / self._rate)
            self._misses = 0
            self._counting_since_s += elapsed_s
        return self._queueing
