"""A ratio of two sums, as the mean of one value for each request.

A request's value is its arm's ratio R, plus (numerator - R * denominator) over the arm's mean denominator.
Each arm's mean is then exactly its ratio, and the scatter between blocks is the ratio's own to first order:
the delta method. So every estimate and check works unchanged, and a block may have a denominator of zero.
"""

import numpy as np

from switchback.analysis.table import Arms, Floats, Series, Totals, over_slices, ratio
from switchback.ledger.values import MAX_MAGNITUDE
from switchback.schedule.experiment import Metric
from switchback.wire.stamp import Arm


def ratio_series(
    metric: Metric, top: Series, bottom: Series, requests: Floats, arms: Arms, kept: slice
) -> Series:
    """`requests` are by cluster, block and slice. It has no values unless both parts have, in both arms."""
    ratios, scales = np.zeros(arms.shape), np.zeros(arms.shape)
    served = over_slices(requests, kept)
    for arm in Arm:
        blocks = (arms == arm) & (served > 0)
        above, below = (float(over_slices(part.sums, kept)[blocks].sum()) for part in (top, bottom))
        if not top.counts.any() or abs(below) * MAX_MAGNITUDE <= max(abs(above), served.sum()):
            return Series(np.zeros_like(requests), np.zeros_like(requests), metric)
        ratios[blocks], scales[blocks] = above / below, served[blocks].sum() / below

    def left_out(above: Totals | None, below: Totals | None) -> Totals | None:
        if above is None or below is None:
            return None
        counts = np.maximum(above.counts, below.counts)
        return Totals(counts, ratios * counts + scales * (above.sums - ratios * below.sums))

    by_slice = ratios[..., None]
    sums = by_slice * requests + scales[..., None] * (top.sums - by_slice * bottom.sums)
    invalid = (
        None if top.invalid is None or bottom.invalid is None else np.maximum(top.invalid, bottom.invalid)
    )
    counts = requests if invalid is None else requests * (1 - ratio(invalid, served))[..., None]
    return Series(
        counts,
        sums + by_slice * (counts - requests),
        metric,
        invalid=invalid,
        excluded=left_out(top.excluded, bottom.excluded),
        washout=left_out(top.washout, bottom.washout),
    )
