"""Lasting jumps in the fleet's noise that fall where holds flip.

Holds flip at fixed hours, and so do releases. A spectrum takes the noise to be as likely to jump at any time,
and the jump at a flip is then far better evidence than it should be.
"""

import numpy as np

from switchback.analysis.estimates.regression import orthonormal
from switchback.analysis.inputs.table import Floats, Integers

TELLING_DAYS = 7
"""A shorter run cannot show that nothing happens at an hour of the day."""
WINDOWS_A_DAY = 8
"""A jump is the mean of such a window, less that of the window before."""
JUMPY = 2.0
"""Times the mean square of a jump at the usual hour."""
_UPPER_QUARTILE = 1.32
"""Of the square of a standard normal number."""


def jumpy_flips(
    values: Floats, treated: Floats, short: Floats, known: list[Floats], day: float | None
) -> Integers:
    """The blocks at which a hold begins or ends, at an hour when the noise may jump more than at others.

    All are by block. `treated` and `short` are shares of the fleet, and `known` explains part of the noise.
    """
    held = short < 0.5
    flips = np.flatnonzero((held[1:] != held[:-1]) | (held[1:] & (np.abs(np.diff(treated)) > 0.5))) + 1
    if not day or not (by_hour := _squared_jumps(values, [treated, *known], day)):
        return flips
    means = np.array([each.mean() for each in by_hour])
    return np.asarray(flips[means[(flips % day).astype(int)] > JUMPY * np.median(means)])


def release_size(values: Floats, known: list[Floats], day: float | None) -> float:
    """The standard deviation of a jump that comes at one hour of many days. One or two jumps add nothing."""
    if not day or not (by_hour := _squared_jumps(values, known, day)):
        return 0.0
    sizes = np.array([np.quantile(each, 0.75) for each in by_hour]) / _UPPER_QUARTILE
    return float(np.sqrt(max(sizes.max() - JUMPY * np.median(sizes), 0)) * np.ptp(values))


def _squared_jumps(values: Floats, known: list[Floats], day: float) -> list[Floats]:
    """For each block of the day, as shares of the series' range. Empty if the run cannot tell."""
    if day < WINDOWS_A_DAY or len(values) < TELLING_DAYS * day:
        return []
    bases, window = orthonormal(np.stack([np.ones(len(values)), *known])), round(day / WINDOWS_A_DAY)
    left = (values - values[0]) / (np.ptp(values) or 1.0)
    totals = np.append(0, (left - left @ bases.T @ bases).cumsum())
    squares = ((totals[2 * window :] - 2 * totals[window:-window] + totals[: -2 * window]) / window) ** 2
    hours = (np.arange(window, window + len(squares)) % day).astype(int)
    return [squares[hours == hour] for hour in range(hours.max() + 1)]
