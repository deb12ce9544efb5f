"""The timer that tells a stream when to cut a batch. `timing.next_turn_us` has the rule."""

import asyncio
from collections.abc import Callable

from switchback.clock import SECOND_US, Clock, drift_us
from switchback.node.link.state import LinkState
from switchback.timing import BATCH_INTERVAL_US, COMMIT_TICK_US, next_turn_us
from switchback.wire.stops import stops_in

_AFTER_HALT_US = SECOND_US + COMMIT_TICK_US
"""`halt` waits for each receipt. That is sent once the doors have had time to tell every node."""
_WIDEST_SPREAD_US = 6 * SECOND_US
"""Of a large fleet's receipts, which leaves time to commit the last before `halt` gives up."""


class Pacer:
    """Its times are watermarks: the lower bound of fleet time, or the monotonic clock until that is known."""

    def __init__(self, link: LinkState, clock: Clock, tick: Callable[[], None]) -> None:
        self._link = link
        self._clock = clock
        self._tick = tick
        self._phase = link.random.random()
        self._timer: asyncio.TimerHandle | None = None
        self._last_us = self._due_us = self._extra_us = 0
        self._halted: set[str] = set()
        self._stream = link.spool.origin.stream

    def start(self) -> None:
        self._plan_from(self._now_us())

    def stop(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = None

    def review(self) -> None:
        """Call this after each fix or grant. A block that the grant no longer lists is still reported."""
        if self._timer:
            now_us, grant = self._now_us(), self._link.grant
            halted = {name for each in grant.experiments for name in stops_in(each)} if grant else set()
            if self._link.time_bounds:
                if halted - self._halted:
                    self._extra_us = self._receipt_us(now_us)
                self._halted = halted
            self._due_us = min(self._due_us, self._next_us(max(now_us, self._last_us)))
            if self._link.on_roster and self._stream != self._link.spool.origin.stream:
                # A clone goes on as a new stream, which owes a report for every block since it was cloned.
                self._stream, self._due_us = self._link.spool.origin.stream, now_us
            self._set_timer(now_us)

    @property
    def gather_us(self) -> int:
        """0 unless it takes its turns together with other nodes. In short blocks they speak at every tick."""
        link = self._link
        is_slow = self._timer and link.interval_us == BATCH_INTERVAL_US
        return link.grant.gather_us if link.grant and is_slow else 0

    def come_early(self) -> None:
        """Take a turn when other nodes next take theirs. Call it only with a `gather_us`."""
        now_us, gather_us = self._now_us(), self.gather_us
        self._due_us = min(self._due_us, next_turn_us(now_us, self._phase, gather_us, gather_us))
        self._set_timer(now_us)

    def _now_us(self) -> int:
        now_us = self._clock.monotonic_us()
        return self._link.time_bounds.at(now_us).low_us if self._link.time_bounds else now_us

    def _receipt_us(self, now_us: int) -> int:
        """When to take an extra turn, or 0. All of a large fleet in one second would swamp its servers."""
        from_us, spread_us = now_us + _AFTER_HALT_US, min(self._link.redial_us, _WIDEST_SPREAD_US)
        if spread_us <= SECOND_US:
            return next_turn_us(from_us, self._phase, SECOND_US)
        if self._turn_us(now_us + SECOND_US) <= from_us + spread_us:
            return 0
        return next_turn_us(from_us, self._link.random.random(), spread_us)

    def _turn_us(self, now_us: int) -> int:
        return next_turn_us(now_us, self._phase, self._link.interval_us, self.gather_us)

    def _next_us(self, now_us: int) -> int:
        turn_us = self._turn_us(now_us)
        return self._extra_us if now_us < self._extra_us < turn_us else turn_us

    def _plan_from(self, now_us: int) -> None:
        self._last_us = now_us
        self._due_us = self._next_us(now_us)
        self._set_timer(now_us)

    def _set_timer(self, now_us: int) -> None:
        self.stop()
        wait_us = self._due_us - now_us if now_us >= self._last_us - SECOND_US else 0
        wait_s = (wait_us + drift_us(wait_us)) / SECOND_US
        self._timer = asyncio.get_running_loop().call_later(wait_s, self._ring)

    def _ring(self) -> None:
        now_us = self._now_us()
        if 0 < self._due_us - now_us < SECOND_US:
            self._set_timer(now_us)
        else:  # It is due, or else fleet time has gone back or the clock has stood still.
            self._plan_from(now_us)
            self._tick()
