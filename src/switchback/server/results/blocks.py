"""Answers about sealed blocks, from the read model."""

import math
from collections.abc import Collection
from itertools import islice

import msgspec
import numpy as np

from switchback.api.blocks import (
    BlockPage,
    Counts,
    Gap,
    GoneStream,
    LateStream,
    MetricDetail,
    Reporter,
    SealDetail,
    SealedBlock,
    Story,
    Totals,
    Unconfirmed,
)
from switchback.ledger.histogram import bucket_bounds
from switchback.ledger.seal import MetricSummary, Seal
from switchback.server.results.model import ReadModel, Snapshot

PAGE_BLOCKS = 1000


async def block_page(
    model: ReadModel, experiment: str, clusters: Collection[str], blocks: range, after: tuple[str, int] | None
) -> BlockPage:
    """Sealed blocks in order of cluster and number, from just past `after`."""

    async def use(snapshot: Snapshot) -> BlockPage:
        wanted = (
            (cluster, block)
            for cluster, published in snapshot.clusters.items()
            for block in published.sealing.blocks(blocks.start, blocks.stop)
            if after is None or (cluster, block) > after
        )
        places = list(islice(wanted, PAGE_BLOCKS + 1))
        rows = await model.rows(experiment, places[:PAGE_BLOCKS])
        page = [
            summarize(
                row.seal, row.digest, row.roster_size, snapshot.clusters[cluster].sealing.late.get(block, 0)
            )
            for (cluster, block), row in zip(places, rows, strict=False)
        ]
        return BlockPage(page, f"{page[-1].cluster}/{page[-1].block}" if len(places) > len(page) else None)

    return await model.read(experiment, [c for c in clusters if after is None or c >= after[0]], use)


async def sealed_story(model: ReadModel, experiment: str, cluster: str, block: int) -> Story | None:
    """None if the block is not sealed."""

    async def use(snapshot: Snapshot) -> Story | None:
        if not snapshot.clusters[cluster].sealing.blocks(block, block + 1):
            return None
        (row,) = await model.rows(experiment, [(cluster, block)])
        notes = await model.late(cluster, (experiment, block), snapshot.clusters[cluster])
        return Story(
            experiment=experiment,
            cluster=cluster,
            block=block,
            state="sealed",
            start_us=row.seal.plan.start_us,
            end_us=row.seal.plan.end_us,
            seal=summarize(row.seal, row.digest, row.roster_size, sum(note.count for note in notes)),
            detail=detail(await model.whole_seal(row)),
            late=[LateStream(note.stream, note.node, note.count) for note in notes],
        )

    return await model.read(experiment, [cluster], use)


def summarize(seal: Seal, digest: str, roster_size: int, late: int) -> SealedBlock:
    plan = seal.plan
    return SealedBlock(
        cluster=seal.cluster,
        block=plan.block,
        arm=plan.arm.label,
        digest=digest,
        missing=[Gap(*msgspec.structs.astuple(gap)) for gap in seal.missing],
        counts=Counts(**seal.counts),
        version=plan.version,
        start_us=plan.start_us,
        end_us=plan.end_us,
        sealed_us=seal.sealed_us,
        excluded={reason: sum(counts) for reason, counts in seal.excluded.items()},
        metrics={
            name: Totals(m.count, m.sum, sum(m.slice_counts), math.fsum(m.slice_sums), sum(m.slice_invalid))
            for name, m in seal.metrics.items()
        },
        roster_size=roster_size,
        late=late,
    )


def detail(seal: Seal) -> SealDetail:
    return SealDetail(
        versions_seen=seal.versions,
        roster=[Reporter(member.stream, member.node, member.role) for member in seal.roster],
        slice_edges_us=seal.plan.edges_us(),
        slice_confirmed=seal.confirmed,
        slice_excluded=seal.excluded,
        metrics={name: _metric_detail(summary) for name, summary in seal.metrics.items()},
        doubts=[Unconfirmed(doubt.cache, doubt.from_us, doubt.to_us) for doubt in seal.doubts],
        gone=[GoneStream(gone.stream, gone.node, gone.since_us) for gone in seal.gone],
        unlisted=seal.unlisted,
    )


def _metric_detail(summary: MetricSummary) -> MetricDetail:
    lows, highs = bucket_bounds(np.array(summary.buckets, np.int64))
    histogram = list(zip(lows.tolist(), highs.tolist(), summary.bucket_counts, strict=True))
    return MetricDetail(summary.slice_counts, summary.slice_sums, summary.slice_invalid, histogram)
