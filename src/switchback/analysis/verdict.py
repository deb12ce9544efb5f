"""The verdict on one metric's mean: its interval, and the checks that it must pass."""

import numpy as np
from msgspec.structs import replace

from switchback.analysis.breakdown import by_cluster, by_slice
from switchback.analysis.checks.biases import Biases
from switchback.analysis.checks.data_loss import DataLoss
from switchback.analysis.checks.evidence import confirm
from switchback.analysis.intervals import MIN_PAIRS, Look
from switchback.analysis.measure import Measure
from switchback.analysis.report import MetricResult
from switchback.analysis.rows import Trust, concluded, decide

MIN_UNCONFOUNDED_PAIRS = 12


def mean_result(measure: Measure, row: MetricResult, look: Look) -> tuple[MetricResult, Trust]:
    """The trust leaves out the evidence for a launch, since each statistic needs its own."""
    biases, short, loss = Biases(measure), measure.effect, DataLoss(measure)
    interval = biases.answer(short, look)
    checks = [*loss.checks(), *biases.checks]  # Loss comes first, since it can look like a bias.
    if (verdict := decide(interval, row)) != "undecided":
        checks += loss.check_bounds(interval, verdict)
    trust = Trust(tuple(checks), biases)
    if verdict != "undecided" and not measure.guardrails:
        checks.append(confirm(biases, short, verdict, row))
    row = replace(
        row,
        control=measure.control,
        effect=interval.effect,
        low=interval.low,
        high=interval.high,
        relative=look.interval(measure.relative),
        basis="long_holds" if biases.from_holds else "short_blocks",
        checks=tuple(checks),
        short_blocks=look.interval(short),
        long_holds=look.interval(biases.settled(short) if biases.follows_holds else None),
        clusters=by_cluster(measure, look),
        slices=by_slice(measure),
    )
    return concluded(row, Trust(row.checks)), trust


def order_is_confounded(measure: Measure) -> bool:
    """A few tosses fall alike too often for an interim look's error, and a trend then has no scatter."""
    contrast = measure.contrast
    if measure.table.stage == "planned_end" or not MIN_PAIRS <= contrast.pairs < MIN_UNCONFOUNDED_PAIRS:
        return False
    signs = contrast.signs[np.argmax(contrast.shares)]
    return not (signs.min() < 0 < signs.max())
