"""A look at the install, for a reader's pages. Its server takes the look, as it does for `status`."""

from collections.abc import Sequence

import msgspec
from aiohttp import web

from switchback.schedule.versions import ExperimentRecord
from switchback.segments.replicated.https import ROOT, HttpsTransport
from switchback.segments.store import Peer
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.scope import Scope
from switchback.server.http.base import read_json
from switchback.server.results.survey import Look, Survey


class _Wanted(msgspec.Struct, frozen=True):
    judged: list[str]
    watched: list[str]
    scope: Scope
    quick: bool


def routes(catalog: Catalog, survey: Survey) -> list[web.RouteDef]:
    async def look(request: web.Request) -> web.Response:
        wanted = await read_json(request, _Wanted)
        if not catalog.records.keys() >= {*wanted.judged, *wanted.watched}:
            await catalog.read()
        judged, watched = (list(map(catalog.record_of, names)) for names in (wanted.judged, wanted.watched))
        found = await survey.look(judged, watched, wanted.scope, wanted.quick)
        return web.Response(body=msgspec.msgpack.encode(found))

    return [web.post(ROOT + "/look", look)]


class ServerSurvey:
    """The server's `Survey`, as its reader calls it."""

    def __init__(self, transport: HttpsTransport, server: Peer) -> None:
        self._transport = transport
        self._server = server

    async def look(
        self,
        judged: Sequence[ExperimentRecord],
        watched: Sequence[ExperimentRecord],
        scope: Scope,
        quick: bool = False,
    ) -> Look:
        wanted = _Wanted([each.name for each in judged], [each.name for each in watched], scope, quick)
        answer = await self._transport.call(self._server, "POST", "look", msgspec.json.encode(wanted))
        return msgspec.msgpack.decode(answer, type=Look)
