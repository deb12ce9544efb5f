"""A/A experiments, watched by someone who looks after every pair and believes the first verdict."""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from verification.calibration import estimator, layout
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.layout import Lengths
from verification.calibration.world import World

DECIDED = ("better", "worse", "harmful")


class Watched(NamedTuple):
    false_primary: bool
    false_guardrail: bool
    ever_withheld: bool
    withheld: bool


def case(
    metrics: tuple[str, ...], clusters: int, lengths: Lengths, days: float, declared: bool = False
) -> Case:
    name = f"looks/{metrics[0]}/{layout.label(clusters, lengths, days)}{'-declared' * declared}"
    score = partial(_score, len(metrics) > 1)
    return Case(name, partial(_trial, metrics, clusters, lengths, days, declared), score)


def _trial(
    metrics: tuple[str, ...],
    clusters: int,
    lengths: Lengths,
    days: float,
    declared: bool,
    random: np.random.Generator,
) -> Watched:
    experiment = layout.experiment(
        clusters, lengths, days, new_seed(random), metrics, settles_within_us=0 if declared else None
    )
    looks = list(estimator.after_every_pair(World.draw(experiment, random).run(scale=0)))
    return Watched(
        false_primary=any(look.verdict in DECIDED for look in looks),
        false_guardrail=any(each.verdict in DECIDED for look in looks for each in look.metrics[1:]),
        ever_withheld=any(look.verdict == "withheld" for look in looks),
        withheld=looks[-1].verdict == "withheld",
    )


def _score(guardrails: bool, runs: Sequence[Watched]) -> list[Figure]:
    figures = [
        Figure("false verdict at any look", share(run.false_primary for run in runs), most=0.05),
        Figure("withheld at the end", share(run.withheld for run in runs), most=0.10),
        Figure("withheld at any look", share(run.ever_withheld for run in runs)),
    ]
    if guardrails:
        false = share(run.false_guardrail for run in runs)
        figures.append(Figure("false verdict on any guardrail", false, most=0.05))
    return figures


CASES = [
    case(("latency_ms",), 40, (20, 5), 14),
    *(case(("hit",), clusters, (60, 30), 14) for clusters in (1, 4, 40)),
    case(("hit",), 4, (60, 30), 14, declared=True),
    *(case(("error", "latency_ms", "hit"), clusters, (20, 5), 1, declared=True) for clusters in (1, 4, 40)),
]
