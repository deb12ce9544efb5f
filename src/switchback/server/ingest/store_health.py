"""Whether this process's segments are getting stored. The commit loop tells it, and placement asks."""

from switchback.clock import SECOND_US, Clock
from switchback.server.fleet_time import FleetTime

OUTAGE_US = 2 * SECOND_US
"""A cycle that takes longer was not working: its time counts towards nobody's silence."""


class StoreHealth:
    def __init__(self, time: FleetTime, clock: Clock) -> None:
        self._time = time
        self._clock = clock
        self._storing_since_us: int | None = None
        self._stored_us: int | None = None

    def began(self) -> None:
        self._storing_since_us = self._clock.monotonic_us()

    def ended(self, stored: bool) -> None:
        self._storing_since_us = None
        if stored:
            self._stored_us = self._clock.monotonic_us()

    def can_store(self) -> bool:
        """A busy peer may be too slow to tell the time, and still take segments."""
        now_us, since_us = self._clock.monotonic_us(), self._storing_since_us
        has_stored = self._stored_us is not None and now_us - self._stored_us < OUTAGE_US
        stuck = since_us is not None and now_us - since_us >= OUTAGE_US
        return (has_stored or self._time.reaches_enough_peers) and not stuck
