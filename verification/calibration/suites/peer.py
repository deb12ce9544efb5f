"""Blocks needed, side by side with the `cluster-experiments` package on the same days.

Every contestant runs two days with its own schedule and the same small effect in every cluster. The effect
that 80% of runs would have found is the 80th percentile of half-width less error, where a withheld run finds
nothing. Its square falls as one over the length, which gives the blocks that `EFFECT` needs.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial

import msgspec
import numpy as np

from switchback.schedule.assignment import Coin
from switchback.schedule.experiment import DEFAULT_COIN, Experiment
from verification.calibration import estimator, layout, noise
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.layout import Arms, Floats
from verification.calibration.scoring import Answer, withheld
from verification.calibration.world import Run, World, mean

CLUSTERS, LENGTHS, DAYS = 40, (20, 5), 2
EFFECT = 0.0005
BEFORE_DAYS = 7
"""The history that the peer's CUPAC learns from."""
OURS, CUPAC, FIXED_EFFECTS, EXPERT = "ours", "peer, matched with CUPAC", "peer, fixed effects", "peer, expert"
VARIANTS: dict[str, Coin] = {OURS: "matched", "ours, default coin": DEFAULT_COIN}
"""Each declares that the change settles in the washout, as the peer assumes."""
NOISES: dict[str, Callable[[Floats, np.random.Generator], Floats]] = {
    "autocorrelated": noise.strain,
    "rough": noise.rough_strain,
    "uncorrelated": partial(noise.strain, correlated=False),
}


def case(even: bool, kind: str) -> Case:
    name = f"peer/{'even' if even else 'uneven'}/{kind}"
    binding = not even and kind != "uncorrelated"
    return Case(name, partial(_trial, even, kind), _score, binding=binding, needs="cluster_experiments")


def _trial(even: bool, kind: str, random: np.random.Generator) -> dict[str, Answer]:
    experiment = layout.experiment(CLUSTERS, LENGTHS, DAYS, new_seed(random), even=even, settles_within_us=0)
    longer = layout.experiment(CLUSTERS, LENGTHS, BEFORE_DAYS + DAYS, 0, even=even)
    world, now = World.draw(longer, random), np.s_[:, -experiment.blocks :]
    rates = mean("hit", layout.slice_means(NOISES[kind](world.cycle, random), longer))
    world = replace(world, experiment=experiment, requests=world.requests[now], missing=world.missing[now])
    untreated = rates[now]
    by_hour = rates[:, : -experiment.blocks].reshape(CLUSTERS, BEFORE_DAYS, 24, -1).mean(axis=(1, 3))
    predicted = np.tile(by_hour.repeat(60 // LENGTHS[0], axis=1), DAYS)

    def run_under(arms: Arms) -> Run:
        return world.observe(arms, {"hit": untreated + EFFECT * arms[..., None]}, {("hit", "mean"): EFFECT})

    answers = {}
    for name, coin in VARIANTS.items():
        variant = msgspec.structs.replace(experiment, coin=coin)
        run = replace(run_under(layout.scheduled_arms(variant)), experiment=variant)
        answers[name] = Answer.of(estimator.at_end(run), run)
    return answers | _peers(run_under, experiment, predicted, even, new_seed(random))


def _peers(
    run_under: Callable[[Arms], Run], experiment: Experiment, predicted: Floats, even: bool, seed: int
) -> dict[str, Answer]:
    from verification.calibration import rival  # Only the `calibration` extra brings the package.

    plain, matched = (run_under(rival.arms(experiment, seed, matched)) for matched in (False, True))
    intervals = {
        CUPAC: rival.interval(matched, ["predicted"], by_traffic=not even, predicted=predicted),
        FIXED_EFFECTS: rival.interval(plain, rival.FIXED_EFFECTS, by_traffic=not even),
        EXPERT: rival.interval(matched, rival.EXPERT, by_traffic=not even),
    }
    return {name: Answer(EFFECT, *ends, "undecided", "short_blocks") for name, ends in intervals.items()}


def blocks_needed(answers: Sequence[Answer]) -> float:
    shortfalls = [math.inf if answer.withheld else answer.truth - answer.low for answer in answers]
    found = float(np.quantile(shortfalls, 0.8, method="higher"))
    return DAYS * layout.DAY_MINUTES / LENGTHS[0] * (found / EFFECT) ** 2


def _score(runs: Sequence[dict[str, Answer]]) -> list[Figure]:
    answers = {name: [run[name] for run in runs] for name in runs[0]}
    blocks = {name: blocks_needed(each) for name, each in answers.items()}
    figures = []
    for name, each in answers.items():
        coverage = share(answer.comes_within(0) for answer in each if not answer.withheld)
        stopped = withheld(each)
        detail = f"coverage {coverage:.1%}" + (f", withheld {stopped.value:.1%}" if stopped.value else "")
        figures.append(Figure(f"blocks: {name}", blocks[name], "blocks", detail=detail))
    return [
        *figures,
        Figure("our blocks over fixed effects'", blocks[OURS] / blocks[FIXED_EFFECTS], most=0.25),
        Figure("our blocks over CUPAC's", blocks[OURS] / blocks[CUPAC], most=0.2),
        Figure("our blocks over the expert's", blocks[OURS] / blocks[EXPERT], most=1),
    ]


CASES = [case(even, kind) for kind in NOISES for even in (False, True)]
