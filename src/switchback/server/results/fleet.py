"""The fleet view: how cleanly clusters flip, whose arm is unconfirmed, and who is behind.

Nodes do not report when they flip, and asking them to would add work to ingest. But a seal counts the
measurements that were taken between arms, and that count over the request rate is a time.
"""

import asyncio
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby, pairwise
from operator import attrgetter
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from switchback.analysis.inputs.table import MAX_EXCLUDED_SHARE
from switchback.api.blocks import Node, WaitingBlock
from switchback.api.status import Concern, ServerStatus, Status
from switchback.ledger.seal import CACHE_UNCONFIRMED, Seal
from switchback.schedule.grants import Schedule
from switchback.schedule.plan import KEPT
from switchback.schedule.versions import ExperimentRecord
from switchback.server.results.by_cluster import RosterSummary, roster_summaries
from switchback.server.results.owners import SelfReport, served_clusters
from switchback.server.results.reader import Reader
from switchback.server.results.status import of_working_servers
from switchback.wire import stamp
from switchback.wording.format import listed

_BETWEEN_ARMS = (
    stamp.Status.APPLYING.label,
    stamp.Status.CLOCK.label,
    stamp.Status.MIXED.label,
    CACHE_UNCONFIRMED,
)
_WITHDRAWN = stamp.Status.HALTED.label, stamp.Status.SUSPENDED.label
_STOPPED = "suspended", "paused", "halted", "restored"
"""Such an experiment's last flip would pass for the arm that it serves."""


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
    arm: str
    share: float
    """Of the measurements in the kept window."""
    reasons: list[str]
    caches: list[str]


_Row = TypeVar("_Row", Flip, UnconfirmedBlock)


class FleetView(msgspec.Struct, frozen=True, kw_only=True):
    """Each list has the worst first."""

    now_us: int
    servers: list[ServerStatus]
    attention: list[Concern]
    rosters: list[RosterSummary]
    empty: list[str]
    """Clusters that an experiment needs, and that have no node."""
    away: list[tuple[str, Node]]
    overdue: list[WaitingBlock]
    flips: list[Flip]
    unconfirmed: list[UnconfirmedBlock]


async def latest_seals(reader: Reader, record: ExperimentRecord) -> list[list[Seal]]:
    """For each cluster, those around its last flip and its last, in order."""
    seals = await reader.seals(record.name, record.clusters())
    schedule, ends = Schedule(record), seals.recent.sealed_until
    flips = await asyncio.to_thread(lambda: {c: _last_flip(schedule, c, ends[c]) for c in ends})
    last = {cluster: range(max(end - 1, flips[cluster].stop), end) for cluster, end in ends.items()}
    lines = [line.seal for wanted in (flips, last) async for line in seals.lines(wanted)]
    latest = sorted(lines, key=attrgetter("cluster"))
    return [list(run) for _, run in groupby(latest, attrgetter("cluster"))]


def _last_flip(schedule: Schedule, cluster: str, end_block: int) -> range:
    """The blocks on either side of it. After a long hold, that is many blocks ago."""
    reach = 2 * schedule.record.version_at(end_block - 1).experiment.design.longest_hold_blocks + 3
    arms = b"".join(run.arms for run in schedule.runs(cluster, max(end_block - reach, 0), end_block))
    flip_block = end_block - len(arms) + len(arms.rstrip(arms[-1:]))
    return range(max(flip_block - 1, 0), min(flip_block + 1, end_block))


def fleet_view(
    status: Status, reports: Sequence[SelfReport], runs: Sequence[Sequence[Seal]], wanted: set[str]
) -> FleetView:
    """`wanted` are the clusters that experiments need."""
    reports = of_working_servers(reports)
    rosters = roster_summaries(roster for report in reports for roster in report.rosters)
    away = [(roster.cluster, node) for roster in rosters for node in roster.longest_away]
    stopped = {each.name for each in status.experiments if each.phase in _STOPPED}
    flips = [flip for run in runs for flip in list(_flips(run))[-1:] if flip.experiment not in stopped]
    return FleetView(
        now_us=status.now_us or 0,
        servers=status.servers,
        attention=status.attention,
        rosters=sorted(rosters, key=lambda roster: roster.slowest.watermark_us),
        empty=sorted((wanted & served_clusters(reports)) - {roster.cluster for roster in rosters}),
        away=sorted(away, key=lambda each: -each[1].silent_us),
        overdue=sorted((block for block in status.waiting if block.overdue), key=attrgetter("end_us")),
        flips=sorted(flips, key=lambda flip: -flip.unconfirmed_us),
        unconfirmed=_unconfirmed_in(runs),
    )


