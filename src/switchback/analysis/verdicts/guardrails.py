"""What the guardrails make of the primary metric's verdict. `rule` says where each one stands."""

from msgspec.structs import replace

from switchback.analysis.checks.data_loss import FLEET_CHECKS
from switchback.analysis.report import SHIPPABLE, Check, Conclusion, MetricResult, Verdict
from switchback.analysis.verdicts.amounts import size_of
from switchback.analysis.verdicts.headline import cause_of, change_of, worst_case_of
from switchback.analysis.verdicts.losses import explanations
from switchback.analysis.verdicts.rule import guard_of, harm, harm_margin_of, tail_harm

CLEARED = ("safe", "bounded")
"""Every other standing is in the way of shipping."""


def as_guardrail(row: MetricResult, primary: MetricResult, final: bool) -> MetricResult:
    """Harm stands whatever a check doubts, unless that explains it or is about the primary metric."""
    guard, margin = guard_of(row, final), harm_margin_of(row)
    row = replace(row, guard=guard, margin=margin if row.control is not None else row.margin)
    # If the primary metric is worse in the short run, so is its own tail, and that waits for the same holds.
    in_tail = tail_harm(row) and primary.verdict != "withheld" and harm(primary.short_blocks, primary)[0] <= 0
    stands = row.verdict == "worse" or in_tail or row.metric != primary.metric
    if guard == "harmed" and stands and not explanations(row.checks):
        reason = f"It is surely worse by more than the margin of {size_of(row, margin)}."
        doubts = [check.finding for check in row.checks if check.status == "failed"]
        if harm(row.interval, row)[0] <= margin and not tail_harm(row):
            row = row.showing(row.likeliest if harm(row.likeliest, row)[0] > margin else row.short_blocks)
        return replace(row, verdict="harmful", reasons=(reason, *doubts), next_steps=())
    failed = [check for check in primary.checks if check.name in FLEET_CHECKS and check.status == "failed"]
    if failed and row.verdict != "withheld":
        row = replace(row, verdict="withheld", reasons=tuple(check.finding for check in failed))
    if row.verdict == "withheld" or (guard in (*CLEARED, "unproven") and _suspicions(row)):
        return replace(row, guard="blind")
    return replace(row, guard="unproven") if guard == "harmed" else row


def conclude(primary: MetricResult, guardrails: list[MetricResult], running: bool) -> Conclusion:
    # That the other statistics of a worse metric are worse too is no second finding.
    guardrails = [row for row in guardrails if row.metric != primary.metric or primary.verdict != "worse"]
    if harmed := [row for row in guardrails if row.verdict == "harmful"]:
        reasons = [f"Treatment {_harm_of(row)}. {' '.join(row.reasons)}" for row in harmed]
        if primary.verdict in ("better", "worse"):
            reasons.append(f"On the primary metric it is {primary.verdict}: it {change_of(primary)}.")
        step = "Find out how the change does this harm, and fix that before you test it again."
        return Conclusion("harmful", f"it {_harm_of(harmed[0])}", tuple(reasons), (step,))

    first = Conclusion(primary.verdict, cause_of(primary), primary.reasons, primary.next_steps)
    doubts = [doubt for row in guardrails if (doubt := _doubt(row, primary, running))]
    if doubts and primary.verdict in SHIPPABLE:
        first = min(doubts, key=lambda doubt: doubt.verdict != "withheld")
        first = replace(first, cause=", and ".join(d.cause for d in doubts if d.verdict == first.verdict))
    reasons = [reason for each in (first, *doubts) for reason in each.reasons]
    reasons += [f"Guardrail: treatment {change_of(row)}." for row in guardrails if row.verdict == "worse"]
    steps = [step for each in (first, *doubts) for step in each.next_steps]
    return replace(first, reasons=tuple(reasons), next_steps=tuple(steps))


def _suspicions(row: MetricResult) -> list[Check]:
    """`launch` is left out: it asks whether the row's own gain is proved, and a guardrail needs none."""
    return [check for check in row.checks if check.status == "suspect" and check.name != "launch"]


def _harm_of(row: MetricResult) -> str:
    return tail_harm(row).removeprefix("It ").removesuffix(".") or change_of(row)


def _doubt(row: MetricResult, primary: MetricResult, running: bool) -> Conclusion | None:
    """What this guardrail makes of a verdict for shipping, if it stands in the way of one."""
    name, limit = f"the guardrail {row.name}", size_of(row, row.tolerated or 0)
    reasons = (f"On {name}: {' '.join(row.reasons)}",)
    if row.metric != primary.metric and any(check.status == "failed" for check in row.checks):
        return Conclusion("withheld", f"{name} cannot be trusted: {cause_of(row)}", reasons, row.next_steps)
    if row.name == row.metric and primary.count and not row.count:
        return Conclusion("withheld", f"{name} has no valid data", reasons, row.next_steps)
    if row.low is None and primary.low is not None:
        verdict: Verdict = "undecided" if running else "withheld"
        lack = "too little valid data" if row.name == row.metric else "no histograms with enough values"
        return Conclusion(verdict, f"{name} has {lack}", reasons, row.next_steps)
    if row.guard == "coarse":
        reason = (
            f"The buckets behind {name} hide {size_of(row, row.resolution or 0)}, so no run can rule out "
            f"harm of {limit}."
        )
        remedy = f"Give {row.metric} finer buckets or a wider `margin`, or leave out that quantile."
        return Conclusion("undecided", f"{name} is too coarse to tell", (reason,), (remedy,), remedy)
    if row.guard in CLEARED or primary.verdict not in SHIPPABLE:
        return None
    if row.verdict == "withheld":
        cause = cause_of(row) or "a check of its mean failed"
        return Conclusion("withheld", f"{name} cannot be trusted: {cause}", reasons, row.next_steps)
    if row.guard == "blind":
        return Conclusion("undecided", f"{name} is in doubt: {cause_of(row)}", reasons, row.next_steps)
    if row.launch.low is None:
        return Conclusion("undecided", f"{name} is known only for the short run", reasons, row.next_steps)
    if not row.tolerated:
        reason = f"Control has {name} at 0, so any share of that is 0, and no run can rule out a harm of 0."
        remedy = f"Give {row.metric} a `margin` in its own units."
        return Conclusion("undecided", f"{name} has a margin of 0", (reason,), (remedy,), remedy)
    most = size_of(row, harm(row.launch, row)[1])
    reason = f"A launch could make {row.name} worse by {most}, and a verdict must rule out {limit}."
    if row.margin is not None and (row.tolerated or 0) > row.margin:
        default = size_of(row, row.margin)
        reason += f" That is the default margin of {default}, with room for noise, since the file gives none."
    if harm(row.launch, row)[1] <= (row.tolerated or 0):
        reason = f"Treatment seems to {change_of(row, ('lower', 'raise'))}, which is too early to be sure of."
    step = f"If that much harm would not matter, give {row.metric} a wider `margin` in a new experiment."
    remedy = "More time will settle that." if running else "A longer run would settle that."
    cause = f"{name} may be harmed, as a launch could {worst_case_of(row)}"
    return Conclusion("undecided", cause, (reason,), (step,), remedy)
