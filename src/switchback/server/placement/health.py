"""Every judgement of whether a process works. There is no I/O here: others report what they see.

There are three kinds of evidence. A server's heartbeat moves in the metadata store. It answers the direct
call that each other server makes for its time. And its own writes of segments do not fail. Being slow is no
evidence: moving a busy server's shards would only give the same work, and a replay, to others that are as
busy. While the metadata store is slow, every heartbeat is given longer.

So a server measures how far behind its own process runs, gives its heartbeat that much slack, and says so in
each answer. The others give it as long as it gives itself while it answers, and a part of that once it is
silent. One that was not behind gets none, and nor does one whose process has ended. While most servers
are behind, a silent one is probably no worse off than they are, and none has room for its shards. It then
gets all of its slack, or of theirs, up to the time that the install's nodes take to reconnect.

A heartbeat that stands still proves nothing while etcd chooses a leader, since none can move then. So it
counts only if the server does not answer calls either, or for as long as our own heartbeats got through.
Heartbeats are dated, so the first look after an election can already find a silent server dead. If its
machine says that no process listens, and others answer, the heartbeat need only be overdue.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from statistics import median_low

import msgspec

from switchback.clock import SECOND_US, Clock
from switchback.server.placement.heartbeat import Heartbeat
from switchback.slowness import SlowCalls

HEARTBEAT_US = SECOND_US
OVERDUE_US = HEARTBEAT_US * 5 // 4
DOWN_AFTER_US = 2 * HEARTBEAT_US
CUT_OFF_AFTER_US = 3 * SECOND_US
"""Without the metadata store."""
_ELECTIONS_US = 5 * SECOND_US
"""The limit instead while other servers answer. A slow election must not send every node away."""
_MISSES_OF_THE_LOST = 2
_SLOW_HEARTBEAT_US = HEARTBEAT_US // 2
_SLACK_LASTS_US = 15 * SECOND_US
"""For a server that answers calls. The store may turn quick for it later than for us."""
_PROMPT_US = HEARTBEAT_US // 25
"""Only a worker that has owed an answer for longer is looked up in the kernel."""
HUNG_AFTER_US = 15 * SECOND_US
"""A worker that has not answered its server for this long is killed."""
LAG_EVERY_US = HEARTBEAT_US // 4
_USUAL_LAG_US = HEARTBEAT_US // 20
_TURNS_OF_A_HEARTBEAT = 20
"""Of the event loop. Each waits behind the server's other work."""
_MOST_SLACK_US = 12 * SECOND_US
_MOST_STRETCH = 4
_SILENT_PART = 4
"""An answer takes far fewer turns than a heartbeat. So a lost machine is found at most 3 s later."""


class Health(IntEnum):
    DOWN = 0
    """Another server is taken for dead. This one has lost the metadata store."""
    DOUBTED = 1
    """Another is probably lost. This one keeps its nodes, but its shards may have been given to others."""
    UNABLE = 2
    """It lives, and cannot store segments."""
    UP = 3


class Contact(msgspec.Struct):
    """How a server is in touch with the rest of the install. Its workers go by the same."""

    heartbeat_us: int | None = None
    """When the last one that got through was sent, on the machine's monotonic clock."""
    heartbeat_failed: bool = False
    """Whether the latest did."""
    misses: dict[str, int] = {}
    """By server: how many calls in a row it has not answered."""
    alone: set[str] = set()
    """Servers whose last answer was that they are cut off."""
    given_up_by: set[str] = set()
    """Those whose last answer was that this one has been found dead."""
    apart: set[str] = set()
    """Those that do not answer this server, though their heartbeats say that they work."""
    slow: set[str] = set()
    """Those whose last answer was late, or asked for slack."""
    answered_us: int | None = None
    """When any last answered."""
    slow_us: int = 0
    """How long heartbeats take, if the metadata store is slow."""
    behind_us: int = 0
    """How much longer they may take because the server is short of CPU."""
    bucket_works: bool | None = None
    """By the server's last probes of its S3 store. None if it has none."""
    cut_off: bool = False
    """As the server itself last judged it, for a door that is too busy to tell."""

    @property
    def store_slack_us(self) -> int:
        """How much later than usual any server's heartbeat may be."""
        return _slack_us(self.slow_us)

    @property
    def slack_us(self) -> int:
        """The same for this server's."""
        return max(self.store_slack_us, self.behind_us)

    @property
    def stretch(self) -> float:
        """How many times as long its processes should wait for the metadata store."""
        return min(1 + self.behind_us / HEARTBEAT_US, _MOST_STRETCH)


