"""What the assigner makes of servers that are behind. There is no I/O here.

A server is compared with its peers: those of its home region, or else all.

- While most peers lag, and for a while after, they are catching up together. The last to finish are then no
  slower than the first, so nobody counts as slow.
- Shards bring their backlog along. So for a while after it was sent any, a server is not judged.
- Otherwise one that lags counts as slower by a step, as one is whose host keeps much of its time. The fewer
  that keep up, the smaller the step, or they would fall behind in their turn.
- Any server can take such a step, whatever the others count as. So a wrong verdict is evened out once those
  that got the work lag.
- Steps last, and have a limit. So no load can make the shards go round.
"""

import logging
import math
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from switchback.clock import SECOND_US
from switchback.server.placement.assignment import Assignment
from switchback.server.placement.load import PACKED_US

SLOW_FOR_US = 600 * SECOND_US
"""Since a server last lagged. It keeps up once it has less to do, which does not show that it is well."""
CAUGHT_UP_AFTER_US = 20 * SECOND_US
_SLOWER_AFTER_US = 20 * SECOND_US
_MOST_TIMES = 4
_PEERS_TO_DOUBLE = 4
"""With so many that keep up for each that lags, a step doubles. None is larger."""

log = logging.getLogger(__name__)


class _Slow(NamedTuple):
    times: float
    since_us: int
    until_us: int


class Backlogs:
    def __init__(self) -> None:
        self.catching_up: set[str] = set()
        """The servers whose peers are."""
        self.any_lately = False
        self._lagged_us = -math.inf
        self._caught_up_us: dict[str, int] = {}
        """By home, and under "" for all."""
        self._judged_from_us: dict[str, int] = {}
        self._slow: dict[str, _Slow] = {}

    @property
    def times(self) -> dict[str, float]:
        """By slow server, how many times its work counts."""
        return {name: each.times for name, each in self._slow.items()}

    def sent_shards(self, servers: Iterable[str], now_us: int) -> None:
        self._judged_from_us |= dict.fromkeys(servers, now_us + CAUGHT_UP_AFTER_US)

    def follow(
        self,
        assignment: Assignment,
        work_us: Mapping[str, int],
        lagging: set[str],
        now_us: int,
        is_steady: bool,
    ) -> None:
        """`work_us` has all able servers. Just after those change, a backlog says nothing of its owner."""
        self._lagged_us = now_us if lagging else self._lagged_us
        self.any_lately = now_us < self._lagged_us + CAUGHT_UP_AFTER_US
        homes = {name: _home_of(assignment, name) for name in work_us}
        peers = Counter(homes.values())
        behind = Counter(homes[name] for name in lagging)
        peers[""], behind[""] = len(homes), len(lagging)
        for home in peers:
            if 2 * behind[home] > peers[home]:
                self._caught_up_us[home] = now_us + CAUGHT_UP_AFTER_US
        self.catching_up = {name for name, home in homes.items() if now_us < self._caught_up_us.get(home, 0)}
        self._slow = {
            name: its for name, its in self._slow.items() if now_us < its.until_us and name in homes
        }
        for name in sorted(lagging - self.catching_up) if is_steady else ():
            times, since_us, _ = self._slow.get(name, _Slow(1, now_us - _SLOWER_AFTER_US, 0))
            may_grow = times == 1 or (times < _MOST_TIMES and work_us[name] > PACKED_US)
            if may_grow and now_us >= max(since_us + _SLOWER_AFTER_US, self._judged_from_us.get(name, 0)):
                helpers = peers[homes[name]] / behind[homes[name]] - 1
                times, since_us = min(times * (1 + min(1, helpers / _PEERS_TO_DOUBLE)), _MOST_TIMES), now_us
                log.warning("server %s has long been behind, so its work counts %.3g times", name, times)
            self._slow[name] = _Slow(times, since_us, now_us + SLOW_FOR_US)


def _home_of(assignment: Assignment, server: str) -> str:
    region = assignment.region_of(assignment.servers[server])
    return region if region in assignment.homes_in_force else ""
