"""A call that is made every second or two, on a connection that is taken over from HTTP.

The question is then one message, and so is the answer. `service.standing_calls` is the other end. A server
that does not take the connection over, as earlier releases do not, answers in the ordinary way.
"""

import contextlib
from collections.abc import Mapping
from http import HTTPStatus

import aiohttp

from switchback.errors import UnavailableError
from switchback.http_client.pooled import HttpClient, body_of
from switchback.segments.replicated.channel import UPGRADE, Channel


class StandingCalls:
    def __init__(self, http: HttpClient) -> None:
        self._http = http
        self._idle: dict[str, tuple[Channel, aiohttp.ClientResponse]] = {}
        """By URL. The response holds the connection."""

    async def get(
        self, whom: str, url: str, question: bytes = b"", query: Mapping[str, str | int] | None = None
    ) -> bytes:
        """The caller sets the timeout. A call that hangs holds up no later one.

        The ordinary way to ask is a GET with `query`, or if the server takes none, a POST of `question`.
        """
        if opened := self._idle.pop(url, None):
            with contextlib.suppress(UnavailableError):  # The other may have restarted since.
                return await self._ask(url, question, *opened)
        for ended in [its for its, (channel, _) in self._idle.items() if not channel.open]:
            _close(*self._idle.pop(ended))  # Each start of a worker brings a new address.
        response = await self._http.start(whom, "GET", url, query=query, headers=UPGRADE)
        connection = response.connection
        if response.status == HTTPStatus.SWITCHING_PROTOCOLS and connection and connection.transport:
            return await self._ask(url, question, Channel(connection.transport), response)
        if response.status == HTTPStatus.METHOD_NOT_ALLOWED:
            response.release()
            return await self._http.call(whom, url, question)
        return await body_of(whom, response)

    def close(self) -> None:
        while self._idle:
            _close(*self._idle.popitem()[1])

    async def _ask(
        self, url: str, question: bytes, channel: Channel, response: aiohttp.ClientResponse
    ) -> bytes:
        try:
            channel.send(question)
            answer = bytes(await channel.receive())
        except BaseException:
            _close(channel, response)
            raise
        if self._idle.setdefault(url, (channel, response))[0] is not channel:
            _close(channel, response)
        return answer


def _close(channel: Channel, response: aiohttp.ClientResponse) -> None:
    channel.abort()
    response.close()
