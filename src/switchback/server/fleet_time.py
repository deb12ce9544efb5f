"""Fleet time, as the servers keep it.

Nodes bound their error by assuming that fleet time runs steadily, so it cannot be a plain median of wall
clocks, which jumps when a server dies or one clock steps. Instead, the longest-running server keeps it on
its monotonic clock, and the others follow that server the way nodes do, ready to carry on from it.

A new keeper knows the last one's time only within bounds. It narrows them no faster than nodes allow a clock
to drift, so no node is ever contradicted by a change of keeper.

The keeper steers gently towards what a majority of the servers' wall clocks say. It jumps only when a
majority agree closely with each other and are far from it, so one wrong wall clock moves nothing.
But a majority can be wrong too, and one server is its own majority. A jump back would reopen sealed blocks,
and a jump forward would seal blocks empty, so neither happens across an experiment unless an operator
accepts it. Fleet time that is off by a constant harms nobody.

A keeper whose clock has stood still does not set it back either: see `time_checks`. Nor does a server that
restarts take a time from before it left off, unless time may have been set back on purpose.

After a restart of all the servers, each carries on by its monotonic clock. After a reboot of all, the nodes
that ran through it say how long it took. Only without them must the keeper believe the wall clocks.
It then begins no earlier than the servers left off.
"""

import asyncio
import contextlib
import logging
from math import inf
from statistics import median_high, median_low

import msgspec

from switchback.api.status import JUMP_US, Jump
from switchback.clock import DRIFT_PPM, SECOND_US, Fix, Interval, ServerClock, drift_us, observe
from switchback.errors import UnavailableError
from switchback.metadata.store import MetaStore, Outcome
from switchback.schedule.experiment import DEFAULT_LEASE_US
from switchback.segments.store import Peer
from switchback.server.catalog.catalog import Catalog
from switchback.server.open_blocks import all_sealed
from switchback.server.placement.briefing import MOST_WITNESSES
from switchback.server.placement.health import Health, HealthMonitor
from switchback.server.placement.heartbeat import Bookmark
from switchback.server.placement.membership import Membership
from switchback.server.time_calls import ASK_EVERY_US, TURN_US, AskTime, Reading, TimeCalls
from switchback.server.time_checks import APART_US, HOLD_US, TimeChecks
from switchback.timing import BATCH_INTERVAL_US, NEWBORN_WAIT_US

__all__ = ["AskTime", "FleetTime", "Reading"]

TIME = "time"
ACCEPTED_JUMP = "accepted-jump"
SET_BACK = "time-set-back"
"""The keepers' jumps back, as one: from the latest of their times, and by their sum."""
TIME_KEYS = TIME, ACCEPTED_JUMP, SET_BACK
"""Each heartbeat reads them."""
_READING_LASTS_US = 2_500_000
_KEEPER_LAPSES_US = 5 * SECOND_US
"""After a longer gap in its keeping, another server may have kept time meanwhile."""
_STEER_PPM = DRIFT_PPM // 2
_AGREE_US = 250_000
_HOLD_DIVISOR = 20
LONGEST_HOLD_US = 20 * SECOND_US
LONGEST_OUTAGE_US = 24 * 3600 * SECOND_US
LONGEST_LONE_OUTAGE_US = DEFAULT_LEASE_US
"""If the wall clocks, or a lone one, say that a reboot took longer, experiments resume where they were."""
_ENOUGH_WITNESSES = 3
_CHECK_WITHIN_S = 0.3
_REBOOT_ERROR_US = 25_000
"""How far a good wall clock, or a node's word, may be from the time that was kept before a reboot."""
_REPORTED_AFTER_US = 3 * BATCH_INTERVAL_US
_ACCEPTANCE_LASTS_US = 30 * SECOND_US
_UNAWARE_US = 3600 * SECOND_US
"""A server that was cut off at a jump back may have run on this long without it."""
_START_AGREE_US = 5 * SECOND_US
"""Without a majority this close, time starts only once every server's wall clock has been read."""

