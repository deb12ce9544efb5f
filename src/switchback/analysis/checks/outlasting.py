"""Requests that outlast the washout of a later block.

They are excluded as `mixed` in the block where they end, whose arm need not be the one that served them. They
are the slowest requests, and the estimate has lost them. A seal does not say which arm began them, so a
verdict must stand whichever did.
"""

from switchback.analysis.headline import amount
from switchback.analysis.measure import Measure
from switchback.analysis.report import Check, MetricResult
from switchback.analysis.table import Floats, ratio

NAME = "outlasting"
CLEAR = 2
"""In standard errors of the effect. A stray error or two is less."""
TAIL_SHARE = 0.25
"""Of the requests beyond a quantile. So many more would move it."""
_STEP = "Run a new experiment, with a washout that is longer than the slowest request."


def check_outlasting(measure: Measure, room: float) -> Check | None:
    """None unless they could move the mean's effect by `room`."""
    counts, sums = _strays(measure)
    usual = measure.values * measure.contrast.seen + measure.control * ~measure.contrast.seen
    hidden = abs(float((sums - counts * usual).sum())) / _an_arm(measure)
    if hidden <= max(room, CLEAR * measure.effect.se):
        return None
    return _found(measure, f"they would move {measure.name} by {amount(hidden, measure.series.metric.unit)}")


def check_outlasting_tail(measure: Measure, row: MetricResult, q: float) -> Check | None:
    """None unless enough of them lie beyond this quantile to move it."""
    counts, sums = _strays(measure)
    beyond = (ratio(sums, counts) - (row.control or 0)) * (q - 0.5) > 0
    if (share := float((counts * beyond).sum()) / _an_arm(measure)) <= TAIL_SHARE * min(q, 1 - q):
        return None
    return _found(measure, f"they would put {share:.2%} more of its requests beyond {row.name}")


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
