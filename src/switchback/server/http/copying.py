"""A change is confirmed once the packs have it too, so that a rebuild cannot undo it.

It is in force from its commit, whatever the disks do, so a shorter retention frees full ones. Only the answer
waits. A halt or a pause waits for nothing, since each server also keeps it in a file, and repeats it after a
rebuild.
"""

import asyncio
import functools
from collections.abc import Iterable

from aiohttp import web

from switchback.errors import UnavailableError
from switchback.server.catalog.copies import Copier

PATIENCE_S = 10.0
_STOPS = "/halt", "/pause", "/alertmanager"
_NOT_COPIED = (
    "The change is in force. But the servers cannot store segments, so only etcd has it so far. "
    "They keep trying."
)
_REPEAT = "Run this again to confirm it."
_KEEP_TOKEN = "The new token works already, so do not make another."


def once_copied(copier: Copier, routes: Iterable[web.RouteDef]) -> list[web.RouteDef]:
    return [
        _waiting(copier, route) if route.method == "POST" and not route.path.endswith(_STOPS) else route
        for route in routes
    ]


def _waiting(copier: Copier, route: web.RouteDef) -> web.RouteDef:
    advice = _KEEP_TOKEN if route.path.endswith(("/credentials", "/rotate")) else _REPEAT

    @functools.wraps(route.handler)
    async def handle(request: web.Request) -> web.StreamResponse:
        response = await route.handler(request)
        try:
            async with asyncio.timeout(PATIENCE_S):
                await copier.copy_catalog()
                if not route.path.startswith("/v1/experiments"):
                    await copier.copy_the_rest()
        except (TimeoutError, UnavailableError) as error:
            copier.catch_up()
            raise UnavailableError(f"{_NOT_COPIED} {advice}") from error
        return response

    return web.route(route.method, route.path, handle, **route.kwargs)
