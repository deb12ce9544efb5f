"""The real API over TLS on loopback, in a thread, on a `World`."""

import asyncio
import ssl
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from aiohttp import web

from switchback.api.credentials import token_hash
from switchback.config import ClientConfig
from switchback.deploy import certificates
from switchback.server.halting.halt_store import HaltDisk
from switchback.server.halting.halts import Halts
from switchback.server.http import base, credentials, experiments, pauses
from tests.schedule.world import World

TOKENS = {role: f"first-{role}" for role in ("node", "reader", "admin")}
FIRST_TOKENS = {role: token_hash(token) for role, token in TOKENS.items()}
SERVER_TOKEN = "between-servers"


@base.open_to_halt_role
async def no_exposure(_: web.Request) -> web.Response:
    """A `World` has no nodes or caches."""
    return web.json_response([])


def application(world: World, folder: Path, *more: web.RouteDef) -> web.Application:
    catalog = world.server(FIRST_TOKENS)
    halts = Halts(catalog)
    disk = HaltDisk(halts, folder)
    routes = [
        *experiments.routes(catalog, halts, disk),
        *pauses.routes(catalog, halts, disk),
        *credentials.routes(catalog),
        web.get("/v1/experiments/{name}/exposure", no_exposure),
        *more,
    ]
    return base.application(catalog, SERVER_TOKEN, routes)


@contextmanager
def served(world: World, folder: Path, *more: web.RouteDef) -> Iterator[ClientConfig]:
    authority = certificates.new_authority()
    identity = certificates.issue(authority, "localhost")
    (folder / "server.pem").write_text(identity.certificate + identity.key)
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls.load_cert_chain(folder / "server.pem")

    loop = asyncio.new_event_loop()
    runner = web.AppRunner(application(world, folder, *more))
    loop.run_until_complete(runner.setup())
    loop.run_until_complete(web.TCPSite(runner, "127.0.0.1", 0, ssl_context=tls).start())
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        yield ClientConfig(
            ingest=(),
            api=(f"https://127.0.0.1:{runner.addresses[0][1]}",),
            authority=authority.certificate,
            **{f"{role}_token": token for role, token in TOKENS.items()},
        )
    finally:
        asyncio.run_coroutine_threadsafe(runner.cleanup(), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
