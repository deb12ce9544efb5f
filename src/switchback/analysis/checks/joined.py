"""A launch is to today's clusters, whatever edits came before.

1. A cluster that an edit added counts for all of its traffic, so it needs evidence of its own.
2. One that an edit removed still counts for its time, so that removing it clears no harm. But its gain may
   not hide harm to those that are left.
"""

import numpy as np

from switchback.analysis.estimates.fleet_series import WHOLE_FLEET
from switchback.analysis.estimates.intervals import Estimate, norm
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import NO_ARM, ratio
from switchback.analysis.report import Check
from switchback.analysis.verdicts.headline import signed

FEWEST_CELLS = 3
LEFT_ERROR = 0.1


def check_joined(measure: Measure) -> Check | None:
    """None unless such clusters have much of today's traffic, and hardly any short pairs."""
    contrast, table = measure.contrast, measure.table
    traffic = contrast.traffic(measure.counts)
    untried = (table.schedule.joined > 0) & (contrast.used.sum(axis=1) < FEWEST_CELLS)
    if (share := float(ratio(traffic @ untried, traffic.sum()))) <= 1 - WHOLE_FLEET:
        return None
    busiest = table.clusters[int(np.argmax(traffic * untried))]
    finding = (
        f"Clusters with {share:.0%} of the traffic, such as {busiest}, have had fewer than {FEWEST_CELLS} "
        "short pairs since they joined."
    )
    step = "Let the experiment run." if table.running else "Run a new experiment on all of the clusters."
    return Check("joined", "suspect", finding, step)


def check_left(measure: Measure) -> Check | None:
    """None unless the clusters that have left make treatment look better than it is on the others."""
    contrast, worse = measure.contrast, 1 if measure.series.metric.better == "lower" else -1
    weights = contrast.weights * (measure.table.schedule.arms[:, -1:] != NO_ARM)
    if not 0 < weights.sum() < contrast.weights.sum():
        return None
    cells = contrast.differences(measure.ratio.by_cluster()) if measure.ratio else measure.cells
    weights = weights / weights.sum()
    today, with_all = float((weights * cells).sum()), contrast.mean(cells)
    parts = contrast.scatter(cells, weights) - contrast.scatter(cells)
    gap = Estimate(worse * (today - with_all), norm(parts.sum(axis=0)), measure.effect.df)
    margin = measure.harm_margin if measure.guardrails else measure.series.metric.margin_at(measure.control)
    # What is harm with every cluster needs no doubt, and a doubt would keep it running.
    if gap.value <= gap.half_width(LEFT_ERROR) or not worse * with_all <= (margin or 0) < worse * today:
        return None
    finding = (
        f"Without the clusters that an edit removed, the short-run effect on {measure.name} is "
        f"{signed(today)}, and not {signed(with_all)}."
    )
    return Check("left", "suspect", finding, "Run a new experiment on the clusters that are left.")
