"""An HTTP port whose callers cannot use up the process's memory or file descriptors.

It accepts connections itself, because the event loop's own server takes every caller and, once descriptors
run out, logs each failure. At its limit it hangs up on the caller that has kept it waiting for longest, so
idle connections never shut out one that has a request.
"""

import asyncio
import contextlib
import logging
import resource
import socket
import ssl
from collections.abc import AsyncIterator
from http import HTTPStatus

from aiohttp import web
from aiohttp.typedefs import Handler

from switchback.service.bodies import BODY_TIMEOUT_S

MAX_CONNECTIONS = 1024
"""On one port. It never takes more than a quarter of the descriptors that the process may have."""
IDLE_TIMEOUT_S = 20
"""For the headers of the next request. Our own clients give up an idle connection after 15 s."""
UNREAD_TIMEOUT_S = 120
"""For a caller to read more of its answer."""
_RETRY_S = 0.1

log = logging.getLogger("switchback")


@contextlib.asynccontextmanager
async def serving(
    app: web.Application,
    listener: socket.socket,
    tls: ssl.SSLContext | None = None,
    idle_s: float | None = None,
) -> AsyncIterator[None]:
    """Answer on `listener`, and close it afterwards. `idle_s` stands in for `IDLE_TIMEOUT_S`."""
    with listener:
        app.middlewares.insert(0, _track)
        runner = web.AppRunner(app, shutdown_timeout=1)
        await runner.setup()
        assert runner.server
        accepting = asyncio.create_task(_Callers(runner.server, tls, idle_s).accept(listener))
        try:
            yield
        finally:
            accepting.cancel()
            await asyncio.wait([accepting])
            listener.close()
            await runner.cleanup()


class _Callers:
    def __init__(self, server: web.Server, tls: ssl.SSLContext | None, idle_s: float | None) -> None:
        self.idle_s = idle_s
        self.server = server
        self.tls = tls
        self.connected: dict[_Caller, None] = {}
        """The first has gone longest without beginning or ending a request."""

    async def accept(self, listener: socket.socket) -> None:
        listener.setblocking(False)
        failing = False
        try:
            while True:
                try:
                    connection, _ = await asyncio.get_running_loop().sock_accept(listener)
                except OSError as error:
                    if not failing:
                        log.warning("Cannot accept a connection just now: %s", error)
                    failing = True
                    self._hang_up_on_one()
                    await asyncio.sleep(_RETRY_S)
                    continue
                failing = False
                _Caller(self, connection)
                await asyncio.sleep(0)
                while len(self.connected) > _connection_limit():
                    if not self._hang_up_on_one():
                        await asyncio.sleep(_RETRY_S)
        finally:
            for caller in list(self.connected):
                caller.greeting.cancel()

    def _hang_up_on_one(self) -> bool:
        """The newest is spared, since it has had no time to speak."""
        for caller in list(self.connected)[:-1]:
            if caller.request is None or not caller.request.content.is_eof():
                caller.hang_up()
                return True
        return False


class _Caller(web.RequestHandler):
    def __init__(self, callers: _Callers, connection: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        super().__init__(
            callers.server,
            loop=loop,
            access_log=None,  # type: ignore[arg-type]
            keepalive_timeout=callers.idle_s or IDLE_TIMEOUT_S,
        )
        self.request: web.Request | None = None
        self._connected = callers.connected
        self._connected[self] = None
        self.greeting = loop.create_task(self._greet(connection, callers.tls))

    def connection_lost(self, exc: BaseException | None) -> None:
        self.forget()
        super().connection_lost(exc)

    def note(self, request: web.Request | None) -> None:
        self.request = request
        if self in self._connected:
            self._connected[self] = self._connected.pop(self)

    def forget(self) -> None:
        self._connected.pop(self, None)

    def hang_up(self) -> None:
        self.forget()
        self.greeting.cancel()
        if self.transport:
            self.transport.abort()

    async def _greet(self, connection: socket.socket, tls: ssl.SSLContext | None) -> None:
        try:
            if hasattr(socket, "TCP_USER_TIMEOUT"):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNREAD_TIMEOUT_S * 1000)
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: self, connection, ssl=tls, ssl_handshake_timeout=BODY_TIMEOUT_S if tls else None
            )
        except OSError:
            self.forget()


@web.middleware
async def _track(request: web.Request, handler: Handler) -> web.StreamResponse:
    caller = request.protocol
    assert isinstance(caller, _Caller)
    caller.note(request)
    try:
        response = await handler(request)
    finally:
        caller.note(None)
    if response.status == HTTPStatus.SWITCHING_PROTOCOLS:
        caller.forget()  # Its handler has taken the connection over, and times it.
    return response


def _connection_limit() -> int:
    descriptors, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return (
        MAX_CONNECTIONS if descriptors == resource.RLIM_INFINITY else min(MAX_CONNECTIONS, descriptors // 4)
    )
