"""A cluster that an edit added counts for all of its traffic, so it needs evidence of its own."""

import numpy as np

from switchback.analysis.estimates.fleet_series import WHOLE_FLEET
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import ratio
from switchback.analysis.report import Check

FEWEST_CELLS = 3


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
