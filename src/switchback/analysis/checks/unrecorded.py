"""Requests that began and were never recorded, as when they hang, and values that are not numbers.

Nodes count them, so nothing here rests on the shape of the traffic. An app may leave some unrecorded on
purpose, so it is their share that is compared: between the arms, and late in the holds with control's.
Each is taken to have been a disaster.
"""

from typing import NamedTuple

import numpy as np

from switchback.analysis.checks.absent import bearable_share
from switchback.analysis.checks.by_arm import Lean, gap_by_arm
from switchback.analysis.checks.stays import SHORT_STAY, stays, time_before, unsurvived
from switchback.analysis.checks.traffic import TRAFFIC_ERROR
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.absences import CLEAR_DIP
from switchback.analysis.inputs.table import Floats, Schedule, ratio
from switchback.analysis.report import Check
from switchback.analysis.verdicts.headline import amount
from switchback.wire.stamp import Arm

CLEAR_COUNT = 4
"""In standard deviations of counting."""
INVALID_STEP = "Find out why one arm records values of {} that are not finite numbers."
_STEP = (
    "Find out why those requests never reach `record()`: they may hang, or end in an exception. Record "
    "failures too, call `discard()` on requests that are not to be measured, and run again."
)


class _Lack(NamedTuple):
    check: str
    finding: str
    """It has a place for the clusters."""
    state: str
    step: str
    shares: Floats
    requests: Floats


def check_unrecorded(measure: Measure, ahead: Arm) -> Check | None:
    """Whether the arm that is `ahead` leaves more of them. None if no node counted its requests."""
    if (begun := measure.table.begun) is None or not begun.requests.any():
        return None
    finding, shares = "Requests that began{} and were never recorded", ratio(begun.unrecorded, begun.requests)
    return _check(measure, _Lack("unrecorded", finding, "unrecorded", _STEP, shares, begun.requests), ahead)


def check_invalid(measure: Measure, ahead: Arm) -> Check | None:
    """The same for values that are not finite numbers. None if there are none."""
    if not measure.invalid.any():
        return None
    values, state = measure.invalid + measure.recorded, f"without a valid {measure.name}"
    step = INVALID_STEP.format(measure.name)
    lack = _Lack("invalid", "Invalid values{}", state, step, ratio(measure.invalid, values), values)
    return _check(measure, lack, ahead)


def _check(measure: Measure, lack: _Lack, ahead: Arm) -> Check:
    schedule, bearable = measure.table.schedule, bearable_share(measure, ahead)
    finding = f"{lack.finding.format('')}: {_by_arm(schedule, lack.shares, lack.requests)}."
    found, gap = None, gap_by_arm(schedule, lack.shares, lack.requests)
    if gap and (gap.value > 0) == (ahead == Arm.TREATMENT):
        found = measure.judge(lack.check, gap, TRAFFIC_ERROR, bearable, finding, lack.step)
    found = found or _in_clusters(measure, lack, bearable, ahead)
    if not found and ahead == Arm.TREATMENT and schedule.paired:
        found = _late_in_holds(measure, lack, bearable)
    return found or Check(lack.check, "passed", finding)


def _in_clusters(measure: Measure, lack: _Lack, bearable: float, ahead: Arm) -> Check | None:
    table, shares, requests = measure.table, lack.shares, np.zeros_like(lack.requests)
    rows = Lean.in_clusters(table.schedule, shares, ahead)
    requests[rows] = lack.requests[rows]
    if not (gap := gap_by_arm(table.schedule, shares, requests)):
        return None
    if gap.value * (1 if ahead == Arm.TREATMENT else -1) * requests.sum() <= bearable * lack.requests.sum():
        return None
    where = table.clusters[requests.sum(axis=1).argmax()] + f" and {len(rows) - 1:,} more" * (len(rows) > 1)
    by_arm = _by_arm(table.schedule, shares, requests)
    return Check(lack.check, table.doubt, f"{lack.finding.format(f' in {where}')}: {by_arm}.", lack.step)


def _late_in_holds(measure: Measure, lack: _Lack, bearable: float) -> Check | None:
    """None unless a launch that got as far as a hold did would leave more than a `bearable` share."""
    table, shares, stay = measure.table, lack.shares, stays(measure.table)
    counted, found = lack.requests > 0, {}
    weights = lack.requests.sum(axis=1) / lack.requests.sum()
    for row in np.flatnonzero(((shares > bearable) & (stay > SHORT_STAY)).sum(axis=1) > 1).tolist():
        if not (control := shares[row, counted[row] & (table.schedule.arms[row] == Arm.CONTROL)]).size:
            continue
        usual, requests = np.median(control), lack.requests[row]
        counting = CLEAR_COUNT * ratio(np.sqrt(requests * control.mean() + 1), requests)
        noise = np.maximum(CLEAR_DIP * np.median(np.abs(control - usual)), counting)
        excess = shares[row] - usual
        failed = counted[row] & (excess > np.maximum(noise, bearable))
        if time := unsurvived(stay[row], failed, counted[row] & ~failed):
            found[row] = time, float(np.median(excess[failed & (stay[row] >= time)]))
    hidden = {row: weights[row] * excess for row, (_, excess) in found.items()}
    if sum(hidden.values()) <= bearable:
        return None
    row = max(hidden, key=hidden.__getitem__)
    others = f", and {len(found) - 1:,} more clusters did the like" * (len(found) > 1)
    finding = (
        f"After {time_before(table, found[row][0])} on treatment, {table.clusters[row]} left "
        f"{_percent(found[row][1])} more of its requests {lack.state} than under control{others}. A launch "
        "would get that far."
    )
    return Check(lack.check, table.doubt, finding, lack.step)


def _by_arm(schedule: Schedule, shares: Floats, requests: Floats) -> str:
    treatment, control = (
        _percent(np.average(shares[own], weights=requests[own])) if requests[own].any() else "not counted"
        for own in (schedule.arms == Arm.TREATMENT, schedule.arms == Arm.CONTROL)
    )
    return f"{treatment} in treatment, {control} in control"


def _percent(share: float | Floats) -> str:
    return f"{amount(100 * float(share), digits=2)}%"
