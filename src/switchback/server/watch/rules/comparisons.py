"""Whether a metric is confidently some times as bad under treatment, over pairs of blocks.

An incident can make one block a hundred times worse, whichever its arm. So the size of a difference is no
evidence here, and only the number of times that it follows the coin is.

In a pair of blocks, the clusters that ran AB give one comparison of treatment with control, and those that
ran BA give another. Most of the latest comparisons must show harm, and more of them than chance explains.
Chance is how often the earlier ones showed such a difference in either direction. The same is tried with one
comparison a pair, for harm that only a few busy clusters suffer.

But what came earlier is no guarantee, since an hourly job can begin at any time, and make the two blocks of
every pair differ. Only the coin is one: if treatment does nothing, a pair that differs is as likely to blame
control. So the pairs must also pass a sign test.

Most harm is there from the first block. The start is only one chance to be wrong, so it needs less evidence
than any of the thousands of later moments.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import bdtrc

from switchback.server.watch.rules.outliers import are_common
from switchback.server.watch.rules.signals import Floats
from switchback.wire.stamp import Arm

RECENT_BLOCKS = 128
"""How many the rule wants to see."""
MOST_COMPARISONS = 0.75
CHANCE_AT_START = 0.004
"""Eight pairs out of eight, by the coin."""
CHANCE_LATER, COINS_CHANCE_LATER = 1e-6, 0.001
COUNTING_SIGMAS = 3


class KeptWindows(NamedTuple):
    """One metric by cluster and block, with no washout."""

    first_block: int
    """Even."""
    arms: NDArray[np.int8]
    sums: Floats
    counts: Floats
    """For a ratio, the sums of its denominator. 0 where nothing is known."""


def follows_the_coin(windows: KeptWindows, sign: int, factor: float, least: float = 0) -> bool:
    """`sign` is 1 if harm raises the metric, and -1 if it lowers it. A change of up to `least` is none."""
    negative, control = windows.sums < 0, (windows.arms == Arm.CONTROL) & (windows.counts > 0)
    if not windows.sums.size or are_common((negative & control).sum(), control.sum()):
        return False  # A metric that is often negative has no such scale.
    outlier = negative & (control | (sign > 0))
    windows = windows._replace(sums=windows.sums.clip(0), counts=windows.counts * ~outlier)
    by_order = _comparisons(windows, windows.arms == (Arm.TREATMENT if sign > 0 else Arm.CONTROL))
    requests, large, small = by_order
    by_order[1] = np.where(np.abs(large - small) <= least * requests, small, large)
    ways = by_order, by_order.sum(axis=2, keepdims=True)
    return any(
        _beats_the_coin(windows, factor, *way[1:]) and _over_time(windows, factor, *way[1:, way[0] > 0])
        for way in ways
    )


def _beats_the_coin(windows: KeptWindows, factor: float, large: Floats, small: Floats) -> bool:
    """They are by pair and comparison. All of a pair's may rest on one toss, so they count as one."""
    votes = np.sign((large > factor * small).sum(axis=1) - (small > factor * large).sum(axis=1))
    latest = votes[votes != 0][::-1]
    chance = bdtrc(np.cumsum(latest > 0) - 1, np.arange(1, len(latest) + 1), 0.5)
    at_start = windows.first_block == 0 and (chance[-1:] <= CHANCE_AT_START).any()
    return bool(at_start or (chance <= COINS_CHANCE_LATER).any())


def _over_time(windows: KeptWindows, factor: float, large: Floats, small: Floats) -> bool:
    harmed, helped = large > factor * small, small > factor * large
    if not harmed[-2:].any():
        return False
    # Each element stands for a choice of how many of the latest comparisons to test.
    tested = np.arange(1, len(harmed) + 1)
    seen, earlier = np.cumsum(harmed[::-1]), len(harmed) - tested
    known = earlier + np.cumsum(helped[::-1])
    by_chance = (np.maximum(harmed.sum() - seen, helped.sum()) + 0.5) / (known + 2)
    allowed = np.where((earlier == 0) & (windows.first_block == 0), CHANCE_AT_START, CHANCE_LATER)
    unlikely = bdtrc(seen - 1, tested, by_chance) <= allowed
    total_large, total_small = np.cumsum(large[::-1]), np.cumsum(small[::-1])
    return any(
        _beyond_counting_noise(windows, factor, total_large[choice], total_small[choice])
        for choice in np.flatnonzero(unlikely & (seen >= MOST_COMPARISONS * tested))
    )


def _comparisons(windows: KeptWindows, large_if_harmed: NDArray[np.bool_]) -> Floats:
    """By pair and order of the arms: a number of requests, and each arm's sum over that many."""
    end = windows.arms.shape[1] // 2 * 2
    first, second = np.s_[:, 0:end:2], np.s_[:, 1:end:2]
    shared = np.minimum(windows.counts[first], windows.counts[second]).clip(0)
    means = np.divide(windows.sums, windows.counts, out=np.zeros_like(windows.sums), where=windows.counts > 0)
    sides = []
    for one, other in (first, second), (second, first):
        weights = shared * (large_if_harmed[one] & ~large_if_harmed[other])
        sides.append([(weights * values).sum(axis=0) for values in (1.0, means[one], means[other])])
    return np.stack(sides, axis=-1)


def _beyond_counting_noise(windows: KeptWindows, factor: float, large: float, small: float) -> bool:
    """Whole sums may count rare events, and three errors against one mean little."""
    counted = not (windows.sums % 1).any()
    noise = COUNTING_SIGMAS * math.sqrt(large + factor**2 * small) if counted else 0
    return large - factor * small > noise
