"""Posts the events that an experiment's webhook is owed, in order, until each gets a 2xx answer.

A server first claims the try in the metadata store, so no two send at once. An event arrives twice only if
the answer to it was lost, or its sender died before it could note the answer.
"""

import asyncio
import contextlib
import logging

import aiohttp
import msgspec
from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.errors import UnavailableError
from switchback.server.catalog.catalog import Catalog
from switchback.server.halting.announcements import Announced, Announcements, WebhookEvent

TIMEOUT_S = 10
CLAIM_US = 2 * TIMEOUT_S * SECOND_US
LONGEST_PAUSE_US = 300 * SECOND_US

log = logging.getLogger(__name__)


async def try_delivery(name: str, catalog: Catalog, announcements: Announcements) -> None:
    """Of the first event, if that is due."""

    def claim(old: Announced) -> Announced:
        now_us = catalog.known_now().middle_us
        due = old.undelivered and old.next_try_us <= now_us
        return replace(old, tries=old.tries + 1, next_try_us=now_us + CLAIM_US) if due else old

    if (claimed := await announcements.change(name, claim)) is None:
        return
    event, url = claimed.undelivered[0], catalog.record_of(name).webhook
    if problem := url and await _post(url, event):
        log.warning("the webhook of %s did not take event %s: %s", name, event.id, problem)

    def note(old: Announced) -> Announced:
        if old.undelivered[:1] != (event,):
            return old
        if not problem:
            return replace(old, undelivered=old.undelivered[1:], tries=0, next_try_us=0)
        pause_us = min(SECOND_US << old.tries, LONGEST_PAUSE_US)
        return replace(old, next_try_us=catalog.known_now().middle_us + pause_us)

    while True:
        with contextlib.suppress(UnavailableError):
            await announcements.change(name, note)
            return
        await asyncio.sleep(0.25)


async def _post(url: str, event: WebhookEvent) -> str:
    """What went wrong, if anything. It never holds the address, which may be a secret."""
    headers = {"Content-Type": "application/json", "Idempotency-Key": event.id}
    try:
        async with (
            aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=TIMEOUT_S)) as session,
            session.post(
                url, data=msgspec.json.encode(event), headers=headers, allow_redirects=False
            ) as answer,
        ):
            return "" if 200 <= answer.status < 300 else f"status {answer.status}"
    except (aiohttp.ClientError, OSError, ValueError) as error:
        return type(error).__name__
