"""The two guards of a launch: how often they stop a sound one, and how soon they stop real harm.

A sound launch lasts 30 days for the check on deaths, and 14 for the harm watch, which is slower to simulate.
"""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from switchback.clock import SECOND_US
from switchback.schedule import launching
from switchback.schedule.experiment import Experiment, Metric
from switchback.schedule.launch import Served
from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch.launch_guard import Counted
from verification.calibration import dying_fleets
from verification.calibration.dying_fleets import DAY
from verification.calibration.harness import Case, Figure, share
from verification.calibration.suites.halting import ALL, THREE_HOURS, _daily
from verification.calibration.suites.halting_world import (
    DAY_S,
    HOUR_S,
    MINUTE_S,
    Fleet,
    Harm,
    Incident,
    Outcome,
    run,
)

SOUND_DAYS, LEAKING_DAYS = 30, 14
HOUR_US = HOUR_S * SECOND_US


def launched(
    processes: Sequence[int], blocks: int, block_us: int = HOUR_US, stage_us: int | None = None
) -> ExperimentRecord:
    return with_every_stage(just_launched(processes, blocks, block_us, stage_us))


def just_launched(
    processes: Sequence[int], blocks: int, block_us: int = HOUR_US, stage_us: int | None = None
) -> ExperimentRecord:
    """At the end of an experiment of so many blocks."""
    experiment = Experiment(
        name="pool",
        weights={f"c{row:02}": float(count) for row, count in enumerate(processes)},
        start_us=0,
        block_us=block_us,
        washout_us=block_us // 2,
        lease_us=block_us // 4,
        blocks=blocks,
        seed=1,
        primary="ms",
        metrics={"ms": Metric("lower")},
    )
    record = ExperimentRecord.begin(experiment)
    verdict = launching.ShipIt(record, "Ship it.", blocks)
    now_us = experiment.end_us - block_us // 2
    return launching.launch({record.name: record}, verdict, stage_us, now_us, "")


def with_every_stage(record: ExperimentRecord) -> ExperimentRecord:
    """Each is earned as soon as it can be."""
    while (launch := record.launch) and launch.later:
        now_us = record.experiment.start_of(launch.stages[-1].first_block + launch.stage_blocks) + 1
        record = launching.advance(record, len(launch.stages), Served(launch.stage_blocks), now_us)
    return record


def hours_until_stopped(record: ExperimentRecord, deaths: dying_fleets.Counts) -> int | None:
    """With a look after every hour in which something died, since no other adds evidence."""
    assert record.launch
    names, counted = list(record.experiment.weights), Counted(record)
    for hour in np.flatnonzero(deaths.any(axis=0)).tolist():
        for name, count in zip(names, deaths[:, hour].tolist(), strict=True):
            counted.add(record, name, hour, count)
        if hour > record.launch.first_block and counted.rise(record):
            return hour - record.launch.first_block
    return None


class Fate(NamedTuple):
    hours: int | None
    """Until it was taken back, if nobody handed it over."""
    is_refused: bool
    """A handover, when it is first due."""


def fate_of(record: ExperimentRecord, deaths: dying_fleets.Counts) -> Fate:
    assert record.launch
    hours, counted = hours_until_stopped(record, deaths), Counted(record)
    due = record.launch.stages[-1].first_block + record.launch.guard_blocks
    for name, row in zip(record.experiment.weights, deaths[:, :due].tolist(), strict=True):
        for hour, count in enumerate(row):
            counted.add(record, name, hour, count)
    is_taken_back = hours is not None and record.launch.first_block + hours < due
    return Fate(hours, is_taken_back or bool(counted.doubt(record)))


def _deaths(clusters: int, tested_days: int, leaks: bool, random: np.random.Generator) -> Fate:
    tested = tested_days * DAY
    fleet = dying_fleets.fleet(random, clusters, tested + DAY * (LEAKING_DAYS if leaks else SOUND_DAYS))
    record = launched(fleet.processes.tolist(), tested)
    return fate_of(record, fleet.deaths + _leaking(random, fleet, record) if leaks else fleet.deaths)


