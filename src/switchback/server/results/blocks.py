"""Answers about sealed blocks."""

import contextlib
from collections.abc import Collection, Iterable
from typing import Literal

import msgspec
import numpy as np

from switchback.analysis.inputs.absences import absences_of
from switchback.analysis.inputs.table import ran_its_arm
from switchback.analysis.verdicts.suspicion import as_scheduled
from switchback.api.blocks import (
    BlockPage,
    Counts,
    DeathCount,
    Died,
    Explained,
    Gap,
    GoneStream,
    LabelDetail,
    LateStream,
    MetricDetail,
    Reporter,
    RequestCounts,
    SealDetail,
    SealedBlock,
    Story,
    Totals,
    Unconfirmed,
    VanishedSeries,
)
from switchback.ledger.histogram import bucket_bounds
from switchback.ledger.seal import MetricSummary, Missing, Seal
from switchback.ledger.shards import shard_name
from switchback.schedule.plan import KEPT, OTHER_VALUES, label_key
from switchback.schedule.versions import ExperimentRecord
from switchback.server.results.reader import Reader, read_ahead
from switchback.server.results.summaries import Line
from switchback.wire.limits import MAX_CANDIDATES
from switchback.wire.stamp import Arm

PAGE_BLOCKS = 1000
_NUMBERS = {Arm(number).label: number for number in range(MAX_CANDIDATES + 1)}


async def block_page(
    reader: Reader, experiment: str, clusters: Collection[str], blocks: range, after: tuple[str, int] | None
) -> BlockPage:
    """Sealed blocks in order of cluster and number, from just past `after`."""
    last_cluster, last_block = after or ("", 0)
    wanted = {cluster: blocks for cluster in clusters if cluster >= last_cluster}
    if last_cluster in wanted:
        wanted[last_cluster] = range(max(blocks.start, last_block + 1), blocks.stop)
    seals, lines = await reader.seals(experiment, wanted, asked=True), []
    async with contextlib.aclosing(seals.lines(wanted)) as found:
        async for line in found:
            lines.append(line)
            if len(lines) > PAGE_BLOCKS:
                break

    async def missing_of(line: Line) -> tuple[Missing, ...]:
        return (await seals.whole(line)).missing

    gaps = read_ahead(missing_of, [line for line in lines[:PAGE_BLOCKS] if line.has_missing])
    missing = iter([each async for each in gaps])
    page = [
        _shown(line, next(missing) if line.has_missing else (), seals.late_in(line.seal))
        for line in lines[:PAGE_BLOCKS]
    ]
    return BlockPage(page, f"{page[-1].cluster}/{page[-1].block}" if len(lines) > len(page) else None)


async def sealed_story(reader: Reader, experiment: str, cluster: str, block: int) -> Story | None:
    """None if the block is not sealed."""
    seals = await reader.seals(experiment, [cluster], asked=True)
    lines = [line async for line in seals.lines({cluster: range(block, block + 1)})]
    if not lines:
        return None
    seal, notes = await seals.whole(lines[0]), await seals.notes(cluster, block)
    return Story(
        experiment=experiment,
        cluster=cluster,
        block=block,
        state="sealed",
        start_us=seal.plan.start_us,
        end_us=seal.plan.end_us,
        seal=summarize(seal, seals.late_in(seal)),
        detail=detail(seal),
        late=[LateStream(note.stream, note.node, note.count) for note in notes],
        lost_to=lost_to(seal),
    )


def lost_to(seal: Seal) -> Literal["exclusions", "no_nodes"] | None:
    seal = as_scheduled(seal)
    confirmed, excluded = sum(seal.confirmed[KEPT]), sum(sum(each[KEPT]) for each in seal.excluded.values())
    if not ran_its_arm(confirmed, excluded):
        return "exclusions"
    certain, *_ = absences_of(seal, confirmed + excluded)
    return "no_nodes" if certain == 1 and not seal.missing else None


def summarize(seal: Seal, late: int) -> SealedBlock:
    return _shown(Line.of(seal), seal.missing, late)


