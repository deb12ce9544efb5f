"""The simulated fleets and their schedules, as an experiment file would give them."""

from typing import Literal

import numpy as np
from numpy.typing import NDArray

from switchback.schedule.assignment import Coin, arms
from switchback.schedule.experiment import DEFAULT_COIN, MINUTE_US, Experiment, Metric
from switchback.schedule.plan import BlockPlan
from switchback.wire.stamp import Arm

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]
Arms = NDArray[np.int8]
Lengths = tuple[int, int]
"""A block and its washout, in minutes."""

DAY_MINUTES = 1440
BETTER: dict[str, Literal["lower", "higher"]] = {
    "latency_ms": "lower",
    "hit": "higher",
    "error": "lower",
    "timeout": "lower",
}


def traffic_shares(clusters: int, even: bool = False) -> Floats:
    """Falling as one over the rank, except that the busiest cluster never has less than a quarter."""
    if even:
        return np.full(clusters, 1 / clusters)
    shares = 1 / np.arange(1.0, clusters + 1)
    shares[0] = max(shares[0], shares[1:].sum() / 3)
    shares /= shares.sum()
    return shares


def experiment(
    clusters: int,
    lengths: Lengths,
    days: float,
    seed: int,
    metrics: tuple[str, ...] = ("hit",),
    *,
    quantiles: tuple[float, ...] = (),
    coin: Coin = DEFAULT_COIN,
    hold_us: int | None = None,
    settles_within_us: int | None = None,
    even: bool = False,
) -> Experiment:
    """Clusters come busiest first. The first metric is the primary, and the only one with `quantiles`."""
    block_minutes, washout_minutes = lengths
    shares = traffic_shares(clusters, even)
    return Experiment(
        name="calibration",
        weights={f"cache-{rank:03}": float(share) for rank, share in enumerate(shares, 1)},
        start_us=0,
        block_us=block_minutes * MINUTE_US,
        washout_us=washout_minutes * MINUTE_US,
        blocks=round(days * DAY_MINUTES / block_minutes / 2) * 2,
        seed=seed,
        primary=metrics[0],
        metrics={name: Metric(BETTER[name], quantiles if name == metrics[0] else ()) for name in metrics},
        coin=coin,
        hold_us=hold_us,
        settles_within_us=settles_within_us,
    ).newly_laid_out()


def scheduled_arms(experiment: Experiment) -> Arms:
    """By cluster and block."""
    design = experiment.design
    rows = b"".join(arms(design, cluster, 0, experiment.blocks) for cluster in experiment.weights)
    return np.frombuffer(rows, np.int8).reshape(len(experiment.weights), -1)


def block_plan(experiment: Experiment, block: int, arm: int) -> BlockPlan:
    return BlockPlan(
        experiment=experiment.name,
        block=block,
        version=1,
        arm=Arm(arm),
        start_us=experiment.start_of(block),
        end_us=experiment.start_of(block + 1),
        washout_us=experiment.washout_us,
        guard_us=experiment.guard_us,
        missing_after_us=experiment.missing_after_us,
        metrics=tuple(experiment.metrics),
    )


def slice_edges_minutes(experiment: Experiment) -> Floats:
    """From the start of a block."""
    return np.array([edge_us / MINUTE_US for edge_us in block_plan(experiment, 0, 0).edges_us()])


def by_minute(experiment: Experiment) -> tuple[int, int]:
    """The shape of an array by cluster and minute."""
    return len(experiment.weights), experiment.end_us // MINUTE_US


def slice_means(per_minute: Floats, experiment: Experiment) -> Floats:
    """From values by cluster and minute, means by cluster, block and slice."""
    edges = slice_edges_minutes(experiment)
    overlaps = np.diff((edges - np.arange(edges[-1])[:, None]).clip(0, 1))
    return np.asarray(
        per_minute.reshape(len(per_minute), experiment.blocks, -1) @ (overlaps / np.diff(edges))
    )


def label(clusters: int, lengths: Lengths, days: float) -> str:
    return f"{clusters}c-{lengths[0]}/{lengths[1]}-{days:g}d"
