"""Worlds that are drawn at random, request by request, and judged daily against a launch by brute force.

Each may have a daily cycle, slow noise, an hourly job, bursts, a neighbour, a pause and a cluster that joins
late. Its effect may differ by cluster, by hour and under load, and may follow a loss after each flip.
"""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from switchback.schedule.assignment import arms
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.pauses import Pause
from switchback.schedule.versions import ExperimentRecord
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.layout import Floats
from verification.calibration.oracle import HOUR_US, Requests, Run, Values, World

CLUSTERS, HOURS = ("a", "b", "c"), 14 * 24
STATISTICS = {
    "mean": ("ms", Metric("lower")),
    "p99": ("ms.p99", Metric("lower", (0.99,))),
    "ratio": ("ms_per_item", Metric("lower", ratio=("ms", "items"))),
}
PAST_MARGIN = 1.05
"""A guardrail's true harm, over its margin."""
CONVICTIONS = ("worse", "harmful")


class Outcome(NamedTuple):
    truth: float
    verdicts: list[str]
    """By day."""
    ships: bool
    """On any day."""
    holds_truth: bool
    holds_share: bool


class Drawn(NamedTuple):
    world: World
    record: ExperimentRecord
    neighbours: tuple[ExperimentRecord, ...]


def drawn(statistic: str, size: float, random: np.random.Generator) -> Drawn:
    """Every effect is multiplied by `size`. Treatment always lowers `cpu` by a fifth."""

    def maybe(low: float, high: float, chance: float = 0.5) -> float:
        return random.uniform(low, high) * (random.random() < chance)

    rates, levels, effects = (
        dict(zip(CLUSTERS, random.uniform(low, high, len(CLUSTERS)), strict=True))
        for low, high in ((200, 1200), (10, 30), (-0.15, 0.05))
    )
    daily, job_size, job_minute = maybe(0.2, 0.6), maybe(1, 10), 5 * random.integers(12)
    bursts = maybe(1, 6) * (random.random(HOURS + 1) < 0.05)
    by_hour, under_load, job_items = maybe(-0.1, 0.1), maybe(-0.2, 0.4), random.choice([1, 50])
    slow = maybe(0.005, 0.03) * np.convolve(random.normal(size=HOURS + 9), np.ones(9) / 3, "valid")
    record, neighbour, its_effect = _record(statistic, random), _planned(random), maybe(-0.1, 0.1, 0.2)
    its_arms = {each: np.array([*arms(neighbour.design, each, 0, HOURS), 0]) for each in CLUSTERS}
    after_flip = maybe(0.1, 0.6, 0.3) * (record.experiment.settles_within_us is None) * (size > 0)
    fading_hours = random.uniform(0.2, 2)

    def wave(hours: Floats) -> Floats:
        return np.asarray(np.sin(2 * np.pi * hours / 24))

    def in_job(hours: Floats) -> Floats:
        return np.asarray((job_size > 0) * ((60 * hours - job_minute) % 60 < 5))

    def rate(cluster: str, hours: Floats) -> Floats:
        load = 1 + daily * wave(hours) + job_size * in_job(hours) + bursts[hours.astype(int)]
        return np.asarray(rates[cluster] * load)

    def serve(requests: Requests) -> Values:
        hours, hour, job = requests.hours, requests.hours.astype(int), in_job(requests.hours)
        items, by_day = np.where(job, job_items, 1.0), wave(hours)
        effect = size * (effects[requests.cluster] + by_hour * by_day + under_load * (job + bursts[hour] > 0))
        effect += after_flip * np.exp(-requests.stay_hours / fading_hours)
        usual = levels[requests.cluster] * np.sqrt(items) * (1 + daily / 2 * by_day + slow[hour])
        usual *= 1 + its_effect * its_arms[requests.cluster][hour]
        ms = usual * requests.random.lognormal(0, 0.4, len(hours)) * (1 + effect * requests.treated)
        return {"ms": ms, "items": items, "cpu": requests.around(1 - 0.2 * requests.treated)}

    others = (replace(ExperimentRecord.begin(neighbour), horizon=HOURS),) * bool(its_effect)
    return Drawn(World(rate, serve), record, others)


def _planned(random: np.random.Generator, statistic: str = "mean", name: str = "other") -> Experiment:
    primary, metric = STATISTICS[statistic]
    return Experiment(
        name=name,
        weights=dict.fromkeys(CLUSTERS, 1.0),
        start_us=0,
        block_us=HOUR_US,
        washout_us=HOUR_US // 2,
        blocks=HOURS,
        seed=new_seed(random),
        primary=primary,
        metrics={primary.partition(".")[0]: metric},
        coin="staged",
        settles_within_us=0 if random.random() < 0.5 else None,
    ).newly_laid_out()


