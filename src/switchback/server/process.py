"""What a server's own process and its workers both have: metadata, a core and two ports."""

import asyncio
import contextlib
import functools
import os
import socket
import ssl
from typing import TYPE_CHECKING

from aiohttp import web

from switchback.clock import SystemClock
from switchback.metadata.etcd import EtcdMeta
from switchback.metadata.sqlite import SqliteMeta
from switchback.metadata.store import WatchedStore
from switchback.node.link.tls import TlsConnection, open_tls
from switchback.segments.bucket import Bucket
from switchback.segments.replicated.https import HttpsTransport
from switchback.segments.store import SegmentStore
from switchback.server.core import Core, ServerCore
from switchback.server.http import base, time
from switchback.server.ingest.listener import Listener
from switchback.server.placement.heartbeat import Member
from switchback.server.placement.membership import Membership
from switchback.server.placement.workers import Slots
from switchback.server.settings import ServerSettings
from switchback.service.listener import serving
from switchback.wire.addresses import address_of

if TYPE_CHECKING:
    from switchback.segments.s3 import S3Segments

_RELAY_CALLS = 64
"""At once. A thousand handshakes in one turn of the loop would stop the heartbeat."""


def identity(settings: ServerSettings) -> Member:
    return Member(
        name=settings.name,
        api_url=f"https://{address_of(settings.host, settings.api_port)}",
        ingest_address=address_of(settings.host, settings.ingest_port),
        pid=os.getpid(),
        data_dir=settings.data_dir,
    )


def open_bucket(bucket: Bucket, install: str) -> "S3Segments":
    from switchback.segments.s3 import S3Segments  # needs the `s3` extra

    return S3Segments(bucket, install)


class Process:
    """All that it opens is closed by `cleanup`."""

    def __init__(
        self,
        settings: ServerSettings,
        identity: Member,
        cleanup: contextlib.AsyncExitStack,
        meta: WatchedStore | None = None,
    ) -> None:
        self._settings, self._cleanup, self._clock = settings, cleanup, SystemClock()
        self.meta: WatchedStore
        if meta:
            self.meta, self.copies_needed = meta, 2
        elif settings.etcd:
            self.meta, self.copies_needed = EtcdMeta(settings.etcd, settings.calling_tls()), 2
        else:
            self.meta, self.copies_needed = SqliteMeta(settings.metadata_file), 1
        cleanup.push_async_callback(self.meta.close)
        self.transport = HttpsTransport(settings.calling_tls(), settings.server_token)
        cleanup.push_async_callback(self.transport.close)
        self.membership = Membership(identity)
        self._open_relay = functools.partial(
            _open_ingest, settings.calling_tls(), asyncio.Semaphore(_RELAY_CALLS)
        )

    def core(self, segments: SegmentStore) -> Core:
        return Core(
            self.membership, self.meta, segments, self._clock, self.copies_needed, {}, self._open_relay
        )

    def server_core(self, segments: SegmentStore, slots: Slots) -> ServerCore:
        return ServerCore(
            self.membership,
            self.meta,
            segments,
            self._clock,
            self.copies_needed,
            self._settings.first_tokens,
            self._open_relay,
            functools.partial(time.ask_time, self.transport),
            slots,
        )

    async def serve_api(self, core: Core, routes: list[web.RouteDef], listener: socket.socket) -> None:
        api = base.application(core.catalog, self._settings.server_token, routes)
        await self._cleanup.enter_async_context(serving(api, listener, self._settings.serving_tls()))

    def serve_nodes(self, core: Core) -> None:
        tls = self._settings.serving_tls()
        tls.num_tickets = 0  # nodes do not resume TLS sessions, and tickets would slow a stampede
        ingest = Listener(
            self._settings.bind, self._settings.ingest_port, tls, core.connection, core.has_room
        )
        self._cleanup.callback(ingest.close)


async def _open_ingest(tls: ssl.SSLContext, turns: asyncio.Semaphore, address: str) -> TlsConnection:
    async with turns:
        return await open_tls(tls, address)
