"""One statistic's interval and checks, turned into its verdict and the reasons for it."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import astuple, replace

from switchback.analysis.checks import biases
from switchback.analysis.checks.biases import Biases
from switchback.analysis.checks.carry_over import SHOWN_ERROR, shown
from switchback.analysis.checks.data_loss import DataLoss
from switchback.analysis.checks.evidence import explain
from switchback.analysis.checks.loss_under_load import FIND_THE_CAUSE, Hidden
from switchback.analysis.checks.neighbours import check_neighbours
from switchback.analysis.checks.outlasting import TAIL_SHARE, check_outlasting_tail
from switchback.analysis.checks.tail import check_tail
from switchback.analysis.checks.unbucketed import check_unbucketed, counts_for_holds
from switchback.analysis.estimates.answer import Answer, hull
from switchback.analysis.estimates.intervals import MIN_PAIRS, Estimate, Look
from switchback.analysis.estimates.long_run_effect import Beside, LongRunEffect
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.estimates.quantiles import (
    QuantileEffect,
    across_buckets,
    fewest_values,
    quantile_by_block,
    quantile_effect,
    value_step,
)
from switchback.analysis.inputs.table import Flags, Integers
from switchback.analysis.report import SHIPPABLE, Check, Interval, MetricResult
from switchback.analysis.verdicts.checklist import OF_STATUS, ruled
from switchback.analysis.verdicts.guardrails import CLEARED
from switchback.analysis.verdicts.headline import amount, signed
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

NEXT_TO_NOTHING = 0.01
"""Of a block's requests. With more lost, a pair's blocks are scaled to one size, to keep their mix."""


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
    """Short blocks then prove no loss. Only holds can."""

    def to_zero(interval: Interval) -> Interval:
        return _stretched(interval, max(harm(interval, row)[0], 0) * (-1 if row.better == "lower" else 1))

    row = replace(row, short_blocks=to_zero(row.short_blocks))
    if has_settled and row.basis == "long_holds":
        return row
    return replace(row, likeliest=to_zero(row.likeliest)).showing(to_zero(row.interval))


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
    return _with_room(row, hidden.size if (arm == Arm.TREATMENT) == (row.better == "lower") else -hidden.size)


def _with_room(row: MetricResult, move: float) -> MetricResult:
    low, high = row.lasting.low, row.lasting.high
    row = replace(row, lasting=Interval(None, low and low + min(move, 0), high and high + max(move, 0)))
    row = replace(row, launch=_stretched(row.launch, move), long_holds=_stretched(row.long_holds, move))
    return row.showing(_stretched(row.interval, move))


def _stretched(interval: Interval, move: float) -> Interval:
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


def short_quantile(measure: Measure, q: float, look: Look) -> QuantileEffect | None:
    """From the short blocks. None without histograms from enough pairs."""
    series = measure.series
    if not (histograms := series.histograms):
        return None
    compared, whole = _pairs_for_quantiles(measure)
    step, kept_bits = value_step(series.sums[:, :100]), series.metric.kept_bits
    found = quantile_effect(
        histograms.keys, histograms.by_requests(whole).short[compared], q, look, step, kept_bits
    )
    if not (found and series.edges):
        return found
    return across_buckets(
        found, series.edges[0].by_requests(whole), series.edges[1].by_requests(whole), compared, q, look
    )


def _pairs_for_quantiles(measure: Measure) -> tuple[Flags, Flags]:
    """The short pairs that have today's clusters, and the pairs that lost next to nothing."""
    schedule, missing = measure.table.schedule, measure.table.missing
    lost = measure.excluded + measure.invalid + (0 if missing is None else missing * measure.confirmed)
    whole = lost.sum(axis=0) <= NEXT_TO_NOTHING * measure.confirmed.sum(axis=0)
    since = np.arange(measure.table.pairs) >= measure.contrast.complete_from // 2
    return np.asarray(schedule.compared.any(axis=0) & since), np.asarray(whole[0::2] & whole[1::2])


