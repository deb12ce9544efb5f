"""A verdict on a run in which treatment was suspended.

A suspended request ran control, so it is no evidence about treatment, and the numbers leave out its pair. But
only treatment is ever suspended, and only when things are bad. So that answer has lost the incidents that
fell on treatment, and kept those on control. A verdict for shipping must therefore also stand with every
request counted under its scheduled arm, where an incident weighs on both alike and any effect is diluted.
"""

from collections.abc import Callable, Collection
from dataclasses import replace

import numpy as np

from switchback.analysis.inputs.table import Floats, Table
from switchback.analysis.report import SHIPPABLE
from switchback.analysis.verdicts.checklist import PASSED, Case, Finding
from switchback.analysis.verdicts.set_aside import best_pairs, described

MOST_SUSPENDED = 0.0125
"""Of a pair's requests under treatment. It is the share that the check `contamination` bears."""
_AGAINST = ("harmful", "worse")


def suspended_pairs(suspended: Floats, requests: Floats, first_block: int) -> frozenset[int]:
    """The arrays are by cluster and block, and zero in control's blocks."""
    own, whole = (each.sum(axis=0).reshape(-1, 2).sum(axis=1) for each in (suspended, requests))
    return frozenset((first_block // 2 + np.flatnonzero(own > MOST_SUSPENDED * whole)).tolist())


def weigh_suspensions(
    found: Case, table: Table, as_scheduled: Callable[[], Case], without: Callable[[Collection[int]], Case]
) -> Case:
    """The numbers to judge, with their check. `found` is from `table`. `without` leaves out more pairs."""
    if not (pairs := table.suspended_pairs):
        return found.checked(suspended_pairs=PASSED)
    note = f"Treatment was suspended in {len(pairs):,} of {table.pairs:,} pairs, where requests ran control."
    other = found if found.verdict in _AGAINST else as_scheduled()
    if other is not found and _shows_harm(other):
        note = f"{note} The numbers count them as treatment, so the harm may be larger."
        return other.checked(suspended_pairs=Finding(notes=(note,)))
    finding = _check_left_out(found, other, table, without) if found.verdict in SHIPPABLE else PASSED
    finding = replace(finding, notes=(f"{note} The numbers leave those pairs out.",))
    return found.with_numbers(suspended_pairs=len(pairs)).checked(suspended_pairs=finding)


def _shows_harm(case: Case) -> bool:
    """Suspended requests have no histogram, so only a mean or a ratio of them can."""
    means = (row for row in case.numbers.metrics if row.name == row.metric)
    return case.verdict in _AGAINST and any(row.verdict == case.verdict for row in means)


def _check_left_out(
    found: Case, other: Case, table: Table, without: Callable[[Collection[int]], Case]
) -> Finding:
    """`other` has the suspended requests counted as treatment."""
    pairs, how = table.suspended_pairs, "With the suspended requests counted as treatment"
    # Counted so, they still have no tail. So each quantile must also stand without its best pairs.
    onsets = [{pair} for pair in sorted(pairs) if pair - 1 not in pairs]
    quantiles = (row for row in found.numbers.metrics if row.name != row.metric)
    for best in dict.fromkeys(frozenset(best_pairs(table, found.verdict, row, onsets)) for row in quantiles):
        if other.verdict == found.verdict:
            other, how = without(best), "Without two of treatment's best pairs for each"
    if other.verdict == found.verdict:
        return PASSED
    reason = f"A suspension takes only treatment's bad hours away. {how}, the verdict is {described(other)}."
    cause = "that rests on the pairs in which treatment was suspended or paused"
    if other.verdict == "withheld":
        reasons = reason, *other.earned.reasons
        return Finding(objection="bars", cause=cause, reasons=reasons, next_steps=other.next_steps)
    step = "Let the experiment run." if found.numbers.running else "Run a new experiment."
    return Finding(objection="delays", cause=cause, reasons=(reason,), next_steps=(step,))
