"""The candidates in order, with their intervals."""

import math

from msgspec.structs import replace

from switchback.analysis.candidates.readings import Readings
from switchback.analysis.candidates.report import RankedCandidate, Ranking, Span
from switchback.analysis.candidates.rule import measured_turns
from switchback.schedule.experiment import Experiment

_GROUPS = "winner", "running", "trailed", "guardrail", "failing", "unmeasured", "harmful"


def ranking(experiment: Experiment, readings: Readings, end_block: int) -> Ranking:
    """`experiment` is the latest version. A winner is shown as it stood when it was chosen."""
    screen, metric = experiment.screen, experiment.primary_metric
    assert screen
    if experiment.winner and "harmful" not in screen.steps[-1].dropped.values():
        end_block = min(end_block, screen.steps[-1].judged_blocks)
    rows = {
        name: RankedCandidate(
            name=name,
            settings=its,
            status="winner" if experiment.winner else "running",
            kept=name in experiment.keep,
        )
        for name, its in experiment.candidates.items()
    }
    for step in screen.steps:
        for name, why in step.dropped.items():
            rows[name] = replace(rows[name], status=why, dropped_block=step.first_block)
    for stay in sorted({step.stay for step in screen.steps}):
        effects = readings.effects(
            metric, measured_turns(screen, end_block, stay), experiment.primary_quantile
        )
        control = abs(effects.level(0))
        for arm, name in enumerate(readings.names):
            if arm and (gap := effects.gap(arm, 0)):
                effect, low, high = ends = [gap.value + side * gap.reach(0.025) for side in (0, -1, 1)]
                rows[name] = replace(
                    rows[name],
                    turns=int(effects.turns[arm]),
                    basis="short_blocks" if stay == 1 else "long_stays",
                    effect=effect,
                    low=low,
                    high=high,
                    relative=Span(*(end / control for end in ends)) if control else None,
                )
    sign = 1 if experiment.metrics[metric].better == "lower" else -1

    def place(row: RankedCandidate) -> tuple[int, str, float, str]:
        loss = math.inf if row.effect is None else sign * row.effect
        return _GROUPS.index(row.status), row.basis, loss, row.name

    return Ranking(end_block, tuple(sorted(rows.values(), key=place)))