log = logging.getLogger(__name__)


class FleetTime:
    def __init__(
        self,
        membership: Membership,
        health: HealthMonitor,
        meta: MetaStore,
        clock: ServerClock,
        copies_needed: int,
        catalog: Catalog,
    ) -> None:
        self.fix: Fix | None = None
        self.checked_us = 0
        """When the last `check` began."""
        self._kept: Fix | None = None
        """The last that this server made as the keeper."""
        self._heard_keeper = False
        """Until then its time may come from a bookmark, which allows for no drift during the outage."""
        self._membership = membership
        self._health = health
        self._meta = meta
        self._clock = clock
        self._copies_needed = copies_needed
        self._catalog = catalog
        self._wall_offset_us = self._stepped_us = 0
        """Of the median wall clock from our monotonic clock, and when that last changed by a step."""
        self._warned = False
        self._walls: dict[str, tuple[int, int]] = {}
        """By peer: when we read its wall clock, and how far that was ahead of our monotonic clock."""
        self._asked_us: dict[str, int] = {}
        """By peer: when the latest call that it answered was sent."""
        self._reached_us = 0
        """Fleet time at the last heartbeat of any server that knew it."""
        self._recalled: Bookmark | None = None
        self._witnesses: dict[str, Interval] = {}
        """By stream: how far its node puts fleet time ahead of our monotonic clock."""
        self._waiting_since_us = inf
        self._accepted: Jump | None = None
        """The last that an operator accepted."""
        self._all_sealed_us = -inf
        """When no block was last found to wait for its seal."""
        self._checks = TimeChecks()
        self._set_us = -inf
        """When this server last set fleet time, by a jump or a start."""
        self._set_back = self._noted_set_back = Jump(0, 0)
        """By this server, and by the metadata."""
        self._borrowed_us = -inf
        """When it took another server's time, having none."""
        self._stale: dict[str, bool] = {}
        """The peers whose time is from before this server left off, and whether it is their own."""
        self._has_outrun = False
        """Whether there has been any."""

    def now(self) -> Interval | None:
        return self.fix.at(self._clock.monotonic_us()) if self.fix else None

    def reading(self) -> Reading:
        down = tuple(peer.name for peer in self._membership.peers() if not peer.live)
        alone = self._health.own() is Health.DOWN and all(self._health.contact.misses.values())
        now_us = self._clock.monotonic_us()
        witnesses = {} if self.fix else self._witnesses
        witnessed_us = {key: now_us + each.low_us for key, each in witnesses.items()}
        delays_us = {key: each.high_us - each.low_us for key, each in witnesses.items()}
        return Reading(
            self._clock.wall_us(),
            self.now(),
            alone,
            down,
            witnessed_us,
            self._has_just_set(),
            self._is_new(),
            delays_us,
        )

    def witness(self, stream: str, offset_us: int, delay_us: int = 0) -> None:
        """An admitted node's Hello has put fleet time this far ahead of this machine's monotonic clock.

        It was on its way for at most `delay_us`, which can only make the time seem earlier.
        """
        if self.fix is None and (stream in self._witnesses or len(self._witnesses) < MOST_WITNESSES):
            known = self._witnesses.get(stream, new := Interval(offset_us, offset_us + delay_us))
            low_us = max(known.low_us, new.low_us)
            self._witnesses[stream] = Interval(low_us, max(low_us, min(known.high_us, new.high_us)))

    def follow(self, fix: Fix | None) -> None:
        """For a worker, given its server's."""
        self.fix = fix

    def recall(self, bookmark: Bookmark | None) -> None:
        """This server's last, from before it restarted."""
        self._recalled = bookmark

    def left_off_us(self) -> int:
        """Fleet time as this server last had it before it started. 0 if it never did."""
        return self._recalled.fleet_us if self._recalled else 0

    def bookmark(self) -> Bookmark | None:
        if (now := self.now()) is None:
            return self._recalled
        return Bookmark(
            self._clock.boot(), self._clock.monotonic_us(), now.middle_us, now.high_us - now.middle_us
        )

    def puts(self) -> dict[str, bytes]:
        """To write with a heartbeat."""
        puts = {TIME: str(now.middle_us).encode()} if (now := self.now()) else {}
        if self._set_back.by_us < self._noted_set_back.by_us:
            puts[SET_BACK] = msgspec.json.encode(self._set_back)
        return puts

    def read(self, outcome: Outcome) -> None:
        """Of a read of `TIME_KEYS`."""
        if accepted := outcome.entries.get(ACCEPTED_JUMP):
            self._accepted = msgspec.json.decode(accepted.value, type=Jump)
        if noted := outcome.entries.get(SET_BACK):
            self._noted_set_back = msgspec.json.decode(noted.value, type=Jump)
        self._reached_us = int(outcome.entries[TIME].value) if TIME in outcome.entries else 0
        if self.fix is None and self._reached_us and self._is_before_leaving_off(self._reached_us):
            self._reached_us = self.left_off_us()  # A server whose clock stood still has written since.

    async def accept(self, jump: Jump) -> None:
        await self._meta.transact(put={ACCEPTED_JUMP: msgspec.json.encode(jump)})

    async def run(self, ask: AskTime) -> None:
        membership, health = self._membership, self._health
        calls = TimeCalls(membership, health, self._clock, ask, self._hear, lambda: self.fix is None)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(calls.run())
            tasks.create_task(self._watch_seals())
            while True:
                if health.own() > Health.DOUBTED:
                    self._carry_on()
                    if membership.assignment.time_keeper == membership.name or (self._stale and not self.fix):
                        self._keep()
                await asyncio.sleep((ASK_EVERY_US if self.fix else TURN_US) / SECOND_US)

    async def check(self, ask: AskTime) -> None:
        """Ask others now. This machine may just have woken from a pause that its clock did not count."""
        began_us, membership = self._clock.monotonic_us(), self._membership
        peers = [peer for peer in membership.peers() if peer.live and peer.name != membership.name]
        keeper = [peer for peer in peers if peer.name == membership.assignment.time_keeper]

        async def call(peer: Peer) -> None:
            sent_us = self._clock.monotonic_us()
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(_CHECK_WITHIN_S):
                    self._hear(peer.name, sent_us, await ask(peer))

        await asyncio.gather(*map(call, keeper or peers[:2]))
        if not keeper and self.fix and self._checks.is_any_ahead(self.fix, self._clock.monotonic_us()):
            await asyncio.gather(*map(call, peers[2:]))
        self.checked_us = began_us

    async def _watch_seals(self) -> None:
        """Only while this server would jump."""
        while True:
            await asyncio.sleep(ASK_EVERY_US / SECOND_US)
            assignment, jump = self._membership.assignment, self.wanted_jump()
            if assignment.time_keeper == self._membership.name and jump and abs(jump.by_us) > JUMP_US:
                asked_us = self._clock.monotonic_us()
                with contextlib.suppress(UnavailableError):
                    sealed = await all_sealed(self._meta, assignment, self._catalog.clusters())
                    self._all_sealed_us = asked_us if sealed else -inf

    def _hear(self, name: str, sent_us: int, reading: Reading) -> None:
        now_us, keeper = self._clock.monotonic_us(), self._membership.assignment.time_keeper
        if sent_us < self._asked_us.get(name, sent_us):
            return  # A check has overtaken this answer, which may be from before a pause.
        self._asked_us[name] = sent_us
        # Its wall clock is taken to agree with ours if the round trip allows, so a slow one shifts nothing.
        offset_us = max(
            reading.wall_us - now_us, min(self._clock.wall_us() - now_us, reading.wall_us - sent_us)
        )
        self._walls[name] = now_us, offset_us
        keeper_is_near = keeper in self._wall_offsets_us()
        if reading.fleet:
            self._checks.hear(
                name, observe(None, sent_us, reading.fleet, now_us), reading.wall_us, reading.is_new
            )
        else:
            self._checks.forget(name)
        self._stale.pop(name, None)
        in_question = None if self._heard_keeper or reading.jumped else reading.fleet
        if in_question and self._is_before_leaving_off(in_question.high_us + now_us - sent_us):
            self._stale[name] = not reading.is_new
        if keeper == self._membership.name:
            self._make_up_lost_time(now_us)
        wanted = name == keeper or not (self.fix and keeper_is_near)
        if reading.fleet and self.fix and self._is_new():  # It may have asked one whose clock stood still.
            wanted |= self._checks.shows_lost_time(name, self.fix, now_us)
        if reading.fleet and wanted and self._believes(name, reading, now_us):
            if self.fix is None:
                self._borrowed_us = now_us
            known = self.fix if self._heard_keeper or name != keeper else None
            self.fix = observe(known, sent_us, reading.fleet, now_us)
            self._heard_keeper |= name == keeper
        for stream, fleet_us in reading.witnessed_us.items():
            self.witness(stream, fleet_us - now_us, reading.delays_us.get(stream, 0) + now_us - sent_us)

    def _has_just_set(self) -> bool:
        return self._clock.monotonic_us() - self._set_us < 2 * HOLD_US

    def _is_before_leaving_off(self, time_us: int) -> bool:
        """Unless a jump back may explain it. One that left no note went to the wall clocks, so ours tells."""
        if self._recalled is None:
            return False
        left_us = self._recalled.fleet_us - self._recalled.error_us
        for jump in filter(None, (self._accepted, self._noted_set_back)):
            explains = jump.by_us < -JUMP_US and left_us + jump.by_us - JUMP_US <= time_us
            if explains and left_us < jump.from_us + _UNAWARE_US:
                return False
        return time_us < left_us - APART_US and 2 * self._clock.wall_us() > time_us + left_us

    def _is_new(self) -> bool:
        return self._clock.monotonic_us() - self._borrowed_us < HOLD_US

    def _believes(self, name: str, reading: Reading, now_us: int) -> bool:
        if name in self._stale:
            self._has_outrun = True
            return sum(self._stale.values()) > len(self._membership.servers) // 2
        is_recalled = not (self._heard_keeper or self._kept or self._has_outrun or self._borrowed_us > -inf)
        if self.fix is None or reading.jumped or is_recalled:
            return True
        return self._checks.follows(name, self.fix, now_us)

    def _make_up_lost_time(self, now_us: int) -> None:
        servers = len(self._membership.servers)
        if (
            self.fix
            and not self._has_just_set()
            and (fix := self._checks.lost_time(self.fix, servers, now_us))
        ):
            lost_s = (fix.offset_us - self.fix.offset_us) / SECOND_US
            log.warning("this machine's clock has stood still for %.3f s, by the other servers' time", lost_s)
            self.fix = fix

    def _wall_offsets_us(self) -> dict[str, int]:
        now_us = self._clock.monotonic_us()
        offsets = {
            name: us for name, (at_us, us) in self._walls.items() if now_us - at_us < _READING_LASTS_US
        }
        return {**offsets, self._membership.name: self._clock.wall_us() - now_us}

    def _walls_us(self, now_us: int) -> tuple[list[int], int | None]:
        """The wall clocks in order, and how close the closest majority is. None without a majority."""
        majority = max(len(self._membership.servers) // 2 + 1, self._copies_needed)
        walls_us = sorted(now_us + offset_us for offset_us in self._wall_offsets_us().values())
        majorities = [walls_us[i : i + majority] for i in range(len(walls_us) - majority + 1)]
        return walls_us, min((walls[-1] - walls[0] for walls in majorities), default=None)

    def wanted_jump(self) -> Jump | None:
        """To the time on most servers' wall clocks. None unless they agree, and fleet time is known."""
        now_us = self._clock.monotonic_us()
        walls_us, spread_us = self._walls_us(now_us)
        if self.fix is None or spread_us is None or spread_us > _AGREE_US:
            return None
        time_us = self.fix.at(now_us).middle_us
        return Jump(time_us, median_low(walls_us) - time_us)

    def _carry_on(self) -> None:
        """From before a restart, unless the machine has rebooted, or the others have run on without us."""
        bookmark, reached_us, now_us = self._recalled, self._reached_us, self._clock.monotonic_us()
        all_called = len(self._health.contact.misses) + 1 >= len(self._membership.servers)
        if self.fix or not (all_called and bookmark and bookmark.boot == self._clock.boot() != ""):
            return
        if (unseen_us := abs(reached_us - bookmark.fleet_us)) < _START_AGREE_US:
            error_us = bookmark.error_us + drift_us(unseen_us + ASK_EVERY_US)
            time_us = max(reached_us, bookmark.fleet_us + now_us - bookmark.monotonic_us)
            self.fix = Fix(now_us, Interval(time_us - error_us, time_us + error_us))

    def _keep(self) -> None:
        now_us = self._clock.monotonic_us()
        walls_us, spread_us = self._walls_us(now_us)
        wall_us = median_low(walls_us)
        if abs(wall_us - now_us - self._wall_offset_us) > JUMP_US:
            self._stepped_us = now_us
        self._wall_offset_us = wall_us - now_us
        every_wall = len(walls_us) >= max(len(self._membership.servers), 3)
        agreed = spread_us is not None and (spread_us <= _START_AGREE_US or every_wall)
        if self.fix:
            self.fix = self._kept = Fix(now_us, self._steered(self.fix, now_us))
        elif agreed and (start := self._start(now_us, wall_us, alone=len(walls_us) == 1)):
            self._set_us = now_us
            error_us = _REBOOT_ERROR_US if self._reached_us else 0  # Nodes may still have the old time.
            self.fix = self._kept = Fix(now_us, Interval(start.low_us - error_us, start.high_us + error_us))

    def _steered(self, fix: Fix, now_us: int) -> Interval:
        elapsed_us = now_us - fix.monotonic_us
        if fix is self._kept and elapsed_us < _KEEPER_LAPSES_US:
            now = Interval(fix.then.low_us + elapsed_us, fix.then.high_us + elapsed_us)
        else:
            now = fix.at(now_us)
        most_us, jump = elapsed_us * _STEER_PPM // 1_000_000, self.wanted_jump()
        if jump and self._jumps(jump, now_us):
            self._set_us = now_us
            if jump.by_us < 0:
                before = min(self._set_back, self._noted_set_back, key=lambda each: each.by_us)
                self._set_back = Jump(max(before.from_us, jump.from_us), before.by_us + jump.by_us)
            return _exactly(jump.from_us + jump.by_us)
        if now.low_us < now.high_us:
            return Interval(
                min(now.low_us + most_us, now.middle_us), max(now.high_us - most_us, now.middle_us)
            )
        return _exactly(now.low_us + (max(-most_us, min(most_us, jump.by_us)) if jump else 0))

    def _may_have_nodes(self, wall_us: int) -> bool:
        """Whether an experiment has run since the servers left off, so that stamps rest on their time."""
        by_us = max(wall_us - self._reached_us, JUMP_US)
        return self._reached_us > 0 and self._skips_blocks(Jump(self._reached_us, by_us))

    def _start(self, now_us: int, wall_us: int, alone: bool) -> Interval | None:
        """Where time resumes when no server has it. None to wait."""
        reached_us = self._reached_us
        if not reached_us:
            return _exactly(wall_us)
        if not self._catalog.revision:
            return None
        self._waiting_since_us = min(self._waiting_since_us, now_us)
        jump, waited_us = Jump(reached_us, wall_us - reached_us), now_us - self._waiting_since_us
        matters = self._recalled is not None and self._may_have_nodes(wall_us)
        if matters:
            if witnessed_us := self._witnessed_us(now_us, wall_us):
                time_us = median_high(witnessed_us)
                if abs(time_us - wall_us) <= _REBOOT_ERROR_US:
                    return _exactly(time_us)
                highs_us = (now_us + each.high_us for each in self._witnesses.values())
                latest_us = min(us for us in highs_us if us >= time_us) + _REBOOT_ERROR_US
                if time_us < wall_us <= min(latest_us, time_us + JUMP_US):
                    return Interval(time_us, wall_us)  # Their word may have been that long on its way.
                if len(witnessed_us) >= _ENOUGH_WITNESSES:  # A slow network makes all of them seem behind.
                    return (
                        Interval(time_us, wall_us)
                        if 0 < wall_us - time_us <= _AGREE_US
                        else _exactly(time_us)
                    )
                if waited_us < ASK_EVERY_US:
                    return None
                # So few nodes may be as wrong as the wall clocks. If it is by little, allow for either.
                near = abs(time_us - wall_us) <= _AGREE_US
                return Interval(*sorted((time_us, wall_us))) if near else _exactly(time_us)
            if waited_us < NEWBORN_WAIT_US:
                return None
        if jump.by_us <= JUMP_US:
            return _exactly(max(wall_us, reached_us))
        too_long = matters and jump.by_us > (LONGEST_LONE_OUTAGE_US if alone else LONGEST_OUTAGE_US)
        doubtful = too_long or (alone and (self._recalled is not None or self._skips_blocks(jump)))
        if doubtful and not self._has_held(jump, now_us):
            return None
        return _exactly(reached_us + int(waited_us) if too_long else wall_us)

    def _witnessed_us(self, now_us: int, wall_us: int) -> list[int]:
        """The nodes' times that could be right. If some agree with the wall clocks, only those."""
        latest_us = max(wall_us + JUMP_US, self._reached_us + LONGEST_OUTAGE_US)
        times_us = [now_us + each.low_us for each in self._witnesses.values()]
        times_us = [time_us for time_us in times_us if self._reached_us <= time_us <= latest_us]
        for within_us in _REBOOT_ERROR_US, JUMP_US:
            if agreeing_us := [time_us for time_us in times_us if abs(time_us - wall_us) <= within_us]:
                return agreeing_us
        return times_us

    def _jumps(self, jump: Jump, now_us: int) -> bool:
        if abs(jump.by_us) <= JUMP_US:
            self._warned = False
        elif self._may(jump, now_us):
            log.warning("fleet time jumps by %.3f s, to follow most servers' clocks", jump.by_us / 1e6)
            return True
        elif not self._warned:
            self._warned = True
            log.warning(
                "the wall clock is %+.3f s from fleet time, which stays for now: see `switchback clock`",
                jump.by_us / 1e6,
            )
        return False

    def _may(self, jump: Jump, now_us: int) -> bool:
        if (
            (accepted := self._accepted)
            and abs(accepted.by_us - jump.by_us) < JUMP_US
            and abs(accepted.from_us - jump.from_us) < _ACCEPTANCE_LASTS_US
        ):
            return True
        begun = any(each.experiment.start_us <= jump.from_us for each in self._catalog.histories.values())
        if begun and now_us - self._all_sealed_us > _READING_LASTS_US:
            return False  # A node that is cut off would find that its backlog is dated wrongly.
        if jump.by_us < 0:
            return self._catalog.at_rest_since(jump.from_us + jump.by_us)
        # Nodes check their clocks when they report, so a block's last batches must be in first.
        with_reports = Jump(jump.from_us - _REPORTED_AFTER_US, jump.by_us + _REPORTED_AFTER_US)
        return self._has_held(jump, now_us) and not self._skips_blocks(with_reports)

    def _has_held(self, jump: Jump, now_us: int) -> bool:
        """The further the wall clocks would take us, the longer they must have run without a step."""
        return now_us - self._stepped_us >= min(jump.by_us // _HOLD_DIVISOR, LONGEST_HOLD_US)

    def _skips_blocks(self, jump: Jump) -> bool:
        return not self._catalog.revision or any(
            each.experiment.start_us < jump.from_us + jump.by_us and jump.from_us < each.end_us
            for each in self._catalog.histories.values()
        )


def _exactly(time_us: int) -> Interval:
    return Interval(time_us, time_us)
