"""Whose messages a step takes, and in what order.

1. Only a lack of budget ends a step's taking. No batch waits for a node that has sent nothing.
2. For half of the budget, senders have turns in the order of their coming, so no backlog starves anyone.
   A turn is a fair share of some steps' budgets.
3. The rest goes to the longest waits: Hellos, then streams that are closing, and then the oldest watermarks.
   Otherwise those that have fallen behind would bear all of an owner's lack, and the others none.
4. A shard is far behind if its overdue blocks could not all be in memory. All of its budget then goes by
   watermark, so that a backlog goes through the blocks once, and not once for each stream. But streams that
   are up to date go before all others.
"""

from collections.abc import Callable
from heapq import heapify, heappop, heappush
from math import inf

from switchback.clock import SECOND_US
from switchback.ledger.sealing import AWAY_US
from switchback.ledger.state import State
from switchback.server.ingest.senders import Sender, Senders
from switchback.server.ingest.tally_archiver import is_far_behind
from switchback.timing import BATCH_INTERVAL_US
from switchback.wire.messages import Hello, Send

ROUND_STEPS = 10
"""Unless a shard is far behind, every sender is answered within twice this many steps."""
_UP_TO_DATE_US = BATCH_INTERVAL_US + AWAY_US
_MOST_LAG_US = 60 * SECOND_US
"""Older batches count for no more, or one cluster's long outage would hold up all the others."""
_Rank = tuple[bool, int]
_FIRST: _Rank = False, 0
_Take = Callable[[Sender], int | None]


def take_turns(
    senders: Senders, weights: float, state: State, budget_bytes: int, take: _Take
) -> tuple[int, bool]:
    """`take` gives the work that a sender's next message was, or None if that must wait.
    `weights` is from `Senders.weigh`.

    Return the work that was done, and whether any sender was passed over for older batches.
    """
    turn_bytes, cost_bytes = ROUND_STEPS * budget_bytes / max(1, weights), 0
    if is_far_behind(state):
        return _interleave(senders, state, budget_bytes, turn_bytes, take)

    def give_turn(sender: Sender, left_bytes: float) -> int:
        spent_bytes = 0
        while sender.inbox and (work_bytes := take(sender)):
            spent_bytes += work_bytes
            if spent_bytes > left_bytes or cost_bytes + spent_bytes >= budget_bytes or not sender.inbox:
                senders.end_turn(sender)
                break
        else:
            senders.park(sender, state.worked_us)
        return spent_bytes

    for sender in senders.in_turn():
        if 2 * cost_bytes >= budget_bytes:
            break
        cost_bytes += give_turn(sender, turn_bytes * sender.weight)
    for sender in sorted(senders.in_turn(), key=lambda each: _rank(state, each, inf)):
        if cost_bytes >= budget_bytes:
            break
        is_calling = sender.inbox and isinstance(sender.inbox[0], Hello)
        cost_bytes += give_turn(sender, 0 if is_calling else turn_bytes * sender.weight)
    return cost_bytes, False


def urgency(senders: Senders, state: State) -> float:
    """Of one shard's waiting batches, against another's: their bytes, and far more the older they are."""
    streams, at_us, total = state.roster.streams, state.at_us, 0.0
    for sender in senders.in_turn():
        stream = streams.get(sender.hello.stream)
        lag_us = min(max(at_us - stream.watermark_us if stream else 0, _UP_TO_DATE_US), _MOST_LAG_US)
        total += sender.queued_bytes * (lag_us / _UP_TO_DATE_US) ** 2
    return total


def _interleave(
    senders: Senders, state: State, budget_bytes: int, turn_bytes: float, take: _Take
) -> tuple[int, bool]:
    first_from_us = state.at_us - _UP_TO_DATE_US
    queue = [
        (_rank(state, each, first_from_us), number, 1 + turn_bytes * each.weight, each)
        for number, each in enumerate(senders.in_turn())
    ]
    heapify(queue)
    cost_bytes = 0
    while queue and cost_bytes < budget_bytes:
        _, number, left_bytes, sender = heappop(queue)
        if sender.inbox and (work_bytes := take(sender)):
            cost_bytes, left_bytes = cost_bytes + work_bytes, left_bytes - work_bytes
            if sender.inbox and left_bytes > 0 and cost_bytes < budget_bytes:
                heappush(queue, (_rank(state, sender, first_from_us), number, left_bytes, sender))
            else:
                senders.end_turn(sender)
        else:
            senders.park(sender, state.worked_us)
    passed_over = [sender for rank, *_, sender in queue if rank != _FIRST]
    for sender in passed_over:
        senders.park(sender, state.worked_us)
    return cost_bytes, bool(passed_over)


def _rank(state: State, sender: Sender, first_from_us: float) -> _Rank:
    stream, inbox = state.roster.streams.get(sender.hello.stream), sender.inbox
    if not (stream and inbox and isinstance(inbox[0], Send)) or stream.watermark_us >= first_from_us:
        return _FIRST
    goes_on = isinstance(inbox[-1], Send) and not inbox[-1].is_closing
    return goes_on, stream.watermark_us
