"""Fleet time, as the servers keep it.

Nodes bound their error by assuming that fleet time runs steadily, so it cannot be a plain median of wall
clocks, which jumps when a server dies or one clock steps. Instead, the longest-running server keeps it on
its monotonic clock, and the others follow that server the way nodes do, ready to carry on from it.

The keeper steers gently towards what a majority of the servers' wall clocks say. It jumps only when a
majority agree closely with each other and are far from it, so one wrong wall clock moves nothing.
But a majority can be wrong too, and one server is its own majority. A jump back would reopen sealed blocks,
and a jump forward would seal blocks empty, so neither happens across an experiment unless an operator
accepts it. Fleet time that is off by a constant harms nobody.

After a restart of all the servers, the keeper carries on by its monotonic clock. Only after a reboot must it
believe the wall clocks, and then it begins no earlier than the servers left off.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from statistics import median_low

import msgspec

from switchback.clock import DRIFT_PPM, SECOND_US, Clock, Fix, Interval, observe
from switchback.errors import UnavailableError
from switchback.segments.store import Peer
from switchback.server.catalog.catalog import Catalog
from switchback.server.placement.membership import Jump, Membership

ASK_EVERY_US = SECOND_US
_ASK_TIMEOUT_US = 500_000
_READING_LASTS_US = 2_500_000
_MISSES_OF_THE_LOST = 2
_STEER_PPM = DRIFT_PPM // 2
_AGREE_US = 250_000
JUMP_US = SECOND_US
_HOLD_DIVISOR = 20
LONGEST_HOLD_US = 20 * SECOND_US
LONGEST_OUTAGE_US = 24 * 3600 * SECOND_US
"""If the wall clocks say that a reboot took longer, experiments resume where they were."""
_ACCEPTANCE_LASTS_US = 30 * SECOND_US
_START_AGREE_US = 5 * SECOND_US
"""Without a majority this close, time starts only once every server's wall clock has been read."""

log = logging.getLogger(__name__)


class Reading(msgspec.Struct, frozen=True):
    wall_us: int
    fleet: Interval | None
    alone: bool = False


AskTime = Callable[[Peer], Awaitable[Reading]]