def _slack_us(slow_us: int) -> int:
    return 6 * max(0, slow_us - _SLOW_HEARTBEAT_US)


@dataclass
class _Sighting:
    heartbeat: Heartbeat
    revision: int
    first_us: int
    """When this revision was first seen. It may have been written only just before."""
    age_us: int = 0
    """By its date, at our last look."""


class HealthMonitor:
    def __init__(self, clock: Clock, copies_needed: int) -> None:
        self.contact = Contact()
        self.changed = asyncio.Event()
        """Set when a server starts or stops answering, or this one falls behind."""
        self.redial_us = 0
        """As in the assignment. It grows with the install, as does the price of a wrong verdict."""
        self._clock = clock
        self._peers_needed = copies_needed - 1
        self._sightings: dict[str, _Sighting] = {}
        self._in_touch_since_us: float = math.inf
        self._missed_us: dict[str, int] = {}
        """By server: when it was first found not to answer."""
        self._refusing: set[str] = set()
        self._failing_since_us: float = math.inf
        self._stored_us: float = -math.inf
        self._slow_heartbeats = SlowCalls()
        self._slacks = deque[tuple[int, int]]()
        """Of the last heartbeats, each with its time."""
        self._lags = deque([0, 0], _SLACK_LASTS_US // LAG_EVERY_US)
        self._told: dict[str, tuple[int, int]] = {}
        """By server: when it last answered, and the slack that it asked for."""
        self._late_answers_us: dict[str, int] = {}
        """By server: that, or the slack that its last answer's own delay calls for."""
        self._failed_probes = 0
        self.lapses = 0
        """For a worker: it grows while the process is paused, cut off or unable to store."""

    def own(self) -> Health:
        silent_us = self._late_us()
        if silent_us < DOWN_AFTER_US:
            return self.of_store()
        limit_us = _ELECTIONS_US if self.contact.misses else CUT_OFF_AFTER_US
        lost = silent_us >= limit_us or self.contact.given_up_by or not self._reaches_peers()
        return Health.DOWN if lost else Health.DOUBTED

    def is_cut_off(self) -> bool:
        """Whether nodes would do better elsewhere. They would not while all servers lack the store alike.

        One that does not answer changes nothing, since it could not work alone.
        """
        contact = self.contact
        if not self._peers_needed and contact.heartbeat_us and not contact.heartbeat_failed:
            return False  # The only server is merely slow.
        alike = (
            contact.answered_us is not None
            and self._clock.monotonic_us() - contact.answered_us < CUT_OFF_AFTER_US
            and sum(misses >= _MISSES_OF_THE_LOST for misses in contact.misses.values()) <= 1
            and self._reaches_peers()
            and not contact.given_up_by
        )
        return self.own() is Health.DOWN and not (contact.heartbeat_us and alike)

    def of_store(self) -> Health:
        """A busy peer may be too slow to tell the time, and still take segments."""
        now_us = self._clock.monotonic_us()
        if self.contact.bucket_works is False and now_us - self._stored_us >= DOWN_AFTER_US:
            return Health.UNABLE
        limit_us = DOWN_AFTER_US + self.contact.behind_us
        has_peers = self._reaches_peers() or now_us - self._stored_us < limit_us
        return Health.UP if has_peers and now_us - self._failing_since_us < limit_us else Health.UNABLE

    def of_server(self, name: str) -> Health:
        """As of our last look. One whose heartbeat we do not read is UP, unless we cannot look at all."""
        seen = self._sightings.get(name)
        silent = name in self.unanswering()
        if seen:
            looked_us, (heard_us, asked_us) = self.contact.heartbeat_us or 0, self._told.get(name, (0, 0))
            watched_us = looked_us - max(seen.first_us, self._in_touch_since_us)
            still_us = max(watched_us, seen.age_us if silent else 0)
            quiet_us = min(still_us, looked_us - heard_us) if silent else 0
            common_us = (
                self.contact.store_slack_us if silent else max((us for _, us in self._slacks), default=0)
            )
            common_us = max(common_us, self._busy_us(name))
            still_us = min(still_us - common_us, max(still_us - asked_us, quiet_us - self.patience_us(name)))
            has_ended = name in self._refusing and self._reaches_peers()
            if seen.heartbeat.stopped or still_us >= (OVERDUE_US if has_ended else DOWN_AFTER_US):
                return Health.DOWN
            if still_us >= OVERDUE_US:
                return Health.DOUBTED
        if self._late_us() >= (HEARTBEAT_US if silent else DOWN_AFTER_US):
            return Health.DOUBTED
        return Health.UNABLE if seen and not seen.heartbeat.able else Health.UP

    def of_worker(self, asked_us: int | None, is_paused: Callable[[], bool]) -> Health:
        """Given when its server sent the oldest briefing that it has not answered."""
        owed_us = 0 if asked_us is None else self._clock.monotonic_us() - asked_us
        if owed_us < _PROMPT_US or not is_paused():
            return Health.UP
        return Health.DOUBTED if owed_us < OVERDUE_US else Health.DOWN

    def patience_us(self, name: str) -> int:
        """How much longer than usual that server may be silent, by what it last said."""
        return self._told.get(name, (0, 0))[1] // _SILENT_PART

    def silent_us(self) -> float:
        sent_us = self.contact.heartbeat_us
        return math.inf if sent_us is None else self._clock.monotonic_us() - sent_us

    def _busy_us(self, name: str) -> int:
        """The slack of that server while most are behind. Otherwise 0."""
        others = (us for each, (_, us) in self._told.items() if not self.contact.misses.get(each))
        usual_us = median_low([self.contact.behind_us, *others])
        if not usual_us or name in self._refusing:
            return 0
        return min(max(usual_us, self._told.get(name, (0, 0))[1]), self.redial_us)

    def _late_us(self) -> float:
        return self.silent_us() - self.contact.slack_us

    def unanswering(self) -> set[str]:
        return self.contact.alone | {name for name, misses in self.contact.misses.items() if misses}

    def heartbeats(self) -> dict[str, Heartbeat]:
        """Those that the last look read."""
        return {name: seen.heartbeat for name, seen in self._sightings.items()}

    def follow(self, contact: Contact) -> None:
        """For a worker."""
        self.lapses += self.own() is not Health.UP
        self.contact = contact

    def lagged(self, lag_us: int) -> None:
        """A timer was this late, of those set for `LAG_EVERY_US`. One alone may have met a pause."""
        self._lags.append(lag_us)
        before_us, over_us = self.contact.behind_us, max(0, sorted(self._lags)[-2] - _USUAL_LAG_US)
        self.contact.behind_us = min(_TURNS_OF_A_HEARTBEAT * over_us, _MOST_SLACK_US)
        if self.contact.behind_us > before_us + HEARTBEAT_US // 2:
            self.changed.set()

    def heartbeat_failed(self) -> None:
        self._in_touch_since_us, self.contact.heartbeat_failed = math.inf, True

    def heartbeat_written(self, sent_us: int) -> None:
        now_us = self._clock.monotonic_us()
        was_away = self.silent_us() - self.contact.store_slack_us >= DOWN_AFTER_US
        if was_away or self._in_touch_since_us == math.inf:
            self._in_touch_since_us = now_us
        if now_us - sent_us > _SLOW_HEARTBEAT_US:
            self._slow_heartbeats.note(sent_us / SECOND_US, now_us / SECOND_US)
        else:
            self._slow_heartbeats = SlowCalls()
        self.contact.slow_us = int(self._slow_heartbeats.usual_s(now_us / SECOND_US) * SECOND_US)
        self.contact.heartbeat_us, self.contact.heartbeat_failed = sent_us, False
        self._slacks.append((now_us, self.contact.store_slack_us))
        while self._slacks[0][0] < now_us - _SLACK_LASTS_US:
            self._slacks.popleft()

    def saw(self, heartbeats: dict[str, tuple[Heartbeat, int]], fleet_us: int | None) -> None:
        """With their revisions, in a look that began at that fleet time."""
        before, self._sightings = self._sightings, {}
        for name, (heartbeat, revision) in heartbeats.items():
            seen = before.get(name)
            if seen is None or seen.revision != revision:
                seen = _Sighting(heartbeat, revision, self._clock.monotonic_us())
            seen.age_us = fleet_us - heartbeat.at_us if fleet_us and heartbeat.at_us else 0
            self._sightings[name] = seen
        self._find_apart()

    def called(
        self,
        name: str,
        *,
        answered: bool,
        alone: bool = False,
        gave_up: bool = False,
        slack_us: int = 0,
        took_us: int = 0,
    ) -> None:
        before, contact = (self.unanswering(), self._reaches_peers()), self.contact
        contact.misses[name] = 0 if answered else contact.misses.get(name, _MISSES_OF_THE_LOST) + 1
        if answered:
            contact.answered_us = self._clock.monotonic_us()
            self._told[name] = contact.answered_us, min(slack_us, _MOST_SLACK_US)
            slack_us = self._late_answers_us[name] = min(max(slack_us, _slack_us(took_us)), _MOST_SLACK_US)
            self._missed_us.pop(name, None)
            self._refusing.discard(name)
        else:
            self._missed_us.setdefault(name, self._clock.monotonic_us())
        self._find_apart()
        contact.alone = contact.alone | {name} if alone else contact.alone - {name}
        contact.slow = contact.slow | {name} if slack_us else contact.slow - {name}
        contact.given_up_by = contact.given_up_by | {name} if gave_up else contact.given_up_by - {name}
        if before != (self.unanswering(), self._reaches_peers()):
            self.changed.set()

    def refused_by(self, name: str) -> None:
        self._refusing.add(name)
        self._told.pop(name, None)

    def forget_all_but(self, servers: set[str]) -> None:
        self.contact.misses = {name: count for name, count in self.contact.misses.items() if name in servers}
        self.contact.alone &= servers
        self.contact.given_up_by &= servers

    def bucket_probed(self, works: bool) -> None:
        self._failed_probes = 0 if works else self._failed_probes + 1
        self.contact.bucket_works = self._failed_probes < _MISSES_OF_THE_LOST

    def store_failed(self) -> None:
        self._failing_since_us = min(self._failing_since_us, self._clock.monotonic_us())

    def store_ended(self, stored: bool) -> None:
        self._failing_since_us = math.inf
        if stored:
            self._stored_us = self._clock.monotonic_us()

    def _find_apart(self) -> None:
        """A server that is cut off from all its peers says so within two heartbeats, and loses its shards."""
        looked_us = self.contact.heartbeat_us or 0
        self.contact.apart = {
            name
            for name, missed_us in self._missed_us.items()
            if (seen := self._sightings.get(name))
            and seen.heartbeat.able
            and seen.heartbeat.at_us
            and looked_us - seen.age_us - missed_us - DOWN_AFTER_US
            > max(self._late_answers_us.get(name, 0), self._busy_us(name))
        }

    def _reaches_peers(self) -> bool:
        reached = sum(misses < _MISSES_OF_THE_LOST for misses in self.contact.misses.values())
        return reached >= self._peers_needed
