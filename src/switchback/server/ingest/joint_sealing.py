"""How the shards of a split cluster seal a block together. They hear of each other only through their heads.

1. A shard in which the block is due says in its head that it is ready.
2. The first shard closes its part once it is due there and all others are ready. That fixes the doubts.
3. Each other shard then closes its part, against those doubts, once the block is due there.
4. The first shard seals the block once it has parts that cover every stream id. The others then drop theirs.

So no shard closes before all could. One with no streams of its own would else see nothing of an outage, and
make a node that was born in it late. A shard may split at any point: a part names the range that it covers.
"""

from collections import Counter
from collections.abc import Iterator, Sequence

from switchback.ledger.ledger import Ledger
from switchback.ledger.merge import merge, whole
from switchback.ledger.records import PartMerged
from switchback.ledger.seal import Seal, UnconfirmedSpan
from switchback.ledger.shards import FIRST
from switchback.ledger.state import State
from switchback.schedule.plan import BlockPlan
from switchback.server.ingest import limits
from switchback.server.ingest.siblings import Siblings


def ready_in(state: State, due: Sequence[BlockPlan]) -> dict[str, int]:
    """For the shard's head."""
    return {} if state.start == FIRST else {plan.experiment: plan.block for plan in due}


def closable(
    ledger: Ledger, siblings: Siblings, due: Sequence[BlockPlan]
) -> dict[BlockPlan, tuple[UnconfirmedSpan, ...]]:
    """The blocks whose parts the shard may close now, in order, each with the cluster's doubts."""
    state = ledger.state
    if state.start != FIRST:
        closed = siblings.parts.get(FIRST, {})
        return {plan: closed[plan.place].doubts for plan in due if plan.place in closed}
    waiting, found = Counter(part.plan.experiment for part in state.parts), {}
    for plan in due:
        if siblings.all_ready(plan) and waiting[plan.experiment] < limits.PARTS_AHEAD:
            waiting[plan.experiment] += 1
            found[plan] = ledger.doubts(plan)
    return found


def merged_seals(state: State, siblings: Siblings) -> Iterator[Seal]:
    """Those that the first shard can publish now, in order."""
    stuck: set[str] = set()
    for own in list(state.parts) if state.start == FIRST else ():
        plan = own.plan
        others = {start: parts[plan.place] for start, parts in siblings.parts.items() if plan.place in parts}
        if plan.experiment not in stuck and (parts := whole({FIRST: own} | others)):
            yield merge(state.cluster, state.at_us, parts)
        else:
            stuck.add(plan.experiment)


def parts_to_drop(state: State, siblings: Siblings) -> list[PartMerged]:
    """The first shard closed its part before any other, and keeps it until it seals."""
    if state.start == FIRST or (unsealed := siblings.parts.get(FIRST)) is None:
        return []
    return [PartMerged(p.plan.experiment, p.plan.block) for p in state.parts if p.plan.place not in unsealed]
