"""What a quantile makes of values that have no bucket.

A paused or suspended request is sealed with its count and its sum. That serves a mean, and says nothing of a
quantile. So:

1. A histogram holds only values that were measured into it, under either arm.
2. A cluster's short pair counts only if both of its blocks have a histogram, so both arms keep one mix.
3. In the holds, a block counts only if its histogram has the mix of clusters that its requests had.
4. A quantile is unproven if a cluster that could move it has lost most of the short pairs that others have.
"""

import numpy as np

from switchback.analysis.checks.outlasting import TAIL_SHARE
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import Floats, ratio
from switchback.analysis.report import Check, MetricResult

NAME = "unbucketed"


def counts_for_holds(measure: Measure, q: float) -> Floats | None:
    """By cluster and block: the values that the holds may use. None if that is all of them."""
    if (bucketed := _bucketed(measure)) is None:
        return None
    before, after = (ratio(each, each.sum(axis=0)) for each in (measure.counts, bucketed))
    return np.asarray(bucketed * (np.abs(after - before).sum(axis=0) / 2 <= _harmless_share(q)))


def check_unbucketed(measure: Measure, row: MetricResult, q: float) -> Check | None:
    if (bucketed := _bucketed(measure)) is None:
        return None
    by_pair = measure.counts.reshape(len(bucketed), -1, 2)
    due = by_pair.sum(axis=2) * by_pair.all(axis=2) * measure.table.schedule.compared
    kept = ratio((due * bucketed.reshape(by_pair.shape).all(axis=2)).sum(axis=1), due.sum(axis=1))
    untried = due.sum(axis=1) * (2 * kept < kept.max())
    finding = (
        f"{1 - bucketed.sum() / measure.counts.sum():.2%} of the values of {row.metric} have no histogram, "
        f"since they came in a pause or a suspension. So {row.name} leaves that time out."
    )
    if untried.sum() <= _harmless_share(q) * due.sum():
        return Check(NAME, "passed", finding, bears=True)
    finding += f" That is most of the short pairs of {measure.table.clusters[int(untried.argmax())]}."
    return Check(NAME, "suspect", finding, "Let it run for longer with no pause, or run a new experiment.")


def _bucketed(measure: Measure) -> Floats | None:
    if (unbucketed := measure.series.unbucketed) is None or not (unbucketed * measure.counts).any():
        return None
    return np.asarray((measure.counts - unbucketed).clip(min=0))


def _harmless_share(q: float) -> float:
    """Of the requests. Whatever values so few had, they could hardly move this quantile."""
    return TAIL_SHARE * min(q, 1 - q)
