"""What a server says about itself: whether it lives, whether it can work, and what its API is."""

from collections.abc import Awaitable, Callable
from typing import Any

from aiohttp import web

from switchback.segments.replicated.https import ROOT
from switchback.server.core import ServerCore
from switchback.server.http.base import Failure, open_to_teams, public, works_offline
from switchback.server.http.routes import get
from switchback.service.http import Health, json_response
from switchback.service.openapi import Operation, described, document

_ABOUT = (
    "Every server gives the same answers. GET takes a reader's or an admin's token, and POST an admin's. "
    "Every request is safe to repeat. Fields that end in `_us` are microseconds, or fleet time since 1970."
)


def routes(core: ServerCore) -> list[web.RouteDef]:
    @public
    async def live(_: web.Request) -> Health:
        """Answers whenever the process does. Restart a server only if this fails."""
        return Health(True)

    def readiness(path: str, name: str) -> web.RouteDef:
        @public
        async def ready(_: web.Request) -> web.Response:
            return json_response(Health(core.ready), 200 if core.ready else 503)

        summary = "200 while the server has the metadata store and fleet time, and takes nodes."
        answers = {200: Health, 503: Health}
        return described(web.get(path, ready), Operation(name, summary, answers, public=True))

    return [
        get("/health/live", live),
        readiness("/health/ready", "about_ready"),
        readiness("/health", "about_health"),
    ]


def with_description(
    routes: list[web.RouteDef], of_reader: Callable[[], Awaitable[dict[str, Any]]]
) -> list[web.RouteDef]:
    description: dict[str, Any] = {}

    @works_offline
    @open_to_teams
    async def openapi(_: web.Request) -> dict[str, Any]:
        """This description."""
        if not description:
            readers, own = await of_reader(), _document(whole)
            own["paths"] |= readers["paths"]
            own["components"]["schemas"] |= readers["components"]["schemas"]
            description.update(own)
        return description

    whole = [*routes, get("/openapi.json", openapi)]
    return whole


def with_part_of_description(routes: list[web.RouteDef]) -> list[web.RouteDef]:
    """For a reader."""

    async def part(_: web.Request) -> web.Response:
        return json_response(_document(routes))

    return [*routes, web.post(ROOT + "/description", part)]


def _document(routes: list[web.RouteDef]) -> dict[str, Any]:
    return document("Switchback server", _ABOUT, routes, Failure)
