"""A verdict is about every cluster that the file lists, so it cannot rest on only some of them."""

from collections.abc import Mapping
from itertools import compress

import numpy as np

from switchback.analysis.inputs.table import NO_ARM, Flags, Table
from switchback.analysis.report import MIN_PAIRS, Results
from switchback.analysis.verdicts.amounts import first_of
from switchback.analysis.verdicts.checklist import PASSED, Finding

MOST_UNREPORTED = 0.05
"""Of the stated weight. Up to this, the first line names the clusters that it does not cover."""
MOST_GONE_QUIET = 0.5
"""The same for clusters that gave numbers before they went quiet, as when one is drained for good."""


def check_unreported(numbers: Results, table: Table, weights: Mapping[str, float]) -> Finding:
    """`weights` are those of the clusters that are listed now."""
    if numbers.effect is None or not (silent := [name for name in _unreported(table) if name in weights]):
        return PASSED
    silent.sort(key=lambda name: -weights[name])
    share = sum(map(weights.__getitem__, silent)) / sum(weights.values())
    names = first_of(silent)
    cause = f"too little was measured in {names}, with {share:.1%} of the stated weight"
    reason = f"The numbers leave out part of the fleet: {cause}."
    pairs = dict(zip(table.clusters, _measured(table).sum(axis=1), strict=True))
    unknown = sum(weights[name] for name in silent if pairs[name] < MIN_PAIRS) / sum(weights.values())
    if unknown <= MOST_UNREPORTED and share <= MOST_GONE_QUIET:
        return Finding(unseen=(f"harm in {names}, where too little was measured",), reasons=(reason,))
    step = "Compare `clusters` with the names that nodes connect under, and drop any that serves nothing."
    return Finding(
        objection="delays" if numbers.running else "bars",
        cause=cause,
        remedy=step,
        reasons=(reason,),
        next_steps=(step,),
    )


def _measured(table: Table) -> Flags:
    """By cluster and pair: the primary metric has values. A gauge does not show that requests have any."""
    assert table.confirmed is not None
    of_requests = [each.counts.any(axis=2) for each in table.series.values() if not each.metric.gauge]
    measured = table.series[table.primary].counts.any(axis=2) & (table.confirmed > 0)
    measured &= np.any(of_requests or [np.True_], axis=0)
    return np.asarray(measured[:, 0::2] & measured[:, 1::2])


def _unreported(table: Table) -> list[str]:
    """Those whose measurements span under half of the pairs that they had. Too few for numbers span no gap.

    So a cluster that idles every night is none of them, and one that went quiet early is.
    """
    assert table.kept is not None
    had = ((table.schedule.arms != NO_ARM) & table.kept)[:, 0::2]
    measured = _measured(table)
    so_far, in_all = measured.cumsum(axis=1), measured.sum(axis=1, keepdims=True)
    spanned = measured | (had & (so_far > 0) & (so_far < in_all) & (in_all >= MIN_PAIRS))
    return list(compress(table.clusters, 2 * spanned.sum(axis=1) < had.sum(axis=1)))
