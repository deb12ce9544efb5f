"""Whose time holds, when servers that once agreed on fleet time no longer do. No I/O.

A paused virtual machine's clock does not count the pause, and that machine cannot see it. So the servers
vote, and the keeper's vote counts as any other's. A later time wins a tie. An earlier one needs a majority of
all the servers, not counting those that have only just borrowed it.

A leap looks like a stall. So a later time loses the tie if its server has just stalled for that long.
"""

from collections.abc import Collection
from typing import NamedTuple

from switchback.clock import SECOND_US, TimeBounds

APART_US = 50_000
"""More than a change of keeper can move fleet time."""
HOLD_US = 5 * SECOND_US
"""By then a server has compared its time with that of every other that it can reach."""


class Vote(NamedTuple):
    time_bounds: TimeBounds
    is_borrowed: bool = False
    is_set: bool = False
    """Its server has just set it, with a majority of the wall clocks or of the nodes behind it."""
    stall_us: int = 0
    """For how long its server has stalled since another last agreed with it."""


def overruling(mine: Vote, theirs: Vote, heard: Collection[Vote], servers: int, now_us: int) -> bool:
    """Whether to give up this server's time for that one. `heard` has every peer's, that one among them."""
    ours = [mine, *(vote for vote in heard if agree(vote.time_bounds, mine.time_bounds, now_us))]
    others = [
        vote for vote in heard if vote not in ours and agree(vote.time_bounds, theirs.time_bounds, now_us)
    ]
    if is_ahead(theirs.time_bounds, mine.time_bounds, now_us):
        against = sum(not vote.is_borrowed for vote in ours)
        return theirs.is_set or len(others) - _may_have_leapt(theirs, mine, now_us) >= against
    is_spreading = any(vote.is_set for vote in ours)
    has_leapt = len(ours) == 1 and not theirs.is_borrowed and _may_have_leapt(mine, theirs, now_us)
    return not is_spreading and (has_leapt or is_majority(theirs, others, servers, now_us))


def _may_have_leapt(later: Vote, earlier: Vote, now_us: int) -> bool:
    lead_us = later.time_bounds.at(now_us).low_us - earlier.time_bounds.at(now_us).high_us
    return 0 < lead_us <= later.stall_us


def is_majority(theirs: Vote, heard: Collection[Vote], servers: int, now_us: int) -> bool:
    return (
        sum(agree(vote.time_bounds, theirs.time_bounds, now_us) and not vote.is_borrowed for vote in heard)
        > servers // 2
    )


def agree(theirs: TimeBounds, mine: TimeBounds, now_us: int) -> bool:
    return not (is_ahead(theirs, mine, now_us) or _is_behind(theirs, mine, now_us))


def is_ahead(theirs: TimeBounds, mine: TimeBounds, now_us: int) -> bool:
    return theirs.at(now_us).low_us - mine.at(now_us).high_us > APART_US


def _is_behind(theirs: TimeBounds, mine: TimeBounds, now_us: int) -> bool:
    """A call that waited out the pause has a long round trip, which hides most of the gap."""
    then, low_us = theirs.at(now_us), mine.at(now_us).low_us
    return then.high_us < low_us and low_us - then.low_us > APART_US
