"""Which server to call, and when. Any server takes any node, so they are called in turn.

A dead server refuses at once, but a paused or cut-off one says nothing, and so does a live one with a queue
of callers. So a slow call is never given up for another: a second starts beside it, and the first to connect
is used. The others are hung up at once, before they cost a handshake. There is at most one call to each
address, or two to a lone one. A door that says that the call is in its queue is at work, so no other is
called for a long while.

Even a refused call costs a server's machine two packets, and a large fleet's calls can keep it from starting.
So its servers name a longer time between calls, which holds once more have failed than a lost zone explains.

If the servers are in several regions, a node first calls one in each, and the nearest connects first.
A node that ends up far away keeps looking for a server that connects sooner than its own could.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Coroutine, Iterable, Mapping
from random import Random
from typing import Any, NamedTuple, Protocol

from switchback.clock import SECOND_US
from switchback.node.link.nearness import NEAR_US, Nearness
from switchback.timing import NEWBORN_WAIT_US
from switchback.wire.calling import Caller

FIRST_BACKOFF_S = 0.1
MAX_BACKOFF_S = 0.7
"""Unless the servers have named a longer time. It is also how long a call has before another starts."""
LONGEST_REDIAL_S = 20.0
RING_S = 10.0
"""A lone address may be a load balancer, so this often a second call tries for a better server. The first
keeps its place, since the address may just as well have a long queue."""
QUICK_RING_S = 0.7
"""The same at first, for a node that has lost a server. Its call may have gone to the very door that
hangs."""
QUEUED_S = 20.0
"""How long a call rings alone once a door has queued it. A door that hangs is replaced sooner."""
MOST_CALLS = 3
"""At once, to one region. A call that waits in a busy server's queue still takes a place there."""
_QUICK_TRIES, _ZONES = 3, 3
"""A large fleet has only as many as it takes to get past the servers of one zone."""
SCATTER_S = 1.5
"""A server that hangs up without a word has done so on all its nodes. They call again within this time,
or that which the servers have named. A door with few nodes names a shorter one."""
FIRST_LOOK_S, RAREST_LOOK_S = 2.0, 60.0
"""Between looks for a nearer server. The time doubles from the one to the other."""

# After a heal, a node may wait, call a server that is still silent, and then shake hands.
assert 2 * MAX_BACKOFF_S * SECOND_US < NEWBORN_WAIT_US / 2

_log = logging.getLogger("switchback")


class Connection(Protocol):
    async def read(self) -> bytes:
        """Some bytes, or none at the end. May raise OSError."""

    def write(self, data: bytes) -> None: ...

    def has_unread(self) -> bool:
        """Whether something has arrived that `read` has not returned yet."""

    def has_undelivered(self) -> bool:
        """Whether the other machine has yet to confirm some of what was written."""

    def is_moving(self) -> bool:
        """Whether what was written is still arriving, and more of it has since the last time of asking."""

    def abort(self) -> None:
        """End the connection now, and with it a pending `read`."""


class Call(NamedTuple):
    caller: Caller
    on_queued: Callable[[], None]
    """Called if the door says that the call must wait its turn."""


PLAIN_CALL = Call(Caller(), lambda: None)
Opener = Callable[[str, Call], Coroutine[Any, Any, Connection]]
"""Connects to `host:port`, or raises in a bounded time."""


class _Ringing(NamedTuple):
    address: str
    task: asyncio.Task[Connection]
    began_s: float


def hang_up(call: asyncio.Task[Connection]) -> None:
    """Whether or not it has connected."""
    if not call.cancel() and not call.cancelled() and not call.exception():
        call.result().abort()


async def _first_to_connect(calls: list[_Ringing], within_s: float) -> _Ringing | None:
    now_s, ringing = asyncio.get_running_loop().time, {call.task for call in calls}
    until_s = now_s() + within_s
    while ringing:
        ended, ringing = await asyncio.wait(
            ringing, timeout=until_s - now_s(), return_when=asyncio.FIRST_COMPLETED
        )
        if not ended:
            break
        if first := next((call for call in calls if call.task in ended and not call.task.exception()), None):
            return first
    return None


