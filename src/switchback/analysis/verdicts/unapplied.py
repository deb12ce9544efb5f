"""No verdict on a change that was never made. Each seal says who applied which settings."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.inputs.table import Floats, Table
from switchback.analysis.verdicts.checklist import PASSED, Finding
from switchback.schedule.experiment import Experiment
from switchback.schedule.rules import suggestion
from switchback.wire.stamp import Arm

MOST_UNAPPLIED = 0.05
"""Of treatment's measurements. Up to this, as when a mistake is mended early, it only dilutes the effect."""
_NAMED = 5
_COMPARE = (
    "Compare the experiment file with the agents' --setting, or with the name that the app gives to "
    "arm() and settings(). `switchback create --check` shows who would apply each setting."
)
_START_AGENTS = "Start the agents first, and run the experiment again."
_FINISH_DEPLOY = (
    "Finish deploying the code that asks for the arm, and run the experiment again. If those nodes only "
    'measure what another applies, give that one role="cache", or have them call arm() too.'
)


class _Lack(NamedTuple):
    measurements: Floats
    """By cluster and block."""
    why: str
    step: str


def check_applied(panel: Panel, table: Table, experiment: Experiment) -> Finding:
    assert table.confirmed is not None
    treated = table.confirmed * (table.schedule.arms == Arm.TREATMENT)
    if not treated.any():
        return PASSED
    applied = panel.applied(table.clusters, _blocks(table))
    settings, notes, reasons, steps, lacking = experiment.changed_settings, [], [], [], []
    if not settings and not any(treated[where].any() for names, where in applied if names is None):
        notes.append(
            "No app asked for this experiment's arm, and its arms have the same settings, so this compares "
            "control with itself."
        )
    for setting in settings or [""]:
        lacks = [each for each in _lacks(setting, treated, panel, table) if each.measurements.any()]
        texts = [_described(setting, each, treated, table) for each in lacks]
        share = sum(each.measurements.sum() for each in lacks) / treated.sum()
        if share > MOST_UNAPPLIED:
            lacking.append(setting)
            reasons += texts
            steps += [each.step for each in lacks]
        else:
            notes += texts
    if not reasons:
        return Finding(notes=tuple(notes))
    cause = "nothing applied the " + (f"setting {' or '.join(lacking)}" if settings else "arm")
    return Finding(
        objection="voids", cause=cause, reasons=tuple(reasons), next_steps=tuple(steps), notes=tuple(notes)
    )


def _blocks(table: Table) -> range:
    return range(table.first_block, table.first_block + 2 * table.pairs)


def _lacks(setting: str, treated: Floats, panel: Panel, table: Table) -> Iterator[_Lack]:
    """No measurement is in two. An empty `setting` stands for the arm itself."""
    places = table.clusters, _blocks(table)
    by_nobody, driven, undriven = (np.zeros(treated.shape, bool) for _ in range(3))
    others = set[str]()
    for names, where in panel.applied(*places):
        if setting and names is not None and setting not in names:
            by_nobody |= where
            others.update(names)
    for names, where in panel.driven(*places):
        if names is not None:
            (driven if setting in names else undriven)[where] = True
    needs_agent = driven.any(axis=1, keepdims=True)
    why = "no agent drove it, and no app asked for the arm." + suggestion(setting, others)
    yield _Lack(treated * by_nobody, why, _COMPARE)
    rest = treated * ~by_nobody
    yield _Lack(rest * (undriven & needs_agent), "the agent that drives it was not running.", _START_AGENTS)
    unasked = np.minimum(rest, panel.tallies(*places).unasked) * ~needs_agent
    yield _Lack(unasked, "their nodes never asked for the arm, though others did.", _FINISH_DEPLOY)


def _described(setting: str, lack: _Lack, treated: Floats, table: Table) -> str:
    clusters = [table.clusters[row] for row in np.flatnonzero(lack.measurements.any(axis=1))]
    more = f" and {len(clusters) - _NAMED} more" * (len(clusters) > _NAMED)
    return (
        f"Nothing applied {setting or 'the arm'} for {lack.measurements.sum() / treated.sum():.1%} of "
        f"treatment's measurements, in {', '.join(clusters[:_NAMED])}{more}: {lack.why}"
    )
