"""From a table to its numbers, and the verdict that they earn. `checklist` decides what stands of it."""

import dataclasses

from msgspec.structs import replace

from switchback.analysis.checks.blind_spots import blind_spots
from switchback.analysis.checks.data_loss import BOUND_CHECKS, FLEET_CHECKS, DataLoss
from switchback.analysis.estimates.intervals import MIN_PAIRS, Look
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.inputs.table import ABANDONED, Table
from switchback.analysis.report import ALL_LEFT_OUT, SHIPPABLE, MetricResult, Results
from switchback.analysis.verdicts.checklist import OF_STATUS, PASSED, Case, could_not_see, decide
from switchback.analysis.verdicts.forecast import needed_pairs, remedy_for, waiting_steps
from switchback.analysis.verdicts.guardrails import as_guardrail, conclude
from switchback.analysis.verdicts.losses import unless_explained
from switchback.analysis.verdicts.margins import without_false_margins
from switchback.analysis.verdicts.quantile_rows import quantile_result
from switchback.analysis.verdicts.rows import (
    Trust,
    allowing_for_loss,
    check_silenced_tail,
    concluded,
    guardrail_allowing_for_loss,
)
from switchback.analysis.verdicts.rule import verdict_of
from switchback.analysis.verdicts.unseen import check_unseen
from switchback.analysis.verdicts.verdict import mean_result, order_is_confounded
from switchback.wire.stamp import Arm

LIMITS = (
    "carry_over",
    "long_holds",
    "shared",
    "minutes",
    "silenced",
    "silent_holds",
    "uncounted",
    "unwatched",
)
"""These say what they could not rule out. That is a caveat, unless the check went untested or it `bears`."""


_OF_A_HISTORY = (
    *("stored_halt", "open_harm", "screen", "harm_watch", "units", "vanished", "edits", "earlier_looks"),
    *("settings", "suspicion", "suspended_pairs", "lost_pairs", "pauses", "unreported", "set_aside"),
)
"""A table by itself was never halted, suspended or edited, and lists only the clusters that it has."""


def analyze(table: Table, of_file: bool = False) -> Results:
    """For a table that has no seals or history behind it."""
    applied = could_not_see("that an arm was not served as the file says" * of_file)
    return decide(case_of(table, of_file).checked(applied=applied, **dict.fromkeys(_OF_A_HISTORY, PASSED)))


def case_of(table: Table, of_file: bool = False) -> Case:
    """With the checks that need only the table."""
    table, margins = without_false_margins(table)
    look = Look(final=table.stage == "planned_end", of_primary=True)
    statistics = sum(1 + len(series.metric.quantiles) for series in table.series.values())
    guardrail_look = Look(look.final, 1 / max(statistics - 1, 1))
    measure = Measure(table, table.primary)
    loss = DataLoss(measure)
    (primary, *rows), covers_us = _metric(measure, loss, table.primary_quantile, look, guardrail_look)
    if verdict_of(primary) == "worse":
        # Nothing can ship now, so the checks ask instead what could have flattered control.
        loss = DataLoss(measure, ahead=Arm.CONTROL)
        (primary, *rows), covers_us = _metric(measure, loss, table.primary_quantile, look, guardrail_look)
    if primary.verdict in SHIPPABLE:
        primary = _with_blind_spots(measure, primary)
    for name in table.series:
        if name != table.primary:
            other = Measure(table, name, len(table.series) - 1)
            rows += _metric(other, loss, None, guardrail_look, guardrail_look)[0]
    primary = replace(primary, primary=True, tolerated=None)
    guardrails = [as_guardrail(row, primary, look.final) for row in rows]

    running = table.running
    conclusion = conclude(primary, guardrails, running)
    needed = needed_pairs(measure, primary)
    if conclusion.verdict == "undecided" and _never_recorded(measure):
        conclusion = replace(conclusion, cause=f"no valid value of {table.primary} has been recorded")
    elif conclusion.verdict == "undecided":
        steps = (*conclusion.next_steps, *waiting_steps(table, primary, needed))
        remedy = conclusion.remedy or remedy_for(table, primary, needed)
        conclusion = replace(conclusion, next_steps=steps, remedy=remedy)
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
        covers_us=covers_us,
        longest_hold_left_us=table.longest_hold_left_us,
        metrics=(primary, *guardrails),
    )
    case = Case(results, conclusion, {"margins": margins})
    return case.checked(**check_unseen(measure, primary, of_file)) if case.verdict in SHIPPABLE else case


