"""Routes that set the OpenID Connect provider, and that sign people in through it.

The provider has a secret, so like a webhook it is in no backup. Its calls block, and anybody can cause them,
so the reader makes them, on a few threads of their own.
"""

import asyncio
import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec
from aiohttp import web

from switchback.api.sign_in import Finish, Offer, Provider, ProviderSetting, SignedIn, Start, Started
from switchback.errors import InputError, UnavailableError
from switchback.metadata import audit_trail
from switchback.metadata.store import MetaStore
from switchback.schedule.rules import is_web_address
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.credentials import Credential
from switchback.server.catalog.people import People
from switchback.server.http.base import caller, public, read_json, require_admin
from switchback.server.http.routes import get, post
from switchback.service.http import json_response
from switchback.wording.format import listed

SIGN_IN = "sign-in"
MAX_UNDER_WAY = 8
_KEPT_S = 1.0
"""So that strangers cannot flood the metadata store."""
_LOOPBACK = "127.0.0.1", "::1", "localhost"

T = TypeVar("T")


async def _stored(meta: MetaStore) -> Provider | None:
    entry = (await meta.transact(read=[SIGN_IN])).entries.get(SIGN_IN)
    return msgspec.json.decode(entry.value, type=ProviderSetting).provider if entry else None


def _shown(provider: Provider | None) -> ProviderSetting:
    return ProviderSetting(provider and msgspec.structs.replace(provider, client_secret=""))


def setting_routes(catalog: Catalog, meta: MetaStore) -> list[web.RouteDef]:
    def revoked(id: str, _: int) -> list[Credential]:
        return catalog.access.revoke(id)

    async def show(request: web.Request) -> ProviderSetting:
        """The provider that people sign in through. Needs an admin."""
        require_admin(request)
        return _shown(await _stored(meta))

    async def change(request: web.Request, body: ProviderSetting) -> ProviderSetting:
        """Set the provider. With none, every group's credential is revoked too, which signs everybody out."""
        if provider := body.provider:
            _check_issuer(provider.issuer)
        catalog.check_restored()
        for each in [] if provider else list(catalog.access.credentials.values()):
            if each.group and not each.revoked:
                await catalog.change_credentials(partial(revoked, each.id), caller(request).id)
        detail = f"sign-in through {provider.issuer}" if provider else "sign-in off"
        act = audit_trail.Act(catalog.known_now().high_us, caller(request).id, "credentials", "", detail)
        await meta.transact(put={SIGN_IN: msgspec.json.encode(body)} | audit_trail.puts("install", [act]))
        return _shown(provider)

    return [get("/v1/provider", show), post("/v1/provider", change)]


def _check_issuer(issuer: str) -> None:
    if not (
        is_web_address(issuer) and (issuer.startswith("https:") or urlsplit(issuer).hostname in _LOOPBACK)
    ):
        raise InputError("The issuer must be an https:// address, such as https://login.example.com.")
    if "/.well-known/" in issuer:
        raise InputError("Give the issuer alone, without /.well-known/ and what follows.")


def routes(catalog: Catalog, meta: MetaStore, server_token: str) -> list[web.RouteDef]:
    people, threads = People(catalog.access, server_token), ThreadPoolExecutor(MAX_UNDER_WAY, "sign-in")
    under_way = asyncio.Semaphore(MAX_UNDER_WAY)
    reading: asyncio.Task[Provider | None] | None = None
    read_s = -math.inf

    async def current() -> Provider | None:
        nonlocal reading, read_s
        if reading is None or (reading.done() and time.monotonic() > read_s + _KEPT_S):
            reading, read_s = asyncio.create_task(_stored(meta)), time.monotonic()
        return await asyncio.shield(reading)

    async def with_provider(call: Callable[[Provider], T]) -> T:
        if (provider := await current()) is None:
            raise InputError("This install has no sign-in provider. Use a token.")
        if under_way.locked():
            raise UnavailableError("Too many people are signing in. Try again, or use a token.")
        async with under_way:
            return await asyncio.get_running_loop().run_in_executor(threads, call, provider)

    @public
    async def offer(_: web.Request) -> web.Response:
        """Whether people can sign in through a provider."""
        return json_response(Offer(await current() is not None))

    @public
    async def start(request: web.Request) -> web.Response:
        """Where to send the browser."""
        return json_response(await with_provider(partial(_start, await read_json(request, Start))))

    @public
    async def finish(request: web.Request) -> web.Response:
        """Exchange the provider's code for a token."""
        name, groups = await with_provider(partial(_finish, await read_json(request, Finish)))
        await catalog.read()
        if token := people.token_for(name, groups, time.time()):
            return json_response(SignedIn(token))
        raise web.HTTPForbidden(
            text=f"No group of {name} has a credential here. The provider gave {listed(groups) or 'none'}. "
            "An admin adds one with `switchback credentials issue reader --group NAME`."
        )

    return [
        web.get("/v1/pages/sign-in", offer),
        web.post("/v1/pages/sign-in/start", start),
        web.post("/v1/pages/sign-in/finish", finish),
    ]


def _start(asked: Start, provider: Provider) -> Started:
    from switchback.server.http import openid  # Most installs never need Authlib.

    return openid.start(provider, asked.redirect_uri)


def _finish(asked: Finish, provider: Provider) -> tuple[str, set[str]]:
    from switchback.server.http import openid

    return openid.finish(provider, asked)
