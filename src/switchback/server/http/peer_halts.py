"""Servers passing on a halt or a pause. Its commit would tell them too, but late if etcd is in trouble."""

import asyncio
import contextlib

import msgspec
from aiohttp import web
from msgspec.structs import replace

from switchback.errors import UnavailableError
from switchback.segments.replicated.https import ROOT, HttpsTransport
from switchback.segments.store import Peer
from switchback.server.halting.halts import AskedHalt, Halts
from switchback.server.http.base import read_json
from switchback.server.placement.membership import Membership
from switchback.service.http import json_response

_ANSWERS_WITHIN_S = 1.0


class PassedHalt(msgspec.Struct, frozen=True):
    name: str
    halt: AskedHalt


def routes(halts: Halts) -> list[web.RouteDef]:
    async def take(request: web.Request) -> web.Response:
        passed = await read_json(request, PassedHalt)
        # Another server's own clocks mean nothing here.
        halt = passed.halt
        halts.ask(passed.name, halts.asked_now(halt.by, halt.reason) if halt.undated else halt)
        return json_response(None)

    async def take_pause(request: web.Request) -> web.Response:
        """It has a route of its own, since a server of 0.7.0 would take it for a halt."""
        halt = (await read_json(request, PassedHalt)).halt
        halts.ask_pause(replace(halts.asked_now(halt.by), pause=halt.pause) if halt.undated else halt)
        return json_response(None)

    return [web.post(ROOT + "/halts", take), web.post(ROOT + "/pauses", take_pause)]


async def pass_on(transport: HttpsTransport, membership: Membership, name: str, halt: AskedHalt) -> None:
    path = "pauses" if halt.pause else "halts"

    async def tell(peer: Peer) -> None:
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(_ANSWERS_WITHIN_S):
                await transport.call(peer, "POST", path, msgspec.json.encode(PassedHalt(name, halt)))

    await asyncio.gather(
        *(tell(peer) for peer in membership.peers() if peer.name != membership.identity.name)
    )
