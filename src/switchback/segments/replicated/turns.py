"""Going through a million packs without holding up the event loop."""

import asyncio
from collections.abc import AsyncIterator, Iterable
from typing import TypeVar

T = TypeVar("T")
PACKS_PER_TURN = 500


async def in_turns(items: Iterable[T]) -> AsyncIterator[T]:
    """Those that there are at the start. Other tasks run in between."""
    for count, item in enumerate(list(items), 1):
        yield item
        if count % PACKS_PER_TURN == 0:
            await asyncio.sleep(0)
