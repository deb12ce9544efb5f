"""When in its block each death came.

Churn drowns one more death in a block's count. But churn keeps no time, and a death that a flip causes comes
at much the same moment after each. So the deaths of the moments at which they bunch are compared by
themselves. Those moments are chosen without looking at the arms, so the choice costs a test no error.
"""

import math
from collections.abc import Iterable, Iterator

import numpy as np

from switchback.analysis.inputs.table import Floats, Integers

MOMENTS = 52
"""A block's are the bits of one float. Later ones are longer, since a longer delay varies more."""
BUNCHES = 2
"""One may be a job that runs by the clock, under both arms."""
_EDGES = np.arange(MOMENTS + 1)


def moments_of(shares: Iterable[float]) -> int:
    """Each of `shares` is how much of the block had passed."""
    return sum({1 << min(int(MOMENTS * math.sqrt(max(share, 0))), MOMENTS - 1) for share in shares})


def bunched(moments: Integers, deaths: Floats) -> Iterator[Floats]:
    """By cluster and block: 1 for a death in a bunch. Each cluster has its own, and so has the fleet."""
    if not moments.any():
        return
    excess, expected = np.zeros((2, len(moments), MOMENTS))
    rows, blocks = np.nonzero(moments)
    for moment, length in enumerate(np.diff((_EDGES / MOMENTS) ** 2)):
        chances = 1 - (1 - length) ** deaths[rows, blocks]
        expected[:, moment] = np.bincount(rows, chances, len(moments))
        excess[:, moment] = np.bincount(rows, (moments[rows, blocks] >> moment & 1) - chances, len(moments))
    own = np.array([[*_bunches(*each)] for each in zip(excess, expected, strict=True)])
    for bunch in (*own.T[..., None], *_bunches(excess.sum(axis=0), expected.sum(axis=0))):
        yield 1.0 * (moments & bunch > 0)


def _bunches(excess: Floats, expected: Floats) -> Iterator[int]:
    """The runs of moments whose excess is clearest, as bits."""
    excess, noise = excess.copy(), np.sqrt(_in_runs(expected) + 1)
    for _ in range(BUNCHES):
        start, stop = divmod(int((_in_runs(excess) / noise).argmax()), len(_EDGES))
        excess[start:stop] = 0
        yield (1 << stop) - (1 << start)


def _in_runs(values: Floats) -> Floats:
    """Their sums, by a run's start and stop."""
    totals = np.append(0, values.cumsum())
    return np.asarray(np.triu(totals - totals[:, None]))
