"""Routes about an experiment's blocks: seals, results, audits and exports."""

import asyncio
import contextlib
import re
from collections.abc import Awaitable
from functools import partial
from typing import Annotated, Literal, TypeVar

import msgspec
from aiohttp import web

from switchback.analysis.candidates.report import AuditedSteps
from switchback.analysis.label_results import breakdowns
from switchback.analysis.plans.pilot import Pilot
from switchback.analysis.report import Breakdown, Results
from switchback.analysis.results import pilot, results
from switchback.api.blocks import BlockPage, Story, Waits
from switchback.api.scans import Event, Failed
from switchback.errors import InputError, NotFoundError, UnavailableError
from switchback.log.chain import Head
from switchback.schedule.rules import SETTLES_WITHIN_RANGE_US, check_range, suggestion
from switchback.schedule.versions import ExperimentRecord
from switchback.schedule.views import Summary
from switchback.schedule.withdrawn import withdrawn_in
from switchback.server.catalog.catalog import Catalog
from switchback.server.http.base import caller
from switchback.server.http.routes import get
from switchback.server.results.blocks import block_page, sealed_story, with_names
from switchback.server.results.by_cluster import waiting_blocks
from switchback.server.results.outliving import CatchingUpError
from switchback.server.results.owners import Owners, awaited, served_clusters
from switchback.server.results.reader import Reader
from switchback.server.results.screens import audited, with_ranking
from switchback.server.results.stand_ins import StandIns
from switchback.server.results.verdicts import beside
from switchback.server.scans.pool import ScanPool
from switchback.server.scans.scan import Scan
from switchback.service.openapi import Media
from switchback.wording.states import phase_of, results_in
from switchback.wording.verdicts import pairs_set_aside

T = TypeVar("T")

PATIENCE_S = 10
"""A read that is not ready by then fails, so that the client tries another server. The work goes on."""
KEEP_ALIVE_S = 2
_LINES = Media("application/x-ndjson", Event)
_Events = Annotated[web.StreamResponse, _LINES]


class _Clusters(msgspec.Struct, frozen=True):
    cluster: list[str] = []


class _Declared(msgspec.Struct, frozen=True):
    settles_within_us: int | None = None
    """Judge the run as if its file had said this."""
    patience_us: int | None = None
    """If current results take longer, a running experiment's last ones may stand in, with their age."""


class _Span(msgspec.Struct, frozen=True):
    first_block: int = 0
    end_block: int | None = None

    def of(self, record: ExperimentRecord) -> range:
        """A span that reaches outside the experiment has no blocks there."""
        blocks = record.experiment.blocks
        end_block = blocks if self.end_block is None else self.end_block
        return range(*(min(max(block, 0), blocks) for block in (self.first_block, end_block)))


class _Page(_Span, frozen=True):
    cluster: list[str] = []
    after: str | None = None


