"""Worlds that are drawn at random, request by request, and judged against a launch by brute force.

Each may have a daily cycle, an hourly job, bursts, a pause and a cluster that joins late. Its effect may
differ by cluster, by hour and under load. The analysis does not meet these targets yet, so none binds.
"""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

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


class Outcome(NamedTuple):
    truth: float
    verdict: str
    ships: bool
    holds_truth: bool


def drawn_world(random: np.random.Generator) -> World:
    def maybe(low: float, high: float) -> float:
        return random.uniform(low, high) * (random.random() < 0.5)

    rates, levels, effects = (
        dict(zip(CLUSTERS, random.uniform(low, high, len(CLUSTERS)), strict=True))
        for low, high in ((200, 2000), (10, 30), (-0.15, 0.05))
    )
    daily, job_size, job_minute = maybe(0.2, 0.6), maybe(1, 10), 5 * random.integers(12)
    bursts = maybe(1, 6) * (random.random(HOURS + 1) < 0.05)
    by_hour, under_load, job_items = maybe(-0.1, 0.1), maybe(-0.2, 0.4), random.choice([1, 50])

    def wave(hours: Floats) -> Floats:
        return np.asarray(np.sin(2 * np.pi * hours / 24))

    def in_job(hours: Floats) -> Floats:
        return np.asarray((job_size > 0) * ((60 * hours - job_minute) % 60 < 5))

    def rate(cluster: str, hours: Floats) -> Floats:
        load = 1 + daily * wave(hours) + job_size * in_job(hours) + bursts[hours.astype(int)]
        return np.asarray(rates[cluster] * load)

    def serve(requests: Requests) -> Values:
        hours, items = requests.hours, np.where(in_job(requests.hours), job_items, 1.0)
        is_busy = in_job(hours) + bursts[hours.astype(int)] > 0
        effect = effects[requests.cluster] + by_hour * wave(hours) + under_load * is_busy
        usual = levels[requests.cluster] * np.sqrt(items) * (1 + daily / 2 * wave(hours))
        ms = usual * requests.random.lognormal(0, 0.4, len(hours)) * (1 + effect * requests.treated)
        return {"ms": ms, "items": items}

    return World(rate, serve)


def drawn_record(statistic: str, random: np.random.Generator) -> ExperimentRecord:
    primary, metric = STATISTICS[statistic]
    whole = Experiment(
        name="drawn",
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
    record = ExperimentRecord.begin(whole)
    if random.random() < 0.2:
        record = ExperimentRecord.begin(replace(whole, weights=dict.fromkeys(CLUSTERS[:-1], 1.0)))
        record = replace(record, horizon=2 * int(random.integers(1, HOURS // 3))).extended(whole, 0)
    first, hours = (int(each) for each in random.integers(1, (HOURS, 12)))
    pause = Pause(id="drawn", from_us=first * HOUR_US, until_us=(first + hours) * HOUR_US)
    return replace(record, horizon=HOURS, pauses=(pause,) * bool(random.random() < 0.2))


def _trial(statistic: str, random: np.random.Generator) -> Outcome:
    run = Run(drawn_world(random), drawn_record(statistic, random), new_seed(random))
    plan, found = run.record.experiment, run.judged()
    control, launched = run.truth(plan.primary_metric, plan.primary_quantile)
    truth = launched - control
    holds = found.low is None or found.high is None or found.low <= truth <= found.high
    return Outcome(truth, found.verdict, found.headline.startswith("Ship it"), holds)


def _score(outcomes: Sequence[Outcome]) -> list[Figure]:
    gains, losses = ([each for each in outcomes if side * each.truth > 0] for side in (-1, 1))
    return [
        Figure("a loss ships", share(each.ships for each in losses), most=0.1),
        Figure(
            "a gain is convicted", share(each.verdict in ("worse", "harmful") for each in gains), most=0.02
        ),
        Figure("a gain is withheld", share(each.verdict == "withheld" for each in gains), most=0.05),
        Figure("interval holds the truth", share(each.holds_truth for each in outcomes), least=0.94),
    ]


CASES = [Case(f"any-traffic/{name}", partial(_trial, name), _score, binding=False) for name in STATISTICS]
