"""What the agent's HTTP ports answer, and whom they refuse. Errors are in OFREP's form by default."""

import hmac
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from switchback.errors import InputError, UnavailableError
from switchback.service.http import json_response
from switchback.service.openapi import is_described_as_public

MAX_BODY_BYTES = 4 << 20


class Failure(msgspec.Struct, kw_only=True, omit_defaults=True, rename="camel"):
    key: str | None = None
    error_code: str
    error_details: str


def failure(status: int, details: str, code: str = "GENERAL", key: str | None = None) -> web.Response:
    return answer(status, Failure(key=key, error_code=code, error_details=details))


def answer(status: int, value: Any) -> web.Response:
    response = json_response(value, status)
    response.headers["Cache-Control"] = "no-store"
    return response


def application(
    routes: Iterable[web.RouteDef],
    token: str | None,
    statuses: Counter[int],
    refuse: Callable[[web.Request, int, str], web.Response] = lambda _, status, text: failure(status, text),
) -> web.Application:
    """`statuses` counts the answers to POST, which are the apps' calls."""
    credential = (token or "").encode(errors="surrogateescape")

    async def admit(request: web.Request, handler: Handler) -> web.StreamResponse:
        guarded = credential and not is_described_as_public(request.match_info.handler)
        if guarded and not hmac.compare_digest(_token_in(request), credential):
            refusal = refuse(request, 401, "Send the agent's token, as `Authorization: Bearer TOKEN`.")
            refusal.headers["WWW-Authenticate"] = "Bearer"
            return refusal
        if "Origin" in request.headers:
            return refuse(request, 403, "The agent serves processes of its cluster, and not web pages.")
        try:
            return await handler(request)
        except web.HTTPRequestEntityTooLarge:
            return refuse(request, 413, f"A body may have {MAX_BODY_BYTES:,} bytes. Send smaller batches.")
        except web.HTTPRequestTimeout as error:
            return refuse(request, 408, f"{error.text} Send it again.")
        except web.HTTPError as error:
            response = refuse(request, error.status, f"{error.reason}. GET /openapi.json lists the routes.")
            response.headers.extend(("Allow", methods) for methods in error.headers.getall("Allow", ()))
            return response
        except (InputError, web.RequestPayloadError) as error:
            return refuse(request, 400, str(error))
        except UnavailableError as error:
            return refuse(request, 503, str(error))

    @web.middleware
    async def guard(request: web.Request, handler: Handler) -> web.StreamResponse:
        response = await admit(request, handler)
        if request.method == "POST":
            statuses[response.status] += 1
        return response

    app = web.Application(middlewares=[guard])
    app.add_routes(routes)
    return app


def _token_in(request: web.Request) -> bytes:
    """OFREP's providers send it in either header."""
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    shown = token if scheme.lower() == "bearer" else request.headers.get("X-API-Key", "")
    return shown.encode(errors="surrogateescape")