def routes(
    catalog: Catalog, reader: Reader, owners: Owners, scans: ScanPool, stand_ins: StandIns
) -> list[web.RouteDef]:
    def history_of(request: web.Request) -> ExperimentRecord:
        return catalog.record_of(request.match_info["name"])

    async def blocks(request: web.Request, query: _Page) -> BlockPage:
        """Up to 1,000 sealed blocks, by cluster and number."""
        record = history_of(request)
        clusters = _clusters(record, query.cluster)
        page = await patiently(block_page(reader, record.name, clusters, query.of(record), _after(query)))
        record = history_of(request)
        standing = (each for each in page.blocks if not record.is_lost(each.cluster, each.block))
        return BlockPage([with_names(each, record) for each in standing], page.next)

    async def clusters(request: web.Request, query: _Clusters) -> list[str]:
        """The clusters that have a block."""
        return sorted(_clusters(history_of(request), query.cluster))

    async def waiting(request: web.Request, query: _Clusters) -> Waits:
        """Each cluster's first block that has ended and is not sealed."""
        record = history_of(request)
        clusters = _clusters(record, query.cluster)
        reports = await owners.reports()
        blocks = [
            block
            for report in reports
            for block in report.waiting
            if block.experiment == record.name and block.cluster in clusters
        ]
        return Waits(waiting_blocks(blocks), sorted(clusters - served_clusters(reports)))

    async def story(request: web.Request) -> Story:
        """One block: whom it waits for, or its seal and what came late."""
        cluster, block = request.match_info["cluster"], int(request.match_info["block"])
        return await story_of(catalog, reader, owners, history_of(request), cluster, block)

    async def verdict(request: web.Request, query: _Declared) -> Results:
        """The verdict, with effects, intervals and checks."""
        record = history_of(request)
        check_range("settles_within", query.settles_within_us or 0, SETTLES_WITHIN_RANGE_US)
        stored = query.settles_within_us is None
        analysis = results if stored else partial(results, settles_within_us=query.settles_within_us)
        others, hidden = beside(record, catalog, [caller(request).scope])
        find = partial(reader.analyze, record, analysis, others, hidden, keep=stored)
        if not stored:
            found = await patiently(find())
        elif query.patience_us is None or record.state(catalog.known_now().high_us) != "running":
            found = await patiently(stand_ins.current(record, hidden, find))
        else:
            found = await patiently(stand_ins.within(query.patience_us, record, hidden, find))
        found = await patiently(with_ranking(found, reader, record))
        phase = phase_of(Summary.of(record, catalog.known_now().middle_us), not found.running)
        return results_in(phase, found)

    async def by_label(request: web.Request) -> list[Breakdown]:
        """For each of the experiment's labels, the effects by value."""
        record = history_of(request)
        aside = pairs_set_aside(await verdict(request, _Declared())) if record.set_asides else ()
        return await patiently(reader.analyze(record, breakdowns, aside))

    async def as_pilot(request: web.Request) -> Pilot:
        """The run as history to plan another from."""
        return await patiently(reader.analyze(history_of(request), pilot))

    async def audit(request: web.Request, query: _Span) -> _Events:
        """Recompute seals from the raw measurements. Lines of JSON, which end with `audited`."""
        return await scanned(request, "audit", query)

    async def audit_steps(request: web.Request) -> AuditedSteps:
        """Recompute each step of a screen of candidates from the seals."""
        return await patiently(audited(reader, history_of(request)))

    async def export(request: web.Request, query: _Span) -> _Events:
        """Raw measurements and seals as Parquet. Lines of JSON, which end with `exported`."""
        return await scanned(request, "export", query)

    async def scanned(
        request: web.Request, kind: Literal["audit", "export"], span: _Span
    ) -> web.StreamResponse:
        record, cluster = history_of(request), request.match_info["cluster"]
        _clusters(record, [cluster])
        wanted = span.of(record)

        async def scan() -> Scan:
            seals = await reader.seals(record.name, [cluster], asked=True)
            head = seals.heads.get(cluster, Head())
            digests = {line.seal.plan.block: line.digest async for line in seals.lines({cluster: wanted})}
            digests = {b: digest for b, digest in digests.items() if not record.is_lost(cluster, b)}
            late = {block: count for block, count in seals.late.get(cluster, {}).items() if block in digests}
            expiry = (await scans.retention.policy()).expiry
            lost = tuple(span for each in catalog.records.values() for span in each.lost_spans_us(cluster))
            return Scan(
                kind,
                history_of(request),
                cluster,
                head,
                wanted.start,
                digests,
                late,
                expiry,
                lost,
                end_block=wanted.stop,
            )

        return await _stream(request, scans, await patiently(scan()))

    root = "/v1/experiments/{name}"
    return [
        get(root + "/blocks", blocks),
        get(root + "/clusters", clusters),
        get(root + "/waiting", waiting),
        get(root + "/clusters/{cluster}/blocks/{block:[0-9]{1,15}}", story),
        get(root + "/results", verdict),
        get(root + "/breakdowns", by_label),
        get(root + "/screen/audit", audit_steps),
        get(root + "/pilot", as_pilot),
        get(root + "/clusters/{cluster}/audit", audit, allow_head=False),
        get(root + "/clusters/{cluster}/export", export, allow_head=False),
    ]


