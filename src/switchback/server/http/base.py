"""What every route shares: credentials, fresh reads, JSON bodies and errors.

Under `/v1/`, GET takes a reader's or an admin's token and any other method an admin's. A token with the role
`halt` can only halt, pause, and see what is running. The catalog is read after the request arrives and before
anything else, so every server gives the same answer, and a revoked token stops working everywhere at once.
Under `/peer/`, only the servers' own token works.

A team's token covers only some clusters. It may use a route whose path names an experiment or a cluster that
it covers, and one that is marked `open_to_teams`. Every other route refuses it, so a new one cannot leak.
"""

import asyncio
import logging
import re
import secrets
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from switchback.api.credentials import token_hash
from switchback.clock import SECOND_US, Interval
from switchback.errors import FormatError, InputError, NotFoundError, SwitchbackError, UnavailableError
from switchback.http_client import WAITED
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.credentials import Credential
from switchback.server.results.outliving import headers_of
from switchback.service.bodies import read_body
from switchback.service.http import json_response
from switchback.wording.format import listed

MAX_BODY_BYTES = 1 << 20
MAX_PEER_BODY_BYTES = 256 << 20
STATUSES = ((NotFoundError, 404), (InputError, 400), (UnavailableError, 503), (FormatError, 500))

log = logging.getLogger(__name__)
T = TypeVar("T")
H = TypeVar("H", bound=Callable[..., Any])
RESPONSES = web.AppKey("responses", Counter[int])
"""How many, by status, to requests under `/v1/`."""
_CALLER = web.RequestKey("caller", Credential)
_ARRIVAL = web.RequestKey("arrival", tuple[Interval | None, float])
"""By fleet time if that was known, and by the loop's clock."""
_WORKS_OFFLINE = "works_offline"
_OPEN_TO_HALT_ROLE = "open_to_halt_role"
_STOPS_TREATMENT = "stops_treatment"
_OPEN_TO_TEAMS = "open_to_teams"
_PUBLIC = "public"
_HALT_WAITS_S = 0.2
"""For the latest credentials. An election in etcd takes longer than a halt may."""


class Failure(msgspec.Struct, frozen=True):
    error: str


def application(catalog: Catalog, server_token: str, routes: Iterable[web.RouteDef]) -> web.Application:
    app = web.Application(
        middlewares=[_errors, _Gate(catalog, server_token).check], client_max_size=MAX_PEER_BODY_BYTES
    )
    app.add_routes(routes)
    app[RESPONSES] = Counter({200: 0, 500: 0})
    app.on_response_prepare.append(_count)
    return app


async def _count(request: web.Request, response: web.StreamResponse) -> None:
    if request.path.startswith("/v1/"):
        request.app[RESPONSES][response.status] += 1


def works_offline(handler: H) -> H:
    """Marks a handler that must answer while the metadata store is down. It then sees the last copy."""
    setattr(handler, _WORKS_OFFLINE, True)
    return handler


def open_to_halt_role(handler: H) -> H:
    setattr(handler, _OPEN_TO_HALT_ROLE, True)
    return handler


def stops_treatment(handler: H) -> H:
    """Marks a handler that a halt or a pause needs. It waits for no quorum, and keeps within the scope."""
    setattr(handler, _STOPS_TREATMENT, True)
    return works_offline(open_to_halt_role(open_to_teams(handler)))


def open_to_teams(handler: H) -> H:
    """Marks a handler that keeps within the caller's scope by itself."""
    setattr(handler, _OPEN_TO_TEAMS, True)
    return handler


def is_open_to_teams(handler: object) -> bool:
    return hasattr(handler, _OPEN_TO_TEAMS)


def public(handler: H) -> H:
    """Marks a handler that needs no token. Its answer must hold no data of the install."""
    setattr(handler, _PUBLIC, True)
    return handler


def is_public(handler: object) -> bool:
    return hasattr(handler, _PUBLIC)


async def read_json(request: web.Request, type: type[T]) -> T:
    try:
        return msgspec.json.decode(await read_body(request, MAX_BODY_BYTES) or b"{}", type=type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, web.RequestPayloadError) as error:
        raise InputError(f"The request's body is not valid: {error}") from error


def began_us(request: web.Request, catalog: Catalog) -> int:
    """The latest fleet time at which the caller can have begun its first try."""
    if not re.fullmatch("[0-9]{1,12}", waited_ms := request.headers.get(WAITED, "0")):
        raise InputError(f"The header {WAITED} must be a whole number of milliseconds.")
    arrival, arrived_s = request[_ARRIVAL]
    since_us = 0 if arrival else int((asyncio.get_running_loop().time() - arrived_s) * SECOND_US)
    return (arrival or catalog.known_now()).high_us - since_us - 1000 * int(waited_ms)


