"""The route behind `switchback init`. It takes the servers' token, so a leaked admin's opens nothing."""

import logging

from aiohttp import web

from switchback.api.credentials import Initialization, Initialized
from switchback.clock import Clock
from switchback.errors import InputError
from switchback.server.catalog.catalog import Catalog
from switchback.server.catalog.credentials import issued_by_init
from switchback.server.catalog.restore_state import UNFINISHED
from switchback.server.http.base import read_json
from switchback.service.http import json_response

log = logging.getLogger(__name__)


def routes(catalog: Catalog, clock: Clock, awaits_restore: bool) -> list[web.RouteDef]:
    async def initialize(request: web.Request) -> web.Response:
        """Open an empty install to nodes and changes. An open one gets new tokens if it has no admin."""
        new_tokens, access = (await read_json(request, Initialization)).new_tokens, catalog.access
        await catalog.read()
        if not catalog.restoration.done:
            if awaits_restore:
                raise InputError(UNFINISHED)
            now_us = clock.wall_us()  # No store makes a revision each microsecond.
            await catalog.initialize(now_us, access.replace_first(new_tokens, now_us))
            log.info("the install was initialized")
        elif new_tokens and access.lacks_admin:
            await catalog.change_credentials(
                lambda now_us: issued_by_init(new_tokens, now_us) * access.lacks_admin
            )
        known = {each.sha256 for each in access.credentials.values()}
        return json_response(Initialized(bool(new_tokens) and known.issuperset(new_tokens.values())))

    return [web.post("/peer/init", initialize)]
