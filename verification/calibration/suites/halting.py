"""The harm watch: how often unrelated incidents end an experiment, and how soon real harm stops.

Every figure is over whole runs of 14 days, with a default experiment file unless the case has `limit` in its
name.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial

import numpy as np

from verification.calibration.harness import Case, Figure, share
from verification.calibration.suites import recorded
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

Incidents = Callable[[Fleet, np.random.Generator], list[Incident]]
ALL = slice(None)
THREE_HOURS, FIVE_MINUTES = (3 * HOUR_S, 3 * HOUR_S), (5 * MINUTE_S, 5 * MINUTE_S)
TWENTY_MINUTES = 20 * MINUTE_S, 20 * MINUTE_S


def _none(fleet: Fleet, random: np.random.Generator) -> list[Incident]:
    return []


def _times_s(fleet: Fleet, per_day: float, random: np.random.Generator) -> list[float]:
    return list(random.uniform(0, fleet.days * DAY_S, random.poisson(per_day * fleet.days)))


def _one(fleet: Fleet, random: np.random.Generator) -> list[Incident]:
    """The whole fleet has 20% errors for ten minutes."""
    from_s = random.uniform(0, fleet.days * DAY_S)
    return [Incident(from_s, from_s + 10 * MINUTE_S, ALL, 0.2)]


def _daily(fleet: Fleet, random: np.random.Generator, times: float = 1) -> list[Incident]:
    """Each day, one to the fleet, one to a quarter of it, and one to each cluster. One in ten stops traffic.

    They last 15 minutes at the median, and two hours or more in one case of 24.
    """
    zones = [(slice(zone, None, 4), 0.25) for zone in range(min(4, fleet.clusters))]
    found = []
    for clusters, per_day in (ALL, 1), *zones, *((slice(row, row + 1), 1) for row in range(fleet.clusters)):
        for from_s in _times_s(fleet, times * per_day, random):
            to_s, severity = from_s + 15 * MINUTE_S * random.lognormal(0, 1.2), random.uniform(0.15, 1)
            traffic = float(random.random() > 0.1)
            found.append(Incident(from_s, to_s, clusters, 1e-3 * 300**severity, 20**severity, traffic))
    return found


def _ten_minutes(fleet: Fleet, random: np.random.Generator) -> list[Incident]:
    """Five a day to the whole fleet, all alike."""
    return [Incident(at_s, at_s + 10 * MINUTE_S, ALL, 0.2) for at_s in _times_s(fleet, 5, random)]


def _blips(fleet: Fleet, random: np.random.Generator) -> list[Incident]:
    """Ten a day to the whole fleet, of about a minute: as long as it takes to notice and withdraw."""
    starts_s = _times_s(fleet, 10, random)
    return [Incident(at_s, at_s + MINUTE_S * random.lognormal(0, 0.7), ALL, 0.2) for at_s in starts_s]


def _flapping(fleet: Fleet, random: np.random.Generator) -> list[Incident]:
    """Every other day, a dependency fails on and off for an hour."""
    found = []
    for from_s in _times_s(fleet, 0.5, random):
        edges_s = from_s + random.exponential((2 * MINUTE_S, MINUTE_S), (20, 2)).cumsum().reshape(-1, 2)
        found += [Incident(begins_s, ends_s, ALL, 0.2) for begins_s, ends_s in edges_s]
    return found


def _clockwork(fleet: Fleet, random: np.random.Generator) -> list[Incident]:
    """From some day on, a job hurts for the same time every three hours."""
    length_s = random.uniform(30, 600)
    starts_s = np.arange(random.uniform(0, fleet.days * DAY_S / 2), fleet.days * DAY_S, 3 * HOUR_S)
    return [Incident(at_s, at_s + length_s, ALL, 0.2) for at_s in starts_s]


def _swings(fleet: Fleet, random: np.random.Generator) -> list[Incident]:
    """Three times a day to the fleet, and once to each cluster, traffic jumps or drops up to threefold."""
    found = []
    for clusters, per_day in (ALL, 3), *((slice(row, row + 1), 1) for row in range(fleet.clusters)):
        for from_s in _times_s(fleet, per_day, random):
            to_s = from_s + 5 * MINUTE_S * random.lognormal(0, 1.2)
            found.append(Incident(from_s, to_s, clusters, traffic=3 ** random.uniform(-1, 1)))
    return found


def _bad_day(fleet: Fleet, random: np.random.Generator) -> list[Incident]:
    """A dependency fails for about five minutes every two hours or so, until it is mended a day later."""
    starts_s = random.uniform(0, fleet.days * DAY_S) + random.uniform(0, DAY_S, random.poisson(12))
    return [Incident(at_s, at_s + 5 * MINUTE_S * random.lognormal(0, 0.3), ALL, 0.2) for at_s in starts_s]


def _few(fleet: Fleet, random: np.random.Generator) -> list[Incident]:
    """About six in the first four days, and then none. So few may well all fall on treatment."""
    return [Incident(at_s, at_s + 10 * MINUTE_S, ALL, 0.2) for at_s in random.uniform(0, 4 * DAY_S, 6)]


def _restless(fleet: Fleet, random: np.random.Generator) -> list[Incident]:
    """On the first day, a dependency fails for about two minutes in every seven."""
    edges_s = random.exponential((5 * MINUTE_S, 2 * MINUTE_S), (200, 2)).cumsum().reshape(-1, 2)
    return [Incident(begins_s, ends_s, ALL, 0.08) for begins_s, ends_s in edges_s]


def _recorded(fleet: Fleet, random: np.random.Generator) -> list[Incident]:
    """Each cluster's latency follows a real server's metric."""
    row_s, chosen = recorded.ROW_MINUTES * MINUTE_S, random.permutation(recorded.series())[: fleet.clusters]
    return [
        Incident(at * row_s, (at + 1) * row_s, slice(row, row + 1), slower=level)
        for (row, at), level in np.ndenumerate(chosen)
    ]


def _trial(fleet: Fleet, incidents: Incidents, random: np.random.Generator) -> Outcome:
    return run(fleet, incidents(fleet, random), random)


def _harmless(outcomes: Sequence[Outcome]) -> list[Figure]:
    return [
        Figure("halted", share(each.halted for each in outcomes), most=0.01),
        Figure("a suspicion stands at the end", share(each.suspect for each in outcomes)),
        Figure("requests suspended", float(np.mean([each.suspended for each in outcomes]))),
    ]


def _harmful(harm: Harm | None, outcomes: Sequence[Outcome]) -> list[Figure]:
    def slow(values: list[float]) -> float:
        return float(np.quantile(values, 0.95, method="higher"))

    first_s = 120 if harm and harm.does == "hang" else None
    harm_s = [each.harm_minutes * MINUTE_S for each in outcomes]
    return [
        Figure("halted", share(each.halted for each in outcomes), least=0.95),
        Figure("harm in all, median", float(np.median(harm_s)), "s"),
        Figure("harm in all, in 19 of 20 runs", slow(harm_s), "s", most=HOUR_S),
        Figure(
            "first spell, in 19 of 20 runs", slow([each.first_harm_s for each in outcomes]), "s", most=first_s
        ),
    ]


def _cases(fleet: Fleet) -> list[Case]:
    limited, meltdown = replace(fleet, limit=0.05), Harm(after_s=THREE_HOURS, shared=True)
    known = replace(fleet, minutes_before=26 * 60)
    unsteady = replace(meltdown, after_s=(2 * HOUR_S, 5 * HOUR_S))
    harmless: dict[str, tuple[Fleet, Incidents]] = {
        "one-incident": (fleet, _one),
        "one-incident-limit": (limited, _one),
        "daily-incidents": (fleet, _daily),
        "daily-incidents-limit": (limited, _daily),
        "five-times-the-incidents": (fleet, partial(_daily, times=5)),
        "ten-minute-incidents": (fleet, _ten_minutes),
        "blips": (fleet, _blips),
        "blips-limit": (limited, _blips),
        "flapping-limit": (limited, _flapping),
        "restless-day-limit": (limited, _restless),
        "clockwork": (fleet, _clockwork),
        "few-incidents": (fleet, _few),
        "bad-day": (fleet, _bad_day),
        "traffic-swings": (fleet, _swings),
        "restless-traffic": (replace(known, traffic_noise=0.15, night=0.05), _none),
        "rare-errors": (replace(fleet, requests_per_s=50, error_rate=2e-5), _none),
        "near-the-limit": (replace(limited, error_rate=0.045, requests_per_s=20), _none),
        "wild-noise": (replace(fleet, noise=1), _none),
        "cold-caches": (replace(fleet, cold=20), _none),
        "rough-flips": (replace(fleet, flip_errors_s=4 * MINUTE_S), _none),
        "slow-warm-up": (replace(fleet, warm_up_s=20 * MINUTE_S), _daily),
        "restarts": (replace(fleet, restart_s=2 * MINUTE_S), _none),
        "new-fleet": (replace(fleet, minutes_before=0), _one),
        **({"recorded": (fleet, _recorded)} if recorded.FOLDER else {}),
    }
    creeping_hang = replace(meltdown, does="hang", ramp_s=HOUR_S)
    harms = {
        "meltdown-shared": meltdown,
        "meltdown-own": replace(meltdown, shared=False),
        "meltdown-busiest": replace(meltdown, shared=False, busiest_only=True),
        "meltdown-in-2-to-5-hours": unsteady,
        "meltdown-slow-to-heal": replace(meltdown, heals_s=FIVE_MINUTES),
        "meltdown-very-slow-to-heal": replace(meltdown, heals_s=(15 * MINUTE_S, 15 * MINUTE_S)),
        "meltdown-without-pattern": replace(unsteady, heals_s=FIVE_MINUTES),
        "meltdown-without-any-pattern": replace(unsteady, heals_s=(MINUTE_S, 10 * MINUTE_S)),
        "meltdown-soon-without-pattern": replace(meltdown, after_s=(600, 2400), heals_s=(MINUTE_S, 600)),
        "meltdown-fading": replace(unsteady, heals_s=(10 * MINUTE_S, 10 * MINUTE_S), fades=True),
        "meltdown-creeping": replace(meltdown, ramp_s=HOUR_S),
        "meltdown-wear-stays": replace(meltdown, wear_stays=True),
        "meltdown-hangs": replace(meltdown, does="hang", size=1),
        "failing": Harm(),
        "failing-slow-to-heal": Harm(heals_s=FIVE_MINUTES),
        "hangs": Harm("hang", 1),
        "half-hangs": Harm("hang", 0.5),
        "half-hangs-later": replace(meltdown, does="hang"),
        "half-hangs-busiest": replace(meltdown, does="hang", shared=False, busiest_only=True),
        "hangs-creeping": replace(creeping_hang, size=1),
        "three-times-slower": Harm("slow", 3),
        "three-times-slower-slow-to-heal": Harm("slow", 3, heals_s=FIVE_MINUTES),
        "three-times-slower-later": replace(meltdown, does="slow", size=3),
        "three-times-slower-very-slow-to-heal": replace(
            meltdown, does="slow", size=3, heals_s=TWENTY_MINUTES
        ),
        "half-hangs-very-slow-to-heal": replace(meltdown, does="hang", heals_s=TWENTY_MINUTES),
        "three-times-slower-creeping": replace(meltdown, does="slow", size=3, ramp_s=HOUR_S),
    }
    harmful: dict[str, tuple[Fleet, Incidents]] = {
        **{name: (replace(fleet, harm=harm), _none) for name, harm in harms.items()},
        "half-hangs-known": (replace(known, harm=harms["half-hangs"]), _none),
        "failing-new-fleet": (replace(fleet, harm=Harm(), minutes_before=0), _none),
        "three-times-slower-new-fleet": (replace(fleet, harm=Harm("slow", 3), minutes_before=0), _none),
        "half-hangs-creeping": (replace(known, harm=creeping_hang), _none),
        "meltdown-among-incidents": (replace(fleet, harm=meltdown), _daily),
        "meltdown-without-pattern-among-incidents": (
            replace(fleet, harm=harms["meltdown-without-pattern"]),
            _daily,
        ),
        "failing-on-a-restless-day-limit": (replace(limited, harm=Harm(after_s=(1, 1))), _restless),
        "meltdown-takeover": (replace(fleet, harm=meltdown, takeover=True), _none),
        "half-hangs-takeover": (replace(fleet, harm=harms["half-hangs-later"], takeover=True), _none),
        "meltdown-limit": (replace(limited, harm=meltdown), _none),
        "failing-limit": (replace(limited, harm=Harm()), _none),
    }

    def case(name: str, world: tuple[Fleet, Incidents], score: Callable[..., list[Figure]]) -> Case:
        size = f"{fleet.clusters}c-{fleet.lengths[0]}/{fleet.lengths[1]}"
        return Case(f"halting/{name}/{size}", partial(_trial, *world), score)

    return [
        *(case(name, world, _harmless) for name, world in harmless.items()),
        *(case(name, w, partial(_harmful, w[0].harm)) for name, w in harmful.items()),
    ]


_EVERYWHERE = (
    "one-incident",
    "one-incident-limit",
    "meltdown-shared",
    "meltdown-own",
    "meltdown-hangs",
    "hangs",
    "half-hangs",
    "half-hangs-later",
    "three-times-slower",
)
_ALSO_ON_40 = *_EVERYWHERE, "daily-incidents", "daily-incidents-limit", "meltdown-among-incidents"
_ALSO_ON_1 = *_EVERYWHERE, "daily-incidents", "daily-incidents-limit", "blips-limit", "near-the-limit"


def _only(names: Sequence[str], fleet: Fleet) -> list[Case]:
    return [case for case in _cases(fleet) if case.name.split("/")[1] in names]


# A run with incidents in each of 40 clusters takes ten times as long as one with four.
CASES = [
    *_cases(Fleet(4, (60, 30))),
    *_only(_ALSO_ON_1, Fleet(1, (60, 30))),
    *_only(_EVERYWHERE, Fleet(4, (20, 5))),
    *_only(_ALSO_ON_40, Fleet(40, (60, 30))),
    *_only(_EVERYWHERE, Fleet(40, (20, 5))),
]
