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
from switchback.analysis.inputs.table import Floats, ratio

FAR = 6
"""In median deviations: four standard deviations of normal noise."""
MOST_BLOCKS = 0.05
"""What is more common is noise."""
REFITS = 3
UNSEEN = 3
"""Rare events may well be this many more than were counted, however few that was."""


@dataclass(frozen=True)
class Spikes:
    parts: Floats
    """What each adds to the effect."""

    @classmethod
    def of(cls, heights: Floats, treated: Floats, requests: Floats) -> "Spikes":
        """All are by block."""
        centred = treated - np.average(treated, weights=requests)
        parts = heights * ratio(requests * centred, requests @ centred**2)
        return cls(np.asarray(np.bincount(np.cumsum(heights == 0), parts), np.float64))

    @property
    def effect(self) -> Estimate:
        return Estimate(float(self.parts.sum()), norm(self.parts), math.inf)

    @property
    def with_unseen(self) -> Estimate:
        """With more like the largest, as far as the other arm had none so large."""
        lead = float(self.parts.max(initial=0) + self.parts.min(initial=0))
        return self.effect.less(-UNSEEN * lead)

    def against(self, side: float) -> Estimate:
        """The same for a claim that the effect has this sign. Spikes can cancel, but they never help it."""
        own, other = (norm(self.parts[sign * self.parts < 0]) for sign in (side, -side))
        excess = math.sqrt(max(own - other, 0)) * math.sqrt(own + other)
        least = min(side * self.effect.value, side * self.with_unseen.value, 0)
        return Estimate(side * least, excess, math.inf)


def spike_heights(values: Floats, known: Sequence[Floats], window: int) -> Floats:
    """By block: what the `known` terms and the `window` around it leave unexplained, if that is far."""
    bases, heights = orthonormal(np.stack([np.ones(len(values)), *known])), np.zeros(len(values))
    for _ in range(REFITS):
        left = values - values[0] - bases @ (values - values[0] - heights) @ bases
        left -= median_filter(left, window, mode="mirror")
        usual, rare = np.quantile(np.abs(left), (0.5, 1 - MOST_BLOCKS))
        reach = max(FAR * usual, rare)
        heights = left * (np.abs(left) > reach)
    return heights
