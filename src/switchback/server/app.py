"""A server with real sockets and disks."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Awaitable
from typing import TYPE_CHECKING

from switchback.http_client.pooled import HttpClient
from switchback.ledger.seal import LATEST_FORMAT
from switchback.log.loss_check import LossCheck
from switchback.log.retention import Retention
from switchback.metadata.etcd import EtcdMeta
from switchback.metadata.store import REMOVED, MetaStore
from switchback.segments.expiry import Expiry
from switchback.segments.replicated.disks import DiskSegments
from switchback.segments.replicated.folder import FolderDisk
from switchback.segments.replicated.standing_calls import StandingCalls
from switchback.segments.store import Losses
from switchback.server.catalog.copies import Copier
from switchback.server.catalog.history import keep_trimmed
from switchback.server.core import ServerCore
from switchback.server.fleet_time.steady_clock import SteadyClock
from switchback.server.halting.announcer import Announcer
from switchback.server.halting.halt_store import HaltDisk
from switchback.server.http import (
    about,
    backup,
    credentials,
    experiments,
    history,
    homes,
    init,
    looks,
    metrics,
    pauses,
    peer,
    peer_halts,
    retention,
    shards,
    status,
    time,
)
from switchback.server.http.copying import once_copied
from switchback.server.http.reader_link import ReaderLink
from switchback.server.placement.heartbeat import SERVERS, decode_heartbeat
from switchback.server.placement.workers import StartWorker, slots_for
from switchback.server.process import Process, identity, open_bucket
from switchback.server.results.briefs import Briefs
from switchback.server.results.disk_forecast import Forecaster
from switchback.server.results.owners import LocalShards, Owners
from switchback.server.results.survey import Survey
from switchback.server.settings import AWAIT_RESTORE, ServerSettings
from switchback.server.standby import HeldEtcd
from switchback.server.watch.deltas import TotalsSource
from switchback.service.processes import usable_cores
from switchback.service.sockets import bind

if TYPE_CHECKING:
    from switchback.segments.s3 import S3Segments

log = logging.getLogger(__name__)


async def serve(settings: ServerSettings, start_worker: StartWorker) -> None:
    """Run until cancelled. If any part fails, the whole server does: the others take over its shards."""
    async with contextlib.AsyncExitStack() as cleanup:
        process = Process(
            settings, identity(settings), cleanup, HeldEtcd(settings) if settings.etcd else None, is_main=True
        )
        meta, membership = process.meta, process.membership
        segments: DiskSegments | S3Segments
        if settings.s3:
            settings.data.mkdir(mode=0o700, parents=True, exist_ok=True)
            segments = open_bucket(settings.s3, settings.install, meta.transact, settings.data)
            pack_routes = peer.bucket_routes(segments)
        else:
            disk = FolderDisk(settings.segments_dir)
            segments = DiskSegments(
                settings.name, disk, membership.peers, settings.copies_needed, process.transport
            )
            cleanup.push_async_callback(segments.close)
            pack_routes = peer.routes(segments.local)
        http = await cleanup.enter_async_context(HttpClient(settings.calling_tls(), settings.server_token))
        time_calls = cleanup.enter_context(contextlib.closing(StandingCalls(http)))
        core = ServerCore(
            *process.core_parts(segments),
            settings.first_tokens,
            functools.partial(time.ask_time_again, time_calls),
            slots_for(usable_cores()),
            start_worker,
        )
        process.pace_by(core)
        core.catalog.closes_empty_store = True
        halt_disk = HaltDisk(core.halts, settings.data)
        if settings.await_restore:
            core.halts.repeat_recalled()
            core.time.replace_install()
        reader = ReaderLink(core, settings.calling_tls(), settings.server_token)
        cleanup.push_async_callback(reader.close)
        totals_source = TotalsSource(core, process.transport)
        here = LocalShards(core, identity(settings), segments.health)
        owners = Owners(core, here, settings.calling_tls(), settings.server_token)
        cleanup.push_async_callback(owners.close)
        announcer = Announcer(core, meta, reader)
        keeper = Retention(
            meta,
            segments,
            core.time.now,
            SteadyClock().monotonic_us,
            lambda: core.catalog.records.values(),
            functools.partial(_earlier_releases, meta),
        )
        forecaster = Forecaster(core.catalog, owners, keeper)
        briefs = Briefs(reader, announcer.announced)
        etcd_problems = functools.partial(_etcd_problems, meta, settings)
        survey = Survey(
            core.catalog, owners, reader, briefs, forecaster, etcd_problems, core.time.wanted_jump, membership
        )
        pass_on_halt = functools.partial(peer_halts.pass_on, process.transport, membership)
        losses = segments.losses if isinstance(segments, DiskSegments) else Losses
        copier = Copier(core.catalog, meta, segments, lambda: core.is_senior, losses)

        async def follow_retention(expiry: Expiry) -> None:
            copier.follow(expiry, membership.assignment.removed)
            await segments.expire(expiry)

        changing = [
            *experiments.routes(
                core.catalog, core.halts, halt_disk, forecaster, pass_on_halt, core.time.catch_up
            ),
            *pauses.routes(core.catalog, core.halts, halt_disk, pass_on_halt),
            *credentials.routes(core.catalog),
            *retention.routes(core.catalog, keeper),
            *homes.routes(core.catalog, meta, membership, bool(settings.s3)),
        ]
        routes = [
            *about.routes(core),
            *metrics.routes(core, meta, process.transport, segments.health, announcer.add_gauges),
            *time.routes(core),
            *pack_routes,
            *once_copied(copier, changing),
            *peer_halts.routes(core.halts),
            *reader.routes(),
            *history.routes(core.catalog, meta),
            *backup.routes(core.catalog, meta, segments, settings.install, None if settings.s3 else disk),
            *init.routes(core.catalog, SteadyClock(), settings.await_restore),
            *looks.routes(core.catalog, survey),
            *status.routes(core, owners, survey),
            *shards.routes(owners),
            *totals_source.routes(),
        ]
        await process.serve_api(
            core, about.with_description(routes, reader.description), bind(settings.bind, settings.api_port)
        )
        cleanup.push_async_callback(core.leave)

        log.info("server %s is listening for nodes on port %d", settings.name, settings.ingest_port)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(core.run())
            tasks.create_task(halt_disk.keep_saved())
            opening = tasks.create_task(_end_wait_once_open(core, settings))
            if isinstance(segments, DiskSegments):
                core.attach_disks(segments)
                tasks.create_task(segments.run())
                check = LossCheck(
                    meta, segments, membership.peers, lambda: core.catalog.restoration.is_restored
                )
                tasks.create_task(check.run())
            else:
                tasks.create_task(segments.run(settings.name, core.health.bucket_probed))
                tasks.create_task(_settle_once_open(segments, opening))
            tasks.create_task(keeper.run(follow_retention))
            tasks.create_task(copier.run())
            tasks.create_task(core.keep_reader_running())
            tasks.create_task(announcer.run())
            for key in keeper.key, announcer.key:
                tasks.create_task(key.run(meta))
            tasks.create_task(keep_trimmed(meta))


async def _end_wait_once_open(core: ServerCore, settings: ServerSettings) -> None:
    if not settings.await_restore:
        return
    while not (core.catalog.revision and core.catalog.restoration.done):
        await asyncio.sleep(1)
    with contextlib.suppress(OSError):
        (settings.data.parent / AWAIT_RESTORE).unlink()


async def _settle_once_open(bucket: "S3Segments", opening: Awaitable[None]) -> None:
    """Until then, only the rebuild knows which folder the recent objects belong in."""
    await opening
    await bucket.keep_settling()


async def _earlier_releases(meta: MetaStore) -> list[str]:
    """Even those that are down, since they may return so."""
    entries = (await meta.transact(read=[SERVERS, REMOVED])).entries
    beats = (
        decode_heartbeat(each.value)
        for key, each in entries.items()
        if key.startswith(SERVERS) and key.count("/") == 1
    )
    return [
        each.name
        for each in beats
        if each.reads_format < LATEST_FORMAT and REMOVED + each.name not in entries
    ]


async def _etcd_problems(meta: MetaStore, settings: ServerSettings) -> dict[str, str]:
    """By the name of the server that runs the member."""
    return await meta.problems(settings.etcd_servers) if isinstance(meta, EtcdMeta) else {}
