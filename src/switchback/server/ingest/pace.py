"""When the next commit begins.

A commit costs two calls to peers, three syncs and a transaction, however little it carries. So all shards
step together on a fixed tick. Between ticks a shard steps only if it has a deadline, because somebody is
waiting: a node that has a backlog or has had to call again, an operator, or a seal. So is a node that
registers, flushes or closes. But in a large fleet that is being deployed one always does, and their commits
would cost more than all its measurements. Those wait for the tick.
"""

import asyncio
from contextlib import suppress

from switchback.clock import SECOND_US, Clock
from switchback.server.ticks import MANY_STREAMS
from switchback.timing import COMMIT_TICK_US

EARLY_GAP_US = 200_000
"""Between the beginnings of two commits, for all that can share the next."""
BUSY_GAP_US = COMMIT_TICK_US // 2
"""The same, after `_QUICK_COMMITS` in a row."""
_QUICK_COMMITS = 10
_MOST_AHEAD_US = _QUICK_COMMITS * (BUSY_GAP_US - EARLY_GAP_US)
_RARE_GAP_US, _RARE_BURST = 2 * COMMIT_TICK_US, 5
"""Such nodes are rare while they come less often than this, but for so many at once."""


class Pace:
    """Its times are on the monotonic clock."""

    def __init__(self, clock: Clock) -> None:
        self.streams = 0
        """Connected to all of the owner's shards."""
        self._clock = clock
        self._asking: set[object] = set()
        self._began_us = clock.monotonic_us() - EARLY_GAP_US
        self._deadline_us: int | None = None
        self._moved = asyncio.Event()
        self._spent_until_us = self._began_us
        """When the commits so far would have ended, had they been made at the busy gap."""
        self._rare_from_us = self._began_us

    def ask(self, shard: object, *, at_once: bool = False) -> None:
        """For a step before the tick."""
        self._asking.add(shard)
        busy = self._spent_until_us - self._began_us > _MOST_AHEAD_US
        self.begin_by(self._began_us + (0 if at_once else BUSY_GAP_US if busy else EARLY_GAP_US))

    def ask_if_quiet(self, shard: object) -> None:
        now_us = self._clock.monotonic_us()
        if self.streams < MANY_STREAMS or self._rare_from_us <= now_us:
            self.ask(shard)
        saved_from_us = now_us - _RARE_BURST * _RARE_GAP_US
        self._rare_from_us = min(max(self._rare_from_us, saved_from_us), now_us) + _RARE_GAP_US

    def committed(self, *, large: bool) -> None:
        """A large commit is worth its cost, so a backlog is never slowed."""
        most_us = self._began_us + _MOST_AHEAD_US + 2 * BUSY_GAP_US
        self._spent_until_us = (
            0 if large else min(most_us, max(self._spent_until_us, self._began_us) + BUSY_GAP_US)
        )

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
