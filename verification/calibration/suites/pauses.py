"""Pauses: one who pauses treatment's worst hours should not win by it, and an incident should cost little."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import partial

import msgspec
import numpy as np
from numpy.typing import NDArray

from switchback.ledger.seal import ExcludedSummary, MetricSummary, Seal
from switchback.schedule.plan import KEPT, SLICES
from verification.calibration import estimator, layout
from verification.calibration.estimator import Results
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.seals import seals
from verification.calibration.world import EFFECTS, Run, World, mean

GAIN = 3 * EFFECTS["hit"]
Blocks = NDArray[np.intp]


def _world(days: float, settles: bool, random: np.random.Generator) -> World:
    settles_us = 0 if settles else None
    return World.draw(
        layout.experiment(4, (60, 30), days, new_seed(random), settles_within_us=settles_us), random
    )


def _paused(run: Run, blocks: Blocks) -> Iterator[Seal]:
    """In those blocks every cluster's requests are suspended. `run` has them as they were served."""
    nothing = (0,) * SLICES
    empty = MetricSummary(
        count=0,
        sum=0,
        buckets=(),
        bucket_counts=(),
        slice_counts=nothing,
        slice_sums=nothing,
        slice_invalid=nothing,
    )
    for seal in seals(run):
        hit = seal.metrics["hit"]
        suspended = msgspec.structs.replace(
            seal,
            confirmed=nothing,
            excluded=seal.excluded | {"suspended": seal.confirmed},
            metrics={"hit": empty},
            excluded_metrics={"hit": ExcludedSummary(hit.slice_counts, hit.slice_sums)},
        )
        yield suspended if seal.plan.block in blocks else seal


def _judged(run: Run, blocks: Blocks) -> Results:
    return estimator.pausing(estimator.panel_of(_paused(run, blocks)), run.experiment, blocks.tolist())


def _served(world: World, effects: NDArray[np.float64], paused: Blocks) -> Run:
    """`effects` are by block. A paused one runs control."""
    arms, served = layout.scheduled_arms(world.experiment), effects.copy()
    served[paused] = 0
    return world.observe(arms, {"hit": mean("hit", world.strain(), (arms * served)[..., None])}, {})


def _fishing(days: float, settles: bool, count: int, random: np.random.Generator) -> Results:
    """Treatment does nothing. The operator foresees the noise, and pauses its `count` worst blocks."""
    run = _world(days, settles, random).run(0.0)
    counts, sums = (each[..., KEPT].sum(axis=2) for each in (run.counts, run.sums["hit"]))
    rates = sums / counts.clip(1)
    behind = counts * (rates - rates[:, np.arange(rates.shape[1]) ^ 1]) * run.arms
    return _judged(run, np.argsort(behind.sum(axis=0))[:count])


def _own_harm(days: float, settles: bool, count: int, hours: int, random: np.random.Generator) -> Results:
    """Treatment helps, but for `count` spells that undo all of its gain. Each is paused before it shows."""
    world = _world(days, settles, random)
    blocks = world.experiment.blocks
    starts = np.arange(count) * (blocks // count) + random.integers(blocks // count - hours)
    bad = (starts[:, None] + np.arange(hours)).ravel()
    treated = bad[layout.scheduled_arms(world.experiment)[:, bad].any(axis=0)]
    return _judged(_served(world, np.full(blocks, GAIN), bad), treated)


def _incidents(days: float, settles: bool, count: int, random: np.random.Generator) -> Results:
    """Treatment helps. The fleet is paused for `count` times two hours that have nothing to do with it."""
    world = _world(days, settles, random)
    blocks = world.experiment.blocks
    paused = np.unique(random.integers(blocks - 1, size=count)[:, None] + np.arange(2))
    run = _served(world, np.full(blocks, GAIN), paused)
    left = np.ones((blocks, 1))
    left[paused] = 0.95
    return _judged(replace(run, sums={"hit": np.rint(run.sums["hit"] * left)}), paused)


def _score(most: float | None, found: Sequence[Results]) -> list[Figure]:
    return [
        Figure("`better` given", share(each.verdict == "better" for each in found), most=most),
        Figure("held up as paused too often", share("paused so often" in each.headline for each in found)),
    ]


_RUNS = {"14d-settles": (14, True), "14d-holds": (14, False)}
_KINDS: dict[str, tuple[Callable[..., Results], tuple[int, ...], float | None]] = {
    "fishing-3": (_fishing, (3,), 0.05),
    "fishing-34": (_fishing, (34,), 0.05),
    "daily-harm": (_own_harm, (14, 2), 0.05),
    "daily-hour": (_own_harm, (14, 1), None),
    "three-harms": (_own_harm, (3, 10), None),
    **{f"incidents-{count}": (_incidents, (count,), None) for count in (0, 3, 6)},
}
CASES = [
    Case(f"pauses/{kind}/{name}", partial(draw, *run, *given), partial(_score, most))
    for kind, (draw, given, most) in _KINDS.items()
    for name, run in _RUNS.items()
]
