"""One server's fleet time, as a state machine. No I/O: every event comes with the clocks' readings.

Nodes bound their error by assuming that fleet time runs steadily. So the longest-running server keeps it on
its monotonic clock, and the others follow that server the way nodes do, ready to carry on from it.

| In | When | It goes to |
|---|---|---|
| SEEKING | A majority has a time, or a peer has one that is not before this server left off | BORROWED |
| SEEKING | But its wall clock has run on further than that peer's time, and a node agrees | SET |
| SEEKING | No peer has, and its own clock has run on since all left off | SETTLED |
| SEEKING | Nor that, and the nodes or the wall clocks give a start (`fleet_time.start`) | SET |
| any other | It is the keeper, and an operator has accepted the wall clocks, which are ahead | SET |
| any other | It is the keeper, and a restore has begun whose backup is later | SET |
| any other | The wall clocks and a node agree that its monotonic clock has missed some time | SET |
| any other | The other servers overrule it (`fleet_time.checks`) | the same, with their time |
| any other | Its clock may have leapt (`fleet_time.gaps`) | SEEKING |
| BORROWED, SET | The others have had time to hear of it | SETTLED |

Wall clocks never make it jump on their own word. The keeper only steers towards them, and no faster than
nodes allow a clock to drift. A new keeper narrows its bounds at the same rate, so it contradicts no node.

Only an operator sets it back. Every time that servers store or exchange says how far that has been done in
all, and is moved by the difference. So going back on purpose excuses no clock that has stood still.
"""

import enum
from collections.abc import Collection
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from switchback.api.status import JUMP_US, Jump
from switchback.clock import DRIFT_PPM, SECOND_US, Interval, TimeBounds, drift_us, observe
from switchback.server.fleet_time.calls import ASK_EVERY_US, Reading
from switchback.server.fleet_time.checks import APART_US, HOLD_US, Vote, agree, is_majority, overruling
from switchback.server.fleet_time.gaps import Gap
from switchback.server.fleet_time.start import Start, first_time
from switchback.server.fleet_time.walls import AGREE_US, HEARD_LASTS_US, WallClocks, Walls
from switchback.server.placement.heartbeat import Bookmark
from switchback.timing import NEWBORN_WAIT_US

_KEEPER_LAPSES_US = 5 * SECOND_US
"""After a longer gap in its keeping, another server may have kept time meanwhile."""
_STEER_PPM = DRIFT_PPM // 2
ACCEPTANCE_LASTS_US = 30 * SECOND_US
_START_AGREE_US = 5 * SECOND_US
"""Without a majority this close, time starts only once every server's wall clock has been read."""


class State(enum.Enum):
    SEEKING = enum.auto()
    """It has no time, and gives none."""
    BORROWED = enum.auto()
    """It only repeats a peer's time, so it is no witness for that."""
    SET = enum.auto()
    """It has just chosen the time, which the others take if theirs is earlier."""
    SETTLED = enum.auto()


_LASTS_US = {State.BORROWED: HOLD_US, State.SET: 2 * HOLD_US}


class Moment(NamedTuple):
    """This server's clocks, and the install as it last read it."""

    now_us: int
    wall_us: int
    keeper: str
    servers: int
    dead: int = 0


