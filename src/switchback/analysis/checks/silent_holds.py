"""A cluster that falls silent in a hold on treatment, as when a leak ends in a crash or a hang.

A run has only a few holds, so no test by arm can tell that from an accident, and a gap under control says
nothing about it. But a launch would come to that time on treatment and stay there. So the verdict needs the
cluster to have come through it in most of the holds that got so far.

A node whose requests all hang is not named missing. So a block is silent too if it has far fewer measurements
than that time of the day and of the week usually has.
"""

import numpy as np

from switchback.analysis.checks.loss_under_load import LEAST_SHARE, Outages
from switchback.analysis.measure import Measure
from switchback.analysis.report import Check
from switchback.analysis.table import ASSUMED_BLOCK_US, NO_ARM, Flags, Floats, Integers, Table, ratio
from switchback.schedule.durations import UNITS_US, format_duration
from switchback.wire.stamp import Arm

COLLAPSE = 0.25
"""Of the usual measurements."""
QUIET_COUNT = 10
"""With fewer measurements in a block, an empty one is no surprise."""
SHORT_STAY = 2
"""In blocks. Short pairs keep one arm for up to this long."""
WINDOW_SHARE, LEAST_WINDOW = 1 / 8, 4
"""Of the longest stay, and in blocks. Silence must fill most of such a window, or end the longest stay."""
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
    held, counts = (stay > SHORT_STAY) & known, measure.counts
    low = outages.blocks | (counts < COLLAPSE * counts.max(axis=1, keepdims=True))
    block_us, found = table.block_us or ASSUMED_BLOCK_US, {}
    for row in np.flatnonzero((low & held).sum(axis=1) > 1).tolist():
        since_first = np.maximum.accumulate(counts[row] > 0) & known
        usual = _usual(counts[row], since_first, since_first & ~held[row], block_us)
        lost = outages.blocks[row] & (counts[row] > 0 if table.confirmed is None else _named(measure, row))
        silent = lost | (counts[row] < COLLAPSE * usual) & (usual >= QUIET_COUNT)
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


def _treated(table: Table) -> Flags:
    arms = table.schedule.arms
    if table.confirmed is None:  # In a file, a cluster that never reports again has no more arms.
        arms = np.where(arms == NO_ARM, (arms != Arm.CONTROL).all(axis=0), arms)
    treated = np.asarray(arms == Arm.TREATMENT)
    return treated if table.suspended is None else treated & ~table.suspended


def _named(measure: Measure, row: int) -> Flags:
    """The seals say that something was lost, so the block is not just idle."""
    missing = 0 if measure.table.missing is None else measure.table.missing[row]
    return np.asarray(missing + measure.excluded[row] + measure.invalid[row] > 0)


def _usual(counts: Floats, known: Flags, plain: Flags, block_us: int) -> Floats:
    """By block: the median of that time of day in the `plain` blocks, or the most in any week if less."""
    day, week = (np.arange(len(counts)) * block_us % (n * UNITS_US["d"]) // block_us for n in (1, 7))
    values = counts[plain][np.lexsort((counts[plain], day[plain]))]
    sizes = np.bincount(day[plain], minlength=day.max() + 1)
    medians = np.append(values, 0)[sizes.cumsum() - sizes + sizes // 2]
    # An outage under control is no habit, so a time of day needs a few days to speak for itself.
    daily = np.where(sizes > 1, medians, np.median(values) if values.size else 0)[day]
    most = np.zeros(week.max() + 1)
    np.maximum.at(most, week[known], counts[known])
    return np.where(np.bincount(week, known)[week] > 1, np.minimum(daily, most[week]), daily)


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
    return int((ages & filled).argmax())
