"""Requests that outlast their block.

They are excluded as `mixed` in the block where they end, whose arm need not be the one that served them. They
are the slowest requests, and the estimate has lost them. So each is charged to the arm that began it, with
the requests of that block's own guard window, and they count as far as the arms differ.

Seals before format 5 do not say which arm that was. A verdict must then stand whichever began those that end
after the washout, and those that end in it are charged to the block before. Such totals also hold what else a
flip excludes, such as a cold start. Their number does not. So where clearly more requests outlast one arm,
nothing in the other arm's totals excuses it. A flip to treatment may add to the number by a cold start, so
control is charged no more there than where nothing flips.
"""

import math
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from switchback.analysis.checks.by_arm import Lean
from switchback.analysis.estimates.intervals import norm
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import Flags, Floats, next_block, ratio
from switchback.analysis.report import Check, MetricResult
from switchback.analysis.verdicts.headline import amount
from switchback.wire.stamp import Arm

NAME = "outlasting"
CLEAR = 2
"""In standard errors of the effect. A stray error or two is less."""
TAIL_SHARE = 0.25
"""Of the requests beyond a quantile. So many more would move it."""
FAR = 4
"""In distances from the mean to a quantile, for each root of their count. Usual requests add up to less."""
MORE, CLEARLY_MORE = 1.0, 3
"""So many more requests outlast an arm that holds them back: as a share, and in standard errors. An arm
that is only slower has more too, in proportion."""
_STEP = "Run a new experiment, with a washout that is longer than the slowest request."


def check_outlasting(
    measure: Measure, room: float, favoured: tuple[Arm, ...] = (Arm.TREATMENT,)
) -> Check | None:
    """None unless they could move the mean's effect by `room`, against an arm that the verdict favours."""
    counts, sums = _strays(measure)
    hidden = abs(float((sums - counts * _usual(measure)).sum())) / _an_arm(measure)
    if hidden <= (room := max(room, CLEAR * measure.effect.se)):
        found = (_until_the_flip(each, room, favoured) for each in _whole_and_since_upgrade(measure))
        return next(filter(None, found), None)
    return _found(measure, f"they would move {measure.name} by {amount(hidden, measure.series.metric.unit)}")


def check_outlasting_tail(measure: Measure, row: MetricResult, q: float) -> Check | None:
    """None unless enough of them lie beyond this quantile to move it."""
    counts, sums = _strays(measure)
    beyond, enough = (ratio(sums, counts) - (row.control or 0)) * (q - 0.5) > 0, TAIL_SHARE * min(q, 1 - q)
    reach, side = abs((row.control or 0) - measure.control), 1 if q > 0.5 else -1
    # Other excluded requests may hide a few slow ones in their mean.
    excess = side * sums - counts * np.maximum(side * _usual(measure), side * measure.control)
    hidden = np.minimum(_at_most_beyond(counts, excess, reach), _mixed(measure))
    if (share := float(np.where(beyond, counts, hidden).sum()) / _an_arm(measure)) > enough:
        return _found(measure, f"they would put {share:.2%} more of its requests beyond {row.name}")
    share = max(_tail_until_the_flip(each, reach, enough) for each in _whole_and_since_upgrade(measure))
    if share <= enough:
        return None
    return _held_back(measure, Arm.TREATMENT, f"could put {share:.2%} more of its requests beyond {row.name}")


