"""Sound experiments with a real effect: does the last interval hold the truth, and is a verdict given?"""

from collections.abc import Sequence
from functools import partial

import numpy as np

from switchback.schedule.assignment import Coin
from verification.calibration import estimator, layout
from verification.calibration.harness import Case, Figure, new_seed
from verification.calibration.layout import Lengths
from verification.calibration.scoring import Answer, sound
from verification.calibration.seals import seals
from verification.calibration.world import World


def case(
    metric: str, clusters: int, lengths: Lengths, days: float, coin: Coin = "matched", sealed: bool = False
) -> Case:
    """With `sealed`, through seals and the servers' panel instead of arrays."""
    variant = "/seals" if sealed else "" if coin == "matched" else f"/{coin}-coin"
    name = f"coverage/{metric}/{layout.label(clusters, lengths, days)}{variant}"
    return Case(name, partial(_trial, metric, clusters, lengths, days, coin, sealed), _score)


def _trial(
    metric: str,
    clusters: int,
    lengths: Lengths,
    days: float,
    coin: Coin,
    sealed: bool,
    random: np.random.Generator,
) -> dict[str, Answer]:
    quantiles = (0.99,) if metric == "latency_ms" else ()
    seed = new_seed(random)
    experiment = layout.experiment(clusters, lengths, days, seed, (metric,), quantiles=quantiles, coin=coin)
    run = World.draw(experiment, random).run()
    if sealed:
        results = estimator.from_panel(estimator.panel_of(seals(run)), experiment)
    else:
        results = estimator.at_end(run)
    return {statistic: Answer.of(results, run, statistic) for _, statistic in run.truths}


def _score(outcomes: Sequence[dict[str, Answer]]) -> list[Figure]:
    return [
        figure
        for statistic in outcomes[0]
        for figure in sound([answers[statistic] for answers in outcomes], f"{statistic}: ")
    ]


CASES = [
    *(
        case(metric, clusters, lengths, days)
        for lengths, days in (((60, 30), 14), ((20, 5), 2), ((60, 30), 1))
        for metric in ("latency_ms", "hit", "error")
        for clusters in (1, 4, 40)
    ),
    *(case("hit", clusters, (60, 30), 14, coin) for coin in ("fleet", "independent") for clusters in (4, 40)),
    case("latency_ms", 4, (60, 30), 14, sealed=True),
]
