"""Harm that nobody was counting. Where no report would have come, the lack of one is no evidence.

A death that nobody reports leaves no trace, so it bars shipping. Requests that nobody counts as they begin do
leave one, in the traffic. The verdict says how many its noise could hide.
"""

import numpy as np

from switchback.analysis.checks.absent import LARGE_SHIFT
from switchback.analysis.checks.stays import stays, unsurvived
from switchback.analysis.checks.traffic import explaining_shift, traffic_change, traffic_change_with_holds
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import Table
from switchback.analysis.report import Check
from switchback.wire.stamp import Arm

UNCOUNTED_ERROR = 0.1
"""On both sides together."""
_NAMED = 3


def blind_spots(measure: Measure) -> list[Check]:
    """For a verdict that would ship. No other needs them."""
    unwatched = _check_unwatched(measure.table) or _check_sources(measure.table)
    return list(filter(None, (unwatched, _check_uncounted(measure))))


def unwatched_blocks(table: Table) -> str:
    """Empty if there are none."""
    if table.unwatched is None or not table.unwatched.any():
        return ""
    control, treatment = (int(table.unwatched[table.schedule.arms == arm].sum()) for arm in Arm)
    blocks = f"{treatment:,} treatment and {control:,} control blocks"
    return f"In {blocks}, some apps would not have reported a death."


def _check_unwatched(table: Table) -> Check | None:
    if table.unwatched is None or table.begun is None or not (finding := unwatched_blocks(table)):
        return None
    stay, requests = stays(table), table.begun.requests + table.begun.uncounted
    treated = (stay > 0) & (requests > 0)
    unwatched, watched = treated & table.unwatched, treated & ~table.unwatched
    shares, weights = {}, requests.sum(axis=1) / requests.sum()
    for row in np.flatnonzero(unwatched.any(axis=1)).tolist():
        blocks = unwatched[row]
        if blocks.sum() >= watched[row].sum() or unsurvived(stay[row], blocks, watched[row]):
            own = table.begun.uncounted[row, blocks].sum() / requests[row, blocks].sum()
            shares[table.clusters[row]] = weights[row] * own
    if sum(shares.values()) <= LARGE_SHIFT:
        return Check("unwatched", "passed", finding, bears=True)
    names = sorted(shares, key=shares.__getitem__, reverse=True)
    where = ", ".join(names[:_NAMED]) + f" and {len(names) - _NAMED:,} more" * (len(names) > _NAMED)
    step = (
        'Give each caller of /v1/record a "client" name. If they all have one, upgrade the nodes and agents.'
    )
    return Check("unwatched", table.doubt, f"Nobody would have seen a crash in {where}. {finding}", step)


def has_sources(table: Table) -> bool:
    return any(each.metric.series for each in table.series.values())


def _check_sources(table: Table) -> Check | None:
    """Their deaths are inferred, and some have the bytes of a healthy service."""
    if not has_sources(table):
        return None
    finding = (
        "Existing metrics do not show every death, such as that of a worker behind a shared page, or of an "
        "app whose SDK shuts down as it crashes."
    )
    return Check("unwatched", "passed", finding)


def uncounted_hangs(measure: Measure) -> float | None:
    """The most of treatment's requests that could have hung. None if they were counted as they began."""
    begun = measure.table.begun
    if begun is None or begun.uncounted.sum() <= LARGE_SHIFT * begun.requests.sum():
        return None
    changes = filter(None, (traffic_change(measure), traffic_change_with_holds(measure)))
    return min(max(0, *(each.half_width(UNCOUNTED_ERROR) - each.value for each in changes)), 1)


def _check_uncounted(measure: Measure) -> Check | None:
    if (lacking := uncounted_hangs(measure)) is None:
        return None
    finding = (
        f"Up to {lacking:.2%} of treatment's requests could have hung unseen. Nobody counted them as they "
        "began, so that rests on the traffic"
    )
    if lacking <= max(explaining_shift(measure, Arm.TREATMENT, errors=0), LARGE_SHIFT):
        return Check("uncounted", "passed", f"{finding}.")
    # To withhold here would cost most sound gains. See journal/blind-spots.md.
    return Check("uncounted", "passed", f"{finding}. So many could explain the verdict.", bears=True)
