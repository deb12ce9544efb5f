"""A cluster that falls silent in a hold on treatment, as when a leak ends in a crash or a hang.

A run has only a few holds, so no test by arm can tell that from an accident, and one gap under control says
nothing about it. But a launch would come to that time on treatment and stay there. So the verdict needs the
cluster to have come through it in most of the holds that got so far.

A node whose requests all hang is not named missing. So a block is silent too if it has far fewer measurements
than that time of the day and of the week usually has. A lesser loss cannot be told from the traffic's own
swings, but it shows where the flip back ends it, or if there is none, against the week before.
"""

import numpy as np

from switchback.analysis.checks.loss_under_load import LEAST_SHARE, Outages
from switchback.analysis.checks.traffic import LARGE_SHIFT
from switchback.analysis.measure import Measure
from switchback.analysis.report import Check
from switchback.analysis.table import ASSUMED_BLOCK_US, NO_ARM, Flags, Floats, Integers, Table, ratio
from switchback.schedule.durations import UNITS_US, format_duration
from switchback.wire.stamp import Arm

COLLAPSE = 0.25
"""Of the usual measurements."""
GONE = 0.1
"""Of the first day's. With so few, a block is part of a gap."""
HABIT = 3
"""What happens so often is a habit. A lull may then last so many times as long as those did."""
QUIET_COUNT = 10
"""With fewer measurements in a block, an empty one is no surprise."""
SHORT_STAY = 2
"""In blocks. Short pairs keep one arm for up to this long."""
WINDOW_SHARE, LEAST_WINDOW = 1 / 8, 4
"""Of the longest stay, and in blocks. Silence must fill most of such a window, or end the longest stay."""
LEAST_STEPS, LEAST_DAYS = 30, 5
"""Fewer steps between blocks do not show how far the traffic can leap, nor fewer days its cycle."""
LEAPING_SHARE = 0.3
"""Of the flips that end a longest stay. Among many, one may meet a leap by chance."""
LEAP_DEVIATIONS, LEAP_QUANTILE, LEAP_TIMES = 6, 0.98, 2
"""A leap is so many median deviations, and so many times that quantile of the other steps."""
DECLINE, CLEAR = 0.8, 2
"""Of the fleet's usual measurements, at the end of a hold that no flip has ended, less so many
times their counting noise."""
_STEP = (
    "Find out whether the change crashed or hung the cluster: `switchback blocks` shows what it reported. If "
    "it was an unrelated incident, you can set it aside."
)


def check_silent_holds(measure: Measure, outages: Outages) -> Check | None:
    """None unless enough of the traffic has a time on treatment that it was not seen to come through."""
    table, schedule = measure.table, measure.table.schedule
    if not schedule.paired:
        return None
    treated, clock = _treated(table), np.arange(2 * table.pairs)
    stay = clock - np.maximum.accumulate(np.where(treated, -1, clock), axis=1)
    known = np.ones(len(clock), bool) if table.kept is None else table.kept
    return _silence(measure, outages, stay, known) or _recovery(measure, stay) or _decline(measure, stay)


def _silence(measure: Measure, outages: Outages, stay: Integers, known: Flags) -> Check | None:
    table = measure.table
    held, counts = (stay > SHORT_STAY) & known, measure.counts
    low = outages.blocks | (counts < COLLAPSE * counts.max(axis=1, keepdims=True))
    block_us, found = table.block_us or ASSUMED_BLOCK_US, {}
    for row in np.flatnonzero((low & held).sum(axis=1) > 1).tolist():
        since_first = np.maximum.accumulate(counts[row] > 0) & known
        lost = outages.blocks[row] & (counts[row] > 0 if table.confirmed is None else _named(measure, row))
        usual = _usual(counts[row], since_first, since_first & ~held[row] & ~lost, block_us)
        lulls = (counts[row] < COLLAPSE * usual) & (usual >= QUIET_COUNT) & since_first
        silent = lost | _unusual(lulls, counts[row], table.schedule.arms[row] == Arm.CONTROL)
        if ages := _unsurvived(stay[row] * known, silent & since_first, since_first & ~silent):
            found[row] = ages
    traffic = ratio(counts.sum(axis=1), (counts > 0).sum(axis=1))
    if not found or traffic[list(found)].sum() < LEAST_SHARE * traffic.sum():
        return None
    row = max(found, key=traffic.__getitem__)
    others = f", and so did {len(found) - 1:,} more" * (len(found) > 1)
    finding = (
        f"{table.clusters[row]} lost much or all of its measurements of {measure.name} after "
        f"{format_duration((found[row] - 1) * block_us)} on treatment{others}. A launch would get that far."
    )
    return Check("silent_holds", table.doubt, finding, _STEP)


