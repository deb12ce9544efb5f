"""The ways in which an effect may follow its arm. Each is a shape: a term by block."""

import math
from collections.abc import Callable

import numpy as np
from scipy.linalg import solve_banded

from switchback.analysis.inputs.table import Flags, Floats, Integers

LAGS = (1 / 3, 1 / 5, 1 / 9, 1 / 27, 1 / 81)
WINDOWS = (1, 1 / 2)
WAITS = (2 / 3, 4 / 9, 2 / 9)
VAGUE_WAIT = (0.4, 1)
"""It ends at any time between these. A fit trusts the edge of a sharp wait, so it falls short of others."""
COLD_STARTS = (1 / 5, 1 / 15)
"""The times of the shapes, as shares of the time to settle."""
SHORTEST_LAG = 0.3
"""In blocks."""
LATE_HORIZONS = 3
"""A shorter stay cannot tell late harm from settling."""

ByStay = Callable[[Callable[[Integers], Floats | Flags]], Floats]
"""Gives the series of an effect that depends on the blocks for which a cluster has been on treatment."""


def lags_of(horizon: float) -> list[float]:
    """Their time constants in blocks, from the slowest."""
    return [each * horizon for each in LAGS if each * horizon >= SHORTEST_LAG or each == LAGS[0]]


def early_shapes(share: Floats, by_stay: ByStay, horizon: float) -> list[Floats]:
    """The slowest lag comes first, and the vague wait last.

    A slope of 1 on any moves the effect up by 1 as it settles.
    """

    def window(blocks: int) -> Floats:
        return np.convolve(share, np.full(blocks, 1 / blocks))[: len(share)] - share

    def wait(blocks: float) -> Floats:
        return -by_stay(lambda stay: stay <= blocks)

    def cold_start(blocks: float) -> Floats:
        return -by_stay(lambda stay: np.exp(-stay / blocks))

    return [
        *(unsettled(share, each) for each in lags_of(horizon)),
        *(window(max(round(each * horizon), 2)) for each in WINDOWS),
        *(wait(each * horizon) for each in WAITS),
        *(cold_start(each * horizon) for each in COLD_STARTS if each * horizon >= SHORTEST_LAG),
        -by_stay(lambda stay: np.interp(stay / horizon, VAGUE_WAIT, (1, 0))),
    ]


def late_shapes(share: Floats, by_stay: ByStay, horizon: float, longest: int, slower: bool) -> list[Floats]:
    """Each is zero at the horizon, and 1 at the end of the longest stay.

    With `slower`, lags that outlast the horizon come first.
    """
    shapes = [unsettled(share, each * horizon) for each in (1, LATE_HORIZONS) if slower]
    if longest >= LATE_HORIZONS * horizon:
        shapes.append(by_stay(lambda stay: (stay - horizon).clip(min=0) / (longest - horizon)))
        shapes.append(by_stay(lambda stay: stay > 0.4 * longest))
        shapes.append(by_stay(lambda stay: stay > 0.7 * longest))
    return shapes


def stays(treated: Floats | Flags) -> Integers:
    """Along the last axis: the blocks on treatment without a break, up to and with each one."""
    clock = np.arange(treated.shape[-1])
    return np.asarray(clock - np.maximum.accumulate(np.where(treated, -1, clock), axis=-1))


def unsettled(treated: Floats, lag: float) -> Floats:
    """The arm, smoothed over the past with this time constant in blocks, less the arm itself."""
    kept = math.exp(-1 / lag)
    # `scipy.signal.lfilter` does the same, but its import would add half a second to every start of a server.
    recurrence = np.repeat([[1.0], [-kept]], treated.shape[-1], axis=1)
    before = np.insert(treated, 0, 0.0, axis=-1)[..., :-1]
    return np.asarray(solve_banded((1, 0), recurrence, (1 - kept) * before.T).T - treated)
