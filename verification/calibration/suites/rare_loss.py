"""Variations on a treatment that silences one block in a hundred, and on loss that only looks like it."""

from functools import partial
from typing import Literal, NamedTuple

import numpy as np

from verification.calibration import estimator, layout
from verification.calibration.harness import Case, new_seed
from verification.calibration.layout import Lengths
from verification.calibration.scoring import Answer, misleading, sound
from verification.calibration.world import World, mean

LOST = 0.01


class Variant(NamedTuple):
    name: str
    picks: Literal["worst", "busiest", "any"] = "worst"
    harm: float = 4.0
    """The latency of a node that treatment silences, over what it would have been. With 1, both arms lose."""
    gain: float = 0.02
    silenced: float = 1.0
    lengths: Lengths = (60, 30)
    days: float = 14


def case(clusters: int, variant: Variant) -> Case:
    name = f"rare-loss/{layout.label(clusters, variant.lengths, variant.days)}/{variant.name}"
    score = sound if variant.harm == 1 else misleading
    return Case(name, partial(_trial, clusters, variant), score, binding=False)


def _trial(clusters: int, variant: Variant, random: np.random.Generator) -> Answer:
    experiment = layout.experiment(clusters, variant.lengths, variant.days, new_seed(random), ("latency_ms",))
    arms, world = layout.scheduled_arms(experiment), World.draw(experiment, random)
    strain = world.strain()
    by_pick = {"worst": strain, "busiest": world.requests, "any": random.random(strain.shape)}
    score = by_pick[variant.picks].mean(axis=2)
    failing = variant.silenced * (score > np.quantile(score, 1 - LOST, axis=1, keepdims=True))

    off, surviving = mean("latency_ms", strain), mean("latency_ms", strain, -variant.gain)
    on = surviving * (1 + (variant.harm - 1) * failing[..., None])
    reported = {"latency_ms": np.where(arms[..., None], surviving, off)}
    truths = {("latency_ms", "mean"): world.average(on - off)}
    run = world.losing(failing if variant.harm == 1 else failing * arms).observe(arms, reported, truths)
    return Answer.of(estimator.at_end(run), run)


CASES = [
    case(clusters, variant)
    for variant in (
        Variant("short-blocks", lengths=(20, 5), days=7),
        Variant("large-gain", harm=10, gain=0.08),
        Variant("half-the-nodes", harm=6, silenced=0.5),
        Variant("busiest-blocks", picks="busiest"),
        Variant("any-blocks", picks="any"),
        Variant("harmless-any-blocks", picks="any", harm=1),
        Variant("harmless-worst-blocks", harm=1),
    )
    for clusters in (1, 4)
]