class Dialer:
    def __init__(
        self,
        addresses: Iterable[str],
        open_connection: Opener,
        random: Random,
        caller: Callable[[], Caller],
        regions: Mapping[str, str] = {},
    ) -> None:
        self.problem = ""
        """Why the node is not connected, for its user."""
        self.scatter_s = SCATTER_S
        self.nearness = Nearness(regions)
        self._look_s = FIRST_LOOK_S
        self._configured = list(addresses)
        random.shuffle(self._configured)
        self._turns = deque(self._configured)
        self._open_connection = open_connection
        self._random = random
        self._caller = caller
        self._queued_until_s = 0.0
        self._connected = ""
        self._pause_s: float | None = 0.0
        """Before the next call. None after a Welcome."""
        self._scattering = self._was_welcomed = False
        self._tries = 0
        self._redial_s = MAX_BACKOFF_S
        self._timer: asyncio.Task[None] | None = None

    def set_redial(self, redial_s: float) -> None:
        """A node that gets into a hurry calls now."""
        was_s, self._redial_s = self._redial_s, min(max(redial_s, MAX_BACKOFF_S), LONGEST_REDIAL_S)
        if self._redial_s == MAX_BACKOFF_S < was_s:
            self._pause_s = self._pause_s and min(self._pause_s, MAX_BACKOFF_S)
            if self._timer:
                self._timer.cancel()

    def stop_scattering(self) -> None:
        """A batch has been cut. Cuts are spread out too, so in a large fleet it need not wait for its
        call."""
        if self._scattering and self._in_large_fleet and self._timer:
            self._timer.cancel()

    async def connect(self, *, at_once: bool = False) -> Connection:
        """Return a new connection, however long that takes."""
        now_s = asyncio.get_running_loop().time
        calls: list[_Ringing] = []
        most_s = max(SCATTER_S, self._redial_s) if self._in_large_fleet else min(SCATTER_S, self.scatter_s)
        scatter_s = self._random.uniform(0, most_s)
        next_call_s = now_s() + (0 if at_once else scatter_s if self._pause_s is None else self._pause_s)
        self._scattering = self._pause_s is None
        try:
            while True:
                for ended in [call for call in calls if call.task.done()]:
                    calls.remove(ended)
                    self._queued_until_s = 0
                    if not (error := ended.task.exception()):
                        self._connected, self._pause_s = ended.address, self._back_off()
                        return ended.task.result()
                    self.problem = f"cannot reach {ended.address}: {error!r}"
                    _log.debug("%s", self.problem)
                    next_call_s = min(next_call_s, now_s() + self._back_off())
                next_call_s = max(next_call_s, self._queued_until_s)
                if now_s() >= next_call_s:
                    self._call_next(calls, now_s())
                    next_call_s = now_s() + self._ring_alone_s()
                    self._scattering = self._was_welcomed = False
                timer = self._timer = asyncio.create_task(asyncio.sleep(next_call_s - now_s()))
                try:
                    tasks = [timer, *(call.task for call in calls)]
                    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                finally:
                    next_call_s = next_call_s if timer.cancel() else 0
        finally:
            self._queued_until_s = 0
            for call in calls:
                hang_up(call.task)

    def measured(self, trip_us: int) -> None:
        nearest = self.nearness.nearest
        self.nearness.measured(self._connected, trip_us)
        if nearest != self.nearness.nearest:
            self._take_turns(self._turns)

    def _take_turns(self, addresses: Iterable[str]) -> None:
        """The one that is connected comes last."""
        known = dict.fromkeys(addresses)
        rest = self.nearness.in_turn([address for address in known if address != self._connected])
        self._turns = deque([*rest, *known.keys() - rest])

    @property
    def may_be_far(self) -> bool:
        return bool(self.nearness.elsewhere(self._connected, self._turns))

    async def find_nearer(self, take: Callable[[asyncio.Task[Connection]], bool]) -> None:
        """Until the connected server proves near, or one that is nearer has been taken in its place."""
        while True:
            await asyncio.sleep(self._look_s * self._random.uniform(0.5, 1))
            if (trip_us := self.nearness.trip_us(self._connected)) is None:
                continue
            if trip_us <= NEAR_US:
                self._look_s = FIRST_LOOK_S
                return
            self._look_s = min(2 * self._look_s, RAREST_LOOK_S)
            calls: list[_Ringing] = []
            try:
                drawn = self._random.sample(self._turns, len(self._turns))
                for address in self.nearness.elsewhere(self._connected, drawn):
                    calls.append(
                        _Ringing(
                            address,
                            asyncio.create_task(
                                self._open_connection(address, Call(self._caller(), lambda: None))
                            ),
                            0,
                        )
                    )
                # A call takes two round trips.
                if (first := await _first_to_connect(calls, 2 * trip_us / SECOND_US)) and take(first.task):
                    calls.remove(first)
                    self._connected, self._pause_s = first.address, self._back_off()
                    return
            finally:
                for call in calls:
                    hang_up(call.task)

    def welcomed(self, servers: Iterable[str], regions: Iterable[str] = ()) -> None:
        """The next server is drawn at random, so that a dead one's nodes scatter evenly."""
        others = list(servers)
        self.nearness.regions.update(zip(others, regions, strict=False))
        self._random.shuffle(others)
        configured = sorted(self._configured, key=self._connected.__eq__)
        if others and self._connected not in others and self._connected in configured:
            # It is a load balancer, with other servers behind it. Their own addresses may be out of reach.
            self._turns = deque(address for other in others for address in (*configured, other))
        else:
            self._take_turns([*others, *configured])
        self.problem = ""
        self._pause_s, self._tries, self._was_welcomed = None, 0, True

    def call_soon(self) -> None:
        """The server has turned away this node alone, so a batch is probably waiting."""
        self._pause_s = FIRST_BACKOFF_S if self._pause_s is None else self._pause_s

    def scatter_briefly(self) -> None:
        """A batch has no answer. That is so for few of a server's nodes at any time, however many it has."""
        if self._pause_s is None and self._in_large_fleet:
            self._pause_s = self._random.uniform(0, SCATTER_S)

    @property
    def _in_large_fleet(self) -> bool:
        return self._redial_s > MAX_BACKOFF_S

    def _call_next(self, calls: list[_Ringing], now_s: float) -> None:
        most = 2 if self._in_large_fleet else MOST_CALLS
        only = self._configured[0] if len(self._configured) == 1 and not self._in_large_fleet else ""
        ringing = [call for call in calls if call.address == only]
        quick = ringing and now_s - ringing[0].began_s < RING_S and not self._caller().new
        if ringing and now_s - ringing[-1].began_s >= (QUICK_RING_S if quick else RING_S):
            for second in ringing[1:]:
                hang_up(second.task)
                calls.remove(second)
            self.problem = f"cannot reach {only}: no TLS handshake within {now_s - ringing[0].began_s:.0f} s"
            return calls.append(self._call(only, now_s))
        for _ in range(len(self._turns)):
            address, region_of = self._turns[0], self.nearness.region_of
            self._turns.rotate(-1)
            there = [call.address for call in calls if region_of(call.address) == region_of(address)]
            if len(there) < most and address not in there:
                rivals = (
                    [] if calls or self.nearness.nearest else self.nearness.elsewhere(address, self._turns)
                )
                return calls.extend([self._call(each, now_s) for each in (address, *rivals)])

    def _call(self, address: str, now_s: float) -> _Ringing:
        def note_queued() -> None:
            self._queued_until_s = now_s + QUEUED_S
            self.problem = f"{address} is busy, and this node is in its queue"

        call = Call(self._caller(), note_queued)
        return _Ringing(address, asyncio.create_task(self._open_connection(address, call)), now_s)

    def _ring_alone_s(self) -> float:
        """How long a call has before another starts beside it.

        Queues are normal in a large fleet, and for the first call since a Welcome, because a server's nodes
        all lose it at once.
        """
        alone_s = 2 * self._period_s() if self._in_large_fleet else self._period_s()
        return max(alone_s, SCATTER_S) if self._was_welcomed else alone_s

    def _period_s(self) -> float:
        return self._redial_s * self._random.uniform(*(0.8, 1.2) if self._in_large_fleet else (0.5, 1))

    def _back_off(self) -> float:
        """The first few are short, since the next server probably works."""
        tries, self._tries = self._tries, self._tries + 1
        zone = min(max(1, len(self._turns) // _ZONES), _QUICK_TRIES)
        if tries < (zone if self._in_large_fleet else _QUICK_TRIES):
            return FIRST_BACKOFF_S * (1 << tries) * self._random.uniform(0.5, 1)
        return self._period_s()
