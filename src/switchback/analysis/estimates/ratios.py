"""A ratio of two sums, as the mean of one value for each request.

A request's value is its arm's ratio R, plus (numerator - R * denominator) over the arm's mean denominator.
Each arm's mean is then exactly its ratio, and the scatter between blocks is the ratio's own to first order:
the delta method. So every estimate and check works unchanged, and a block may have a denominator of zero.

That holds only for the blocks and the weights that gave R. Any other R adds one constant to every pair, which
no scatter shows. So each estimate has values of its own: the fleet's, a cluster's, a slice's and the holds'.
"""

from dataclasses import replace

import numpy as np

from switchback.analysis.estimates.contrast import Contrast
from switchback.analysis.inputs.table import Arms, Flags, Floats, Series, Totals, over_slices, ratio
from switchback.ledger.values import MAX_MAGNITUDE
from switchback.schedule.experiment import Metric
from switchback.wire.stamp import Arm


def ratio_series(
    metric: Metric, top: Series, bottom: Series, requests: Floats, arms: Arms, kept: slice
) -> Series:
    """`requests` are by cluster, block and slice. It has no values unless both parts have, in both arms."""
    served, nothing = over_slices(requests, kept), np.zeros_like(requests)
    below = over_slices(bottom.sums, kept) * (served > 0)
    if not (top.counts.any() and all(below[arms == arm].any() for arm in Arm)):
        return Series(nothing, nothing, metric)
    invalid = (
        None if top.invalid is None or bottom.invalid is None else np.maximum(top.invalid, bottom.invalid)
    )
    counts = requests if invalid is None else requests * (1 - ratio(invalid, served))[..., None]
    return Series(counts, nothing, metric, invalid=invalid, parts=(top, bottom))


class Ratio:
    """`counts` and all values are by cluster and block."""

    def __init__(self, parts: tuple[Series, Series], contrast: Contrast, counts: Floats, kept: slice) -> None:
        self._parts, self._contrast, self._counts, self._kept = parts, contrast, counts, kept
        self._treated = contrast.treated > 0
        self._ratios, self._scales = self._centres(contrast.block_weights, kept)
        self.exists = bool(self._scales.size and self._scales.all())
        """Neither arm's denominators add up to nothing."""

    def with_values(self, series: Series) -> Series:
        top, bottom = self._parts

        def left_out(above: Totals | None, below: Totals | None) -> Totals | None:
            if above is None or below is None:
                return None
            counts = np.maximum(above.counts, below.counts)
            return Totals(
                counts, self._ratios * counts + self._scales * (above.sums - self._ratios * below.sums)
            )

        ratios, scales = self._ratios[..., None], self._scales[..., None]
        return replace(
            series,
            sums=ratios * series.counts + scales * (top.sums - ratios * bottom.sums),
            excluded=left_out(top.excluded, bottom.excluded),
            washout=left_out(top.washout, bottom.washout),
            strays=left_out(top.strays, bottom.strays),
            carried=left_out(top.carried, bottom.carried),
            guard=left_out(top.guard, bottom.guard),
            outlasting=tuple(filter(None, map(left_out, top.outlasting, bottom.outlasting))),
        )

    def by_cluster(self) -> Floats:
        """Values whose contrast in each cluster is that of the cluster's own ratio."""
        return self._values(*self._centres(self._contrast.block_weights, self._kept, axis=1), self._kept)

    def in_slices(self, slices: slice) -> Floats | None:
        """The same for a part of each block. None if an arm has no denominator there."""
        ratios, scales = self._centres(self._contrast.block_weights, slices)
        return self._values(ratios, scales, slices) if scales.all() else None

    @property
    def has_data(self) -> Flags:
        """By block: some cluster has a part that is not zero."""
        above, below = self._by_request(self._kept)
        return np.asarray(((above != 0) | (below != 0)).any(axis=0))

    def over_the_holds(self) -> Floats:
        """Values whose means over the held blocks differ by the arms' ratios there.

        One burst can make most of a hold's denominator. So both arms have one centre and one scale, and
        then nothing but the burst's own block depends on the arm that it fell on.
        """
        weights = self._counts * self._contrast.seen * self.has_data
        held = weights * ~self._contrast.schedule.short.repeat(2, axis=1)
        if self._centres(held, self._kept)[1].all():
            weights = held
        ratios, scales = self._centres(weights, self._kept)
        if not scales.all():
            return self._values(self._ratios, self._scales, self._kept)
        arms = [np.argmax(self._treated.ravel() == treated) for treated in (False, True)]
        ratios, scales = ratios.ravel()[arms], scales.ravel()[arms]
        if scales[0] * np.sign(scales[1]) < 0:
            return self._values(self._ratios, self._scales, self._kept)
        centre = ratios @ (scales[::-1] / scales.sum())
        return self._values(centre, scales.mean(), self._kept)

    def _by_request(self, slices: slice) -> tuple[Floats, Floats]:
        above, below = (ratio(over_slices(part.sums, slices), self._counts) for part in self._parts)
        return above, below

    def _centres(self, weights: Floats, slices: slice, axis: int | None = None) -> tuple[Floats, Floats]:
        """For each block, its arm's ratio, and 1 over its arm's mean denominator. Both are 0 without one."""
        ratios, scales = np.zeros(weights.shape), np.zeros(weights.shape)
        parts = self._by_request(slices)
        for own in (self._treated, ~self._treated):
            above, below, size = ((weights * own * x).sum(axis=axis, keepdims=True) for x in (*parts, 1.0))
            below = below * (np.abs(below) > np.maximum(np.abs(above), size) / MAX_MAGNITUDE)
            ratios += own * ratio(above, below)
            scales += own * ratio(size, below)
        return ratios, scales

    def _values(self, ratios: Floats, scales: Floats, slices: slice) -> Floats:
        above, below = self._by_request(slices)
        return np.asarray(ratios + scales * (above - ratios * below))
