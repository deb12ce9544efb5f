"""When a block may seal, and when a stream stops being waited for. Every such rule is here.

A block may seal when:

1. each stream on the roster has a watermark past its end, has ended, or is missing;
2. nodes that the ledger has not heard of have had time to register;
3. no Hello that is still queued comes from a stream born before its end; and
4. the block before it has sealed.

Silence and waits are measured in worked time, which stands still while the shard has no working owner.
"""

from collections.abc import Container, Iterable, Iterator
from math import inf
from typing import NamedTuple

from switchback.ledger.roster import RosterEntry
from switchback.ledger.state import State
from switchback.schedule.experiment import DEFAULT_MISSING_AFTER_US, Experiment
from switchback.schedule.plan import BlockPlan
from switchback.wire.limits import BATCH_INTERVAL_US, RECONNECT_GRACE_US

SETTLE_US = RECONNECT_GRACE_US
"""A node born just before a block's end has this long to register."""
AWAY_US = 3 * BATCH_INTERVAL_US
"""A stream that is heard more often than this is reporting, or catching up."""
LAPSE_US = BATCH_INTERVAL_US * 3 // 2
"""A stream's silence of this length may have been an outage. A shorter one leaves half of `SETTLE_US`."""
LULL_US = 750_000
HEAD_START_US = 1_600_000
"""A cluster that was never wholly silent for `LULL_US` had no outage, and is spared this much of the wait."""


class Waiting(NamedTuple):
    plan: BlockPlan
    streams: list[str]


def due(state: State, queued: Container[str] = (), unregistered_born_us: float = inf) -> Iterator[BlockPlan]:
    """The blocks that may seal now, in order. It changes nothing.

    `queued` are streams with messages not yet applied. The oldest of them that is not on the roster was born
    at `unregistered_born_us`.
    """
    stuck: set[str] = set()
    for tally in list(state.tallies):
        plan = tally.plan
        if (
            plan.experiment in stuck
            or state.at_us < _settled_us(state, plan)
            or state.worked_us < tally.held_until_worked_us
            or unregistered_born_us < plan.end_us
            or any(awaited(state, plan, queued))
        ):
            stuck.add(plan.experiment)
        else:
            yield plan


def awaited(state: State, plan: BlockPlan, queued: Container[str] = ()) -> Iterator[str]:
    """The streams that the block must still wait for."""
    for stream_id, stream in state.roster.streams.items():
        if stream.owes(plan):
            patience_us = AWAY_US if stream.marked else max(AWAY_US, plan.missing_after_us)
            if state.worked_us - stream.heard_worked_us < patience_us or stream_id in queued:
                yield stream_id


def waiting(state: State) -> Iterator[Waiting]:
    """The blocks that have ended but are not sealed, and whom each waits for."""
    for tally in state.tallies:
        if tally.plan.end_us <= state.at_us:
            yield Waiting(tally.plan, list(awaited(state, tally.plan)))


def gone(state: State, experiments: Iterable[Experiment], left_worked_us: dict[str, int]) -> Iterator[str]:
    """Silent streams whose last grant has run out, and for which none of `experiments` would still wait.

    `left_worked_us` is when each one's last connection ended, if that is known. Its grant is no later.
    """
    experiments = list(experiments)
    waits_us = [each.missing_after_us for each in experiments]
    waits_us += [tally.plan.missing_after_us for tally in state.tallies]
    lease_us = max((experiment.lease_us for experiment in experiments), default=0)
    silence_us = max(AWAY_US, lease_us, max(waits_us, default=DEFAULT_MISSING_AFTER_US))
    for stream in state.roster.silent_since(state.worked_us - silence_us):
        if state.worked_us - left_worked_us.get(stream, -lease_us) >= lease_us:
            yield stream


def open_until_us(state: State, summaries: int) -> int | None:
    """The end of the block at which the open blocks come to that many metrics. None if they do not.

    None also while the oldest waits for nodes to register. A stream that was held back for that long
    would seem to return from an outage, and so renew the wait.
    """
    tallies = sorted(state.tallies, key=lambda tally: tally.plan.end_us)
    if tallies and tallies[0].held_until_worked_us <= state.worked_us:
        for tally in tallies:
            if (summaries := summaries - len(tally.plan.metrics)) < 0:
                return tally.plan.end_us
    return None


def next_settled_us(state: State) -> int | None:
    """The next time at which a block will have waited long enough for nodes to register."""
    times_us = [_settled_us(state, tally.plan) for tally in state.tallies]
    return min((time_us for time_us in times_us if time_us > state.at_us), default=None)


def hold(state: State, blocks_ending_after_us: int) -> None:
    """Nodes may be about to register."""
    state.held_until_worked_us = state.worked_us + RECONNECT_GRACE_US
    for tally in state.tallies:
        if tally.plan.end_us > blocks_ending_after_us:
            tally.held_until_worked_us = state.held_until_worked_us


def note_heard(state: State, stream: RosterEntry) -> None:
    if state.at_us - stream.heard_us > LAPSE_US:
        hold(state, blocks_ending_after_us=stream.watermark_us)
    if state.at_us - state.heard_us > LULL_US:
        state.lull_ended_us = state.at_us


def _settled_us(state: State, plan: BlockPlan) -> int:
    lull_us = state.at_us if state.at_us - state.heard_us > LULL_US else state.lull_ended_us
    return min(plan.end_us, max(lull_us, plan.end_us - HEAD_START_US)) + SETTLE_US
