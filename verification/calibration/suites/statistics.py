"""Ratios, quantiles and rare events, in the worlds where they differ from a mean.

Each run is looked at 14 times. A ratio meets bursts and sparse denominators, a quantile meets a cluster that
is drained, and a guardrail has too few events to be sure of.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial

import numpy as np
from msgspec import structs

from switchback.schedule.experiment import Metric
from switchback.schedule.plan import KEPT
from verification.calibration import changes, estimator, latency
from verification.calibration.harness import Case, Figure, share
from verification.calibration.layout import Floats, Ints
from verification.calibration.suites.launch import DECIDED, MISLEADING, Setting
from verification.calibration.world import Run

LOOKS = 14
CLUSTERS, LENGTHS = 4, (60, 30)
SCAN_BLOCKS, SCAN_SIZE = 2, 30
BATCH_BLOCKS = 0.05
"""The share of the blocks in which a batch of jobs ends."""
MARGIN = 0.01

Looks = Callable[[Run, np.random.Generator], list[estimator.Results]]


def _step(run: Run) -> int:
    return run.experiment.blocks // 2 // LOOKS


def _as_ratio(run: Run, above: Floats, below: Floats) -> list[estimator.Results]:
    return list(estimator.as_ratio(run, above, below, _step(run)))


def _steady(run: Run, random: np.random.Generator) -> list[estimator.Results]:
    """Time for each lookup. Clusters make unlike numbers of them, and more at some hours."""
    hours = np.arange(run.counts.shape[1])[:, None] + random.uniform(0, 24)
    lookups = random.uniform(1, 20, (CLUSTERS, 1, 1)) * (1 + 0.5 * np.sin(2 * np.pi * hours / 24))
    return _as_ratio(run, run.sums["latency_ms"] * lookups, run.counts * lookups)


def _scanned(run: Run, random: np.random.Generator) -> list[estimator.Results]:
    """A scan adds lookups that take no time. In a third of the runs it is in the ramp."""
    below, start = (
        run.counts.astype(np.float64),
        random.integers(run.counts.shape[1]) * (random.random() > 1 / 3),
    )
    below[:, start : start + SCAN_BLOCKS] *= SCAN_SIZE
    return _as_ratio(run, run.sums["latency_ms"], below)


def _batched(run: Run, random: np.random.Generator) -> list[estimator.Results]:
    """Time for each job. Batches are few, and of very unlike sizes."""
    shape = *run.counts.shape[:2], 1
    sizes = (random.random(shape) < BATCH_BLOCKS) * random.lognormal(0, 1.5, shape)
    jobs = random.poisson(sizes * (run.counts > 0))
    return _as_ratio(
        run, random.gamma(jobs, run.sums["latency_ms"] / run.counts.clip(min=1)), jobs.astype(np.float64)
    )


def _p90(drain_hours: int, run: Run, random: np.random.Generator) -> list[estimator.Results]:
    """One cluster is twice as slow as it would be. It gets no requests for so many hours."""
    slow, start = random.integers(CLUSTERS), 2 * random.integers(run.counts.shape[1] // 2)
    sums, counts = run.sums["latency_ms"].copy(), run.counts.copy()
    sums[slow] *= 2
    sums[slow, start : start + drain_hours] = counts[slow, start : start + drain_hours] = 0
    kept = counts[..., KEPT].sum(axis=2)
    stretches = (sums[..., KEPT].sum(axis=2) / kept.clip(min=1) / latency.MEAN_MS).clip(min=0.25)
    metrics = {"latency_ms": Metric("lower", (0.9,))}
    run = replace(
        run,
        experiment=structs.replace(run.experiment, primary="latency_ms.p90", metrics=metrics),
        counts=counts,
        excluded=run.excluded * (counts > 0),
        sums={"latency_ms": sums},
        histograms=latency.histograms(kept, stretches, random),
    )
    return list(estimator.after_every_pair(run, _step(run)))


def _rare(events: float, run: Run, random: np.random.Generator) -> list[estimator.Results]:
    """The primary metric is an error that comes this many times in a run."""
    errors = random.binomial(run.counts, events / run.counts.sum()).astype(np.float64)
    experiment = structs.replace(run.experiment, primary="error", metrics={"error": Metric("lower")})
    return list(
        estimator.after_every_pair(replace(run, experiment=experiment, sums={"error": errors}), _step(run))
    )


def _checkouts(number: float, run: Run, random: np.random.Generator) -> list[estimator.Results]:
    """A guardrail is the share of this many checkouts that are paid. Treatment fails 1.5 margins of them."""
    checkouts: Ints = random.binomial(run.counts, number / run.counts[..., KEPT].sum())
    paid = random.binomial(checkouts, 1 - 1.5 * MARGIN * run.arms[..., None])
    guardrail = Metric("higher", margin=MARGIN, ratio=("paid", "checkouts"))
    above, below = (each.astype(np.float64) for each in (paid, checkouts))
    return list(estimator.as_ratio(run, above, below, _step(run), guardrail))


def _trial(setting: Setting, looks: Looks, random: np.random.Generator) -> list[str]:
    run = setting.draw(random)
    return [each.verdict for each in looks(run, random)]


def _score(name: str, verdicts: Sequence[str], most: float, runs: Sequence[list[str]]) -> list[Figure]:
    detail = f"withheld at the end {share(run[-1] == 'withheld' for run in runs):.1%}"
    return [Figure(name, share(not set(run).isdisjoint(verdicts) for run in runs), most=most, detail=detail)]


def _score_gain(runs: Sequence[list[str]]) -> list[Figure]:
    return [Figure("right at the end", share(run[-1] == "better" for run in runs))]


WORLDS: dict[str, Looks] = {
    "ratio": _steady,
    "ratio-with-a-scan": _scanned,
    "ratio-of-batches": _batched,
    "p90": partial(_p90, 0),
    "p90-drained-for-a-day": partial(_p90, 24),
    "p90-cluster-removed": partial(_p90, 10**4),
    "10-errors": partial(_rare, 10),
    "200-errors": partial(_rare, 200),
}
_NOTHING, _GAIN = partial(changes.plain, 0.0), partial(changes.plain, -0.05)


def _case(
    name: str, change: changes.Change, looks: Looks, score: Callable[..., list[Figure]], declared: bool
) -> Case:
    days = 7 if declared else 14
    setting = Setting(change, CLUSTERS, LENGTHS, days, settles_within_us=0 if declared else None)
    return Case(f"statistics/{name}/{setting.label()}", partial(_trial, setting, looks), score)


def nothing(world: str, declared: bool = False) -> Case:
    score = partial(_score, "a verdict at any look", DECIDED, 0.05)
    return _case(f"nothing/{world}", _NOTHING, WORLDS[world], score, declared)


def misleading(world: str, change: str) -> Case:
    score = partial(_score, "shipped at any look", ("better",), 0.1)
    return _case(f"{change}/{world}", MISLEADING[change], WORLDS[world], score, False)


def few_checkouts(number: int, declared: bool = False) -> Case:
    score = partial(_score, "shipped at any look", ("better",), 0.1)
    return _case(f"{number}-checkouts", _GAIN, partial(_checkouts, number), score, declared)


CASES = [
    *(nothing(world, declared) for world in WORLDS for declared in (False, True)),
    *(
        misleading(world, change)
        for world in ("ratio", "ratio-with-a-scan", "p90", "p90-drained-for-a-day")
        for change in ("shared-autoscaler", "autoscaler-3%")
    ),
    *(few_checkouts(number, declared) for number in (100, 500, 2000) for declared in (False, True)),
    *(_case(f"5%-gain/{world}", _GAIN, WORLDS[world], _score_gain, False) for world in list(WORLDS)[:6]),
]