def _twelve_processes(random: np.random.Generator) -> Fate:
    """After 40 hours of experiment, in a fleet in which nothing else dies."""
    hours = 40 + DAY * LEAKING_DAYS
    fleet = dying_fleets.Fleet(np.full(4, 3), np.zeros((4, hours), np.int64))
    record = launched(fleet.processes.tolist(), 40)
    return fate_of(record, _leaking(random, fleet, record))


def _leaking(
    random: np.random.Generator, fleet: dying_fleets.Fleet, record: ExperimentRecord
) -> dying_fleets.Counts:
    assert record.launch
    weights = record.experiment.weights
    treated_from = record.experiment.treated_from
    return dying_fleets.leaks(random, fleet, np.array([treated_from[name] for name in weights]))


def _sound(most: float, fates: Sequence[Fate]) -> list[Figure]:
    return [
        Figure("taken back", share(each.hours is not None for each in fates), most=most),
        Figure("not handed over", share(each.is_refused for each in fates), most=0.02),
    ]


def _stopped(least: float | None, fates: Sequence[Fate]) -> list[Figure]:
    found = [each.hours for each in fates if each.hours is not None]
    return [
        Figure("taken back", len(found) / len(fates), least=least),
        Figure("not handed over", share(each.is_refused for each in fates), least=least),
        Figure("taken back after, median", float(np.median(found)) / DAY if found else np.nan, "days"),
    ]


def _deploys(fleet: Fleet, random: np.random.Generator) -> list[Incident]:
    """Two a day, each with some minutes of errors and cold caches. One in ten changes latency for good."""
    found = []
    for at_s in random.uniform(0, fleet.days * DAY_S, random.poisson(2 * fleet.days)):
        until_s = at_s + random.uniform(1, 10) * MINUTE_S
        found.append(Incident(at_s, until_s, ALL, random.uniform(0, 0.05), random.uniform(1, 3)))
        if random.random() < 0.1:
            found.append(Incident(at_s, fleet.days * DAY_S, ALL, slower=random.lognormal(0, 0.2)))
    return found


def _watched(fleet: Fleet, random: np.random.Generator) -> Outcome:
    return run(fleet, [] if fleet.harm else _daily(fleet, random) + _deploys(fleet, random), random)


def _harmless(outcomes: Sequence[Outcome]) -> list[Figure]:
    return [
        Figure("taken back", share(each.halted for each in outcomes), most=0.01),
        Figure("requests suspended", float(np.mean([each.suspended for each in outcomes]))),
    ]


def _harmful(outcomes: Sequence[Outcome]) -> list[Figure]:
    return [
        Figure("taken back", share(each.halted for each in outcomes), least=0.95),
        Figure("harm in all, median", float(np.median([each.harm_minutes for each in outcomes])) * 60, "s"),
    ]


_FLEET = Fleet(4, (60, 30), launched=True)
_HARMS = {
    "failing": Harm(),
    "meltdown-at-full-traffic": Harm(after_s=THREE_HOURS, shared=True),
    "hangs-at-full-traffic": Harm("hang", 1, shared=True),
    "slow-after-two-days": Harm("slow", 3, (2 * DAY_S, 2 * DAY_S)),
    "slow-creeping-for-four-days": Harm("slow", 4, ramp_s=4 * DAY_S),
}
CASES = [
    *(
        case
        for clusters in (4, 40)
        for days, most, least in ((14, 0.01, 0.9), (2, 0.02, None))
        for name in [f"{clusters}-clusters-after-{days}-days"]
        for case in (
            Case(
                f"launch-guard/deaths/sound/{name}",
                partial(_deaths, clusters, days, False),
                partial(_sound, most),
            ),
            Case(
                f"launch-guard/deaths/leak/{name}",
                partial(_deaths, clusters, days, True),
                partial(_stopped, least),
            ),
        )
    ),
    Case("launch-guard/deaths/leak/twelve-processes", _twelve_processes, partial(_stopped, 0.9)),
    Case("launch-guard/watch/sound", partial(_watched, _FLEET), _harmless),
    *(
        Case(f"launch-guard/watch/{name}", partial(_watched, replace(_FLEET, harm=harm)), _harmful)
        for name, harm in _HARMS.items()
    ),
]