def arm_at(record: ExperimentRecord, cluster: str, block: int) -> str:
    version = record.version_at(block)
    return record.arm_name(version.number, version.experiment.assignment()(cluster, block, 1)[0])


def named(rows: list[_Row], records: Iterable[ExperimentRecord]) -> list[_Row]:
    """A seal knows a candidate only by its number."""
    several = {each.name: each for each in records if each.experiment.candidates}
    return [
        replace(row, arm=arm_at(its, row.cluster, row.block)) if (its := several.get(row.experiment)) else row
        for row in rows
    ]


def exclusions(runs: Sequence[Sequence[Seal]], records: Iterable[ExperimentRecord] = ()) -> Iterator[Concern]:
    for each in named(_unconfirmed_in(runs), records):
        if each.share > MAX_EXCLUDED_SHARE:
            text = (
                f"{each.cluster} lost {each.arm} block {each.block:,} of {each.experiment}: {each.share:.0%} "
                f"of its measurements were excluded, as {listed(f'`{reason}`' for reason in each.reasons)}. "
                "The logs of its nodes and agents have the cause."
            )
            command = f"switchback blocks {each.experiment} --cluster {each.cluster} --block {each.block}"
            yield Concern("exclusions", text, command, True, [each.experiment])


def _unconfirmed_in(runs: Sequence[Sequence[Seal]]) -> list[UnconfirmedBlock]:
    """Each cluster's latest block of either arm counts, since often only one arm cannot be applied."""
    latest = ({seal.plan.arm: seal for seal in run}.values() for run in runs)
    found = ([block for seal in seals if (block := _unconfirmed(seal))] for seals in latest)
    share = attrgetter("share")
    return sorted((max(blocks, key=share) for blocks in found if blocks), key=share, reverse=True)


def _flips(run: Sequence[Seal]) -> Iterator[Flip]:
    """Each is measured from the guard window before it to the next guard window: one block's length."""
    for before, after in pairwise(run):
        parts = (before, slice(KEPT.stop, None)), (after, slice(KEPT.stop))
        between = sum(sum(seal.excluded.get(why, ())[part]) for seal, part in parts for why in _BETWEEN_ARMS)
        total = sum(
            sum(row[part]) for seal, part in parts for row in (seal.confirmed, *seal.excluded.values())
        )
        if any(sum(seal.excluded.get(why, ())[part]) for seal, part in parts for why in _WITHDRAWN):
            continue  # Treatment was withdrawn, so the schedule's flip may not have happened.
        if total and before.plan.arm != (plan := after.plan).arm:
            time_us = (plan.end_us - plan.start_us) * between / total
            yield Flip(plan.experiment, after.cluster, plan.block, plan.arm.label, between, time_us)


def _unconfirmed(seal: Seal) -> UnconfirmedBlock | None:
    counts = {
        reason: count
        for reason, by_slice in seal.excluded.items()
        if reason not in _WITHDRAWN and (count := sum(by_slice[KEPT]))
    }
    edges_us = seal.plan.edges_us()
    doubts = *seal.doubts, *seal.shard_doubts
    caches = {d.cache for d in doubts if d.to_us > edges_us[KEPT.start] and d.from_us < edges_us[KEPT.stop]}
    if not counts and not caches:
        return None
    total = sum(sum(row[KEPT]) for row in (seal.confirmed, *seal.excluded.values()))
    share = sum(counts.values()) / max(total, 1)
    return UnconfirmedBlock(
        seal.plan.experiment,
        seal.cluster,
        seal.plan.block,
        seal.plan.arm.label,
        share,
        sorted(counts),
        sorted(caches),
    )
