"""An owner's process, with real sockets. When its link to its server closes, it ends at once."""

import asyncio
import contextlib
import socket

from msgspec.structs import replace

from switchback.metadata.sqlite import until_made
from switchback.server.core import OwnerCore
from switchback.server.http import metrics, shards
from switchback.server.placement.workers import owner_name
from switchback.server.process import Process, identity
from switchback.server.results.owners import LocalShards, Owners
from switchback.server.settings import ServerSettings
from switchback.server.watch.deltas import owner_routes
from switchback.server.watch.watch_health import WatchHealth
from switchback.server.worker_link import to_server
from switchback.service.sockets import bind


async def own(settings: ServerSettings, number: int) -> None:
    settings = replace(settings, ingest_port=settings.worker_ports[number - 1])
    if not settings.etcd:
        await until_made(settings.metadata_file)
    async with contextlib.AsyncExitStack() as cleanup:
        private = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))  # Only its server calls it.
        me = replace(
            identity(settings),
            name=owner_name(settings.name, number),
            worker_of=settings.name,
            api_url=f"https://127.0.0.1:{private.getsockname()[1]}",
        )
        process = Process(settings, me, cleanup)
        core = OwnerCore(*process.core_parts(process.remote_segments()), settings.server_token)
        process.pace_by(core)
        owners = Owners(core, LocalShards(core, me), settings.calling_tls(), settings.server_token)
        cleanup.push_async_callback(owners.close)
        routes = [*shards.routes(owners), *metrics.worker_routes(core)]
        watch_health = WatchHealth(core)
        routes += owner_routes(watch_health.totals)
        await process.serve_api(core, routes, private)
        feeds = await asyncio.get_running_loop().create_server(
            core.feeds.protocol, sock=bind(settings.bind, settings.ingest_port), ssl=settings.serving_tls()
        )
        cleanup.callback(feeds.close)
        async with asyncio.TaskGroup() as tasks:
            seeing = tasks.create_task(watch_health.run())
            await core.work(*await to_server())
            seeing.cancel()