class FleetTime:
    def __init__(
        self, membership: Membership, clock: Clock, ask: AskTime, copies_needed: int, catalog: Catalog
    ) -> None:
        self._membership = membership
        self._clock = clock
        self._ask = ask
        self._copies_needed = copies_needed
        self._catalog = catalog
        self._wall_offset_us = self._stepped_us = 0
        """Of the median wall clock from our monotonic clock, and when that last changed by a step."""
        self._warned = False
        self._fix: Fix | None = None
        self._walls: dict[str, tuple[int, int]] = {}
        """By peer: when we read its wall clock, and how far that was ahead of our monotonic clock."""
        self._misses: dict[str, int] = {}
        """By peer: how many asks in a row it has not answered."""

    def now(self) -> Interval | None:
        return self._fix.at(self._clock.monotonic_us()) if self._fix else None

    def reading(self) -> Reading:
        return Reading(self._clock.wall_us(), self.now(), self.alone)

    @property
    def alone(self) -> bool:
        """This server reaches neither etcd nor its peers, though they may reach it."""
        reached = sum(misses < _MISSES_OF_THE_LOST for misses in self._misses.values())
        return not self._membership.fresh and reached + (not self._membership.worker_of) < self._copies_needed

    @property
    def reaches_enough_peers(self) -> bool:
        return len(self._wall_offsets_us()) - bool(self._membership.worker_of) >= self._copies_needed

    async def run(self) -> None:
        while True:
            began_us, keeper = self._clock.monotonic_us(), self._keeper()
            peers = [peer for peer in self._membership.peers() if peer.name != self._membership.name]
            answered = await asyncio.gather(*(self._read(peer, keeper) for peer in peers))
            self._misses = {
                peer.name: 0 if yes else self._misses.get(peer.name, 0) + 1
                for peer, yes in zip(peers, answered, strict=True)
            }
            if self._membership.fresh and self._keeper() == self._membership.name:
                self._keep()
            hurry = self._fix is None or min(self._misses.values(), default=0) == 1
            left_us = 0 if hurry else began_us + ASK_EVERY_US - self._clock.monotonic_us()
            await asyncio.sleep(max(left_us, ASK_EVERY_US // 10) / SECOND_US)

    def _keeper(self) -> str | None:
        beats = [beat for beat in self._membership.live() if beat.since_revision and not beat.worker_of]
        keeper = min(beats, key=lambda beat: (not beat.has_time, beat.since_revision), default=None)
        return keeper.name if keeper else None

    async def _read(self, peer: Peer, keeper: str | None) -> bool:
        """Returns whether it answered."""
        sent_us = self._clock.monotonic_us()
        try:
            async with asyncio.timeout(_ASK_TIMEOUT_US / SECOND_US):
                reading = await self._ask(peer)
        except (UnavailableError, TimeoutError):
            self._membership.unanswering.add(peer.name)
            return False
        if reading.alone:
            self._membership.unanswering.add(peer.name)
        else:
            self._membership.unanswering.discard(peer.name)
        received_us = self._clock.monotonic_us()
        self._walls[peer.name] = received_us, reading.wall_us - (sent_us + received_us) // 2
        keeper_is_near = keeper == self._membership.name or keeper in self._wall_offsets_us()
        if reading.fleet and (peer.name == keeper or not (self._fix and keeper_is_near)):
            self._fix = observe(self._fix, sent_us, reading.fleet, received_us)
        return True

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
        if self._fix is None or spread_us is None or spread_us > _AGREE_US:
            return None
        time_us = self._fix.at(now_us).middle_us
        return Jump(time_us, median_low(walls_us) - time_us)

    def _keep(self) -> None:
        now_us = self._clock.monotonic_us()
        walls_us, spread_us = self._walls_us(now_us)
        wall_us = median_low(walls_us)
        if abs(wall_us - now_us - self._wall_offset_us) > JUMP_US:
            self._stepped_us = now_us
        self._wall_offset_us = wall_us - now_us
        if self._fix is None:
            every_wall = len(walls_us) >= max(len(self._membership.servers), 3)
            if spread_us is None or (spread_us > _START_AGREE_US and not every_wall):
                return
            if (time_us := self._starting_us(now_us, wall_us, witnesses=len(walls_us))) is None:
                return
        else:
            time_us = self._fix.at(now_us).middle_us
            if jump := self.wanted_jump():
                time_us += self._correction_us(jump, now_us, now_us - self._fix.monotonic_us)
        self._fix = Fix(now_us, Interval(time_us, time_us))

    def _starting_us(self, now_us: int, wall_us: int, witnesses: int) -> int | None:
        """Where time resumes when no server has it. None to wait."""
        reached_us, bookmark = self._membership.reached_us, self._membership.bookmark
        if (
            bookmark
            and bookmark.boot == self._membership.boot != ""
            and abs(reached_us - bookmark.fleet_us) < _START_AGREE_US  # Or else the others ran on without us.
        ):
            return max(reached_us, bookmark.fleet_us + now_us - bookmark.monotonic_us)
        jump = Jump(reached_us, wall_us - reached_us)
        if not reached_us or jump.by_us <= JUMP_US:
            return max(wall_us, reached_us)
        if not self._catalog.revision:
            return None
        too_long = bookmark is not None and jump.by_us > LONGEST_OUTAGE_US and self._skips_blocks(jump)
        doubtful = too_long or (witnesses == 1 and (bookmark is not None or self._skips_blocks(jump)))
        if doubtful and not self._has_held(jump, now_us):
            return None
        return reached_us if too_long else wall_us

    def _correction_us(self, jump: Jump, now_us: int, elapsed_us: int) -> int:
        if abs(jump.by_us) <= JUMP_US:
            self._warned = False
        elif self._may(jump, now_us):
            log.warning("fleet time jumps by %.3f s, to follow most servers' clocks", jump.by_us / 1e6)
            return jump.by_us
        elif not self._warned:
            self._warned = True
            log.warning(
                "the wall clock is %+.3f s from fleet time, which stays for now: see `switchback clock`",
                jump.by_us / 1e6,
            )
        most_us = min(elapsed_us, ASK_EVERY_US) * _STEER_PPM // 1_000_000
        return max(-most_us, min(most_us, jump.by_us))

    def _may(self, jump: Jump, now_us: int) -> bool:
        if (
            (accepted := self._membership.accepted_jump)
            and abs(accepted.by_us - jump.by_us) < JUMP_US
            and abs(accepted.from_us - jump.from_us) < _ACCEPTANCE_LASTS_US
        ):
            return True
        if jump.by_us < 0:
            return self._catalog.at_rest_since(jump.from_us + jump.by_us)
        return self._has_held(jump, now_us) and not self._skips_blocks(jump)

    def _has_held(self, jump: Jump, now_us: int) -> bool:
        """The further the wall clocks would take us, the longer they must have run without a step."""
        return now_us - self._stepped_us >= min(jump.by_us // _HOLD_DIVISOR, LONGEST_HOLD_US)

    def _skips_blocks(self, jump: Jump) -> bool:
        return not self._catalog.revision or any(
            each.experiment.start_us < jump.from_us + jump.by_us and jump.from_us < each.end_us
            for each in self._catalog.histories.values()
        )
