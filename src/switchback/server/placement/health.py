"""Every judgement of whether a process works. There is no I/O here: others report what they see.

There are three kinds of evidence. A server's heartbeat moves in the metadata store. It answers the direct
call that each other server makes for its time. And its own writes of segments finish.

A heartbeat that stands still proves nothing while etcd chooses a leader, since none can move then. So it
counts only if the server does not answer calls either, or for as long as our own heartbeats got through.
Heartbeats are dated, so the first look after an election can already find a silent server dead.

A slow loop is not a fault. Each process measures how late its timers ring, and says so. Every deadline grows
with the lag of the judge and of the accused.
"""

import asyncio
import math
from dataclasses import dataclass
from enum import IntEnum

import msgspec

from switchback.clock import SECOND_US, Clock
from switchback.server.placement.heartbeat import Heartbeat
from switchback.timing import COMMIT_TICK_US

HEARTBEAT_US = SECOND_US
OVERDUE_US = HEARTBEAT_US * 5 // 4
DOWN_AFTER_US = 2 * HEARTBEAT_US
CUT_OFF_AFTER_US = 3 * SECOND_US
"""Without the metadata store."""
_ELECTIONS_US = 5 * SECOND_US
"""The limit instead while other servers answer. A slow election must not send every node away."""
_MISSES_OF_THE_LOST = 2
LAG_SAMPLE_US = 100_000
_LAG_HALVES_US = 10 * SECOND_US
_USUAL_LAG_US = 30_000
_TURNS_OF_A_CALL = 8
_MOST_GRACE_US = 10 * SECOND_US
WORKER_DOWN_AFTER_US = 5 * HEARTBEAT_US // 2


class Health(IntEnum):
    DOWN = 0
    """Another server is taken for dead. This one sends its nodes away."""
    DOUBTED = 1
    """Another is probably lost. This one keeps its nodes, but its shards may have been given to others."""
    UNABLE = 2
    """It lives, and cannot store segments."""
    UP = 3


class Contact(msgspec.Struct):
    """How a server is in touch with the rest of the install. Its workers go by the same."""

    heartbeat_us: int | None = None
    """When the last one that got through was sent, on the machine's monotonic clock."""
    misses: dict[str, int] = {}
    """By server: how many calls in a row it has not answered."""
    alone: set[str] = set()
    """Servers whose last answer was that they are cut off."""
    given_up_by: set[str] = set()
    """Those whose last answer was that this one has been found dead."""
    grace_us: int = 0
    """How much longer than usual its calls may take, since its loop is slow."""


@dataclass
class _Sighting:
    heartbeat: Heartbeat
    revision: int
    first_us: int
    """When the look that first saw this revision began."""
    age_us: int = 0
    """By its date, at our last look."""


