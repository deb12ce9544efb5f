"""Eviction policies on real caches: cases A to D, whose carry-over runs from seconds to hours."""

from collections.abc import Sequence
from functools import partial

import click
import numpy as np

from switchback.fleet.cache import Policy
from switchback.schedule.plan import KEPT
from verification.calibration import estimator, layout, library
from verification.calibration.harness import Case, Figure, Mapper, new_seed, share
from verification.calibration.layout import Floats, Lengths
from verification.calibration.library import COIN, Library
from verification.calibration.scoring import Answer, misleading
from verification.calibration.world import HIT_NOISE, World

FULL = Library()
CLUSTERS = 40


def case(name: str, lengths: Lengths, noise: float = 1.0, source: Library = FULL) -> Case:
    clusters = min(CLUSTERS, source.clusters)
    variant = "" if noise == 1 else f"/noise-x{noise:g}"
    return Case(
        f"caches/{name}/{layout.label(clusters, lengths, source.days)}{variant}",
        partial(_trial, source, name, clusters, lengths, noise),
        partial(_score, source, name, lengths, noise),
        binding=noise == 1,
        prepare=partial(_replay, source),
        needs="numba" if source.compiled else "",
    )


def _replay(source: Library, mapper: Mapper) -> None:
    if parts := source.missing_parts():
        click.echo(f"Replaying caches into {source.folder}. This is done once.", err=True)
        list(mapper(source.replay, parts))


def _trial(
    source: Library, name: str, clusters: int, lengths: Lengths, noise: float, random: np.random.Generator
) -> Answer:
    records = library.records(source, name, lengths)
    experiment = layout.experiment(clusters, lengths, source.days, new_seed(random), coin=COIN)
    rows = library.draw_rows(records.experiment, experiment, random)
    world = World.draw(experiment, random)
    hit_rates = (records.hit_rates[rows] - noise * HIT_NOISE * world.strain()).clip(0, 1)
    run = world.observe(records.arms[rows], {"hit": hit_rates}, {("hit", "mean"): records.truth})
    return Answer.of(estimator.at_end(run), run)


def _score(
    source: Library, name: str, lengths: Lengths, noise: float, runs: Sequence[Answer]
) -> list[Figure]:
    figures = misleading(runs)
    if name == "A":
        figures.append(Figure("verdict: better", share(run.verdict == "better" for run in runs), least=0.90))
    if noise != 1:
        return figures
    records = library.records(source, name, lengths)
    short, held = plain_effects(records)
    return [
        *figures,
        Figure("truth", 100 * records.truth, "points"),
        Figure("bias of the short blocks", short / records.truth - 1),
        Figure("bias of the long holds", held / records.truth - 1),
    ]


def plain_effects(records: library.Histories) -> tuple[float, float]:
    """Treated minus control before any noise is added: in short pairs, and in the second half of holds."""
    signs, rates = 2 * records.arms - 1, records.hit_rates[..., KEPT].mean(axis=2)
    short = (signs[:, 0::2] != signs[:, 1::2]).repeat(2, axis=1)
    hold = max(records.experiment.design.hold_blocks, 1)
    settled = ~short & (np.arange(signs.shape[1]) % hold >= hold // 2)
    return 2 * float((signs * rates)[short].mean()), 2 * float((signs * rates)[settled].mean())


def _replay_both_ways(name: str, random: np.random.Generator) -> Floats:
    """By kind of cache, the hit rate in each hour of a day on which the policy flips at random."""
    chosen, seed = library.CASES[name], new_seed(random)
    caches = library.fleet_cache(chosen, seed), library.compiled_cache(chosen, seed)
    traffic, count = library.traffic(chosen.requests_a_minute, seed), 60 * chosen.requests_a_minute
    hit_rates = []
    for hour, treated in enumerate(random.integers(2, size=24)):
        keys = traffic.requests(hour * count, count).keys
        hit_rates.append([serve(keys, chosen.policy if treated else Policy.LRU).mean() for serve in caches])
    return np.array(hit_rates).T


def _score_replay(runs: Sequence[Floats]) -> list[Figure]:
    fleet, compiled = 100 * runs[0]
    return [
        Figure(
            "gap to the fleet's cache over a day", abs(float((compiled - fleet).mean())), "points", most=0.03
        ),
        Figure("in the worst hour", float(np.abs(compiled - fleet).max()), "points"),
    ]


def _sieve_both_ways(random: np.random.Generator) -> float:
    chosen, seed = library.CASES["D"], new_seed(random)
    keys = library.traffic(chosen.requests_a_minute, seed).requests(0, 10_000_000).keys
    fleet, compiled = library.fleet_cache(chosen, seed), library.compiled_cache(chosen, seed)
    return float(np.mean(fleet(keys, Policy.SIEVE) == compiled(keys, Policy.SIEVE)))


def _score_sieve(runs: Sequence[float]) -> list[Figure]:
    return [Figure("requests answered as by the fleet's cache", runs[0], least=1.0)]


CASES = [
    Case("replay/sieve", _sieve_both_ways, _score_sieve, repeated=False, needs="numba"),
    *(
        Case(f"replay/{name}", partial(_replay_both_ways, name), _score_replay, repeated=False, needs="numba")
        for name in library.CASES
    ),
    *(case(name, lengths) for name in library.CASES for lengths in FULL.lengths),
    *(case(name, lengths, noise) for name in "CD" for lengths in FULL.lengths for noise in (0.25, 2)),
]
