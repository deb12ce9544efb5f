"""Other experiments whose treatments may be the cause of a harm, on its cluster or through a shared backend.

Those that are suspended together each resume at a random instant of their own, which tells them apart. All
that one needs to know of another is in that one's history.
"""

from collections.abc import Iterator, Sequence
from math import inf

from switchback.schedule.suspensions import Suspension
from switchback.schedule.versions import ExperimentRecord
from switchback.server.watch.rules.probes import BLUR_US, age_us, fit, is_prompt
from switchback.server.watch.rules.stages import stage_of

_LATEST = 8
"""Of a neighbour's suspensions, to look at."""
_SAMPLES = 16
_TRIAL_US = 5 * BLUR_US
"""For harm that returns at once to be suspended, and to end."""


def is_confounded(one: Suspension, neighbours: Sequence[ExperimentRecord]) -> bool:
    """Whether another was withdrawn with it, for the same harm or for one that has ended too."""
    return any(
        its.trip.metric == one.trip.metric or its.recovered_us is not None
        for other in neighbours
        for its in _beside(other, one)
    )


def any_beside(one: Suspension, neighbours: Sequence[ExperimentRecord]) -> bool:
    return any(any(_beside(other, one)) for other in neighbours)


def any_halted_for(one: Suspension, neighbours: Sequence[ExperimentRecord]) -> bool:
    return any(its.trip == other.trip for other in neighbours if other.trip for its in _beside(other, one))


def any_just_tried_elsewhere(one: Suspension, neighbours: Sequence[ExperimentRecord], now_us: int) -> bool:
    """Whether another has just resumed, for harm that it showed in another cluster.

    If both do harm, each in its own cluster, two that resume together would excuse each other every time.
    """
    return any(
        its.trip.metric == one.trip.metric and its.worst_cluster != one.worst_cluster
        for other in neighbours
        for its in other.suspensions[-2:]
        if now_us - _TRIAL_US < (its.until_us or 0)
    )


def any_likelier(one: Suspension, tried: Suspension | None, neighbours: Sequence[ExperimentRecord]) -> bool:
    """Whether another explains this harm better, and is on trial for it or has just been withdrawn."""
    own = fit(tried, age_us(one))
    for other in neighbours:
        latest = [its for its in other.suspensions[-_LATEST:] if its.trip.metric == one.trip.metric]
        if not latest or other.halted_us is not None:
            continue
        if (its := latest[-1]).from_us >= one.harmed_us:
            before = latest[-2] if len(latest) > 1 and latest[-2].stage == "returned" else None
            if fit(before, age_us(its)) > own and (before or is_prompt(its)):
                return True
        elif stage_of(its) == "on_trial" and its.worst_cluster == one.worst_cluster:
            since_us = one.harmed_us - (its.until_us or 0)
            if since_us >= 0 and fit(its, since_us) > own:
                return True
    return False


def any_left_by_schedule(one: Suspension, neighbours: Sequence[ExperimentRecord], now_us: int) -> bool:
    """Whether another's treatment ran in the harm, and ended with it. A quick flipper was tried without."""
    assert one.recovered_us is not None
    quarter_us = (one.from_us - one.harmed_us) // 4
    from_us, length_us = one.harmed_us + quarter_us, max(quarter_us, BLUR_US // 2)
    during_us = range(from_us, from_us + length_us, length_us // _SAMPLES)
    return any(
        all(_is_scheduled(other, one.worst_cluster, at_us) for at_us in during_us)
        and not all(_is_scheduled(other, one.worst_cluster, at_us) for at_us in (one.recovered_us, now_us))
        for other in neighbours
    )


def _beside(other: ExperimentRecord, one: Suspension) -> Iterator[Suspension]:
    """Those that began during the same harm, of a treatment that was there when it did."""
    ended_us = (one.recovered_us or one.from_us) + BLUR_US
    for its in other.suspensions[-_LATEST:]:
        if one.harmed_us - BLUR_US <= its.from_us <= ended_us and its.treated_us <= one.harmed_us + BLUR_US:
            yield its


def _is_scheduled(record: ExperimentRecord, cluster: str, at_us: int) -> bool:
    """To run treatment, unless a person had stopped it."""
    block = record.experiment.block_at(at_us)
    if not 0 <= block < record.blocks or (record.halted_us is not None and record.halted_us <= at_us):
        return False
    if any(one.covers(cluster) and one.from_us <= at_us < (one.until_us or inf) for one in record.pauses):
        return False
    experiment = record.version_at(block).experiment
    return cluster in experiment.weights and bool(experiment.assignment()(cluster, block, 1)[0])
