"""How long each cluster had been on treatment, and which of those times it was seen to come through.

A run has only a few holds, so no test by arm can tell a failure late in one from an accident, and one failure
under control says nothing about it. But a launch would come to that time on treatment and stay there. So a
verdict needs the cluster to have come through it in most of the stays that got so far.
"""

import numpy as np

from switchback.analysis.inputs.table import ASSUMED_BLOCK_US, NO_ARM, Flags, Integers, Table
from switchback.schedule.durations import format_duration
from switchback.wire.stamp import Arm

SHORT_STAY = 2
"""In blocks. Short pairs keep one arm for up to this long."""
WINDOW_SHARE, LEAST_WINDOW = 1 / 8, 4
"""Of the longest stay, and in blocks. Failure must fill most of such a window, or end the longest stay."""
EVERY_STAY = 3
"""What befalls every stay at the same time is no coincidence, once there are so many."""


def stays(table: Table) -> Integers:
    """By cluster and block: the blocks on treatment so far, as scheduled. 0 where nothing is known.

    A suspension ends no stay, since a failure may be what caused it, and outlast it.
    """
    arms, clock = table.schedule.arms, np.arange(2 * table.pairs)
    if table.confirmed is None:  # In a file, a cluster that never reports again has no more arms.
        arms = np.where(arms == NO_ARM, (arms != Arm.CONTROL).all(axis=0), arms)
    stay = clock - np.maximum.accumulate(np.where(arms == Arm.TREATMENT, -1, clock), axis=1)
    return np.asarray(stay if table.kept is None else stay * table.kept)


def unsurvived(stay: Integers, failed: Flags, alive: Flags) -> int:
    """The first time on treatment, in blocks, of a stretch that failed in half of the stays, or 0."""
    fell, lived = _by_time(stay, failed, alive)
    times, window = (fell > 0) & (fell >= lived), window_of(stay)
    filled = np.convolve(times, np.ones(window))[window - 1 :] > window / 2
    filled[-2:] |= times[-2:].all()
    repeats = (fell > 1) & (fell > lived)
    filled[:-1] |= repeats[:-1] & repeats[1:]
    return int((times & filled).argmax())


def never_served(stay: Integers, idle: Flags, alive: Flags) -> int:
    """The same for a stretch in which every stay was idle. It must be in several, or end the longest."""
    fell, lived = _by_time(stay, idle, alive)
    times, window = (fell > 0) & (lived == 0), window_of(stay)
    repeats = times & (fell >= EVERY_STAY)
    found = np.append(repeats[:-1] & repeats[1:], False)
    if times[-window:].all():
        found[np.flatnonzero(~times).max() + 1] = True
    return int(found.argmax())


def time_before(table: Table, stay: int) -> str:
    """The time on treatment at the start of such a block."""
    return format_duration((stay - 1) * (table.block_us or ASSUMED_BLOCK_US))


def _by_time(stay: Integers, failed: Flags, alive: Flags) -> tuple[Integers, Integers]:
    """By time on treatment: how many stays failed, and how many lived.

    A failure that was seen before the stay began is neither. Blocks that show nothing do not make it older.
    """
    clock = np.arange(len(stay))
    last_alive, last_failed = (np.maximum.accumulate(np.where(each, clock, -1)) for each in (alive, failed))
    older = np.append(-1, last_failed)[clock - stay + 1] > last_alive
    own = failed & (stay > SHORT_STAY) & ~older
    fell, lived = (np.bincount(stay[each], minlength=stay.max() + 1) for each in (own, alive))
    return fell, lived


def window_of(stay: Integers) -> int:
    return max(round(WINDOW_SHARE * int(stay.max())), LEAST_WINDOW)
