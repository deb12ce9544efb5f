"""What share of a cluster's processes lacked a name that others of their kind had, as after a deploy.

Each seal counts its processes by what they said of each name (`agent.series.name_use`). A name that has yet
to count looks like one that was renamed, so those that are without it count only on evidence:

1. Others of the cluster counted nearly every request in that name, in any block. A process with no job or
   service that never had the name counts only if it counts them in a name that none of those others does.
2. Or, in an earlier block, several processes had the name and none lacked it. And most of those that have it
   in this block use it steadily, which a rare event or a past incident does not show. No seal comes before
   the first, so there a process that has dropped the name stands as having had it.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import Floats, Integers, ratio
from switchback.wire.series import MAX_OTHER_NAMES, NameUse


def renamed_shares(panel: Panel, clusters: Sequence[str], blocks: range) -> dict[str, Floats]:
    """By metric, and then by cluster and block. A metric that no process was without has none."""
    told, places = panel.names(clusters, blocks)
    lacked = {
        (use.metric, use.key, use.is_in_every_request)
        for uses in told
        for use in uses
        if use.without or use.instead
    }
    counts = {name: np.zeros((5, len(told))) for name in lacked}
    uses_of = defaultdict[tuple[str, int, bool], dict[int, NameUse]](dict)
    for at, uses in enumerate(told):
        for use in uses:
            if (name := (use.metric, use.key, use.is_in_every_request)) in lacked:
                counts[name][:, at], uses_of[name][at] = use.counts, use
    shares = defaultdict[str, Floats](lambda: np.zeros(places.shape))
    for name, its in counts.items():
        metric, _, is_in_every_request = name
        steady, quiet, without, waiting, dropped = its[:, places]
        processes = steady + quiet + without + waiting
        if is_in_every_request:
            is_held = steady.any(axis=1, keepdims=True)
            without = without + waiting * _have_a_stand_in(uses_of[name], places)
        else:
            is_first = np.cumsum(processes > 0, axis=1) == 1
            all_had_it = (processes > 1) & (steady + quiet + dropped * is_first == processes)
            is_held = np.logical_or.accumulate(all_had_it, axis=1) & (steady > quiet)
        shares[metric] = np.maximum(shares[metric], is_held * ratio(without, processes))
    return dict(shares)


def _have_a_stand_in(uses: dict[int, NameUse], places: Integers) -> Floats:
    """By cluster and block, 1 or 0. A full list may have left one out."""
    found = np.zeros(places.shape)
    for row, its in enumerate(places) if any(use.instead for use in uses.values()) else ():
        there = {at: uses[at] for at in np.unique(its).tolist() if at in uses}
        known = {name for use in there.values() for name in use.also}
        found[row] = np.isin(
            its,
            [
                at
                for at, use in there.items()
                if len(use.instead) == MAX_OTHER_NAMES or set(use.instead) - known
            ],
        )
    return found
