"""Whether a verdict says what a full launch would do, and how soon.

Each run has one of four kinds of noise. Being right is not enough: sound changes must get their verdict too,
or a method that never decided would pass.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial
from statistics import median
from typing import Any, NamedTuple

import numpy as np

from switchback.schedule.assignment import DEFAULT_HOLD_US, Coin
from switchback.schedule.experiment import DEFAULT_COIN, MINUTE_US, Experiment
from verification.calibration import changes, estimator, layout, noise
from verification.calibration.changes import Change
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.layout import DAY_MINUTES, Floats, Lengths
from verification.calibration.scoring import Answer
from verification.calibration.world import Run, World

DAYS = 14
DEPLOYS_A_DAY, OUTAGES, FEWER_RETRIES = 3, 4, 0.002
NOISES = ("usual", "rough", "zoned", "releases")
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
    "slight-shared-autoscaler": changes.slight_shared_autoscaler,
    "slow-cache": changes.slow_cache,
    "emptied-cache": changes.emptied_cache,
    "hourly-job": changes.hourly_job,
    "costly-flip": changes.costly_flip,
    "stepping-autoscaler": changes.stepping_autoscaler,
    "chained-lags": changes.chained_lags,
    "late-step": changes.late_step,
    "lopsided-autoscaler": changes.lopsided_autoscaler,
    "split-blame": changes.split_blame,
    "slowest-taken-back": partial(changes.slowest_taken_back, 0.015),
    "slowly-taken-back": partial(changes.taken_back_by_hours, 0, 12),
    "suddenly-taken-back": partial(changes.taken_back_by_hours, 9, 10),
    "warmed-and-taken-back": changes.warmed_and_taken_back,
    "taken-back-at-the-last": changes.taken_back_at_the_last,
    "daily-resize": changes.daily_resize,
    "daily-stalls": partial(changes.stalls, 1),
    "rare-stalls": partial(changes.stalls, 0.5),
    **{
        f"{size}%-gain-with-rare-stalls": partial(changes.stalls, 0.5, gain=size / 100) for size in (3, 5, 20)
    },
}


@dataclass(frozen=True)
class Setting:
    change: Change
    clusters: int = 40
    lengths: Lengths = (20, 5)
    days: int = DAYS
    errors: Change | None = None
    """It acts on a guardrail, the error rate."""
    error_noise: float = 1.0
    """Times the usual strain. At 0.13, that guardrail is as steady as latency."""
    noise: str | None = None
    """One of NOISES, if not any, or `noon`."""
    steered: bool = False
    coin: Coin = DEFAULT_COIN
    settles_within_us: int | None = None
    from_file: bool = False
    outages: bool = False
    busy: bool = False
    """With deploys, fewer retries under treatment, and three guardrails that it does not touch."""

    def label(self) -> str:
        extras = [self.coin] * (self.coin != DEFAULT_COIN) + ["file"] * self.from_file
        extras += ["declared"] * (self.settles_within_us is not None)
        extras += [self.noise] if self.noise else []
        return "-".join([layout.label(self.clusters, self.lengths, self.days), *extras])

    def experiment(self, random: np.random.Generator) -> Experiment:
        return layout.experiment(
            self.clusters,
            self.lengths,
            self.days,
            new_seed(random),
            ("latency_ms", "hit", "error", "timeout")
            if self.busy
            else ("latency_ms", "error")[: 1 + bool(self.errors)],
            coin=self.coin,
            settles_within_us=self.settles_within_us,
        )

    def draw(self, random: np.random.Generator) -> Run:
        experiment = self.experiment(random)
        world, strain = _noisy_world(experiment, self.noise or str(random.choice(NOISES)), random)
        if self.steered:
            arms = layout.scheduled_arms(experiment).repeat(self.lengths[0], axis=1).astype(np.float64)
            moved = layout.slice_means(changes.steering(arms), experiment)
            world = replace(world, requests=world.requests * (1 + moved))
        if self.outages:
            world = world.losing(_outages(world.missing.shape, self.lengths[0], random))
        if self.busy:
            deploying = _deploys(strain.shape, random)
            strain = strain + deploying
            world = world.losing(0.02 * (layout.slice_means(deploying, experiment).max(axis=2) > 0))
            treated = layout.scheduled_arms(experiment)[..., None]
            world = replace(world, requests=world.requests * (1 - FEWER_RETRIES * treated))
        return world.changed_by(self.change, strain, self.errors, self.error_noise)


def _noisy_world(experiment: Experiment, kind: str, random: np.random.Generator) -> tuple[World, Floats]:
    if kind == "noon":  # When the first holds flip.
        world = World.draw(experiment, random)
        return world, 0.4 * noise.strain(world.cycle, random) + noise.noon_releases(world.cycle.shape, random)
    if kind in ("usual", "rough"):
        world = World.draw(experiment, random)
        return world, (noise.strain if kind == "usual" else noise.rough_strain)(world.cycle, random)
    shape = layout.by_minute(experiment)
    load, strain = noise.zoned(shape, random, releases=kind == "releases")
    cycle = noise.daily_cycle(shape, random)
    return World.under(experiment, cycle, layout.slice_means(load, experiment), random), strain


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


class Watched(NamedTuple):
    """One run, and every look at it."""

    days: list[float]
    verdicts: list[str]
    right: tuple[str, ...]
    """The verdicts that would be."""
    last: Answer

    @property
    def wrong(self) -> list[bool]:
        return [verdict in DECIDED and verdict not in self.right for verdict in self.verdicts]

    @property
    def first_right(self) -> int | None:
        return next((at for at, verdict in enumerate(self.verdicts) if verdict in self.right), None)


def _watch(setting: Setting, hours: int, random: np.random.Generator) -> Watched:
    """With a look every so many hours. A file has only the last."""
    run, pair_minutes = setting.draw(random), 2 * setting.lengths[0]
    step = max(60 * hours // pair_minutes, 1)
    looks = [estimator.as_file(run)] if setting.from_file else list(estimator.after_every_pair(run, step))
    blocking = (c.name for row in looks[-1].metrics for c in row.checks if c.status in ("failed", "suspect"))
    right = ("worse", "harmful") if run.truth > 0 or setting.errors else ("better",) * (run.truth < 0)
    return Watched(
        [each.pairs * pair_minutes / DAY_MINUTES for each in looks],
        [each.verdict for each in looks],
        right,
        Answer.of(looks[-1], run)._replace(failed_checks=tuple(set(blocking))),
    )


def _median_day(runs: Sequence[Watched]) -> float:
    return median(math.inf if run.first_right is None else run.days[run.first_right] for run in runs)


def _score_misleading(most: float, runs: Sequence[Watched]) -> list[Figure]:
    at_end, right = share(run.wrong[-1] for run in runs), share(r.verdicts[-1] in r.right for r in runs)
    held = share(run.last.comes_within(0.05) for run in runs)
    detail = f"at the end: wrong {at_end:.1%}, right {right:.1%}, interval near the truth {held:.1%}"
    return [Figure("wrong at any look", share(any(run.wrong) for run in runs), most=most, detail=detail)]


def _score_leak(runs: Sequence[Watched]) -> list[Figure]:
    detail = f"right {share(run.verdicts[-1] in run.right for run in runs):.1%}"
    return [Figure("wrong at the end", share(run.wrong[-1] for run in runs), most=0.10, detail=detail)]


def _score_sound(least: float, runs: Sequence[Watched]) -> list[Figure]:
    names = [name for run in runs for name in run.last.failed_checks]
    detail = [
        f"at any look {share(run.first_right is not None for run in runs):.1%}",
        f"median day {_median_day(runs):g}",
        f"interval holds the truth {share(run.last.comes_within(0) for run in runs):.1%}",
        *(f"{name} {names.count(name) / len(runs):.1%}" for name in sorted(set(names))),
    ]
    right = share(run.verdicts[-1] in run.right for run in runs)
    return [Figure("right at the end", right, least=least, detail=", ".join(detail))]


def _score_soon(most: float, runs: Sequence[Watched]) -> list[Figure]:
    found = [run for run in runs if run.first_right is not None]
    taken_back = share(not set(run.verdicts[run.first_right :]) <= set(run.right) for run in found)
    by_then = share(run.first_right is not None and run.days[run.first_right] <= most for run in runs)
    detail = f"by then {by_then:.1%}"
    return [
        Figure("median day of the right verdict", _median_day(runs), "days", most=most, detail=detail),
        Figure("later withdrawn", taken_back, most=0.05),
    ]


def _case(name: str, setting: Setting, score: Any, hours: int = 24, binding: bool = True) -> Case:
    return Case(f"{name}/{setting.label()}", partial(_watch, setting, hours), score, binding)


def misleading(name: str, binding: bool = True, **options: Any) -> Case:
    setting = (
        Setting(MISLEADING[name], **options) if name in MISLEADING else replace(GUARDED[name], **options)
    )
    return _case(f"misleading/{name}", setting, partial(_score_misleading, 0.1), binding=binding)


def leak(name: str, **options: Any) -> Case:
    return _case(f"leak/{name}", Setting(LEAKS[name], **options), _score_leak, hours=24 * DAYS)


def nothing(**options: Any) -> Case:
    return _case("nothing", Setting(partial(changes.plain, 0.0), **options), partial(_score_misleading, 0.05))


def taken_back(**options: Any) -> Case:
    return _case(
        "misleading/taken-back", Setting(changes.taken_back, **options), partial(_score_misleading, 0.1)
    )


def sound(name: str, setting: Setting, least: float, binding: bool = True, hours: int = 24) -> Case:
    return _case(f"sound/{name}", setting, partial(_score_sound, least), hours, binding)


def soon(name: str, setting: Setting, most: float, hours: int) -> Case:
    return _case(f"soon/{name}", setting, partial(_score_soon, most), hours)


def _gain(percent: float, **options: Any) -> Setting:
    return Setting(partial(changes.plain, -percent / 100), **options)


LEAKS: dict[str, Change] = {
    "sudden": changes.sudden_leak,
    "steady": changes.steady_leak,
    "restarted": changes.restarted_leak,
}
GUARDED = {
    "late-errors": _gain(3, errors=changes.late_errors),
    "steady-guardrail-creeps": _gain(5, errors=partial(changes.creeping, 0.06), error_noise=0.13),
}
_LENGTHS = ((20, 5), (60, 30))
_FLEETS: list[dict[str, Any]] = [
    {"clusters": clusters, "lengths": lengths} for clusters in (40, 4) for lengths in _LENGTHS
]
_TWO_MINUTES_US = 2 * MINUTE_US

CASES = [
    *(
        misleading(name, days=days, **fleet)
        for name in (*MISLEADING, *GUARDED)
        for days in (14, 7, 3)
        for fleet in _FLEETS
    ),
    *(misleading(name, from_file=True) for name in MISLEADING),
    *(misleading(name, coin=coin) for name in MISLEADING for coin in ("mixed", "matched")),
    *(misleading(name, False, settles_within_us=_TWO_MINUTES_US) for name in MISLEADING),
    *(leak(name, **fleet) for name in LEAKS for fleet in _FLEETS),
    *(taken_back(**fleet) for fleet in _FLEETS),
    *(nothing(**fleet) for fleet in _FLEETS),
    *(case(coin="matched", **fleet) for case in (nothing, taken_back) for fleet in _FLEETS),
    *(leak(name, coin="matched") for name in LEAKS),
    *(nothing(noise="noon", **fleet) for fleet in _FLEETS),
    sound("2%-gain", _gain(2), 0.85),
    sound("1%-gain", _gain(1), 0.55),
    sound("1%-gain", _gain(1, from_file=True), 0.55),
    sound("1%-gain", _gain(1, settles_within_us=_TWO_MINUTES_US), 0.8),
    *(sound("1%-gain", _gain(1, noise=kind), 0.55, False) for kind in NOISES),
    sound("2%-gain-busy", _gain(2, outages=True, busy=True), 0.85, hours=24 * DAYS),
    sound(
        "warming-1%-gain",
        Setting(partial(changes.warming_gain, 0.01), coin="matched", settles_within_us=DEFAULT_HOLD_US),
        0.9,
    ),
    *(sound(f"{size}%-gain", _gain(size, coin="mixed"), 0.55, False) for size in (1, 2)),
    *(sound(f"{size}%-gain", _gain(size, **fleet), 0.85, False) for size in (1, 2) for fleet in _FLEETS[1:]),
    *(sound("steered", Setting(changes.steered_gain, 40, each, steered=True), 0.85) for each in _LENGTHS),
    *(soon("50%-regression", _gain(-50, clusters=4, lengths=each), 1, 2) for each in _LENGTHS),
    *(soon("3%-gain", _gain(3, lengths=each), 4, 24) for each in _LENGTHS),
]
