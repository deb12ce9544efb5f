"""From a table to the experiment's verdict. `results` and `analyze` both end here."""

import dataclasses
import math

from msgspec.structs import replace

from switchback.analysis.checks.data_loss import BOUND_CHECKS, FLEET_CHECKS, DataLoss
from switchback.analysis.guardrails import as_guardrail, conclude
from switchback.analysis.headline import announced
from switchback.analysis.intervals import MIN_PAIRS, Estimate, Look
from switchback.analysis.measure import Measure
from switchback.analysis.report import Interval, MetricResult, Results
from switchback.analysis.rows import Trust, concluded, decide, quantile_result
from switchback.analysis.table import Table
from switchback.analysis.verdict import mean_result, order_is_confounded
from switchback.schedule.durations import format_duration

POWER_Z = 2.9
"""An effect of this many standard errors has an 80% chance of a verdict at the planned end."""
LIMITS = ("carry_over", "long_holds", "shared", "minutes", "silenced")
"""These say what they could not rule out. That is a caveat, unless the check went untested or it `bears`."""


def analyze(table: Table) -> Results:
    look = Look(final=table.stage == "planned_end")
    statistics = sum(1 + len(series.metric.quantiles) for series in table.series.values())
    guardrail_look = look.with_share(1 / max(statistics - 1, 1))
    measure = Measure(table, table.primary)
    primary, *rows = _metric(measure, table.primary_quantile, look, guardrail_look)
    for name in table.series:
        if name != table.primary:
            rows += _metric(Measure(table, name, len(table.series) - 1), None, guardrail_look, guardrail_look)
    primary = replace(primary, primary=True)
    guardrails = [as_guardrail(row, primary) for row in rows]

    running = table.stage == "running" and not table.halted
    conclusion = conclude(primary, guardrails, running, look.final)
    needed = _needed_pairs(measure, primary)
    if conclusion.verdict == "undecided" and _never_recorded(measure):
        conclusion = replace(conclusion, cause=f"no valid value of {table.primary} has been recorded")
    elif conclusion.verdict == "undecided":
        conclusion = replace(
            conclusion, next_steps=(*conclusion.next_steps, *_waiting_steps(table, primary, needed))
        )
    unblocking = [check for check in primary.checks if check.status in ("passed", "untested")]
    bearing = [c for c in unblocking if c.bears or (c.name in LIMITS and c.status == "untested")]
    if conclusion.verdict not in ("better", "worse", "no_difference"):
        bearing = [check for check in bearing if check.name in FLEET_CHECKS]
    conclusion = replace(conclusion, reasons=(*conclusion.reasons, *(check.finding for check in bearing)))
    schedule = table.schedule
    results = Results(
        primary=primary.name,
        effect=primary.effect,
        low=primary.low,
        high=primary.high,
        caveats=tuple(c.finding for c in unblocking if c.name in LIMITS and c not in bearing),
        running=running,
        basis=primary.basis,
        look="final" if look.final else "interim",
        design="independent" if not schedule.paired else "paired_with_holds" if schedule.rounds else "paired",
        pairs=table.pairs,
        planned_pairs=table.planned_pairs,
        needed_pairs=needed,
        needed_us=needed * 2 * table.block_us if needed and table.block_us else None,
        metrics=(primary, *guardrails),
    )
    return announced(results, conclusion)


