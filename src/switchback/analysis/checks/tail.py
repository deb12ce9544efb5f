"""Harm to a quantile that its source's buckets are too coarse to measure.

The share of requests beyond a bucket's edge is exact, however wide the bucket. If that share grows at an edge
of the quantile's own, the tail has moved out. A share that stays the same proves nothing, since values can
move a long way inside one bucket.
"""

import numpy as np

from switchback.analysis.estimates.intervals import Look, from_totals
from switchback.analysis.inputs.table import Floats, Integers, ratio
from switchback.analysis.report import Check, MetricResult
from switchback.analysis.verdicts.headline import amount
from switchback.analysis.verdicts.rule import TAIL, harm_margin_of
from switchback.ledger.histogram import bucket_bounds

NEAR = 20
"""An edge speaks for a quantile if the shares beyond them differ by less than this many times."""
STEEPEST = 10
"""Where no two edges show how fast the tail thins, a stretch by 1% may add this many percent to it."""


def check_tail(keys: Integers, lows: Floats, q: float, row: MetricResult, look: Look) -> Check | None:
    """`lows` counts lower edges by pair, arm and key. None unless the harm is surely beyond the margin."""
    sizes = lows.sum(axis=2, keepdims=True)
    beyond = ratio(lows[..., ::-1].cumsum(axis=2)[..., ::-1], sizes)
    weights, edges = sizes.min(axis=(1, 2)), bucket_bounds(keys)[0]
    if row.better != "lower" or not (weights.any() and row.control):
        return None
    control, treatment = np.average(beyond, axis=0, weights=weights)
    around = [at for at in int((control > 1 - q).sum()) + np.arange(-1, 1) if at < len(keys)]
    around = [at for at in around if control[at] > 0 < edges[at]]
    steepness: float = STEEPEST
    if len(around) == 2:
        steepness = float(-np.diff(np.log(control[around]))[0] / np.diff(np.log(edges[around]))[0])
    allowed = (1 + harm_margin_of(row) / abs(row.control)) ** steepness - 1
    for at in around:
        rises = (beyond[:, 1, at] - beyond[:, 0, at]) * weights
        least = look.with_share(1 / len(around)).interval(from_totals(rises, weights)).low or 0.0
        if 1 / NEAR < control[at] / (1 - q) < NEAR and least > allowed * control[at]:
            finding = (
                f"It raises the share of {row.metric} above about {amount(edges[at], row.unit, digits=2)} "
                f"from {control[at]:.2%} to {treatment[at]:.2%}."
            )
            return Check(TAIL, "passed", finding, bears=True)
    return None
