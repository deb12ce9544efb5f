"""Setting hours aside: it should rescue a real effect from an incident, and give little to one who fishes."""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial

import numpy as np

from switchback.schedule.experiment import Experiment
from switchback.schedule.plan import KEPT
from verification.calibration import estimator, layout
from verification.calibration.estimator import Results
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.seals import seals
from verification.calibration.world import Run, World

INCIDENT_PAIRS = 2


def _experiment(days: float, settles: bool, random: np.random.Generator) -> Experiment:
    return layout.experiment(4, (60, 30), days, new_seed(random), settles_within_us=0 if settles else None)


def _judged(run: Run, stretches: Sequence[range]) -> Results:
    return estimator.setting_aside(estimator.panel_of(seals(run)), run.experiment, stretches)


def _fishing(days: float, settles: bool, stretches: int, random: np.random.Generator) -> Results:
    """Treatment does nothing. The operator reads every seal, and spends a tenth of the run on its worst."""
    run = World.draw(_experiment(days, settles, random), random).run(0.0)
    counts, sums = (each[..., KEPT].sum(axis=2) for each in (run.counts, run.sums["hit"]))
    gains = (sums - counts * sums.sum(axis=1, keepdims=True) / counts.sum(axis=1, keepdims=True)) * (
        2 * run.arms - 1
    )
    whole = (counts[:, 0::2] > 0) & (counts[:, 1::2] > 0) & (run.arms[:, 0::2] != run.arms[:, 1::2])
    by_pair = ((gains[:, 0::2] + gains[:, 1::2]) * whole).sum(axis=0)
    chosen, longest = [], -(-len(by_pair) // 10) // stretches
    for _ in range(stretches):
        options = (range(at, at + n) for n in range(1, longest + 1) for at in range(len(by_pair) - n + 1))
        chosen.append(min(options, key=lambda pairs: by_pair[pairs].sum()))
        by_pair[chosen[-1]] = 0
    return _judged(run, chosen)


def _score_fishing(found: Sequence[Results]) -> list[Figure]:
    both = [each.set_aside for each in found if each.set_aside]
    return [
        Figure("`better` with every pair", share(each.with_all.verdict == "better" for each in both)),
        Figure("`better` without those set aside", share(each.without.verdict == "better" for each in both)),
        Figure("`better` given", share(each.verdict == "better" for each in found), most=0.05),
    ]


def _incident(days: float, settles: bool, random: np.random.Generator) -> tuple[Results, float]:
    """Hits fall by up to a half in every cluster, for some hours that have nothing to do with the arms."""
    run = World.draw(_experiment(days, settles, random), random).run(3.0)
    first = int(random.integers(run.experiment.blocks // 2 - INCIDENT_PAIRS))
    left = np.ones((run.experiment.blocks, 1))
    left[2 * first : 2 * (first + INCIDENT_PAIRS)] = random.uniform(0.5, 1, (2 * INCIDENT_PAIRS, 1))
    run = replace(run, sums={"hit": np.rint(run.sums["hit"] * left)})
    return _judged(run, [range(first, first + INCIDENT_PAIRS)]), run.truth


def _score_incident(found: Sequence[tuple[Results, float]]) -> list[Figure]:
    both = [(each.set_aside, truth) for each, truth in found if each.set_aside]
    covered = share((each.without.low or 0) <= truth <= (each.without.high or 0) for each, truth in both)
    return [
        Figure("`better` with every pair", share(each.with_all.verdict == "better" for each, _ in both)),
        Figure(
            "`better` without those set aside", share(each.without.verdict == "better" for each, _ in both)
        ),
        Figure("`better` given", share(each.verdict == "better" for each, _ in found)),
        Figure("coverage without them", covered, least=0.93),
    ]


_RUNS = {"4d-settles": (4, True), "14d-settles": (14, True), "14d-holds": (14, False)}
CASES = [
    *(
        Case(f"set-aside/fishing-{stretches}/{name}", partial(_fishing, *run, stretches), _score_fishing)
        for name, run in _RUNS.items()
        for stretches in (1, 3)
    ),
    *(
        Case(f"set-aside/incident/{name}", partial(_incident, *run), _score_incident)
        for name, run in _RUNS.items()
    ),
]
