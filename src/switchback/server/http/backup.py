"""Routes behind `switchback backup`, which needs an admin, and `switchback restore`, which needs a server."""

import asyncio
from contextlib import suppress
from itertools import groupby
from operator import attrgetter
from typing import Annotated

import msgspec
from aiohttp import web

from switchback.api.backup import MAX_BYTES, MAX_REFS, Chain, Snapshot, Wanted
from switchback.errors import FormatError, InputError, UnavailableError
from switchback.ledger.seal import LATEST_FORMAT
from switchback.log.chain import HEADS
from switchback.log.reports import link_before
from switchback.log.retention import RETENTION
from switchback.metadata.audit_trail import ACTS
from switchback.metadata.store import MetaStore
from switchback.metadata.transaction import Transaction, checked
from switchback.segments import pack as packs
from switchback.segments.replicated.folder import FolderDisk
from switchback.segments.replicated.https import ROOT
from switchback.segments.store import Ref, SegmentStore
from switchback.server.catalog.catalog import CREDENTIALS, EXPERIMENTS, Catalog
from switchback.server.catalog.copies import without_webhook
from switchback.server.catalog.restore_state import RESTORE, ROLLBACK, ranked, restoration_in, rollback_in
from switchback.server.http.base import require_admin
from switchback.server.http.routes import get, post
from switchback.service.openapi import Media
from switchback.wire.frames import decode

NEAR_BYTES = 256 << 10
CHAIN_FOR_S = OWN_DISK_S = 5
REQUESTS_AT_ONCE = 4
READS_AT_ONCE = 8
"""A backup shares the disks' threads with takeovers, so it may queue only a few reads ahead of them."""

_transactions = msgspec.msgpack.Decoder(Transaction)


class _Reader(msgspec.Struct, frozen=True):
    reads_format: int = 0
    """The latest ledger format that the caller knows. It must read checkpoints to find what they lead to."""


class _MemoryFirst:
    def __init__(self, store: SegmentStore, disk: FolderDisk) -> None:
        self._store, self._disk, self.put = store, disk, store.put

    async def get(self, ref: Ref) -> bytes:
        packs.check_place(ref.pack, ref.offset, ref.size)
        segment = self._disk.read_from_memory(ref.pack, ref.offset, ref.size)
        return segment if packs.matches(ref, segment) else await self._store.get(ref)


def _neighbours(refs: list[Ref]) -> list[list[Ref]]:
    """Those that begin in the same window of a pack. A read for each would cost more than its bytes."""
    ordered = sorted(refs, key=attrgetter("pack", "offset"))
    return [list(run) for _, run in groupby(ordered, lambda ref: (ref.pack, ref.offset // NEAR_BYTES))]


def routes(
    catalog: Catalog, meta: MetaStore, store: SegmentStore, install: str, disk: FolderDisk | None
) -> list[web.RouteDef]:
    requests, reads = asyncio.Semaphore(REQUESTS_AT_ONCE), asyncio.Semaphore(READS_AT_ONCE)

    cached = _MemoryFirst(store, disk) if disk else store

    async def snapshot(request: web.Request, query: _Reader) -> Snapshot:
        """The metadata at one revision, without webhooks. It needs an admin."""
        require_admin(request)
        if query.reads_format < LATEST_FORMAT:
            raise InputError(
                "The servers are of a later release than this `switchback backup`, which cannot read their "
                f"ledgers (format {LATEST_FORMAT}). Upgrade it on this machine, and run it again."
            )
        outcome = await meta.transact(
            read=[RESTORE, ROLLBACK, RETENTION, EXPERIMENTS, CREDENTIALS, HEADS, ACTS]
        )
        if not (restoration := restoration_in(outcome)).done:
            raise InputError(restoration.why_closed)
        rollback = rollback_in(outcome)
        return Snapshot(
            install=install,
            restored_us=max(rollback.at_us, restoration.at_us),
            revision=ranked(outcome.revision, restoration, rollback),
            at_us=catalog.known_now().high_us,
            entries={
                key: without_webhook(entry.value) if key.startswith(EXPERIMENTS) else entry.value
                for key, entry in outcome.entries.items()
                if key not in (RESTORE, ROLLBACK)
            },
        )

    async def read(ref: Ref, zeros_if_lost: bool) -> bytes:
        async with reads:
            try:
                return await store.get(ref)
            except UnavailableError:
                if not zeros_if_lost:
                    raise
                return bytes(ref.size)

    async def read_own(refs: list[Ref]) -> dict[Ref, bytes]:
        """Those of which this server's disk gives a good copy in time."""
        found = {}
        with suppress(OSError):
            async with asyncio.timeout(OWN_DISK_S):
                for run in _neighbours(refs) if disk else ():
                    assert disk
                    start = run[0].offset
                    data = await disk.read(run[0].pack, start, run[-1].offset + run[-1].size - start)
                    for ref in run:
                        if packs.matches(
                            ref, segment := data[ref.offset - start : ref.offset - start + ref.size]
                        ):
                            found[ref] = segment
        return found

    async def segments(
        _: web.Request, body: Wanted
    ) -> Annotated[web.StreamResponse, Media("application/octet-stream")]:
        """The segments with these references, end to end."""
        sizes = [ref.size for ref in body.segments]
        if min(sizes) < 0 or sum(sizes) > MAX_BYTES or not all(packs.is_name(r.pack) for r in body.segments):
            raise InputError(f"Ask for segments that a log leads to, and for at most {MAX_BYTES:,} bytes.")
        for ref in body.segments:
            packs.check_place(ref.pack, ref.offset, ref.size)
        async with requests:
            found = await read_own(body.segments)
            reading = {
                ref: asyncio.create_task(read(ref, body.zeros_if_lost))
                for ref in {*body.segments} - found.keys()
            }
            try:
                found.update(zip(reading, await asyncio.gather(*reading.values()), strict=True))
            finally:
                for task in reading.values():
                    task.cancel()
            return web.Response(body=b"".join(map(found.__getitem__, body.segments)))

    async def chain(_: web.Request, body: Chain) -> list[Ref]:
        """The references of a chain of seals, newest first. It may stop early."""
        refs = [body.newest]
        with suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(CHAIN_FOR_S), reads:
                while (
                    len(refs) < MAX_REFS
                    and (ref := await link_before(cached, refs[-1]))
                    and ref != body.known
                ):
                    refs.append(ref)
                    await asyncio.sleep(0)  # A store may answer without ever yielding.
        return refs

    async def metadata(request: web.Request) -> web.Response:
        try:
            asked = checked(*decode(_transactions, await request.read(), "transaction"))
        except (FormatError, ValueError, web.RequestPayloadError) as error:
            raise InputError(f"The request's body is not valid: {error}") from error
        outcome = await meta.transact(expect=asked.expect, put=asked.put, read=asked.read)
        return web.Response(body=msgspec.msgpack.encode(outcome))

    return [
        get("/v1/backup/snapshot", snapshot),
        post("/v1/backup/segments", segments),
        post("/v1/backup/chain", chain),
        web.post(ROOT + "/metadata", metadata),
    ]
