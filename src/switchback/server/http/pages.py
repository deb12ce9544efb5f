"""The web page. Its shell and assets hold no data and need no token. All else is under `/v1/`."""

import asyncio

from aiohttp import web
from aiohttp.typedefs import Handler

from switchback.api.overview import Overview
from switchback.errors import NotFoundError
from switchback.metadata.store import MetaStore
from switchback.schedule.versions import History
from switchback.schedule.views import Summary, schedule_view
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.history import events
from switchback.server.http.base import public
from switchback.server.http.blocks import patiently, story_of
from switchback.server.http.routes import get
from switchback.server.http.status import problems_of
from switchback.server.results.fleet import fleet_view, latest_seals
from switchback.server.results.owners import Owners
from switchback.server.results.reader import Reader
from switchback.web import render
from switchback.web.overview import findings, overview

_HEADERS = {
    "Content-Security-Policy": render.POLICY,
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


def routes(catalog: Catalog, meta: MetaStore, reader: Reader, owners: Owners) -> list[web.RouteDef]:
    def now_us() -> int:
        return catalog.known_now().middle_us

    async def overview_of(request: web.Request) -> Overview:
        """The results, past looks and the grid of blocks."""
        history = catalog.history(request.match_info["name"])
        found = await patiently(reader.analyze(history, findings))
        seals = await patiently(reader.seals(history.name, history.clusters()))
        return await asyncio.to_thread(overview, found, history, now_us(), seals.late)

    async def experiments(_: web.Request) -> web.Response:
        summaries = [Summary.of(history, now_us()) for history in catalog.histories.values()]
        summaries.sort(key=lambda summary: (summary.state != "running", -summary.start_us))
        return await _page("experiments", summaries=summaries, broken=dict(catalog.broken), now_us=now_us())

    async def experiment(request: web.Request) -> web.Response:
        done = await events(meta, catalog, catalog.history(request.match_info["name"]), admin=False)
        return await _page("experiment", view=await overview_of(request), served=True, events=done)

    async def block(request: web.Request) -> web.Response:
        history = catalog.history(request.match_info["name"])
        cluster, number = request.match_info["cluster"], int(request.match_info["block"])
        story = await story_of(catalog, reader, owners, history, cluster, number)
        letter = schedule_view(history, now_us(), [cluster], number, 1).arms[cluster]
        return await _page(
            "block",
            story=story,
            arm="treatment" if letter == "T" else "control",
            neighbours=_neighbours(history, cluster, number),
            now_us=now_us(),
        )

    async def fleet(_: web.Request) -> web.Response:
        runs = await patiently(latest_seals(reader, list(catalog.histories.values()), now_us()))
        reports = await owners.reports()
        view = await asyncio.to_thread(fleet_view, now_us(), reports, problems_of(catalog, reports), runs)
        return await _page("fleet", fleet=view)

    async def unknown(_: web.Request) -> web.Response:
        raise NotFoundError("There is no such page.")

    return [
        web.get("/", _fixed(render.page("shell"), "text/html")),
        *(
            web.get(f"/assets/{name}", _fixed(render.asset(name), kind))
            for name, kind in render.ASSETS.items()
        ),
        get("/v1/experiments/{name}/overview", overview_of),
        web.get("/v1/pages/experiments", experiments),
        web.get("/v1/pages/experiments/{name}", experiment),
        web.get("/v1/pages/experiments/{name}/clusters/{cluster}/blocks/{block:[0-9]{1,15}}", block),
        web.get("/v1/pages/fleet", fleet),
        web.get("/v1/pages/{other:.*}", unknown),
    ]


def _fixed(text: str, content_type: str) -> Handler:
    async def handle(_: web.Request) -> web.Response:
        return web.Response(text=text, content_type=content_type, headers=_HEADERS)

    return public(handle)


async def _page(name: str, /, **shown: object) -> web.Response:
    """The browser shows only what has the header `Switchback-Page`."""
    html = await asyncio.to_thread(render.page, name, **shown)
    response = web.Response(
        text=html,
        content_type="text/html",
        headers={**_HEADERS, "Switchback-Page": name},
        zlib_executor_size=1 << 14,
    )
    response.enable_compression()
    return response


def _neighbours(history: History, cluster: str, block: int) -> list[tuple[int, str]]:
    return [
        (other, text)
        for other, text in ((block - 1, "Earlier block"), (block + 1, "Later block"))
        if 0 <= other < history.blocks and cluster in history.version_at(other).experiment.weights
    ]
