"""Answering the calls of `segments.replicated.standing_calls`, on connections taken over from HTTP."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from http import HTTPStatus

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from switchback.errors import FormatError, UnavailableError
from switchback.segments.replicated.channel import UPGRADE, Channel
from switchback.service.http import json_response

_UNUSED_FOR_S = 150
"""The answering side then hangs up."""
_serving: set[asyncio.Task[None]] = set()


def take_over(request: web.Request, answer: Callable[[bytes], Awaitable[bytes]]) -> web.Response | None:
    """None unless the request asks for that. It hangs up on a question that it cannot answer."""

    async def serve(channel: Channel) -> None:
        try:
            with contextlib.suppress(TimeoutError, UnavailableError, FormatError):
                while True:
                    async with asyncio.timeout(_UNUSED_FOR_S):
                        question = await channel.receive()
                    request.protocol.keep_alive(False)  # Or it would hang up, for want of HTTP requests.
                    channel.send(await answer(bytes(question)))
        finally:
            channel.abort()

    if request.transport is None or request.headers.get("Upgrade") != UPGRADE["Upgrade"]:
        return None
    _serving.add(task := asyncio.create_task(serve(Channel(request.transport))))
    task.add_done_callback(_serving.discard)
    return web.Response(status=HTTPStatus.SWITCHING_PROTOCOLS, headers=UPGRADE)


def answering(answer: Callable[[web.Request], object]) -> Handler:
    """A handler for both kinds of caller, who have no question. The answer goes as JSON."""

    async def handle(request: web.Request) -> web.Response:
        async def encoded(_: bytes) -> bytes:
            return msgspec.json.encode(answer(request))

        return take_over(request, encoded) or json_response(answer(request))

    return handle
