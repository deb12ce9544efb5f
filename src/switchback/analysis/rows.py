"""One statistic's interval and checks, turned into its verdict and the reasons for it."""

from dataclasses import dataclass

import numpy as np
from msgspec.structs import astuple, replace

from switchback.analysis.checks.biases import Biases
from switchback.analysis.checks.evidence import confirm
from switchback.analysis.headline import amount
from switchback.analysis.intervals import MIN_PAIRS, Look
from switchback.analysis.measure import Measure
from switchback.analysis.quantiles import QuantileEffect, across_buckets, quantile_effect, value_step
from switchback.analysis.report import Check, Interval, MetricResult, Verdict


@dataclass(frozen=True)
class Trust:
    """What a metric's mean says about all its statistics."""

    checks: tuple[Check, ...]
    biases: Biases | None = None


def decide(interval: Interval, row: MetricResult) -> Verdict:
    low, high = interval.low, interval.high
    if low is None or high is None:
        return "undecided"
    if row.margin is not None and -row.margin < low and high < row.margin:
        return "no_difference"
    if low > 0 or high < 0:
        return "better" if (low > 0) == (row.better == "higher") else "worse"
    return "undecided"


def concluded(row: MetricResult, trust: Trust) -> MetricResult:
    """`row.relative` says only whether there is to be one."""
    interval = Interval(row.effect, row.low, row.high)
    verdict, margin = decide(interval, row), amount(row.margin or 0, row.unit)
    if row.relative.effect is not None and (control := row.control):
        row = replace(row, relative=Interval(*(each and each / abs(control) for each in astuple(interval))))
    failed = [check for check in trust.checks if check.status == "failed"]
    doubts = failed or [check for check in trust.checks if check.status == "suspect"]
    reasons = [*row.reasons, *(check.finding for check in doubts)]
    if doubts:
        verdict = "withheld" if failed else "undecided"
    elif row.effect is not None and row.low is None:
        reasons.append(
            "Every pair so far ran its arms in the same order, so a trend would look like an effect."
        )
    elif row.effect is not None and verdict == "undecided":
        inside = "no margin is set" if row.margin is None else f"is not inside the margin of {margin}"
        reasons.append(f"The interval includes zero, and {inside}.")
    elif verdict == "no_difference":
        reasons.append(f"The whole interval is inside the margin of {margin}.")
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
    compared = np.asarray(measure.table.schedule.compared.any(axis=0))
    step, kept_bits = value_step(series.sums[:, :100]), series.metric.kept_bits
    found = quantile_effect(histograms.keys, histograms.short[compared], q, look, step, kept_bits)
    return across_buckets(found, *series.edges, compared, q, look) if found and series.edges else found


def quantile_result(measure: Measure, row: MetricResult, q: float, look: Look, trust: Trust) -> MetricResult:
    """A quantile has no slices of its own, so it takes its mean's checks, and its biases in proportion."""
    row = replace(row, statistic=f"p{100 * q:.10g}")
    biases = trust.biases
    found = short_quantile(measure, q, look) if biases else None
    if not (found and biases):
        reason = f"A quantile needs histograms from {MIN_PAIRS} pairs of blocks."
        return concluded(replace(row, reasons=(reason,)), trust)
    scale = abs(found.control / measure.control) if found.clear_of_zero and measure.relative else 1.0
    # The biases move each end as far as they move the plain interval's, so what the buckets hide stays in.
    ends = (found.interval, biases.answer(found.estimate, look, scale), look.interval(found.estimate))
    effect, low, high = (
        None if end is None else end + (moved - plain)
        for end, moved, plain in zip(*map(astuple, ends), strict=True)
    )
    row = replace(
        row,
        control=found.control,
        effect=effect,
        low=low,
        high=high,
        relative=found.interval if found.clear_of_zero else Interval(),
        margin=measure.series.metric.margin_at(found.control),
        basis="long_holds" if biases.from_holds else "short_blocks",
        short_blocks=found.interval,
    )
    verdict = decide(Interval(effect, low, high), row)
    if verdict != "undecided" and not measure.guardrails:
        row = replace(row, checks=(confirm(biases, found.estimate, verdict, row, scale),))
    return concluded(row, Trust((*trust.checks, *row.checks)))