def _metric(measure: Measure, first: float | None, first_look: Look, other_look: Look) -> list[MetricResult]:
    """A row for each statistic. The mean comes first, unless `first` is one of the quantiles."""
    metric, name = measure.series.metric, measure.name
    blank = MetricResult(
        metric=name,
        statistic="ratio" if metric.ratio else "mean",
        better=metric.better,
        unit=metric.unit,
        margin=metric.margin_at(measure.control) if measure.enough else metric.margin,
        count=round(float(measure.counts.sum())),
    )
    if order_is_confounded(measure):
        first_look, other_look = first_look.unbounded(), other_look.unbounded()
    if measure.enough:
        mean, trust = mean_result(measure, blank, first_look if first is None else other_look)
    else:
        trust = Trust(tuple(DataLoss(measure).checks()) if measure.table.pairs >= MIN_PAIRS else ())
        few = f"Numbers need {MIN_PAIRS} usable pairs of blocks. There are {measure.contrast.pairs}."
        if _never_recorded(measure):
            few += f" No valid, confirmed value of {name} was recorded after a washout."
            names = " and one named ".join(metric.ratio or (name,))
            step = (
                "Check that nodes are in these clusters (`switchback status`), and record a number named "
                f"exactly {names}. `switchback blocks` counts what they sent, and what was excluded."
            )
            blank = replace(blank, next_steps=(step,))
        mean = concluded(replace(blank, checks=trust.checks, reasons=(few,)), trust)
    others = [quantile_result(measure, blank, q, other_look, trust) for q in metric.quantiles if q != first]
    if first is None:
        return [mean, *others]
    return [_primary_quantile(measure, blank, first, first_look, trust), mean, *others]


def _primary_quantile(
    measure: Measure, blank: MetricResult, q: float, look: Look, trust: Trust
) -> MetricResult:
    """It takes the mean's checks, but what the lost data could hide is measured against its own interval."""
    trust = dataclasses.replace(trust, checks=tuple(c for c in trust.checks if c.name not in BOUND_CHECKS))
    row = quantile_result(measure, blank, q, look, trust)
    trust = dataclasses.replace(trust, checks=(*trust.checks, *row.checks))
    interval = Interval(row.effect, row.low, row.high)
    if (verdict := decide(interval, row)) != "undecided":
        bounds = DataLoss(measure).check_bounds(interval, verdict, row.control)
        trust = dataclasses.replace(trust, checks=(*trust.checks, *bounds))
        row = concluded(replace(row, reasons=(), next_steps=()), trust)
    return replace(row, checks=trust.checks)


def _never_recorded(measure: Measure) -> bool:
    return bool(measure.table.pairs) and not measure.recorded.any()


def _needed_pairs(measure: Measure, row: MetricResult) -> int | None:
    pairs = measure.table.pairs
    if row.verdict != "undecided":
        return None
    if row.effect is None:
        return MIN_PAIRS - measure.contrast.pairs
    if decide(Interval(row.effect, row.low, row.high), row) != "undecided":
        return None
    if row.low is None or row.high is None:
        return None
    distance = max(abs(row.effect), (row.margin or 0) - abs(row.effect))
    # The row's standard error, taking its interval to have as many of them as the short blocks' has.
    unit = Look(final=measure.table.stage == "planned_end").interval(Estimate(0.0, 1.0, measure.effect.df))
    error = POWER_Z * (row.high - row.low) / 2 / (unit.high or math.inf)
    if error >= 1000 * distance:
        return None
    return max(math.ceil(pairs * (error / distance) ** 2) - pairs, 1)


def _waiting_steps(table: Table, row: MetricResult, needed: int | None) -> list[str]:
    def span(pairs: int) -> str:
        time = f" ({format_duration(2 * pairs * table.block_us)})" if table.block_us else ""
        return f"{pairs:,} {'pair' if pairs == 1 else 'pairs'} of blocks{time}"

    steps = []
    left = (table.planned_pairs or 0) - table.pairs
    running = table.stage == "running" and not table.halted
    if running and left > 0:
        steps.append(f"Still to be sealed: {span(left)}.")
    if needed and row.effect is None:
        short = not running or needed > left
        steps.append(f"Run at least {span(MIN_PAIRS)}." if short else f"Numbers need {span(needed)} more.")
    elif needed and running:
        steps.append(f"If the estimate is right, a verdict needs about {span(needed)} from now.")
    elif needed:
        steps.append(f"If the estimate is right, run a new experiment of about {span(table.pairs + needed)}.")
    if row.effect is not None and row.margin is None and (row.low or 0) <= 0 <= (row.high or 0):
        steps.append("To be able to get `no_difference`, set a margin: the smallest effect that matters.")
    return steps
