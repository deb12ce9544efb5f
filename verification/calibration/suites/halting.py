"""Automatic halts: how often incidents in both arms set one off, and how soon real harm does.

The default rule gets a look after every slice of every kept window, as on a server. Incidents ignore the arm.
Each day brings one to the whole fleet, one to a quarter of the clusters, and on average one to each cluster.
They last 15 minutes at the median and two hours or more in one case of 24, and multiply errors by up to 100.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Literal

import numpy as np
from scipy.signal import lfilter

from switchback.schedule.assignment import arms
from switchback.schedule.experiment import DEFAULT_COIN, Metric
from switchback.schedule.plan import KEPT_SLICES
from verification.calibration import layout
from verification.calibration.estimator import (
    RECENT_BLOCKS,
    RECENT_READINGS,
    KeptWindows,
    broken_limit,
    twice_as_bad,
)
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.layout import Floats

BLOCK_MINUTES, WASHOUT_MINUTES = 20, 5
SLICE_MINUTES = (BLOCK_MINUTES - WASHOUT_MINUTES) / KEPT_SLICES
DAY_MINUTES = 1440
BETTER: dict[str, Literal["lower", "higher"]] = {"error": "lower", "latency_ms": "lower", "hit": "higher"}
LOOK_S = 5


@dataclass(frozen=True)
class Fleet:
    clusters: int
    metrics: tuple[str, ...] = tuple(BETTER)
    days: float = 14
    requests_per_s: float = 5000
    error_rate: float = 1e-3
    incidents: float = 1
    """Times as many as usual."""
    noise: float = 0.1
    """The standard deviation of the logarithm of a block's latency and error rate."""
    cold: float = 0
    """Just after a flip to treatment, how many times over latency rises. That halves every minute."""
    slower: float = 1
    failing: float = 0
    """The share of treated requests that fail."""
    harmed_clusters: int | None = None
    """The busiest come first. None for all."""
    harm_from_day: float = 0


def _severity(fleet: Fleet, minutes: Floats, random: np.random.Generator) -> Floats:
    """By cluster and slice, from 0 to 1: the worst incident's, times the part of the slice that it fills."""
    severity = np.zeros((fleet.clusters, len(minutes)))
    zones = np.array_split(random.permutation(fleet.clusters), min(4, fleet.clusters))
    reaches = [(np.arange(fleet.clusters), 1.0), *((zone, 1 / len(zones)) for zone in zones)]
    for clusters, per_day in (*reaches, *((np.array([one]), 1.0) for one in range(fleet.clusters))):
        for _ in range(random.poisson(per_day * fleet.days * fleet.incidents)):
            began = random.uniform(0, fleet.days * DAY_MINUTES)
            ended = began + 15 * random.lognormal(0, 1.2)
            touched = slice(*np.searchsorted(minutes, (began - SLICE_MINUTES, ended)))
            filled = np.minimum(minutes[touched] + SLICE_MINUTES, ended) - np.maximum(minutes[touched], began)
            worst = random.uniform(0.15, 1) * filled / SLICE_MINUTES
            severity[clusters, touched] = np.maximum(severity[clusters, touched], worst)
    return severity