def _record(statistic: str, random: np.random.Generator) -> ExperimentRecord:
    whole = _planned(random, statistic, "drawn")
    record = ExperimentRecord.begin(whole)
    if random.random() < 0.2:
        record = ExperimentRecord.begin(replace(whole, weights=dict.fromkeys(CLUSTERS[:-1], 1.0)))
        record = replace(record, horizon=2 * int(random.integers(1, HOURS // 3))).extended(whole, 0)
    first, hours = (int(each) for each in random.integers(1, (HOURS, 12)))
    pause = Pause(id="drawn", from_us=first * HOUR_US, until_us=(first + hours) * HOUR_US)
    return replace(record, horizon=HOURS, pauses=(pause,) * bool(random.random() < 0.2))


def _judged(run: Run, neighbours: Sequence[ExperimentRecord], control: float, launched: float) -> Outcome:
    """A cluster that has yet to join is in the truth, and in no earlier look. So those are not judged."""
    joined = run.record.versions[-1].first_block
    looks = list(run.looks(range(24 * (joined // 24 + 1), HOURS + 1, 24), neighbours))
    row, truth = looks[-1].metrics[0], launched - control

    def holds(low: float | None, value: float, high: float | None) -> bool:
        return low is None or high is None or low <= value <= high

    return Outcome(
        truth,
        [each.verdict for each in looks],
        any(each.headline.startswith("Ship it") for each in looks),
        holds(row.low, truth, row.high),
        holds(row.relative.low, truth / control, row.relative.high),
    )


def _trial(statistic: str, size: float, random: np.random.Generator) -> Outcome:
    world, record, neighbours = drawn(statistic, size, random)
    run, plan = Run(world, record, new_seed(random)), record.experiment
    return _judged(run, neighbours, *run.truth(plan.primary_metric, plan.primary_quantile))


def _guardrail_trial(statistic: str, random: np.random.Generator) -> Outcome:
    """The statistic guards a sure gain in `cpu`, and a launch would take it just past its margin."""
    control = launched = 1.0
    while launched < 1.01 * control:
        world, record, neighbours = drawn(statistic, -1, random)
        run, plan = Run(world, record, new_seed(random)), record.experiment
        control, launched = run.truth(plan.primary_metric, plan.primary_quantile)
    margin = 100 * (launched / control - 1) / PAST_MARGIN
    guard = {plan.primary_metric: replace(plan.metrics[plan.primary_metric], margin_percent=margin)}
    guarded = partial(replace, primary="cpu", metrics={"cpu": Metric("lower")} | guard)
    versions = tuple(replace(each, experiment=guarded(each.experiment)) for each in record.versions)
    return _judged(Run(world, replace(record, versions=versions), run.seed), neighbours, control, launched)


def _score(outcomes: Sequence[Outcome]) -> list[Figure]:
    gains, losses = ([each for each in outcomes if side * each.truth > 0] for side in (-1, 1))

    def convicted(runs: list[Outcome]) -> float:
        return share(any(verdict in CONVICTIONS for verdict in each.verdicts) for each in runs)

    return [
        Figure("a loss ships", share(each.ships for each in losses), most=0.1, detail=f"of {len(losses)}"),
        Figure("a gain is convicted", convicted(gains), most=0.02, detail=f"of {len(gains)}"),
        Figure("a gain is withheld", share(each.verdicts[-1] == "withheld" for each in gains), most=0.05),
        Figure("interval holds the truth", share(each.holds_truth for each in outcomes), least=0.94),
        Figure("relative interval holds it", share(each.holds_share for each in outcomes), least=0.94),
        Figure("a gain ships", share(each.ships for each in gains)),
        Figure("a loss is convicted", convicted(losses)),
    ]


def _score_nothing(outcomes: Sequence[Outcome]) -> list[Figure]:
    judged = (any(verdict in ("better", *CONVICTIONS) for verdict in each.verdicts) for each in outcomes)
    return [
        Figure("a verdict at any look", share(judged), most=0.05),
        Figure("withheld", share(each.verdicts[-1] == "withheld" for each in outcomes), most=0.05),
    ]


def _score_guardrail(outcomes: Sequence[Outcome]) -> list[Figure]:
    return [Figure("ships at any look", share(each.ships for each in outcomes), most=0.06)]


CASES = [
    case
    for name in STATISTICS
    for case in (
        Case(f"any-traffic/effect/{name}", partial(_trial, name, 1), _score),
        Case(f"any-traffic/nothing/{name}", partial(_trial, name, 0), _score_nothing),
        Case(f"any-traffic/guardrail/{name}", partial(_guardrail_trial, name), _score_guardrail),
    )
]
