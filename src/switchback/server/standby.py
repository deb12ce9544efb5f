"""A server that only takes halts, and tells nodes of them.

Its launcher runs this while no quorum can say whether the machine is still part of the install. So it never
touches etcd, and sends no heartbeat.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Mapping, Sequence

from aiohttp import web

from switchback.api.status import ServerStatus
from switchback.errors import UnavailableError
from switchback.metadata.store import Outcome
from switchback.segments.replicated.https import ROOT
from switchback.server.core import Core, admissions_of
from switchback.server.door.process import keep_door
from switchback.server.halting.halt_store import HaltDisk
from switchback.server.http import experiments
from switchback.server.http.base import public
from switchback.server.placement.briefing import Briefing
from switchback.server.placement.heartbeat import Member
from switchback.server.process import Process, identity
from switchback.server.results.owners import SelfReport
from switchback.server.settings import ServerSettings
from switchback.service.http import json_response
from switchback.service.sockets import bind

_BRIEF_EVERY_S = 0.1
_WAITING = "This server waits for a quorum of etcd. Until then it only takes halts."


class _NoMeta:
    async def transact(
        self,
        *,
        expect: Mapping[str, int] | None = None,
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        read: Sequence[str] = (),
    ) -> Outcome:
        raise UnavailableError(_WAITING)

    def watch(self, key: str) -> AsyncIterator[None]:
        raise UnavailableError(_WAITING)

    async def close(self) -> None:
        pass


@public
async def _refuse(_: web.Request) -> web.Response:
    raise UnavailableError(_WAITING)


def _status_route(me: Member) -> web.RouteDef:
    """So that the other servers do not call this one down."""
    server = ServerStatus(
        name=me.name,
        up=False,
        dir=me.data_dir,
        pids=[],
        api=me.api_url,
        problem=_WAITING,
        waits_for_quorum=True,
    )

    async def status(_: web.Request) -> web.Response:
        return json_response(SelfReport(server))

    return web.get(ROOT + "/status", status)


async def stand_by(settings: ServerSettings) -> None:
    async with contextlib.AsyncExitStack() as cleanup:
        process = Process(settings, identity(settings), cleanup, _NoMeta())
        core = Core(*process.core_parts(process.remote_segments()))
        disk = HaltDisk(core.halts, settings.data)
        routes = [
            *experiments.routes(core.catalog, core.halts, disk),
            _status_route(identity(settings)),
            web.route("*", "/{path:.*}", _refuse),
        ]
        await process.serve_api(core, routes, bind(settings.bind, settings.api_port))
        await asyncio.gather(keep_door(settings, _briefings(core), lambda _: None), disk.keep_saved())


async def _briefings(core: Core) -> AsyncIterator[Briefing]:
    while True:
        yield Briefing(core.health.contact, None, None, {}, None, admissions_of(core.catalog, core.halts))
        await asyncio.sleep(_BRIEF_EVERY_S)
