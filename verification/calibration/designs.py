"""A race of schedules. Prints standard errors, in percent of latency."""

from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np

from switchback.analysis.launch import Launch
from switchback.analysis.measure import Measure
from switchback.analysis.table import Round, Schedule
from verification.calibration import changes, estimator, layout, noise
from verification.calibration.layout import Arms
from verification.calibration.world import World

CLUSTERS, BLOCKS, SEEDS = 40, 1008, 30
RIVALS: dict[str, tuple[int, int, int] | str] = {
    "matched": "matched",
    "fleet": "fleet",
    "independent": "independent",
    "matched, with a quarter of the pairs on the fleet's toss": "quarter",
    "holds of 6 h, stretches of 6 h, one round in 3 together": (6, 6, 3),
    "holds of 12 h, stretches of 12 h, none together": (12, 12, 99),
    "holds of 12 h, stretches of 12 h, one round in 3 together": (12, 12, 3),
    "holds of 12 h, stretches of 12 h, one round in 2 together": (12, 12, 2),
    "holds of 24 h, stretches of 12 h, one round in 2 together": (24, 12, 2),
    "holds of 24 h, stretches of 24 h, one round in 2 together": (24, 24, 2),
    "holds of 48 h, stretches of 12 h, one round in 2 together": (48, 12, 2),
}


def _tossed(together: bool, length: int, random: np.random.Generator) -> Arms:
    first = (
        np.full(CLUSTERS, random.integers(2))
        if together
        else random.integers(2, size=CLUSTERS // 2).repeat(2)
    )
    first = first if together else first ^ np.arange(CLUSTERS) % 2
    return np.stack([first, 1 - first], axis=1).repeat(length, axis=1).astype(np.int8)


def _schedule(rival: tuple[int, int, int] | str, random: np.random.Generator) -> Schedule:
    if isinstance(rival, str):
        coin = "matched" if rival == "quarter" else rival
        design = layout.experiment(CLUSTERS, (20, 5), 14, int(random.integers(2**32)), coin=coin).design  # type: ignore[arg-type]
        schedule = Schedule.of(design)
        arms, rounds = schedule.arms.copy(), schedule.rounds
        if rival != "quarter":
            return schedule
        for pair in np.flatnonzero(random.random(BLOCKS // 2) < 0.25):
            short = schedule.short[:, pair]
            arms[short, 2 * pair : 2 * pair + 2] = _tossed(True, 1, random)[short]
        return replace(schedule, arms=arms, matches=np.zeros(arms.shape, np.int64))
    hold, stretch, every = 3 * rival[0], 3 * rival[1], rival[2]
    arms = np.hstack([_tossed(pair % 4 != 0, 1, random) for pair in range(BLOCKS // 2)])
    rounds = tuple(Round(at, hold) for at in range(stretch, BLOCKS - 2 * hold + 1, 2 * hold + stretch))
    for number, each in enumerate(rounds):
        arms[:, each.blocks] = _tossed(number % every == 1 and every < 99, hold, random)
    return Schedule(arms, np.arange(CLUSTERS)[:, None] // 2 * (np.ptp(arms, axis=0) > 0), True, rounds)


def _errors(rival: tuple[int, int, int] | str, seed: int) -> list[float]:
    random = np.random.default_rng(seed)
    world = World.draw(layout.experiment(CLUSTERS, (20, 5), 14, seed, ("latency_ms",)), random)
    run = world.changed_by(partial(changes.plain, 0.0), noise.rough_strain(world.cycle, random))
    measure = Measure(replace(estimator._table(run), schedule=_schedule(rival, random)), "latency_ms")
    launch = Launch(measure)
    parts = (measure.effect, launch.shared, launch.slow, launch.slow_in_fleet)
    return [100 * each.se / measure.control if each else np.nan for each in parts]


if __name__ == "__main__":
    with ProcessPoolExecutor(3) as pool:
        for name, rival in RIVALS.items():
            short, shared, slow, fleet = np.sqrt(
                np.mean(np.square(list(pool.map(partial(_errors, rival), range(SEEDS)))), axis=0)
            )
            total = np.linalg.norm([short, shared, slow])
            print(
                f"| {name} | {short:.2f} | {shared:.2f} | {slow:.2f} | {total:.2f} | {fleet:.2f} |",
                flush=True,
            )
