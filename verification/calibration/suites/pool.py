"""A smaller connection pool, on the stand-in fleet's models of the pool and the autoscaler.

Requests queue for the pool at the daily peak, so the autoscaler adds app nodes, and those outlast the block
that called for them. That is the only carry-over. The truth is the same load with the pool always small, less
the same load with it always large.

A replayed fleet serves a few dozen runs, each of which deals its histories to other clusters and adds new
noise.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np

from switchback.fleet.replay import replay_pool
from switchback.schedule.experiment import Experiment
from verification.calibration import estimator, layout, library, noise
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.layout import Arms, Floats, Lengths
from verification.calibration.scoring import Answer, misleading
from verification.calibration.world import LATENCY_NOISE, World

POOL_SIZES = (40, 24)
"""Control, then treatment."""
NODES = 75
CLUSTERS = 40
STEP_MINUTES = 2


@dataclass(frozen=True)
class Histories:
    experiment: Experiment
    cycle: Floats
    arms: Arms
    load: Floats
    """By cluster, block and slice, as are the latencies."""
    scheduled_ms: Floats
    always_off_ms: Floats
    always_on_ms: Floats


def case(lengths: Lengths, autoscale_minutes: int, days: float = 14) -> Case:
    name = f"pool/{layout.label(CLUSTERS, lengths, days)}/autoscaler-{autoscale_minutes}m"
    return Case(name, _trial, _score, setting=partial(_histories, lengths, autoscale_minutes, days))


def _histories(
    lengths: Lengths, autoscale_minutes: int, days: float, random: np.random.Generator
) -> Histories:
    experiment = layout.experiment(CLUSTERS, lengths, days, new_seed(random), ("latency_ms",))
    cycle = noise.daily_cycle(layout.by_minute(experiment), random)
    # A cluster's nodes and pool are sized for its real traffic, whatever weight the experiment gives it.
    loads = noise.load(cycle, random)[:, ::STEP_MINUTES]
    loads /= loads.mean(axis=1, keepdims=True)

    def by_slice(by_step: Floats) -> Floats:
        return layout.slice_means(by_step.repeat(STEP_MINUTES, axis=1), experiment)

    def latencies(arms: Arms) -> Floats:
        sizes = np.array(POOL_SIZES)[arms].repeat(lengths[0] // STEP_MINUTES, axis=1)
        replays = (
            replay_pool(size.tolist(), load.tolist(), 60 * STEP_MINUTES, NODES, 60 * autoscale_minutes)
            for size, load in zip(sizes, loads, strict=True)
        )
        return by_slice(np.array([[step.latency_ms for step in replay] for replay in replays]))

    arms = layout.scheduled_arms(experiment)
    always = (latencies(np.full_like(arms, arm)) for arm in (0, 1))
    return Histories(experiment, cycle, arms, by_slice(loads), latencies(arms), *always)


def _trial(records: Histories, random: np.random.Generator) -> tuple[Answer, float]:
    experiment = msgspec.structs.replace(records.experiment, seed=new_seed(random))
    rows = library.draw_rows(records.experiment, experiment, random)
    world = World.under(experiment, records.cycle[rows], records.load[rows], random)
    stretch = np.exp(LATENCY_NOISE * world.strain())
    truth = world.average(stretch * (records.always_on_ms[rows] - records.always_off_ms[rows]))
    served = {"latency_ms": stretch * records.scheduled_ms[rows]}
    run = world.observe(records.arms[rows], served, {("latency_ms", "mean"): truth})
    results = estimator.at_end(run)
    return Answer.of(results, run), results.metrics[0].short_blocks.effect or np.nan


def _score(runs: Sequence[tuple[Answer, float]]) -> list[Figure]:
    return [
        *misleading([answer for answer, _ in runs]),
        Figure(
            "right verdict",
            share(one.verdict == ("worse" if one.truth > 0 else "better") for one, _ in runs),
            least=0.5,
        ),
        Figure("truth", float(np.mean([answer.truth for answer, _ in runs])), "ms"),
        Figure("bias of the short blocks", float(np.mean([short / one.truth - 1 for one, short in runs]))),
    ]


CASES = [case(lengths, minutes) for minutes in (5, 60) for lengths in ((20, 5), (60, 30))]