def caller(request: web.Request) -> Credential:
    return request[_CALLER]


def require_admin(request: web.Request) -> None:
    if (role := caller(request).role) != "admin":
        raise web.HTTPForbidden(text=f"This needs an admin credential, and the token is a {role}'s.")


def require_clusters(request: web.Request, clusters: Iterable[str]) -> None:
    scope = caller(request).scope
    if outside := [cluster[:160] for cluster in clusters if not scope.covers(cluster)]:
        raise web.HTTPForbidden(text=f"The token covers {listed(scope.patterns)}, and not {listed(outside)}.")


@web.middleware
async def _errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except web.HTTPError as error:
        response = json_response(Failure(error.text or ""), error.status)
        response.headers.update(
            {k: error.headers[k] for k in ("Allow", "WWW-Authenticate") if k in error.headers}
        )
        return response
    except SwitchbackError as error:
        status = next((status for kind, status in STATUSES if isinstance(error, kind)), 500)
        response = json_response(Failure(str(error)), status)
        response.headers.update(headers_of(error))
        return response
    except (web.HTTPException, ConnectionError):
        raise
    except Exception:
        log.exception("Failed to answer %s %r", request.method, request.path)
        return json_response(Failure("The server failed on this request. Its log has the cause."), 500)


def _unauthorized(message: str) -> web.HTTPError:
    return web.HTTPUnauthorized(text=message, headers={"WWW-Authenticate": "Bearer"})


class _Gate:
    def __init__(self, catalog: Catalog, server_token: str) -> None:
        if not server_token:
            raise ValueError("the server token is empty")
        self._catalog = catalog
        self._server_hash = token_hash(server_token)
        self._reading = asyncio.Lock()
        self._next_read: asyncio.Task[None] | None = None

    @web.middleware
    async def check(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if is_public(request.match_info.handler):
            return await handler(request)
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        if scheme.lower() != "bearer" or not (token := token.strip()):
            raise _unauthorized("Send a token in the header `Authorization: Bearer TOKEN`.")
        if request.path.startswith("/peer/"):
            if not secrets.compare_digest(token_hash(token), self._server_hash):
                raise _unauthorized("Only servers may call this.")
        else:
            request[_ARRIVAL] = self._catalog.now(), asyncio.get_running_loop().time()
            await self._check_user(request, token)
        return await handler(request)

    async def _check_user(self, request: web.Request, token: str) -> None:
        access, handler = self._catalog.access, request.match_info.handler
        offline = hasattr(handler, _WORKS_OFFLINE) and access.identify(token) is not None
        halting = offline and hasattr(handler, _STOPS_TREATMENT)
        offline = halting or (offline and self._catalog.revision > 0)  # Or there is no last copy to show.
        try:
            async with asyncio.timeout(_HALT_WAITS_S if halting else None):
                await self._read()
        except (UnavailableError, TimeoutError):
            if not offline:
                raise
        if (credential := access.identify(token)) is None:
            self._catalog.known_now()  # Without it a token in its grace fails here, but may work elsewhere.
            raise _unauthorized("The token is unknown, revoked or expired. Ask an admin for a new one.")
        request[_CALLER] = credential
        if credential.role == "node":
            raise web.HTTPForbidden(
                text="This needs a reader or admin credential, and the token is a node's."
            )
        if credential.role == "halt":
            if not hasattr(handler, _OPEN_TO_HALT_ROLE):
                raise web.HTTPForbidden(
                    text="This token can only halt, pause, list and see status. Use a reader or admin one."
                )
        elif request.method not in ("GET", "HEAD"):
            require_admin(request)
        if not (credential.scope.is_whole or is_open_to_teams(handler)):
            self._check_team(request)

    def _check_team(self, request: web.Request) -> None:
        named, scope = request.match_info, caller(request).scope
        path = named.route.resource.canonical if named.route.resource else ""
        if "/experiments/{name}" in path:
            self._catalog.within(scope).record_of(named["name"])
        elif "/clusters/{cluster}" in path:
            require_clusters(request, [named["cluster"]])
        elif path:
            raise web.HTTPForbidden(
                text=f"This concerns the whole install, and the token covers only {listed(scope.patterns)}."
            )

    async def _read(self) -> None:
        """Requests share the next read, so that no number of them can flood the metadata store."""
        if self._next_read is None:
            self._next_read = asyncio.create_task(self._read_in_turn())
            self._next_read.add_done_callback(lambda done: done.cancelled() or done.exception())
        await asyncio.shield(self._next_read)

    async def _read_in_turn(self) -> None:
        async with self._reading:
            self._next_read = None
            await self._catalog.read()
