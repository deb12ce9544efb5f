"""Eight candidates in one experiment: a screen under the real rule, and then the winner's verdict."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np

from switchback.schedule.candidates import opened, stepped
from switchback.schedule.experiment import Experiment
from switchback.schedule.plan import KEPT
from verification.calibration import changes, estimator, layout
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.layout import DAY_MINUTES, Lengths
from verification.calibration.suites.launch import NOISES, _noisy_world
from verification.calibration.world import Run

DAYS = 14
SHIP = "Ship it"


@dataclass(frozen=True)
class Field:
    gains: tuple[float, ...]
    """In percent of latency. The first candidate is the best, if any is."""
    clusters: int = 40
    lengths: Lengths = (20, 5)
    spoils: float = 0
    """The second candidate adds this many percent to the block after it."""
    warms_blocks: int = 0
    """The first gains nothing for this long, and is kept."""
    has_guardrail: bool = True
    """An error rate, which no candidate touches."""

    def run(self, gain: float, days: float, noise: str, random: np.random.Generator) -> Run:
        """Of two arms."""
        metrics = ("latency_ms", "error")[: 1 + self.has_guardrail]
        experiment = layout.experiment(self.clusters, self.lengths, days, new_seed(random), metrics)
        world, strain = _noisy_world(experiment, noise, random)
        return world.changed_by(partial(changes.plain, -gain / 100), strain, None, 1)


class Outcome(NamedTuple):
    is_best: bool
    screen_days: float
    days: float
    ships: bool
    covered: float
    """The share of the ranking's intervals that hold the truth."""


def screened(
    field: Field, noise: str, random: np.random.Generator
) -> tuple[Experiment, dict[str, float], dict[str, tuple[float, float]]]:
    """With a winner, and each candidate's gain and interval."""
    names = [f"c{number}" for number in random.permutation(len(field.gains))]
    gains = dict(zip(names, field.gains, strict=True))
    kept = tuple(names[: bool(field.warms_blocks)])
    run = field.run(0, DAYS / (2 if kept or field.lengths == HOUR_BLOCKS.lengths else 4), noise, random)
    plain = msgspec.structs.replace(run.experiment, blocks=DAYS * DAY_MINUTES // field.lengths[0])
    experiment = opened(msgspec.structs.replace(plain, candidates={name: {} for name in names}, keep=kept))
    readings, counts = (
        estimator.ScreenReadings(experiment, list(plain.weights)),
        run.counts[..., KEPT].sum(axis=2),
    )
    readings.reach(counts.shape[1])
    for name, sums in run.sums.items():
        readings.cells[name][:] = sums[..., KEPT].sum(axis=2) / np.maximum(counts, 1), counts
    by_arm = np.array([gains.get(name, 0) for name in readings.names])
    slow, spoiler = map(readings.names.index, names[:2])
    versions = {0: experiment}
    for block in range(counts.shape[1]):
        version = versions[max(first for first in versions if first <= block)]
        arms_of, places = version.assignment(), [readings.names.index(name) for name in version.arms]
        readings.arms[:, block] = [places[arms_of(cluster, block, 1)[0]] for cluster in plain.weights]
        arms, before = readings.arms[:, block], readings.arms[:, max(block - field.warms_blocks, 0) : block]
        is_cold = (arms == slow) & ((before == slow).sum(axis=1) < field.warms_blocks)
        change = field.spoils * (readings.arms[:, block - 1] == spoiler) - by_arm[arms] * ~is_cold
        readings.cells["latency_ms"][0, :, block] *= 1 + change / 100
        # Pairs seal whole, and the next one is frozen by then.
        if block % 2 and (step := readings.step(experiment, block + 1, block - 1)):
            step = msgspec.structs.replace(step, first_block=block + 3)
            experiment = versions[block + 3] = stepped(experiment, step)
            if experiment.winner:
                break
    return experiment, gains, readings.intervals(experiment, block + 1)


def trial(field: Field, confirms: bool, random: np.random.Generator) -> Outcome:
    noise = str(random.choice(NOISES))
    experiment, gains, intervals = screened(field, noise, random)
    covered = share(low <= -gains[name] / 100 <= high for name, (low, high) in intervals.items())
    assert experiment.winner
    gain, screen_days = gains[experiment.winner], experiment.ramp_block * field.lengths[0] / DAY_MINUTES
    outcome = Outcome(gain == field.gains[0], screen_days, DAYS, False, covered)
    if not confirms:
        return outcome
    run, day_pairs = field.run(gain, DAYS - screen_days, noise, random), DAY_MINUTES // field.lengths[0] // 2
    for look in estimator.after_every_pair(run, day_pairs):
        if look.verdict == "better" and outcome.days == DAYS:
            outcome = outcome._replace(days=screen_days + look.pairs / day_pairs)
        if look.headline.startswith(SHIP):
            return outcome._replace(ships=True)
    return outcome._replace(ships=estimator.at_end(run).headline.startswith(SHIP))


def _choice(outcomes: Sequence[Outcome]) -> list[Figure]:
    return [
        Figure("picks the best", share(each.is_best for each in outcomes), least=0.95),
        Figure("screen", float(np.mean([each.screen_days for each in outcomes])), "days"),
        Figure("intervals hold the truth", float(np.mean([each.covered for each in outcomes]))),
    ]


def _whole(outcomes: Sequence[Outcome]) -> list[Figure]:
    days = float(np.mean([each.days for each in outcomes]))
    ships = Figure("ships", share(each.ships for each in outcomes))
    return [*_choice(outcomes), Figure("until `better`, or the end", days, "days", most=10), ships]


def _nothing(outcomes: Sequence[Outcome]) -> list[Figure]:
    return [Figure("ships", share(each.ships for each in outcomes), most=0.05), _choice(outcomes)[1]]


ONE_POINT = Field((2, 1, 1, 1, 0, 0, 0, 0))
HALF_A_POINT = Field((2, 1.5, 1, 1, 0, 0, 0, 0))
HOUR_BLOCKS = replace(HALF_A_POINT, lengths=(60, 30))
_SCREENS = {
    "half-a-point": (HALF_A_POINT, True),
    "seven-close-rivals": (Field((2, *[1.5] * 7)), True),
    "spoiler": (replace(ONE_POINT, spoils=3), True),
    "slight-spoiler": (replace(HALF_A_POINT, spoils=1), True),
    "kept": (Field((6, 1, 1, 0), warms_blocks=18), False),
    "hour-blocks": (HOUR_BLOCKS, True),
    "four-clusters": (replace(HALF_A_POINT, clusters=4), False),
    "one-cluster": (Field((2, 1, 0), clusters=1), False),
}
CASES = [
    Case("candidates/whole/gain", partial(trial, replace(HALF_A_POINT, has_guardrail=False), True), _whole),
    Case("candidates/whole/guarded", partial(trial, HALF_A_POINT, True), _whole, binding=False),
    Case("candidates/whole/nothing", partial(trial, Field((0,) * 8, has_guardrail=False), True), _nothing),
    *(
        Case(f"candidates/screen/{name}", partial(trial, field, False), _choice, binding)
        for name, (field, binding) in _SCREENS.items()
    ),
]
