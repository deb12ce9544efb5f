"""Servers reading each other's clocks, and an operator's way to correct fleet time."""

import logging

import msgspec
from aiohttp import web

from switchback.api.status import JUMP_US, Clocks
from switchback.segments.replicated.https import ROOT, HttpsTransport
from switchback.segments.replicated.standing_calls import StandingCalls
from switchback.segments.store import Peer
from switchback.server.core import Core
from switchback.server.fleet_time.keeper import Reading
from switchback.server.http.base import caller
from switchback.server.http.routes import get, post
from switchback.service.standing_calls import answering

log = logging.getLogger(__name__)


class Acceptance(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


def routes(core: Core) -> list[web.RouteDef]:
    async def show(_: web.Request) -> Clocks:
        """Fleet time, and how far it would have to jump to agree with the servers' wall clocks."""
        jump = core.time.known_jump()
        return Clocks(jump.from_us, jump.by_us, core.time.stray_walls_us())

    async def accept(request: web.Request, body: Acceptance) -> Clocks:
        """Make fleet time jump to the servers' wall clocks. Blocks that it skips seal empty."""
        if (jump := core.time.known_jump()).by_us < -JUMP_US:
            jump = await core.time.set_back()
        else:
            await core.time.accept(jump)
        log.warning("%s accepted a jump of fleet time by %.3f s", caller(request).id, jump.by_us / 1e6)
        return Clocks(jump.from_us, jump.by_us, core.time.stray_walls_us())

    return [
        web.get(ROOT + "/time", answering(lambda _: core.time.reading())),
        get("/v1/clock", show),
        post("/v1/clock", accept),
    ]


async def ask_time(transport: HttpsTransport, peer: Peer) -> Reading:
    return msgspec.json.decode(await transport.call(peer, "GET", "time"), type=Reading)


async def ask_time_again(calls: StandingCalls, peer: Peer) -> Reading:
    return msgspec.json.decode(await calls.get(peer.name, f"{peer.url}{ROOT}/time"), type=Reading)
