"""Users see clusters. What the owners of a split cluster's shards say of the present is put together here."""

from collections.abc import Iterable, Sequence
from itertools import groupby
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from switchback.api.blocks import Marked, Node, WaitingBlock
from switchback.server.ingest.shard import ShardView, WaitingView

NAMED_STREAMS = 10


class RosterSummary(msgspec.Struct, frozen=True):
    cluster: str
    streams: int
    away: int
    """How many are not connected."""
    longest_away: list[Node]
    slowest: Node
    """Its watermark is the oldest."""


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


def one_marked(answers: Sequence[Marked]) -> Marked:
    """Every shard was asked for every stream."""
    nodes = sorted((node for answer in answers for node in answer.marked), key=attrgetter("node", "stream"))
    absent = set.intersection(*(set(answer.absent) for answer in answers))
    return Marked(nodes, sorted(absent), answers[0].gone)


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
            )
        )
    return found


def _longest_silent(nodes: Iterable[Node]) -> list[Node]:
    return sorted(nodes, key=lambda node: -node.silent_us)[:NAMED_STREAMS]
