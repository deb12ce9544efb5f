"""Simulated fleets whose processes die, for the launch's check on deaths. An hour is the unit of time."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

DAY = 24
Counts = NDArray[np.int64]


class Fleet(NamedTuple):
    processes: Counts
    """By cluster, the quietest first."""
    deaths: Counts
    """By cluster and hour. None of them is treatment's doing."""


def fleet(random: np.random.Generator, clusters: int, hours: int) -> Fleet:
    """Load follows the day and the week, and grows. Deaths follow its square, and drift from day to day.

    A quarter of fleets have no background deaths, and the rest from one in a thousand process-days to one in
    three. Deploys come on working days, and in half of the fleets they kill some of what they replace. About
    once a month an incident kills many for up to five hours.
    """
    processes = np.sort(np.ceil(random.lognormal(np.log(random.choice([3, 10, 50])), 0.7, clusters)))
    hour = np.arange(hours) + random.integers(7 * DAY)
    is_weekday, days = hour // DAY % 7 < 5, hour // DAY - hour[0] // DAY
    load = (1 - 0.5 * np.cos(2 * np.pi * hour / DAY)) * np.where(is_weekday, 1, 0.7)
    load *= (1 + random.uniform(0, 0.2)) ** (days / 30)
    drift = np.zeros(days[-1] + 1)
    for day in range(1, len(drift)):
        drift[day] = 0.8 * drift[day - 1] + random.normal(0, 0.12)
    rate = (random.random() > 0.25) * 10 ** random.uniform(-3, -0.5) / DAY * load**2 * np.exp(drift[days])
    at_work = is_weekday & (hour % DAY >= 9) & (hour % DAY < 17)
    deployed = at_work & (random.random(hours) < random.choice([0.2, 1, 3]) / 8)
    killed = (random.random() < 0.5) * 10 ** random.uniform(-2, 0)
    for start in np.flatnonzero(deployed):
        length = random.integers(1, 4)
        rate[start : start + length] += killed / length
    for start in np.flatnonzero(random.random(hours) < 1 / (30 * DAY)):
        rate[start : start + random.integers(1, 6)] += 10 ** random.uniform(-1, 0.5)
    return Fleet(processes.astype(np.int64), random.poisson(np.outer(processes, rate)))


def leaks(random: np.random.Generator, of: Fleet, treated_from: Counts) -> Counts:
    """The deaths of processes that last 40 to 62 hours on treatment, and are then restarted."""
    deaths, hours = np.zeros_like(of.deaths), of.deaths.shape[1]
    cluster = np.repeat(np.arange(len(of.processes)), of.processes)
    lasts, since = random.integers(40, 63, len(cluster)), treated_from[cluster]
    for hour in range(int(treated_from.min()), hours):
        dying = hour - since >= lasts
        np.add.at(deaths[:, hour], cluster[dying], 1)
        since = np.where(dying, hour, since)
    return deaths