def quantile_result(measure: Measure, row: MetricResult, q: float, look: Look, trust: Trust) -> MetricResult:
    """A quantile has no slices of its own, so it takes its mean's checks."""
    row = replace(row, statistic=f"p{100 * q:.10g}")
    found = short_quantile(measure, q, look) if trust.biases else None
    if not (found and trust.biases and measure.series.histograms):
        reason = (
            f"This quantile needs histograms from {MIN_PAIRS} pairs of blocks, with {fewest_values(q):,} "
            "values under each arm."
        )
        if trust.biases and measure.series.metric.series and not measure.series.histograms:
            reason = f"A quantile needs buckets, and a source of {row.metric} has none, as a summary has not."
            row = replace(row, next_steps=(f"Export {row.metric} as a histogram, or drop its `quantiles`.",))
        return concluded(replace(row, reasons=(reason,), margin=measure.series.metric.margin), trust.checks)
    scale = abs(found.control / measure.control) if found.control_error and measure.clear_of_zero else 1.0
    of_mean, histograms = trust.biases, measure.series.histograms
    counts = counts_for_holds(measure, q)
    launch = of_mean.launch if counts is None else LongRunEffect(measure, counts)
    if counts is not None:
        histograms = histograms.only_in_blocks(counts.sum(axis=0) > 0)

    def answer_from_holds(with_incidents: bool, phases: Integers = launch.phases) -> Answer:
        by_block = quantile_by_block(histograms, q, measure.table.schedule, phases, with_incidents)
        if by_block is not None and (joined := measure.contrast.complete_from):
            by_block[:joined] += (
                _before_the_last_join(measure, q, look, found) * launch.fleet.treated[:joined]
            )
        holds, beside = (None, Beside()) if by_block is None else launch.holds_of(by_block, q)
        return Answer(of_mean, found.estimate, holds, look, scale, beside, of_quantile=True)

    answer = answer_from_holds(with_incidents=False)
    blank = replace(row, control=found.control, control_error=found.control_error)
    row = answered(measure, blank, answer, found.interval)
    if answer.settled and measure.table.neighbours:
        by_themselves = answer_from_holds(with_incidents=False, phases=np.arange(len(launch.phases)))
        row = _in_both(row, answered(measure, blank, by_themselves, found.interval))
    tail = None
    if found.hidden and (edges := measure.series.edges):
        row = replace(row, resolution=found.hidden[row.better == "lower"])
        compared = measure.table.schedule.compared.any(axis=0)
        tail = check_tail(edges[0].keys, edges[0].short[compared], q, row, look)
    checks = (
        *launch_checks(measure, row, answer, found.interval),
        tail,
        check_outlasting_tail(measure, row, q),
        check_unbucketed(measure, row, q),
    )
    row = replace(row, checks=tuple(filter(None, checks)))
    if answer.settled:
        whole = answered(measure, blank, answer_from_holds(with_incidents=True), found.interval)
        row = _allowing_for_incidents(row, whole, look)
    row = _allowing_for_washouts(measure, row, q, of_mean.launch, look)
    return concluded(row, (*trust.checks, *row.checks))


def _in_both(row: MetricResult, plain: MetricResult) -> MetricResult:
    """A neighbour's slow hours may fill the tail of one of our arms, and no term of its own can explain that.

    They cannot do so to the blocks' own quantiles, which give the `plain` row. So a verdict needs both.
    """
    launch = hull(row.launch, plain.launch)
    likeliest, lasting = hull(row.likeliest, plain.likeliest), in_all([row.lasting, plain.lasting])
    wider = replace(row, launch=launch, long_holds=launch, likeliest=likeliest, lasting=lasting)
    return wider.showing(hull(row.interval, plain.interval))


