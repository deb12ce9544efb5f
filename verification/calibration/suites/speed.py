"""The time that `results` takes on 400 clusters and 14 days, with three metrics and two quantiles."""

import time
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from switchback.ledger.seal import Seal
from verification.calibration import estimator, layout
from verification.calibration.harness import Case, Figure, new_seed
from verification.calibration.seals import seals
from verification.calibration.world import World

CLUSTERS, LENGTHS, DAYS = 400, (20, 5), 14
METRICS, QUANTILES = ("latency_ms", "hit", "error"), (0.5, 0.99)


def _trial(random: np.random.Generator) -> list[float]:
    experiment = layout.experiment(CLUSTERS, LENGTHS, DAYS, new_seed(random), METRICS, quantiles=QUANTILES)
    day = msgspec.structs.replace(experiment, blocks=experiment.blocks // DAYS)
    one_day = list(seals(World.draw(day, random).run(scale=0)))
    arms = layout.scheduled_arms(experiment)

    def repeated() -> Iterator[Seal]:
        """One untreated day's numbers, again and again under the whole schedule."""
        for index in range(arms.size):
            block, row = divmod(index, CLUSTERS)
            plan = layout.block_plan(experiment, block, int(arms[row, block]))
            yield msgspec.structs.replace(one_day[index % len(one_day)], plan=plan, sealed_us=plan.end_us)

    panel = estimator.panel_of(repeated())
    times_s = []
    for _ in range(5):
        started_s = time.perf_counter()
        results = estimator.from_panel(panel, experiment)
        msgspec.json.encode(results)
        times_s.append(time.perf_counter() - started_s)
        assert results.seals and results.seals.count == arms.size and results.effect is not None
    return times_s


def _score(runs: Sequence[list[float]]) -> list[Figure]:
    first_s, *later_s = runs[0]
    return [
        Figure("first answer", first_s, "s", most=1.0),
        Figure("median of four more", float(np.median(later_s)), "s", most=1.0),
    ]


CASES = [Case(f"speed/{layout.label(CLUSTERS, LENGTHS, DAYS)}", _trial, _score, repeated=False)]
