"""Least squares over clusters and blocks, when the noise has a memory.

Values and regressors are whitened with an autoregression that is fitted to the noise. That is only for
precision. The error does not trust it: the estimate is a weighted sum of the values, and its variance is the
mean square of that same sum over the residuals, shifted in time by every number of blocks. The schedule was
tossed, so any shift of it was as likely to line up with the noise. This allows any correlation, over time or
between clusters.
"""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.fft import rfft

from switchback.analysis.estimates.intervals import Estimate
from switchback.analysis.inputs.table import Flags, Floats, ratio

MAX_LAGS = 4
BLOCKS_A_LAG = 24
"""A shorter run gets fewer lags."""
COLLINEAR = 1e-10
"""A regressor that keeps less than this share of its sum of squares is made of the others."""


class Gaps:
    """The blocks that were not seen. Each repeats the last one that was, or else the first."""

    def __init__(self, seen: Flags) -> None:
        self._shape, self._unseen = seen.shape, np.nonzero(~seen)
        columns = np.where(seen, np.arange(seen.shape[1]), seen.argmax(axis=1)[:, None])
        self._sources = self._unseen[0], np.maximum.accumulate(columns, axis=1)[self._unseen]

    def filled(self, array: Floats) -> Floats:
        result = np.array(np.broadcast_to(array, self._shape), order="C")
        result[self._unseen] = result[self._sources]
        return result


class Regression:
    """Arrays are by cluster and block, and have no gaps. Rows that were not `seen` get no weight."""

    def __init__(
        self,
        values: Floats,
        terms: Sequence[Floats],
        nuisances: Sequence[Floats],
        seen: Flags,
        importance: Floats,
    ) -> None:
        """A term has one slope for all clusters. Each cluster has its own level and slope on a nuisance."""
        self._terms = np.stack([np.broadcast_to(each, seen.shape) for each in terms], axis=1)
        self._nuisances = np.stack(
            [np.broadcast_to(each, seen.shape) for each in (np.ones(1), *nuisances)], axis=1
        )
        self._unit = float(np.abs(values - values[:, :1]).max()) or 1.0
        self._values = (values[:, None] - values[:, None, :1]) / self._unit
        self._rows = np.sqrt(importance)[:, None, None] * seen[:, None]
        lags = min(max(seen.shape[1] // BLOCKS_A_LAG, 1), MAX_LAGS)
        self._fit(np.zeros(0))
        self._fit(_autoregression(self._residuals, lags))
        # The estimate is about these very clusters, so that their slopes differ is no error.
        own = orthonormal(self._left)
        self._residuals -= (self._residuals[:, None] @ own.mT @ own)[:, 0]
        self._fitted = rfft(np.concatenate([self._bases, own], axis=1))

    def _fit(self, memory: Floats) -> None:
        values, terms, nuisances = (
            _whitened(each, memory) * self._rows for each in (self._values, self._terms, self._nuisances)
        )
        self._sizes = np.sqrt(np.einsum("ckb,ckb->k", terms, terms))
        self._bases = orthonormal(nuisances)
        values, terms = (each - each @ self._bases.mT @ self._bases for each in (values, terms))
        self._left = ratio(terms, self._sizes[:, None])
        self._grams = self._left @ self._left.mT
        self._explained = values[:, 0]
        slopes = inverse(self._grams.sum(axis=0)) @ (self._left @ values.mT).sum(axis=0)[:, 0]
        self._residuals = self._explained - slopes @ self._left

    def slope(self, multiple: float = 1.0) -> Estimate | None:
        """Of the first term, times this. None if the schedule cannot tell it, or leaves no residual."""
        if not (multiple and self._sizes[0]):
            return None
        wanted, gram = np.eye(len(self._sizes))[0], self._grams.sum(axis=0)
        solution = inverse(gram) @ wanted
        if np.linalg.norm(gram @ solution - wanted) > 1e-4:
            return None
        weights = solution @ self._left * multiple / self._sizes[0]
        spectrum = rfft(weights).conj()
        blocks = weights.shape[1]
        both_signs = np.where(np.arange(spectrum.shape[1]) * 2 % blocks == 0, 1.0, 2.0)

        def by_frequency(sums: NDArray[Any]) -> Floats:
            return np.asarray(both_signs * np.abs(sums) ** 2 / blocks**2)

        variance = by_frequency((spectrum * rfft(self._residuals)).sum(axis=0)).sum()
        # What white noise of variance 1 would have given, once the fit had taken its part.
        power = by_frequency(spectrum).sum(axis=0) * blocks
        fitted = by_frequency(spectrum[:, None] * self._fitted).sum(axis=(0, 1))
        left = (power - fitted).clip(min=0)
        seen = float((weights**2).sum(axis=1) @ (self._rows[:, 0] > 0).mean(axis=1) / power.sum())
        if left.sum() <= 1e-3 * power.sum():
            return None
        df = seen * float(left.sum() ** 2 / (left * power / both_signs).sum())
        se = math.sqrt(variance * power.sum() / left.sum() / seen)
        return Estimate(float((weights * self._explained).sum()), se, max(df, 1.0)).times(self._unit)


def _autoregression(noise: Floats, lags: int) -> Floats:
    """The multiples of the blocks before that best predict a block."""
    past = np.stack([noise[:, lags - lag : -lag].ravel() for lag in range(1, lags + 1)])
    return np.linalg.lstsq(past @ past.T, past @ noise[:, lags:].ravel(), rcond=COLLINEAR)[0]


def _whitened(array: Floats, memory: Floats) -> Floats:
    """The first blocks have no past to be predicted from, and are dropped."""
    result = array.astype(np.float64)
    for lag, multiple in enumerate(memory, 1):
        result[..., lag:] -= multiple * array[..., :-lag]
    result[..., : len(memory)] = 0
    return result


def inverse(grams: Floats) -> Floats:
    """Of what is not collinear."""
    spreads, axes = np.linalg.eigh(grams)
    return np.asarray(axes * ((spreads > COLLINEAR) / spreads.clip(min=COLLINEAR))[..., None, :] @ axes.mT)


def orthonormal(vectors: Floats) -> Floats:
    """For each cluster, rows that span the same space. Those that are not needed are zero."""
    vectors = ratio(vectors, np.sqrt(np.einsum("...b,...b", vectors, vectors))[..., None])
    spreads, axes = np.linalg.eigh(vectors @ vectors.mT)
    scales = (spreads > COLLINEAR) / np.sqrt(spreads.clip(min=COLLINEAR))
    return np.asarray((axes * scales[..., None, :]).mT @ vectors)
