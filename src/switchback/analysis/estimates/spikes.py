"""Blocks that are far off their neighbours, as in an incident or a stall.

A regression gives some blocks little weight and some a negative one, so it can lose a stall that treatment
caused, or count it as a gain. So spikes are taken out of the series, and compared between the arms by
themselves, with every request counting alike. Each is one event, and is its own error.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from scipy.ndimage import median_filter

from switchback.analysis.estimates.intervals import Estimate, norm
from switchback.analysis.estimates.regression import orthonormal
from switchback.analysis.inputs.table import Flags, Floats, ratio

FAR = 6
"""In median deviations: four standard deviations of normal noise."""
MOST_BLOCKS = 0.05
"""What is more common is noise."""
REFITS = 3
UNSEEN = 3
"""Rare events may well be this many more than were counted, however few that was."""
UNSEEN_SOONER = 4
"""The same in a run that ships before day 11, and so has less of its error left for them."""
SOME_TREATED = 0.01


@dataclass(frozen=True)
class Spikes:
    parts: Floats
    """What each adds to the effect."""
    least_error: float = 0.0
    more: int = UNSEEN

    @classmethod
    def of(cls, heights: Floats, treated: Floats, requests: Floats, by_stay: bool = False) -> "Spikes":
        """All are by block. With `by_stay`, those between two flips may all be one incident."""
        centred = treated - np.average(treated, weights=requests)
        parts = heights * ratio(requests * centred, requests @ centred**2)
        stays = np.cumsum(np.diff(treated > 0.5, prepend=False))
        events, by_flip = (1.0 * np.bincount(each, parts) for each in (np.cumsum(heights == 0), stays))
        return cls(events, norm(by_flip) * by_stay)

    @classmethod
    def of_stalls(cls, heights: Floats, treated: Floats, requests: Floats, worse: int) -> "Spikes":
        """Only the harmful ones, so that no dip cancels one. If some clusters had treatment, they are its."""
        heights, on = heights * (worse * heights > 0), treated > SOME_TREATED
        shares = ratio(requests * on, requests @ treated) - ratio(requests * ~on, requests @ (1 - treated))
        return cls(1.0 * np.bincount(np.cumsum(heights == 0), heights * shares), more=UNSEEN_SOONER)

    @property
    def effect(self) -> Estimate:
        return Estimate(float(self.parts.sum()), max(norm(self.parts), self.least_error), math.inf)

    @property
    def unseen(self) -> float:
        """What more like the largest would add, as far as the other arm had none so large."""
        return self.more * float(self.parts.max(initial=0) + self.parts.min(initial=0))

    @property
    def with_unseen(self) -> Estimate:
        return self.effect.less(-self.unseen)

    def against(self, side: float) -> Estimate:
        """The same for a claim that the effect has this sign. Spikes can cancel, but they never help it."""
        own, other = (norm(self.parts[sign * self.parts < 0]) for sign in (side, -side))
        excess = math.sqrt(max(own - other, 0)) * math.sqrt(own + other)
        least = min(side * self.effect.value, side * self.with_unseen.value, 0)
        return Estimate(side * least, excess, math.inf)


def spike_heights(values: Floats, known: Sequence[Floats], window: int, among: Flags | None = None) -> Floats:
    """By block: what the `known` terms and the `window` around it leave unexplained, if that is far."""
    if among is not None:
        heights = np.zeros(len(values))
        heights[among] = spike_heights(values[among], [each[among] for each in known], window)
        return heights
    bases, heights = orthonormal(np.stack([np.ones(len(values)), *known])), np.zeros(len(values))
    for _ in range(REFITS):
        left = values - values[0] - bases @ (values - values[0] - heights) @ bases
        left -= median_filter(left, window, mode="mirror")
        usual, rare = np.quantile(np.abs(left), (0.5, 1 - MOST_BLOCKS))
        reach = max(FAR * usual, rare)
        heights = left * (np.abs(left) > reach)
    return heights
