"""Routes about the present: the servers, a cluster's roster, and marks. Any server answers for any shard."""

import msgspec
from aiohttp import web

from switchback.api.blocks import Arms, Marked, MarkRequest, Node
from switchback.api.status import Status
from switchback.errors import InputError
from switchback.segments.replicated.https import ROOT
from switchback.server.core import Core
from switchback.server.http.base import caller, read_json, works_offline
from switchback.server.http.routes import get, post
from switchback.server.results.disk_forecast import Forecaster
from switchback.server.results.owners import Owners, nodes_of
from switchback.server.results.status import status_of
from switchback.service.http import json_response
from switchback.wire.vouch import MAX_QUESTION_BYTES, CacheFinding


def routes(core: Core, owners: Owners, forecaster: Forecaster) -> list[web.RouteDef]:
    @works_offline
    async def status(_: web.Request) -> Status:
        """The servers, the experiments, and the blocks that wait."""
        reports = await owners.reports()
        return status_of(core.catalog, reports, forecaster.as_it_stands(reports))

    async def nodes(request: web.Request) -> list[Node]:
        """A cluster's roster."""
        return nodes_of(await owners.view(request.match_info["cluster"]))

    async def mark(request: web.Request, body: MarkRequest) -> Marked:
        """Mark streams missing or gone, so that blocks stop waiting for them."""
        return await owners.mark(request.match_info["cluster"], body, caller(request).id)

    async def check_caches(request: web.Request, body: Arms) -> list[CacheFinding]:
        """Ask a cluster's agents whether their caches are on this control, and would take this treatment."""
        if len(msgspec.json.encode(body)) > MAX_QUESTION_BYTES:
            raise InputError(f"The arms take over {MAX_QUESTION_BYTES:,} bytes.")
        return await owners.check_caches(request.match_info["cluster"], body)

    return [
        get("/v1/status", status),
        get("/v1/clusters/{cluster}/nodes", nodes),
        post("/v1/clusters/{cluster}/marks", mark),
        post("/v1/clusters/{cluster}/cache-check", check_caches),
    ]


def peer_routes(owners: Owners) -> list[web.RouteDef]:
    """A server answers these for itself and its workers, and a worker for itself."""

    async def status(_: web.Request) -> web.Response:
        return json_response(await owners.own_report())

    async def view(request: web.Request) -> web.Response:
        return json_response(await owners.view_shard(request.match_info["shard"], own=True))

    async def mark(request: web.Request) -> web.Response:
        body = await read_json(request, MarkRequest)
        return json_response(
            await owners.mark_in_shard(request.match_info["shard"], body, request.query["by"], own=True)
        )

    async def check_caches(request: web.Request) -> web.Response:
        body = await read_json(request, Arms)
        return json_response(await owners.check_caches(request.match_info["shard"], body, own=True))

    return [
        web.post(ROOT + "/shards/{shard}/cache-check", check_caches),
        web.get(ROOT + "/status", status),
        web.get(ROOT + "/shards/{shard:.+}", view),
        web.post(ROOT + "/shards/{shard:.+}/marks", mark),
    ]
