"""Small made-up experiments with a known effect, as tables and as seals."""

from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs

from switchback.analysis.inputs.table import Floats, Schedule, Series, Table
from switchback.ledger.seal import Deaths, Member, MetricSummary, Seal
from switchback.schedule.assignment import arms
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.plan import KEPT, SLICES, BlockPlan
from switchback.wire.stamp import Arm
from tests.ledger.keys import bucket_keys

HOUR_US = 3600 * 10**6


def experiment(clusters: int = 4, pairs: int = 20, seed: int = 1, **changes: object) -> Experiment:
    """Unless told otherwise, it is declared to have no memory, so that a few pairs can give a verdict."""
    fields = {
        "name": "eviction",
        "weights": {f"cache-{i:02}": 1 / (i + 1) for i in range(clusters)},
        "start_us": 0,
        "block_us": HOUR_US,
        "washout_us": HOUR_US // 2,
        "blocks": 2 * pairs,
        "seed": seed,
        "primary": "latency_ms",
        "metrics": {"latency_ms": Metric("lower")},
        "coin": "matched",
        "settles_within_us": 0,
    }
    return Experiment(**fields | changes)


@dataclass
class World:
    """Twelve slices a block, six of them washout. The state follows the arm with a lag of `lag` slices."""

    effect: float = -1.0
    noise: float = 0.3
    memory: float = 0.8
    lag: float = 0.0
    slow_effect: float = 0.0
    """Arrives only once a cluster has been on treatment for four blocks."""

    def table(self, plan: Experiment) -> Table:
        random = np.random.default_rng(plan.seed)
        schedule = Schedule.of(plan.design)
        clusters, blocks = schedule.arms.shape
        state = schedule.arms.repeat(12, axis=1).astype(float)
        for at in range(1, 12 * blocks if self.lag else 0):
            state[:, at] += (state[:, at - 1] - state[:, at]) * np.exp(-1 / self.lag)
        wander = random.normal(0, self.noise, (clusters + 1, blocks))
        run = schedule.arms.astype(int)
        for block in range(1, blocks):
            wander[:, block] = (
                self.memory * wander[:, block - 1] + np.sqrt(1 - self.memory**2) * wander[:, block]
            )
            run[:, block] *= run[:, block - 1] + 1
        daily = 3 * self.noise * np.sin(np.arange(blocks) * 2 * np.pi * plan.block_us / (24 * HOUR_US))
        level = (
            20
            + np.arange(clusters)[:, None] % 5
            + daily
            + wander[1:]
            + wander[0]
            + self.slow_effect * (run > 4)
        )
        values = level[:, :, None] + self.effect * state.reshape(clusters, blocks, 12)
        values += random.normal(0, self.noise / 2, values.shape)
        counts = (
            random.poisson(20_000 * np.array(list(plan.weights.values()))[:, None, None], values.shape) * 1.0
        )
        series = Series(counts, counts * values, plan.metrics[plan.primary])
        return Table(
            tuple(plan.weights),
            schedule,
            6,
            plan.primary,
            {plan.primary: series},
            block_us=plan.block_us,
            washout_us=plan.washout_us,
            settles_within_us=plan.settles_within_us,
        )


def keeping(table: Table, share: Floats) -> Table:
    """With only this share of each block's requests."""
    series = table.series[table.primary]
    series = replace(series, counts=series.counts * share[:, :, None], sums=series.sums * share[:, :, None])
    return replace(table, series={table.primary: series})


def summary(values: Floats) -> MetricSummary:
    """From values by slice and request."""
    kept = values[KEPT].ravel()
    keys, counts = np.unique(bucket_keys(kept), return_counts=True)
    return MetricSummary(
        count=len(kept),
        sum=float(kept.sum()),
        buckets=tuple(keys.tolist()),
        bucket_counts=tuple(counts.tolist()),
        slice_counts=(values.shape[1],) * SLICES,
        slice_sums=tuple(values.sum(axis=1).tolist()),
        slice_invalid=(0,) * SLICES,
    )


def recorded(plan: Experiment, draw, blocks: range | None = None) -> list[Seal]:
    """`draw` takes a generator and a seal, and gives each metric's values by slice and request."""
    random, found = np.random.default_rng([plan.seed, 7, blocks.start if blocks else 0]), []
    for seal in seals(plan, blocks, requests=1):
        metrics = {name: summary(1.0 * values) for name, values in draw(random, seal).items()}
        confirmed = max(each.slice_counts for each in metrics.values())
        found.append(structs.replace(seal, metrics=metrics, confirmed=confirmed))
    return found


def seals(
    plan: Experiment, blocks: range | None = None, factor: float = 0.8, requests: int = 50
) -> list[Seal]:
    """Treatment multiplies every value, lognormal with a median of 10, by `factor`."""
    random = np.random.default_rng([plan.seed, blocks.start if blocks else 0])
    design, found = plan.design, []
    for block in blocks or range(plan.blocks):
        for cluster in plan.weights:
            arm = Arm(arms(design, cluster, block, 1)[0])
            times_us = plan.start_of(block), plan.start_of(block + 1), plan.washout_us, plan.guard_us
            metrics = {
                name: summary(10 * factor**arm * random.lognormal(0, 0.5, (SLICES, requests)))
                for name in plan.metrics
            }
            found.append(
                Seal(
                    cluster=cluster,
                    plan=BlockPlan(
                        plan.name, block, 1, arm, *times_us, plan.missing_after_us, tuple(plan.metrics)
                    ),
                    sealed_us=plan.start_of(block + 1),
                    versions=(1,),
                    roster=(Member("a" * 32, "app-1", "app"), Member("b" * 32, "app-2", "app")),
                    missing=(),
                    confirmed=(requests,) * SLICES,
                    excluded={},
                    metrics=metrics,
                    deaths=Deaths(0, (), 0),
                )
            )
    return found