def _unusual(lulls: Flags, counts: Floats, control: Flags) -> Flags:
    """Without those of a length that is a habit of the cluster's under control."""
    if not lulls.any():
        return lulls
    # An hour that is often idle neither ends a lull nor lengthens it.
    low = lulls | (counts < COLLAPSE * np.median(counts[counts > 0]))
    starts = low & ~np.append(False, low[:-1])
    numbers = starts.cumsum()
    lengths = np.bincount(numbers, lulls)[numbers]
    own = np.sort(lengths[starts & control & (lengths > 0)])
    return lulls & (lengths > HABIT * own[-HABIT]) if len(own) >= HABIT else lulls


def _recovery(measure: Measure, stay: Integers) -> Check | None:
    """None unless the measurements leap up when the clusters' longest stays on treatment end."""
    table, counts = measure.table, measure.counts
    block_us, before, after = table.block_us or ASSUMED_BLOCK_US, counts[:, :-1], counts[:, 1:]
    both = (before > 0) & (after > 0)
    ends = (stay[:, :-1] > SHORT_STAY) & (table.schedule.arms[:, 1:] == Arm.CONTROL) & both
    stays = stay[:, :-1] * ends
    longest = ends & (stays >= (1 - WINDOW_SHARE) * stays.max(axis=1, keepdims=True, initial=0))
    hours = _phases(before.shape[1], block_us, days=1)
    leaps: dict[int, float] = {}
    for block in np.flatnonzero(longest.any(axis=0)).tolist():
        rows = longest[:, block]
        first, second = ((each[rows] * both[rows]).sum(axis=0) for each in (before, after))
        steps, others = ratio(second - first, second + first) * 2, (first > 0) & ~ends[rows].any(axis=0)
        if others.sum() >= LEAST_STEPS and second[block] >= LEAST_SHARE * after[:, block].sum():
            leaps[block] = (1 - first[block] / second[block]) * _leaps(steps, others, hours, block)
    if not leaps or np.count_nonzero(list(leaps.values())) < LEAPING_SHARE * len(leaps):
        return None
    block = max(leaps, key=leaps.__getitem__)
    finding = (
        f"After {format_duration(int(stays[:, block].max()) * block_us)} on treatment, block "
        f"{table.first_block + block} had {leaps[block]:.1%} fewer measurements of {measure.name} than the "
        "next, on control. They may be failures that nobody recorded."
    )
    return Check("silent_holds", table.doubt, finding, _STEP)


def _leaps(steps: Floats, others: Flags, hours: Integers, block: int) -> bool:
    """Whether this block's step stands out. The daily cycle is taken out if enough days show it."""
    days = np.bincount(hours, others)[hours]
    by_hour = min(days[block], np.median(days[others])) >= LEAST_DAYS
    left = steps - _medians(steps, hours * by_hour, others)
    chance = max(LEAP_DEVIATIONS * np.median(np.abs(left[others])), LARGE_SHIFT)
    rare = LEAP_TIMES * np.quantile(left[others], LEAP_QUANTILE)
    daily = 0 if by_hour else LEAP_TIMES * steps[others & (hours == hours[block])].max(initial=0)
    return bool(steps[block] > daily and left[block] > max(chance, rare))


