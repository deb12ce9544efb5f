"""When the next commit begins.

A commit costs two calls to peers, three syncs and a transaction, however little it carries. So all shards
step together on a fixed tick. Between ticks a shard steps only if it has a deadline, because somebody is
waiting: a node that has a backlog or has had to call again, an operator, or a seal. So is a node that
registers, flushes or closes. But in a large fleet that is being deployed one always does, and their commits
would cost more than all its measurements. Those wait for the tick.

A step costs as much as ten batches. After a fault somebody is waiting in every shard, and early steps would
double an owner's work just as it has most to do. So among many streams, the more shards ask, the longer they
wait, up to the tick. A shard with work left over goes on at once, and takes no others with it.
"""

import asyncio

from switchback.clock import SECOND_US, Clock
from switchback.server.ticks import MANY_STREAMS
from switchback.timing import COMMIT_TICK_US

EARLY_GAP_US = 200_000
"""Between the beginnings of two commits, for all that can share the next."""
BUSY_GAP_US = COMMIT_TICK_US // 2
"""The same, after `_QUICK_COMMITS` in a row."""
STEP_GAP_US = 20
"""For each shard that has asked, times the owner's streams, since with more it has less time to spare."""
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
        self._urgent: set[object] = set()
        self._began_us = self._served_us = clock.monotonic_us() - EARLY_GAP_US
        """The last commit, and the last that took all who had asked."""
        self._asked_us: int | None = None
        self._deadline_us: int | None = None
        self._moved = asyncio.Event()
        self._spent_until_us = self._began_us
        """When the commits so far would have ended, had they been made at the busy gap."""
        self._rare_from_us = self._began_us

    def ask(self, shard: object, *, at_once: bool = False) -> None:
        """For a step before the tick."""
        if at_once:
            self._urgent.add(shard)
            return self.begin_by(self._began_us)
        self._asking.add(shard)
        busy = self._spent_until_us - self._began_us > _MOST_AHEAD_US
        asked_us = self._served_us + (BUSY_GAP_US if busy else EARLY_GAP_US)
        if self._asked_us is None or asked_us < self._asked_us:
            self._asked_us = asked_us
            self._moved.set()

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

    def begin(self, *, is_tick: bool) -> set[object]:
        """Return the shards that have asked, and need wait no longer."""
        due, self._urgent = self._urgent, set()
        self._began_us, self._deadline_us = self._clock.monotonic_us(), None
        if is_tick or not due or self.streams < MANY_STREAMS or (self._early_us or 0) <= self._began_us:
            due |= self._asking
            self._asking, self._asked_us, self._served_us = set(), None, self._began_us
        return due

    async def wait(self) -> None:
        """Until the deadline, which may be set or moved meanwhile."""
        await asyncio.sleep(0)
        while (by_us := self._next_us) is None or by_us > self._clock.monotonic_us():
            self._moved.clear()
            try:
                async with asyncio.timeout(by_us and (by_us - self._clock.monotonic_us()) / SECOND_US):
                    await self._moved.wait()
            except TimeoutError:
                if by_us == self._next_us:
                    return

    @property
    def _early_us(self) -> int | None:
        if self._asked_us is None or self.streams < MANY_STREAMS:
            return self._asked_us
        return max(self._asked_us, self._served_us + len(self._asking) * self.streams * STEP_GAP_US)

    @property
    def _next_us(self) -> int | None:
        return min((each for each in (self._deadline_us, self._early_us) if each is not None), default=None)
