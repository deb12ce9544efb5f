"""The times in which the servers themselves may have kept a node from its owner. No I/O.

A node is silent only while it has a working path. A door that hangs says how long it has been blind. A queue
of callers, or a door that cannot reach the owner, may have kept a node out for any length of time.
"""

from collections import deque
from collections.abc import Iterable
from math import inf

from switchback.clock import SECOND_US, Clock
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.health import HEARTBEAT_US
from switchback.wire.calling import tag_of

LASTS_US = 10 * SECOND_US
"""After the last sign of one. That comes late, and the nodes have yet to call again."""


class BlindSpots:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._lasts_us = LASTS_US
        self._kept_out_until_us: dict[int | None, int] = {}
        """By a cluster's tag, or None for all."""
        self._hangs = deque[tuple[int, int]]()
        """When each began, and until when it counts. Both ascend."""

    def length_us(self, cluster: str) -> float:
        """How much of the latest time is no silence of that cluster's nodes."""
        now_us, until_us = self._clock.monotonic_us(), self._kept_out_until_us
        if now_us < max(until_us.get(None, 0), until_us.get(tag_of(cluster), 0)):
            return inf
        self._forget_hangs(now_us)
        return now_us - self._hangs[0][0] if self._hangs else 0

    def follow(self, assignment: Assignment) -> None:
        self._lasts_us = LASTS_US + assignment.redial_us
        self.note_kept_out(assignment.kept_out)
        if assignment.door_lag_s:
            self.note_hang(self._clock.monotonic_us() - assignment.door_lag_s * SECOND_US - 2 * HEARTBEAT_US)

    def note_kept_out(self, tags: Iterable[int] | None) -> None:
        until_us = self._clock.monotonic_us() + self._lasts_us
        self._kept_out_until_us.update(dict.fromkeys([None] if tags is None else tags, until_us))

    def note_hang(self, since_us: int) -> None:
        self._forget_hangs(now_us := self._clock.monotonic_us())
        while self._hangs and self._hangs[-1][0] >= since_us:
            self._hangs.pop()
        self._hangs.append((since_us, now_us + self._lasts_us))

    def _forget_hangs(self, now_us: int) -> None:
        while self._hangs and self._hangs[0][1] <= now_us:
            self._hangs.popleft()