def with_names(block: SealedBlock, record: ExperimentRecord) -> SealedBlock:
    """A seal knows a candidate only by its number."""
    if not record.experiment.candidates:
        return block
    earlier = record.version_at(block.block - 1).number
    outlasting = block.outlasting and {
        record.arm_name(earlier, _NUMBERS[label]): count for label, count in block.outlasting.items()
    }
    arm = record.arm_name(block.version, _NUMBERS[block.arm])
    return msgspec.structs.replace(block, arm=arm, outlasting=outlasting)


def _shown(line: Line, missing: Iterable[Missing], late: int) -> SealedBlock:
    seal, plan = line.seal, line.seal.plan
    deaths, requests, outlasting = seal.deaths, seal.requests, seal.outlasting
    return SealedBlock(
        cluster=seal.cluster,
        block=plan.block,
        arm=plan.arm.label,
        digest=line.digest,
        missing=[Gap(*msgspec.structs.astuple(gap)) for gap in missing],
        counts=Counts(**seal.counts),
        version=plan.version,
        start_us=plan.start_us,
        end_us=plan.end_us,
        sealed_us=seal.sealed_us,
        excluded={reason: sum(counts) for reason, counts in seal.excluded.items()},
        metrics={name: Totals(*totals) for name, totals in line.totals.items()},
        roster_size=line.roster_size,
        late=late,
        gone=seal.gone_count,
        vanished=seal.vanished.count if seal.vanished else 0,
        deaths=DeathCount(deaths.count, deaths.unwatched) if deaths else None,
        requests=RequestCounts(requests.begun, requests.recorded, requests.unrecorded) if requests else None,
        outlasting=None if outlasting is None else {each.arm.label: each.count for each in outlasting},
    )


def detail(seal: Seal) -> SealDetail:
    return SealDetail(
        versions_seen=seal.versions,
        roster=[Reporter(member.stream, member.node, member.role) for member in seal.roster],
        slice_edges_us=seal.plan.edges_us(),
        slice_confirmed=seal.confirmed,
        slice_excluded=seal.excluded,
        metrics={name: _metric_detail(summary) for name, summary in seal.metrics.items()},
        doubts=[Unconfirmed(doubt.cache, doubt.from_us, doubt.to_us) for doubt in seal.doubts]
        + [
            Unconfirmed(d.cache, d.from_us, d.to_us, shard_name(seal.cluster, d.shard))
            for d in seal.shard_doubts
        ],
        gone=[GoneStream(gone.stream, gone.node, gone.since_us) for gone in seal.gone],
        unlisted=seal.unlisted,
        unlisted_gone=seal.unlisted_gone,
        died=[Died(*msgspec.structs.astuple(each)) for each in (seal.deaths.listed if seal.deaths else ())],
        clients=list(seal.clients.listed) if seal.clients else [],
        unlisted_clients=seal.clients.count - len(seal.clients.listed) if seal.clients else 0,
        vanishings=[
            VanishedSeries(*msgspec.structs.astuple(each))
            for each in (seal.vanished.listed if seal.vanished else ())
        ],
        causes=[Explained(*msgspec.structs.astuple(each)) for each in seal.causes],
        by_label=[
            LabelDetail(
                **msgspec.structs.asdict(_metric_detail(summary)),
                metric=metric,
                label=label,
                value=value or None,
                count=summary.count,
                sum=summary.sum,
            )
            for label, values in seal.plan.labels
            for value in (*values, OTHER_VALUES)
            for metric in seal.plan.metrics
            if (summary := seal.by_label.get(label_key(metric, label, value)))
        ],
    )


def _metric_detail(summary: MetricSummary) -> MetricDetail:
    lows, highs = bucket_bounds(np.array(summary.buckets, np.int64))
    histogram = list(zip(lows.tolist(), highs.tolist(), summary.bucket_counts, strict=True))
    return MetricDetail(summary.slice_counts, summary.slice_sums, summary.slice_invalid, histogram)
