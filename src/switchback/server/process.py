"""What each of a server's processes has, but for a door: metadata, a way to its peers, and an HTTP port."""

import contextlib
import os
import socket
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING

from aiohttp import web

from switchback.clock import ServerClock
from switchback.log.chain import HEADS
from switchback.metadata.etcd import EtcdMeta
from switchback.metadata.sqlite import SqliteMeta
from switchback.metadata.sqlite_notes import OutsideNote
from switchback.metadata.store import Outcome, WatchedStore
from switchback.segments.bucket import Bucket
from switchback.segments.recent import RecentObjects
from switchback.segments.replicated.folder import FolderDisk
from switchback.segments.replicated.https import HttpsTransport
from switchback.segments.replicated.remote import RemoteSegments
from switchback.segments.store import Peer, SegmentStore
from switchback.server.catalog.restore_state import RESTORE, restoration_in, revisions_before
from switchback.server.certificate import certificate_ends_us
from switchback.server.core import Core
from switchback.server.fleet_time.steady_clock import SteadyClock
from switchback.server.http import base
from switchback.server.placement.heartbeat import Member
from switchback.server.placement.membership import Membership
from switchback.server.settings import ServerSettings
from switchback.service.listener import serving
from switchback.wire.addresses import address_of

if TYPE_CHECKING:
    from switchback.segments.s3 import S3Segments


def identity(settings: ServerSettings) -> Member:
    return Member(
        name=settings.name,
        api_url=f"https://{address_of(settings.host, settings.api_port)}",
        ingest_address=address_of(settings.host, settings.ingest_port),
        pid=os.getpid(),
        data_dir=settings.data_dir,
        zone=settings.zone,
    )


def open_bucket(
    bucket: Bucket, install: str, transact: Callable[..., Awaitable[Outcome]], data: Path | None = None
) -> "S3Segments":
    """`transact` is the metadata's. A server gives its data folder."""
    from switchback.segments.s3 import S3Segments  # needs the `s3` extra

    async def folder() -> str | None:
        """An install can take a restore until it has a log."""
        restoration = restoration_in(outcome := await transact(read=[RESTORE, HEADS]))
        return restoration.bucket_folder if restoration.backup or outcome.entries.keys() - {RESTORE} else None

    recent = RecentObjects(data / "recent") if data and not bucket.is_known_to_sync else None
    return S3Segments(bucket, install, recent, folder)


class Process:
    """All that it opens is closed by `cleanup`."""

    def __init__(
        self,
        settings: ServerSettings,
        identity: Member,
        cleanup: contextlib.AsyncExitStack,
        meta: WatchedStore | None = None,
        is_main: bool = False,
    ) -> None:
        self._settings, self._cleanup = settings, cleanup
        self.meta: WatchedStore
        if meta:
            self.meta = meta
        elif settings.etcd:
            self.meta = EtcdMeta(settings.etcd, settings.calling_tls(), server=settings.name)
        else:
            note = (
                OutsideNote(Path(settings.revision_file), revisions_before)
                if settings.revision_file
                else None
            )
            self.meta = SqliteMeta(settings.metadata_file, may_create=is_main, outside_note=note)
        cleanup.push_async_callback(self.meta.close)
        self.transport = HttpsTransport(settings.calling_tls(), settings.server_token, settings.name)
        cleanup.push_async_callback(self.transport.close)
        seats = zip(settings.etcd_servers, settings.etcd_zones, strict=False)
        self.membership = Membership(identity, [Peer(name, "", False, zone) for name, zone in seats])
        if is_main:
            self.membership.certificate_ends_us = certificate_ends_us(settings)

    def remote_segments(self) -> SegmentStore:
        """For a process that does not keep the disk."""
        settings = self._settings
        if settings.s3:
            return open_bucket(settings.s3, settings.install, self.meta.transact, settings.data)
        segments = RemoteSegments(
            settings.name,
            self.membership.storing_peers,
            settings.copies_needed,
            self.transport,
            disk=FolderDisk(settings.segments_dir),
        )
        self._cleanup.push_async_callback(segments.close)
        return segments

    def core_parts(
        self, segments: SegmentStore
    ) -> tuple[Membership, WatchedStore, SegmentStore, ServerClock, int]:
        """The first arguments of every kind of core."""
        return self.membership, self.meta, segments, SteadyClock(), self._settings.copies_needed

    def pace_by(self, core: Core) -> None:
        if isinstance(self.meta, EtcdMeta):
            self.meta.stretch = lambda: core.health.contact.stretch

    async def serve_api(self, core: Core, routes: list[web.RouteDef], listener: socket.socket) -> None:
        api = base.application(core.catalog, self._settings.server_token, routes)
        await self._cleanup.enter_async_context(serving(api, listener, self._settings.serving_tls()))
