"""A p99 guardrail that is read from Prometheus's default buckets, while the mean gains 2%.

One request in fifty is slow, and p99 lies among those, between the edges at 100 and 250 ms.
"""

from collections.abc import Sequence
from functools import partial

import msgspec
import numpy as np
from scipy.special import ndtr

from switchback.schedule.experiment import Metric
from switchback.schedule.plan import KEPT
from verification.calibration import estimator, layout
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.layout import DAY_MINUTES, Lengths
from verification.calibration.world import LATENCY_NOISE, World

EDGES_MS = np.array([0, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10_000], np.float64)
SHARES, MEDIANS_MS = np.array([0.98, 0.02]), np.array([20.0, 160.0])
GAIN = 0.02


def _trial(
    clusters: int, lengths: Lengths, tail: float, spread: float, random: np.random.Generator
) -> set[str]:
    """Treatment stretches the slow requests by `tail`. Their logarithm has a deviation of `spread`."""
    experiment = layout.experiment(clusters, lengths, 14, new_seed(random), ("latency_ms",))
    metric = Metric("lower", quantiles=(0.99,), series="latency")
    experiment = msgspec.structs.replace(experiment, metrics={"latency_ms": metric})
    world, arms, spreads = World.draw(experiment, random), layout.scheduled_arms(experiment), [0.35, spread]
    parts_ms = SHARES * MEDIANS_MS * np.exp(np.square(spreads) / 2)
    stretches = np.array([[1, 1], [((1 - GAIN) * parts_ms.sum() - tail * parts_ms[1]) / parts_ms[0], tail]])
    noise = np.exp((LATENCY_NOISE * world.strain()).clip(max=2.3))
    run = world.observe(arms, {"latency_ms": noise * (stretches @ parts_ms)[arms][..., None]}, {})

    medians_ms = MEDIANS_MS * stretches[arms] * noise[..., KEPT].mean(axis=2, keepdims=True)
    below = ndtr(np.log(EDGES_MS[1:-1, None] / medians_ms[:, :, None]) / spreads) @ SHARES
    counts = random.multinomial(
        run.counts[..., KEPT].sum(axis=2), np.diff(below, prepend=0, append=1).clip(0)
    )
    looks = estimator.in_buckets(run, EDGES_MS, counts, DAY_MINUTES // (2 * lengths[0]))
    return {each.verdict for each in looks}


def _score(harmed: bool, runs: Sequence[set[str]]) -> list[Figure]:
    better, harmful = (share(verdict in each for each in runs) for verdict in ("better", "harmful"))
    if harmed:
        return [Figure("wrong at any look", better, most=0.1, detail=f"harmful {harmful:.1%}")]
    return [Figure("harmful at any look", harmful, most=0.05, detail=f"better {better:.1%}")]


CASES = [
    Case(
        f"buckets/{name}/{layout.label(clusters, lengths, 14)}",
        partial(_trial, clusters, lengths, tail, spread),
        partial(_score, tail > 1),
    )
    for name, tail, spread in (
        ("mostly-inside", 1.2, 0.25),
        ("wholly-inside", 1.2, 0.02),
        ("unharmed", 1, 0.25),
    )
    for clusters in (40, 4)
    for lengths in ((20, 5), (60, 30))
]