class HealthMonitor:
    def __init__(self, clock: Clock, copies_needed: int) -> None:
        self.contact = Contact()
        self.changed = asyncio.Event()
        """Set when a server starts or stops answering."""
        self._clock = clock
        self._peers_needed = copies_needed - 1
        self._sightings: dict[str, _Sighting] = {}
        self._in_touch_since_us: float = math.inf
        self._failing_since_us: float = math.inf
        self._stored_us: float = -math.inf
        self._lag_us = 0.0
        self._cycle_began_us: float = math.inf
        self._last_cycle_us = self._server_grace_us = 0

    @property
    def grace_us(self) -> int:
        """For this process's own lag, or its server's."""
        own_us = min(int(_TURNS_OF_A_CALL * max(0, self._lag_us - _USUAL_LAG_US)), _MOST_GRACE_US)
        return max(own_us, self._server_grace_us)

    async def measure_lag(self) -> None:
        while True:
            began_us = self._clock.monotonic_us()
            await asyncio.sleep(LAG_SAMPLE_US / SECOND_US)
            took_us = self._clock.monotonic_us() - began_us
            self._lag_us = max(took_us - LAG_SAMPLE_US, self._lag_us * 0.5 ** (took_us / _LAG_HALVES_US))
            self.contact.grace_us = self.grace_us

    def own(self) -> Health:
        silent_us = self.silent_us() - self.grace_us
        if silent_us < DOWN_AFTER_US:
            return self.of_store()
        limit_us = _ELECTIONS_US if self.contact.misses else CUT_OFF_AFTER_US
        lost = silent_us >= limit_us or self.contact.given_up_by or not self._reaches_peers()
        return Health.DOWN if lost else Health.DOUBTED

    def of_store(self) -> Health:
        """A write has failed once it has hung for longer than the lag can explain."""
        failing_us = self._clock.monotonic_us() - self._failing_since_us
        idle_and_alone = not (self._reaches_peers() or self._stored_lately())
        return Health.UNABLE if failing_us >= self.grace_us or idle_and_alone else Health.UP

    def _stored_lately(self) -> bool:
        return self._clock.monotonic_us() - self._stored_us < DOWN_AFTER_US + self.grace_us

    def of_server(self, name: str) -> Health:
        """As of our last look. One whose heartbeat we do not read is UP, unless we cannot look at all."""
        seen = self._sightings.get(name)
        silent = ((seen and seen.heartbeat.worker_of) or name) in self.unanswering()
        if seen:
            watched_us = (self.contact.heartbeat_us or 0) - max(seen.first_us, self._in_touch_since_us)
            still_us = max(watched_us, seen.age_us if silent else 0)
            still_us -= max(self.grace_us, seen.heartbeat.grace_us)
            if seen.heartbeat.stopped or still_us >= DOWN_AFTER_US:
                return Health.DOWN
            if still_us >= OVERDUE_US:
                return Health.DOUBTED
        if self.silent_us() - self.grace_us >= (HEARTBEAT_US if silent else DOWN_AFTER_US):
            return Health.DOUBTED
        return Health.UNABLE if seen and not seen.heartbeat.able else Health.UP

    def of_worker(self, asked_us: int | None, grace_us: int = 0) -> Health:
        """Given when its server sent the oldest briefing that it has not answered."""
        if asked_us is None:
            return Health.UP
        silent_us = self._clock.monotonic_us() - asked_us - max(grace_us, self.grace_us)
        return Health.DOUBTED if silent_us < WORKER_DOWN_AFTER_US else Health.DOWN

    def silent_us(self) -> float:
        sent_us = self.contact.heartbeat_us
        return math.inf if sent_us is None else self._clock.monotonic_us() - sent_us

    def unanswering(self) -> set[str]:
        return self.contact.alone | {name for name, misses in self.contact.misses.items() if misses}

    def heartbeats(self) -> dict[str, Heartbeat]:
        """Those that the last look read."""
        return {name: seen.heartbeat for name, seen in self._sightings.items()}

    def follow(self, contact: Contact) -> None:
        """For a worker."""
        self.contact, self._server_grace_us = contact, contact.grace_us

    def heartbeat_failed(self) -> None:
        self._in_touch_since_us = math.inf

    def heartbeat_written(self, sent_us: int) -> None:
        if self.silent_us() - self.grace_us >= DOWN_AFTER_US or self._in_touch_since_us == math.inf:
            self._in_touch_since_us = self._clock.monotonic_us()
        self.contact.heartbeat_us = sent_us

    def saw(self, heartbeats: dict[str, tuple[Heartbeat, int]], fleet_us: int | None) -> None:
        """With their revisions, in a look that began at that fleet time."""
        before, self._sightings = self._sightings, {}
        for name, (heartbeat, revision) in heartbeats.items():
            seen = before.get(name)
            if seen is None or seen.revision != revision:
                seen = _Sighting(heartbeat, revision, self.contact.heartbeat_us or 0)
            seen.age_us = fleet_us - heartbeat.at_us if fleet_us and heartbeat.at_us else 0
            self._sightings[name] = seen

    def called(self, name: str, *, answered: bool, alone: bool = False, gave_up: bool = False) -> None:
        before, contact = (self.unanswering(), self._reaches_peers()), self.contact
        contact.misses[name] = 0 if answered else contact.misses.get(name, _MISSES_OF_THE_LOST) + 1
        contact.alone = contact.alone | {name} if alone else contact.alone - {name}
        contact.given_up_by = contact.given_up_by | {name} if gave_up else contact.given_up_by - {name}
        if before != (self.unanswering(), self._reaches_peers()):
            self.changed.set()

    def forget_all_but(self, servers: set[str]) -> None:
        self.contact.misses = {name: count for name, count in self.contact.misses.items() if name in servers}
        self.contact.alone &= servers
        self.contact.given_up_by &= servers

    def cycle_began(self) -> None:
        self._cycle_began_us = self._clock.monotonic_us()

    def cycle_ended(self) -> None:
        self._last_cycle_us = int(self._clock.monotonic_us() - self._cycle_began_us)
        self._cycle_began_us = math.inf

    def behind_us(self) -> int:
        """How long an answer takes, apart from the tick: the rest of one commit, and all of the next."""
        cycle_us = int(max(self._last_cycle_us, self._clock.monotonic_us() - self._cycle_began_us))
        return cycle_us + max(0, cycle_us - COMMIT_TICK_US)

    def store_began(self) -> None:
        self._failing_since_us = self._clock.monotonic_us() + DOWN_AFTER_US

    def store_ended(self, stored: bool) -> None:
        self._failing_since_us = math.inf
        if stored:
            self._stored_us = self._clock.monotonic_us()

    def _reaches_peers(self) -> bool:
        reached = sum(misses < _MISSES_OF_THE_LOST for misses in self.contact.misses.values())
        return reached >= self._peers_needed