class TimeState:
    def __init__(self, name: str, boot: str, fewest_clocks: int) -> None:
        """`boot` names this run of the monotonic clock. A start or a jump needs `fewest_clocks` at least."""
        self.time_bounds: TimeBounds | None = None
        self.checked_us = 0
        """A second server has agreed with `time_bounds` since then."""
        self.left_off: Bookmark | None = None
        """From when this server last had the time."""
        self.set_back_us = 0
        """How far operators have set fleet time back in all."""
        self._moved_us = 0
        """When it last took another time. That answers for any step of the wall clocks until then."""
        self._stall = 0, 0
        """When the last one ended, and how long those that are unchecked took."""
        self.start = Start()
        self.replaces_install = False
        """It waits for a restore or a rebuild, so nodes have a time, though the store is empty."""
        self._disagreed_us = inf
        """When a start first waited for a further wall clock, to settle between those that it had."""
        self._name, self._boot, self._fewest_clocks = name, boot, fewest_clocks
        self._state, self._since_us = State.SEEKING, 0
        self._kept: TimeBounds | None = None
        """The last that this server made as the keeper."""
        self._has_followed = False
        """Until then its bounds may come from a bookmark, which allows for no drift during the outage."""
        self._walls = WallClocks()
        self._ahead_of_wall_us = 0
        self._heard: dict[str, tuple[int, Vote | None]] = {}
        """By peer: when the latest call that it answered was sent, and its time."""

    def state(self, now_us: int) -> State:
        lasts_us = _LASTS_US.get(self._state)
        return State.SETTLED if lasts_us and now_us - self._since_us >= lasts_us else self._state

    def note_stall(self, from_us: int, now_us: int) -> None:
        self._stall = now_us, self.stall_us + now_us - from_us

    @property
    def stall_us(self) -> int:
        """The most that its clock can have leapt since a second server last agreed with it."""
        return self._stall[1] if self.checked_us < self._stall[0] else 0

    def bookmark(self, now_us: int) -> Bookmark | None:
        if self.time_bounds is None:
            return self.left_off
        now = self.time_bounds.at(now_us)
        error_us = now.high_us - now.middle_us
        return Bookmark(self._boot, now_us, now.middle_us, error_us, self._ahead_of_wall_us, self.set_back_us)

    def recall(self, bookmark: Bookmark | None) -> None:
        if bookmark:
            self.set_back(bookmark.set_back_us or 0)
            by_us = self.set_back_us - (bookmark.set_back_us or 0)
            bookmark = replace(
                bookmark,
                fleet_us=bookmark.fleet_us - by_us,
                ahead_of_wall_us=0 if by_us else bookmark.ahead_of_wall_us,
                set_back_us=self.set_back_us,
            )
        self.left_off = bookmark

    def set_back(self, total_us: int) -> None:
        """Allow for as much of it as is new."""
        if (by_us := total_us - self.set_back_us) <= 0:
            return
        self.set_back_us, self._ahead_of_wall_us = total_us, 0
        self.time_bounds = self.time_bounds and self.time_bounds._replace(
            then=_earlier(self.time_bounds.then, by_us)
        )
        self.start, self._heard = Start(), {}
        self.recall(self.left_off)

    def wanted_jump(self, at: Moment) -> Jump | None:
        """To the time on most servers' wall clocks. None unless they agree, and fleet time is known."""
        walls = self._read_walls(at)
        if self.time_bounds is None or walls.spread_us is None or walls.spread_us > AGREE_US:
            return None
        time_us = self.time_bounds.at(at.now_us).middle_us
        return Jump(time_us, walls.time_us - time_us)

    def stray_walls_us(self, at: Moment) -> dict[str, int]:
        """By server whose wall clock disagrees with the median, how far it is ahead."""
        median_us = self._read_walls(at).time_us
        walls_us = self._walls.of_peers(at.now_us) | {self._name: at.wall_us}
        return {name: us - median_us for name, us in walls_us.items() if abs(us - median_us) > JUMP_US}

    def is_far(self, jump: Jump, at: Moment) -> bool:
        return self._read_walls(at).are_too_far(jump)

    def make_up_lost_time(self, at: Moment) -> None:
        """A pause that most servers' clocks missed looks like a step of their wall clocks. Nodes can tell."""
        if jump := self.wanted_jump(at):
            walls = self._read_walls(at)
            is_made_up = at.now_us - walls.steady_us < self._moved_us + HEARD_LASTS_US
            for by_us in jump.by_us, 0 if is_made_up else walls.step_us:
                if by_us > JUMP_US and (now := self.start.borne_out(jump.from_us + by_us, at.now_us)):
                    return self._enter(State.SET, TimeBounds(at.now_us, now))

    def lose(self, gap: Gap) -> None:
        """It goes on as after a restart, or as after a reboot if its clock has surely leapt."""
        if self.time_bounds and (last := self.bookmark(gap.from_us + (gap.by_wall_us or 0))):
            self.left_off = last if gap.by_wall_us is None else replace(last, boot="")
        self.time_bounds, self._state, self._has_followed = None, State.SEEKING, False
        self.start, self._walls, self._heard = Start(), WallClocks(), {}

    def hear(self, name: str, sent_us: int, reading: Reading, at: Moment) -> None:
        now_us = at.now_us
        if name in self._heard and sent_us < self._heard[name][0]:
            return  # A later call has overtaken this one, whose answer may be from before a pause.
        self.set_back(reading.set_back_us)
        if by_us := self.set_back_us - reading.set_back_us:
            reading = replace(
                reading, fleet=reading.fleet and _earlier(reading.fleet, by_us), witnessed_us={}
            )
        self._walls.hear(name, reading.wall_us, sent_us, now_us, at.wall_us)
        self.make_up_lost_time(at)
        vote = reading.fleet and Vote(
            observe(None, sent_us, reading.fleet, now_us), reading.is_new, reading.jumped, reading.stall_us
        )
        self._heard[name] = sent_us, vote
        for stream, fleet_us in reading.witnessed_us.items() if self.time_bounds is None else ():
            self.start.witness(stream, fleet_us - now_us, reading.delays_us.get(stream, 0) + now_us - sent_us)
        if not (vote and reading.fleet):
            return
        votes = self._votes(now_us)
        if self.time_bounds is None:
            if not self._may_borrow(vote, votes.values(), at):
                return
            self._enter(State.BORROWED, vote.time_bounds)
        elif not agree(vote.time_bounds, self.time_bounds, now_us):
            state = self.state(now_us)
            is_tie = len(votes) + 1 >= at.servers - at.dead  # Or else another may yet bear it out.
            mine = Vote(self.time_bounds, state is State.BORROWED, state is State.SET, self.stall_us * is_tie)
            if not overruling(mine, vote, votes.values(), at.servers, now_us):
                return
            self.time_bounds, self._moved_us = vote.time_bounds, now_us
        elif name == at.keeper:
            self.time_bounds = observe(
                self.time_bounds if self._has_followed else None, sent_us, reading.fleet, now_us
            )
        elif at.keeper != self._name and at.keeper not in votes:
            self.time_bounds = observe(self.time_bounds, sent_us, reading.fleet, now_us)
        self._has_followed |= name == at.keeper
        if self.time_bounds:
            self._ahead_of_wall_us = self.time_bounds.at(now_us).middle_us - at.wall_us
        if not vote.is_borrowed:
            self.checked_us = max(self.checked_us, sent_us)

    def asked_all(self, from_us: int, at: Moment) -> None:
        """Every peer has had its say since then, so one that has only borrowed its time will do."""
        votes = (vote for sent_us, vote in self._heard.values() if vote and sent_us >= from_us)
        if self.time_bounds and (
            at.servers < 2 or any(agree(vote.time_bounds, self.time_bounds, at.now_us) for vote in votes)
        ):
            self.checked_us = max(self.checked_us, from_us)
            self.start.witnesses.clear()

    def seek(self, at: Moment, reached_us: int, silent: Collection[str], ends_us: int | None) -> None:
        """`reached_us` is from any server's last heartbeat, or 0. `silent` peers have missed a call."""
        last, now_us = self.left_off, at.now_us
        if any(self._is_after_leaving_off(vote) for vote in self._votes(now_us).values()):
            if borne_out := self.start.borne_out(self._expected_us(at), now_us):
                self._enter(State.SET, TimeBounds(now_us, borne_out))
            return
        reached_us = max(reached_us, last.fleet_us) if last else reached_us
        has_asked_all = len({*self._heard, *silent}) + 1 >= at.servers
        if last and last.boot == self._boot != "" and reached_us - last.fleet_us < _START_AGREE_US:
            if has_asked_all:
                error_us = last.error_us + drift_us(reached_us - last.fleet_us + ASK_EVERY_US)
                time_us = max(reached_us, last.fleet_us + now_us - last.monotonic_us)
                self._enter(
                    State.SETTLED, TimeBounds(now_us, Interval(time_us - error_us, time_us + error_us))
                )
            return
        walls = self._read_walls(at)
        if walls.spread_us is None or not (at.keeper == self._name or self._votes(now_us)):
            return  # Any vote is from before it left off, and then it waits for no keeper.
        if walls.spread_us > AGREE_US and walls.clocks < max(at.servers, 3):
            self._disagreed_us = min(self._disagreed_us, now_us)
            if walls.spread_us > _START_AGREE_US or now_us - self._disagreed_us < ASK_EVERY_US:
                return
        start: Interval | None = first_time(walls.time_us, self.replaces_install)
        if reached_us:
            start = None if ends_us is None else self.start.choose(reached_us, walls, ends_us, now_us)
        if start:
            self._enter(State.SET, TimeBounds(now_us, start))
            self._kept = self.time_bounds

    def keep(self, at: Moment, accepted: Jump | None) -> None:
        """The keeper's turn. `accepted` is the last jump that an operator has borne out."""
        assert self.time_bounds
        time_bounds, now_us, jump = self.time_bounds, at.now_us, self.wanted_jump(at)
        if jump and jump.by_us > JUMP_US and accepted and _is_same(jump, accepted):
            time_us = jump.from_us + jump.by_us
            self._enter(State.SET, TimeBounds(now_us, Interval(time_us, time_us)))
        else:
            elapsed_us = now_us - time_bounds.monotonic_us
            unbroken = time_bounds is self._kept and elapsed_us < _KEEPER_LAPSES_US
            now = (
                Interval(*(us + elapsed_us for us in time_bounds.then))
                if unbroken
                else time_bounds.at(now_us)
            )
            self.time_bounds = TimeBounds(now_us, _steered(now, jump.by_us if jump else 0, elapsed_us))
        self._kept = self.time_bounds

    def resume_at(self, time_us: int, now_us: int) -> None:
        """The keeper goes on from where a backup left off, if that is ahead."""
        if self.time_bounds and time_us - self.time_bounds.at(now_us).high_us > JUMP_US:
            self._enter(State.SET, TimeBounds(now_us, Interval(time_us, time_us)))

    def _enter(self, state: State, time_bounds: TimeBounds) -> None:
        self.time_bounds, self._state, self._since_us = time_bounds, state, time_bounds.monotonic_us
        self._stall, self._moved_us = (0, 0), time_bounds.monotonic_us
        self.start.witnesses.clear()

    def _votes(self, now_us: int) -> dict[str, Vote]:
        heard = ((name, vote) for name, (_, vote) in self._heard.items() if vote)
        return {name: vote for name, vote in heard if now_us - vote.time_bounds.monotonic_us < HEARD_LASTS_US}

    def _may_borrow(self, vote: Vote, votes: Collection[Vote], at: Moment) -> bool:
        """The word of fewer than a majority may be that of a server whose clock has stood still."""
        if is_majority(vote, votes, at.servers, at.now_us):
            return True
        if not self._is_after_leaving_off(vote):
            return False
        if self.left_off is None or vote.time_bounds.then.high_us >= self._expected_us(at) - JUMP_US:
            return True
        has_waited = self.start.waited_us(at.now_us) >= NEWBORN_WAIT_US
        return has_waited and not self.start.borne_out(self._expected_us(at), at.now_us)

    def _expected_us(self, at: Moment) -> int:
        """Fleet time, if the wall clock has kept pace with it since this server left off."""
        return at.wall_us + (self.left_off.ahead_of_wall_us if self.left_off else 0)

    def _is_after_leaving_off(self, vote: Vote) -> bool:
        last = self.left_off
        return last is None or vote.time_bounds.then.high_us >= last.fleet_us - last.error_us - APART_US

    def _read_walls(self, at: Moment) -> Walls:
        return self._walls.read(max(at.servers // 2 + 1, self._fewest_clocks), at.now_us, at.wall_us)


def _is_same(jump: Jump, accepted: Jump) -> bool:
    is_recent = abs(accepted.from_us - jump.from_us) < ACCEPTANCE_LASTS_US
    return is_recent and abs(accepted.by_us - jump.by_us) < JUMP_US


def _earlier(time: Interval, by_us: int) -> Interval:
    return Interval(time.low_us - by_us, time.high_us - by_us)


def _steered(now: Interval, towards_us: int, elapsed_us: int) -> Interval:
    """The bounds close in first."""
    most_us = elapsed_us * _STEER_PPM // 1_000_000
    if now.low_us < now.high_us:
        return Interval(min(now.low_us + most_us, now.middle_us), max(now.high_us - most_us, now.middle_us))
    time_us = now.low_us + max(-most_us, min(most_us, towards_us))
    return Interval(time_us, time_us)
