"""What a verdict makes of its run's pauses.

Paused requests are suspended ones, so `suspended` sees to it that no incident is taken from treatment alone.
But harm that a pause prevented is in no number, and people pause when things are bad. So:

1. A verdict for shipping says for how long it could not see.
2. A few episodes without treatment pass for incidents. Pauses that overlap make one episode.
3. Nothing ships if more than a few began under treatment, as they would if it were their cause.
4. Nor does it if there are more than a few in all, and they cover much of the run.
5. Nor if any cluster was paused for most of the run. A launch would reach that cluster too, however small.
"""

from switchback.analysis.report import Results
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


def check_pauses(found: Results, record: ExperimentRecord) -> Finding:
    if not (pauses := [each for each in record.pauses if not each.is_restore]):
        return PASSED
    grid, seals, schedule = record.experiment, found.seals, Schedule(record)
    judged = (grid.start_of(seals.first_block), grid.start_of(seals.last_block + 1)) if seals else (0, 0)
    taking = [each for each in pauses if takes_treatment(schedule, each, judged)]
    episodes = _episodes(taking, judged)
    begun = sum(any(takes_treatment(schedule, each, (us, us + 1)) for each in taking) for us, _ in episodes)
    judged_us, paused = judged[1] - judged[0], format_duration(-(-length(episodes) // SECOND_US) * SECOND_US)
    few = max(FEW_EPISODES, judged_us // ONE_EPISODE_IN_US)
    remark = "It is paused now." * (found.running and any(each.until_us is None for each in pauses))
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
    if begun <= few and (len(episodes) <= few or length(episodes) <= MOST_PAUSED * judged_us):
        unseen = (f"harm in the {paused} for which it was paused",) * bool(episodes)
        return Finding(unseen=unseen, remark=remark, notes=notes)
    reason = (
        f"It was paused {len(episodes):,} times, for {paused} in all, and {begun:,} of those began under "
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


def _episodes(pauses: list[Pause], within: Span) -> Spans:
    return common(union((each.from_us, each.until_us or within[1]) for each in pauses), (within,))
