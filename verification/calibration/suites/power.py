"""Plan from two untreated weeks, run for as long as the plan says on new days, and count the verdicts."""

from collections.abc import Sequence
from functools import partial
from typing import Any

import msgspec
import numpy as np

from switchback.schedule.experiment import DEFAULT_COIN, MINUTE_US
from verification.calibration import estimator, layout
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.layout import Lengths
from verification.calibration.world import EFFECTS, World

HISTORY_DAYS = 14
ROW_MINUTES = 5


def case(clusters: int, lengths: Lengths, points: float, **options: Any) -> Case:
    """`options` are for the experiment."""
    kind = f"-{options.get('coin', DEFAULT_COIN)}-declared" if options else ""
    name = f"power/{clusters}c-{lengths[0]}/{lengths[1]}-{points:g}-points{kind}"
    return Case(name, partial(_trial, clusters, lengths, points / 100, options), _score)


def _trial(
    clusters: int, lengths: Lengths, effect: float, options: dict[str, Any], random: np.random.Generator
) -> tuple[bool, int]:
    experiment = layout.experiment(clusters, lengths, HISTORY_DAYS, new_seed(random), **options)
    rows = layout.experiment(clusters, (ROW_MINUTES, 1), HISTORY_DAYS, seed=0)
    history = World.draw(rows, random).run(scale=0)
    counts, sums = history.counts.sum(axis=2), history.sums["hit"].sum(axis=2)
    pairs = estimator.planned_pairs(counts, sums, ROW_MINUTES * MINUTE_US, effect, experiment)

    planned = msgspec.structs.replace(experiment, blocks=2 * pairs)
    run = World.draw(planned, random).run(scale=effect / EFFECTS["hit"])
    return estimator.at_end(run).verdict == "better", planned.blocks


def _score(runs: Sequence[tuple[bool, int]]) -> list[Figure]:
    return [
        Figure("power when 80% was planned", share(found for found, _ in runs), least=0.75, most=0.85),
        Figure("median planned length", float(np.median([blocks for _, blocks in runs])), "blocks"),
    ]


CASES = [
    *(case(clusters, (60, 30), points) for clusters, points in ((1, 1.5), (4, 1), (40, 0.6))),
    *(case(clusters, (20, 5), points) for clusters, points in ((1, 1.5), (4, 0.8), (40, 0.35))),
    *(case(clusters, (20, 5), 0.2, settles_within_us=0) for clusters in (1, 40)),
    case(4, (60, 30), 0.25, settles_within_us=0, coin="matched"),
    case(40, (20, 5), 0.1, settles_within_us=0, coin="matched"),
]
