"""Breakdowns by label: do all the intervals hold their truths at once, rare values among them?"""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from switchback.schedule.plan import KEPT
from verification.calibration import estimator, layout
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.world import World

VALUES = 12
RAREST = 0.5
"""Requests in the whole fleet's kept windows of one block. The others rise evenly in the logarithm."""


class Outcome(NamedTuple):
    covered: list[bool | None]
    """By value, the busiest first. None if it had no interval."""
    flagged: list[bool]


def _trial(metric: str, clusters: int, days: float, shift: float, random: np.random.Generator) -> Outcome:
    """Each value has its own noise, effect and spread over the clusters. Treatment moves `shift` of the
    third one's requests to the second. A run of under two days is an early look."""
    experiment = layout.experiment(clusters, (60, 30), days, new_seed(random), (metric,))
    world = World.draw(experiment, random)
    arms, block_requests = (
        layout.scheduled_arms(experiment),
        world.requests[..., KEPT].sum(axis=(0, 2)).mean(),
    )
    shares = np.geomspace(0.5, RAREST / block_requests, VALUES)[:, None] * random.uniform(
        0.5, 1.5, (VALUES, clusters)
    )
    rates = shares[:, :, None] * np.ones(arms.shape)
    moved = shift * rates[2] * arms
    rates[1], rates[2] = rates[1] + moved, rates[2] - moved
    runs = [
        replace(world, requests=world.requests * rate[..., None]).run(float(random.choice([-5, 0, 5])))
        for rate in rates
    ]
    rows = estimator.by_label(runs, running=days < 2).values
    first = [row.metrics[0] for row in rows]
    covered = [
        None if one.low is None or one.high is None else one.low <= run.truth <= one.high
        for one, run in zip(first, runs, strict=True)
    ]
    return Outcome(covered, [row.mix_changed for row in rows])


def _score(shift: float, outcomes: Sequence[Outcome]) -> list[Figure]:
    unmoved = [flag for flag in range(VALUES) if not (shift and flag in (1, 2))]
    figures = [
        Figure(
            "all intervals hold at once", share(False not in each.covered for each in outcomes), least=0.93
        ),
        Figure("values with an interval", share(c is not None for each in outcomes for c in each.covered)),
        Figure(
            "a false change of mix", share(any(o.flagged[v] for v in unmoved) for o in outcomes), most=0.07
        ),
    ]
    found = Figure("the change of mix is found", share(each.flagged[2] for each in outcomes), least=0.9)
    return [*figures, found] if shift else figures


CASES = [
    Case(
        f"labels/{metric}/{layout.label(clusters, (60, 30), days)}{'/mix' * bool(shift)}",
        partial(_trial, metric, clusters, days, shift),
        partial(_score, shift),
    )
    for metric, clusters, days, shift in (
        *(
            (m, c, d, 0.0)
            for m in ("latency_ms", "hit", "error")
            for c, d in ((1, 2), (4, 1), (4, 14), (40, 2))
        ),
        ("latency_ms", 4, 14, 0.1),
    )
]
