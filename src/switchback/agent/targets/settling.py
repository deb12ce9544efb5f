"""How fast a cache turns its keys over, and whether it has done so often enough since a flip. No I/O.

schedule/turnover.py says how many turnovers a flip needs. Here they are counted.

1. A new key counts for one over the keys that are held. It adds to them, or replaces one that was evicted.
2. One that replaces an expired key counts only if most keys expire, and no faster than their mean time to
   live allows. Otherwise a few short-lived keys could pass for the rest.
3. An arm shapes the keys only by evicting. So nothing is waited for unless the cache has evicted since the
   flip, is full and evicts now and then, or has yet to fill up again after an eviction. Nor is it if the
   cache takes in no new keys, since it then stays as it is.
4. After the washout, a cache that has not had its turnovers is not vouched for, until it has.
5. An earlier agent may just have flipped it, so the first reading counts as a flip.
6. A replica has its primary's keys, and a cache that has had no lookup since the flip has served none.
   Neither is waited for, and time in which a cache is not used is no part of its turnover.
7. A change of the limit alone garbles nothing, so one turnover does. A larger cache may take far longer for
   more than the one on control, from which the file's times came.
"""

from collections import deque
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from switchback.agent.targets.target import FULL, Contents, Reading, among
from switchback.clock import SECOND_US
from switchback.node.stamper import Decision, GrantState, Settings
from switchback.schedule.turnover import SETTLING_TURNOVERS, WASHOUT_TURNOVERS
from switchback.wire.messages import GrantedRun
from switchback.wire.vouch import Turnover

EXPLAINED = (
    "Its keys have not turned over often enough since the last flip, so its cluster is excluded until they "
    "have. `switchback create --check` on the experiment's file says which times would do."
)
_SHORTEST_WINDOW_US, _LONGEST_WINDOW_US = 10 * SECOND_US, 86_400 * SECOND_US
"""The turnover is measured over the latest `WASHOUT_TURNOVERS`, within these."""
_FIRST_WINDOW_US = 3 * SECOND_US
"""From its first eviction, before which it tells none."""
_NEVER_US = 3650 * _LONGEST_WINDOW_US
_MARKS = 20
"""About so many are kept in a window."""


class _Mark(NamedTuple):
    """Sums since the agent began. The last three are in turnovers."""

    at_us: int
    evicted: int = 0
    added: int = 0
    used_us: int = 0
    """The time between readings that had a lookup or a new key."""
    by_room: float = 0
    by_expiry: float = 0
    most_by_expiry: float = 0

    def turnovers_since(self, earlier: "_Mark") -> float:
        expired = min(self.by_expiry - earlier.by_expiry, self.most_by_expiry - earlier.most_by_expiry)
        return self.by_room - earlier.by_room + expired

    def after(self, before: Contents, now: Contents, at_us: int, had_lookups: bool) -> "_Mark":
        held, evicted = max(before.held, now.held, 1), now.evicted - before.evicted
        lives = (at_us - self.at_us) / (2 * now.left_us) if now.left_us and 2 * now.expiring > held else 0
        added = max(0, now.held - before.held + evicted + now.expired - before.expired)
        return _Mark(
            at_us,
            self.evicted + evicted,
            self.added + added,
            self.used_us + (at_us - self.at_us) * bool(added or had_lookups),
            self.by_room + (now.held - before.held + evicted) / held,
            self.by_expiry + (now.expired - before.expired) / held,
            self.most_by_expiry + lives,
        )


