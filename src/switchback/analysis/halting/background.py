"""Lesser spells that come without treatment, beside a far greater harm that comes with it.

Each would hide a recovery from the greater harm, or pass for its return without treatment, so that it was
suspended for ever and never halted. So for an hour after such harm, the bar stands just above them,
unless they are grave themselves.

Arrays are by cluster and signal. Levels are distances from what is usual.
"""

import numpy as np

from switchback.analysis.halting.signals import Flags, Floats

GREATER, CLEARANCE = 2, 1.25
KEPT_S = 3600
LEAST_SPELLS = 1.5
"""Two, of a count that fades."""


class Background:
    def __init__(self, shape: tuple[int, int]) -> None:
        self.least_gap = np.zeros(shape)
        """For the bar. It rises only between spells, so that it ends none."""
        self._worst = np.zeros(shape)
        self._seen_s, self._dwarfed_s = np.full((2, *shape), -np.inf)

    def hear(self, untreated: Floats, now_s: float) -> None:
        """The level of each spell that goes on without treatment, or NaN."""
        self._worst[np.maximum(self._seen_s, self._dwarfed_s) < now_s - KEPT_S] = 0
        self.least_gap[self._dwarfed_s < now_s - KEPT_S] = 0
        self._worst, self._seen_s[untreated > 0] = np.fmax(self._worst, untreated), now_s

    def note_ends(self, ended: Flags, worst: Floats, spells: Floats, now_s: float) -> None:
        """`spells` counts those that treatment did not cause."""
        dwarfs = ended & (worst > GREATER * self._worst) & (self._worst > 0) & (spells >= LEAST_SPELLS)
        self.least_gap[dwarfs], self._dwarfed_s[dwarfs] = CLEARANCE * self._worst[dwarfs], now_s
