"""Which variant of the schedule keeps a new experiment apart from its neighbours.

Two experiments whose holds fall together cannot be told apart, whatever the analysis does. Every schedule is
known in advance, so each variant is scored by how much of its pattern the neighbours' patterns leave
unexplained. The choice sees no measurement, and is stored, so the schedule stays fixed and seeded in advance.

The first variant has the soonest verdict, and is kept unless another is clearly better. Neighbours keep their
own schedules, and gain as much from the choice as the new experiment does.
"""

from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from switchback.analysis.inputs.neighbours import overlapping
from switchback.analysis.inputs.table import Floats, Integers
from switchback.schedule.assignment import Design, arms
from switchback.schedule.durations import UNITS_US
from switchback.schedule.experiment import Experiment
from switchback.schedule.versions import ExperimentRecord

VARIANTS = 64
HOURS = 28 * 24
"""Only so many of a longer run are compared."""
LAG_HOURS = 4
"""An effect that follows its arm so slowly is the hardest to see."""
CLEARLY_BETTER = 1.15
COST_OF_A_DAY = 0.03
"""Of the score, for each day by which the longest hold ends later, since nothing ships before then."""
RIDGE = 0.05
"""Of a neighbour's sum of squares. A hundred of them could explain any pattern, but few of them act."""

_HOUR_US = UNITS_US["h"]


def kept_apart(experiment: Experiment, records: Iterable[ExperimentRecord]) -> Experiment:
    """A new experiment, with its variant chosen. One that has no variants or no neighbours is unchanged.

    So is one with quiet times, since those decide where its holds can lie.
    """
    if (design := experiment.design).quiet:
        return experiment
    if not (design.direct_pairs and (others := overlapping(ExperimentRecord.begin(experiment), records))):
        return experiment
    hours_us = np.arange(experiment.start_us, experiment.end_us, _HOUR_US)[:HOURS]
    theirs = np.stack([_pattern(_held_by(each, hours_us)) for each in others])
    gram = theirs @ theirs.T
    explained = np.linalg.solve(gram + np.diag(RIDGE * gram.diagonal() + 1e-9), theirs)
    longest = next(design.rounds())

    def score(variant: int) -> float:
        own = replace(design, variant=variant)
        whole = next((each for each in own.rounds() if each.hold > each.second_hold), None)
        if not whole or whole.hold < longest.hold:
            return 0.0
        ours = _pattern(_held(own, hours_us - experiment.start_us))
        days_later = (whole.start - longest.start) * design.block_us / UNITS_US["d"]
        return float(ours @ ours - (explained @ ours) @ (theirs @ ours)) * (1 - COST_OF_A_DAY * days_later)

    scores = [score(each) * (1 if each else CLEARLY_BETTER) for each in range(VARIANTS)]
    return replace(experiment, variant=int(np.argmax(scores)))


def _held_by(record: ExperimentRecord, hours_us: Integers) -> Floats:
    grid, held = record.experiment, np.zeros(len(hours_us))
    end_us = min(each for each in (record.end_us, record.halted_us) if each is not None)
    for version, blocks in record.spans():
        within = (grid.start_of(blocks.start) <= hours_us) & (
            hours_us < min(grid.start_of(blocks.stop), end_us)
        )
        if within.any():
            held[within] = _held(version.experiment.design, hours_us[within] - grid.start_us)
    return held


def _held(design: Design, times_us: Integers) -> Floats:
    """At these times from its start: the busiest cluster's arm in a hold, or a half in short pairs."""
    blocks, held = times_us // design.block_us, np.full(len(times_us), 0.5)
    for each in design.rounds(int(blocks[0]), int(blocks[-1]) + 1):
        if (arm := design.first_arm(each)) is None:
            arm = arms(design, design.matches[0][0], each.start, 1)[0]
        for half, (start, count) in enumerate(each.holds):
            held[(start <= blocks) & (blocks < start + count)] = arm ^ half
    for first, end in design.quiet:
        held[(first <= blocks) & (blocks < end)] = 0
    return held


def _pattern(held: Floats) -> Floats:
    lagged = np.convolve(held, np.exp(-np.arange(6 * LAG_HOURS) / LAG_HOURS))[: len(held)]
    return np.asarray(lagged - lagged.mean())
