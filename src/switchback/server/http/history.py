"""Routes that show who did what."""

from aiohttp import web

from switchback.metadata.audit_trail import Event
from switchback.metadata.store import MetaStore
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.history import events
from switchback.server.http.base import caller, open_to_teams
from switchback.server.http.routes import get


def routes(catalog: Catalog, meta: MetaStore) -> list[web.RouteDef]:
    @open_to_teams
    async def install(request: web.Request) -> list[Event]:
        """Who did what, oldest first. Only an admin sees changes to credentials."""
        scope = caller(request).scope
        found = await events(meta, seen := catalog.within(scope), None, caller(request).runs_install)
        return [
            each
            for each in found
            if scope.is_whole
            or (scope.covers(each.subject) if each.action == "mark" else each.subject in seen.records)
        ]

    async def experiment(request: web.Request) -> list[Event]:
        """Who created, edited and halted the experiment, marked its nodes, or ended it with a restore."""
        return await events(meta, catalog, catalog.record_of(request.match_info["name"]), admin=False)

    return [get("/v1/history", install), get("/v1/experiments/{name}/history", experiment)]
