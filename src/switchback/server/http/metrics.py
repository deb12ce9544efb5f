"""`/metrics`: a server answers for itself and its workers, and says how it sees etcd and its peers."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Annotated

import msgspec
from aiohttp import web

from switchback.errors import UnavailableError
from switchback.metadata.etcd import EtcdMeta
from switchback.metadata.store import MetaStore
from switchback.segments.replicated.disks import DiskHealth
from switchback.segments.replicated.https import ROOT, HttpsTransport
from switchback.segments.store import Peer
from switchback.server import metrics
from switchback.server.core import Core, ServerCore
from switchback.server.http.base import RESPONSES, works_offline
from switchback.server.http.routes import get
from switchback.server.placement.heartbeat import Member
from switchback.server.results.owners import WORKER_TIMEOUT_S
from switchback.service.exposition import EXPOSITION, Scrape
from switchback.service.http import json_response

_WORKER_UP = "1 if that worker answered this scrape."


def routes(
    core: ServerCore,
    meta: MetaStore,
    transport: HttpsTransport,
    storage: Callable[[], DiskHealth],
    add_verdicts: Callable[[Scrape], None],
) -> list[web.RouteDef]:
    async def add_worker(scrape: Scrape, worker: Member) -> None:
        slot, answer = worker.name.rpartition("/")[2], None
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(WORKER_TIMEOUT_S):
                answer = await transport.call(Peer(worker.name, worker.api_url, True), "GET", "metrics")
            scrape.merge(msgspec.json.decode(answer, type=Scrape), worker=slot)
        scrape.gauge("worker_up", _WORKER_UP, bool(answer), worker=slot)

    @works_offline
    async def scrape(request: web.Request) -> Annotated[web.Response, EXPOSITION]:
        """This server's metrics and its workers', for Prometheus."""
        found = Scrape()
        found.merge(await metrics.of_process(core), worker="0")
        found.gauge("worker_up", _WORKER_UP, True, worker="0")
        for slot, report in core.workers.reports().items():
            if slot.role == "door":
                metrics.add_door(found, report, str(slot))
        metrics.add_install(found, core)
        add_verdicts(found)
        metrics.add_storage(found, storage())
        for code, count in request.app[RESPONSES].items():
            found.counter("api_responses", "Answers to users' requests, by status.", count, code=str(code))
        members = core.membership.members.values()
        asks = [add_worker(found, b) for b in members if b.worker_of == core.membership.name]
        if isinstance(meta, EtcdMeta):
            asks += [_add_etcd(found, meta, endpoint) for endpoint in meta.endpoints]
        await asyncio.gather(*asks)
        return await found.response(request)

    return [get("/metrics", scrape)]


def worker_routes(core: Core) -> list[web.RouteDef]:
    async def scrape(_: web.Request) -> web.Response:
        return json_response(await metrics.of_process(core))

    return [web.get(ROOT + "/metrics", scrape)]


async def _add_etcd(scrape: Scrape, meta: EtcdMeta, endpoint: str) -> None:
    member, (problem, size_bytes) = endpoint.removeprefix("https://"), await meta.health(endpoint)
    if size_bytes is not None:
        scrape.gauge("etcd_size_bytes", "Of its database.", size_bytes, member=member)
    scrape.gauge(
        "etcd_up", "1 if that member answers, votes, has a leader and no alarm.", not problem, member=member
    )
