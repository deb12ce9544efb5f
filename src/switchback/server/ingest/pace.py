"""When the next commit begins.

A commit costs two calls to peers, three syncs and a transaction, however little it carries. So all shards
step together on a fixed tick. Between ticks a shard steps only if it has a deadline, because somebody is
waiting: a node that registers, flushes, closes or has a backlog, an operator, or a seal.
"""

import asyncio
from contextlib import suppress

from switchback.clock import SECOND_US, Clock

EARLY_GAP_US = 200_000
"""Between the beginnings of two commits, for all that can share the next. Five a second cost a tenth of a
core, and a shorter gap would gain a waiting node less than its round trips take."""


class Pace:
    """Its times are on the monotonic clock."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._asking: set[object] = set()
        self._began_us = clock.monotonic_us() - EARLY_GAP_US
        self._deadline_us: int | None = None
        self._moved = asyncio.Event()

    def ask(self, shard: object, gap_us: int = EARLY_GAP_US) -> None:
        """For a step, as soon as that long has passed since the last commit began."""
        self._asking.add(shard)
        self.begin_by(self._began_us + gap_us)

    def begin_by(self, time_us: int) -> None:
        if self._deadline_us is None or time_us < self._deadline_us:
            self._deadline_us = time_us
            self._moved.set()

    def begin(self) -> set[object]:
        """Return the shards that have asked."""
        asking, self._asking = self._asking, set()
        self._began_us, self._deadline_us = self._clock.monotonic_us(), None
        return asking

    async def wait(self) -> None:
        """Until the deadline, which may be set or brought forward meanwhile."""
        await asyncio.sleep(0)
        with suppress(TimeoutError):
            while (by_us := self._deadline_us) is None or by_us > self._clock.monotonic_us():
                self._moved.clear()
                async with asyncio.timeout(by_us and (by_us - self._clock.monotonic_us()) / SECOND_US):
                    await self._moved.wait()
