"""What a fleet does when nobody experiments on it, minute by minute.

A metric's noise is in units of the slow wandering of one cluster, and each metric scales it to its own. It
does not shrink as a cluster grows, so the busiest cluster is as noisy as any and a weighted estimate pays in
full for an uneven fleet. No day repeats the one before.
"""

import math

import numpy as np
from scipy.signal import lfilter

from verification.calibration.layout import DAY_MINUTES, Floats

LEVELS = 3.0
DAILY = 2.0
SLOW_MINUTES = 180
SHARED, SHARED_MINUTES = 1.0, 60
FAST = 0.3
INCIDENT_EVERY_MINUTES, INCIDENT_MINUTES = 3 * DAY_MINUTES, 15
INCIDENT_LEAST, INCIDENT_TAIL = 2.0, 3.0
"""Sizes are Pareto: they have a variance, and no third moment."""

LOAD_DAILY, LOAD_SLOW, LOAD_MISSTATED = 0.3, 0.04, 0.1
ZONES_HOURS, WEEKEND_DIP, RELEASE_STEP = (0, 6, 9), 0.25, 0.4
BUILD_LEVELS = 0.75


def daily_cycle(shape: tuple[int, int], random: np.random.Generator) -> Floats:
    """About -1 at night and 1 at the peak. Clusters peak hours apart, and each day has its own height."""
    clusters, minutes = shape
    days = (np.arange(minutes) + random.uniform(0, DAY_MINUTES)) / DAY_MINUTES
    height = 1 + 0.15 * wander((1, minutes), DAY_MINUTES, random)
    waves = np.stack([np.sin(2 * np.pi * days), np.cos(2 * np.pi * days)]) * height
    phases = random.normal(0, 2 * np.pi / 24, clusters)
    cycle = np.stack([np.cos(phases), np.sin(phases)], axis=1) @ waves
    return np.asarray(cycle + 0.2 * np.sin(4 * np.pi * days))


def load(cycle: Floats, random: np.random.Generator) -> Floats:
    """Traffic over what the experiment's weights say it is."""
    misstated = random.lognormal(0, LOAD_MISSTATED, (len(cycle), 1))
    slow = wander((len(cycle), cycle.shape[1]), SLOW_MINUTES, random)
    return np.asarray(misstated * (1 + LOAD_DAILY * cycle + LOAD_SLOW * slow).clip(min=0.05))


def strain(cycle: Floats, random: np.random.Generator, correlated: bool = True) -> Floats:
    """Higher is worse. Without `correlated`, what a cluster does by itself is new every minute."""
    clusters, minutes = shape = len(cycle), cycle.shape[1]
    shared = SHARED * wander((1, minutes), SHARED_MINUTES, random) + incidents((1, minutes), random)
    field = random.normal(0, LEVELS, (clusters, 1)) + random.normal(1, 0.2, (clusters, 1)) * shared
    if not correlated:
        return np.asarray(field + DAILY * cycle.mean(axis=0) + 4 * random.standard_normal(shape))
    field += DAILY * cycle + wander(shape, SLOW_MINUTES, random) + incidents(shape, random)
    return np.asarray(field + FAST * random.standard_normal(shape, np.float32))


def rough_strain(cycle: Floats, random: np.random.Generator) -> Floats:
    """Each cluster is noisier, both within the hour and over days, and the fleet shares less."""
    clusters, minutes = shape = len(cycle), cycle.shape[1]
    shared = 0.5 * wander((1, minutes), SHARED_MINUTES, random) + incidents((1, minutes), random)
    own = 1.25 * wander(shape, random.uniform(45, 90), random) + 0.4 * wander(shape, 2 * DAY_MINUTES, random)
    field = random.normal(0, LEVELS, (clusters, 1)) + DAILY * cycle + shared + own + incidents(shape, random)
    return np.asarray(field + 2 * FAST * random.standard_normal(shape, np.float32))


def zoned(
    shape: tuple[int, int], random: np.random.Generator, releases: bool = False
) -> tuple[Floats, Floats]:
    """Load and strain in three time zones, with quiet weekends. Strain follows the load.

    With `releases`, the whole fleet's strain takes a lasting step at noon of every weekday.
    """
    clusters, minutes = shape
    days = np.arange(minutes) / DAY_MINUTES + random.uniform(0, 7)
    local = days + random.choice(ZONES_HOURS, (clusters, 1)) / 24
    weekend = np.cos(2 * np.pi * (local - 6) / 7).clip(min=0) ** 2
    busy = (1 + LOAD_DAILY * np.sin(2 * np.pi * local)) * (1 - WEEKEND_DIP * weekend)
    busy *= 1 + LOAD_SLOW * (wander(shape, SLOW_MINUTES, random) + wander((1, minutes), 6 * 60, random))
    shared = 0.6 * wander((1, minutes), 2 * SHARED_MINUTES, random) + incidents((1, minutes), random)
    if releases:
        noon = (np.diff(np.floor(days - 0.5), prepend=np.floor(days[0] - 0.5)) > 0) & (days % 7 < 5)
        shared = shared + (noon * random.normal(0, RELEASE_STEP, minutes)).cumsum()
    own = wander(shape, 1.5 * SHARED_MINUTES, random) + 0.3 * wander(shape, DAY_MINUTES, random)
    field = random.normal(0, LEVELS, (clusters, 1)) + DAILY / LOAD_DAILY * (busy - 1) + shared + own
    field += incidents(shape, random) + FAST * random.standard_normal(shape, np.float32)
    return busy * random.lognormal(0, LOAD_MISSTATED, (clusters, 1)), field


def noon_releases(shape: tuple[int, int], random: np.random.Generator) -> Floats:
    """From midnight on a Monday. Each weekday's build has its own level, and rolls out within an hour."""
    days = (np.arange(shape[1]) - random.uniform(0, 60, (shape[0], 1))) / DAY_MINUTES - 0.5
    builds = np.maximum.accumulate(np.where(days % 7 < 5, np.floor(days) + 1, 0), axis=1).astype(np.int64)
    return np.asarray(random.normal(0, BUILD_LEVELS, builds.max() + 1)[builds])


def wander(shape: tuple[int, int], memory_minutes: float, random: np.random.Generator) -> Floats:
    """A stationary first-order autoregression with a standard deviation of 1."""
    kept = math.exp(-1 / memory_minutes)
    steps = random.standard_normal(shape)
    steps[:, 1:] *= math.sqrt(1 - kept**2)
    return np.asarray(lfilter([1.0], [1.0, -kept], steps), np.float64)


def incidents(shape: tuple[int, int], random: np.random.Generator, tail: float = INCIDENT_TAIL) -> Floats:
    field = np.zeros(shape)
    for _ in range(random.poisson(field.size / INCIDENT_EVERY_MINUTES)):
        cluster, start = random.integers(shape[0]), random.integers(shape[1])
        end = start + math.ceil(random.exponential(INCIDENT_MINUTES))
        field[cluster, start:end] += INCIDENT_LEAST * (1 + random.pareto(tail))
    return field
