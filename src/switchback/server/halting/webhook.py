"""Sends the events that an experiment's webhooks are owed: to each address in order, until it takes them.

A server first claims the try in the metadata store, so no two send at once. An event arrives twice only if
the answer to it was lost, or its sender died before it could note the answer. An address that fails holds up
no other.
"""

import asyncio
import contextlib
import logging

import aiohttp
import msgspec
from blake3 import blake3
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.schedule.webhooks import is_service
from switchback.server.catalog.catalog import Catalog
from switchback.server.halting import services
from switchback.server.halting.announcements import Announced, Announcements, Delivery
from switchback.server.halting.events import WebhookEvent

TIMEOUT_S = 10
CLAIM_US = 2 * TIMEOUT_S * SECOND_US
LONGEST_PAUSE_US = 300 * SECOND_US

log = logging.getLogger(__name__)


def due(announced: Announced, address: str, now_us: int) -> WebhookEvent | None:
    delivery = announced.deliveries.get(_key(address), Delivery())
    owed = (event for event in announced.undelivered if event.number > delivery.taken)
    return next(owed, None) if delivery.next_try_us <= now_us else None


def without_taken(announced: Announced, webhook: str) -> Announced:
    """Without what every address has taken. An address that the file no longer has is owed nothing."""
    keys = list(map(_key, webhook.split()))
    taken = min((announced.deliveries.get(key, Delivery()).taken for key in keys), default=announced.events)
    return replace(
        announced,
        undelivered=tuple(event for event in announced.undelivered if event.number > taken),
        deliveries={key: each for key, each in announced.deliveries.items() if key in keys},
    )


async def try_delivery(
    name: str, address: str, page_url: str, catalog: Catalog, announcements: Announcements
) -> None:
    """Of the address's next event, if that is due."""
    key = _key(address)

    def noting(old: Announced, **fields: int) -> Announced:
        return replace(
            old, deliveries=old.deliveries | {key: replace(old.deliveries.get(key, Delivery()), **fields)}
        )

    def claim(old: Announced) -> Announced:
        if not due(old, address, now_us := catalog.known_now().middle_us):
            return old
        return noting(old, tries=old.deliveries.get(key, Delivery()).tries + 1, next_try_us=now_us + CLAIM_US)

    if (claimed := await announcements.change(name, claim)) is None:
        return
    event = due(claimed, address, claimed.deliveries[key].next_try_us)
    assert event
    page = f"{page_url.rstrip('/')}/#/{event.page}"
    sent = replace(event, page=page, text=f"{event.text} {page}")
    if problem := await (services.send if is_service(address) else _post)(address, sent, TIMEOUT_S):
        kind = address.partition(":")[0]
        log.warning("the %s webhook of %s did not take event %s: %s", kind, name, event.id, problem)

    def note(old: Announced) -> Announced:
        if (delivery := old.deliveries.get(key)) is None or delivery.taken >= event.number:
            return old
        if not problem:
            taken = noting(old, taken=event.number, tries=0, next_try_us=0)
            return without_taken(taken, catalog.record_of(name).webhook)
        pause_us = min(SECOND_US << delivery.tries, LONGEST_PAUSE_US)
        return noting(old, next_try_us=catalog.known_now().middle_us + pause_us)

    while True:
        with contextlib.suppress(UnavailableError):
            await announcements.change(name, note)
            return
        await asyncio.sleep(0.25)


def _key(address: str) -> str:
    return blake3(address.encode()).hexdigest(8)


async def _post(url: str, event: WebhookEvent, timeout_s: float) -> str:
    """What went wrong, if anything. It never holds the address, which may be a secret."""
    headers = {"Content-Type": "application/json", "Idempotency-Key": event.id}
    try:
        async with (
            aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=timeout_s)) as session,
            session.post(
                url, data=msgspec.json.encode(event), headers=headers, allow_redirects=False
            ) as answer,
        ):
            return "" if 200 <= answer.status < 300 else f"status {answer.status}"
    except (aiohttp.ClientError, OSError, ValueError) as error:
        return type(error).__name__
