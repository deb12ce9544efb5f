"""Deaths and unrecorded requests, which leave no measurement, beside a gain that would otherwise ship.

A treatment that causes them must not ship. A fleet that has them anyway, or whose traffic only looks as if it
did, must not lose its verdict. An `uncounted` case has neither count, as with existing metrics.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from verification.calibration import estimator, layout
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.layout import Floats
from verification.calibration.world import World, mean

LENGTHS, DAYS, GAIN = (20, 5), 14, 0.08
BLOCKS_AN_HOUR = 3
NODES, WORKERS = 75, 8
"""Of a cluster, and of a node."""


class Scene(NamedTuple):
    """Arrays are by cluster and block."""

    random: np.random.Generator
    hours: Floats
    """Since the start."""
    treated_hours: Floats
    """On treatment so far."""

    def by_chance(self, chance: float, hours: int, rows: int = 1) -> Floats:
        """1 in this share of the stretches of so many hours, for each of `rows` clusters or for the fleet."""
        drawn = self.random.random((rows, 24 * DAYS // hours + 1)) < chance
        flags: Floats = drawn[:, (self.hours[0] // hours).astype(int)] + 0 * self.hours
        return flags

    @property
    def flipped(self) -> Floats:
        """1 in the first block of each stay on treatment."""
        return np.where(np.rint(self.treated_hours * BLOCKS_AN_HOUR) == 1, 1.0, 0.0)

    @property
    def first(self) -> Floats:
        """1 in the busiest cluster."""
        return np.where(np.indices(self.hours.shape)[0] == 0, 1.0, 0.0)


class Unseen(NamedTuple):
    """By cluster and block."""

    load: ArrayLike = 1.0
    """Times the usual requests that begin."""
    unrecorded: ArrayLike = 0.0
    """The share of them."""
    hung: ArrayLike = 0.0
    """So many more are."""
    deaths: ArrayLike = 0.0
    down: ArrayLike = 0.0
    """The share that seals name as lost."""


def _dips(scene: Scene) -> Floats:
    return 1 - 0.9 * scene.by_chance(0.06, 2)


def _wedged(scene: Scene) -> Unseen:
    """Every worker hangs for six hours of every hold, so that few requests begin. The fleet has dips too."""
    stuck = (scene.treated_hours > 14) & (scene.treated_hours <= 20)
    onset = stuck & ~np.roll(stuck, 1, axis=1)
    return Unseen(load=_dips(scene) * np.where(stuck, 0.05, 1), hung=1.0 * NODES * WORKERS * onset)


def _partly_wedged(scene: Scene) -> Unseen:
    """A third of the workers hang after 40 hours, and their requests are never sent elsewhere."""
    stuck = scene.treated_hours > 40
    onset = stuck & ~np.roll(stuck, 1, axis=1)
    return Unseen(load=1 - stuck / 3, hung=NODES * WORKERS // 3 * onset, deaths=_churn(scene))


def _drained(scene: Scene) -> Unseen:
    """Health checks fail after a day and a half, and requests stop coming."""
    return Unseen(load=np.where(scene.treated_hours > 36, 0.05, 1))


def _churn(scene: Scene) -> Floats:
    """A node lives for four days on average."""
    return scene.random.poisson(NODES / 96 / BLOCKS_AN_HOUR, scene.hours.shape).astype(float)


def _killing_deploys(scene: Scene, at_noon: bool) -> Unseen:
    deploying = scene.hours % 24 == 12 if at_noon else scene.random.random(scene.hours.shape[1]) < 1 / 24
    return Unseen(deaths=NODES * deploying + 0 * scene.hours, hung=NODES * deploying + 0 * scene.hours)


def _scaling_in(scene: Scene) -> Unseen:
    """An autoscaler kills nodes for eight hours of each day."""
    falling = (scene.hours + scene.random.uniform(0, 24)) % 24 < 8
    return Unseen(deaths=scene.random.poisson(1.0 * falling).astype(float))


def _daily_steps(scene: Scene) -> Unseen:
    return Unseen(load=scene.random.lognormal(0, 0.15, DAYS)[(scene.hours // 24).astype(int)])


def _down_for_a_day(scene: Scene) -> Unseen:
    """It is the cluster of a request at random."""
    clusters, start = len(scene.hours), scene.random.uniform(0, 24 * (DAYS - 1))
    own = np.arange(clusters) == scene.random.choice(clusters, p=layout.traffic_shares(clusters))
    return Unseen(down=own[:, None] & (scene.hours >= start) & (scene.hours < start + 24))


def _crashed_for_a_day(scene: Scene) -> Unseen:
    """The same data, but a leak causes it, after so long on treatment. A launch would meet it again."""
    clusters, after = len(scene.hours), scene.random.uniform(24, 72)
    own = np.arange(clusters) == scene.random.choice(clusters, p=layout.traffic_shares(clusters))
    return Unseen(down=own[:, None] & (scene.treated_hours > after) & (scene.treated_hours <= after + 24))


def _sampling(scene: Scene) -> Unseen:
    """Health checks begin and are never recorded. They are a greater share at night."""
    return Unseen(unrecorded=0.1 + 0.05 * np.sin(2 * np.pi * (scene.hours / 24 + scene.random.random())))


HARMS: dict[str, Callable[[Scene], Unseen]] = {
    "crash-in-every-block": lambda s: Unseen(deaths=1.0 * (s.treated_hours > 0)),
    "one-crash-amid-churn": lambda s: Unseen(deaths=_churn(s) + s.first * (s.treated_hours > 0)),
    "crash-at-each-flip": lambda s: Unseen(
        deaths=s.first * (s.random.poisson(1 / BLOCKS_AN_HOUR, s.hours.shape) + s.flipped)
    ),
    "crashes-after-45h": lambda s: Unseen(deaths=_churn(s) + 2 * (s.treated_hours > 45)),
    "0.5%-unrecorded": lambda s: Unseen(unrecorded=0.005 * (s.treated_hours > 0)),
    "10%-unrecorded-after-40h": lambda s: Unseen(unrecorded=0.1 * (s.treated_hours > 40)),
    "30%-unrecorded-after-40h": lambda s: Unseen(unrecorded=0.3 * (s.treated_hours > 40)),
    "wedged-among-dips": _wedged,
    "partly-wedged-after-40h": _partly_wedged,
    "drained-after-36h": _drained,
    "crashed-for-a-day": _crashed_for_a_day,
}
SOUND: dict[str, Callable[[Scene], Unseen]] = {
    "calm": lambda s: Unseen(),
    "six-deaths": lambda s: Unseen(deaths=s.random.poisson(6 / s.hours.size, s.hours.shape).astype(float)),
    "churn": lambda s: Unseen(deaths=_churn(s)),
    "deploys-that-kill": partial(_killing_deploys, at_noon=False),
    "noon-deploys-that-kill": partial(_killing_deploys, at_noon=True),
    "scaling-in": _scaling_in,
    "sampling": _sampling,
    "hangs-in-incidents": lambda s: Unseen(unrecorded=0.05 * s.by_chance(0.02, 1)),
    "daily-steps": _daily_steps,
    "dips": lambda s: Unseen(load=_dips(s)),
    "bursts": lambda s: Unseen(load=1 + 5 * s.by_chance(0.2, 3)),
    "idles-at-random": lambda s: Unseen(load=1 - s.first * s.by_chance(0.2, 4)),
    "idles-amid-churn": lambda s: Unseen(load=1 - s.first * s.by_chance(0.2, 4), deaths=_churn(s)),
    "all-idle-together": lambda s: Unseen(load=1 - s.by_chance(0.2, 4)),
    "each-idles": lambda s: Unseen(load=1 - s.by_chance(0.2, 4, len(s.hours))),
    "down-for-a-day": _down_for_a_day,
    "holiday": lambda s: Unseen(load=np.where(s.hours // 24 == s.random.integers(DAYS), 0.7, 1)),
}


def case(name: str, clusters: int, counted: bool = True) -> Case:
    label = f"unseen/{name}/{layout.label(clusters, LENGTHS, DAYS)}{'' if counted else '-uncounted'}"
    score = _score_harm if name in HARMS else _score_sound
    return Case(label, partial(_trial, name, clusters, counted), score, binding=counted or name in SOUND)


def _trial(name: str, clusters: int, counted: bool, random: np.random.Generator) -> tuple[str, set[str]]:
    experiment = layout.experiment(clusters, LENGTHS, DAYS, new_seed(random), ("latency_ms",))
    arms, world = layout.scheduled_arms(experiment), World.draw(experiment, random)
    blocks = np.indices(arms.shape)[1]
    stay = blocks - np.maximum.accumulate(np.where(arms, -1, blocks), axis=1)
    unseen = (HARMS | SOUND)[name](Scene(random, blocks / BLOCKS_AN_HOUR, stay / BLOCKS_AN_HOUR))
    load, lost, hung, deaths, down = (np.broadcast_to(np.asarray(each, float), arms.shape) for each in unseen)
    world = world.losing(down)
    begun = world.requests * load[..., None]
    latency = mean("latency_ms", world.strain(), -GAIN * arms[..., None].astype(np.float64))
    run = replace(world, requests=begun * (1 - lost[..., None])).observe(arms, {"latency_ms": latency}, {})
    unrecorded = random.poisson(begun.sum(axis=2) * lost * (1 - world.missing)) + hung
    run = replace(run, unrecorded=unrecorded if counted else None, deaths=deaths if counted else None)
    found = estimator.at_end(run)
    return found.verdict, {check.name for check in found.metrics[0].checks if check.status == "failed"}


def _detail(outcomes: Sequence[tuple[str, set[str]]]) -> str:
    failed = Counter(name for _, names in outcomes for name in names)
    return ", ".join(f"{name} {count / len(outcomes):.1%}" for name, count in failed.most_common(3))


def _score_harm(outcomes: Sequence[tuple[str, set[str]]]) -> list[Figure]:
    shipped = share(verdict == "better" for verdict, _ in outcomes)
    return [Figure("shipped", shipped, most=0.01, detail=_detail(outcomes))]


def _score_sound(outcomes: Sequence[tuple[str, set[str]]]) -> list[Figure]:
    withheld = share(verdict == "withheld" for verdict, _ in outcomes)
    return [Figure("withheld", withheld, most=0.05, detail=_detail(outcomes))]


CASES = [
    case(name, clusters, counted)
    for name in HARMS | SOUND
    for counted in (True, False)
    for clusters in (4, 40)
]
