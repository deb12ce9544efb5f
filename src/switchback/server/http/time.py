"""Servers reading each other's clocks, and an operator's way to correct fleet time."""

import logging

import msgspec
from aiohttp import web

from switchback.api.status import JUMP_US, Jump
from switchback.segments.replicated.https import ROOT, HttpsTransport
from switchback.segments.store import Peer
from switchback.server.core import Core
from switchback.server.fleet_time import Reading
from switchback.server.http.base import caller
from switchback.server.http.routes import get, post
from switchback.service.http import json_response

log = logging.getLogger(__name__)


class Acceptance(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


def routes(core: Core) -> list[web.RouteDef]:
    async def time(_: web.Request) -> web.Response:
        return json_response(core.time.reading())

    async def show(_: web.Request) -> Jump:
        """Fleet time, and how far it would have to jump to agree with the servers' wall clocks."""
        return core.time.known_jump()

    async def accept(request: web.Request, body: Acceptance) -> Jump:
        """Make fleet time jump to the servers' wall clocks. Blocks that it skips seal empty."""
        if (jump := await show(request)).by_us < -JUMP_US:
            jump = await core.time.set_back()
        else:
            await core.time.accept(jump)
        log.warning("%s accepted a jump of fleet time by %.3f s", caller(request).id, jump.by_us / 1e6)
        return jump

    return [web.get(ROOT + "/time", time), get("/v1/clock", show), post("/v1/clock", accept)]


async def ask_time(transport: HttpsTransport, peer: Peer) -> Reading:
    return msgspec.json.decode(await transport.call(peer, "GET", "time"), type=Reading)
