"""The web page. Its shell and assets hold no data and need no token. All else is under `/v1/`."""

import asyncio
import contextlib

from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from switchback.api.overview import Overview
from switchback.api.status import Concern, Standing
from switchback.errors import NotFoundError, SwitchbackError, UnavailableError
from switchback.ledger.seal import Seal
from switchback.metadata.store import MetaStore
from switchback.schedule.versions import ExperimentRecord
from switchback.schedule.views import Summary
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.history import events
from switchback.server.catalog.scope import Scope
from switchback.server.http.base import caller, is_open_to_teams, open_to_teams, public, works_offline
from switchback.server.http.blocks import patiently, story_of
from switchback.server.http.looks import ServerSurvey
from switchback.server.http.routes import get
from switchback.server.results.fleet import arm_at, fleet_view, latest_seals, named
from switchback.server.results.nodes import BEHIND_US, wanted_clusters
from switchback.server.results.outliving import headers_of
from switchback.server.results.owners import Owners, nodes_of
from switchback.server.results.reader import Reader
from switchback.server.results.screens import with_ranking
from switchback.server.results.survey import PATIENCE_S, recent
from switchback.server.results.verdicts import basis_of, beside
from switchback.web import listing, render
from switchback.web.overview import findings, overview
from switchback.wording import concerns, states
from switchback.wording.verdicts import reasons_set_aside


