"""What servers ask each other about shards, and what a server asks its owners."""

from aiohttp import web

from switchback.api.blocks import MarkRequest
from switchback.api.checks import CheckRequest
from switchback.segments.replicated.https import ROOT
from switchback.server.http.base import read_json
from switchback.server.results.owners import Owners
from switchback.service.http import json_response


def routes(owners: Owners) -> list[web.RouteDef]:
    """A server answers these for itself and its owners, and an owner for itself."""

    async def status(request: web.Request) -> web.Response:
        quick, explained = bool(request.query.get("quick")), request.query.get("explained", "")
        return json_response(await owners.own_report(quick, explained))

    async def view(request: web.Request) -> web.Response:
        return json_response(await owners.view_shard(request.match_info["shard"], own=True))

    async def mark(request: web.Request) -> web.Response:
        body = await read_json(request, MarkRequest)
        return json_response(
            await owners.mark_in_shard(request.match_info["shard"], body, request.query["by"], own=True)
        )

    async def check(request: web.Request) -> web.Response:
        body = await read_json(request, CheckRequest)
        return json_response(await owners.check_shard(request.match_info["shard"], body, own=True))

    return [
        web.post(ROOT + "/shards/{shard:.+}/check", check),
        web.get(ROOT + "/status", status),
        web.get(ROOT + "/shards/{shard:.+}", view),
        web.post(ROOT + "/shards/{shard:.+}/marks", mark),
    ]
