"""When a block may seal, and when a stream stops being waited for. Every such rule is here.

A block may seal when:

1. each stream on the roster has a watermark past its end, has ended, or is missing;
2. `NEWBORN_WAIT_US` has passed since its end, since the last of those reports, and since its owner's start;
3. no Hello that is still queued comes from a stream born before its end;
4. the block before it has sealed; and
5. if an agent has been taking record calls, its clients have had their time, and the wait has passed again.

Rule 2 is for nodes born during a cut of the network, which need not be long enough for anyone to notice.
A cut that hides such a node also holds up its neighbours' reports, so the last report comes after the cut
has healed, and the newborn node registers within the wait.

Rule 5 is for an agent that restarts. While it runs, its own watermark gives its clients their time.

In a cluster of several shards, all this must have held in every one before any closes its part of the seal.
`server.ingest.joint_sealing` has the order in which they do so.

Silence and waits are measured in worked time, which stands still while the shard has no working owner. Nor is
the last `blind_us` any stream's silence, since a door may have kept it from the owner for that long.
"""

from collections import Counter
from collections.abc import Container, Iterable, Iterator, Mapping
from math import inf
from typing import NamedTuple

from switchback.clock import SECOND_US
from switchback.ledger.records import Dropped
from switchback.ledger.roster import RosterEntry
from switchback.ledger.shards import FIRST
from switchback.ledger.state import State
from switchback.schedule.experiment import DEFAULT_MISSING_AFTER_US, Experiment
from switchback.schedule.plan import BlockPlan
from switchback.schedule.versions import ExperimentRecord
from switchback.timing import (
    BATCH_INTERVAL_US,
    LONGEST_REQUEST_US,
    NEWBORN_WAIT_US,
    RECORD_WINDOW_US,
    report_window_us,
)

AWAY_US = 3 * SECOND_US
"""A stream that owes a report and is heard more often than this is catching up."""
_LAST_STEP_US = max(BATCH_INTERVAL_US + AWAY_US, RECORD_WINDOW_US + NEWBORN_WAIT_US)
"""So long after a block's end, only its wait for newborn nodes can still need a step."""


class Waiting(NamedTuple):
    plan: BlockPlan
    streams: list[str]


def due(
    state: State,
    queued: Container[str] = (),
    unregistered_born_us: float = inf,
    most: float = inf,
    blind_us: float = 0,
) -> Iterator[BlockPlan]:
    """The blocks that may seal now, in order. It changes nothing.

    `queued` are streams with messages not yet applied. The oldest of them that is not on the roster was born
    at `unregistered_born_us`. It gives the first `most` of each experiment.
    """
    stuck: set[str] = set()
    found: Counter[str] = Counter()
    answers: dict[tuple[int, int, int], bool] = {}

    def awaits_any(plan: BlockPlan) -> bool:
        """Experiments whose blocks are alike share one look through the roster."""
        if (key := (plan.start_us, plan.end_us, plan.missing_after_us)) not in answers:
            answers[key] = any(awaited(state, plan, queued, blind_us))
        return answers[key]

    for tally in [each for each in state.tallies if each.plan.end_us <= state.at_us]:
        plan = tally.plan
        if (
            plan.experiment in stuck
            or found[plan.experiment] >= most
            or state.at_us < _soonest_us(state, plan)
            or state.worked_us < tally.held_until_worked_us
            or unregistered_born_us < plan.end_us
            or awaits_any(plan)
        ):
            stuck.add(plan.experiment)
        else:
            found[plan.experiment] += 1
            yield plan


def awaited(state: State, plan: BlockPlan, queued: Container[str] = (), blind_us: float = 0) -> Iterator[str]:
    """The streams that the block must still wait for. Silence is normal until a report is overdue."""
    early, end_us = state.at_us < _reported_us(plan) + _clients_us(state, plan) + AWAY_US, plan.end_us
    for stream_id, stream in state.roster.streams.items():
        if stream.watermark_us < end_us and stream.owes(plan):
            patience_us = AWAY_US if stream.marked else max(AWAY_US, plan.missing_after_us) + blind_us
            if early or state.worked_us - stream.heard_worked_us < patience_us or stream_id in queued:
                yield stream_id


