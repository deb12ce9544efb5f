"""Tells an outlier value from the nature of a metric.

One request may record a negative latency, or a speed of a hundred million. The look that holds it is odd, and
says nothing about the metric until odd looks of its kind keep coming.

Arrays are by cluster and signal.
"""

import math

import numpy as np

from switchback.server.watch.rules.signals import Flags, Floats, lower_median, over

LEAST_ODD = 2.5
"""Three, of which the first have faded a little."""
MOST_OUTLIERS = math.floor(LEAST_ODD)
LEAST_ODD_SHARE = 0.02
MOST = 0.6
REMEMBERED_S = 3600
FIRST_LOOKS = 12
MOST_EVENTS = 10
"""However few requests a look has, it may be this many failures from usual, and be learned whole."""


def are_common(odd: Floats | int, among: Floats | int) -> Flags:
    return np.asarray(odd >= np.maximum(LEAST_ODD, LEAST_ODD_SHARE * among))


class OddLooks:
    def __init__(self, shape: tuple[int, int]) -> None:
        self._odd, self._looks = np.zeros((2, *shape))

    @property
    def common(self) -> Flags:
        return are_common(self._odd, self._looks)

    @property
    def most(self) -> Flags:
        return np.asarray(self._odd > MOST * self._looks)

    @property
    def are_first(self) -> Flags:
        return np.asarray(self._looks < FIRST_LOOKS)

    def add(self, odd: Floats | Flags, heard: Flags, passed_s: float = 0) -> None:
        kept = np.where(heard, np.exp(-passed_s / REMEMBERED_S), 1)
        self._odd, self._looks = self._odd * kept + odd, self._looks * kept + heard

    def assume_common(self, cells: Flags) -> None:
        """On the word of an earlier watch, which fades like any other."""
        self._odd = np.maximum(self._odd, cells * (LEAST_ODD + 1 + LEAST_ODD_SHARE * self._looks))


class Bursts:
    """A mean that is nearly always 0 rests on its few other values, however many requests there are.

    A look's squares over its total are the size of such a burst, if that is ten times its mean or more. But
    an agent spreads a counter's increase evenly over its rows. Those bursts show only as leaps from look to
    look.
    """

    def __init__(self, shape: tuple[int, int], is_good: Flags, is_spread: Flags) -> None:
        self._is_good, self._is_spread = is_good, is_spread
        self._levels = np.full((2, *shape), np.nan)
        """Of the last two looks."""
        self._latest = np.full((*shape, FIRST_LOOKS), np.nan)
        """The sizes in looks that had any total."""
        self._zeros = np.zeros(shape)
        """The measurements since the last of those."""
        self.has_been_zero = np.zeros(shape, bool)
        """Throughout a look. A latency with a few timeouts never is."""
        self.own = np.zeros(shape)
        """The size in the last look."""
        self.size = np.zeros(shape)
        """The middle one, once they cannot all be outliers. A good thing has the benefit of its very
        first."""

    @property
    def is_known(self) -> Flags:
        return np.asarray(self._latest[..., MOST_OUTLIERS] >= 0)

    @property
    def learned(self) -> Floats:
        """The size, for `assume`. It is 0 only if there are known to be no bursts, and otherwise NaN."""
        return np.where(self.is_known | (self.size > 0), self.size, np.nan)

    def add(self, reading: Floats, squares: Floats, usual: Floats, may_be_harm: Flags, harmed: Flags) -> None:
        """What may be harm counts only until a size is known, and only for a metric that can be all zeros.

        So it is with the looks in which a cell that treatment `harmed` leaps back.
        """
        healing = harmed & self.is_known
        filled, total = reading[0] != 0, np.fmax(np.abs(reading[0]), np.abs(usual) * reading[1])
        count, size = self._zeros + reading[2], over(squares, total)
        self.own, self._zeros = np.where(size * count >= MOST_EVENTS * total, size, 0), count * ~filled
        self.has_been_zero |= ~filled & (reading[2] > 0)
        leap = np.fmax.reduce(np.abs(reading[0] - self._levels * reading[1]))
        # Errors come in bursts, so flags are no bursts, unless an agent has made them of a good thing.
        are_flags, good, spread = squares == reading[0], self._is_good, self._is_spread
        by_leaps = np.where(are_flags, good & spread, good | spread)
        self.own = np.fmax(self.own, over(leap**2, total) * (by_leaps & self.has_been_zero))
        self._levels = np.where(reading[1] > 0, [over(*reading[:2]), self._levels[0]], self._levels)
        self._levels[:, healing] = np.nan
        cells = filled & ~healing & (~may_be_harm | (self.has_been_zero & ~self.is_known))
        self._latest[cells, 1:] = self._latest[cells, :-1]
        self._latest[cells, 0] = self.own[cells]
        self.size = np.fmax(lower_median(self._latest), 0) * (self._is_good | self.is_known)

    def assume(self, sizes: Floats) -> None:
        """On the word of an earlier watch. Its 0 denies a good thing the benefit of its very first."""
        known = (sizes > 0) | ((sizes == 0) & self._is_good)
        self._latest[known], self.size[known] = sizes[known, None], sizes[known]
