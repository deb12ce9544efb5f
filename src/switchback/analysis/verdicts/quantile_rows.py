"""One quantile's interval and checks.

1. Its effect comes from its own histograms alone, in which every request counts once.
2. Histograms are merged over clusters, so only the short pairs that have today's clusters count.
3. What histograms lack, such as washouts, can widen its interval and never move it.
"""

import math

import numpy as np
from msgspec.structs import astuple, replace

from switchback.analysis.checks import biases
from switchback.analysis.checks.carry_over import SHOWN_ERROR, shown
from switchback.analysis.checks.outlasting import check_outlasting_tail
from switchback.analysis.checks.tail import check_tail
from switchback.analysis.checks.unbucketed import check_unbucketed, counts_for_holds
from switchback.analysis.estimates.answer import Answer, hull
from switchback.analysis.estimates.intervals import MIN_PAIRS, Look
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
from switchback.analysis.verdicts.guardrails import CLEARED
from switchback.analysis.verdicts.headline import signed
from switchback.analysis.verdicts.lasting import in_all
from switchback.analysis.verdicts.rows import Trust, answered, concluded, launch_checks, stretched, with_room
from switchback.analysis.verdicts.rule import (
    guard_of,
    harm,
    verdict_of,
)

NEXT_TO_NOTHING = 0.01
"""Of a block's requests. With more lost, a pair's blocks are scaled to one size, to keep their mix."""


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
    earlier = histograms.short[:pairs][measure.table.schedule.compared[:, :pairs].any(axis=0)]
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
        row, short_blocks=stretched(row.short_blocks, move), likeliest=stretched(row.likeliest, move)
    )
    wider = with_room(wider, move)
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
        return stretched(interval, worse * max(harm(whole.launch, whole)[1] - harm(interval, row)[1], 0))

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
