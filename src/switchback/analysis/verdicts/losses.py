"""Which losses stop treatment.

The numbers say whether there is a loss. A check that finds data missing may withhold the verdict, but it
never keeps treatment running, or the treatment that hides the most would run the longest. Only two things do.
One is a measurement that explains the loss. The other, for a loss that is not large, is a doubt that a launch
would have it.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from switchback.analysis.checks.data_loss import DATA_CHECKS
from switchback.analysis.report import Check, MetricResult, Results
from switchback.analysis.verdicts.rule import harm, is_large_regression, verdict_of


def calls_for_halt(found: Results) -> bool:
    """A loss that may yet prove to be within the primary metric's margin can still end as `no_difference`."""
    if found.verdict != "worse":
        return found.verdict == "harmful" or withheld_loss(found) is not None
    primary, *guardrails = found.metrics
    return _is_beyond_margin(primary) or any(row.guard == "harmed" for row in guardrails)


def withheld_loss(found: Results) -> MetricResult | None:
    """The row whose loss stops treatment, in a run that has no verdict."""
    if found.verdict not in ("withheld", "undecided"):
        return None
    for row in found.metrics:
        checks = [check for each in found.metrics if each.metric == row.metric for check in each.checks]
        if verdict_of(row) == "worse" and _is_beyond_margin(row) and not explanations(checks):
            doubts = {check.name for check in checks if check.status in ("suspect", "failed")} - {"launch"}
            if is_large_regression(row) or (doubts and doubts <= DATA_CHECKS):
                return row
    return None


def explanations(checks: Iterable[Check]) -> list[Check]:
    return [check for check in checks if check.explains_loss]


def unless_explained(rows: list[MetricResult]) -> list[MetricResult]:
    """They are one metric's. What explains the loss of its mean is a doubt about its quantiles' too."""
    if not (found := explanations(dict.fromkeys(check for row in rows for check in row.checks))):
        return rows
    rows = [replace(row, checks=tuple(dict.fromkeys((*row.checks, *found)))) for row in rows]
    reasons, steps = tuple(each.finding for each in found), tuple(each.next_step for each in found)
    return [
        replace(row, verdict="undecided", reasons=reasons, next_steps=steps)
        if row.verdict == "worse"
        else row
        for row in rows
    ]


def _is_beyond_margin(row: MetricResult) -> bool:
    return row.margin is None or harm(row.interval, row)[0] > row.margin
