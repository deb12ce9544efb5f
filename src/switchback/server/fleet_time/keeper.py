"""Fleet time's I/O: the clocks, the calls between servers and the metadata. `state` has the rules."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

import msgspec

from switchback.api.status import JUMP_US, Jump
from switchback.clock import SECOND_US, Interval, ServerClock, TimeBounds
from switchback.errors import InputError, UnavailableError
from switchback.metadata.store import MetaStore, Outcome
from switchback.schedule.durations import format_instant
from switchback.schedule.rules import refuse
from switchback.segments.store import Peer
from switchback.server.catalog.catalog import Catalog
from switchback.server.fleet_time.calls import ASK_EVERY_US, TURN_US, AskTime, Reading, TimeCalls
from switchback.server.fleet_time.checks import agree
from switchback.server.fleet_time.gaps import GapWatch
from switchback.server.fleet_time.state import ACCEPTANCE_LASTS_US, Moment, State, TimeState
from switchback.server.open_blocks import all_sealed
from switchback.server.placement.health import Health, HealthMonitor
from switchback.server.placement.heartbeat import SERVERS, Bookmark, decode_heartbeat
from switchback.server.placement.membership import Membership

__all__ = ["AskTime", "FleetTime", "Reading"]

TIME = "time"
ACCEPTED_JUMP = "accepted-jump"
SET_BACK_BY = "time-set-back-by"
TIME_KEYS = TIME, ACCEPTED_JUMP, SET_BACK_BY
"""Each heartbeat reads them."""
SET_BACK = "time-set-back"
"""Release 0.5.0 wrote it when it set time back. A bookmark that was stored before then is void."""
_CHECK_WITHIN_S = 0.3
_STALL_US = ASK_EVERY_US + TURN_US
"""A server looks at its clock more often than this."""
_JUMPS_WITHIN_US = 5 * SECOND_US
_GOES_BACK_WITHIN_US = 30 * SECOND_US
"""An experiment that starts sooner than this might begin first."""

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
        self._membership = membership
        self._health = health
        self._meta = meta
        self._clock = clock
        self._catalog = catalog
        self._time = TimeState(membership.name, clock.boot(), copies_needed)
        self._gaps = GapWatch(clock)
        self.calls = TimeCalls(membership, health, clock, self._hear, lambda: not self.time_bounds)
        self.inventory: Callable[[], int | None] = lambda: None
        """What to tell callers of this server's packs."""
        self._looked_us = clock.monotonic_us()
        self._reached_us = 0
        """Fleet time at the last heartbeat of any server that knew it."""
        self._accepted: Jump | None = None
        self._warned = False

    @property
    def time_bounds(self) -> TimeBounds | None:
        self._look()
        return self._time.time_bounds

    @property
    def checked_us(self) -> int:
        return self._time.checked_us

    def now(self) -> Interval | None:
        now_us = self._look()
        return self._time.time_bounds and self._time.time_bounds.at(now_us)

    def follow(self, time_bounds: TimeBounds | None) -> None:
        """For a worker, given its server's."""
        self._look()
        self._time.time_bounds = (
            time_bounds if time_bounds and time_bounds.monotonic_us >= self._gaps.trusts_from_us else None
        )

    def reading(self) -> Reading:
        down = tuple(peer.name for peer in self._membership.peers() if not peer.live)
        alone = self._health.own() is Health.DOWN and all(self._health.contact.misses.values())
        state = self._time.state(now_us := self._look())
        witnesses = self._time.start.witnesses
        return Reading(
            self._clock.wall_us(),
            self.now(),
            alone,
            down,
            witnessed_us={stream: now_us + each.low_us for stream, each in witnesses.items()},
            jumped=state is State.SET,
            is_new=state is State.BORROWED,
            delays_us={stream: each.high_us - each.low_us for stream, each in witnesses.items()},
            set_back_us=self._time.set_back_us,
            stall_us=self._time.stall_us,
            inventory=self.inventory(),
            slack_us=self._health.contact.slack_us,
        )

    def witness(self, stream: str, offset_us: int, delay_us: int = 0) -> None:
        """An admitted node's Hello has put fleet time this far ahead of this machine's monotonic clock."""
        if (time_bounds := self.time_bounds) is None or offset_us > time_bounds.offset_us + JUMP_US:
            self._time.start.witness(stream, offset_us, delay_us)
            if time_bounds:
                self._time.make_up_lost_time(self._moment())
                self._tell_of_move(time_bounds, "the wall clocks and the nodes")

    def recall(self, bookmark: Bookmark | None) -> None:
        """This server's last, from before it restarted."""
        self._time.recall(bookmark)

    def replace_install(self) -> None:
        self._time.replaces_install = True

    def left_off_us(self) -> int:
        """Fleet time as this server had it before it last lacked it. 0 if it never did."""
        return self._time.left_off.fleet_us if self._time.left_off else 0

    def bookmark(self) -> Bookmark | None:
        return self._time.bookmark(self._look())

    def wanted_jump(self) -> Jump | None:
        return self._time.wanted_jump(self._moment())

    def stray_walls_us(self) -> dict[str, int]:
        return self._time.stray_walls_us(self._moment())

    def known_jump(self) -> Jump:
        self._catalog.known_now()
        if (jump := self.wanted_jump()) is None:
            raise UnavailableError("No majority of the servers' wall clocks agree. Check NTP on each server.")
        return jump

    def puts(self) -> dict[str, bytes]:
        """To write with a heartbeat."""
        return {TIME: str(now.middle_us).encode()} if (now := self.now()) else {}

    def read(self, outcome: Outcome) -> None:
        """Of a read of `TIME_KEYS`."""
        if accepted := outcome.entries.get(ACCEPTED_JUMP):
            self._accepted = msgspec.json.decode(accepted.value, type=Jump)
        if total := outcome.entries.get(SET_BACK_BY):
            self._time.set_back(int(total.value))
        self._reached_us = int(outcome.entries[TIME].value) if TIME in outcome.entries else 0

    async def accept(self, jump: Jump) -> None:
        if jump.by_us > JUMP_US:
            await self._catalog.note_jump_ahead(jump.from_us, jump.from_us + jump.by_us + ACCEPTANCE_LASTS_US)
        await self._meta.transact(put={ACCEPTED_JUMP: msgspec.json.encode(jump)})

    async def set_back(self) -> Jump:
        """To the wall clocks, at an operator's word. Experiments that are over stay so."""
        jump, before_us = self.known_jump(), self._time.set_back_us
        if jump.by_us >= -JUMP_US:
            return jump
        await self._check_all_can_go_back()
        await self._catalog.read()
        to_us, passed = jump.from_us + jump.by_us, []
        for record in self._catalog.records.values():
            if record.experiment.start_us < jump.from_us + _GOES_BACK_WITHIN_US and to_us < record.end_us:
                if record.state(jump.from_us) in ("waiting", "running"):
                    raise InputError(f"Going back would repeat blocks of {record.name}. Halt it first.")
                passed.append(record)
        if any(
            each.repeated_from_us is None and each.blocks and jump.from_us < each.end_us for each in passed
        ):
            raise InputError("A halted experiment has blocks left to seal. Try again once they are sealed.")
        if passed and not await self._soon(self._all_sealed):
            raise UnavailableError("Some blocks wait for their seals. Try again, or see `switchback status`.")
        await self._catalog.note_set_back([each.name for each in passed], jump.from_us, to_us)
        if (took_us := self._catalog.known_now().high_us - jump.from_us) > _GOES_BACK_WITHIN_US // 2:
            raise UnavailableError("The servers are too slow to set fleet time back. Try again.")
        put = {
            SET_BACK_BY: str(before_us - jump.by_us).encode(),
            ACCEPTED_JUMP: msgspec.json.encode(jump),
            TIME: str(to_us + max(took_us, 0)).encode(),
        }
        self.read(await self._meta.transact(put=put, read=TIME_KEYS))
        return jump

    async def catch_up(self, start_us: int) -> None:
        """Before an experiment is created. A start that is later than the wall clocks bears them out.

        That word is not taken for the sake of any other experiment, which the jump would bring forward.
        """
        jump, ends_us = self.wanted_jump(), self._ends_us()
        if jump is None or ends_us is None or jump.by_us <= JUMP_US or jump.from_us < ends_us:
            return
        wall_us, is_far = jump.from_us + jump.by_us, self._time.is_far(jump, self._moment())

        async def has_jumped() -> bool:
            return bool((now := self.now()) and now.high_us >= wall_us)

        if start_us < wall_us:
            raise refuse(
                "start",
                f"{format_instant(start_us)} is in the past: the servers' wall clocks say "
                f"{format_instant(wall_us)}. Choose a later start, or set them if they are wrong.",
            )
        if await self._all_sealed():
            await self.accept(jump)
            if await self._soon(has_jumped):
                return
        if is_far:
            raise UnavailableError(
                "Fleet time must first catch up with the wall clocks, and does so once every block is "
                "sealed. Try again, or see `switchback clock`."
            )

    async def run(self, ask: AskTime) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.calls.run(ask))
            while True:
                if self._health.own() > Health.DOUBTED:
                    self._take_turn()
                await asyncio.sleep((ASK_EVERY_US if self.time_bounds else TURN_US) / SECOND_US)

    async def check(self, ask: AskTime) -> None:
        """Ask others now. This machine may just have woken from a pause that its clock did not count."""
        began_us, membership = self._look(), self._membership
        peers = [peer for peer in membership.peers() if peer.live and peer.name != membership.name]
        first = [peer for peer in peers if peer.name == membership.assignment.time_keeper] or peers[:2]

        async def call(peer: Peer) -> None:
            sent_us = self._clock.monotonic_us()
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(_CHECK_WITHIN_S):
                    self._hear(peer.name, sent_us, await ask(peer))

        await asyncio.gather(*map(call, first))
        if self.checked_us < began_us or self._time.start.witnesses:
            await asyncio.gather(*(call(peer) for peer in peers if peer not in first))
            self._time.asked_all(began_us, self._moment())

    def _look(self) -> int:
        """The monotonic clock. Nothing may be worked out from it without this."""
        now_us = self._clock.monotonic_us()
        if now_us - self._looked_us > _STALL_US:
            self._time.note_stall(self._looked_us, now_us)
        self._looked_us = now_us
        if gap := self._gaps.look(now_us):
            if self._time.time_bounds:
                log.warning("this machine was paused, or its clock has leapt, so it asks for the time again")
            self._time.lose(gap)
        return now_us

    def _moment(self) -> Moment:
        keeper, servers = self._membership.assignment.time_keeper, len(self._membership.servers)
        dead = sum(not peer.live for peer in self._membership.peers() if peer.name != self._membership.name)
        return Moment(self._look(), self._clock.wall_us(), keeper, servers, dead)

    def _hear(self, name: str, sent_us: int, reading: Reading) -> None:
        at, before = self._moment(), self._time.time_bounds
        if sent_us >= self._gaps.trusts_from_us:
            self._time.hear(name, sent_us, reading, at)
        self._tell_of_move(before, "the others")

    def _tell_of_move(self, before: TimeBounds | None, to_whose: str) -> None:
        if (
            before
            and (time_bounds := self._time.time_bounds)
            and not agree(time_bounds, before, time_bounds.monotonic_us)
        ):
            by_s = (time_bounds.offset_us - before.offset_us) / SECOND_US
            log.warning("this server moves its time by %+.3f s, to that of %s", by_s, to_whose)

    def _ends_us(self) -> int | None:
        """When the last experiment ends. None until the catalog has been read."""
        if not self._catalog.revision:
            return None
        records = self._catalog.records.values()
        return max((each.end_us for each in records if each.blocks and not each.repeated_from_us), default=0)

    def _take_turn(self) -> None:
        at, time = self._moment(), self._time
        if time.time_bounds is None:
            silent = [name for name, misses in self._health.contact.misses.items() if misses]
            time.seek(at, self._reached_us, silent, self._ends_us())
        if time.time_bounds and at.keeper == self._membership.name:
            if not (restoration := self._catalog.restoration).done:
                time.resume_at(restoration.at_us, at.now_us)
            wanted = time.wanted_jump(at)
            time.keep(at, self._accepted)
            if wanted and (left := time.wanted_jump(at)):
                self._tell_of(wanted, left)

    def _tell_of(self, wanted: Jump, left: Jump) -> None:
        is_apart = abs(left.by_us) > JUMP_US
        if wanted.by_us - left.by_us > JUMP_US:
            log.warning("fleet time jumps by %.3f s, to follow most servers' clocks", wanted.by_us / 1e6)
        elif is_apart and not self._warned:
            log.warning(
                "the wall clock is %+.3f s from fleet time, which stays for now: see `switchback clock`",
                left.by_us / 1e6,
            )
        self._warned = is_apart

    async def _all_sealed(self) -> bool:
        return await all_sealed(self._meta, self._membership.assignment, self._catalog.clusters())

    async def _soon(self, holds: Callable[[], Awaitable[bool]]) -> bool:
        for _ in range(_JUMPS_WITHIN_US // TURN_US):
            if await holds():
                return True
            await asyncio.sleep(TURN_US / SECOND_US)
        return False

    async def _check_all_can_go_back(self) -> None:
        servers = self._membership.assignment.servers
        for entry in (await self._meta.transact(read=[SERVERS])).entries.values():
            heartbeat = decode_heartbeat(entry.value)
            is_live = heartbeat.name in servers and servers[heartbeat.name].live
            if is_live and heartbeat.bookmark and heartbeat.bookmark.set_back_us is None:
                raise InputError(f"{heartbeat.name} cannot set its time back. Finish upgrading it first.")