def _minutes_to_halt(fleet: Fleet, random: np.random.Generator) -> float:
    """From the harm's beginning. Infinite if it never halts."""
    lengths = BLOCK_MINUTES, WASHOUT_MINUTES
    experiment = layout.experiment(fleet.clusters, lengths, fleet.days, new_seed(random), coin=DEFAULT_COIN)
    names = sorted(experiment.weights, key=lambda name: -experiment.weights[name])
    design, blocks = experiment.design, experiment.blocks
    arm = np.array([list(arms(design, name, 0, blocks)) for name in names], np.int8)
    shares = np.array([experiment.weights[name] for name in names])[:, None, None]
    into_block = WASHOUT_MINUTES + SLICE_MINUTES * np.arange(KEPT_SLICES)
    minutes = BLOCK_MINUTES * np.arange(blocks, dtype=np.float64)[:, None] + into_block
    shape = (fleet.clusters, blocks, KEPT_SLICES)

    def wander(between_clusters: float) -> Floats:
        steps = lfilter([math.sqrt(1 - 0.5**2)], [1, -0.5], random.normal(0, fleet.noise, shape[:2]))
        return np.asarray(np.exp(steps + random.normal(0, between_clusters, (fleet.clusters, 1)))[:, :, None])

    daily = 1 + 0.6 * np.sin(2 * np.pi * minutes / DAY_MINUTES)
    counts = random.poisson(fleet.requests_per_s * 60 * SLICE_MINUTES * daily * shares / shares.sum())
    severity = _severity(fleet, minutes.ravel(), random).reshape(shape)
    harmed = (arm[:, :, None] == 1) & (minutes >= fleet.harm_from_day * DAY_MINUTES)
    harmed[fleet.harmed_clusters or fleet.clusters :] = False
    flipped = (np.diff(arm, prepend=0) == 1)[:, :, None]
    latency = 10 * wander(0.3) * 20**severity * (1 + fleet.cold * flipped * 0.5**into_block)
    failing = fleet.error_rate * wander(0.5) * 100**severity + fleet.failing * harmed
    sums = {
        "error": random.binomial(counts, failing.clip(0, 1)),
        "latency_ms": counts * latency * np.where(harmed, fleet.slower, 1),
        "hit": random.binomial(counts, 0.9 * (1 - severity)),
    }
    so_far = {name: np.cumsum(sums[name], axis=2, dtype=float) for name in fleet.metrics}
    counted = np.cumsum(counts, axis=2, dtype=float)
    for block, look in np.ndindex(blocks, KEPT_SLICES):
        recent = np.s_[:, (first := max(0, block + 2 - RECENT_BLOCKS) // 2 * 2) : block + 1]
        for name, totals in so_far.items():
            windows = KeptWindows(first, arm[recent], totals[*recent, -1].copy(), counted[*recent, -1].copy())
            windows.sums[:, -1], windows.counts[:, -1] = totals[:, block, look], counted[:, block, look]
            if twice_as_bad(windows, BETTER[name]):
                return float(minutes[block, look] + SLICE_MINUTES - fleet.harm_from_day * DAY_MINUTES)
    return math.inf


def _seconds_to_limit(
    requests_per_s: float, rates: tuple[float, float], random: np.random.Generator
) -> float:
    """An hour with 1% errors and `halt_above = 0.05`, whose second half has these rates in the two arms."""
    looks = 3600 // LOOK_S
    onset = looks / 2 + random.uniform(0, 1)
    arm_readings = []
    for rate in rates:
        counts = random.poisson(requests_per_s * LOOK_S, looks)
        # The arms' nodes may report up to a look apart.
        after = (np.arange(1, looks + 1) - onset - random.uniform(0, 1)).clip(0, 1)
        errors = random.binomial(counts, 0.01 + (rate - 0.01) * after)
        arm_readings.append(np.stack([errors, counts, counts], axis=1).astype(float))
    for look in range(1, looks + 1):
        control, treatment = (readings[:look][-RECENT_READINGS:] for readings in arm_readings)
        if broken_limit(Metric("lower", halt_above=0.05), treatment, control):
            return (look - onset) * LOOK_S
    return math.inf


def _false(most: float | None, waits: Sequence[float]) -> list[Figure]:
    return [Figure("halted", share(map(math.isfinite, waits)), most=most)]


def _true(unit: Literal["s", "blocks"], most: float | None, waits: Sequence[float]) -> list[Figure]:
    scaled = np.array(waits) / (BLOCK_MINUTES if unit == "blocks" else 1)
    median, slow = np.quantile(scaled, (0.5, 0.95), method="higher")
    return [
        Figure("halted", share(0 <= wait < math.inf for wait in waits), least=0.95),
        Figure("median wait", float(median), unit, detail=f"{median * BLOCK_MINUTES:g} min" * (unit != "s")),
        Figure("wait in 19 of 20 runs", float(slow), unit, most=most),
    ]


def _cases(clusters: int) -> list[Case]:
    usual = Fleet(clusters)
    errors, latency = replace(usual, metrics=("error",)), replace(usual, metrics=("latency_ms",))
    harmless = {
        "incidents": usual,
        "five-times-the-incidents": replace(errors, incidents=5),
        "rare-errors": replace(errors, requests_per_s=50, error_rate=2e-5),
        "wild-noise": replace(latency, noise=1),
        "cold-caches": replace(latency, cold=20),
        "half-as-bad-again": replace(latency, slower=1.5),
    }
    harmful = {
        "failing": replace(errors, failing=0.72, days=2),
        "three-times-slower": replace(latency, slower=3, days=2),
        "busiest-failing": replace(errors, failing=0.72, harmed_clusters=1, days=2),
        "failing-from-day-3": replace(errors, failing=0.72, harm_from_day=3, days=6),
    }
    scores = ((harmless, partial(_false, 0.01)), (harmful, partial(_true, "blocks", None)))
    return [
        Case(f"halting/{name}/{clusters}", partial(_minutes_to_halt, fleet), score, binding=clusters == 40)
        for fleets, score in scores
        for name, fleet in fleets.items()
    ]


def _limit_cases(rate: int) -> list[Case]:
    def case(name: str, rates: tuple[float, float], score: Callable[..., list[Figure]]) -> Case:
        return Case(f"halting/limit/{name}/{rate}-a-second", partial(_seconds_to_limit, rate, rates), score)

    return [
        case("no-harm", (0.01, 0.01), partial(_false, 0.01)),
        case("both-fail", (0.72, 0.72), partial(_false, 0.01)),
        case("both-near-the-limit", (0.05, 0.05), partial(_false, 0.01)),
        case("failing", (0.01, 0.72), partial(_true, "s", 45)),
        case("just-over", (0.01, 0.08), partial(_true, "s", 45 if rate > 100 else None)),
    ]


CASES = [*_cases(40), *_cases(4), *_cases(1), *_limit_cases(2), *_limit_cases(500)]
