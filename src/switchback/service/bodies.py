"""Reading a request's body, with limits on its size, on its time, and on all the bodies held at once."""

import asyncio
from collections import Counter

from aiohttp import web

from switchback.errors import UnavailableError

BODY_TIMEOUT_S = 10
MAX_HELD_BYTES = 64 << 20
"""In one process. A body that arrives in one piece is never refused, so small calls always pass."""

_held_bytes = Counter[object]()
"""By the task that answers the request, until that task ends."""


async def read_body(request: web.Request, max_bytes: int) -> bytes:
    too_large = web.HTTPRequestEntityTooLarge(
        max_bytes, 0, text=f"The request's body is over the limit of {max_bytes:,} bytes."
    )
    if (request.content_length or 0) > max_bytes:
        raise too_large
    body = bytearray()
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            async for chunk in request.content.iter_any():
                body += chunk
                if len(body) > max_bytes:
                    raise too_large
                if not request.content.at_eof():
                    _hold(len(body))
        return bytes(body)
    except TimeoutError:
        raise web.HTTPRequestTimeout(text=f"The request's body took over {BODY_TIMEOUT_S} s.") from None
    except ConnectionError:
        raise web.HTTPBadRequest(text="The connection ended before the request's body did.") from None
    finally:
        body.clear()  # A traceback keeps this frame until the next collection of garbage.


def _hold(size_bytes: int) -> None:
    task = asyncio.current_task()
    assert task
    if task not in _held_bytes:
        task.add_done_callback(_held_bytes.pop)
    _held_bytes[task] = size_bytes
    if _held_bytes.total() > MAX_HELD_BYTES:
        _held_bytes[task] = 0
        raise UnavailableError("Too many uploads are under way. Try again.")