def _decline(measure: Measure, stay: Integers) -> Check | None:
    """None unless the run ends in the fleet's longest stay on treatment, far below its usual measurements."""
    table, block_us = measure.table, measure.table.block_us or ASSUMED_BLOCK_US
    # A cluster that has stopped is judged by when it fell silent.
    rows = (table.schedule.arms != NO_ARM).all(axis=1) & measure.counts[:, -LEAST_WINDOW:].any(axis=1)
    if not rows.any():
        return None
    stay, counts = stay[rows].min(axis=0), measure.counts[rows].sum(axis=0)
    window = max(round(WINDOW_SHARE * stay.max()), LEAST_WINDOW)
    if stay[-1] < max(stay.max(), window) or (len(counts) - window) * block_us < 7 * UNITS_US["d"]:
        return None
    plain = (counts > 0) & (stay <= SHORT_STAY)
    latest = plain & (plain[::-1].cumsum()[::-1] * block_us <= 2 * max(UNITS_US["d"], block_us))
    lately = _medians(counts, _phases(len(counts), block_us, days=1), latest)
    usual = np.minimum(_usual(counts, counts > 0, plain, block_us), lately)[-window:]
    short = (counts[-window:] > 0) & (counts[-window:] < DECLINE * usual - CLEAR * usual**0.5)
    if short.mean() <= 0.5:
        return None
    finding = (
        f"After {format_duration(int(stay[-1]) * block_us)} on treatment, the fleet had "
        f"{1 - counts[-window:][short].sum() / usual[short].sum():.0%} fewer measurements of {measure.name} "
        "than at that time of other days and weeks. They may be failures that nobody recorded."
    )
    return Check("silent_holds", table.doubt, finding, _STEP)


def _treated(table: Table) -> Flags:
    """As scheduled. A silence may be what caused a suspension, and outlast it."""
    arms = table.schedule.arms
    if table.confirmed is None:  # In a file, a cluster that never reports again has no more arms.
        arms = np.where(arms == NO_ARM, (arms != Arm.CONTROL).all(axis=0), arms)
    return np.asarray(arms == Arm.TREATMENT)


def _named(measure: Measure, row: int) -> Flags:
    """The seals say that something was lost, so the block is not just idle."""
    missing = 0 if measure.table.missing is None else measure.table.missing[row]
    return np.asarray(missing + measure.excluded[row] + measure.invalid[row] > 0)


def _usual(counts: Floats, known: Flags, plain: Flags, block_us: int) -> Floats:
    """By block: the median of that time of day in the `plain` blocks, or the most in any week if less."""
    first_day = counts[known][: max(UNITS_US["d"] // block_us, 1)]
    empty = counts <= GONE * first_day.sum() / max(len(first_day), 1)
    gaps = np.cumsum(~empty)
    empty_days = np.bincount(gaps, empty)[gaps] * empty * block_us / UNITS_US["d"]
    # A gap that fills a whole day or week is no habit of that time of it.
    known, plain = known & (empty_days < 7), plain & (empty_days < 1)
    hours, busy = _phases(len(counts), block_us, days=1), counts[plain & (counts > 0)]
    daily = _medians(counts, hours, plain)
    if busy.size:  # One or two days can show a quiet hour, but a busy one may be a burst.
        daily = np.where(np.bincount(hours, plain)[hours] < HABIT, np.minimum(daily, np.median(busy)), daily)
    week = _phases(len(counts), block_us, days=7)
    most = np.zeros(week.max() + 1)
    np.maximum.at(most, week[known], counts[known])
    return np.where(np.bincount(week, known)[week] > 1, np.minimum(daily, most[week]), daily)


def _phases(blocks: int, block_us: int, days: int) -> Integers:
    return np.arange(blocks) * block_us % (days * UNITS_US["d"]) // block_us


def _medians(values: Floats, phases: Integers, used: Flags) -> Floats:
    """By block: the upper median of its phase, or the least of all if that has none."""
    ordered = values[used][np.lexsort((values[used], phases[used]))]
    sizes = np.bincount(phases[used], minlength=phases.max() + 1)
    medians = np.append(ordered, 0)[sizes.cumsum() - sizes + sizes // 2]
    return np.where(sizes > 0, medians, ordered.min() if ordered.size else 0)[phases]


def _unsurvived(stay: Integers, silent: Flags, alive: Flags) -> int:
    """The first time on treatment, in blocks, of a stretch that was silent in half of the stays, or 0."""
    clock = np.arange(len(stay))
    last_alive = np.maximum.accumulate(np.where(alive, clock, -1))
    own = silent & (stay > SHORT_STAY) & (last_alive >= clock - stay)
    fell, lived = (np.bincount(stay[each], minlength=stay.max() + 1) for each in (own, alive))
    ages = (fell > 0) & (fell >= lived)
    window = max(round(WINDOW_SHARE * stay.max()), LEAST_WINDOW)
    filled = np.convolve(ages, np.ones(window))[window - 1 :] > window / 2
    filled[-2:] |= ages[-2:].all()
    repeats = (fell > 1) & (fell > lived)
    filled[:-1] |= repeats[:-1] & repeats[1:]
    return int((ages & filled).argmax())
