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

from switchback.api.status import JUMP_US, Jump
from switchback.clock import DRIFT_PPM, SECOND_US, Fix, Interval, ServerClock, observe
from switchback.errors import UnavailableError
from switchback.metadata.store import MetaStore, Outcome
from switchback.segments.store import Peer
from switchback.server.catalog.catalog import Catalog
from switchback.server.placement.health import Health, HealthMonitor
from switchback.server.placement.heartbeat import Bookmark
from switchback.server.placement.membership import Membership

TIME = "time"
ACCEPTED_JUMP = "accepted-jump"
TIME_KEYS = TIME, ACCEPTED_JUMP
"""Each heartbeat reads them."""
ASK_EVERY_US = SECOND_US
_ASK_TIMEOUT_US = 500_000
_READING_LASTS_US = 2_500_000
_STEER_PPM = DRIFT_PPM // 2
_AGREE_US = 250_000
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
    """It reaches neither the metadata store nor its peers, though they may reach it."""
    down: tuple[str, ...] = ()
    """The servers that have been found dead. One that cannot read the metadata store learns it here."""


AskTime = Callable[[Peer], Awaitable[Reading]]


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
        self._reached_us = 0
        """Fleet time at the last heartbeat of any server that knew it."""
        self._recalled: Bookmark | None = None
        self._accepted: Jump | None = None
        """The last that an operator accepted."""

    def now(self) -> Interval | None:
        return self.fix.at(self._clock.monotonic_us()) if self.fix else None

    def reading(self) -> Reading:
        down = tuple(peer.name for peer in self._membership.peers() if not peer.live)
        return Reading(self._clock.wall_us(), self.now(), self._health.own() is Health.DOWN, down)

    def follow(self, fix: Fix | None) -> None:
        """For a worker, given its server's."""
        self.fix = fix

    def recall(self, bookmark: Bookmark | None) -> None:
        """This server's last, from before it restarted."""
        self._recalled = bookmark

    def bookmark(self) -> Bookmark | None:
        now = self.now()
        return (
            Bookmark(self._clock.boot(), self._clock.monotonic_us(), now.middle_us) if now else self._recalled
        )

    def puts(self) -> dict[str, bytes]:
        """To write with a heartbeat."""
        return {TIME: str(now.middle_us).encode()} if (now := self.now()) else {}

    def read(self, outcome: Outcome) -> None:
        """Of a read of `TIME_KEYS`."""
        self._reached_us = int(outcome.entries[TIME].value) if TIME in outcome.entries else 0
        if accepted := outcome.entries.get(ACCEPTED_JUMP):
            self._accepted = msgspec.json.decode(accepted.value, type=Jump)

    async def accept(self, jump: Jump) -> None:
        await self._meta.transact(put={ACCEPTED_JUMP: msgspec.json.encode(jump)})

    async def run(self, ask: AskTime) -> None:
        name, health = self._membership.name, self._health
        while True:
            began_us, keeper = self._clock.monotonic_us(), self._membership.assignment.time_keeper
            peers = [peer for peer in self._membership.peers() if peer.name != name]
            await asyncio.gather(*(self._ask(ask, peer, keeper) for peer in peers))
            health.forget_all_but({peer.name for peer in peers})
            if health.own() > Health.DOUBTED and self._membership.assignment.time_keeper == name:
                self._keep()
            hurry = self.fix is None or health.own() is Health.DOUBTED or 1 in health.contact.misses.values()
            left_us = 0 if hurry else began_us + ASK_EVERY_US - self._clock.monotonic_us()
            await asyncio.sleep(max(left_us, ASK_EVERY_US // 10) / SECOND_US)

    async def _ask(self, ask: AskTime, peer: Peer, keeper: str) -> None:
        sent_us = self._clock.monotonic_us()
        try:
            async with asyncio.timeout(_ASK_TIMEOUT_US / SECOND_US):
                reading = await ask(peer)
        except (UnavailableError, TimeoutError):
            self._health.called(peer.name, answered=False)
            return
        self._health.called(
            peer.name, answered=True, alone=reading.alone, gave_up=self._membership.name in reading.down
        )
        received_us = self._clock.monotonic_us()
        self._walls[peer.name] = received_us, reading.wall_us - (sent_us + received_us) // 2
        keeper_is_near = keeper in self._wall_offsets_us()
        if reading.fleet and (peer.name == keeper or not (self.fix and keeper_is_near)):
            self.fix = observe(self.fix, sent_us, reading.fleet, received_us)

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

    def _keep(self) -> None:
        now_us = self._clock.monotonic_us()
        walls_us, spread_us = self._walls_us(now_us)
        wall_us = median_low(walls_us)
        if abs(wall_us - now_us - self._wall_offset_us) > JUMP_US:
            self._stepped_us = now_us
        self._wall_offset_us = wall_us - now_us
        if self.fix is None:
            every_wall = len(walls_us) >= max(len(self._membership.servers), 3)
            if spread_us is None or (spread_us > _START_AGREE_US and not every_wall):
                return
            if (time_us := self._starting_us(now_us, wall_us, witnesses=len(walls_us))) is None:
                return
        else:
            time_us = self.fix.at(now_us).middle_us
            if jump := self.wanted_jump():
                time_us += self._correction_us(jump, now_us, now_us - self.fix.monotonic_us)
        self.fix = Fix(now_us, Interval(time_us, time_us))

    def _starting_us(self, now_us: int, wall_us: int, witnesses: int) -> int | None:
        """Where time resumes when no server has it. None to wait."""
        reached_us, bookmark = self._reached_us, self._recalled
        if (
            bookmark
            and bookmark.boot == self._clock.boot() != ""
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
            (accepted := self._accepted)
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
