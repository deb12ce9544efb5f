"""Whether treatment breaks a metric's `halt_above` or `halt_below`, while control does not.

A reading is what all the clusters on one arm reported since the look before. The limit must be broken in each
of the last four spans of readings, so that one slow request or one bad moment halts nothing. Spans of several
widths are tried: the wide ones serve quiet clusters, and harm that comes and goes.
"""

import math
from typing import Literal

import numpy as np
from numpy.typing import NDArray
from scipy.special import rel_entr

from switchback.schedule.experiment import Metric

Readings = NDArray[np.float64]
"""Oldest first, a row for each: the sum, what to divide it by, and the number of measurements."""

SPANS = 4
WIDTHS = (1, 2, 4, 8, 16, 32, 64)
RECENT_READINGS = SPANS * WIDTHS[-1]
LEAST_MEASUREMENTS = 5
"""In a span."""
LEAST_LOG_ODDS = math.log(1e6)
"""That two shares differ."""


def broken_limit(
    metric: Metric, treatment: Readings, control: Readings
) -> Literal["halt_above", "halt_below"] | None:
    """Control's readings are its latest. They are older than treatment's if no cluster is on control now."""
    if metric.halt_above is not None and _breaks(metric.halt_above, 1, treatment, control):
        return "halt_above"
    if metric.halt_below is not None and _breaks(metric.halt_below, -1, treatment, control):
        return "halt_below"
    return None


def _breaks(limit: float, sign: int, treatment: Readings, control: Readings) -> bool:
    def beyond(readings: Readings) -> bool:
        total, divisor, _ = readings.sum(axis=0)
        return bool(divisor > 0 and sign * (total / divisor - limit) > 0)

    for width in WIDTHS:
        treated, untreated = treatment[-SPANS * width :], control[-SPANS * width :]
        if len(treated) < SPANS * width:
            return False
        spans = treated.reshape(SPANS, width, 3)
        if (
            all(beyond(span) and span[:, 2].sum() >= LEAST_MEASUREMENTS for span in spans[::-1])
            and not (beyond(untreated) or beyond(untreated[-width:]))
            and _beyond_chance(limit, treated, untreated)
        ):
            return True
    return False


def _beyond_chance(limit: float, treated: Readings, untreated: Readings) -> bool:
    """A few errors can put a share past its limit. Then it must clearly differ from control's."""
    sums, divisors, _ = np.concatenate([treated, untreated]).T
    if (sums % 1).any() or (divisors % 1).any() or not ((sums >= 0) & (sums <= divisors)).all():
        return True
    totals = [arm.sum(axis=0)[:2] for arm in (treated, untreated) if arm[:, 1].any()]
    usual = sums.sum() / divisors.sum() if len(totals) == 2 else min(max(limit, 0), 1)
    log_odds = sum(rel_entr(some, usual * of) + rel_entr(of - some, (1 - usual) * of) for some, of in totals)
    return bool(log_odds >= LEAST_LOG_ODDS)
