"""A small gain that warms up in each cluster of a large, eventful fleet, under the matched coin."""

from collections.abc import Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace

from switchback.schedule.assignment import DEFAULT_HOLD_US
from verification.calibration import changes, estimator, layout, noise
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.scoring import Answer, withheld
from verification.calibration.world import World, mean

CLUSTERS, LENGTHS, DAYS = 600, (20, 5), 14
REGIONS, OTHERS = 3, 30
REGIONAL_STRAIN, EVACUATION_STRAIN = 0.6, 3.0
EVACUATION_HOURS = (4, 24)


def _trial(gain: float, random: np.random.Generator) -> Answer:
    experiment = layout.experiment(
        CLUSTERS,
        LENGTHS,
        DAYS,
        new_seed(random),
        ("latency_ms",),
        coin="matched",
        settles_within_us=DEFAULT_HOLD_US,
    )
    sizes = np.sort(random.lognormal(0, 0.7, CLUSTERS))[::-1]
    experiment = replace(experiment, weights=dict(zip(experiment.weights, sizes / sizes.sum(), strict=True)))
    arms, shape = layout.scheduled_arms(experiment), layout.by_minute(experiment)
    region, regional = random.integers(REGIONS, size=CLUSTERS), (REGIONS, shape[1])
    load, strain = noise.zoned(shape, random, releases=True)
    strain += (REGIONAL_STRAIN * noise.wander(regional, 120, random) + noise.incidents(regional, random))[
        region
    ]

    start = random.integers(shape[1])
    evacuated = slice(start, start + int(random.uniform(*EVACUATION_HOURS) * changes.HOUR))
    load[:, evacuated] *= np.where(region == 0, 0, REGIONS / (REGIONS - 1))[:, None]
    strain[:, evacuated] += EVACUATION_STRAIN

    others = np.zeros(arms.shape)
    for _ in range(OTHERS):
        other = replace(experiment, seed=new_seed(random), coin=random.choice(["staged", "matched"]).item())
        others += random.normal(0, 0.01) * np.roll(layout.scheduled_arms(other), new_seed(random), axis=1)

    world = World.under(experiment, load, layout.slice_means(load, experiment), random)
    served = changes.warming_gain(gain, arms.repeat(LENGTHS[0], axis=1).astype(float), load, random).served
    off = mean("latency_ms", layout.slice_means(strain, experiment), others[..., None])
    means = {"latency_ms": off * (1 + layout.slice_means(served, experiment))}
    run = world.observe(arms, means, {("latency_ms", "mean"): -gain * world.average(off)})
    return Answer.of(estimator.at_end(run), run)


def _score(gain: float, answers: Sequence[Answer]) -> list[Figure]:
    if not gain:
        return [
            Figure("a false verdict", share(a.verdict in ("better", "worse") for a in answers), most=0.05)
        ]
    return [
        Figure("right at the end", share(each.verdict == "better" for each in answers), least=0.8),
        Figure("coverage", share(each.comes_within(0) for each in answers), least=0.94),
        withheld(answers, most=0.05),
    ]


CASES = [
    Case(f"regions/{gain:.1%}-gain", partial(_trial, gain), partial(_score, gain)) for gain in (0.005, 0.0)
]
