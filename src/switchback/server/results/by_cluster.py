"""Users see clusters. What the owners of a split cluster's shards say of the present is put together here."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from itertools import groupby
from operator import attrgetter
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from switchback.api.blocks import Marked, MarkRequest, Node, WaitingBlock
from switchback.errors import NotFoundError, UnavailableError
from switchback.ledger.shards import END, FIRST, shard_name
from switchback.server.ingest.views import ShardView, WaitingView

NAMED_STREAMS = 10
_NEW_SHARD_TRIES = 20
_NEW_SHARD_PAUSE_S = 0.2


class ShardMarks(msgspec.Struct, frozen=True):
    marked: list[Node]
    end: str
    """Of the shard's range, once the marks were committed."""
    retired: list[str] = []


Answer = TypeVar("Answer", ShardView, ShardMarks)


class RosterSummary(msgspec.Struct, frozen=True):
    cluster: str
    streams: int
    away: int
    """How many are not connected."""
    longest_away: list[Node]
    slowest: Node
    """Its watermark is the oldest."""
    liveliest: Node | None = None
    """As `liveliest` picks it."""


def liveliest(nodes: Iterable[Node]) -> Node | None:
    """If this one is dead, nothing in the cluster measures. An agent counts only where there is no app."""
    return min(nodes, key=lambda n: (n.role != "app", not n.connected, n.marked, n.silent_us), default=None)


async def ask_every_shard(
    cluster: str, known: Sequence[str], ask: Callable[[str], Awaitable[Answer]]
) -> list[Answer]:
    """Answers whose ranges cover every stream id, in order, even if a shard splits meanwhile."""
    answers = dict(zip(known, await asyncio.gather(*map(ask, known)), strict=True))
    covering, start = list[Answer](), FIRST
    while start != END:
        shard = shard_name(cluster, start)
        covering.append(answers.get(shard) or await _ask_new_shard(shard, ask))
        start = covering[-1].end
    return covering


async def _ask_new_shard(shard: str, ask: Callable[[str], Awaitable[Answer]]) -> Answer:
    for _ in range(_NEW_SHARD_TRIES):
        try:
            return await ask(shard)
        except (NotFoundError, UnavailableError):
            await asyncio.sleep(_NEW_SHARD_PAUSE_S)
    raise UnavailableError(f"The new shard {shard} has no owner yet.")


def one_view(views: Sequence[ShardView]) -> ShardView:
    """The first shard's comes first. Only it knows which blocks are still to be sealed."""
    awaited: dict[tuple[str, int], list[str]] = {}
    for block in (block for view in views for block in view.waiting):
        awaited.setdefault((block.experiment, block.block), []).extend(block.streams)
    return replace(
        views[0],
        streams=[stream for view in views for stream in view.streams],
        waiting=[
            WaitingView(b.experiment, b.block, b.end_us, awaited[b.experiment, b.block])
            for b in views[0].waiting
        ],
    )


def one_marked(request: MarkRequest, answers: Sequence[ShardMarks]) -> Marked:
    """Every shard was asked for every stream. One that moved in a split may have been marked twice."""
    marked = {node.stream: node for answer in answers for node in answer.marked}
    nodes = sorted(marked.values(), key=attrgetter("node", "stream"))
    retired = sorted({name for answer in answers for name in answer.retired})
    return Marked(nodes, sorted(set(request.streams) - marked.keys()), request.gone, retired)


def waiting_blocks(of_shards: Iterable[WaitingBlock]) -> list[WaitingBlock]:
    found, place = [], attrgetter("cluster", "experiment")
    for _, alike in groupby(sorted(of_shards, key=attrgetter("cluster", "experiment", "block")), place):
        first, *others = alike
        same = [first, *(other for other in others if other.block == first.block)]
        found.append(
            replace(
                first,
                later=max(each.later for each in same),
                awaited=sum(each.awaited for each in same),
                waiting_for=_longest_silent(node for each in same for node in each.waiting_for),
            )
        )
    return found


def roster_summaries(of_shards: Iterable[RosterSummary]) -> list[RosterSummary]:
    found = []
    for cluster, alike in groupby(sorted(of_shards, key=attrgetter("cluster")), attrgetter("cluster")):
        rosters = list(alike)
        found.append(
            RosterSummary(
                cluster=cluster,
                streams=sum(roster.streams for roster in rosters),
                away=sum(roster.away for roster in rosters),
                longest_away=_longest_silent(node for roster in rosters for node in roster.longest_away),
                slowest=min((roster.slowest for roster in rosters), key=attrgetter("watermark_us")),
                liveliest=liveliest(roster.liveliest for roster in rosters if roster.liveliest),
            )
        )
    return found


def _longest_silent(nodes: Iterable[Node]) -> list[Node]:
    return sorted(nodes, key=lambda node: -node.silent_us)[:NAMED_STREAMS]
