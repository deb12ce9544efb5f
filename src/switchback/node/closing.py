"""How a node closes, with or without a relay. It stays open until its callback has restored control."""

import asyncio
from collections.abc import Callable

from switchback.clock import SECOND_US

GOODBYE_SHARE = 0.3
"""Of the time that closing may take, the servers get this much, however long a callback took."""


def goodbye_s(timeout_s: float | None, took_us: int) -> float | None:
    """What is left of the time for closing, once control is restored."""
    return timeout_s and max(timeout_s * GOODBYE_SHARE, timeout_s - took_us / SECOND_US)


async def is_held_open(
    closing: asyncio.Task[bool], owes_control: Callable[[], bool], timeout_s: float | None
) -> bool:
    """Whether control is still owed after that time. The closing then goes on by itself."""
    if owes_control():
        await asyncio.wait([closing], timeout=timeout_s)
    return owes_control() and not closing.done()


def once_ended(closing: asyncio.Task[bool] | None, work: Callable[[], object]) -> None:
    """At once, unless it is under way."""
    if closing and not closing.done():
        closing.add_done_callback(lambda _: work())
    else:
        work()
