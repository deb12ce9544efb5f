"""Harm among the requests that no estimate counts: the excluded ones, and the washout.

A crash unconfirms the very cache that crashed, so its errors are excluded. They cannot enter an estimate,
since nobody knows which arm served them, but they can stop a verdict that favours treatment. One incident may
be an accident, so it must be grave: enough to make the whole of treatment twice as bad. Lesser harm must
repeat. A cold cache is expected in the washout, so harm there must be tenfold, and in a guardrail.
None of it counts while it is within a guardrail's margin.
"""

import numpy as np

from switchback.analysis.checks.by_arm import gap_by_arm
from switchback.analysis.estimates.measure import Measure
from switchback.analysis.estimates.quantiles import highest_value
from switchback.analysis.inputs.table import Floats, Totals, ratio
from switchback.analysis.report import Check
from switchback.analysis.verdicts.headline import amount
from switchback.wire.stamp import Arm

REPEATED_ERROR = 0.005
GRAVE = 2
GRAVE_IN_WASHOUT = 10
CLEAR = 5
"""Harm must be this many standard errors of the effect, so that a stray error or two is not harm."""
_STEP = (
    "`switchback blocks NAME --cluster CLUSTER --block N` tells that block's story. Find out whether the "
    "change caused it, fix that, and run the experiment again."
)


def check_uncounted(measure: Measure, tolerance: float) -> Check | None:
    """Repeated harm is borne up to `tolerance` a request. None if the table has no such requests."""
    series = measure.series
    if series.excluded is None or series.washout is None:
        return None
    harm = _Harm(measure, series.excluded)
    finding = harm.finding("were excluded")
    if harm.is_grave(GRAVE, measure.counts + series.excluded.counts):
        return Check("uncounted_harm", "failed", finding, _STEP)
    if measure.guardrails:
        washout = _Harm(measure, series.washout)
        if washout.is_grave(GRAVE_IN_WASHOUT, series.washout.counts):
            return Check("uncounted_harm", "failed", washout.finding("fell in the washout"), _STEP)
    requests = measure.counts + series.excluded.counts
    gap = gap_by_arm(measure.table.schedule, ratio(harm.by_block, requests), requests)
    passed = Check("uncounted_harm", "passed", "No sign of harm among the requests that were left out.")
    if gap is None or gap.value <= 0:
        return passed
    return measure.judge("uncounted_harm", gap, REPEATED_ERROR, tolerance, finding, _STEP) or passed


class _Harm:
    def __init__(self, measure: Measure, totals: Totals) -> None:
        self._measure, self._totals = measure, totals
        self._lower = measure.series.metric.better == "lower"
        self.by_block: Floats = (1 if self._lower else -1) * (totals.sums - totals.counts * measure.control)
        """How much worse these requests were than control's counted ones, in all."""

    def is_grave(self, times: float, requests: Floats) -> bool:
        """Whether it makes treatment that many times as bad as control, over these requests."""
        measure, arms = self._measure, self._measure.table.schedule.arms
        control, treatment = (
            float(self.by_block[arms == arm].sum() / max(requests[arms == arm].sum(), 1)) for arm in Arm
        )
        in_all = treatment * requests[arms == Arm.TREATMENT].sum()
        usual = self._usual()
        return bool(
            usual + treatment >= times * (usual + max(control, 0))
            and (not measure.guardrails or treatment - max(control, 0) > measure.harm_margin)
            and in_all > CLEAR * measure.effect.se * measure.counts.sum() / 2
        )

    def finding(self, fate: str) -> str:
        measure, table = self._measure, self._measure.table
        treated = np.where(table.schedule.arms == Arm.TREATMENT, self.by_block, -np.inf)
        worst = np.unravel_index(treated.argmax(), treated.shape)
        count, total = self._totals.counts[worst], self._totals.sums[worst]
        cause = "" if table.exclusion_causes is None else table.exclusion_causes[worst]
        return (
            f"Treatment did harm to {measure.name} in requests that {fate}, which no estimate counts. The "
            f"worst was block {table.first_block + worst[1]} of {table.clusters[worst[0]]}"
            f"{cause and f', where {cause}'}: {count:,.0f} such requests averaged "
            f"{amount(total / max(count, 1))}, against control's {amount(measure.control)}."
        )

    def _usual(self) -> float:
        """How bad control is: its distance from zero, or if higher is better, from the best value seen."""
        control, histograms = self._measure.control, self._measure.series.histograms
        if self._lower:
            return abs(control)
        return min(abs(control) / 2, max(highest_value(histograms) - control, 0) if histograms else np.inf)
