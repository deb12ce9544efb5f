"""When the next commit begins.

A commit costs two calls to peers, three syncs and a transaction, however little it carries. So all shards
step together on a fixed tick, and when a seal needs it. Between ticks a shard steps only if it asks to,
because somebody is waiting: a node that registers, flushes, closes or has a backlog, or an operator.
"""

import asyncio
from contextlib import suppress

from switchback.clock import SECOND_US, Clock

EARLY_GAP_US = 200_000
"""The least between the beginnings of two commits, unless the first left work undone, or a shard hurries."""


class Pace:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._asking: set[object] = set()
        self._asked = asyncio.Event()
        self._hurried = asyncio.Event()

    def wake(self, shard: object) -> None:
        self._asking.add(shard)
        self._asked.set()

    def hurry(self, shard: object) -> None:
        """A split cluster's seal takes four commits in a row, which have no time for gaps between them."""
        self.wake(shard)
        self._hurried.set()

    def take_asking(self) -> set[object]:
        asking, self._asking = self._asking, set()
        self._asked.clear()
        self._hurried.clear()
        return asking

    async def wait(self, began_us: int, until_us: int | None) -> None:
        """After a commit that began at `began_us`. Both are on the monotonic clock."""
        await asyncio.sleep(0)
        with suppress(TimeoutError):
            async with asyncio.timeout(self._seconds_to(min(began_us + EARLY_GAP_US, until_us or 1 << 62))):
                await self._hurried.wait()
        self._hurried.clear()
        with suppress(TimeoutError):
            async with asyncio.timeout(None if until_us is None else self._seconds_to(until_us)):
                await self._asked.wait()

    def _seconds_to(self, time_us: int) -> float:
        return max(0, time_us - self._clock.monotonic_us()) / SECOND_US
