"""What a verdict makes of its run's pauses.

Paused requests are suspended ones, so `suspended` sees to it that no incident is taken from treatment alone.
But harm that a pause prevented is in no number, and people pause when things are bad. So:

1. A verdict for shipping says for how long it could not see.
2. A few episodes without treatment pass for incidents. Pauses that overlap make one episode, but a long
   one on some clusters does not join those that come and go on others.
3. Nothing ships if more than a few began under treatment, as they would if it were their cause.
4. Nor does it if there are more than a few in all, and they cover much of the run.
5. Nor if any cluster was paused for most of the run. A launch would reach that cluster too, however small.
6. Until a pause was stored, only the servers that had heard of it obeyed it. For that time the seals decide.
"""

import math
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from switchback.analysis.inputs.panel import Panel
from switchback.analysis.report import PAUSED_NOW, Results
from switchback.analysis.verdicts.amounts import first_of
from switchback.analysis.verdicts.checklist import PASSED, Finding
from switchback.clock import SECOND_US
from switchback.schedule.durations import format_duration
from switchback.schedule.grants import Schedule
from switchback.schedule.pause_costs import pause_notes, takes_treatment
from switchback.schedule.pauses import Pause
from switchback.schedule.versions import ExperimentRecord
from switchback.spans import Span, Spans, common, length, union

FEW_EPISODES = 3
"""As many as can be set aside."""
ONE_EPISODE_IN_US = 4 * 24 * 3600 * SECOND_US
"""What counts as few in a longer run."""
MOST_PAUSED = 0.05


def as_sealed(record: ExperimentRecord, panel: Panel) -> ExperimentRecord:
    """Without the time in which a pause waited on a server that was away, while nodes ran the schedule."""
    if not record.pauses:
        return record
    return replace(
        record, pauses=tuple(part for each in record.pauses for part in _obeyed(each, record, panel))
    )


def _obeyed(pause: Pause, record: ExperimentRecord, panel: Panel) -> Iterator[Pause]:
    grid, stored_us = record.experiment, pause.stored_us or 0
    waited = range(max(grid.blocks_before(pause.from_us), 0), min(grid.block_at(stored_us), record.blocks))
    if not (waited and (clusters := sorted(filter(pause.covers, record.clusters())))):
        yield pause
        return
    tallies = panel.tallies(clusters, waited)
    is_paused = (tallies.suspended > 0).any(axis=0) | ~panel.sealed(clusters, waited).any(axis=0)
    back = waited.start + max(np.flatnonzero(is_paused).tolist(), default=-1) + 1
    if back == waited.stop or not tallies.confirmed[:, back - waited.start :].any():
        yield pause
        return
    yield replace(pause, until_us=max(grid.start_of(back), pause.from_us + 1))
    if pause.until_us is None or pause.until_us > stored_us:
        yield replace(pause, from_us=stored_us)


def check_pauses(found: Results, record: ExperimentRecord) -> Finding:
    if not (pauses := [each for each in record.pauses if not each.is_restore]):
        return PASSED
    grid, seals, schedule = record.experiment, found.seals, Schedule(record)
    judged = (grid.start_of(seals.first_block), grid.start_of(seals.last_block + 1)) if seals else (0, 0)
    taking = [each for each in pauses if takes_treatment(schedule, each, judged)]
    episodes = _episodes(taking, judged)
    begun = sum(any(takes_treatment(schedule, each, (us, us + 1)) for each in taking) for us, _ in episodes)
    fresh = [each for each in taking if _stops_more(each, taking, schedule)]
    times = max(len(episodes), _most_apart(fresh, judged))
    at_once = [each for each in fresh if takes_treatment(schedule, each, (each.from_us, each.from_us + 1))]
    begun = max(begun, _most_apart(at_once, judged))
    judged_us, paused = judged[1] - judged[0], format_duration(-(-length(episodes) // SECOND_US) * SECOND_US)
    few = max(FEW_EPISODES, judged_us // ONE_EPISODE_IN_US)
    remark = PAUSED_NOW * (found.running and any(each.until_us is None for each in pauses))
    notes = tuple(pause_notes(record, judged[1]))
    if untried := [
        cluster
        for cluster in sorted(schedule.end_blocks)
        if 2 * length(_episodes([each for each in taking if each.covers(cluster)], judged)) > judged_us
    ]:
        return Finding(
            objection="delays",
            cause=f"treatment was paused on {first_of(untried)} for most of the run",
            remark=remark,
            reasons=("Too little shows what treatment does there.",),
            next_steps=("Resume it and let it run for longer, or run a new experiment.",),
            notes=notes,
        )
    if begun <= few and (times <= few or length(episodes) <= MOST_PAUSED * judged_us):
        unseen = (f"harm in the {paused} for which it was paused",) * bool(episodes)
        return Finding(unseen=unseen, remark=remark, notes=notes)
    reason = (
        f"It was paused {times:,} times, for {paused} in all, and {begun:,} of those began under "
        "treatment. No number shows what treatment would have done then."
    )
    longer = f"A longer run may have more pauses: one for every {format_duration(ONE_EPISODE_IN_US)}."
    return Finding(
        objection="delays",
        cause="it was paused so often that treatment's bad hours may be hidden",
        remark=remark,
        reasons=(reason,),
        next_steps=("Find out whether treatment caused what it was paused for.", longer),
        notes=notes,
    )


def _stops_more(pause: Pause, pauses: list[Pause], schedule: Schedule) -> bool:
    """Whether it covered a cluster that no earlier pause had in force."""
    earlier = [each for each in pauses if each.from_us < pause.from_us < (each.until_us or math.inf)]
    return any(
        pause.covers(one) and not any(each.covers(one) for each in earlier) for one in schedule.end_blocks
    )


def _most_apart(pauses: list[Pause], within: Span) -> int:
    """The most of them of which no two touch."""
    count, free_us = 0, -math.inf
    for until_us, from_us in sorted((each.until_us or within[1], each.from_us) for each in pauses):
        if from_us > free_us:
            count, free_us = count + 1, until_us
    return count


def _episodes(pauses: list[Pause], within: Span) -> Spans:
    return common(union((each.from_us, each.until_us or within[1]) for each in pauses), (within,))
