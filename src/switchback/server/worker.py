"""A worker's process, with real sockets. When its link to its server closes, it ends at once."""

import contextlib
import socket

from msgspec.structs import replace

from switchback.segments.replicated.remote import RemoteSegments
from switchback.segments.store import SegmentStore
from switchback.server.halting.growth import TotalsSource
from switchback.server.halting.halt_store import HaltDisk
from switchback.server.http import metrics, status
from switchback.server.placement.workers import (
    worker_name,
)
from switchback.server.process import Process, identity, open_bucket
from switchback.server.results.owners import LocalShards, Owners
from switchback.server.settings import ServerSettings
from switchback.server.worker_link import to_server


async def work(settings: ServerSettings, slot: int) -> None:
    settings = replace(settings, ingest_port=settings.worker_ports[slot - 1])
    async with contextlib.AsyncExitStack() as cleanup:
        private = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))  # Only its server calls it.
        me = replace(
            identity(settings),
            name=worker_name(settings.name, slot),
            worker_of=settings.name,
            api_url=f"https://127.0.0.1:{private.getsockname()[1]}",
        )
        process = Process(settings, me, cleanup)
        segments: SegmentStore
        if settings.s3:
            segments = open_bucket(settings.s3, settings.install)
        else:
            segments = RemoteSegments(
                settings.name, process.membership.peers, process.copies_needed, process.transport
            )
            cleanup.push_async_callback(segments.close)
        core = process.core(segments)
        HaltDisk(core.halts, settings.data)  # Only to recall what it holds.
        owners = Owners(core, LocalShards(core, me), settings.calling_tls(), settings.server_token)
        routes = [*status.peer_routes(owners), *metrics.worker_routes(core)]
        await process.serve_api(core, [*routes, *TotalsSource(core, process.transport).routes()], private)
        process.serve_nodes(core)
        await core.work(*await to_server())
