"""An experiment starts only once. So a limit that breaks with it, and mends without it, needs no probe.

That is unless it was broken before, or control had the same harm, or it was only the wait for a first burst.
"""

import math

import numpy as np
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.ledger.fold import FIRST_MINUTES_US
from switchback.schedule.suspensions import Suspension
from switchback.server.watch.rules.monitor import Cell, Monitor
from switchback.server.watch.rules.probes import BLUR_US, lag_us
from switchback.server.watch.rules.signals import Flags

PLAIN_WITHIN_US = 75 * SECOND_US
"""A metric that takes longer to show itself past its limit is hovering there, and falls back by chance."""
PLAIN_SIZE = 0.5
"""So is one that has moved by less than this share."""


class FirstMoment:
    def __init__(self, monitor: Monitor, start_us: int) -> None:
        self._monitor, self._start_us = monitor, start_us
        self._watched_from_us = int(monitor.since_s * SECOND_US)
        self.missed = np.zeros((3, *monitor.bad.shape))
        """A reading of the experiment's first seconds, which this watch may have missed, or seen blurred."""
        self.broken_before: Flags | None = np.zeros_like(monitor.bad)
        """A limit may have been broken already when the experiment began. None until that is known."""

    def date_us(self, cell: Cell, began_us: int, now_us: int) -> int:
        """When a harm began. It is the start itself only if it was there from the first moment."""
        if now_us < self._start_us + FIRST_MINUTES_US:
            share = self._monitor.share_as_bad(self.missed, cell)
            if share >= 0.5 and began_us <= self._watched_from_us + BLUR_US:
                return self._start_us
            saw_the_start = self._watched_from_us <= self._start_us + BLUR_US
            if math.isnan(share) and saw_the_start and not self._monitor.thresholds.learned[cell]:
                return self._start_us
        return max(began_us, self._start_us + 1)

    def redated(self, one: Suspension, cell: Cell) -> Suspension:
        """To just after the start, if that is not when it began. So the next watch need not know why."""
        if one.harmed_us > self._start_us:
            return one
        monitor = self._monitor
        on_control = np.isfinite(monitor.untreated_harm_s[~monitor.ever_treated, cell[1]]).any()
        hovered = one.from_us - max(self._start_us, self._watched_from_us) > PLAIN_WITHIN_US
        limit = monitor.thresholds.limit[cell[1]]
        hovered |= one.probe.size < PLAIN_SIZE * (
            min(limit, 1 - limit) if monitor.thresholds.is_share[cell] else 1
        )
        hovered |= monitor.thresholds.is_bursty[cell]
        was_broken = self.broken_before is not None and self.broken_before[cell]
        return replace(one, harmed_us=self._start_us + 1) if on_control or hovered or was_broken else one

    def broke_limit(self, one: Suspension, cell: Cell, now_us: int) -> bool:
        """As far as is known. Wait for `broken_before`, which is read only in the first minutes."""
        known_us = one.from_us if self.broken_before is not None else now_us
        from_the_start = one.harmed_us <= self._start_us and known_us <= self._start_us + FIRST_MINUTES_US
        return (
            from_the_start
            and lag_us(one) <= 2 * BLUR_US
            and not math.isnan(self._monitor.thresholds.limit[cell[1]])
        )
