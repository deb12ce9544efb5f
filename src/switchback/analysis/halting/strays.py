"""Tells a stray value from the nature of a metric.

One request may record a negative latency, or a speed of a hundred million. The look that holds it is odd, and
says nothing about the metric until odd looks of its kind keep coming.

Arrays are by cluster and signal.
"""

import numpy as np

from switchback.analysis.halting.signals import Flags, Floats, over

LEAST_ODD = 2.5
"""Three, of which the first have faded a little."""
LEAST_ODD_SHARE = 0.02
MOST = 0.6
REMEMBERED_S = 3600
FIRST_LOOKS = 12
STEADY = 0.25
"""Of a look's level. The one before is like it if it is within this."""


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
    def share(self) -> Floats:
        """As if one more look had been plain, so it is under 1."""
        return np.asarray(self._odd / (self._looks + 1))

    @property
    def are_first(self) -> Flags:
        return np.asarray(self._looks < FIRST_LOOKS)

    def add(self, odd: Floats | Flags, heard: Flags, passed_s: float = 0) -> None:
        kept = np.where(heard, np.exp(-passed_s / REMEMBERED_S), 1)
        self._odd, self._looks = self._odd * kept + odd, self._looks * kept + heard

    def assume_common(self, cells: Flags) -> None:
        """On the word of an earlier watch, which fades like any other."""
        self._odd = np.maximum(self._odd, cells * (LEAST_ODD + 1 + LEAST_ODD_SHARE * self._looks))


class Lumps:
    """A mean that is nearly always 0 rests on its few other values, however many requests there are.

    If a share p of its looks are empty, a look holds about -ln(p) such lumps. An outage also gives empty
    looks, but in one run. So p is no more than the share of the other looks that such a run follows. And a
    few lumps are never steady, so a metric has none if most of its other looks are like the one before.
    """

    def __init__(self, shape: tuple[int, int]) -> None:
        self._empty, self._runs, self._steady = OddLooks(shape), OddLooks(shape), OddLooks(shape)
        self._divisor, self._looks = np.zeros((2, *shape))
        self._level = np.full(shape, np.nan)
        self.apart = np.zeros(shape)
        """How much of a reading's divisor there is to each lump. 0 if it has none."""

    def add(self, reading: Floats, untreated: Flags, only_treated: Flags, passed_s: float) -> None:
        """Treatment's looks count only until control has run, and its runs only once they have ended."""
        heard = reading[1] > 0
        empty, filled = heard & (reading[0] == 0), heard & (reading[0] != 0)
        counts = heard & (untreated | only_treated)
        before, self._level = self._level, np.where(heard, over(*reading[:2]), self._level)
        runs = np.where(untreated, empty & (np.abs(before) > 0), filled & (before == 0))
        steady = np.abs(self._level - before) < STEADY * np.abs(self._level)
        self._steady.add(steady & counts, filled & counts & ~np.isnan(before), passed_s)
        self._empty.add(empty & counts, counts, passed_s)
        self._runs.add(runs & counts, filled & counts, passed_s)
        kept = np.where(counts, np.exp(-passed_s / REMEMBERED_S), 1)
        self._divisor, self._looks = self._divisor * kept + reading[1] * counts, self._looks * kept + counts
        share = np.minimum(self._empty.share, self._runs.share) * ~self._steady.most
        lumps = -np.log(share, out=np.zeros_like(share), where=share > 0)
        self.apart = np.fmax(over(self._divisor, self._looks * lumps), 0)
