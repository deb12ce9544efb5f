"""Each arm's effect on one metric, from a screen's turns.

It is one weighted regression, with a level for each cluster and for each turn. Clusters count by their
traffic, so the effect is the fleet's. A turn's level takes most from the busiest cluster's say, so its weight
is raised to make up for that. Where no weight can, turns get no levels.

A cluster wanders slowly, so each turn is taken as a change from the one before, as far as the residuals say
that helps. An arm that spoils the turn after it would gain by that, so the arm before gets a term too.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import stdtrit

Floats = NDArray[np.float64]

MOST_MEMORY = 0.95
MOST_WEIGHT = 2 / 3
WRONG_SAY = 0.05
"""Of all clusters' say. So much may go to other clusters than their traffic gives it to."""
_TINY = 1e-9


class Gap(NamedTuple):
    """One arm less another, in the metric's units."""

    value: float
    error: float
    freedom: float

    def reach(self, level: float) -> float:
        """Chance moves it further than this, in one direction, so often."""
        return float(stdtrit(self.freedom, 1 - level)) * self.error


class _Fit(NamedTuple):
    terms: Floats
    covariance: Floats
    freedom: float
    known: Floats
    """Projects onto the combinations of terms that the data determines."""
    residuals: Floats

    def knows(self, contrast: Floats) -> bool:
        return self.freedom >= 1 and np.allclose(self.known @ contrast, contrast, atol=1e-5)


class Effects:
    def __init__(self, values: Floats, traffic: Floats, arms: NDArray[np.int64], count: int) -> None:
        """All are by cluster and turn. A value is NaN where there is none. Arms are below `count`."""
        seen = np.isfinite(values) & (traffic > 0)
        values, turns = np.where(seen, values, 0), np.maximum(seen.sum(axis=1), 1)
        shares, levels = (traffic * seen).sum(axis=1) / turns, np.abs(values).sum(axis=1) / turns
        self.turns = np.bincount(arms[seen], minlength=count)
        """By arm, over all clusters."""
        levels = levels if levels.any() else levels + 1
        weights = shares * levels / max(shares.sum(), _TINY)
        self._scale, rows = float(weights.sum()), weights > 0
        self._seen, self._weights = seen[rows], weights[rows] / (self._scale or 1)
        self._shares = self._weights
        self._values = values[rows] / levels[rows, None]
        self._arms = np.eye(count)[arms[rows]] * self._seen[..., None]
        self._fit = self._best_fit() if rows.any() else None

    def gap(self, arm: int, other: int) -> Gap | None:
        """None if the data cannot compare the two."""
        if self._fit is None or not self.turns[arm]:
            return None
        unit = np.eye(len(self._fit.terms))
        if not self._fit.knows(contrast := unit[arm] - unit[other]):
            return None
        error = np.sqrt(max(contrast @ self._fit.covariance @ contrast, 0)) + _TINY
        return Gap(
            float(contrast @ self._fit.terms) * self._scale, float(error) * self._scale, self._fit.freedom
        )

    def level(self, arm: int) -> float:
        """The metric's mean under that arm."""
        weights = self._arms[..., arm] * self._shares[:, None]
        return float((weights * self._values).sum() / max(weights.sum(), _TINY)) * self._scale

    def _best_fit(self) -> _Fit:
        """A level for each turn takes clusters that were on different arms in it."""
        raised = _beside_levels_of_turns(self._shares)
        self._weights = self._shares if raised is None else raised
        plain = self._fitted(self._arms, 0, by_turn=raised is not None)
        if not (by_turn := raised is not None and self._compares_all(plain)):
            self._weights = self._shares
            plain = self._fitted(self._arms, 0, by_turn=False)
        left = plain.residuals * np.sqrt(self._weights)[:, None]
        memory = float(np.clip((left[:, 1:] * left[:, :-1]).sum() / ((left**2).sum() or 1), 0, MOST_MEMORY))
        full = self._fitted(np.dstack([self._arms, _before(self._arms)]), memory, by_turn)
        return full if memory and self._compares_all(full) else plain

    def _compares_all(self, fit: _Fit) -> bool:
        unit = np.eye(len(fit.terms))[np.flatnonzero(self.turns)]
        return all(fit.knows(each - unit[0]) for each in unit)

    def _fitted(self, causes: Floats, memory: float, by_turn: bool) -> _Fit:
        seen = self._seen[..., None]
        cells = np.dstack([causes, self._values, seen])
        cells = (
            np.where(_before(seen), cells - memory * _before(cells), np.sqrt(1 - memory**2) * cells) * seen
        )
        cells = self._without_levels(cells[..., :-1], cells[..., -1:], by_turn)
        causes, values, weights = cells[..., :-1], cells[..., -1], self._weights
        by_cluster = causes.transpose(0, 2, 1) @ causes
        inverse, axes = _inverted(np.tensordot(weights, by_cluster, 1))
        terms = inverse @ np.einsum("c,ctk,ct->k", weights, causes, values)
        residuals, count = values - causes @ terms, int(seen.sum())
        freedom = count - len(weights) - by_turn * (int(seen.any(axis=0).sum()) - 1) - len(axes.T)
        noise = weights**2 * (residuals**2).sum(axis=1) / self._seen.sum(axis=1) * count / max(freedom, 1)
        if by_turn:  # A turn's level takes more out of a busy cluster's residuals.
            noise *= (1 - 1 / len(weights)) / np.maximum(1 - 2 * weights + weights @ weights, _TINY)
        evenness = noise.mean() ** 2 / (noise**2).mean() if (noise**2).any() else 1
        covariance = inverse @ np.tensordot(noise, by_cluster, 1) @ inverse
        return _Fit(terms, covariance, max(freedom * evenness, min(freedom, 1)), axes @ axes.T, residuals)

    def _without_levels(self, cells: Floats, level: Floats, by_turn: bool) -> Floats:
        """`level` is the shape that a cluster's own level has."""
        weights, along = self._weights, level / np.sqrt((level**2).sum(axis=1, keepdims=True))
        cells = cells - along * (along * cells).sum(axis=1, keepdims=True)
        if not by_turn:
            return np.asarray(cells)
        overlaps = np.diag(weights @ self._seen) - (along[..., 0].T * weights) @ along[..., 0]
        shared = _inverted(overlaps)[0] @ np.tensordot(weights, cells, 1)
        return self._without_levels(cells - shared * self._seen[..., None], level, by_turn=False)


def _beside_levels_of_turns(shares: Floats) -> Floats | None:
    """The weights that give each cluster its share of the say, which is w(1 - w). None if there are none."""

    def wrong_say(weights: Floats) -> float:
        says = weights * (1 - weights)
        return float(np.abs(says / says.sum() - shares).sum() / 2) if says.sum() else 1.0

    tried = [shares]
    while len(tried) < 20 and tried[-1].max() <= MOST_WEIGHT:
        tried.append((raised := shares / (1 - tried[-1])) / raised.sum())
    # The first that is close keeps the most precision.
    usable = (each for limit in (WRONG_SAY / 5, WRONG_SAY) for each in tried if wrong_say(each) <= limit)
    return next(usable, None)


def _inverted(products: Floats) -> tuple[Floats, Floats]:
    """The inverse along the axes that have one, and those axes."""
    sizes, axes = np.linalg.eigh(products)
    sizes, axes = sizes[sizes > _TINY], axes[:, sizes > _TINY]
    return (axes / sizes) @ axes.T, axes


def _before(cells: NDArray[np.generic]) -> Floats:
    return np.asarray(np.pad(cells[:, :-1], ((0, 0), (1, 0), (0, 0))), float)
