"""The verdict on one metric's mean: its interval, and the checks that it must pass."""

import numpy as np
from msgspec.structs import replace

from switchback.analysis.checks.biases import Biases
from switchback.analysis.checks.data_loss import DataLoss
from switchback.analysis.checks.joined import check_joined, check_left
from switchback.analysis.estimates.answer import Answer
from switchback.analysis.estimates.breakdown import by_cluster, by_slice
from switchback.analysis.estimates.intervals import MIN_PAIRS, Look
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.report import Check, Interval, MetricResult
from switchback.analysis.verdicts.rows import Trust, allowing_for_loss, answered, concluded, launch_checks
from switchback.analysis.verdicts.rule import is_large_regression

MIN_UNCONFOUNDED_PAIRS = 12


def mean_result(
    measure: Measure, loss: DataLoss, row: MetricResult, look: Look
) -> tuple[MetricResult, Trust]:
    """The trust leaves out the evidence for a launch, since each statistic needs its own."""
    biases = Biases(measure)
    answer = Answer(biases, measure.effect, biases.holds, look, beside=biases.beside)
    row = replace(
        row,
        control=biases.launch.washouts.control,
        control_error=measure.control_error(look),
        ceiling=measure.ceiling,
    )
    row = answered(measure, row, answer, look.interval(measure.effect))
    row = row if biases.fades else _with_earlier_regression(measure, row)
    # Loss comes before the biases, since it can look like one.
    checks = [
        *_check_tosses(measure),
        *loss.checks(),
        *biases.checks,
        *filter(None, [check_joined(measure), check_left(measure)]),
    ]
    if measure.table.primary_quantile is None:
        row, bounds = allowing_for_loss(loss, row)
        checks += bounds
    elif not measure.guardrails:
        checks += loss.check_left_out()  # The primary quantile's mean is a guardrail like any other.
    trust = Trust(tuple(checks), biases)
    checks += launch_checks(measure, row, answer, look.interval(measure.effect))
    row = replace(row, checks=tuple(checks), clusters=by_cluster(measure, look), slices=by_slice(measure))
    return concluded(row, row.checks), trust


def _check_tosses(measure: Measure) -> list[Check]:
    if not (pattern := measure.table.schedule.pattern):
        return []
    finding = f"{pattern[0].upper()}{pattern[1:]}. A fair coin seldom falls like that."
    step = "Run a new experiment, with a fair coin for the order of every pair."
    return [Check("tosses", "failed", finding, step)]


def _with_earlier_regression(measure: Measure, row: MetricResult) -> MetricResult:
    """The intervals of all early looks hold at once, so a large regression that one has proved stays proved.

    A later interval can be the wider one only at first, when the ramp's pairs drop out of it.
    """
    table, effect = measure.table, row.short_blocks.effect
    seems = is_large_regression(replace(row, short_blocks=Interval(effect, effect, effect)))
    if seems and not is_large_regression(row) and not measure.guardrails:
        for pairs in range(MIN_PAIRS, min(table.pairs, MIN_UNCONFOUNDED_PAIRS)):
            then = Measure(table.first(pairs), measure.name)
            if then.enough and not order_is_confounded(then):
                earlier = replace(row, short_blocks=Look(final=False).interval(then.effect))
                if is_large_regression(earlier):
                    return replace(earlier, basis="short_blocks").showing(earlier.short_blocks)
    return row


def order_is_confounded(measure: Measure) -> bool:
    """A few tosses fall alike too often for an interim look's error, and a trend then has no scatter.

    Nor has a neighbour's effect, if all of them fell with its tosses, or all against.
    """
    contrast = measure.contrast
    if measure.table.stage == "planned_end" or not MIN_PAIRS <= contrast.pairs < MIN_UNCONFOUNDED_PAIRS:
        return False
    signs = contrast.signs[np.argmax(contrast.shares)]
    if not signs.min() < 0 < signs.max():
        return True
    used = contrast.used.any(axis=0)
    for _, treated in measure.table.neighbours_treated:
        cells = contrast.differences(np.broadcast_to(treated, contrast.seen.shape))
        if abs(np.sign((contrast.weights * cells).sum(axis=0)[used]).mean()) == 1:
            return True
    return False
