"""One answer set against the truth, and the targets that more than one suite holds answers to."""

import math
from collections import Counter
from collections.abc import Sequence
from statistics import median
from typing import NamedTuple

from verification.calibration.estimator import Results
from verification.calibration.harness import Figure, share
from verification.calibration.world import Run

NEAR = 0.05
"""An interval is near if it comes within this share of the truth."""


class Answer(NamedTuple):
    truth: float
    low: float
    high: float
    verdict: str
    basis: str
    failed_checks: tuple[str, ...] = ()
    short_run_only: bool = False

    @classmethod
    def of(cls, results: Results, run: Run, statistic: str = "mean") -> "Answer":
        """About the primary metric. With no interval, it rules nothing out."""
        key = run.experiment.primary, statistic
        found = next(each for each in results.metrics if (each.metric, each.statistic) == key)
        low = -math.inf if found.low is None else found.low
        high = math.inf if found.high is None else found.high
        failed = tuple(check.name for check in found.checks if check.status == "failed")
        return cls(run.truths[key], low, high, found.verdict, found.basis, failed, found.launch.low is None)

    @property
    def withheld(self) -> bool:
        return self.verdict == "withheld"

    def comes_within(self, share_of_truth: float) -> bool:
        slack = share_of_truth * abs(self.truth)
        return self.low - slack <= self.truth <= self.high + slack


def withheld(answers: Sequence[Answer], prefix: str = "", most: float | None = None) -> Figure:
    """With the checks that failed in those runs."""
    checks = Counter(check for answer in answers if answer.withheld for check in answer.failed_checks)
    detail = ", ".join(f"{check} {count / len(answers):.1%}" for check, count in checks.most_common(3))
    return Figure(f"{prefix}withheld", share(answer.withheld for answer in answers), most=most, detail=detail)


def sound(answers: Sequence[Answer], prefix: str = "") -> list[Figure]:
    """For experiments with nothing wrong in them."""
    given = [answer for answer in answers if not answer.withheld]
    return [
        Figure(f"{prefix}coverage", share(answer.comes_within(0) for answer in given), least=0.94, most=0.98),
        withheld(answers, prefix, most=0.10),
    ]


def misleading(answers: Sequence[Answer]) -> list[Figure]:
    """For experiments that would mislead a plain estimate. The other figures show how the target was met."""
    honest = share(one.verdict in ("withheld", "undecided") or one.comes_within(NEAR) for one in answers)
    near = share(one.withheld or one.short_run_only or one.comes_within(NEAR) for one in answers)
    widths = [(one.high - one.low) / 2 / abs(one.truth) for one in answers if not one.withheld]
    return [
        Figure("no verdict, or near the truth", honest, least=0.90),
        Figure("no launch interval, or near the truth", near),
        withheld(answers),
        Figure("undecided", share(answer.verdict == "undecided" for answer in answers)),
        Figure(
            "answered from long holds", share(a.basis == "long_holds" and not a.withheld for a in answers)
        ),
        *([Figure("median half-width over the truth", median(widths))] if widths else []),
    ]
