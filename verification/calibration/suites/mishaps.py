"""A real gain on a fleet where ordinary things go wrong, whatever the arm. The verdict must be `better`."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from switchback.schedule.experiment import Metric
from verification.calibration import estimator, layout
from verification.calibration.harness import Case, Figure, new_seed, share
from verification.calibration.layout import Arms, Floats
from verification.calibration.world import World, mean

LENGTHS, DAYS = (20, 5), 14
OUTAGES = 4
DEPLOY_EVERY_BLOCKS, DEPLOY_STRAIN = 24, 2.0
GUARDRAILS = {"hit": ("hit", "higher"), "error": ("error", "lower"), "cpu_ms": ("latency_ms", "lower")}
"""For each, the metric whose noise it has, and its better side."""


class Outages(NamedTuple):
    name: str
    where: Literal["fleet", "arm", "any", "by-traffic"]
    """The whole fleet, all of it that is on one arm, a cluster at random, or that of a request at random."""
    longest_blocks: int
    when: Literal["any", "incident", "peak"] = "any"
    """In an `incident`, the metric is bad on either side of the outage."""


class Mishaps(NamedTuple):
    name: str
    gain: float
    outages: tuple[Outages, ...] = ()
    """Each outage is of one of these kinds."""
    fewer_retries: float = 0.0
    deploys: bool = False
    guardrails: bool = False
    least: float | None = None


KINDS = (
    Outages("one-block", "any", 1),
    Outages("big-cluster", "by-traffic", 1, "incident"),
    Outages("hours", "by-traffic", 9),
    Outages("hours-in-incidents", "by-traffic", 9, "incident"),
    Outages("hours-at-peak", "by-traffic", 9, "peak"),
    Outages("fleet", "fleet", 1),
    Outages("fleet-in-incidents", "fleet", 1, "incident"),
    Outages("fleet-for-hours", "fleet", 9),
    Outages("one-arm", "arm", 1),
    Outages("one-arm-at-peak", "arm", 1, "peak"),
    Outages("one-arm-in-incidents", "arm", 1, "incident"),
)


def case(mishaps: Mishaps, clusters: int = 40) -> Case:
    name = f"mishaps/{layout.label(clusters, LENGTHS, DAYS)}/{mishaps.name}"
    return Case(
        name,
        partial(_trial, clusters, mishaps),
        partial(_score, mishaps.least) if mishaps.gain else _false_verdicts,
    )


def _trial(clusters: int, mishaps: Mishaps, random: np.random.Generator) -> tuple[str, set[str]]:
    experiment = layout.experiment(clusters, LENGTHS, DAYS, new_seed(random), ("latency_ms",))
    guardrails = GUARDRAILS if mishaps.guardrails else {}
    metrics = {name: Metric(better) for name, (_, better) in guardrails.items()}  # type: ignore[arg-type]
    experiment = msgspec.structs.replace(experiment, metrics=experiment.metrics | metrics)
    arms, world = layout.scheduled_arms(experiment), World.draw(experiment, random)
    lost, trouble = _outages(world, arms, mishaps.outages)
    if mishaps.deploys:
        trouble[:, random.integers(DEPLOY_EVERY_BLOCKS) :: DEPLOY_EVERY_BLOCKS] += DEPLOY_STRAIN
    treated, trouble = arms[..., None].astype(np.float64), trouble[..., None]
    means = {"latency_ms": mean("latency_ms", world.strain() + trouble, -mishaps.gain * treated)}
    means |= {name: mean(like, world.strain() + trouble) for name, (like, _) in guardrails.items()}
    world = replace(world.losing(lost), requests=world.requests * (1 - mishaps.fewer_retries * treated))
    run = world.observe(arms, {}, {})
    sums: dict[str, Floats] = {
        name: run.counts * values
        if name.endswith("_ms")
        else random.binomial(run.counts, values).astype(float)
        for name, values in means.items()
    }
    found = estimator.at_end(replace(run, sums=sums))
    doubts = {
        check.name if row.primary else f"guardrail's {check.name}"
        for row in found.metrics
        for check in row.checks
        if check.status in ("failed", "suspect")
    }
    return found.verdict, doubts


def _outages(world: World, arms: Arms, kinds: tuple[Outages, ...]) -> tuple[Floats, Floats]:
    """By cluster and block: the share that is lost, and the strain that came with it."""
    random, load = world.random, world.requests.sum(axis=2)
    lost, strain = np.zeros_like(load), np.zeros_like(load)
    clusters, blocks = load.shape
    for _ in range(OUTAGES if kinds else 0):
        kind = kinds[random.integers(len(kinds))]
        row = random.choice(clusters, p=load.sum(axis=1) / load.sum() if kind.where == "by-traffic" else None)
        busiest = np.argsort(load[row])[-blocks // 20 :]
        first = random.choice(busiest) if kind.when == "peak" else random.integers(blocks)
        end = first + random.integers(1, kind.longest_blocks + 1)
        others = arms[:, first] == arms[row, first] if kind.where == "arm" else kind.where == "fleet"
        rows = (np.arange(clusters) == row) | others
        lost[rows, first:end] = 1
        strain[rows, max(first - 1, 0) : end + 1] += 8 * (kind.when == "incident")
    return lost, strain


def _score(least: float | None, outcomes: Sequence[tuple[str, set[str]]]) -> list[Figure]:
    doubts = Counter(name for verdict, names in outcomes if verdict != "better" for name in names)
    detail = ", ".join(f"{name} {count / len(outcomes):.1%}" for name, count in doubts.most_common(5))
    right = share(verdict == "better" for verdict, _ in outcomes)
    withheld = share(verdict == "withheld" for verdict, _ in outcomes)
    return [Figure("better", right, least=least, detail=detail), Figure("withheld", withheld)]


def _false_verdicts(outcomes: Sequence[tuple[str, set[str]]]) -> list[Figure]:
    verdicts = [verdict for verdict, _ in outcomes]
    return [
        Figure(
            "a false verdict", share(each in ("better", "worse", "harmful") for each in verdicts), most=0.05
        ),
        Figure("harmful", share(each == "harmful" for each in verdicts)),
    ]


CASES = [
    case(Mishaps("0%-everything", 0, KINDS, deploys=True, guardrails=True)),
    case(Mishaps("2%-everything", 0.02, KINDS, 0.002, deploys=True, guardrails=True, least=0.85)),
    case(Mishaps("1%-everything", 0.01, KINDS, 0.002, deploys=True, guardrails=True, least=0.55)),
    case(Mishaps("2%-fewer-retries", 0.02, fewer_retries=0.002, least=0.85)),
    *(case(Mishaps(f"1%-outages-{kind.name}", 0.01, (kind,), least=0.55)) for kind in KINDS),
]
