"""What a verdict must say, and when it must be withheld, if it was measured from a central store.

A store cannot tell an eviction from a deploy. So churn is harmless unless the coin seems to decide it. A flip
that replaces pods does so in both directions. The agent leaves out those that a washout only scales in.
"""

import numpy as np

from switchback.analysis.checks.by_arm import CLUSTERS_ERROR, Lean
from switchback.analysis.inputs.moments import bunched
from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import Floats, Table
from switchback.analysis.verdicts.checklist import PASSED, Finding
from switchback.wire.stamp import Arm

ERROR = 0.005
"""Of the sign test, for each arm. It takes eight tosses against none."""
_STEP = "`switchback blocks` names the series. Find out how that arm ends their processes, and run again."
_READ_BACK = (
    "Measurements from a central store have no request's stamp. Their arms rest on each target's agent "
    "having read its setting back at that time."
)
_SCHEDULED = (
    "Measurements from a central store have no request's stamp. Their arms rest on what agents read back, "
    "and on every app's having vouched for the settings that it applies. Nothing vouches for a process that "
    "has no client, or asks through an agent's port."
)


def check_vanished(panel: Panel, table: Table) -> Finding:
    """With a note on what the arms rest on."""
    assert table.kept is not None
    blocks = range(table.first_block, table.first_block + 2 * table.pairs)
    absences = panel.absences(table.clusters, blocks)
    is_central, vanished = absences.central * table.kept > 0, absences.vanished * table.kept
    if not is_central.any():
        return PASSED
    by_apps = (where for names, where in panel.applied(table.clusters, blocks) if names is None)
    note = _SCHEDULED if any((where & is_central).any() for where in by_apps) else _READ_BACK
    bunches = [*bunched(absences.vanished_moments.astype(np.int64) * table.kept, vanished)]
    leans = (_lean(table, vanished, arm) or _timed(table, bunches, arm) for arm in Arm)
    if reasons := tuple(filter(None, leans)):
        cause = "series vanish more often under one arm"
        return Finding(objection="taints", cause=cause, reasons=reasons, next_steps=(_STEP,), notes=(note,))
    churn = f"{_counts(table, vanished)} That may be ordinary churn."
    return Finding(notes=(note, churn) if vanished.any() else (note,))


def _lean(table: Table, vanished: Floats, arm: Arm) -> str:
    if min(each(table.schedule, vanished, arm).chance for each in (Lean.of, Lean.of_surges)) <= ERROR:
        return f"Series vanish mostly under {arm.label}. {_counts(table, vanished)}"
    if not (rows := Lean.in_clusters(table.schedule, vanished, arm)):
        return ""
    own = vanished * (np.arange(len(table.clusters)) == rows[0])[:, None]
    return f"In {table.clusters[rows[0]]}, series vanish mostly under {arm.label}. {_counts(table, own)}"


def _timed(table: Table, bunches: list[Floats], arm: Arm) -> str:
    """Churn keeps no time, so it cannot drown a crash that follows each flip. See `moments`."""
    schedule = table.schedule
    for blocks in bunches:
        if Lean.of(schedule, blocks, arm).chance <= CLUSTERS_ERROR or Lean.in_clusters(schedule, blocks, arm):
            control, treatment = (int(blocks[schedule.arms == each].sum()) for each in Arm)
            return (
                f"Series vanish at the same time into blocks on {arm.label}: in {treatment:,} treatment and "
                f"{control:,} control blocks."
            )
    return ""


def _counts(table: Table, vanished: Floats) -> str:
    control, treatment = (int(vanished[table.schedule.arms == arm].sum()) for arm in Arm)
    return f"Series vanished {treatment:,} times under treatment and {control:,} under control."
