"""Two tests for carry-over that is quick enough to show in the short blocks.

In the slices, the effect should have stopped moving by the end of the washout. Between blocks, it should not
matter which arm ran before. Carry-over much slower than a block escapes both, because each block is then in
nearly the same state. `launch` measures that.
"""

from typing import NamedTuple

import numpy as np

from switchback.analysis.estimates.contrast import Edges, mean_of_others
from switchback.analysis.estimates.intervals import Estimate
from switchback.analysis.estimates.measure import TOLERANCE, Measure
from switchback.analysis.estimates.washouts import Washouts
from switchback.analysis.inputs.table import NO_ARM, Floats
from switchback.analysis.report import Check
from switchback.analysis.verdicts.headline import amount, signed

SLICES_ERROR = 0.015
PREVIOUS_ARM_ERROR = 0.01
CLOCK_ERROR = 0.01
SHOWN_ERROR = 0.05
STILL_MOVING = 0.2
"""Of a kept window's drift. An effect that makes less of it in the second half has nearly settled."""

_LENGTHEN = (
    "Lengthen the washout until the effect by slice is flat. If it is still moving at the end of the block, "
    "start a new experiment with blocks at least three times as long."
)


class Tested(NamedTuple):
    check: Check
    sign: Estimate | None = None
    """How far the effect moves as it settles."""


def check_slices(measure: Measure, washouts: Washouts) -> Tested:
    if not (edges := measure.edges):
        finding = "With one slice after the washout, carry-over inside a block went untested."
        return Tested(Check("carry_over", "untested", finding))
    drift = _without_the_clock(measure, edges, washouts)
    drift = drift.at_least(measure.contrast.rounding(measure.values))
    finding = (
        "Carry-over seems to outlast the washout: the effect moved after it, by "
        f"{shown(drift)} from the first third of the kept window to the last."
    )
    if failure := measure.judge("carry_over", drift, SLICES_ERROR, measure.tolerance, finding, _LENGTHEN):
        return Tested(failure, drift)
    finding = f"No sign of carry-over after the washout. {could_miss(measure, drift)}"
    if largest(drift) < measure.tolerance:
        finding = "The effect has settled by the end of the washout."
    return Tested(Check("carry_over", "passed", finding), drift)


def _without_the_clock(measure: Measure, edges: Edges, washouts: Washouts) -> Estimate:
    """The effect's move inside a kept window, less what comes in every block, as with an hourly job.

    Quick carry-over moves only after a flip, and slow carry-over goes on from one block to the next.
    """
    contrast, early, late = measure.contrast, measure.values + edges.early, measure.values + edges.late
    drift = contrast.compare(edges.late - edges.early)
    if contrast.schedule.paired and (slow := washouts.across_the_edge(late, late)):
        cells = contrast.differences(edges.late - edges.early)
        # Three blocks in four follow a flip, and a pair has one or two of them.
        quick = contrast.estimate(3 * _flipped(measure)[:, 0::2] * (cells - contrast.by_cluster(cells)))
        if largest(quick) + largest(slow) < abs(drift.value) / 2:
            return quick.plus(slow)
    back = washouts.across_the_edge(late, early)
    if back and back.value * drift.value < 0 and abs(back.value) > back.half_width(CLOCK_ERROR):
        return drift.plus(back.times(min(-drift.value / back.value, 1)))
    return drift


def _flipped(measure: Measure) -> Floats:
    """By cluster and block: 1 if it follows a flip, -1 if it does not, and 0 if nothing came before."""
    arms = measure.table.schedule.arms
    before = np.pad(arms[:, :-1], ((0, 0), (1, 0)), constant_values=NO_ARM)
    return np.where(before == NO_ARM, 0.0, np.where(before == arms, -1.0, 1.0))


def is_fading(measure: Measure, drift: Estimate | None, error: float) -> bool:
    """Whether the effect is clearly moving in treatment's favour, and has not stopped when a block ends."""
    better = 1 if measure.series.metric.better == "higher" else -1
    if not (drift and (edges := measure.edges)):
        return False
    if better * drift.value <= max(drift.half_width(2 * error), TOLERANCE * abs(measure.effect.value)):
        return False
    last_move = 2 * edges.late + edges.early  # From the middle third, since the three add up to nothing.
    excess = measure.contrast.compare(last_move - STILL_MOVING * (edges.late - edges.early))
    return better * excess.value > -excess.half_width(SHOWN_ERROR)


def check_previous_arm(measure: Measure) -> Tested:
    contrast, flipped = measure.contrast, _flipped(measure)
    differences = contrast.differences(measure.values)
    if contrast.schedule.paired:
        # Not the adjusted cells: they hold the block before, and so the carry-over that is being looked for.
        flipped, left = flipped[:, 0::2], differences - contrast.by_cluster(differences)
        # An effect that swings with the hour would drown the test, but the other matches swing with it.
        swing = mean_of_others(left, contrast.used, contrast.schedule.matches[:, 0::2])
        gap = contrast.estimate(*contrast.less(2 * flipped * left, [flipped * swing]))
    else:
        gap = contrast.estimate(
            2 * flipped * contrast.signs * contrast.without_arms(measure.values, differences)
        )
    gap = gap.at_least(contrast.rounding(measure.values))
    finding = (
        "Carry-over seems to reach from one block into the next: the effect differed by "
        f"{shown(gap)} when the block before ran the other arm."
    )
    failure = measure.judge("previous_arm", gap, PREVIOUS_ARM_ERROR, measure.tolerance, finding, _LENGTHEN)
    finding = "No sign that the effect depends on the arm of the block before."
    return Tested(failure or Check("previous_arm", "passed", finding), gap.times(-1))


def shown(estimate: Estimate) -> str:
    return f"{signed(estimate.value)} (give or take {amount(estimate.half_width(SHOWN_ERROR), digits=2)})"


def could_miss(measure: Measure, move: Estimate) -> str:
    size = amount(largest(move), measure.series.metric.unit)
    if measure.events.are_shares and not measure.series.metric.unit:
        size = f"{amount(100 * largest(move))} points"
    return f"The effect on {measure.name} could move by up to {size} without this run showing it."


def largest(estimate: Estimate) -> float:
    return abs(estimate.value) + estimate.half_width(SHOWN_ERROR)
