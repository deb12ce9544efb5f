"""A server's way to its reader, the process that follows seals and analyzes them.

Users' reads are passed through as they came, so the reader checks their tokens itself. A reader that is
starting is waited for. A read whose reader ends under it gets 503, and the client tries again.

What needs an experiment's panel goes to the server that the experiment is dealt to, with the caller's own
token. Any reader gives the same answer, so if that one fails or falls silent, this server's takes its place.
"""

import asyncio
import contextlib
import re
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from http import HTTPStatus
from typing import Any, TypeVar

import aiohttp
import msgspec
from aiohttp import web
from yarl import URL

from switchback.api.status import Concern
from switchback.errors import UnavailableError
from switchback.http_client import CATCHING_UP, authorization
from switchback.http_client.pooled import HttpClient
from switchback.schedule.versions import ExperimentRecord
from switchback.segments.replicated.https import ROOT
from switchback.server.core import ServerCore
from switchback.server.http.base import MAX_BODY_BYTES, Failure, public
from switchback.server.http.questions import Question, Questions
from switchback.server.placement.heartbeat import Member
from switchback.server.results.briefs import Basis, Judged
from switchback.server.results.outliving import outliving
from switchback.server.results.team_view import for_its_readers, readers_of
from switchback.service.bodies import read_body

T = TypeVar("T")

READER_PATHS = (
    "/",
    "/assets/{name}",
    "/v1/pages/{page:.*}",
    "/v1/totals",
    "/v1/experiments/{name}/{read:blocks|clusters|waiting|results|breakdowns|pilot|standing|overview}",
    "/v1/experiments/{name}/screen/audit",
    "/v1/experiments/{name}/clusters/{read:.+}",
)
_NEEDS_PANEL = re.compile(
    r"/v1/experiments/([^/]+)/(?:results|breakdowns|pilot|overview|screen/audit)|/v1/pages/experiments/([^/]+)"
)
_FORWARDED = "Switchback-Forwarded"
"""Such a read goes no further, since two servers may disagree on the deal."""
ANSWERED_BY = "Switchback-Reader"
_CHECK_EVERY_S = 0.25
_SILENT_AFTER_S = 1
_STARTS_WITHIN_S = 10
_LOOK_EVERY_S = 0.05
_ASKED_HEADERS = "Authorization", "Accept-Encoding"
_OWN_HEADERS = {"connection", "date", "server", "transfer-encoding"}


