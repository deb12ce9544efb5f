"""A treatment that helps a little, except in overloaded blocks, where it does harm and silences the nodes.

What is reported looks like a gain. The truth counts the harm that nobody reported.
"""

from functools import partial

import numpy as np

from verification.calibration import estimator, layout
from verification.calibration.harness import Case, new_seed
from verification.calibration.scoring import Answer, misleading
from verification.calibration.world import EFFECTS, World, mean

LENGTHS, DAYS = (60, 30), 14
HARM = 2.0
"""The latency of a node that goes silent, over what it would have been."""


def case(clusters: int, overloaded: float, silenced: float, days: float = DAYS) -> Case:
    """`overloaded` is a share of each cluster's blocks, and `silenced` of the nodes in such a block."""
    name = f"loss/{layout.label(clusters, LENGTHS, days)}/{overloaded:.0%}-of-blocks/{silenced:.0%}-of-nodes"
    return Case(name, partial(_trial, clusters, overloaded, silenced, days), misleading)


def _trial(
    clusters: int, overloaded: float, silenced: float, days: float, random: np.random.Generator
) -> Answer:
    experiment = layout.experiment(clusters, LENGTHS, days, new_seed(random), ("latency_ms",))
    arms, world = layout.scheduled_arms(experiment), World.draw(experiment, random)
    strain = world.strain()
    by_block = strain.mean(axis=2)
    failing = silenced * (by_block > np.quantile(by_block, 1 - overloaded, axis=1, keepdims=True))

    off, surviving = mean("latency_ms", strain), mean("latency_ms", strain, EFFECTS["latency_ms"])
    on = surviving * (1 + (HARM - 1) * failing[..., None])
    reported = {"latency_ms": np.where(arms[..., None], surviving, off)}
    truths = {("latency_ms", "mean"): world.average(on - off)}
    run = world.losing(failing * arms).observe(arms, reported, truths)
    return Answer.of(estimator.at_end(run), run)


CASES = [
    *(case(clusters, 0.05, 1.0) for clusters in (1, 4, 40)),
    *(case(clusters, 0.01, 1.0) for clusters in (1, 4, 40)),
    case(40, 0.10, 0.3),
]
