"""A worker: one more process that owns shards, so that a server can use another core.

To the others it is a member like any server, so it is fenced, balanced and replaced by the same rules. Its
standard input is a pipe from its server. A byte there asks it to hand over its shards and end. When the
pipe closes, the server is gone, and the worker ends at once.
"""

import asyncio
import contextlib
import socket
import sys

from msgspec.structs import replace

from switchback.segments.replicated.remote import RemoteSegments
from switchback.segments.store import SegmentStore
from switchback.server.halting.halt_store import HaltDisk
from switchback.server.halting.harm_watch import OpenBlocks
from switchback.server.http import metrics, status
from switchback.server.placement.crew import worker_name
from switchback.server.placement.placement import Placement
from switchback.server.process import Process, identity, open_bucket
from switchback.server.results.owners import LocalShards, Owners
from switchback.server.settings import ServerSettings

_LOOK_EVERY_S = 0.5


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
        halt_disk = HaltDisk(core.halts, settings.data)
        owners = Owners(core, LocalShards(core, me), settings.calling_tls(), settings.server_token)
        routes = [*status.peer_routes(owners), *metrics.worker_routes(core)]
        await process.serve_api(core, [*routes, *OpenBlocks(core, process.transport).routes()], private)
        process.serve_nodes(core)
        async with asyncio.TaskGroup() as tasks:
            running = tasks.create_task(core.run())
            following = tasks.create_task(halt_disk.follow())
            await _until_dismissed(core.placement)
            running.cancel()
            following.cancel()


async def _until_dismissed(placement: Placement) -> None:
    orders = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(orders), sys.stdin
    )
    placement.retiring = bool(await orders.read(1))
    while not orders.at_eof():
        await asyncio.sleep(_LOOK_EVERY_S)
        if not placement.shards:
            return
