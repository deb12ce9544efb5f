"""Least squares on one series, whose noise has a memory of unknown length.

The cosine transform turns such noise into nearly independent numbers, each with a variance that depends only
on its frequency. That spectrum is fitted to the residuals, as straight lines between octaves on a logarithmic
scale. The slowest octaves hold only a few numbers, so they lean on their neighbours, and the doubt that is
left becomes the degrees of freedom of each estimate.
"""

import math
from collections.abc import Sequence
from functools import cached_property

import numpy as np
from scipy.fft import dct, idct

from switchback.analysis.estimates.intervals import Estimate
from switchback.analysis.estimates.regression import COLLINEAR, inverse, orthonormal
from switchback.analysis.inputs.table import Flags, Floats, ratio

OCTAVE_RISE, OCTAVE_DOUBT = 0.35, 0.5
"""Before any data is seen, the logarithm of the noise is taken to rise by this much for each slower octave,
give or take that much. White noise rises by 0, and a random walk by 1.4."""
ROUNDS = 6
DISTINCT = 1e-6
"""A term that keeps less than this share of its sum of squares beside a model has nothing to add to it."""
QUIETEST = 1e-18
"""A variance, as a share of the square of the series' range. Less is rounding."""


class SeriesFit:
    """Any few of `terms` can then be fitted together, always beside the `nuisances` and a level."""

    def __init__(
        self,
        values: Floats,
        terms: Sequence[Floats],
        nuisances: Sequence[Floats],
        signal: Sequence[int],
        calm: Flags | None = None,
    ) -> None:
        """The noise is measured in the `calm` blocks, or in all, without the terms that `signal` numbers."""
        self._unit = float(np.ptp(values)) or 1.0
        by_block = np.stack([(values - values[0]) / self._unit, *terms, *nuisances])
        rows = dct(by_block, norm="ortho")[:, 1:]
        series, own, others = rows[0], rows[1 : 1 + len(terms)], rows[1 + len(terms) :]
        known = [0, *(1 + each for each in signal), *range(1 + len(terms), len(rows))]
        measured = rows[known] if calm is None else dct(by_block[known][:, calm], norm="ortho")[:, 1:]
        self._octaves = _octaves(len(values), len(values))
        logs, self._doubt = _noise(measured[0], measured[1:], _octaves(measured.shape[1] + 1, len(values)))
        scale = np.exp(logs @ self._octaves / 2)
        bases, sizes = orthonormal(others / scale), np.linalg.norm(own / scale, axis=1)
        self._sizes = sizes * (sizes > COLLINEAR * sizes.max())
        left = own / scale - (own / scale) @ bases.T @ bases
        self._terms = ratio(left, self._sizes[:, None])
        self._series = series / scale - series / scale @ bases.T @ bases
        self._gram = self._terms @ self._terms.T

    def sum_of_slopes(
        self, model: Sequence[int], summed: Sequence[int], flips: Flags | None = None
    ) -> Estimate | None:
        """With the terms that `model` numbers. None if the schedule cannot tell those from the others."""
        return self.sums_of_slopes([model], summed, flips)[0]

    def clearest(self, model: Sequence[int], among: Sequence[int]) -> int | None:
        """The term that explains the most beside the `model`. None if all are made of the model's."""
        bases, terms = orthonormal(self._terms[list(model)]), self._terms[list(among)]
        left = terms - terms @ bases.T @ bases
        squares = (left**2).sum(axis=1)
        explained = ratio((left @ self._series) ** 2, squares * (squares > DISTINCT))
        return among[int(explained.argmax())] if explained.any() else None

    def sums_of_slopes(
        self, models: Sequence[Sequence[int]], summed: Sequence[int], flips: Flags | None = None
    ) -> list[Estimate | None]:
        """The same for several models of one size.

        The spectrum takes all hours to be equally noisy. With `flips`, an error is also at least what the
        residuals show where its estimate has its weight. A release looks like a shape if it falls in those
        blocks, so there only the first term explains anything.
        """
        chosen, (grams, inverses, slopes) = np.array(models), self._solved(models)
        asked = (chosen[..., None] == np.array(summed)).any(axis=2)
        wanted = ratio(asked, self._sizes[chosen])
        solutions = _times(wanted, inverses)
        missed = np.linalg.norm(_times(solutions, grams) - wanted, axis=1)
        told = (missed <= 1e-4 * np.linalg.norm(wanted, axis=1)) & (asked == (wanted > 0)).all(axis=1)
        weights = _times(solutions, terms := self._terms[chosen])
        variances = (weights**2).sum(axis=1)
        where = ratio(weights**2 @ self._octaves.T, variances[:, None])
        freedom = ratio(np.asarray(2.0), np.vecdot(where @ self._doubt, where)).clip(min=1)
        if flips is not None:
            left = np.where(flips, self._unexplained, _by_block(self._series - _times(slopes, terms)))
            variances = np.maximum(variances, ((_by_block(weights) * left) ** 2).sum(axis=1))
        errors = np.sqrt(variances)
        found = np.stack([weights @ self._series * self._unit, errors * self._unit, freedom], axis=1)
        return [Estimate(*each) if ok else None for each, ok in zip(found.tolist(), told, strict=True)]

    def explained(self, models: Sequence[Sequence[int]]) -> Floats:
        """By model: twice the logarithm of its likelihood, less a constant."""
        return np.asarray(np.vecdot(self._solved(models)[2], (self._terms @ self._series)[np.array(models)]))

    @cached_property
    def _unexplained(self) -> Floats:
        first = self._terms[0]
        return _by_block(self._series - first * ratio(first @ self._series, first @ first))

    def _solved(self, models: Sequence[Sequence[int]]) -> tuple[Floats, Floats, Floats]:
        chosen = np.array(models)
        grams = self._gram[chosen[:, :, None], chosen[:, None]]
        inverses = inverse(grams)
        return grams, inverses, _times((self._terms @ self._series)[chosen], inverses)


