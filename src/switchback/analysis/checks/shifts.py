"""One test of whether something lines up with the schedule.

The schedule was tossed, so any shift of it in time was as likely to line up with what it did not cause. That
holds however the events cluster, repeat or follow the day, so nothing has to be known about them.
"""

import numpy as np
from scipy.fft import irfft, rfft

from switchback.analysis.inputs.table import Flags, Floats, ratio

SHIFT_ERROR = 0.01


def shifts_as_good(values: Floats, patterns: Flags) -> float:
    """The share of shifts in which some pattern fits the values as well as the best one does in place.

    `values` are by cluster and block, and `patterns` by pattern, cluster and block.
    """
    centred = patterns - patterns.mean(axis=2, keepdims=True)
    fits = irfft(np.einsum("cf,pcf->pf", rfft(values), rfft(centred).conj()), values.shape[1])
    best = ratio(fits, np.sqrt((centred**2).sum(axis=(1, 2)))[:, None]).max(axis=0)
    return float(np.mean(best >= best[0] - 1e-9 * np.abs(best).max()))
