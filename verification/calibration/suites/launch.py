"""Whether a verdict says what a full launch would do, and how soon.

Half of the runs have the usual noise, and half the rough kind. Being right is not enough: sound changes must
get their verdict too, or a method that never decided would pass.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial
from statistics import median

import numpy as np

from switchback.schedule.assignment import Coin
from switchback.schedule.experiment import DEFAULT_COIN, MINUTE_US
from verification.calibration import changes, estimator, layout, noise
from verification.calibration.changes import Change
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.layout import DAY_MINUTES, Floats, Lengths
from verification.calibration.scoring import Answer
from verification.calibration.world import Run, World

DAYS = 14
DEPLOYS_A_DAY, OUTAGES, FEWER_RETRIES = 3, 4, 0.002
DECIDED = ("better", "worse", "harmful")

MISLEADING: dict[str, Change] = {
    "shared-database": changes.shared_database,
    "slightly-shared": changes.slightly_shared,
    "saturating-database": changes.saturating_database,
    "lagging-database": changes.lagging_database,
    "autoscaler": partial(changes.autoscaler, 0.01),
    "autoscaler-3%": partial(changes.autoscaler, 0.03),
    "sluggish-autoscaler": changes.sluggish_autoscaler,
    "cautious-autoscaler": changes.cautious_autoscaler,
    "big-clusters-autoscale": changes.big_clusters_autoscale,
    "biggest-cluster-autoscales": changes.biggest_cluster_autoscales,
    "shared-autoscaler": changes.shared_autoscaler,
    "slow-cache": changes.slow_cache,
    "emptied-cache": changes.emptied_cache,
    "hourly-job": changes.hourly_job,
    "costly-flip": changes.costly_flip,
}


@dataclass(frozen=True)
class Setting:
    change: Change
    clusters: int = 40
    lengths: Lengths = (20, 5)
    coin: Coin = DEFAULT_COIN
    settles_within_us: int | None = None
    from_file: bool = False
    outages: bool = False
    busy: bool = False
    """With deploys, fewer retries under treatment, and three guardrails that it does not touch."""

    def label(self) -> str:
        extras = [self.coin] * (self.coin != DEFAULT_COIN) + ["file"] * self.from_file
        extras += ["declared"] * (self.settles_within_us is not None)
        return "-".join([layout.label(self.clusters, self.lengths, DAYS), *extras])

    def draw(self, random: np.random.Generator) -> Run:
        experiment = layout.experiment(
            self.clusters,
            self.lengths,
            DAYS,
            new_seed(random),
            ("latency_ms", "hit", "error", "timeout") if self.busy else ("latency_ms",),
            coin=self.coin,
            settles_within_us=self.settles_within_us,
        )
        world = World.draw(experiment, random)
        strain = (noise.rough_strain if random.random() < 0.5 else noise.strain)(world.cycle, random)
        if self.outages:
            world = world.losing(_outages(world.missing.shape, self.lengths[0], random))
        if self.busy:
            deploying = _deploys(strain.shape, random)
            strain = strain + deploying
            world = world.losing(0.02 * (layout.slice_means(deploying, experiment).max(axis=2) > 0))
            treated = layout.scheduled_arms(experiment)[..., None]
            world = replace(world, requests=world.requests * (1 - FEWER_RETRIES * treated))
        return world.changed_by(self.change, strain)


def _outages(shape: tuple[int, ...], block_minutes: int, random: np.random.Generator) -> Floats:
    """Each silences one cluster for up to two hours, or now and then all of them. Busy ones are likelier."""
    missing = np.zeros(shape)
    for _ in range(OUTAGES):
        cluster = random.choice(shape[0], p=layout.traffic_shares(shape[0]))
        start, blocks = random.integers(shape[1]), math.ceil(random.uniform(10, 120) / block_minutes)
        missing[slice(None) if random.random() < 0.25 else cluster, start : start + blocks] = 1
    return missing


def _deploys(shape: tuple[int, ...], random: np.random.Generator) -> Floats:
    """Strain by cluster and minute. Each rolls over the fleet in half an hour."""
    strain = np.zeros(shape)
    for start in random.integers(shape[1], size=DEPLOYS_A_DAY * shape[1] // DAY_MINUTES):
        size = random.uniform(1, 4)
        for row, delay in zip(strain, random.integers(30, size=shape[0]), strict=True):
            row[start + delay : start + delay + 10] += size
    return strain


def _at_end(setting: Setting, random: np.random.Generator) -> Answer:
    run = setting.draw(random)
    results = (estimator.as_file if setting.from_file else estimator.at_end)(run)
    blocking = (c.name for row in results.metrics for c in row.checks if c.status in ("failed", "suspect"))
    return Answer.of(results, run)._replace(verdict=results.verdict, failed_checks=tuple(set(blocking)))


def _first_verdict(setting: Setting, hours: int, random: np.random.Generator) -> tuple[Answer | None, float]:
    """With a look every so many hours."""
    run = setting.draw(random)
    pair_minutes = 2 * setting.lengths[0]
    for results in estimator.after_every_pair(run, max(60 * hours // pair_minutes, 1)):
        if results.verdict in DECIDED:
            return Answer.of(results, run), results.pairs * pair_minutes / DAY_MINUTES
    return None, math.inf


def _is_right(answer: Answer) -> bool:
    return answer.verdict in (("better",) if answer.truth < 0 else ("worse", "harmful"))


def _is_wrong(answer: Answer | None) -> bool:
    return answer is not None and answer.verdict in DECIDED and not _is_right(answer)


def _score_misleading(answers: Sequence[Answer]) -> list[Figure]:
    right, held = share(map(_is_right, answers)), share(each.comes_within(0.05) for each in answers)
    detail = f"right {right:.1%}, interval near the truth {held:.1%}"
    return [Figure("wrong verdict", share(map(_is_wrong, answers)), most=0.10, detail=detail)]


def _score_sound(least: float, answers: Sequence[Answer]) -> list[Figure]:
    names = [name for each in answers for name in each.failed_checks]
    detail = ", ".join(f"{name} {names.count(name) / len(answers):.1%}" for name in sorted(set(names)))
    return [Figure("right verdict", share(map(_is_right, answers)), least=least, detail=detail)]


def _score_watched(runs: Sequence[tuple[Answer | None, float]]) -> list[Figure]:
    return [Figure("the first verdict is wrong", share(_is_wrong(answer) for answer, _ in runs), most=0.10)]


def _score_soon(most: float, runs: Sequence[tuple[Answer | None, float]]) -> list[Figure]:
    days = median(math.inf if _is_wrong(answer) else day for answer, day in runs)
    return [Figure("median day of the right verdict", days, "days", most=most)]


def misleading(name: str, binding: bool = True, **options: object) -> Case:
    setting = replace(Setting(MISLEADING[name]), **options)  # type: ignore[arg-type]
    return Case(f"misleading/{name}/{setting.label()}", partial(_at_end, setting), _score_misleading, binding)


def beyond_the_promise(clusters: int) -> Case:
    setting = Setting(changes.slight_shared_autoscaler, clusters)
    name = f"misleading/slight-shared-autoscaler/{setting.label()}"
    return Case(name, partial(_at_end, setting), _score_misleading, binding=False)


def watched(name: str, clusters: int) -> Case:
    setting = Setting(MISLEADING[name], clusters)
    return Case(f"watched/{name}/{setting.label()}", partial(_first_verdict, setting, 24), _score_watched)


def sound(name: str, setting: Setting, least: float, binding: bool = True) -> Case:
    trial = partial(_at_end, setting)
    return Case(f"sound/{name}/{setting.label()}", trial, partial(_score_sound, least), binding)


def soon(name: str, setting: Setting, most: float) -> Case:
    return Case(
        f"soon/{name}/{setting.label()}", partial(_first_verdict, setting, 2), partial(_score_soon, most)
    )


_BUSY = Setting(partial(changes.plain, -0.02), outages=True, busy=True)
_SMALL = Setting(partial(changes.plain, -0.01), outages=True)
_TWO_MINUTES_US = 2 * MINUTE_US

CASES = [
    *(
        misleading(name, clusters=clusters, lengths=lengths)
        for name in MISLEADING
        for clusters in (40, 4)
        for lengths in ((20, 5), (60, 30))
    ),
    *(misleading(name, from_file=True) for name in MISLEADING),
    *(misleading(name, False, from_file=True, coin="matched") for name in MISLEADING),
    *(misleading(name, False, settles_within_us=_TWO_MINUTES_US) for name in MISLEADING),
    *(watched(name, clusters) for name in MISLEADING for clusters in (40, 4)),
    *(beyond_the_promise(clusters) for clusters in (40, 4)),
    sound("2%-gain", _BUSY, 0.9),
    sound("1%-gain", _SMALL, 0.8),
    sound("1%-gain", replace(_SMALL, from_file=True), 0.8),
    sound("1%-gain", replace(_SMALL, settles_within_us=_TWO_MINUTES_US), 0.8),
    sound("1%-gain-with-deploys", replace(_SMALL, busy=True), 0.8, False),
    sound("1%-gain", replace(_SMALL, from_file=True, coin="matched"), 0.8, False),
    sound("2%-gain", replace(_BUSY, lengths=(60, 30)), 0.9, False),
    sound("1%-gain", replace(_SMALL, lengths=(60, 30)), 0.8, False),
    sound("2%-gain", replace(_BUSY, clusters=4), 0.9, False),
    soon("50%-regression", Setting(partial(changes.plain, 0.5), clusters=4), 1),
    soon("3%-gain", Setting(partial(changes.plain, -0.03)), 3),
]
