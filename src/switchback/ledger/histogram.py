"""A mergeable log histogram with 32 buckets per doubling.

A value's key is the top bits of its float64 magnitude (the exponent and five bits of mantissa), negated
for a negative value. Keys sort as values do, and no logarithm is taken, so every machine agrees on them.
`_fold.c` counts values by key.
"""

import numpy as np
from numpy.typing import NDArray

_SHIFT = 52 - 5


def bucket_of(value: float) -> int:
    key = int(np.float64(abs(value)).view(np.int64)) >> _SHIFT
    return -key if value < 0 else key


def bucket_bounds(keys: NDArray[np.int64]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """The lower and the upper edge of each bucket."""
    inner = (np.abs(keys) << _SHIFT).view(np.float64)
    outer = ((np.abs(keys) + 1) << _SHIFT).view(np.float64)
    return np.where(keys < 0, -outer, inner), np.where(keys < 0, -inner, outer)
