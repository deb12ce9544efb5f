"""Routes behind `switchback backup`, which needs an admin, and `switchback restore`, which needs a server."""

import asyncio
import contextlib
from typing import Annotated

import msgspec
from aiohttp import web

from switchback.api.backup import MAX_BYTES, Snapshot, Wanted
from switchback.errors import FormatError, InputError, UnavailableError
from switchback.ledger.seal import LATEST_FORMAT
from switchback.log.chain import HEADS
from switchback.log.retention import RETENTION
from switchback.metadata.audit_trail import ACTS
from switchback.metadata.store import MetaStore
from switchback.metadata.transaction import Transaction, checked
from switchback.schedule.versions import decode_history
from switchback.segments import pack as packs
from switchback.segments.replicated.https import ROOT
from switchback.segments.store import Ref, SegmentStore
from switchback.server.catalog.catalog import CREDENTIALS, EXPERIMENTS, Catalog
from switchback.server.catalog.restore_state import RESTORE, restoration_in
from switchback.server.http.base import require_admin
from switchback.server.http.routes import get, post
from switchback.service.openapi import Media
from switchback.wire.frames import decode

REQUESTS_AT_ONCE = 4
READS_AT_ONCE = 8
"""A backup shares the disks' threads with takeovers, so it may queue only a few reads ahead of them."""

_transactions = msgspec.msgpack.Decoder(Transaction)


class _Reader(msgspec.Struct, frozen=True):
    reads_format: int = 0
    """The latest ledger format that the caller knows. It must read checkpoints to find what they lead to."""


def _without_webhook(stored: bytes) -> bytes:
    """Its address is often a secret. A restore ends every experiment, so none needs it."""
    with contextlib.suppress(FormatError):
        if (history := decode_history(stored)).webhook:
            return msgspec.structs.replace(history, webhook="").stored()
    return stored


def routes(catalog: Catalog, meta: MetaStore, store: SegmentStore, install: str) -> list[web.RouteDef]:
    requests, reads = asyncio.Semaphore(REQUESTS_AT_ONCE), asyncio.Semaphore(READS_AT_ONCE)

    async def snapshot(request: web.Request, query: _Reader) -> Snapshot:
        """The metadata at one revision, without webhooks. It needs an admin."""
        require_admin(request)
        if query.reads_format < LATEST_FORMAT:
            raise InputError(
                "The servers are of a later release than this `switchback backup`, which cannot read their "
                f"ledgers (format {LATEST_FORMAT}). Upgrade it on this machine, and run it again."
            )
        outcome = await meta.transact(read=[RESTORE, RETENTION, EXPERIMENTS, CREDENTIALS, HEADS, ACTS])
        if not (restoration := restoration_in(outcome)).done:
            raise InputError(restoration.why_closed)
        return Snapshot(
            install=install,
            restored_us=restoration.at_us,
            revision=restoration.revisions_before + outcome.revision,
            at_us=catalog.known_now().high_us,
            entries={
                key: _without_webhook(entry.value) if key.startswith(EXPERIMENTS) else entry.value
                for key, entry in outcome.entries.items()
                if key != RESTORE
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

    async def segments(
        _: web.Request, body: Wanted
    ) -> Annotated[web.StreamResponse, Media("application/octet-stream")]:
        """The segments with these references, end to end."""
        sizes = [ref.size for ref in body.segments]
        if min(sizes) < 0 or sum(sizes) > MAX_BYTES or not all(packs.is_name(r.pack) for r in body.segments):
            raise InputError(f"Ask for segments that a log leads to, and for at most {MAX_BYTES:,} bytes.")
        async with requests:
            reading = [asyncio.create_task(read(ref, body.zeros_if_lost)) for ref in body.segments]
            try:
                return web.Response(body=b"".join(await asyncio.gather(*reading)))
            finally:
                for task in reading:
                    task.cancel()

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
        web.post(ROOT + "/metadata", metadata),
    ]
