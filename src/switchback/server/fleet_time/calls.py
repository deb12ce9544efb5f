"""Each server calls every other for its time, once a second. The answers also show who is alive.

Slowness is not silence. A call that is overdue counts as a miss, but it stays open, and its answer counts
when it comes. A peer that is slow, or says so, is given longer. And patience is counted in turns of
this process's own loop, so a server that stalls does not blame its peers.
"""

import asyncio
from collections.abc import Awaitable, Callable

import msgspec

from switchback.clock import SECOND_US, Clock, Interval
from switchback.errors import UnavailableError
from switchback.http_client import RefusedError
from switchback.segments.store import Peer
from switchback.server.fleet_time.walls import HEARD_LASTS_US
from switchback.server.placement.health import Health, HealthMonitor
from switchback.server.placement.membership import Membership

ASK_EVERY_US = SECOND_US
TURN_US = ASK_EVERY_US // 10
_PATIENCE_US = 500_000
_CALL_LASTS_US = 5 * SECOND_US


class Reading(msgspec.Struct, frozen=True):
    wall_us: int
    fleet: Interval | None
    alone: bool = False
    """It reaches neither the metadata store nor its peers, though they may reach it."""
    down: tuple[str, ...] = ()
    """The servers that have been found dead. One that cannot read the metadata store learns it here."""
    witnessed_us: dict[str, int] = {}
    """What some nodes take fleet time to be, by stream, if it has none or an earlier one."""
    jumped: bool = False
    """It has just set fleet time, at a start or by a jump ahead."""
    is_new: bool = False
    """It had no time until lately, so it only repeats another's."""
    delays_us: dict[str, int] = {}
    """For each of `witnessed_us`, the longest that the node's word can have been on its way."""
    set_back_us: int = 0
    """How far operators have set fleet time back in all, as far as its times allow for."""
    stall_us: int = 0
    """For how long it has stalled since another server last agreed with its time."""
    inventory: int | None = None
    """A number that changes with its inventory of packs."""
    slack_us: int = 0
    """How much later than usual its heartbeats may be, since it is slow."""


AskTime = Callable[[Peer], Awaitable[Reading]]
Heard = Callable[[str, int, Reading], None]
"""Given the peer's name, and when the call was sent."""


class TimeCalls:
    def __init__(
        self,
        membership: Membership,
        health: HealthMonitor,
        clock: Clock,
        heard: Heard,
        lacks_time: Callable[[], bool],
    ) -> None:
        self._membership = membership
        self._health = health
        self._clock = clock
        self._heard = heard
        self._lacks_time = lacks_time
        self._last: dict[str, tuple[int, int]] = {}
        """By peer: when the latest call that it answered was sent, and how long that took."""
        self._inventories: dict[str, tuple[int, int | None]] = {}
        """By peer: when that call was sent, and the number that it told."""

    def inventories(self) -> dict[str, int]:
        """Of the peers that have lately told theirs, and do not miss calls."""
        from_us, misses = self._clock.monotonic_us() - HEARD_LASTS_US, self._health.contact.misses
        return {
            name: its
            for name, (us, its) in self._inventories.items()
            if its is not None and us > from_us and not misses.get(name)
        }

    async def run(self, ask: AskTime) -> None:
        callers: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                names = self._peers().keys()
                for name in sorted(names):
                    if name not in callers or callers[name].done():
                        callers[name] = tasks.create_task(self._keep_calling(ask, name, tasks))
                self._health.forget_all_but(set(names))
                await asyncio.sleep((TURN_US if self._lacks_time() else ASK_EVERY_US) / SECOND_US)

    def _peers(self) -> dict[str, Peer]:
        return {peer.name: peer for peer in self._membership.peers() if peer.name != self._membership.name}

    async def _keep_calling(self, ask: AskTime, name: str, tasks: asyncio.TaskGroup) -> None:
        health = self._health
        while peer := self._peers().get(name):
            began_us, last = self._clock.monotonic_us(), self._last.get(name, (0, 0))
            call = tasks.create_task(self._call(ask, peer))
            patience_us = _PATIENCE_US + max(2 * last[1], health.patience_us(name))
            for _ in range(min(patience_us, _CALL_LASTS_US) // TURN_US):
                await asyncio.wait([call], timeout=TURN_US / SECOND_US)
                if call.done():
                    break
            if self._last.get(name, (0, 0)) == last:
                health.called(name, answered=False)
            unsure = health.own() is Health.DOUBTED or health.contact.misses.get(name) == 1
            left_us = began_us + ASK_EVERY_US - self._clock.monotonic_us()
            await asyncio.sleep(max(0 if unsure or self._lacks_time() else left_us, TURN_US) / SECOND_US)

    async def _call(self, ask: AskTime, peer: Peer) -> None:
        sent_us = self._clock.monotonic_us()
        try:
            async with asyncio.timeout(_CALL_LASTS_US / SECOND_US):
                reading = await ask(peer)
        except RefusedError:
            return self._health.refused_by(peer.name)
        except (UnavailableError, TimeoutError):
            return
        if peer.name in self._last and sent_us < self._last[peer.name][0]:
            return  # A later call has overtaken it.
        self._last[peer.name] = sent_us, self._clock.monotonic_us() - sent_us
        self._inventories[peer.name] = sent_us, reading.inventory
        gave_up = self._membership.name in reading.down
        self._health.called(
            peer.name,
            answered=True,
            alone=reading.alone,
            gave_up=gave_up,
            slack_us=reading.slack_us,
            took_us=self._last[peer.name][1],
        )
        self._heard(peer.name, sent_us, reading)