def routes(
    catalog: Catalog, meta: MetaStore, reader: Reader, owners: Owners, survey: ServerSurvey
) -> list[web.RouteDef]:
    def now_us() -> int:
        return catalog.known_now().middle_us

    async def attention_to(
        record: ExperimentRecord, all_sealed: bool, scope: Scope
    ) -> tuple[list[Concern], str, list[str]]:
        """What holds it up, what is back on control, and where that is in doubt."""
        is_over = all_sealed or record.halted_us is not None
        status = (await survey.look([], [] if is_over else [record], scope, quick=True)).status
        if any(record.name in c.experiments for c in filter(concerns.is_exposure, status.attention)):
            # A quick look may be older than the receipts on which `halt` has just exited with 0.
            status = (await survey.look([], [] if is_over else [record], scope)).status
        found = [
            c for c in status.attention if record.name in c.experiments or (c.holds_up_all and not is_over)
        ]
        found = [each for each in found if each.kind != "verdict"]  # Its standing tells of a pause.
        own = next((each for each in status.experiments if each.name == record.name), None)
        found += [] if is_over else concerns.of_busy(status.servers)
        return (found, own.receipts, own.unconfirmed) if own else (found, "", [])

    async def standing(request: web.Request) -> Standing:
        """Where the experiment stands, and what holds it up."""
        record = catalog.record_of(request.match_info["name"])
        summary = Summary.of(record, now_us())
        all_sealed = summary.state == "finished" and (await patiently(basis_of(record, reader))).all_sealed
        phase = states.phase_of(summary, all_sealed)
        attention, receipts, _ = await attention_to(record, all_sealed, caller(request).scope)
        return Standing(phase, states.standing(summary, phase, receipts), attention)

    async def overview_of(request: web.Request) -> Overview:
        """The results, past looks, the grid of blocks and the history."""
        record = catalog.record_of(request.match_info["name"])
        others, hidden = beside(record, catalog, [caller(request).scope])
        found = await patiently(reader.analyze(record, findings, others, hidden))
        found = replace(found, results=await patiently(with_ranking(found.results, reader, record)))
        seals, (attention, receipts, unconfirmed), done = await asyncio.gather(
            patiently(reader.seals(record.name, record.clusters())),
            attention_to(record, not found.results.running, caller(request).scope),
            events(meta, catalog, record, admin=False),
        )
        return await asyncio.to_thread(
            overview, found, record, now_us(), seals.late, attention, done, receipts, unconfirmed
        )

    @open_to_teams
    async def experiments(request: web.Request) -> web.Response:
        scope = caller(request).scope
        records = sorted(catalog.within(scope).records.values(), key=lambda record: -record.end_us)
        look, at_us = await survey.look(records, records, scope), now_us()
        rows = [listing.row(each, at_us, look.briefs.get(each.name), look.status) for each in records]
        shared = catalog.within(scope, shared=True).records.keys() - {each.name for each in records}
        return await _page(
            "experiments",
            rows=listing.ordered(rows, look.status.attention),
            shared=[each for each in look.status.experiments if each.name in shared],
            status=look.status,
            now_us=at_us,
        )

    async def experiment(request: web.Request) -> web.Response:
        return await _page("experiment", view=await overview_of(request), served=True)

    async def block(request: web.Request) -> web.Response:
        record = catalog.record_of(request.match_info["name"])
        cluster, number = request.match_info["cluster"], int(request.match_info["block"])
        story = await story_of(catalog, reader, owners, record, cluster, number)
        return await _page(
            "block",
            story=story,
            arm=arm_at(record, cluster, number),
            neighbours=_neighbours(record, cluster, number),
            metrics=record.version_at(number).experiment.metrics,
            set_aside=reasons_set_aside(record, number),
        )

    @open_to_teams
    async def fleet(request: web.Request) -> web.Response:
        seen = catalog.within(scope := caller(request).scope)
        records, runs = recent(seen), list[list[Seal]]()

        async def add_runs(record: ExperimentRecord) -> None:
            with contextlib.suppress(SwitchbackError, TimeoutError):  # The look has a concern about that.
                async with asyncio.timeout(PATIENCE_S):
                    runs.extend(await latest_seals(reader, record))

        look, _runs = await asyncio.gather(
            survey.look(records, records, scope), asyncio.gather(*map(add_runs, records))
        )
        wanted = wanted_clusters(seen.records, now_us())
        view = await asyncio.to_thread(fleet_view, look.status, look.reports, runs, wanted)
        known = seen.records.values()
        view = replace(view, flips=named(view.flips, known), unconfirmed=named(view.unconfirmed, known))
        return await _page("fleet", fleet=view, behind_us=BEHIND_US)

    async def roster(request: web.Request) -> web.Response:
        cluster = request.match_info["cluster"]
        return await _page("roster", cluster=cluster, nodes=nodes_of(await owners.view(cluster)))

    @open_to_teams
    async def unknown(_: web.Request) -> web.Response:
        raise NotFoundError("There is no such page.")

    def page(path: str, handler: Handler) -> web.RouteDef:
        """A page that cannot be made gives way to one that says what is down, which needs no quorum."""

        @works_offline
        async def handle(request: web.Request) -> web.StreamResponse:
            try:
                await catalog.read()
                return await handler(request)
            except UnavailableError as error:
                status = (await survey.look([], [], caller(request).scope)).status
                response = await _page("unavailable", status=status, why=str(error))
                response.headers.update(headers_of(error))
                return response

        return web.get(f"/v1/pages/{path}", open_to_teams(handle) if is_open_to_teams(handler) else handle)

    return [
        web.get("/", _fixed(render.page("shell"), "text/html")),
        *(
            web.get(f"/assets/{name}", _fixed(render.asset(name), kind))
            for name, kind in render.ASSETS.items()
        ),
        get("/v1/experiments/{name}/standing", standing),
        get("/v1/experiments/{name}/overview", overview_of),
        page("experiments", experiments),
        page("experiments/{name}", experiment),
        page("experiments/{name}/clusters/{cluster}/blocks/{block:[0-9]{1,15}}", block),
        page("clusters/{cluster}", roster),
        page("fleet", fleet),
        web.get("/v1/pages/{other:.*}", unknown),
    ]


def _fixed(text: str, content_type: str) -> Handler:
    async def handle(_: web.Request) -> web.Response:
        return web.Response(text=text, content_type=content_type, headers=render.HEADERS)

    return public(handle)


async def _page(name: str, /, **shown: object) -> web.Response:
    """The browser shows only what has the header `Switchback-Page`."""
    html = await asyncio.to_thread(render.page, name, **shown)
    response = web.Response(
        text=html,
        content_type="text/html",
        headers={**render.HEADERS, "Switchback-Page": name},
        zlib_executor_size=1 << 14,
    )
    response.enable_compression()
    return response


def _neighbours(record: ExperimentRecord, cluster: str, block: int) -> list[tuple[int, str]]:
    return [
        (other, text)
        for other, text in ((block - 1, "Earlier block"), (block + 1, "Later block"))
        if 0 <= other < record.blocks and cluster in record.version_at(other).experiment.weights
    ]
