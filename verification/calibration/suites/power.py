"""Plan from two untreated weeks, run for as long as the plan says on new days, and count the verdicts."""

from collections.abc import Sequence
from functools import partial
from statistics import mean, median
from typing import Any, NamedTuple

import msgspec
import numpy as np

from switchback.schedule.experiment import DEFAULT_COIN, MINUTE_US, Experiment
from verification.calibration import estimator, layout, noise
from verification.calibration.harness import Case, Figure, new_seed
from verification.calibration.layout import Lengths
from verification.calibration.world import HIT_NOISE, Run, World

HISTORY_DAYS = 14
ROW_MINUTES = 5
RUNS_A_PLAN = 8
WILD_TAIL = 1.5
"""Incidents of this Pareto index have no variance."""


class _Outcome(NamedTuple):
    promised: float
    got: float
    blocks: int


def case(clusters: int, lengths: Lengths, points: float, wild: bool = False, **options: Any) -> Case:
    """`options` are for the experiment."""
    kind = f"-{options.get('coin', DEFAULT_COIN)}-declared" if options else ""
    name = f"power/{clusters}c-{lengths[0]}/{lengths[1]}-{points:g}-points{kind}{'-wild' * wild}"
    return Case(name, partial(_trial, clusters, lengths, points / 100, wild, options), _score)


def _trial(
    clusters: int,
    lengths: Lengths,
    effect: float,
    wild: bool,
    options: dict[str, Any],
    random: np.random.Generator,
) -> _Outcome:
    experiment = layout.experiment(clusters, lengths, HISTORY_DAYS, 0, **options)
    record = _run(layout.experiment(clusters, (ROW_MINUTES, 1), HISTORY_DAYS, seed=0), 0, wild, random)
    counts, sums = record.counts.sum(axis=2), record.sums["hit"].sum(axis=2)
    pairs, promised = estimator.planned_pairs(counts, sums, ROW_MINUTES * MINUTE_US, effect, experiment)
    planned = (
        msgspec.structs.replace(experiment, blocks=2 * pairs, seed=new_seed(random)).newly_laid_out()
        for _ in range(RUNS_A_PLAN)
    )
    got = mean(estimator.at_end(_run(each, effect, wild, random)).verdict == "better" for each in planned)
    return _Outcome(promised, got, 2 * pairs)


def _run(experiment: Experiment, effect: float, wild: bool, random: np.random.Generator) -> Run:
    world, arms = World.draw(experiment, random), layout.scheduled_arms(experiment)
    strain = world.strain()
    if wild:
        strain = strain + layout.slice_means(
            noise.incidents((1, world.cycle.shape[1]), random, WILD_TAIL), experiment
        )
    hit = (0.6 - HIT_NOISE * strain).clip(0.05, 0.9) + effect * world.effect_shape() * arms[..., None]
    return world.observe(arms, {"hit": hit}, {("hit", "mean"): effect})


def _score(plans: Sequence[_Outcome]) -> list[Figure]:
    promised, got = mean(each.promised for each in plans), mean(each.got for each in plans)
    blocks = median(each.blocks for each in plans)
    detail = f"promised {promised:.1%}"
    return [
        Figure("power got", got, least=promised - 0.05, most=promised + 0.05, detail=detail),
        Figure("median planned length", float(blocks), "blocks"),
    ]


CASES = [
    *(case(clusters, (60, 30), points) for clusters, points in ((1, 1.5), (4, 1), (40, 0.6))),
    *(case(clusters, (20, 5), points) for clusters, points in ((1, 1.5), (4, 0.8), (40, 0.35), (40, 0.6))),
    *(case(4, (20, 5), points) for points in (2, 3)),
    case(4, (20, 5), 1, wild=True),
    *(case(clusters, (20, 5), 0.2, settles_within_us=0) for clusters in (1, 40)),
    case(4, (20, 5), 0.3, wild=True, settles_within_us=0),
    case(4, (60, 30), 0.25, settles_within_us=0, coin="matched"),
    case(40, (20, 5), 0.1, settles_within_us=0, coin="matched"),
]
