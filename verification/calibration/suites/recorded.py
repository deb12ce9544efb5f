"""`plan` and the verdict on real series, which are not in the repository.

Set RECORDED_SERIES to a folder of CSV files with a header and the columns time and value, in steps of five
minutes. Each file that lasts two weeks becomes a cluster. A plan is made from the very days on which the
experiment then runs, so this tests the method against real noise, and not how well the past foretells it.

The case `recorded/10%` also takes hourly files, and leaves out series that are often zero, and copies. A run
deals four series to clusters, from any two weeks, and may play them backwards. Runs reuse the same days.
"""

import os
from collections.abc import Sequence
from functools import cache, partial
from pathlib import Path

import numpy as np

from switchback.schedule.experiment import MINUTE_US, Experiment
from verification.calibration import estimator, layout
from verification.calibration.changes import HOUR, lagged
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.layout import Floats
from verification.calibration.scoring import Answer
from verification.calibration.world import Run

FOLDER = os.environ.get("RECORDED_SERIES", "")
DAYS, ROW_MINUTES, REQUESTS = 14, 5, 1000
ROWS = DAYS * layout.DAY_MINUTES // ROW_MINUTES
HOURS = 718
"""That every hourly file of a month has."""


@cache
def series() -> Floats:
    """By file and row, each over its own mean."""
    files = (
        np.loadtxt(path, delimiter=",", skiprows=1, usecols=1) for path in sorted(Path(FOLDER).glob("*.csv"))
    )
    return np.array([values[:ROWS] / values[:ROWS].mean() for values in files if len(values) >= ROWS])


@cache
def usable_series() -> Floats:
    """By file and row, each over its own median."""
    found = []
    for path in sorted(Path(FOLDER).glob("*.csv")):
        values = np.loadtxt(path, delimiter=",", skiprows=1, usecols=1, quotechar='"')
        is_hourly, known = len(values) in (HOURS + 1, HOURS + 2), np.flatnonzero(values > 0)
        if len(known) > 0.95 * len(values) and (is_hourly or len(values) >= ROWS):
            times = np.arange(12 * HOURS) / 12 if is_hourly else np.arange(ROWS)
            found.append(np.interp(times, known, values[known]))
    return np.unique([each / np.median(each) for each in found], axis=0)


def _run(experiment: Experiment, values: Floats, effect: float, later: float = 0.0) -> Run:
    """`later` is added to the effect over some hours."""
    arms = layout.scheduled_arms(experiment)
    slow = later * lagged(arms.repeat(experiment.block_us // MINUTE_US, axis=1).astype(np.float64), 3 * HOUR)
    means = (
        layout.slice_means(values.repeat(ROW_MINUTES, axis=1) + slow, experiment) + effect * arms[..., None]
    )
    counts = np.rint(REQUESTS * np.diff(layout.slice_edges_minutes(experiment)) + 0 * means).astype(np.int64)
    sums, truths = {"latency_ms": counts * means}, {("latency_ms", "mean"): effect + later}
    return Run(experiment, arms, counts, 0 * counts, np.zeros(arms.shape), sums, truths)


def _trial(clusters: int, settles_within_us: int | None, random: np.random.Generator) -> tuple[Answer, ...]:
    """With the smallest effect that the plan expects to find, with none, and with that gain taken back."""
    values = random.permutation(series())[:clusters]
    experiment = layout.experiment(
        len(values),
        (20, 5),
        DAYS,
        new_seed(random),
        ("latency_ms",),
        even=True,
        settles_within_us=settles_within_us,
    )
    effect = estimator.detectable(np.ones(values.shape), values, ROW_MINUTES * MINUTE_US, experiment)
    gain, nothing, lost = (
        _run(experiment, values, *each) for each in ((-effect,), (0.0,), (-effect, 1.5 * effect))
    )
    return Answer.of(estimator.at_end(gain), gain), _watch(nothing, "better", "worse"), _watch(lost, "better")


def _watch(run: Run, *wrong: str) -> Answer:
    """The first daily look that is wrong, or else the last."""
    looks = list(estimator.after_every_pair(run, run.experiment.blocks // 2 // DAYS))
    return Answer.of(next((each for each in looks if each.verdict in wrong), looks[-1]), run)


def _score(runs: Sequence[tuple[Answer, ...]]) -> list[Figure]:
    return [
        Figure(
            "power when 80% was planned",
            share(one.verdict == "better" for one, *_ in runs),
            least=0.75,
            most=0.85,
        ),
        Figure("coverage", share(one.comes_within(0) for one, *_ in runs if not one.withheld), least=0.94),
        Figure(
            "false verdict with no effect",
            share(one.verdict in ("better", "worse") for _, one, _ in runs),
            most=0.05,
        ),
        Figure("`better` when the gain ends as a loss", share(one.verdict == "better" for *_, one in runs)),
    ]


def _ten_percent(random: np.random.Generator) -> list[tuple[set[str], bool]]:
    """The verdicts, and whether the last interval held the truth: for a gain, none, and one taken back."""
    first = random.integers(usable_series().shape[1] - ROWS + 1)
    values = random.permutation(usable_series())[:4, first : first + ROWS][:, :: random.choice([1, -1])]
    values = values * (1 + 0.01 * random.standard_normal(values.shape))
    experiment = layout.experiment(4, (20, 5), DAYS, new_seed(random), ("latency_ms",), even=True)
    found = []
    for run in (_run(experiment, values, *each) for each in ((-0.1,), (0.0,), (-0.1, 0.1))):
        looks = list(estimator.after_every_pair(run, experiment.blocks // 2 // DAYS))
        found.append(({str(each.verdict) for each in looks}, Answer.of(looks[-1], run).comes_within(0)))
    return found


def _score_ten_percent(runs: Sequence[list[tuple[set[str], bool]]]) -> list[Figure]:
    def had(world: int, *verdicts: str) -> float:
        return share(not run[world][0].isdisjoint(verdicts) for run in runs)

    return [
        Figure("the gain is found", had(0, "better")),
        Figure("the gain is called worse", had(0, "worse"), most=0.02),
        Figure("false verdict with no effect", had(1, "better", "worse"), most=0.05),
        Figure("a verdict when the gain is taken back", had(2, "better", "worse"), most=0.1),
        Figure("coverage", share(holds for run in runs for _, holds in run), least=0.94),
    ]


CASES = [
    Case(
        f"recorded/{clusters}c{'' if within is None else '-declared'}",
        partial(_trial, clusters, within),
        _score,
    )
    for clusters in ((1, 4, 16) if FOLDER else ())
    for within in (None, 0)
]
CASES += [Case("recorded/10%", _ten_percent, _score_ten_percent)] if FOLDER else []
