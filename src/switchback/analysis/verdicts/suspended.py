"""A verdict on a run in which treatment was suspended.

A suspended request ran control, so it is no evidence about treatment, and the numbers leave out its pair. But
only treatment is ever suspended, and only when things are bad. So that answer has lost the incidents that
fell on treatment, and kept those on control. A verdict for shipping must therefore also stand with every
request counted under its scheduled arm, where an incident weighs on both alike and any effect is diluted.
"""

from collections.abc import Callable, Collection

import numpy as np
from msgspec.structs import replace

from switchback.analysis.inputs.table import Floats, Table
from switchback.analysis.report import Conclusion, Results
from switchback.analysis.verdicts.guardrails import SHIPPABLE
from switchback.analysis.verdicts.headline import announced
from switchback.analysis.verdicts.set_aside import best_pairs, described

MOST_SUSPENDED = 0.0125
"""Of a pair's requests under treatment. It is the share that the check `contamination` bears."""
_AGAINST = ("harmful", "worse")


def suspended_pairs(suspended: Floats, requests: Floats, first_block: int) -> frozenset[int]:
    """The arrays are by cluster and block, and zero in control's blocks."""
    own, whole = (each.sum(axis=0).reshape(-1, 2).sum(axis=1) for each in (suspended, requests))
    return frozenset((first_block // 2 + np.flatnonzero(own > MOST_SUSPENDED * whole)).tolist())


def despite_suspensions(
    found: Results,
    table: Table,
    as_scheduled: Callable[[], Results],
    without: Callable[[Collection[int]], Results],
) -> tuple[Results, list[str]]:
    """The results, and notes to add. `found` is from `table`, and `without` leaves out more pairs."""
    if not (pairs := table.suspended_pairs):
        return found, []
    note = f"Treatment was suspended in {len(pairs):,} of {table.pairs:,} pairs, where requests ran control."
    notes = [f"{note} The numbers leave those pairs out."]
    found = replace(found, suspended_pairs=len(pairs))
    if found.verdict in _AGAINST:
        return found, notes
    other, how = as_scheduled(), "With the suspended requests counted as treatment"
    # Suspended requests have no histogram, so only a mean or a ratio of them can show harm.
    if other.verdict in _AGAINST and any(
        r.verdict == other.verdict and r.name == r.metric for r in other.metrics
    ):
        return other, [f"{note} The numbers count them as treatment, so the harm may be larger."]
    if found.verdict not in SHIPPABLE:
        return found, notes
    # Counted as treatment, they still have no tail. So each quantile must also stand without its best pairs.
    onsets = [{pair} for pair in sorted(pairs) if pair - 1 not in pairs]
    quantiles = (row for row in found.metrics if row.name != row.metric)
    for best in dict.fromkeys(frozenset(best_pairs(table, found, row, onsets)) for row in quantiles):
        if other.verdict == found.verdict:
            other, how = without(best), "Without two of treatment's best pairs for each"
    if other.verdict == found.verdict:
        return found, notes
    reason = f"A suspension takes only treatment's bad hours away. {how}, the verdict is {described(other)}."
    step = "Let the experiment run." if found.running else "Run a new experiment."
    cause = "that rests on the hours in which treatment was suspended"
    primary, *guardrails = found.metrics
    found = replace(found, metrics=(replace(primary, verdict="undecided"), *guardrails))
    if other.verdict == "withheld":
        return announced(
            found, Conclusion("withheld", cause, (reason, *other.reasons), other.next_steps)
        ), notes
    return announced(found, Conclusion("undecided", cause, (reason,), (step,))), notes
