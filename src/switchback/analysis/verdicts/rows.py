"""One statistic's interval and checks, turned into its verdict and the reasons for it."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from msgspec.structs import astuple, replace

from switchback.analysis.checks import biases
from switchback.analysis.checks.biases import Biases
from switchback.analysis.checks.data_loss import DataLoss
from switchback.analysis.checks.evidence import explain
from switchback.analysis.checks.loss_under_load import FIND_THE_CAUSE, Hidden
from switchback.analysis.checks.neighbours import check_neighbours
from switchback.analysis.checks.outlasting import TAIL_SHARE
from switchback.analysis.estimates.answer import Answer
from switchback.analysis.estimates.intervals import Estimate
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.report import Check, Interval, MetricResult
from switchback.analysis.verdicts.checklist import OF_STATUS, ruled
from switchback.analysis.verdicts.guardrails import CLEARED
from switchback.analysis.verdicts.headline import amount
from switchback.analysis.verdicts.lasting import CLEAR, clear_range, in_all, lasting_range
from switchback.analysis.verdicts.rule import (
    decide,
    guard_of,
    harm,
    is_large_regression,
    tolerated,
    verdict_of,
)
from switchback.wire.stamp import Arm


@dataclass(frozen=True)
class Trust:
    """What a metric's mean says about all its statistics."""

    checks: tuple[Check, ...]
    biases: Biases | None = None


def answered(measure: Measure, row: MetricResult, answer: Answer, short: Interval) -> MetricResult:
    """`short` may be wider than the answer knows, by what buckets hide. Every interval then widens alike."""
    plain, control = answer.look.interval(answer.short), row.control or 0.0
    lowest = -control if measure.never_negative and row.control_error else -math.inf

    def widened(interval: Interval) -> Interval:
        ends = zip(astuple(interval), astuple(short), astuple(plain), strict=True)
        return Interval(
            *(None if None in each else max(each[0] + each[1] - each[2], lowest) for each in ends)
        )

    margin, launch = measure.series.metric.margin_at(control), widened(answer.launch)
    behind = measure.contrast.seen if answer.settled else measure.contrast.block_weights > 0
    counts_events = bool(row.ceiling) or (measure.counts_events and row.name == row.metric)
    events_in = float(measure.events.trials[behind].sum()) / measure.events.at_once * counts_events
    hidden = 0.0 if short.low is None else max(harm(short, row)[1] - harm(plain, row)[1], 0)
    row = replace(
        row,
        margin=margin,
        tolerated=tolerated(margin, row, events_in, answer.noise + hidden),
        basis="long_holds" if answer.from_holds else "short_blocks",
        short_blocks=widened(answer.look.interval(answer.short_run)),
        likeliest=widened(answer.likeliest),
        launch=launch,
        long_holds=launch if answer.settled else Interval(),
    ).showing(widened(answer.interval))
    if answer.biases.fades:
        row = _if_the_loss_fades(row, has_settled=answer.settled is not None)
    measured = row.likeliest if answer.settled and answer.look.final else row.interval
    if is_large_regression(row) and decide(measured, row) != "worse":
        return replace(row, basis="short_blocks").showing(row.short_blocks)

    def biased(effect: Estimate, side: float) -> Estimate:
        own, wider = (plain.low, short.low) if side > 0 else (plain.high, short.high)
        return answer.with_minutes(effect).less((own or 0) - (wider or 0))

    # If the effect moves, its steady fit is no short-run effect, and may rest on a few flips of holds.
    table = measure.table
    is_clear = not answer.from_holds or abs(answer.short.z) > CLEAR or table.schedule.sides is not None
    if not (answer.holds and answer.look.of_primary and launch.low is not None and is_clear):
        return row
    declared = table.settles_within_us is not None
    holds = filter(None, (answer.holds, *answer.beside.with_rival))
    ranges = [lasting_range(each, biased, answer.look.final, declared) for each in holds]
    if answer.beside_all:
        ranges.append(clear_range(answer.beside_all[0]))
    return replace(row, lasting=in_all(ranges))


def _if_the_loss_fades(row: MetricResult, has_settled: bool) -> MetricResult:
    """Short blocks then prove no more of a loss than the holds do."""
    of_holds = row.likeliest if row.basis == "long_holds" else row.launch
    proved = max(harm(of_holds, row)[0], 0) if has_settled else 0.0

    def no_surer(interval: Interval) -> Interval:
        return stretched(
            interval, max(harm(interval, row)[0] - proved, 0) * (-1 if row.better == "lower" else 1)
        )

    row = replace(row, short_blocks=no_surer(row.short_blocks))
    return (
        row
        if has_settled
        else replace(row, likeliest=no_surer(row.likeliest)).showing(no_surer(row.interval))
    )


def launch_checks(measure: Measure, row: MetricResult, answer: Answer, short: Interval) -> list[Check]:
    """What stands between this `answered` row and a verdict. If it is a neighbour, nothing else is blamed."""
    evidence = [*filter(None, [explain(answer, row)])]
    if not measure.table.neighbours:
        return evidence
    if not (check := check_neighbours(answer, row, answered(measure, row, answer.alone, short))):
        return evidence
    return [check, *evidence] if check.status == "passed" else [check]


