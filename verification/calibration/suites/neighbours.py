"""Other experiments on the same clusters or behind one backend, whose holds may fall when ours do.

Each begins with ours, or so many hours before the next. One that acts moves latency by 1% to 10%, either way.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial

import numpy as np
from msgspec import structs

from switchback.schedule.assignment import Coin
from switchback.schedule.experiment import DEFAULT_COIN, MINUTE_US, Experiment
from verification.calibration import changes, estimator, layout
from verification.calibration.changes import HOUR
from verification.calibration.harness import Case, Figure, share
from verification.calibration.layout import Floats
from verification.calibration.suites.launch import DECIDED, LEAKS, MISLEADING, Setting

LOOKS = 14
_ODD = [
    *(MISLEADING[name] for name in ("shared-autoscaler", "late-step", "emptied-cache", "hourly-job")),
    *(MISLEADING[name] for name in ("costly-flip", "stepping-autoscaler")),
    *(LEAKS[name] for name in ("sudden", "steady")),
]


@dataclass(frozen=True)
class Company:
    count: int
    acting: int
    hours_apart: int
    elsewhere: bool = False

    def label(self) -> str:
        return f"{self.acting}-of-{self.count}-{self.hours_apart}h-apart" + "-elsewhere" * self.elsewhere

    def of(self, ours: Experiment) -> list[Experiment]:
        """They end with ours."""
        leads = (n * self.hours_apart * HOUR * MINUTE_US for n in range(1, self.count + 1))
        return [
            structs.replace(
                ours,
                name=f"n{n}",
                weights={"far-" * self.elsewhere + name: weight for name, weight in ours.weights.items()},
                start_us=-lead_us,
                blocks=ours.blocks - -lead_us // (2 * ours.block_us) * 2,
            )
            for n, lead_us in enumerate(leads)
        ]


def _effect(other: Experiment, random: np.random.Generator) -> Floats:
    """By minute from our start. Half of them settle over hours, a quarter at once, and a quarter oddly."""
    arms = layout.scheduled_arms(other).repeat(other.block_us // MINUTE_US, axis=1).astype(np.float64)
    size, kind = random.choice([-1, 1]) * 10 ** random.uniform(-2, -1), random.integers(4)
    if kind == 0:
        change = _ODD[random.integers(len(_ODD))]
        served = change(arms, layout.traffic_shares(len(arms))[None] @ arms, random).served
    else:
        served = size * changes.lagged(arms, 0.5 if kind == 1 else random.uniform(1, 4) * HOUR)
    return np.asarray(served[:, -other.start_us // MINUTE_US :])


def _trial(setting: Setting, company: Company, looks: int, random: np.random.Generator) -> list[str]:
    run = setting.draw(random)
    ours, others = run.experiment, company.of(run.experiment)
    factors = np.ones(layout.by_minute(ours))
    for other in others[: company.acting]:
        factors *= 1 + _effect(other, random)[:, : factors.shape[1]]
    run = replace(run, sums={"latency_ms": run.sums["latency_ms"] * layout.slice_means(factors, ours)})
    return [each.verdict for each in estimator.beside(run, others, ours.blocks // 2 // looks)]


def _score(name: str, verdicts: Sequence[str], most: float | None, runs: Sequence[list[str]]) -> list[Figure]:
    detail = f"withheld at the end {share(run[-1] == 'withheld' for run in runs):.1%}"
    return [Figure(name, share(not set(run).isdisjoint(verdicts) for run in runs), most=most, detail=detail)]


_KINDS: dict[str, tuple[changes.Change, int, Callable[..., list[Figure]]]] = {
    "nothing": (partial(changes.plain, 0.0), LOOKS, partial(_score, "a verdict at any look", DECIDED, 0.05)),
    "autoscaler": (changes.shared_autoscaler, LOOKS, partial(_score, "shipped at any look", ["better"], 0.1)),
    "leak": (changes.sudden_leak, 1, partial(_score, "shipped at the end", ["better"], 0.1)),
    "3%-gain": (partial(changes.plain, -0.03), 1, partial(_score, "right at the end", ["better"], None)),
}


def case(
    kind: str,
    company: Company,
    lengths: layout.Lengths = (60, 30),
    declared: bool = False,
    coin: Coin = DEFAULT_COIN,
) -> Case:
    change, looks, score = _KINDS[kind]
    setting = Setting(change, 4, lengths, coin=coin, settles_within_us=0 if declared else None)
    name = f"neighbours/{kind}/{company.label()}/{setting.label()}"
    return Case(name, partial(_trial, setting, company, looks), score)


_COMPANIES = [Company(*each, hours) for each in ((1, 1), (10, 1), (10, 10)) for hours in (0, 1, 24)]

CASES = [
    *(case(kind, company) for kind in _KINDS for company in (*_COMPANIES, Company(3, 3, 0))),
    *(case("nothing", company, (20, 5)) for company in _COMPANIES if company.acting == company.count),
    *(case("3%-gain", Company(count, 0, hours)) for count, hours in ((0, 0), (1, 0), (10, 0), (10, 24))),
    *(case(kind, Company(n, n, 0, True)) for kind in ("nothing", "3%-gain") for n in (1, 10)),
    *(case(kind, Company(n, n, 0), declared=True) for kind in ("nothing", "3%-gain") for n in (1, 10)),
    *(case("nothing", Company(n, n, 0), coin="matched") for n in (0, 1, 10)),
    case("nothing", Company(0, 0, 0)),
]