def _before_the_last_join(measure: Measure, q: float, look: Look, found: QuantileEffect) -> float:
    """What the short-run effect on today's clusters has beyond that on the earlier ones."""
    histograms, pairs = measure.series.histograms, measure.contrast.complete_from // 2
    assert histograms
    earlier = histograms.short[:pairs][measure.table.schedule.compared.any(axis=0)[:pairs]]
    then = quantile_effect(histograms.keys, earlier, q, look, 0.0)
    return found.estimate.value - then.estimate.value if then else 0.0


def _allowing_for_washouts(
    measure: Measure, row: MetricResult, q: float, of_mean: LongRunEffect, look: Look
) -> MetricResult:
    """Washouts have sums and no histograms. So where their sums stand out, the quantile is less well known.

    If they have another level, the effect may be as much larger or smaller. If treatment does more there than
    that explains, all of it may fall on the few requests that decide the quantile.
    """
    if row.low is None or row.high is None:
        return row

    def at_any_level(interval: Interval) -> Interval:
        return hull(interval, *(_times(interval, each) for each in of_mean.washouts.levels))

    if measure.series.metric.margin is not None:  # A margin in percent grows with the level.
        row = replace(row, launch=at_any_level(row.launch))
    row = row.showing(at_any_level(row.interval))
    extra = of_mean.unexplained_minutes
    if abs(extra.value) <= max(extra.half_width(biases.BEYOND_CHANCE), measure.least_error):
        return row
    move = math.copysign(abs(extra.value) + extra.half_width(SHOWN_ERROR), extra.value) / min(q, 1 - q)
    wider = replace(
        row, short_blocks=_stretched(row.short_blocks, move), likeliest=_stretched(row.likeliest, move)
    )
    wider = _with_room(wider, move)
    finding = (
        f"Treatment moves the mean of {row.metric} by {shown(extra)} more through its washouts. Those have "
        f"no histograms, so {row.name} could move by {signed(move)} more."
    )
    if _may_ship(wider, look) or verdict_of(wider) == "worse":
        return replace(wider, checks=(*row.checks, Check("minutes", "passed", finding, bears=True)))
    step = "Run a new experiment with a shorter washout, or with a block that keeps to no hour."
    others = (check for check in row.checks if check.name != "launch")
    return replace(wider, checks=(Check("minutes", "suspect", finding, step), *others))


def _times(interval: Interval, factor: float) -> Interval:
    return Interval(*(each and each * factor for each in astuple(interval)))


def _may_ship(row: MetricResult, look: Look) -> bool:
    return verdict_of(row) in SHIPPABLE if look.of_primary else guard_of(row, look.final) in CLEARED


def _allowing_for_incidents(row: MetricResult, whole: MetricResult, look: Look) -> MetricResult:
    """One spell can decide an arm's quantile. It proves nothing, but treatment's own may be its doing.

    So if the `whole` run is worse for treatment, the bound takes in that harm too.
    """
    worse = 1 if row.better == "lower" else -1
    if None in (row.launch.low, whole.launch.low):
        return row
    in_both = in_all([row.lasting, whole.lasting])
    lasting = replace(row.lasting, high=in_both.high) if worse > 0 else replace(row.lasting, low=in_both.low)
    if sum(harm(whole.launch, whole)) <= sum(harm(row.launch, row)):
        return row

    def reaching(interval: Interval) -> Interval:
        return _stretched(interval, worse * max(harm(whole.launch, whole)[1] - harm(interval, row)[1], 0))

    wider = replace(row, launch=reaching(row.launch), long_holds=reaching(row.long_holds), lasting=lasting)
    wider = (
        replace(wider, tolerated=max(row.tolerated or 0, whole.tolerated or 0))
        if _may_ship(row, look)
        else wider
    )
    wider = wider.showing(reaching(row.interval))
    if _may_ship(wider, look) or not _may_ship(row, look):
        return wider
    finding = f"One spell on treatment is bad enough to decide {row.name}. It may be an incident, or a stall."
    step = "Find out what happened in it. If it was an incident, you can set it aside."
    return replace(
        wider,
        checks=(Check("one_spell", "suspect", finding, step), *(c for c in row.checks if c.name != "launch")),
    )
