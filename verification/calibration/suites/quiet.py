"""Whether verdicts stay right when the file keeps weekends or nights on control.

A leak that takes longer than a day cannot show between two quiet nights. There the first line must say so.
"""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np

from switchback.schedule.durations import parse_duration_us
from verification.calibration import changes, estimator
from verification.calibration.harness import Case, Figure, share
from verification.calibration.layout import QUIET
from verification.calibration.suites import halting, launch, unseen
from verification.calibration.suites.halting_world import Fleet
from verification.calibration.suites.launch import LEAKS, MISLEADING, Setting

_FLEETS: list[dict[str, Any]] = [{"clusters": 40, "lengths": (20, 5)}, {"clusters": 4, "lengths": (60, 30)}]
_OTHER_SCHEDULES: list[dict[str, Any]] = [
    {"clusters": 1},
    {"clusters": 4, "coin": "matched"},
]
_SLOW = [
    name for name in unseen.HARMS if "-after-" in name or name in ("crashed-for-a-day", "wedged-among-dips")
]
_WATCHED = "daily-incidents", "traffic-swings", "cold-caches", "slow-warm-up", "meltdown-shared", "half-hangs"


def _claims(setting: Setting, random: np.random.Generator) -> tuple[bool, bool]:
    """Whether it ships, and whether it then claims more time on treatment than any cluster had."""
    run = setting.draw(random)
    found = estimator.at_end(run)
    longest_us = max(map(len, run.arms[0].tobytes().split(b"\0"))) * run.experiment.block_us
    named = found.headline.partition("that takes over ")[2].partition(" ")[0] or "730d"
    is_true = max(found.covers_us or 0, parse_duration_us(named)) <= longest_us
    return (ships := found.verdict == "better"), ships and not is_true


def _score_claims(most: float | None, runs: Sequence[tuple[bool, bool]]) -> list[Figure]:
    return [
        Figure("ships", share(ships for ships, _ in runs), most=most),
        Figure("ships on a false claim", share(is_false for _, is_false in runs), most=0),
    ]


def leak(name: str, **options: Any) -> Case:
    setting = Setting(LEAKS[name], **options)
    most = 0.1 if setting.quiet == "weekends" else None
    return Case(f"leak/{name}/{setting.label()}", partial(_claims, setting), partial(_score_claims, most))


def gain(percent: int, least: float, **options: Any) -> Case:
    setting = Setting(partial(changes.plain, -percent / 100), **options)
    return launch.sound(f"{percent}%-gain", setting, least, hours=24 * launch.DAYS)


CASES = [
    replace(case, name=f"quiet/{case.name}")
    for quiet in QUIET
    for case in (
        *(
            case(quiet=quiet, **fleet)
            for case in (launch.nothing, launch.taken_back, partial(gain, 3, 0.6), partial(gain, 5, 0.85))
            for fleet in (*_FLEETS, *_OTHER_SCHEDULES)
        ),
        *(launch.misleading(name, quiet=quiet, **fleet) for name in MISLEADING for fleet in _FLEETS),
        *(leak(name, quiet=quiet, **fleet) for name in LEAKS for fleet in _FLEETS),
        *(
            replace(unseen.case(name, 4, quiet=quiet), binding=quiet == "weekends" or name not in _SLOW)
            for name in unseen.HARMS | unseen.SOUND
        ),
        *(
            replace(each, name=f"{each.name}-{quiet}")
            for each in halting.only(_WATCHED, Fleet(4, (60, 30), quiet=quiet))
        ),
    )
]
