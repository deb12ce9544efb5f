"""Requests that outlast their block.

They are excluded as `mixed` in the block where they end, whose arm need not be the one that served them. They
are the slowest requests, and the estimate has lost them. A seal does not say which arm began them, so a
verdict must stand whichever began those that end after the washout. Some requests end in every washout, so
those are charged to the block before, and count only as far as the arms differ.
"""

import numpy as np

from switchback.analysis.checks.by_arm import gap_by_arm
from switchback.analysis.headline import amount
from switchback.analysis.measure import Measure
from switchback.analysis.report import Check, MetricResult
from switchback.analysis.table import Floats, ratio
from switchback.wire.stamp import Arm

NAME = "outlasting"
CLEAR = 2
"""In standard errors of the effect. A stray error or two is less."""
TAIL_SHARE = 0.25
"""Of the requests beyond a quantile. So many more would move it."""
_STEP = "Run a new experiment, with a washout that is longer than the slowest request."


def check_outlasting(
    measure: Measure, room: float, favoured: tuple[Arm, ...] = (Arm.TREATMENT,)
) -> Check | None:
    """None unless they could move the mean's effect by `room`, against an arm that the verdict favours."""
    counts, sums = _strays(measure)
    usual = measure.values * measure.contrast.seen + measure.control * ~measure.contrast.seen
    hidden = abs(float((sums - counts * usual).sum())) / _an_arm(measure)
    if hidden <= (room := max(room, CLEAR * measure.effect.se)):
        return _in_the_next_washout(measure, room, favoured)
    return _found(measure, f"they would move {measure.name} by {amount(hidden, measure.series.metric.unit)}")


def check_outlasting_tail(measure: Measure, row: MetricResult, q: float) -> Check | None:
    """None unless enough of them lie beyond this quantile to move it."""
    counts, sums = _strays(measure)
    beyond = (ratio(sums, counts) - (row.control or 0)) * (q - 0.5) > 0
    if (share := float((counts * beyond).sum()) / _an_arm(measure)) <= TAIL_SHARE * min(q, 1 - q):
        return None
    return _found(measure, f"they would put {share:.2%} more of its requests beyond {row.name}")


def _in_the_next_washout(measure: Measure, room: float, favoured: tuple[Arm, ...]) -> Check | None:
    """As when requests hang under one arm until the flip frees them."""
    series, seen = measure.series, measure.contrast.seen
    if not (series.carried and series.washout and series.carried.counts.any()):
        return None
    worse = 1 if series.metric.better == "lower" else -1
    usual = worse * np.where(seen, measure.values, measure.control)
    counts, sums = (each[:, 1:] for each in series.carried)
    # Others are excluded beside them, around the flip. Those are as good as one of the two blocks.
    harm = np.pad(worse * sums - counts * np.maximum(usual[:, :-1], usual[:, 1:]), ((0, 0), (0, 1)))
    requests = measure.recorded + series.washout.counts
    if not (gap := gap_by_arm(measure.table.schedule, ratio(harm, requests), requests)):
        return None
    arm = Arm.TREATMENT if gap.value > 0 else Arm.CONTROL
    if arm not in favoured or abs(gap.value) <= max(room, CLEAR * gap.se):
        return None
    finding = (
        f"Requests that began under {arm.label} and ended in the next block's washout, which no estimate "
        f"counts, make its {measure.name} worse by {amount(abs(gap.value), series.metric.unit)}."
    )
    step = f"Find out why requests under {arm.label} do not end until its block has, and run again."
    return Check(NAME, measure.table.doubt, finding, step)


def _strays(measure: Measure) -> tuple[Floats, Floats]:
    return measure.series.strays or (0 * measure.counts, 0 * measure.counts)


def _an_arm(measure: Measure) -> float:
    return float(measure.counts.sum()) / 2


def _found(measure: Measure, harm: str) -> Check:
    counts, sums = (float(each.sum()) for each in _strays(measure))
    finding = (
        f"{counts:,.0f} requests were excluded after the washout, in blocks that had `mixed` ones, which may "
        f"have begun under either arm. They averaged {amount(sums / counts)}, against control's "
        f"{amount(measure.control)}. If one arm served them all, {harm}."
    )
    return Check(NAME, measure.table.doubt, finding, _STEP)