def waiting(state: State) -> Iterator[Waiting]:
    """The blocks that have ended but are not sealed, and whom each waits for."""
    yield from (Waiting(part.plan, []) for part in state.parts if state.start == FIRST)
    for tally in state.tallies:
        if tally.plan.end_us <= state.at_us:
            yield Waiting(tally.plan, list(awaited(state, tally.plan)))


def unscheduled(state: State, records: Mapping[str, ExperimentRecord]) -> list[Dropped]:
    """The blocks that one of several shards must give up, since the others may never open them.

    A halt is dated before it commits. If it commits late, it ends its experiment before blocks that a shard
    has opened meanwhile.
    """
    return [
        Dropped(plan.experiment, plan.block)
        for plan in state.unsealed()
        if (record := records.get(plan.experiment)) and plan.block >= record.blocks
    ]


def gone(
    state: State, experiments: Iterable[Experiment], left_worked_us: dict[str, int], blind_us: float = 0
) -> Iterator[str]:
    """Silent streams whose last grant has run out, and for which none of `experiments` would still wait.

    `left_worked_us` is when each one's last connection ended, if that is known. Its grant is no later.
    """
    experiments = list(experiments)
    waits_us = [each.missing_after_us for each in experiments]
    waits_us += [tally.plan.missing_after_us for tally in state.tallies]
    lease_us = max((experiment.lease_us for experiment in experiments), default=0)
    silence_us = max(AWAY_US, lease_us, max(waits_us, default=DEFAULT_MISSING_AFTER_US))
    for stream in state.roster.silent_since(state.worked_us - silence_us - blind_us):
        if state.worked_us - left_worked_us.get(stream, -lease_us) >= lease_us:
            yield stream


def next_step_us(state: State, transit_us: int) -> int | None:
    """The next time at which a step may start a block's wait for newborn nodes, or end it.

    Reports are expected `transit_us` after they are cut. For a while, steps then follow that far apart if
    one is still awaited, since each moment that it lies untaken delays the seal.
    """
    next_us: int | None = None
    long_ago_us = state.at_us - transit_us - _LAST_STEP_US
    for tally in state.by_end.tallies:
        if next_us and next_us <= tally.plan.end_us:
            break
        if tally.plan.end_us < long_ago_us and tally.held_until_worked_us <= state.worked_us:
            continue
        held_us = state.at_us + tally.held_until_worked_us - state.worked_us
        expected_us = _reported_us(tally.plan) + transit_us
        if expected_us <= state.at_us < expected_us + AWAY_US and any(awaited(state, tally.plan)):
            expected_us = state.at_us + transit_us
        times_us = next_us or 0, expected_us, max(held_us, _soonest_us(state, tally.plan))
        next_us = min((time_us for time_us in times_us if time_us > state.at_us), default=None)
    return next_us


def note_resumed(state: State) -> None:
    """The shard has a working owner again, so nodes may be about to register."""
    state.held_until_worked_us = state.worked_us + NEWBORN_WAIT_US
    for tally in state.tallies:
        tally.held_until_worked_us = state.held_until_worked_us


def note_report(state: State, stream: RosterEntry, until_us: float, held_back_us: int = 0) -> None:
    """Call before a stream's watermark moves to `until_us`. One that closes reports for ever.

    The wait runs from the report's arrival, or else a backlog would drain by one wait for each few blocks.
    """
    wait_ends_us = state.worked_us - held_back_us + NEWBORN_WAIT_US
    for tally in state.by_end.ending(stream.watermark_us, until_us) if stream.ended_us is None else ():
        if tally.held_until_worked_us < wait_ends_us:
            tally.held_until_worked_us = wait_ends_us


def _soonest_us(state: State, plan: BlockPlan) -> int:
    return plan.end_us + _clients_us(state, plan) + NEWBORN_WAIT_US


def _clients_us(state: State, plan: BlockPlan) -> int:
    """The time that agents' clients have after the block, and by which those agents' reports lag.

    An agent hands out stamps until its next report is due, and a request may end long after its stamp.
    """
    since_us = plan.start_us - LONGEST_REQUEST_US - BATCH_INTERVAL_US
    has_clients = state.served_apps_us is not None and state.served_apps_us >= since_us
    return RECORD_WINDOW_US * has_clients


def _reported_us(plan: BlockPlan) -> int:
    """Every connected node has cut its report by then."""
    return plan.end_us + report_window_us(plan.end_us - plan.start_us)
