"""One statistic's interval and checks, turned into its verdict and the reasons for it."""

from dataclasses import dataclass

from msgspec.structs import astuple, replace

from switchback.analysis.headline import amount
from switchback.analysis.intervals import MIN_PAIRS, Look
from switchback.analysis.measure import Measure
from switchback.analysis.quantiles import held_units, quantile_effect, value_step
from switchback.analysis.report import Check, Interval, MetricResult, Verdict


@dataclass(frozen=True)
class Trust:
    """What a metric's mean says about all its statistics."""

    checks: tuple[Check, ...]
    from_holds: bool = False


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


def quantile_result(measure: Measure, row: MetricResult, q: float, look: Look, trust: Trust) -> MetricResult:
    """A quantile has no slices of its own, so it stands or falls with its metric's mean."""
    row = replace(
        row, statistic=f"p{100 * q:.10g}", basis="long_holds" if trust.from_holds else "short_blocks"
    )
    histograms, found = measure.series.histograms, None
    if histograms and measure.enough:
        units = held_units(histograms, measure.table.schedule) if trust.from_holds else histograms.short
        found = quantile_effect(histograms.keys, units, q, look, value_step(measure.series.sums[:, :100]))
    if found:
        effect, low, high = astuple(found.interval)
        row = replace(row, control=found.control, effect=effect, low=low, high=high)
        relative = found.interval if found.clear_of_zero else Interval()
        row = replace(row, relative=relative, margin=measure.series.metric.margin_at(found.control))
    else:
        unit = "rounds of long holds" if trust.from_holds else "pairs of blocks"
        row = replace(row, reasons=(f"A quantile needs histograms from {MIN_PAIRS} {unit}.",))
    return concluded(row, trust)
