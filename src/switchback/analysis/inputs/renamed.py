"""What share of a cluster's processes lacked a name that others of their kind had, as after a deploy.

Each seal counts its processes by what they said of each name (`agent.series.name_use`). A name that has yet
to count looks like one that was renamed, so those that are without it count only on evidence:

1. Others of the cluster counted nearly every request in that name, in any block.
2. Or, in an earlier block, several processes had the name and none lacked it. And most of those that have it
   in this block use it steadily, which a rare event or a past incident does not show. No seal comes before
   the first, so there a process that has dropped the name stands as having had it.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import Floats, ratio


def renamed_shares(panel: Panel, clusters: Sequence[str], blocks: range) -> dict[str, Floats]:
    """By metric, and then by cluster and block. A metric that no process was without has none."""
    told, places = panel.names(clusters, blocks)
    lacked = {(use.metric, use.key, use.is_in_every_request) for uses in told for use in uses if use.without}
    counts = {name: np.zeros((5, len(told))) for name in lacked}
    for at, uses in enumerate(told):
        for use in uses:
            if (name := (use.metric, use.key, use.is_in_every_request)) in lacked:
                counts[name][:, at] = use.counts
    shares = defaultdict[str, Floats](lambda: np.zeros(places.shape))
    for (metric, _, is_in_every_request), its in counts.items():
        steady, quiet, without, waiting, dropped = its[:, places]
        processes = steady + quiet + without + waiting
        if is_in_every_request:
            is_held = steady.any(axis=1, keepdims=True)
        else:
            is_first = np.cumsum(processes > 0, axis=1) == 1
            all_had_it = (processes > 1) & (steady + quiet + dropped * is_first == processes)
            is_held = np.logical_or.accumulate(all_had_it, axis=1) & (steady > quiet)
        shares[metric] = np.maximum(shares[metric], is_held * ratio(without, processes))
    return dict(shares)