def allowing_for_loss(loss: DataLoss, row: MetricResult) -> tuple[MetricResult, list[Check]]:
    """With room in its interval for an arm that seems to break under strain, whatever the verdict.

    The checks ask whether what was lost could take away the verdict that the row is heading for.
    """
    interval = row.interval if is_large_regression(row) else row.likeliest
    if decide(interval, row) == "undecided" != verdict_of(row):
        half = (row.effect or 0) / 2  # There an effect is as likely to be taken back as to last.
        interval = Interval(row.effect, half, half)
    verdict, control = decide(interval, row), None if row.name == row.metric else row.control
    checks = [] if verdict == "undecided" else loss.check_bounds(interval, verdict, control)
    if row.low is None or not (silenced := loss.silenced(control)):
        return row, checks
    for arm, hidden in silenced.items():
        row = _allowing_for(row, hidden, arm)
    if any(check.name == "silenced" and check.status != "passed" for check in checks):
        return row, checks
    finding = " ".join(f"{hidden.finding}, which the interval allows for." for hidden in silenced.values())
    if decide(row.interval, row) == "undecided" == verdict_of(row):
        return row, [*checks, Check("silenced", "suspect", finding, FIND_THE_CAUSE)]
    return row, [*checks, Check("silenced", "passed", finding, bears=True)]


def guardrail_allowing_for_loss(
    measure: Measure, row: MetricResult, q: float | None, found: list[Hidden], trust: Trust
) -> MetricResult:
    """Its bound allows for what treatment's outages could hide. That proves no harm, and rules none out."""
    if not found or row.low is None:
        return row
    hidden, final = max(found, key=lambda each: each.size), measure.table.stage == "planned_end"
    wider = _allowing_for(row, hidden, Arm.TREATMENT)
    if guard_of(row, final) not in CLEARED or row.verdict == "withheld":
        return wider
    check = check_silenced_tail(measure, row, q, found)
    if not check and guard_of(wider, final) not in CLEARED:
        finding = f"{hidden.finding}: more than the guardrail may leave open."
        check = Check("silenced", measure.table.doubt, finding, FIND_THE_CAUSE)
    check = check or Check("silenced", "passed", f"{hidden.finding}, which the interval allows for.")
    wider = replace(wider, checks=(*row.checks, check), reasons=(), next_steps=())
    return concluded(wider, (*trust.checks * (q is not None), *wider.checks))


def check_silenced_tail(
    measure: Measure, row: MetricResult, q: float | None, found: Iterable[Hidden]
) -> Check | None:
    """A disaster lies beyond any quantile, so enough such requests can take it anywhere."""
    for hidden in found:
        if q is not None and hidden.share > TAIL_SHARE * min(q, 1 - q):
            finding = f"{hidden.sign} could put {hidden.share:.2%} more of its requests beyond {row.name}."
            return Check("silenced", measure.table.doubt, finding, FIND_THE_CAUSE)
    return None


def _allowing_for(row: MetricResult, hidden: Hidden, arm: Arm) -> MetricResult:
    return with_room(row, hidden.size if (arm == Arm.TREATMENT) == (row.better == "lower") else -hidden.size)


def with_room(row: MetricResult, move: float) -> MetricResult:
    low, high = row.lasting.low, row.lasting.high
    row = replace(row, lasting=Interval(None, low and low + min(move, 0), high and high + max(move, 0)))
    row = replace(row, launch=stretched(row.launch, move), long_holds=stretched(row.long_holds, move))
    return row.showing(stretched(row.interval, move))


def stretched(interval: Interval, move: float) -> Interval:
    if interval.low is None or interval.high is None:
        return interval
    return replace(interval, low=interval.low + min(move, 0), high=interval.high + max(move, 0))


def concluded(row: MetricResult, checks: Sequence[Check]) -> MetricResult:
    verdict, margin = verdict_of(row), amount(row.margin or 0, row.unit)
    if is_large_regression(row):
        checks = [check for check in checks if check.status == "failed" and check.name not in biases.NAMES]
    failed = [check for check in checks if check.status == "failed"]
    doubts = failed or [check for check in checks if check.status == "suspect"]
    reasons = [*row.reasons, *(check.finding for check in doubts)]
    if doubts:
        verdict = ruled(verdict, (OF_STATUS[check.status] for check in doubts))
    elif row.effect is not None and row.low is None:
        reasons.append(
            "Every pair so far ran its arms in the same order, or in step with another experiment's, so a "
            "trend or that experiment would look like an effect."
        )
    elif row.effect is not None and verdict == "undecided":
        inside = "no margin is set" if row.margin is None else f"is not inside the margin of {margin}"
        reasons.append(f"The interval includes zero, and {inside}.")
    elif verdict == "no_difference":
        reasons.append(f"The whole interval is inside the margin of {margin}.")
    elif row.effect is not None and decide(row.interval, row) == "undecided":
        lasts = ", and the holds favour its lasting over its being taken back, however it settles"
        reasons.append(
            f"The effect is clear{lasts * (not is_large_regression(row))}. The interval is stricter than "
            "that, and still includes zero."
        )
    elif row.effect is not None:
        side = "above" if row.effect > 0 else "below"
        reasons.append(f"The whole interval is {side} zero, and {row.better} is better.")
    steps = dict.fromkeys((*(check.next_step for check in doubts), *row.next_steps))
    return replace(row, verdict=verdict, reasons=tuple(reasons), next_steps=tuple(steps))
