"""Fewer measurements at the end of the longest hold, in clusters where no count shows that all was well.

Nothing there tells lost requests from less traffic. But a loss that treatment caused shows where the flip
back ends it, or if there is none, against the week before.
"""

import numpy as np

from switchback.analysis.checks.absent import LARGE_SHIFT
from switchback.analysis.checks.loss_under_load import LEAST_SHARE
from switchback.analysis.checks.stays import LEAST_WINDOW, SHORT_STAY, WINDOW_SHARE, time_before, window_of
from switchback.analysis.checks.usual import medians, phases_of, usual_counts
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import ASSUMED_BLOCK_US, NO_ARM, Flags, Floats, Integers, ratio
from switchback.schedule.durations import UNITS_US
from switchback.wire.stamp import Arm

LEAST_STEPS, LEAST_DAYS = 30, 5
"""Fewer steps between blocks do not show how far the traffic can leap, nor fewer days its cycle."""
LEAPING_SHARE = 0.3
"""Of the flips that end a longest stay. Among many, one may meet a leap by chance."""
LEAP_DEVIATIONS, LEAP_QUANTILE, LEAP_TIMES = 6, 0.98, 2
"""A leap is so many median deviations, and so many times that quantile of the other steps."""
DECLINE, CLEAR = 0.8, 2
"""Of the fleet's usual measurements, at the end of a hold that no flip has ended, less so many
times their counting noise."""


def find_fall(measure: Measure, stay: Integers, unexplained: Flags) -> str:
    """In words, or empty. `unexplained` is by cluster."""
    return _recovery(measure, stay, unexplained) or _decline(measure, stay, unexplained)


def _recovery(measure: Measure, stay: Integers, unexplained: Flags) -> str:
    """Empty unless the measurements leap up when the clusters' longest stays on treatment end."""
    table, counts = measure.table, measure.counts * unexplained[:, None]
    block_us, before, after = table.block_us or ASSUMED_BLOCK_US, counts[:, :-1], counts[:, 1:]
    both = (before > 0) & (after > 0)
    ends = (stay[:, :-1] > SHORT_STAY) & (table.schedule.arms[:, 1:] == Arm.CONTROL)
    stays = stay[:, :-1] * ends
    longest = ends & both & (stays >= (1 - WINDOW_SHARE) * stays.max(axis=1, keepdims=True, initial=0))
    hours = phases_of(before.shape[1], block_us, days=1)
    leaps: dict[int, float] = {}
    for block in np.flatnonzero(longest.any(axis=0)).tolist():
        rows = longest[:, block]
        first, second = ((each[rows] * both[rows]).sum(axis=0) for each in (before, after))
        steps, others = ratio(second - first, second + first) * 2, (first > 0) & ~ends[rows].any(axis=0)
        if others.sum() >= LEAST_STEPS and second[block] >= LEAST_SHARE * after[:, block].sum():
            leaps[block] = (1 - first[block] / second[block]) * _leaps(steps, others, hours, block)
    if not leaps or np.count_nonzero(list(leaps.values())) < LEAPING_SHARE * len(leaps):
        return ""
    block = max(leaps, key=leaps.__getitem__)
    return (
        f"After {time_before(table, int(stays[:, block].max()) + 1)} on treatment, block "
        f"{table.first_block + block} had {leaps[block]:.1%} fewer measurements of {measure.name} than the "
        "next, on control. They may be failures that nobody recorded."
    )


def _leaps(steps: Floats, others: Flags, hours: Integers, block: int) -> bool:
    """Whether this block's step stands out. The daily cycle is taken out if enough days show it."""
    days = np.bincount(hours, others)[hours]
    by_hour = min(days[block], np.median(days[others])) >= LEAST_DAYS
    left = steps - medians(steps, hours * by_hour, others)
    chance = max(LEAP_DEVIATIONS * np.median(np.abs(left[others])), LARGE_SHIFT)
    rare = LEAP_TIMES * np.quantile(left[others], LEAP_QUANTILE)
    daily = 0 if by_hour else LEAP_TIMES * steps[others & (hours == hours[block])].max(initial=0)
    return bool(steps[block] > daily and left[block] > max(chance, rare))


def _decline(measure: Measure, stay: Integers, unexplained: Flags) -> str:
    """Empty unless the run ends in the longest stay on treatment, far below its usual measurements."""
    table, block_us = measure.table, measure.table.block_us or ASSUMED_BLOCK_US
    # A cluster that has stopped is judged by when it fell silent.
    rows = (table.schedule.arms != NO_ARM).all(axis=1) & measure.counts[:, -LEAST_WINDOW:].any(axis=1)
    if not (rows := rows & unexplained).any():
        return ""
    stay, counts = stay[rows].min(axis=0), measure.counts[rows].sum(axis=0)
    window = window_of(stay)
    if stay[-1] < max(stay.max(), window) or (len(counts) - window) * block_us < 7 * UNITS_US["d"]:
        return ""
    plain = (counts > 0) & (stay <= SHORT_STAY)
    latest = plain & (plain[::-1].cumsum()[::-1] * block_us <= 2 * max(UNITS_US["d"], block_us))
    lately = medians(counts, phases_of(len(counts), block_us, days=1), latest)
    usual = np.minimum(usual_counts(counts, counts > 0, plain, block_us), lately)[-window:]
    short = (counts[-window:] > 0) & (counts[-window:] < DECLINE * usual - CLEAR * usual**0.5)
    if short.mean() <= 0.5:
        return ""
    return (
        f"After {time_before(table, int(stay[-1]) + 1)} on treatment, the fleet had "
        f"{1 - counts[-window:][short].sum() / usual[short].sum():.0%} fewer measurements of {measure.name} "
        "than at that time of other days and weeks. They may be failures that nobody recorded."
    )
