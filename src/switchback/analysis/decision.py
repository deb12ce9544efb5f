"""From a table to the experiment's verdict. `results` and `analyze` both end here."""

import math

from msgspec.structs import replace

from switchback.analysis.intervals import MIN_PAIRS, Look
from switchback.analysis.measure import Measure
from switchback.analysis.report import Interval, MetricResult, Results
from switchback.analysis.rows import Trust, concluded, decide, quantile_result
from switchback.analysis.table import Table
from switchback.analysis.unseen import Unseen
from switchback.analysis.verdict import mean_result, order_is_confounded
from switchback.schedule.durations import format_duration

POWER_Z = 2.9
"""An effect of this many standard errors has an 80% chance of a verdict at the planned end."""
LIMITS = ("carry_over", "long_holds", "hold_carry_over", "silenced")
"""A verdict comes with what these checks could not rule out."""


def analyze(table: Table) -> Results:
    look = Look(final=table.stage == "planned_end")
    guardrails = sum(1 + len(series.metric.quantiles) for series in table.series.values()) - 1
    guardrail_look = look.with_share(1 / max(guardrails, 1))
    primary = Measure(table, table.primary)
    rows = _metric(primary, table.primary, look, guardrail_look)
    for name in table.series:
        if name != table.primary:
            rows += _metric(Measure(table, name, len(table.series) - 1), name, guardrail_look, guardrail_look)

    first = replace(rows[0], primary=True)
    reasons, steps = list(first.reasons), list(first.next_steps)
    needed = _needed_pairs(primary, first)
    if first.verdict == "undecided":
        steps += [] if _never_recorded(primary) else _waiting_steps(table, first, needed)
    elif first.verdict != "withheld":
        limits = (check for check in first.checks if check.name in LIMITS or check.bears)
        reasons += [check.finding for check in limits if check.status in ("passed", "untested")]
    reasons += [
        f"Guardrail: the {row.statistic} of {row.metric} is worse, by {row.effect:+.3g}."
        for row in rows[1:]
        if row.verdict == "worse"
    ]
    schedule = table.schedule
    return Results(
        primary=table.primary,
        effect=first.effect,
        low=first.low,
        high=first.high,
        verdict=first.verdict,
        reasons=tuple(reasons),
        next_steps=tuple(dict.fromkeys(steps)),
        basis=first.basis,
        look="final" if look.final else "interim",
        design="independent" if not schedule.paired else "paired_with_holds" if schedule.rounds else "paired",
        pairs=table.pairs,
        planned_pairs=table.planned_pairs,
        needed_pairs=needed,
        needed_us=needed * 2 * table.block_us if needed and table.block_us else None,
        metrics=(first, *rows[1:]),
    )


def _metric(measure: Measure, name: str, mean_look: Look, quantile_look: Look) -> list[MetricResult]:
    metric = measure.series.metric
    blank = MetricResult(metric=name, statistic="mean", better=metric.better, margin=metric.margin)
    if order_is_confounded(measure):
        mean_look, quantile_look = mean_look.unbounded(), quantile_look.unbounded()
    if measure.enough:
        mean, trust = mean_result(measure, blank, mean_look)
    else:
        trust = Trust(tuple(Unseen(measure).checks()) if measure.table.pairs >= MIN_PAIRS else ())
        few = f"Numbers need {MIN_PAIRS} usable pairs of blocks. There are {measure.contrast.pairs}."
        if _never_recorded(measure):
            few += f" No valid, confirmed value of {name} was recorded after a washout."
            step = (
                f"Check that nodes are in these clusters (`switchback status`), and record a number named "
                f"exactly {name}. `switchback blocks` counts what they sent, and what was excluded."
            )
            blank = replace(blank, next_steps=(step,))
        mean = concluded(replace(blank, checks=trust.checks, reasons=(few,)), trust)
    quantiles = [quantile_result(measure, blank, q, quantile_look, trust) for q in metric.quantiles]
    return [mean, *quantiles]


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
    bias = measure.holds.bias if row.basis == "long_holds" else None
    distance = max(abs(row.effect), (row.margin or 0) - abs(row.effect))
    error = POWER_Z * (bias or measure.effect).se
    if error >= 1000 * distance:
        return None
    return max(math.ceil(pairs * (error / distance) ** 2) - pairs, 1)


def _waiting_steps(table: Table, row: MetricResult, needed: int | None) -> list[str]:
    def span(pairs: int) -> str:
        time = f" ({format_duration(2 * pairs * table.block_us)})" if table.block_us else ""
        return f"{pairs:,} {'pair' if pairs == 1 else 'pairs'} of blocks{time}"

    steps = []
    left = (table.planned_pairs or 0) - table.pairs
    if table.stage == "running" and left > 0:
        steps.append(f"The end is {span(left)} away.")
    if needed and row.effect is None:
        short = table.stage != "running"
        steps.append(f"Run at least {span(MIN_PAIRS)}." if short else f"Numbers appear after {span(needed)}.")
    elif needed and table.stage == "running":
        steps.append(f"If the estimate is right, a verdict needs about {span(needed)} from now.")
    elif needed:
        steps.append(f"If the estimate is right, run a new experiment of about {span(table.pairs + needed)}.")
    if row.effect is not None and row.margin is None and (row.low or 0) <= 0 <= (row.high or 0):
        steps.append("To be able to get `no_difference`, set a margin: the smallest effect that matters.")
    return steps
