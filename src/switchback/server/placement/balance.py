"""Where shards should live. Pure functions of the heartbeats, so members that see the same agree.

Each member makes the whole plan, by moving shards from the busiest to the idlest, and carries out its own
part. A move costs a handshake for each node and delays the shard's seals by a few seconds. So small gaps
are left alone, a member keeps its largest shard, and a taker gets a limited number of nodes at a time.
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from functools import lru_cache

from blake3 import blake3

from switchback.segments.replicated.writer import COPIES
from switchback.server.placement.membership import FULL_US, Beat, Holding

WORTH_MOVING_US = 50_000
"""Work, like all of these, is in microseconds of one core each second."""
GIANT_US = 400_000
"""Such a shard goes to a worker, rather than fill the core that also serves the disks and the API."""
STORING_SHARE = 0.1
"""Taking one copy of a shard's segments, against owning the shard. It falls on a server's own process."""
STREAMS_AT_ONCE = 1000
_MOVES_AT_ONCE = 100
_EVEN_WITHIN = 0.15


def heir(cluster: str, able: Sequence[Beat]) -> str | None:
    """Who claims a shard that nobody holds."""
    names = [beat.name for beat in able if not beat.full] or [beat.name for beat in able]
    return max(names, key=lambda name: _claim_to(cluster, name), default=None)


@lru_cache(maxsize=8192)
def succession(cluster: str, names: tuple[str, ...]) -> tuple[str, ...]:
    """In the order in which they would inherit the shard, if none were full."""
    return tuple(sorted(names, key=lambda name: _claim_to(cluster, name), reverse=True))


def _claim_to(cluster: str, name: str) -> bytes:
    return blake3(f"{name}/{cluster}".encode()).digest()


def offers(name: str, able: Sequence[Beat]) -> dict[str, str]:
    """The shards that this member should offer now, and to whom."""
    held = {beat.name: dict(beat.shards) for beat in able}
    arriving: Counter[str] = Counter()
    for beat in able:
        for cluster, holding in beat.shards.items():
            taker = holding.offered_to
            if taker and taker in held and (beat.name != name or cluster in held[taker]):
                held[beat.name].pop(cluster, None)
                held[taker][cluster] = holding
                arriving[taker] += holding.streams
    mine = {}
    for giver, cluster, holding, taker in _plan(able, held):
        if giver == name and arriving[taker] < STREAMS_AT_ONCE:
            mine[cluster] = taker
        arriving[taker] += holding.streams
    return mine


def _plan(
    able: Sequence[Beat], held: dict[str, dict[str, Holding]]
) -> Iterator[tuple[str, str, Holding, str]]:
    loads = {name: sum(holding.work_us for holding in shards.values()) for name, shards in held.items()}
    servers = [beat.name for beat in able if not beat.worker_of]
    storing_us = int(STORING_SHARE * sum(loads.values()) * COPIES / max(COPIES, len(servers)))
    loads.update({name: loads[name] + storing_us for name in servers})
    by_size = {name: sorted(s.items(), key=lambda item: item[1].work_us) for name, s in held.items()}
    giants = {name: s[-1] for name, s in by_size.items() if s and s[-1][1].work_us > GIANT_US}
    spare = [beat.name for beat in able if beat.worker_of and beat.name not in giants]
    for name in servers:
        if name in giants and spare and giants[name][1].work_us + storing_us > FULL_US:
            yield name, *giants[name], min(spare, key=loads.__getitem__)
            return
    movable = {name: shards[:-1] for name, shards in by_size.items()}
    homes = {beat.name: beat.worker_of or beat.name for beat in able}
    moves = 0
    while movable and moves < _MOVES_AT_ONCE:
        giver = max(movable, key=loads.__getitem__)
        taker, gap_us = max(_gaps(giver, loads, homes), key=lambda gap: gap[1])
        choices = [
            (cluster, holding)
            for cluster, holding in movable[giver]
            if 3 * holding.work_us <= 2 * gap_us and (gap_us >= WORTH_MOVING_US or not holding.streams)
        ]
        if not choices or gap_us < _EVEN_WITHIN * loads[giver]:
            del movable[giver]
            continue
        cluster, holding = choice = min(choices, key=lambda choice: abs(gap_us - 2 * choice[1].work_us))
        movable[giver].remove(choice)
        loads[giver] -= holding.work_us
        loads[taker] += holding.work_us
        moves += 1
        yield giver, cluster, holding, taker


def _gaps(giver: str, loads: dict[str, int], homes: dict[str, str]) -> Iterator[tuple[str, int]]:
    """How much less each member has. On another server, it counts only as far as that server has less.

    Otherwise a slow machine would start workers, be given shards for each, and so get slower still.
    """
    totals: Counter[str] = Counter()
    for name, load_us in loads.items():
        totals[homes[name]] += load_us
    for name, load_us in loads.items():
        gap_us = loads[giver] - load_us
        if homes[name] != homes[giver]:
            gap_us = min(gap_us, totals[homes[giver]] - totals[homes[name]])
        yield name, gap_us