class Settling:
    def __init__(self) -> None:
        self._last: Reading | None = None
        self._now = self._flip = _Mark(0)
        self._window: deque[_Mark] = deque()
        self._evicted_us: int | None = None
        """The last reading that showed an eviction."""
        self._most_held = 0
        self._is_refilling = False

    def see(self, reading: Reading, now_us: int) -> None:
        """`now_us` is on a monotonic clock."""
        last, self._last, evicted = self._last, reading, self._now.evicted
        if not (contents := reading.contents):
            return
        if last and last.contents and _counts_on(last, reading):
            self._now = self._now.after(last.contents, contents, now_us, last.usage != reading.usage)
        else:
            self._now = self._now._replace(at_us=now_us)
        if not last or _shaping(last) != _shaping(reading):
            self._flip = self._now
        if reading.standby:
            self._window.clear()
            self._evicted_us = None
        elif self._now.evicted > evicted:
            if not self._evicts:  # The time in which it was idle, or filled up, says nothing of its turnover.
                self._window.clear()
            self._evicted_us = now_us
        self._move_window()
        self._most_held = max(contents.held, self._most_held if self._evicts else 0)
        has_lost_keys = self._is_refilling or self._now.evicted > evicted
        self._is_refilling = has_lost_keys and contents.held < FULL * self._most_held

    @property
    def turnover(self) -> Turnover | None:
        """None for a target that is no cache."""
        if not (self._last and (contents := self._last.contents)):
            return None
        first = self._window[0]
        goes_on = self._now.evicted > first.evicted and self._takes_in_keys
        if not goes_on or self._now.at_us - first.at_us < _FIRST_WINDOW_US:
            return Turnover(contents.shaped_by)
        turnovers = max(self._now.turnovers_since(first), 1 / max(contents.held, 1))
        return Turnover(
            contents.shaped_by, min(round((self._now.used_us - first.used_us) / turnovers), _NEVER_US)
        )

    def unsettled(
        self, grant_state: GrantState, decisions: Mapping[str, Decision], now_us: int
    ) -> Iterator[str]:
        """The experiments for which the last reading, at `now_us` in fleet time, cannot be vouched for."""
        contents = self._last and self._last.contents
        if not (contents and self._is_shaped(contents)):
            return
        for grant in grant_state.experiments:
            if (decision := decisions.get(grant.name)) and (stamp := decision.stamp):
                run = next((each for each in grant.runs if each.version == stamp.version), None)
                in_block_us = now_us - grant.start_us - stamp.block * grant.block_us
                if run and self._lacks_turnovers(run, contents, in_block_us):
                    yield grant.name

    def _is_shaped(self, contents: Contents) -> bool:
        has_evicted = self._now.evicted > self._flip.evicted
        is_short_of_room = has_evicted or (contents.is_full and self._evicts) or self._is_refilling
        return is_short_of_room and self._takes_in_keys and self._now.used_us > self._flip.used_us

    @property
    def _takes_in_keys(self) -> bool:
        return self._now.added > self._window[0].added

    def _lacks_turnovers(self, run: GrantedRun, contents: Contents, in_block_us: int) -> bool:
        if not (changed := _changed_by(run, contents)):
            return False
        washout_us, settles_us = run.waits_us
        is_taken_as_settled = settles_us <= max(washout_us, self._now.at_us - self._flip.at_us)
        needed = SETTLING_TURNOVERS if is_taken_as_settled else WASHOUT_TURNOVERS
        needed = 1 if changed.issubset(contents.sized_by) else needed
        return in_block_us >= washout_us and self._now.turnovers_since(self._flip) < needed

    @property
    def _evicts(self) -> bool:
        return self._evicted_us is not None and self._evicted_us >= self._window[0].at_us

    def _move_window(self) -> None:
        if not self._window or self._fills_window(self._window[-1], 1 / _MARKS):
            self._window.append(self._now)
        while len(self._window) > 1 and self._fills_window(self._window[1], 1):
            self._window.popleft()

    def _fills_window(self, since: _Mark, share: float) -> bool:
        span_us, turnovers = self._now.at_us - since.at_us, self._now.turnovers_since(since)
        is_enough = turnovers >= share * WASHOUT_TURNOVERS and span_us >= share * _SHORTEST_WINDOW_US
        return is_enough or span_us >= share * _LONGEST_WINDOW_US


def _counts_on(before: Reading, after: Reading) -> bool:
    """Its counts have not started again from zero."""
    epochs = {each.usage and each.usage.epoch for each in (before, after)}
    return before.instance == after.instance and len(epochs) == 1


def _shaping(reading: Reading) -> Settings:
    return among(reading.contents.shaped_by if reading.contents else (), reading.values)


def _changed_by(run: GrantedRun, contents: Contents) -> set[str]:
    control, *others = (among(contents.shaped_by, arm) for arm in run.settings)
    return {name for arm in others for name, value in arm.items() if control.get(name) != value}
