"""How many measurements a block would usually have had, by its time of the day and of the week."""

import numpy as np

from switchback.analysis.inputs.table import Flags, Floats, Integers
from switchback.schedule.durations import UNITS_US

GONE = 0.1
"""Of the first day's. With so few, a block is part of a gap."""
LEAST_DAYS = 3
"""Fewer do not show that an hour is usually busy."""


def usual_counts(counts: Floats, known: Flags, plain: Flags, block_us: int) -> Floats:
    """By block: the median of that time of day in the `plain` blocks, or the most in any week if less."""
    first_day = counts[known][: max(UNITS_US["d"] // block_us, 1)]
    empty = counts <= GONE * first_day.sum() / max(len(first_day), 1)
    gaps = np.cumsum(~empty)
    empty_days = np.bincount(gaps, empty)[gaps] * empty * block_us / UNITS_US["d"]
    # A gap that fills a whole day or week is no habit of that time of it.
    known, plain = known & (empty_days < 7), plain & (empty_days < 1)
    hours, busy = phases_of(len(counts), block_us, days=1), counts[plain & (counts > 0)]
    daily = medians(counts, hours, plain)
    if busy.size:  # One or two days can show a quiet hour, but a busy one may be a burst.
        daily = np.where(
            np.bincount(hours, plain)[hours] < LEAST_DAYS, np.minimum(daily, np.median(busy)), daily
        )
    week = phases_of(len(counts), block_us, days=7)
    most = np.zeros(week.max() + 1)
    np.maximum.at(most, week[known], counts[known])
    return np.where(np.bincount(week, known)[week] > 1, np.minimum(daily, most[week]), daily)


def phases_of(blocks: int, block_us: int, days: int) -> Integers:
    return np.arange(blocks) * block_us % (days * UNITS_US["d"]) // block_us


def medians(values: Floats, phases: Integers, used: Flags) -> Floats:
    """By block: the upper median of its phase, or the least of all if that has none."""
    ordered = values[used][np.lexsort((values[used], phases[used]))]
    sizes = np.bincount(phases[used], minlength=phases.max() + 1)
    medians = np.append(ordered, 0)[sizes.cumsum() - sizes + sizes // 2]
    return np.where(sizes > 0, medians, ordered.min() if ordered.size else 0)[phases]