class ReaderLink:
    def __init__(self, core: ServerCore, tls: ssl.SSLContext, server_token: str) -> None:
        self._catalog, self._readers = core.catalog, core.readers
        self._http = HttpClient(tls, decompress=False)
        self._as_server = authorization(server_token)
        self._questions = Questions(self._answers)
        self._membership = core.membership
        self._checks: dict[str, asyncio.Future[None]] = {}
        """By server. All the reads that wait for one share a check."""

    async def close(self) -> None:
        await self._http.close()

    def routes(self) -> list[web.RouteDef]:
        @public
        async def pass_through(request: web.Request) -> web.StreamResponse:
            if _FORWARDED not in request.headers and (named := _NEEDS_PANEL.fullmatch(request.path)):
                return await self._where_dealt(named[1] or named[2], partial(self._pass_through, request))
            return await self._pass_through(request)

        async def for_peer(request: web.Request) -> web.Response:
            path = f"findings/{request.match_info['finding']}"
            return web.Response(body=await self._post(path, await request.read()))

        return [
            *(web.get(path, pass_through) for path in READER_PATHS),
            web.post(ROOT + "/findings/{finding:verdict|works|seen|excerpts}", for_peer),
        ]

    async def basis(self, record: ExperimentRecord) -> Basis:
        return for_its_readers(await self._questions.ask("basis", record, Basis), record, self._catalog)

    async def verdict(self, record: ExperimentRecord) -> Judged:
        question = msgspec.json.encode(Question.of("verdict", record, readers_of(self._catalog)))
        return await self._where_dealt(record.name, partial(self._ask, "findings/verdict", question, Judged))

    async def exclusions(self, record: ExperimentRecord) -> list[Concern]:
        return await self._questions.ask("exclusions", record, list[Concern])

    async def description(self) -> dict[str, Any]:
        """Of its routes, in OpenAPI."""
        return await self._ask("description", b"", dict[str, Any])

    async def _where_dealt(self, experiment: str, read: Callable[[Member | None], Awaitable[T]]) -> T:
        """A slow analysis is waited for, since to begin it here too would spread every panel everywhere."""
        server = self._membership.assignment.reader_of(experiment)
        if server and server.name != self._membership.name:
            reading = asyncio.ensure_future(read(server))
            checking = asyncio.ensure_future(self._until_silent(server))
            try:
                await asyncio.wait([reading, checking], return_when=asyncio.FIRST_COMPLETED)
                if reading.done():
                    with contextlib.suppress(UnavailableError):
                        return reading.result()
            finally:
                reading.cancel()
                checking.cancel()
        return await read(None)

    async def _until_silent(self, server: Member) -> None:
        async def check() -> None:
            await asyncio.sleep(_CHECK_EVERY_S)
            async with asyncio.timeout(_SILENT_AFTER_S):
                await self._ask("findings/works", b"", bool, server)

        with contextlib.suppress(UnavailableError, TimeoutError):
            while True:
                if server.name not in self._checks or self._checks[server.name].done():
                    self._checks[server.name] = outliving(check())
                await asyncio.shield(self._checks[server.name])

    async def _answers(self, questions: bytes) -> AsyncIterator[bytes]:
        async with self._calling(
            None, "POST", f"{ROOT}/findings/many", self._as_server, questions
        ) as response:
            response.raise_for_status()
            rest = b""
            async for data in response.content.iter_any():  # aiohttp's own lines have a limit.
                *lines, rest = (rest + data).split(b"\n")
                for line in lines:
                    yield line

    async def _ask(self, path: str, body: bytes, shape: type[T], server: Member | None = None) -> T:
        return msgspec.json.decode(await self._post(path, body, server), type=shape)

    async def _post(self, path: str, body: bytes, server: Member | None = None) -> bytes:
        async with self._calling(server, "POST", f"{ROOT}/{path}", self._as_server, body) as response:
            answer = await response.read()
        if response.status != HTTPStatus.OK:
            raise UnavailableError(msgspec.json.decode(answer, type=Failure).error)
        return answer

    async def _pass_through(self, request: web.Request, server: Member | None = None) -> web.StreamResponse:
        asked = {name: request.headers.get(name, "") for name in _ASKED_HEADERS} | {_FORWARDED: "1"}
        body = await read_body(request, MAX_BODY_BYTES) if request.method == "POST" else None
        async with self._calling(server, request.method, request.rel_url.raw_path_qs, asked, body) as answer:
            failed = answer.status >= HTTPStatus.INTERNAL_SERVER_ERROR
            failed |= answer.headers.get("Switchback-Page") == "unavailable"
            if server and failed and CATCHING_UP not in answer.headers:
                raise UnavailableError(f"The reader of {server.name} cannot answer.")
            headers = {
                name: text for name, text in answer.headers.items() if name.lower() not in _OWN_HEADERS
            }
            if answer.ok and _NEEDS_PANEL.fullmatch(request.path):
                headers.setdefault(ANSWERED_BY, self._membership.name)
            if server or answer.content_length is not None:
                return web.Response(body=await answer.read(), status=answer.status, headers=headers)
            response = web.StreamResponse(status=answer.status, headers=headers)
            await response.prepare(request)
            with contextlib.suppress(
                aiohttp.ClientError, ConnectionError
            ):  # A scan's last line marks its end.
                async for data in answer.content.iter_any():
                    await response.write(data)
            return response

    @contextlib.asynccontextmanager
    async def _calling(
        self,
        server: Member | None,
        method: str,
        path: str,
        headers: dict[str, str],
        body: bytes | None = None,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Another server, or with None this one's reader."""
        url = server.api_url if server else await self._url()
        asked = URL(url + path, encoded=True)
        try:
            async with await self._http.start("the reader", method, asked, body, headers=headers) as response:
                yield response
        except aiohttp.ClientError as error:
            raise UnavailableError("This server's reader ended before it had answered.") from error

    async def _url(self) -> str:
        if not self._catalog.revision:
            await self._catalog.read()  # No reader starts until this works, and its error says why.
        for _ in range(round(_STARTS_WITHIN_S / _LOOK_EVERY_S)):
            for report in self._readers.reports().values():
                if report.member:
                    return report.member.api_url
            await asyncio.sleep(_LOOK_EVERY_S)
        raise UnavailableError("This server's reader has not started. Its log has the cause.")
