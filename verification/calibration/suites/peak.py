"""A sound experiment whose effect comes only in the busy hours, as that of a limit or a queue does.

Nothing carries over. But long holds see only some hours of the day, and must not mistake that for a bias.
"""

from collections.abc import Sequence
from functools import partial

import numpy as np

from verification.calibration import estimator, layout
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.scoring import Answer, withheld
from verification.calibration.world import World, mean

LENGTHS = (60, 30)
EFFECT = 0.2
"""In the logarithm of latency, on average. At the peak it is about three times that."""


def case(clusters: int, days: float = 14) -> Case:
    return Case(f"peak/{layout.label(clusters, LENGTHS, days)}", partial(_trial, clusters, days), _score)


def _trial(clusters: int, days: float, random: np.random.Generator) -> Answer:
    experiment = layout.experiment(clusters, LENGTHS, days, new_seed(random), ("latency_ms",))
    arms, world = layout.scheduled_arms(experiment), World.draw(experiment, random)
    busy, strain = layout.slice_means(world.cycle, experiment).clip(min=0) ** 2, world.strain()
    off, on = mean("latency_ms", strain), mean("latency_ms", strain, EFFECT * busy / world.average(busy))
    served = {"latency_ms": np.where(arms[..., None], on, off)}
    run = world.observe(arms, served, {("latency_ms", "mean"): world.average(on - off)})
    return Answer.of(estimator.at_end(run), run)


def _score(answers: Sequence[Answer]) -> list[Figure]:
    """Coverage has no ceiling here: swings of the effect widen an interval, and add little to its error."""
    given = [answer for answer in answers if not answer.withheld]
    return [
        Figure("coverage", share(answer.comes_within(0) for answer in given), least=0.94),
        withheld(answers, most=0.10),
        Figure("answered from long holds", share(answer.basis == "long_holds" for answer in given)),
    ]


CASES = [case(clusters) for clusters in (1, 4, 40)]