def _by_block(rows: Floats) -> Floats:
    return np.asarray(idct(np.concatenate([0 * rows[..., :1], rows], axis=-1), norm="ortho"))


def _times(vectors: Floats, matrices: Floats) -> Floats:
    return np.asarray((vectors[:, None] @ matrices)[:, 0])


def _octaves(blocks: int, whole: int) -> Floats:
    """By octave of the `whole` series and frequency of so many blocks: the weights that interpolate."""
    places = np.log2(np.arange(1, blocks) * (whole / blocks))
    octaves = np.arange(math.ceil(math.log2(whole - 1)) + 1)
    return np.asarray((1 - np.abs(places - octaves[:, None])).clip(min=0))


def _noise(series: Floats, terms: Floats, octaves: Floats) -> tuple[Floats, Floats]:
    """The logarithms of its variance by octave, and their covariance.

    This is restricted maximum likelihood: a frequency counts only as far as the terms have left it free.
    """
    steps = np.diff(np.eye(len(octaves)), axis=0)
    prior = steps.T @ steps / OCTAVE_DOUBT**2
    logs: Floats = np.zeros(len(octaves))
    expected = -OCTAVE_RISE * np.arange(len(octaves))
    for first in (True, *[False] * ROUNDS):
        scale = np.exp(logs @ octaves / 2)
        bases = orthonormal(terms / scale)
        free = (1 - (bases**2).sum(axis=0)).clip(min=1e-9)
        squares = (series / scale - bases @ (series / scale) @ bases) ** 2 + QUIETEST * free / scale**2
        if first:
            reached = np.flatnonzero(octaves.any(axis=1))
            logs = np.log(octaves[reached] @ squares / (octaves[reached] @ free))
            logs = np.interp(np.arange(len(octaves)), reached, logs)
            continue
        doubt = np.linalg.inv((octaves * np.maximum(free, squares) / 2) @ octaves.T + prior)
        logs = logs + (doubt @ (octaves @ (squares - free) / 2 - prior @ (logs - expected))).clip(-2, 2)
    doubt = np.linalg.inv((octaves * free / 2) @ octaves.T + prior)
    return logs, doubt