async def story_of(
    catalog: Catalog, reader: Reader, owners: Owners, record: ExperimentRecord, cluster: str, block: int
) -> Story:
    _clusters(record, [cluster])
    if block >= record.blocks or cluster not in record.clusters_at(block):
        raise NotFoundError(
            f"{cluster} has no block {block} in {record.name}. `switchback schedule` lists them."
        )
    is_lost = record.is_lost(cluster, block)  # After a rollback, it may have a second seal.
    story = None if is_lost else await patiently(sealed_story(reader, record.name, cluster, block))
    story = story or await patiently(_unsealed_story(catalog, reader, owners, record, cluster, block))
    seal = story.seal and with_names(story.seal, record)
    return msgspec.structs.replace(
        story,
        seal=seal,
        after_halt=story.end_us > (record.halted_us or story.end_us),
        withdrawn=withdrawn_in(
            record, cluster, block, now.middle_us if (now := catalog.now()) else story.end_us
        ),
    )


async def _unsealed_story(
    catalog: Catalog, reader: Reader, owners: Owners, record: ExperimentRecord, cluster: str, block: int
) -> Story:
    start_us, end_us = record.experiment.start_of(block), record.experiment.start_of(block + 1)
    story = Story(
        experiment=record.name,
        cluster=cluster,
        block=block,
        state="waiting",
        start_us=start_us,
        end_us=end_us,
    )
    if record.is_lost(cluster, block):
        return msgspec.structs.replace(story, state="lost")
    if (now_us := catalog.known_now().middle_us) < end_us:
        return msgspec.structs.replace(story, state="future" if now_us < start_us else "running")
    view = await owners.view(cluster)
    for waiting in view.waiting:
        if (waiting.experiment, waiting.block) == (record.name, block):
            return msgspec.structs.replace(story, waiting_for=awaited(view, waiting.streams))
    return await sealed_story(reader, record.name, cluster, block) or story


async def patiently(work: Awaitable[T]) -> T:
    try:
        async with asyncio.timeout(PATIENCE_S):
            return await work
    except TimeoutError:
        raise CatchingUpError("This server is still catching up on sealed blocks. Try again.") from None


async def _stream(request: web.Request, scans: ScanPool, scan: Scan) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Type": _LINES.content_type})
    await response.prepare(request)

    async def relay() -> None:
        try:
            async with contextlib.aclosing(scans.lines(scan)) as lines:
                async for line in lines:
                    await response.write(line)
        except UnavailableError as error:
            await response.write(msgspec.json.encode(Failed(str(error))) + b"\n")

    relaying = asyncio.create_task(relay())
    try:
        while not (await asyncio.wait([relaying], timeout=KEEP_ALIVE_S))[0]:
            if not (request.transport and request.transport.get_write_buffer_size()):
                await response.write(b"\n")  # Tells the client that we live, and us whether it does.
        await relaying
    except ConnectionError:
        pass
    finally:
        relaying.cancel()
    return response


def _clusters(record: ExperimentRecord, named: list[str]) -> set[str]:
    known = record.clusters()
    for cluster in named:
        if cluster not in known:
            hint = suggestion(cluster, known) or " `switchback schedule` lists those that it has."
            raise NotFoundError(f"{record.name} has no cluster named {cluster[:160]!r}.{hint}")
    return set(named) or known


def _after(page: _Page) -> tuple[str, int] | None:
    if (text := page.after) is None:
        return None
    if not (match := re.fullmatch(r"(.+)/([0-9]{1,15})", text)):
        raise InputError("`after` must be the `next` of the page before.")
    return match[1], int(match[2])
