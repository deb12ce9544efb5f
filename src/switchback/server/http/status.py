"""Routes about the present: the servers, a cluster's roster, and marks. Any server answers for any shard."""

from aiohttp import web

from switchback.api.blocks import Marked, MarkRequest, Node
from switchback.api.status import ExperimentStatus, Status
from switchback.segments.replicated.https import ROOT
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.restore_state import UNFINISHED
from switchback.server.core import Core
from switchback.server.http.base import caller, read_json, works_offline
from switchback.server.http.routes import get, post
from switchback.server.results.cache_troubles import cache_notes, cache_problems, troubles_of
from switchback.server.results.mismatches import mismatches
from switchback.server.results.owners import Owners, SelfReport, nodes_of
from switchback.service.http import json_response


def routes(core: Core, owners: Owners) -> list[web.RouteDef]:
    @works_offline
    async def status(_: web.Request) -> Status:
        """The servers, the experiments, and the blocks that wait."""
        reports = await owners.reports()
        now = core.time.now()
        experiments = [
            ExperimentStatus(
                name=name,
                state=history.state(now.middle_us),
                clusters=len(history.clusters()),
                blocks=history.blocks,
                ended_blocks=max(0, min(history.blocks, history.experiment.block_at(now.middle_us))),
            )
            for name, history in core.catalog.histories.items()
            if now
        ]
        served = {cluster for report in reports for cluster in report.server.shards}
        joined = {roster.cluster for report in reports for roster in report.rosters}
        notes = mismatches(core.catalog.histories.values(), served, joined, now.middle_us) if now else []
        return Status(
            servers=[report.server for report in reports],
            now_us=now and now.middle_us,
            experiments=experiments,
            waiting=[block for report in reports for block in report.waiting],
            caches=troubles_of(reports),
            problems=problems_of(core.catalog, reports),
            notes=[*notes, *cache_notes(reports)],
        )

    async def nodes(request: web.Request) -> list[Node]:
        """A cluster's roster."""
        return nodes_of(await owners.view(request.match_info["cluster"]))

    async def mark(request: web.Request, body: MarkRequest) -> Marked:
        """Mark streams missing or gone, so that blocks stop waiting for them."""
        return await owners.mark(request.match_info["cluster"], body, caller(request).id)

    return [
        get("/v1/status", status),
        get("/v1/clusters/{cluster}/nodes", nodes),
        post("/v1/clusters/{cluster}/marks", mark),
    ]


def problems_of(catalog: Catalog, reports: list[SelfReport]) -> list[str]:
    problems = [f"{key} cannot be used: {why}" for key, why in catalog.broken.items()]
    problems += [] if catalog.restoration.done else [UNFINISHED]
    served = {cluster for report in reports for cluster in report.server.shards}
    if unserved := sorted(catalog.clusters() - served):
        problems.append(f"No working owner answered for {', '.join(unserved)}.")
    problems += [
        f"The disk of {server.name} is full, so it stores nothing new. Free some space in {server.dir}, "
        "or let old raw measurements go with `switchback retention DURATION`."
        for server in (report.server for report in reports)
        if server.storage and server.storage.full
    ]
    problems += [fault for report in reports for fault in report.faults]
    return problems + cache_problems(reports)


def peer_routes(owners: Owners) -> list[web.RouteDef]:
    """A server answers these for itself and its workers, and a worker for itself."""

    async def status(_: web.Request) -> web.Response:
        return json_response(await owners.own_report())

    async def view(request: web.Request) -> web.Response:
        return json_response(await owners.view(request.match_info["cluster"], own=True))

    async def mark(request: web.Request) -> web.Response:
        body = await read_json(request, MarkRequest)
        return json_response(
            await owners.mark(request.match_info["cluster"], body, request.query["by"], own=True)
        )

    return [
        web.get(ROOT + "/status", status),
        web.get(ROOT + "/shards/{cluster}", view),
        web.post(ROOT + "/shards/{cluster}/marks", mark),
    ]
