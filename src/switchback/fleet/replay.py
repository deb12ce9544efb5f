"""What no live fleet can know: the same traffic again, under always-control and always-treatment."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from switchback.fleet import autoscaler, layout
from switchback.fleet.cache import Policy, parse_policy
from switchback.fleet.cache_node import cache_of, keys_file, warm_cache
from switchback.fleet.latency import (
    BACKEND_ERRORS,
    BACKEND_MS,
    FAILURE_MS,
    database_ms,
    pool_queueing,
    work_ms,
)
from switchback.fleet.settings import read_settings
from switchback.fleet.spec import FleetSpec
from switchback.fleet.traffic import scramble

CHUNK_REQUESTS = 50_000
LAUNCH_TURNOVERS = 40
"""A full launch serves this many requests for each key of a cache to settle, and as many to be measured."""
LRU_MISS_RATE = 0.486
"""Of the default cache and traffic. A pool near saturation is sensitive to the third digit."""


class Estimate(NamedTuple):
    effect: float
    low: float
    high: float


class Replayed(NamedTuple):
    """One entry for each request to a cluster."""

    hits: NDArray[np.uint8]
    sessions: NDArray[np.int64]


def treated(sessions: NDArray[np.int64], spec: FleetSpec) -> NDArray[np.int64]:
    """A fair coin for each session: 1 for treatment."""
    return scramble(sessions, spec.seed + 1) & 1


def replay(
    spec: FleetSpec, cluster: layout.Cluster, control: Policy, treatment: Policy, count: int | None = None
) -> Replayed:
    """Serve the run's requests to a cluster, or `count` of them, with sessions split between two policies.

    All sessions share the caches. Give one policy twice for a full launch of it.
    """
    caches = [warm_cache(spec, layout.CachePlan(cluster, number)) for number in range(cluster.cache_nodes)]
    traffic = spec.traffic(cluster.number, cluster.cache_nodes)
    count = count or spec.arrived(cluster.rate, spec.ticks)
    replayed = Replayed(np.empty(count, np.uint8), np.empty(count, np.int64))
    for first in range(0, count, CHUNK_REQUESTS):
        keys, sessions = traffic.requests(first, min(CHUNK_REQUESTS, count - first))
        replayed.sessions[first : first + len(keys)] = sessions
        policies = np.where(treated(sessions, spec), treatment, control)
        homes = cache_of(keys, cluster.cache_nodes)
        for number, cache in enumerate(caches):
            mine = np.flatnonzero(homes == number)
            replayed.hits[first + mine] = cache.serve(keys[mine].tolist(), policies[mine].tolist())
    return replayed


def hit_rate(spec: FleetSpec, policy: Policy) -> float:
    """Of the whole fleet, with that policy always on."""
    runs = [replay(spec, cluster, policy, policy).hits for cluster in layout.clusters(spec)]
    return float(np.concatenate(runs).mean())


def full_launch(spec: FleetSpec, given: Mapping[str, Any]) -> dict[str, float]:
    """The mean of each metric at the stated rate, once every cluster has settled on these settings."""
    settings, means = read_settings(given), np.zeros(3)
    backend_ms = database_ms(settings.query_cost, settings.query_cost if spec.database_autoscale_s else 1)
    for cluster in (clusters := layout.clusters(spec)):
        miss = 1 - _settled_hit_rate(spec, cluster, parse_policy(settings.policy))
        wait_ms, refused = pool_queueing(settings.pool_size, miss)
        latency_ms = work_ms(autoscaler.TARGET_UTILIZATION) + miss * (backend_ms + wait_ms)
        served = np.array([latency_ms, 1 - miss, miss * min(1.0, BACKEND_ERRORS + refused)])
        failed = np.array([FAILURE_MS, 1 - miss, 1])
        means += cluster.rate * (served + settings.fail_share * (failed - served))
    means /= sum(cluster.rate for cluster in clusters)
    return dict(zip(("latency_ms", "hit", "error"), means.tolist(), strict=True))


def _settled_hit_rate(spec: FleetSpec, cluster: layout.Cluster, policy: Policy) -> float:
    count = 2 * LAUNCH_TURNOVERS * spec.cache_keys * cluster.cache_nodes
    return float(replay(spec, cluster, policy, policy, count).hits[count // 2 :].mean())


def served_hits(spec: FleetSpec, plan: layout.CachePlan, policy: Policy) -> tuple[int, int]:
    """Hits and requests, with that policy always on, for the keys that a cache node served in a live run.

    Many clients' batches reach a cache out of their numbered order, which changes what it keeps.
    """
    assert spec.keys_dir
    cache, hits, requests = warm_cache(spec, plan), 0, 0
    cache.policy = policy
    with keys_file(spec.keys_dir, plan).open("rb") as file:
        while len(keys := np.fromfile(file, np.int64, CHUNK_REQUESTS)):
            hits, requests = hits + cache.serve(keys.tolist()).count(1), requests + len(keys)
    return hits, requests


def session_split(spec: FleetSpec, control: Policy, treatment: Policy) -> Estimate:
    """The effect on the hit rate that an ordinary A/B test finds, with a 95% interval over sessions."""
    parts = []
    for cluster in layout.clusters(spec):
        hits, sessions = replay(spec, cluster, control, treatment)
        names, which = np.unique(sessions, return_inverse=True)
        parts.append([treated(names, spec), np.bincount(which), np.bincount(which, hits)])
    arms, counts, sums = np.concatenate(parts, axis=1)
    rates, variance = [], 0.0
    for mine in (arms == 0, arms == 1):
        rates.append(float(sums[mine].sum() / counts[mine].sum()))
        variance += float(((sums[mine] - rates[-1] * counts[mine]) ** 2).sum() / counts[mine].sum() ** 2)
    effect, half_width = rates[1] - rates[0], 1.96 * variance**0.5
    return Estimate(effect, effect - half_width, effect + half_width)


class PoolStep(NamedTuple):
    """Expected values over one step."""

    latency_ms: float
    error: float
    nodes: int


def replay_pool(
    sizes: Iterable[int | None],
    loads: Iterable[float],
    step_s: float,
    nodes: int,
    autoscale_s: float,
    miss_rate: float = LRU_MISS_RATE,
) -> Sequence[PoolStep]:
    """One cluster's pool and autoscaler, step by step, by the models that the live fleet uses.

    Each step has a pool size, and a load: its rate of requests over the rate that `nodes` is meant for.
    """
    scaler, steps = autoscaler.Autoscaler(nodes, 1.0, autoscale_s), []
    for size, load in zip(sizes, loads, strict=True):
        wait_ms, refused = pool_queueing(size, load * miss_rate)
        scaler.observe(autoscaler.load(load, load * miss_rate * wait_ms), step_s)
        latency_ms = work_ms(scaler.utilization) + miss_rate * (BACKEND_MS + wait_ms)
        steps.append(PoolStep(latency_ms, miss_rate * min(1.0, BACKEND_ERRORS + refused), scaler.nodes))
    return steps