def _whole_and_since_upgrade(measure: Measure) -> Iterator[Measure]:
    """The older seals' totals would drown what the newer ones tell, so those are also judged alone."""
    yield measure
    if measure.series.carried and (older := np.flatnonzero(measure.series.carried.counts.any(axis=0))).size:
        newer = measure.series.only_in(np.arange(2 * measure.table.pairs) // 2 > older[-1] // 2)
        table = replace(measure.table, series={measure.name: newer})
        if (since := Measure(table, measure.name, measure.guardrails)).enough:
            yield since


def _tail_until_the_flip(measure: Measure, reach: float, enough: float) -> float:
    """The share of treatment's requests that they could add beyond a quantile."""
    slow = _at_most_beyond(*_around_the_end(measure), reach)
    share, schedule = _gap(measure, slow), measure.table.schedule
    repeats = np.count_nonzero((slow * (schedule.arms == Arm.TREATMENT)).any(axis=0)) > 1
    clear = repeats and _beyond_chance(measure, slow, Arm.TREATMENT)
    if share <= enough or not (clear or Lean.of(schedule, slow, Arm.TREATMENT).one_sided):
        return min(_surplus(measure, Arm.TREATMENT), _per_request(measure, slow, Arm.TREATMENT))
    return share


def _at_most_beyond(counts: Floats, excess: Floats, reach: float) -> Floats:
    """Only totals are known, so as many count as beyond a quantile as their excess could put there."""
    return np.asarray(
        np.minimum(counts, ratio(excess, np.asarray(reach))) * (excess > FAR * reach * counts**0.5)
    )


def _until_the_flip(measure: Measure, room: float, favoured: tuple[Arm, ...]) -> Check | None:
    """As when requests hang under one arm until the flip frees them."""
    harm = _around_the_end(measure)[1]
    for arm in favoured:
        size = _gap(measure, harm) * (1 if arm == Arm.TREATMENT else -1)
        if size <= room or not _beyond_chance(measure, harm, arm):
            surplus = _surplus(measure, arm)
            size = _per_request(measure, harm, arm) if surplus else 0.0
            if measure.harm_if_all_fail > abs(measure.control) and not measure.ratio:
                size = min(size, surplus * measure.harm_if_all_fail)  # A request can only fail once.
        if size > room:
            shown = amount(size, measure.series.metric.unit)
            return _held_back(measure, arm, f"could make its {measure.name} worse by {shown}")
    return None


def _surplus(measure: Measure, arm: Arm) -> float:
    """How many more requests outlast this arm than the other, for each of its own. 0 unless that is clear."""
    counts, requests = measure.table.outlasting, _requests(measure)
    if counts is None or not counts.any():
        return 0.0
    counts, own = counts * (requests > 0), measure.table.schedule.arms == arm
    if arm == Arm.TREATMENT:
        counts = _without_treatment_s_starts(measure, counts)
    excess, error = _excess(measure, counts, arm)
    total = float(counts[own].sum())
    clear = excess > max(CLEARLY_MORE * max(error, math.sqrt(total)), MORE * (total - excess))
    return excess / float(requests[own].sum()) if clear else 0.0


def _without_treatment_s_starts(measure: Measure, counts: Floats) -> Floats:
    """Where a seal gives no arm, only the usual number at a flip to treatment are surely control's."""
    if not measure.series.carried:
        return counts
    requests, arms = _requests(measure), measure.table.schedule.arms
    control, flips = arms == Arm.CONTROL, _ended_by_a_flip(measure)
    usual = requests * ratio(counts[control & ~flips].sum(), requests[control & ~flips].sum())
    untold = next_block(measure.series.carried.counts)
    return np.asarray(counts - (control & flips) * np.clip(counts - usual, 0, untold))


def _ended_by_a_flip(measure: Measure) -> Flags:
    arms = measure.table.schedule.arms
    return np.asarray(np.diff(arms, axis=1, append=arms[:, -1:]) != 0)


def _beyond_chance(measure: Measure, totals: Floats, arm: Arm) -> bool:
    excess, error = _excess(measure, totals, arm)
    return excess > CLEAR * error


def _excess(measure: Measure, totals: Floats, arm: Arm) -> tuple[float, float]:
    """What this arm has beyond the other's like blocks, which are those that a flip ends or the rest.

    A hold's all end at once. Such spikes must not be their own error, so that comes from the other arm.
    """
    requests, arms = _requests(measure), measure.table.schedule.arms
    other, flips = arms == 1 - arm, _ended_by_a_flip(measure)
    left = totals.astype(np.float64)
    for kind in (flips, ~flips):
        like = other & kind if requests[other & kind].any() else other
        left -= kind * requests * ratio(totals[like].sum(), requests[like].sum())
    return float(left[arms == arm].sum()), math.sqrt(2) * norm((left * other).sum(axis=0))


def _around_the_end(measure: Measure) -> tuple[Floats, Floats]:
    """By block: its requests that ended in its guard window or after it, and their harm in all."""
    series = measure.series
    if not (series.carried and series.guard):
        return 0 * measure.counts, 0 * measure.counts
    counts, sums = (
        (own + next_block(later) + measure.table.schedule.where_begun(by_arm)) * (_requests(measure) > 0)
        for own, later, *by_arm in zip(series.guard, series.carried, *series.outlasting, strict=True)
    )
    worse = 1 if series.metric.better == "lower" else -1
    usual = np.pad(worse * _usual(measure), ((0, 0), (0, 1)), "edge")
    # Others end beside them, around the flip. Those are as good as one of the two blocks.
    return counts, worse * sums - counts * np.maximum(usual[:, :-1], usual[:, 1:])


def _usual(measure: Measure) -> Floats:
    return np.where(measure.contrast.seen, measure.values, measure.control)


def _mixed(measure: Measure) -> Floats:
    return 0 * measure.counts if measure.table.mixed is None else measure.table.mixed


def _requests(measure: Measure) -> Floats:
    return measure.recorded + (measure.series.washout.counts if measure.series.washout else 0)


def _gap(measure: Measure, totals: Floats) -> float:
    """For each request, under treatment less under control."""
    return _per_request(measure, totals, Arm.TREATMENT) - _per_request(measure, totals, Arm.CONTROL)


def _per_request(measure: Measure, totals: Floats, arm: Arm) -> float:
    own = measure.table.schedule.arms == arm
    return float(ratio(totals[own].sum(), _requests(measure)[own].sum()))


def _held_back(measure: Measure, arm: Arm, harm: str) -> Check:
    finding = (
        f"Requests that began under {arm.label} and ended at the very end of their block or after it, "
        f"which no estimate counts, {harm}."
    )
    step = f"Find out why requests under {arm.label} do not end until its block does, and run again."
    return Check(NAME, measure.table.doubt, finding, step, explains_loss=arm == Arm.CONTROL)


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
