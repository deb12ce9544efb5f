"""The verdict on one metric's mean: its interval, and the checks that it must pass."""

import numpy as np
from msgspec.structs import replace

from switchback.analysis import carry_over
from switchback.analysis.breakdown import by_cluster, by_slice
from switchback.analysis.intervals import MIN_PAIRS, Estimate, Look
from switchback.analysis.measure import TOLERANCE, Measure
from switchback.analysis.report import Check, MetricResult, Verdict
from switchback.analysis.rows import Trust, concluded, decide
from switchback.analysis.table import Table
from switchback.analysis.unseen import Unseen

HOLDS_SHARE = 0.05
"""Of the error, for an answer from the holds. It is given only when a test picks it out, often by chance."""
MIN_UNCONFOUNDED_PAIRS = 12


def mean_result(measure: Measure, row: MetricResult, look: Look) -> tuple[MetricResult, Trust]:
    short = measure.effect
    bias = measure.holds.bias
    held = bias and Estimate(short.value + bias.value, max(short.se, bias.se), min(short.df, bias.df))
    agreement = carry_over.check_holds(measure)
    interval = short_interval = look.interval(short)
    held_interval = look.with_share(HOLDS_SHARE).interval(held)
    relative, control = look.interval(measure.relative), measure.control

    from_holds = held is not None and agreement.status == "failed"
    if held and from_holds:
        interval = held_interval
        relative = look.with_share(HOLDS_SHARE).interval(measure.relative and held.times(1 / abs(control)))
        checks = [carry_over.check_hold_drift(measure, TOLERANCE * abs(held.value))]
        row = replace(row, reasons=(f"{agreement.finding} So this answer comes from the long holds.",))
        row = replace(row, next_steps=(agreement.next_step,), basis="long_holds")
    else:
        checks = [carry_over.check_slices(measure), carry_over.check_previous_arm(measure), agreement]
    unseen = Unseen(measure)
    checks += unseen.checks()

    verdict = decide(interval, row)
    if verdict != "undecided":
        checks += unseen.check_bounds(interval, verdict)
        if not from_holds and (wait := _awaiting_holds(measure.table, verdict, held, row)):
            checks.append(wait)
    trust = Trust(tuple(checks), from_holds)
    row = replace(
        row,
        control=control,
        effect=interval.effect,
        low=interval.low,
        high=interval.high,
        relative=relative,
        checks=(*checks, agreement) if from_holds else tuple(checks),
        short_blocks=short_interval,
        long_holds=held_interval,
        clusters=by_cluster(measure, look),
        slices=by_slice(measure),
    )
    return concluded(row, trust), trust


def _awaiting_holds(table: Table, verdict: Verdict, held: Estimate | None, row: MetricResult) -> Check | None:
    """Nobody should stop early on a verdict that the remaining holds could overturn."""
    if table.stage != "running" or not table.schedule.rounds:
        return None
    if decide(Look(final=True).interval(held), row) == verdict:
        return None
    return Check(
        "awaiting_holds",
        "suspect",
        f"The short blocks alone say `{verdict}`, but slow carry-over can mislead them, and the long holds "
        "have not confirmed it yet.",
        "Let the experiment run. The verdict comes when the holds confirm it, or at the planned end.",
    )


def order_is_confounded(measure: Measure) -> bool:
    """A few tosses fall alike too often for an interim look's error, and a trend then has no scatter."""
    contrast = measure.contrast
    if measure.table.stage == "planned_end" or not MIN_PAIRS <= contrast.pairs < MIN_UNCONFOUNDED_PAIRS:
        return False
    signs = contrast.signs[np.argmax(contrast.shares)]
    return not (signs.min() < 0 < signs.max())
