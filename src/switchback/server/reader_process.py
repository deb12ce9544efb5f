"""A reader's process: it follows seals, analyzes them, makes the pages and watches for harm.

It keeps nothing that cannot be read again, so to kill it costs only time. When its link to its server closes,
it ends at once. journal/reader-process.md has the measurements.
"""

import asyncio
import contextlib
import functools
import socket

from aiohttp import web
from msgspec.structs import replace

from switchback.errors import UnavailableError
from switchback.log.retention import Retention
from switchback.segments.replicated.https import ROOT
from switchback.segments.store import Peer
from switchback.server.core import ReaderCore
from switchback.server.fleet_time.steady_clock import SteadyClock
from switchback.server.http import about, blocks, findings, pages, peer_halts, totals
from switchback.server.http.looks import ServerSurvey
from switchback.server.process import Process, identity
from switchback.server.results import excerpts
from switchback.server.results.owners import LocalShards, Owners
from switchback.server.results.reader import Reader
from switchback.server.results.screens import Stepper
from switchback.server.results.stand_ins import StandIns
from switchback.server.results.survey import recent
from switchback.server.scans.pool import ScanPool
from switchback.server.settings import ServerSettings
from switchback.server.watch.deltas import TotalsSource
from switchback.server.watch.harm_watch import HarmWatch
from switchback.server.worker_link import to_server


async def read(settings: ServerSettings) -> None:
    async with contextlib.AsyncExitStack() as cleanup:
        private = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))  # Only its server calls it.
        server = identity(settings)
        me = replace(
            server,
            name=f"{settings.name}/reader",
            worker_of=settings.name,
            api_url=f"https://127.0.0.1:{private.getsockname()[1]}",
        )
        process = Process(settings, me, cleanup)
        meta, transport, segments = process.meta, process.transport, process.remote_segments()
        pass_on_halt = functools.partial(peer_halts.pass_on, transport, process.membership)
        core = ReaderCore(*process.core_parts(segments), pass_on_halt)
        process.pace_by(core)
        catalog = core.catalog

        def is_recent(name: str) -> bool:
            return name in catalog.records and bool(recent(catalog, [catalog.records[name]]))

        def is_dealt(name: str) -> bool:
            return (core.membership.assignment.reader_of(name) or server).name == server.name

        def other_server_of(shard: str) -> str:
            owner = core.membership.assignment.owner(shard)
            return owner.server if owner and owner.server != server.name else ""

        async def ask_for_excerpts(name: str, question: bytes) -> bytes:
            if (peer := core.membership.peer(name)) is None:
                raise UnavailableError(f"{name} is not known here")
            return await transport.call(peer, "POST", excerpts.PATH, question)

        async def give_excerpts(request: web.Request) -> web.Response:
            return web.Response(body=await parts.answer(await request.read()))

        parts = excerpts.Excerpts(segments, other_server_of, ask_for_excerpts)
        reader = Reader(meta, segments, is_recent, is_dealt, parts)
        owners = Owners(core, LocalShards(core, me), settings.calling_tls(), settings.server_token)
        cleanup.push_async_callback(owners.close)
        survey = ServerSurvey(transport, Peer(server.name, server.api_url, True))
        retention = Retention(meta, segments, core.time.now, SteadyClock().monotonic_us)
        scans = ScanPool(segments, meta, retention, settings.segments_dir)
        cleanup.push_async_callback(scans.close)
        watch = HarmWatch(core, TotalsSource(core, transport), reader, meta)
        stand_ins = StandIns(SteadyClock().monotonic_us)
        routes = [
            *watch.routes(),
            web.post(f"{ROOT}/{excerpts.PATH}", give_excerpts),
            *blocks.routes(catalog, reader, owners, scans, stand_ins),
            *totals.routes(catalog, meta, segments),
            *pages.routes(catalog, meta, reader, owners, survey),
            *findings.routes(catalog, reader, stand_ins),
        ]
        await process.serve_api(core, about.with_part_of_description(routes), private)
        async with asyncio.TaskGroup() as tasks:
            running = [
                tasks.create_task(reader.follower.run(lambda: core.is_senior)),
                tasks.create_task(Stepper(catalog, reader).run(lambda: core.is_senior)),
                tasks.create_task(watch.run()),
            ]
            await core.work(*await to_server())
            for task in running:
                task.cancel()
