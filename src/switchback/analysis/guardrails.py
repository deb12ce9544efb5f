"""What the guardrails make of the primary metric's verdict.

A guardrail is harmed when its whole interval is worse than its margin. It is blind when it has no numbers, or
they cannot be trusted, and then nothing may ship. One that is merely undecided stands in nobody's way, unless
it leans towards harm at an early look, whose intervals are too wide to prove that yet.
"""

import math

from msgspec.structs import replace

from switchback.analysis.checks.data_loss import FLEET_CHECKS
from switchback.analysis.headline import amount, cause_of, change_of
from switchback.analysis.report import Conclusion, Interval, MetricResult, Verdict
from switchback.analysis.table import DEFAULT_HARM_SHARE

SHIPPABLE = ("better", "no_difference")
LEANING = 1 / 6
"""Of the width of an early look's interval. That is a little over one standard error, and more at first."""


def as_guardrail(row: MetricResult, primary: MetricResult) -> MetricResult:
    """Harm stands whatever a check doubts, unless the doubt is about the primary metric's own values."""
    margin = _margin(row)
    trusted = row.verdict == "worse" or row.metric != primary.metric
    if trusted and _harm(Interval(row.effect, row.low, row.high), row)[0] > margin:
        reason = f"The whole interval is worse than the margin of {amount(margin, row.unit)}."
        doubts = [check.finding for check in row.checks if check.status == "failed"]
        return replace(row, verdict="harmful", reasons=(reason, *doubts), next_steps=())
    failed = [check for check in primary.checks if check.name in FLEET_CHECKS and check.status == "failed"]
    if failed and row.verdict != "withheld":
        return replace(row, verdict="withheld", reasons=tuple(check.finding for check in failed))
    return row


def conclude(primary: MetricResult, guardrails: list[MetricResult], running: bool, final: bool) -> Conclusion:
    # That the other statistics of a worse metric are worse too is no second finding.
    guardrails = [row for row in guardrails if row.metric != primary.metric or primary.verdict != "worse"]
    if harmed := [row for row in guardrails if row.verdict == "harmful"]:
        reasons = [f"Treatment {change_of(row)}. {' '.join(row.reasons)}" for row in harmed]
        if primary.verdict in ("better", "worse"):
            reasons.append(f"On the primary metric it is {primary.verdict}: it {change_of(primary)}.")
        step = "Find out how the change does this harm, and fix that before you test it again."
        return Conclusion("harmful", f"it {change_of(harmed[0])}", tuple(reasons), (step,))

    first = Conclusion(primary.verdict, cause_of(primary), primary.reasons, primary.next_steps)
    doubts = [doubt for row in guardrails if (doubt := _doubt(row, primary, running, final))]
    if doubts and primary.verdict in SHIPPABLE:
        first = min(doubts, key=lambda doubt: doubt.verdict != "withheld")
    reasons = [reason for each in (first, *doubts) for reason in each.reasons]
    reasons += [f"Guardrail: treatment {change_of(row)}." for row in guardrails if row.verdict == "worse"]
    steps = [step for each in (first, *doubts) for step in each.next_steps]
    return replace(first, reasons=tuple(reasons), next_steps=tuple(steps))


def _doubt(row: MetricResult, primary: MetricResult, running: bool, final: bool) -> Conclusion | None:
    """What this guardrail makes of a verdict for shipping, if it stands in the way of one."""
    name = f"the guardrail {row.name}"
    reasons = (f"On {name}: {' '.join(row.reasons)}",)
    if row.metric != primary.metric and any(check.status == "failed" for check in row.checks):
        return Conclusion("withheld", f"{name} cannot be trusted: {cause_of(row)}", reasons, row.next_steps)
    if row.name == row.metric and primary.count and not row.count:
        return Conclusion("withheld", f"{name} has no valid data", reasons, row.next_steps)
    if row.name == row.metric and row.low is None and primary.low is not None:
        verdict: Verdict = "undecided" if running else "withheld"
        return Conclusion(verdict, f"{name} has too little valid data", reasons, row.next_steps)
    least, most = _harm(Interval(row.effect, row.low, row.high), row)
    if primary.verdict in SHIPPABLE and min(most, max(least, _harm(row.short_blocks, row)[0])) > _margin(row):
        reason = f"The guardrail {row.name} is harmed in the short run, and that may last."
        return Conclusion("undecided", f"{name} may be harmed", (reason, *reasons), row.next_steps)
    if (
        primary.verdict in SHIPPABLE
        and not final
        and (least + most) / 2 - LEANING * (most - least) > _margin(row)
    ):
        reason = f"Treatment seems to {change_of(row, ('lower', 'raise'))}, which is too early to be sure of."
        return Conclusion("undecided", f"{name} may be harmed", (reason,), row.next_steps)
    return None


def _margin(row: MetricResult) -> float:
    return DEFAULT_HARM_SHARE * abs(row.control or 0) if row.margin is None else row.margin


def _harm(interval: Interval, row: MetricResult) -> tuple[float, float]:
    """The least and the most that the interval allows."""
    if interval.low is None or interval.high is None:
        return -math.inf, math.inf
    return (interval.low, interval.high) if row.better == "lower" else (-interval.high, -interval.low)
