"""Changes in the mix of clusters, which move a quantile of the whole fleet whatever the arm.

A mean can leave out each cluster's level, and a quantile cannot. So the share of a cluster that was drained,
removed, added or failed over to is a term of its own, and the effect is what remains at a like mix.
"""

import numpy as np
from scipy.ndimage import uniform_filter1d

from switchback.analysis.estimates.regression import orthonormal
from switchback.analysis.inputs.table import Floats, ratio

LASTING_CHANGE = 0.15
"""Of a cluster's usual share, on average over half of the time to settle."""
COUNTING_NOISE = 5
"""A change must be this many standard deviations of the count of requests behind it."""
LEAST_WEIGHT = 0.002
"""Of the requests beyond the quantile. A cluster with fewer cannot move it."""
MOST_CHANGES, BLOCKS_A_CHANGE = 8, 16


def mix_terms(counts: Floats, q: float, horizon: float, waves: list[Floats]) -> list[Floats]:
    """By block, with no meaning where the fleet has no requests. `waves` explain the daily change of mix."""
    seen = np.flatnonzero(counts.any(axis=0))
    shares = ratio(counts, counts.sum(axis=0))
    usual, window = shares[:, seen].mean(axis=1), max(round(horizon / 2), 1)
    noise = COUNTING_NOISE * np.sqrt(usual / (window * counts.sum() / len(seen)))
    least = np.maximum(np.maximum(LASTING_CHANGE * usual, noise), LEAST_WEIGHT * min(q, 1 - q))
    known, terms = [np.ones(counts.shape[1]), *waves], list[Floats]()
    for _ in range(min(MOST_CHANGES, max(len(seen) // BLOCKS_A_CHANGE, 1))):
        bases = orthonormal(np.stack([*known, *terms])[:, seen])
        left = shares[:, seen] - shares[:, seen] @ bases.T @ bases
        changes = np.abs(uniform_filter1d(left, window, axis=1)).max(axis=1)
        if not (changes > least).any():
            break
        # The cluster that changed most for its size comes first, since the others only make room for it.
        share = shares[np.argmax(changes * (changes > least) / np.sqrt(least))]
        terms += [share, share**2]
    return terms
