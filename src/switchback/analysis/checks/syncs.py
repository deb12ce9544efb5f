"""Whether a deploy tool that put control back can have hidden a disaster.

A sync from Git looks like a rollback by somebody on call. But unlike an outage, it silences nothing: all that
treatment served until then was recorded, and so was all that followed. If neither was worse than usual, then
treatment had not broken, and the block has only lost that span. That is not shown where treatment recorded
nothing, or where a process died.
"""

import numpy as np

from switchback.analysis.checks.loss_under_load import around
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import Floats, Series, Totals, ratio


def harmless_syncs(measure: Measure, reach: float) -> Floats:
    """By block, the measurements that they excluded. A usual block lies within `reach` of its neighbours."""
    overwritten = measure.table.overwritten
    assert overwritten is not None
    usual = around(measure.values, measure.contrast.seen & (overwritten == 0), measure.control)
    worse, is_harmless = 1 if measure.series.metric.better == "lower" else -1, overwritten > 0
    top, bottom = measure.series.parts or (measure.series, None)
    is_harmless &= (_served(bottom or top, measure).counts > 0) & (sum(measure.table.deaths) == 0)
    for totals_of in _served, _excluded:
        own = totals_of(top, measure)
        sizes = totals_of(bottom, measure).sums if bottom else own.counts
        is_harmless &= (sizes == 0) | (worse * (ratio(own.sums, sizes) - usual) <= reach)
    return overwritten * is_harmless


def _served(series: Series, measure: Measure) -> Totals:
    """On the block's own arm: in the kept window, or else in the washout."""
    counts, sums = (
        np.where(measure.recorded > 0, each[..., measure.kept].sum(axis=2), each.sum(axis=2))
        for each in (series.counts, series.sums)
    )
    return Totals(counts, sums)


def _excluded(series: Series, measure: Measure) -> Totals:
    return series.excluded or Totals(0 * measure.counts, 0 * measure.counts)