def _with_blind_spots(measure: Measure, row: MetricResult) -> MetricResult:
    found = blind_spots(measure)
    row = replace(row, checks=(*row.checks, *found))
    if all(check.status == "passed" for check in found):
        return row
    return concluded(replace(row, reasons=(), next_steps=()), row.checks)


def _metric(
    measure: Measure, primary: DataLoss, first: float | None, first_look: Look, other_look: Look
) -> tuple[list[MetricResult], int | None]:
    """A row for each statistic, and the time on treatment that they cover.

    The mean comes first, unless `first` is one of the quantiles.
    """
    metric, name = measure.series.metric, measure.name
    blank = MetricResult(
        metric=name,
        statistic="ratio" if metric.ratio else "mean",
        better=metric.better,
        unit=metric.unit,
        margin=metric.margin_at(measure.control) if measure.enough else metric.margin,
        count=round(float(measure.counts.sum())),
        inferred=measure.table.series[name].inferred,
    )
    other_look = dataclasses.replace(other_look, at_a_margin=blank.margin is not None)
    first_look = other_look if measure.guardrails else first_look
    loss = DataLoss(measure) if measure.guardrails else primary
    if order_is_confounded(measure):
        first_look, other_look = first_look.unbounded(), other_look.unbounded()
    if measure.enough:
        mean, trust = mean_result(measure, loss, blank, first_look if first is None else other_look)
    else:
        trust = Trust(tuple(loss.checks()) if measure.table.pairs >= MIN_PAIRS else ())
        few = f"Numbers need {MIN_PAIRS} usable pairs of blocks. There are {measure.contrast.pairs}."
        if _never_recorded(measure):
            few += f" No valid, confirmed value of {name} was recorded after a washout."
            names = " and one named ".join(metric.ratio or (name,))
            step = (
                "Check that nodes are in these clusters (`switchback status`), and record a number named "
                f"exactly {names}. `switchback blocks` counts what they sent, and what was excluded."
            )
            if metric.series:
                step = (
                    f"Run `switchback create --check FILE`. It shows what the selector of {name} reads, or "
                    "why agents do not count that, as when two jobs scrape one process."
                )
            elif name == ABANDONED and measure.invalid.any():
                step = (
                    "So that it sees a hang-up, make the middleware the outermost layer of an ASGI app, "
                    "and have a Go handler read its request's body first."
                )
            blank = replace(blank, next_steps=(step,))
        reasons = (few, ALL_LEFT_OUT) if _all_left_out(measure.table) else (few,)
        mean = concluded(replace(blank, checks=trust.checks, reasons=reasons), trust.checks)
    rows: dict[float | None, MetricResult] = {}
    if first is not None:
        rows[first] = _primary_quantile(measure, loss, blank, first, first_look, trust)
    rows[None] = replace(mean, is_share=measure.enough and measure.events.are_shares and not metric.unit)
    rows |= {q: quantile_result(measure, blank, q, other_look, trust) for q in metric.quantiles if q != first}
    for q, row in rows.items():
        if measure.enough and (measure.guardrails or q != first):
            hidden = loss.hidden_in_treatment(primary, None if q is None else row.control)
            rows[q] = guardrail_allowing_for_loss(measure, row, q, hidden, trust)
    return unless_explained([*rows.values()]), trust.biases.covers_us if trust.biases else None


def _primary_quantile(
    measure: Measure, loss: DataLoss, blank: MetricResult, q: float, look: Look, trust: Trust
) -> MetricResult:
    """It takes the mean's checks, but what the lost data could hide is measured against its own interval."""
    trust = dataclasses.replace(trust, checks=tuple(c for c in trust.checks if c.name not in BOUND_CHECKS))
    row = quantile_result(measure, blank, q, look, trust)
    row, bounds = allowing_for_loss(loss, row)
    if row.verdict in SHIPPABLE and not any(check.status in OF_STATUS for check in bounds):
        bounds += filter(None, [check_silenced_tail(measure, row, q, loss.hidden_in_treatment(loss))])
    row = replace(row, checks=(*trust.checks, *row.checks, *bounds))
    return concluded(replace(row, reasons=(), next_steps=()), row.checks) if bounds else row


def _never_recorded(measure: Measure) -> bool:
    return bool(measure.table.pairs) and not (measure.recorded.any() or _all_left_out(measure.table))


def _all_left_out(table: Table) -> bool:
    return bool(table.pairs and table.kept is not None and not table.kept.any())
