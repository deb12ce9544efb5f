"""The route that shows totals by the minute. They cover no block, so they show nothing that is unsealed."""

import asyncio
from collections import defaultdict
from typing import Annotated

import msgspec
import numpy as np
from aiohttp import web

from switchback.api.totals import TotalsView
from switchback.errors import InputError, NotFoundError
from switchback.ledger.shards import cluster_of
from switchback.log.chain import Head, read_heads
from switchback.log.totals import read_totals
from switchback.metadata.store import MetaStore
from switchback.schedule.durations import UNITS_US
from switchback.schedule.experiment import MINUTE_US
from switchback.schedule.rules import suggestion
from switchback.segments.store import SegmentStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.http.base import caller, open_to_teams, require_clusters
from switchback.server.http.routes import get
from switchback.spans import union

MAX_CELLS = 4_000_000
_SHARDS_AT_ONCE = 4


class _Query(msgspec.Struct, frozen=True):
    metric: str
    cluster: list[str] = []
    days: Annotated[int, msgspec.Meta(ge=1, le=730)] = 14
    minutes: Annotated[int, msgspec.Meta(ge=1, le=1440)] = 1


def routes(catalog: Catalog, meta: MetaStore, store: SegmentStore) -> list[web.RouteDef]:
    @open_to_teams
    async def totals(request: web.Request, query: _Query) -> TotalsView:
        """A metric outside experiments, over the last `days`, in steps of `minutes`."""
        require_clusters(request, query.cluster)
        now_us, step_us = catalog.known_now().high_us, query.minutes * MINUTE_US
        first = (now_us - query.days * UNITS_US["d"]) // step_us
        steps, heads = now_us // step_us + 1 - first, await read_heads(meta)
        known = set(filter(caller(request).scope.covers, map(cluster_of, heads)))
        for cluster in set(query.cluster) - known:
            raise NotFoundError(f"No node has reported for {cluster[:160]!r}.{suggestion(cluster, known)}")
        if len(wanted := set(query.cluster) or known) * steps > MAX_CELLS:
            raise InputError(
                f"That could be over {MAX_CELLS:,} totals. Ask for fewer clusters or days, or longer steps."
            )
        cells: defaultdict[str, np.ndarray] = defaultdict(lambda: np.zeros((2, steps)))
        names, turns = set[str](), asyncio.Semaphore(_SHARDS_AT_ONCE)

        async def add(cluster: str, head: Head) -> None:
            async with turns:
                async for minutes in read_totals(store, head, first * step_us):
                    for number, minute in minutes.items():
                        names.update(minute.metrics if not cells else ())
                        step, total = number // query.minutes - first, minute.metrics.get(query.metric)
                        if total and 0 <= step < steps:
                            cells[cluster][0, step] += total.count
                            cells[cluster][1, step] += total.sum

        await asyncio.gather(
            *(add(cluster_of(s), head) for s, head in heads.items() if cluster_of(s) in wanted)
        )
        if not any(each[0].any() for each in cells.values()):
            raise NotFoundError(
                f"No node has recorded {query.metric[:160]!r} outside an experiment in the last {query.days} "
                f"days.{suggestion(query.metric, names - {query.metric})}"
            )
        clusters = sorted(set(query.cluster) or cells)
        grid = np.array([cells[cluster] for cluster in clusters])
        skipped = int(grid[:, 0].any(axis=0).argmax())
        start_us = (first + skipped) * step_us
        experiments_us = union(
            (record.experiment.start_of(blocks.start), record.experiment.start_of(blocks.stop))
            for record in catalog.records.values()
            for version, blocks in record.spans()
            if not version.experiment.weights.keys().isdisjoint(clusters)
        )
        return TotalsView(
            clusters,
            start_us,
            step_us,
            grid[:, 0, skipped:].astype(np.int64).tolist(),
            grid[:, 1, skipped:].tolist(),
            [span for span in experiments_us if span[1] > start_us],
        )

    return [get("/v1/totals", totals)]
