"""Whose messages a step takes, and in what order.

1. Only a lack of budget ends a step's taking. No batch waits for a node that has sent nothing.
2. Senders have turns in the order of their coming. A turn is a fair share of some steps' budgets.
3. A shard is far behind if its overdue blocks could not all be in memory. Its turns are then interleaved by
   watermark, so that a backlog goes through the blocks once, and not once for each stream.
4. Streams that are up to date go before all others, and then those that are closing.
"""

from collections.abc import Callable
from heapq import heapify, heappop, heappush

from switchback.ledger.sealing import AWAY_US
from switchback.ledger.state import State
from switchback.server.ingest.senders import Sender, Senders
from switchback.server.ingest.tally_archiver import is_far_behind
from switchback.timing import BATCH_INTERVAL_US
from switchback.wire.messages import Send

ROUND_STEPS = 10
"""Unless a shard is far behind, every sender is answered within this many steps."""
_Rank = tuple[bool, int]
_FIRST: _Rank = False, 0


def take_turns(
    senders: Senders, weights: float, state: State, budget_bytes: int, take: Callable[[Sender], int | None]
) -> tuple[int, bool]:
    """`take` gives the work that a sender's next message was, or None if that must wait.
    `weights` is from `Senders.weigh`.

    Return the work that was done, and whether any sender was passed over for older batches.
    """
    is_interleaved = is_far_behind(state)
    turn_bytes, cost_bytes = ROUND_STEPS * budget_bytes / max(1, weights), 0
    queue = [
        (_rank(state, each) if is_interleaved else _FIRST, number, 1 + turn_bytes * each.weight, each)
        for number, each in enumerate(senders.in_turn())
    ]
    heapify(queue)
    while queue and cost_bytes < budget_bytes:
        _, number, left_bytes, sender = heappop(queue)
        while sender.inbox and (work_bytes := take(sender)):
            cost_bytes, left_bytes = cost_bytes + work_bytes, left_bytes - work_bytes
            if not (sender.inbox and left_bytes > 0 and cost_bytes < budget_bytes):
                senders.end_turn(sender)
                break
            if is_interleaved:
                heappush(queue, (_rank(state, sender), number, left_bytes, sender))
                break
        else:
            senders.park(sender, state.worked_us)
    passed_over = [sender for its_rank, *_, sender in queue if its_rank != _FIRST]
    for sender in passed_over:
        senders.park(sender, state.worked_us)
    return cost_bytes, bool(passed_over)


def _rank(state: State, sender: Sender) -> _Rank:
    stream, inbox = state.roster.streams.get(sender.hello.stream), sender.inbox
    if not (stream and inbox and isinstance(inbox[0], Send)):
        return _FIRST
    if stream.watermark_us >= state.at_us - BATCH_INTERVAL_US - AWAY_US:
        return _FIRST
    goes_on = isinstance(inbox[-1], Send) and not inbox[-1].is_closing
    return goes_on, stream.watermark_us
