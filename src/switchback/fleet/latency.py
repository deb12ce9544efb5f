"""How long a request takes: work in the app node, and on a miss a trip to the backend through a pool.

Nothing here knows an arm. An experiment can reach latency only through what the cache held, its settings,
the load on the database behind all the caches, and the number of nodes that the autoscaler keeps.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

APP_MS = 1.0
"""On an idle node. It grows as 1 / (1 - utilization)."""
BACKEND_MS = 12.0
"""While every cluster's `query_cost` is 1."""
DATABASE_POOLING = 1.5
FAILURE_MS = 0.2
TIMEOUT_MS = 2000.0
FASTEST_MS = 1 / 16
NOISE = 0.35
"""The standard deviation of the logarithm of the work's time."""
BACKEND_ERRORS = 0.001
CONNECTIONS_IF_ALL_MISS = 40
"""Connections that a cache node would keep busy if every request missed, at the fleet's stated rate."""
QUEUE_PER_CONNECTION = 2


class Queueing(NamedTuple):
    """What a miss meets at the pool."""

    wait_ms: float = 0.0
    """On average."""
    refused: float = 0.0
    """The share that finds the queue full."""


class Conditions(NamedTuple):
    """What a cache node's replies do to requests and app nodes, apart from its pool."""

    backend_ms: float = BACKEND_MS
    fail_share: float = 0.0
    crashes_per_hour: float = 0.0


class DatabaseUse(NamedTuple):
    """By one cache node."""

    rate: float
    query_cost: float


def mean_query_cost(uses: Sequence[DatabaseUse]) -> float:
    rate = sum(use.rate for use in uses)
    return sum(use.rate * use.query_cost for use in uses) / rate if rate else 1.0


def database_ms(query_cost: float, size: float = 1.0) -> float:
    """One database is behind all the caches, so each waits for the work that all of them make.

    A smaller one is slower by more than it is smaller, since fewer machines share its queue.
    """
    return float(BACKEND_MS * query_cost / size**DATABASE_POOLING)


def pool_queueing(size: int | None, miss_load: float) -> Queueing:
    """The steady state of an M/M/c/K queue. `miss_load` is the rate of misses over the stated rate.

    With no size, every miss has a connection of its own.
    """
    if size is None or miss_load <= 0:
        return Queueing()
    present = np.arange(size * (1 + QUEUE_PER_CONNECTION) + 1)
    log_odds = np.log(CONNECTIONS_IF_ALL_MISS * miss_load / present.clip(1, size)).cumsum()
    odds = np.exp(log_odds - log_odds.max())
    turns = (present[:-1] - size + 1).clip(0)
    wait_ms = BACKEND_MS / size * (odds[:-1] @ turns) / odds[:-1].sum()
    return Queueing(float(wait_ms), float(odds[-1] / odds.sum()))


def work_ms(utilization: float) -> float:
    return APP_MS / (1 - min(utilization, 0.95))


def draw_latency(
    hits: NDArray[np.uint8],
    utilization: float,
    queueing: Queueing,
    conditions: Conditions,
    random: np.random.Generator,
) -> tuple[NDArray[np.float32], NDArray[np.uint8]]:
    """Each request's latency in milliseconds, and whether it failed."""
    count, missed = len(hits), hits == 0
    noise = np.exp(NOISE * random.standard_normal(count) - NOISE**2 / 2)
    latency_ms = (work_ms(utilization) + conditions.backend_ms * missed) * noise
    if queueing.wait_ms:
        latency_ms += missed * random.exponential(queueing.wait_ms, count)
    errors = missed & (random.random(count) < BACKEND_ERRORS + queueing.refused)
    if conditions.fail_share:
        failed = random.random(count) < conditions.fail_share
        latency_ms, errors = np.where(failed, FAILURE_MS * noise, latency_ms), errors | failed
    return latency_ms.clip(FASTEST_MS, TIMEOUT_MS).astype(np.float32), errors.view(np.uint8)
