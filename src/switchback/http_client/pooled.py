"""Requests from an event loop, on connections that are kept open."""

import asyncio
import ssl
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from http import HTTPStatus
from typing import Self

import aiohttp
from aiohttp.abc import AbstractStreamWriter
from aiohttp.typedefs import StrOrURL

from switchback.config import TLS_NAME
from switchback.errors import DiskFullError, UnavailableError
from switchback.http_client import NotSentError, RefusedError, authorization, excerpt
from switchback.http_client.plain_posts import PlainPosts

READ_BUFFER_BYTES = 4 << 20


class HttpClient:
    """Callers bound their own calls. With a shared limit on connections, slow ones would hold up the rest."""

    def __init__(
        self,
        tls: ssl.SSLContext,
        token: str = "",
        *,
        connect_timeout_s: float | None = None,
        silence_s: float | None = None,
        decompress: bool = True,
        stretch: Callable[[], float] = lambda: 1,
    ) -> None:
        """The time for connecting is multiplied by `stretch` in `post_plainly`."""
        self._tls = tls
        self._token = token
        self._decompress = decompress
        self._timeout = aiohttp.ClientTimeout(sock_connect=connect_timeout_s, sock_read=silence_s)
        self._session: aiohttp.ClientSession | None = None
        self._plain = PlainPosts(tls, lambda: connect_timeout_s and connect_timeout_s * stretch())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._plain.close()
        if session := self._session:
            self._session = None
            await session.close()

    async def call(
        self,
        whom: str,
        url: str,
        body: bytes | None = None,
        *,
        method: str = "",
        query: Mapping[str, str | int] | None = None,
        timeout_s: float | None = None,
    ) -> bytes:
        """A GET, or with a body a POST. Errors name `whom`."""
        with _failures(whom):
            async with asyncio.timeout(timeout_s):
                method = method or ("GET" if body is None else "POST")
                return await body_of(whom, await self.start(whom, method, url, body, query=query))

    async def post_plainly(self, whom: str, url: str, body: bytes, timeout_s: float | None) -> bytes:
        """As `call`, at a third of its cost, but with no token."""
        with _failures(whom):
            async with asyncio.timeout(timeout_s):
                return _unless_refused(whom, *await self._plain.post(whom, url, body))

    async def start(
        self,
        whom: str,
        method: str,
        url: StrOrURL,
        body: bytes | None = None,
        *,
        query: Mapping[str, str | int] | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> aiohttp.ClientResponse:
        """The response, as soon as its headers have come, whatever its status."""
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=self._tls, limit=0),
                headers=authorization(self._token),
                timeout=self._timeout,
                cookie_jar=aiohttp.DummyCookieJar(),
                auto_decompress=self._decompress,
                read_bufsize=READ_BUFFER_BYTES,
            )
        with _failures(whom):
            return await self._session.request(
                method,
                url,
                params=query,
                headers=headers,
                data=None if body is None else _Body(body),
                server_hostname=TLS_NAME,
                allow_redirects=False,
            )


async def body_of(whom: str, response: aiohttp.ClientResponse) -> bytes:
    """Any status but 200 is UnavailableError."""
    with _failures(whom):
        async with response:
            return _unless_refused(whom, response.status, await response.read())


def _unless_refused(whom: str, status: int, answer: bytes) -> bytes:
    if status != HTTPStatus.OK:
        kind = DiskFullError if status == HTTPStatus.INSUFFICIENT_STORAGE else UnavailableError
        raise kind(f"{whom} refused: {excerpt(answer)}")
    return answer


@contextmanager
def _failures(whom: str) -> Iterator[None]:
    try:
        yield
    except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
        cause = getattr(error, "os_error", error)  # aiohttp's own text names Python objects.
        kind = RefusedError if isinstance(cause, ConnectionRefusedError) else NotSentError
        raise kind(f"cannot reach {whom}: {cause}") from error
    except TimeoutError as error:
        raise UnavailableError(f"{whom} did not answer in time") from error
    except (aiohttp.ClientError, OSError) as error:
        raise UnavailableError(f"{whom} broke off: {error!r}") from error


class _Body(aiohttp.Payload):
    """aiohttp warns of plain bytes over 1 MiB, and would send a BytesIO in many small copies."""

    _autoclose = True

    def __init__(self, body: bytes) -> None:
        super().__init__(body)
        self._body = body
        self._size = len(body)

    async def write(self, writer: AbstractStreamWriter) -> None:
        writer.send_headers()  # or else the body is copied, to join them
        await writer.write(self._body)

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        return self._body.decode(encoding, errors)
