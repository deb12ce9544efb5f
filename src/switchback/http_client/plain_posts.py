"""POSTs with no header but their length, on connections that are kept open. etcd needs no more.

aiohttp's session spends a millisecond on a call that is made once a second, since its code is cold by then.
This uses only its parser. journal/fixed-costs.md has the figures.
"""

import asyncio
import ssl
from collections import defaultdict
from collections.abc import Callable

from aiohttp.client_proto import ResponseHandler
from aiohttp.http import HttpProcessingError

from switchback.config import TLS_NAME
from switchback.http_client import NotSentError, RefusedError
from switchback.wire.addresses import host_and_port

IDLE_S = 20
"""A connection is closed after this. A launcher calls each member a little more often."""
_READ_BUFFER_BYTES = 4 << 20


class PlainPosts:
    def __init__(self, tls: ssl.SSLContext, connect_timeout_s: Callable[[], float | None]) -> None:
        self._tls = tls
        self._connect_timeout_s = connect_timeout_s
        self._idle = defaultdict[str, dict[ResponseHandler, asyncio.TimerHandle]](dict)
        """By host and port, the one that was last used last."""
        self._busy: set[ResponseHandler] = set()

    async def post(self, whom: str, url: str, body: bytes) -> tuple[int, bytes]:
        """The status and the answer. Raises NotSentError, or else what aiohttp's session would."""
        authority, _, path = url.removeprefix("https://").partition("/")
        if (connection := self._take_idle(authority)) is None:
            connection = await self._connect(whom, *host_and_port(authority))
        head = f"POST /{path} HTTP/1.1\r\nHost: {authority}\r\nContent-Length: {len(body)}\r\n\r\n"
        self._busy.add(connection)
        try:
            if connection.transport:  # Or else the read says why not.
                connection.transport.write(head.encode() + body)
            message, content = await connection.read()
            answer = await content.read()
        except BaseException as error:
            connection.abort()
            if isinstance(error, HttpProcessingError):
                raise ConnectionError(f"the answer is not HTTP: {error.message}") from error
            raise
        finally:
            self._busy.discard(connection)
        if connection.should_close:
            connection.abort()
        else:
            closing = asyncio.get_running_loop().call_later(IDLE_S, self._close_idle, authority, connection)
            self._idle[authority][connection] = closing
        return message.code, answer

    def close(self) -> None:
        for authority, idle in self._idle.items():
            for connection in list(idle):
                self._close_idle(authority, connection)
        for connection in self._busy:
            connection.abort()

    def _take_idle(self, authority: str) -> ResponseHandler | None:
        while idle := self._idle[authority]:
            connection, closing = idle.popitem()
            closing.cancel()
            if connection.is_connected() and not connection.should_close:
                return connection
            connection.abort()
        return None

    def _close_idle(self, authority: str, connection: ResponseHandler) -> None:
        self._idle[authority].pop(connection).cancel()
        connection.abort()

    async def _connect(self, whom: str, host: str, port: int) -> ResponseHandler:
        loop = asyncio.get_running_loop()
        try:
            async with asyncio.timeout(self._connect_timeout_s()):
                _, connection = await loop.create_connection(
                    lambda: ResponseHandler(loop),
                    host,
                    port,
                    ssl=self._tls,
                    server_hostname=TLS_NAME,
                )
        except OSError as error:
            kind = RefusedError if isinstance(error, ConnectionRefusedError) else NotSentError
            raise kind(f"cannot reach {whom}: {str(error) or 'it takes no call in time'}") from error
        connection.set_response_params(read_bufsize=_READ_BUFFER_BYTES)
        return connection
