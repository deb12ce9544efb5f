"""The ASGI middleware. `_asgi.c` reads the messages, and this waits for them.

It learns of a hang-up in the cheapest way that is sure to show it: from uvicorn's own note of the request,
or else by reading ahead of the app. Beneath another layer it can do neither.
"""

import asyncio
import logging
import traceback
from collections.abc import Awaitable, Callable

from switchback.node._middleware import AsgiVisitBase
from switchback.node.integrations.middleware import Middleware
from switchback.node.integrations.read_ahead import Message, ReadAhead, Receive
from switchback.node.integrations.visit import Visit, open_visit, running

Send = Callable[[Message], Awaitable[None]]
AsgiApp = Callable[[Message, Receive, Send], Awaitable[None]]

_SERVERS = ("uvicorn", "hypercorn", "granian")
_NEVER_READ = {
    "fastapi.applications",
    "starlette.applications",
    *(
        f"starlette.middleware.{name}"
        for name in ("errors", "cors", "gzip", "httpsredirect", "sessions", "trustedhost")
    ),
}
"""The modules of layers that only pass `receive` on. `add_middleware` puts ours beneath the first three."""
_LATE_ERROR_S = 0.02
"""Starlette's own middleware ends a stream that has raised as if it were whole, and raises just after."""
_TELLS_OF_HANG_UPS = {f"uvicorn.protocols.http.{name}_impl" for name in ("h11", "httptools", "zttp")}
"""Those for HTTP/1, where the headers say how long a request's body is."""

_log = logging.getLogger("switchback")


class _AsgiVisit(Visit, AsgiVisitBase):
    __slots__ = ()

    async def _watch_receive(self) -> Message:
        message = await self._receive()
        if message["type"] == "http.disconnect":
            self._note_closed()
        return message

    async def _watch_send(self, message: Message) -> None:
        found = self._before_send(message)
        try:
            await self._send(message)
        except BaseException as error:
            self._after_failed_send(found, isinstance(error, OSError))
            raise
        self._after_send(found, message)

    def _hold(self) -> None:
        self._held = self._outcome()
        if loop := asyncio._get_running_loop():
            loop.call_later(_LATE_ERROR_S, self._record_held)
        else:
            self._record_held()

    def _record_held(self, *, raised: bool = False) -> None:
        if held := self._held:
            self._held = None
            if raised and "error" not in self.metrics:
                held["error"] = True
            self.request.record(**held)


class AsgiMiddleware(Middleware[AsgiApp]):
    _visits = _AsgiVisit
    _has_warned = False

    async def __call__(self, scope: Message, receive: Receive, send: Send) -> None:
        visit: _AsgiVisit | None = self._open_asgi(scope, receive, send)
        if visit is None:
            running.set(open_visit())
            await self._app(scope, receive, send)
            return
        ahead = None if visit._server is not None else self._read_ahead(visit)
        try:
            await self._app(scope, ahead.receive if ahead else visit._watch_receive, visit._watch_send)
        except Exception as error:
            visit._record_held(raised=not _is_from_a_background_task(error))
            raise
        finally:
            visit._close()
            if ahead:
                ahead.stop()
            if visit._held:
                visit._record_held()

    def _read_ahead(self, visit: _AsgiVisit) -> ReadAhead | None:
        if visit.sees_client and (loop := asyncio._get_running_loop()):
            return ReadAhead(loop, visit._watch_receive, visit._expects_continue)
        visit.sees_client = False
        if not self._has_warned:
            self._has_warned = True
            _log.warning(
                "The middleware cannot see whether clients get their answers, so `abandoned` is unknown. "
                "Make it the outermost layer, under uvicorn, Hypercorn or Granian on asyncio."
            )
        return None

    def _split(self, root_path: str, path: str) -> tuple[str, str]:
        """Some servers put `root_path` in front of `path`, and some leave that to the proxy."""
        if (prefix := root_path.rstrip("/")) and f"{path}/".startswith(f"{prefix}/"):
            return prefix, path.removeprefix(prefix) or "/"
        return prefix, path

    def _is_server(self, module: str) -> bool | None:
        """None leaves it to the module that called that one."""
        return None if module in _NEVER_READ else module.partition(".")[0] in _SERVERS

    def _tells_of_hang_ups(self, kind: type) -> bool:
        return kind.__module__ in _TELLS_OF_HANG_UPS


def _is_from_a_background_task(error: Exception) -> bool:
    """Starlette runs one only after a whole response."""
    frames = traceback.walk_tb(error.__traceback__)
    return any(frame.f_globals.get("__name__") == "starlette.background" for frame, _ in frames)
