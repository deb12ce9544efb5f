"""The fleet view: how cleanly clusters flip, whose arm is unconfirmed, and who is behind.

Nodes do not report when they flip, and asking them to would add work to ingest. But a seal counts the
measurements that were taken between arms, and that count over the request rate is a time.
"""

import asyncio
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby, pairwise
from operator import attrgetter

import msgspec

from switchback.api.blocks import Node, WaitingBlock
from switchback.api.status import ServerStatus
from switchback.clock import SECOND_US
from switchback.ledger.seal import CACHE_UNCONFIRMED, Seal
from switchback.schedule.plan import KEPT
from switchback.schedule.versions import History
from switchback.server.results.owners import RosterSummary, SelfReport
from switchback.server.results.reader import Reader
from switchback.wire.stamp import Status

RECENT_US = 24 * 3600 * SECOND_US
"""An experiment that ended before this is no news about the fleet."""
_LATEST_BLOCKS = 3
"""They hold a whole pair, and so a flip, except in a long hold."""
_BETWEEN_ARMS = (Status.APPLYING.label, Status.CLOCK.label, Status.MIXED.label, CACHE_UNCONFIRMED)


class Flip(msgspec.Struct, frozen=True):
    experiment: str
    cluster: str
    block: int
    arm: str
    measurements: int
    unconfirmed_us: float


class UnconfirmedBlock(msgspec.Struct, frozen=True):
    experiment: str
    cluster: str
    block: int
    share: float
    """Of the measurements in the kept window."""
    reasons: list[str]
    caches: list[str]


class FleetView(msgspec.Struct, frozen=True, kw_only=True):
    """Each list has the worst first."""

    now_us: int
    servers: list[ServerStatus]
    problems: list[str]
    rosters: list[RosterSummary]
    away: list[tuple[str, Node]]
    waiting: list[WaitingBlock]
    flips: list[Flip]
    unconfirmed: list[UnconfirmedBlock]


async def latest_seals(reader: Reader, histories: Iterable[History], now_us: int) -> list[list[Seal]]:
    """The last few of each cluster in each recent experiment, in order."""

    async def of(history: History) -> list[list[Seal]]:
        seals = await reader.seals(history.name, history.clusters())
        ends = seals.recent.sealed_until
        lines = seals.lines(
            {cluster: range(max(end - _LATEST_BLOCKS, 0), end) for cluster, end in ends.items()}
        )
        latest = [line.seal async for line in lines]
        return [list(run) for _, run in groupby(latest, attrgetter("cluster"))]

    # Reads that wait together share one look at the heads.
    recent = await asyncio.gather(*(of(each) for each in histories if each.end_us > now_us - RECENT_US))
    return [run for runs in recent for run in runs]


def fleet_view(
    now_us: int, reports: Sequence[SelfReport], problems: list[str], runs: Sequence[Sequence[Seal]]
) -> FleetView:
    rosters = [roster for report in reports for roster in report.rosters]
    away = [(roster.cluster, node) for roster in rosters for node in roster.longest_away]
    flips = [flip for run in runs for flip in list(_flips(run))[-1:]]
    unconfirmed = [block for run in runs if (block := _unconfirmed(run[-1]))]
    return FleetView(
        now_us=now_us,
        servers=[report.server for report in reports],
        problems=[*(f"{r.server.name}: {r.server.problem}" for r in reports if r.server.problem), *problems],
        rosters=sorted(rosters, key=lambda roster: roster.slowest.watermark_us),
        away=sorted(away, key=lambda each: -each[1].silent_us),
        waiting=sorted((block for report in reports for block in report.waiting), key=attrgetter("end_us")),
        flips=sorted(flips, key=lambda flip: -flip.unconfirmed_us),
        unconfirmed=sorted(unconfirmed, key=lambda block: -block.share),
    )


def _flips(run: Sequence[Seal]) -> Iterator[Flip]:
    """Each is measured from the guard window before it to the next guard window: one block's length."""
    for before, after in pairwise(run):
        parts = (before, slice(KEPT.stop, None)), (after, slice(KEPT.stop))
        between = sum(sum(seal.excluded.get(why, ())[part]) for seal, part in parts for why in _BETWEEN_ARMS)
        total = sum(
            sum(row[part]) for seal, part in parts for row in (seal.confirmed, *seal.excluded.values())
        )
        if total and before.plan.arm != (plan := after.plan).arm:
            time_us = (plan.end_us - plan.start_us) * between / total
            yield Flip(plan.experiment, after.cluster, plan.block, plan.arm.label, between, time_us)


def _unconfirmed(seal: Seal) -> UnconfirmedBlock | None:
    counts = {
        reason: count
        for reason, by_slice in seal.excluded.items()
        if reason != Status.HALTED.label and (count := sum(by_slice[KEPT]))
    }
    edges_us = seal.plan.edges_us()
    caches = {
        d.cache for d in seal.doubts if d.to_us > edges_us[KEPT.start] and d.from_us < edges_us[KEPT.stop]
    }
    if not counts and not caches:
        return None
    total = sum(sum(row[KEPT]) for row in (seal.confirmed, *seal.excluded.values()))
    share = sum(counts.values()) / max(total, 1)
    return UnconfirmedBlock(
        seal.plan.experiment, seal.cluster, seal.plan.block, share, sorted(counts), sorted(caches)
    )
