"""Which server to call, and when.

A dead server refuses at once, but a paused or cut-off one says nothing, and so does a live one in a
stampede. So a slow call is never given up for another: a second starts beside it, and the first to connect
is used. The others are hung up at once, before they cost a handshake. There is at most one call to each
address.

If the owner alone cannot be reached, the next Hello says so, and the server that hears it relays.
"""

import asyncio
import logging
from collections.abc import Callable, Coroutine, Iterable
from random import Random
from typing import Any, Protocol

from switchback.clock import SECOND_US
from switchback.timing import NEWBORN_WAIT_US

FIRST_BACKOFF_S = 0.1
MAX_BACKOFF_S = 0.7
"""Also how long a call has before another starts beside it."""
HOME_RINGS_S = 1.3, 8.0
"""After an outage of all, a call to the last owner that has rung for the first has reached its machine. No
other is called until the second, since that one would only redirect us."""
HOME_TURNS = 3
"""In an outage of all, one call in so many goes to another than the last owner."""
MOST_CALLS = 3
"""At once. A call that waits in a busy server's queue still takes a place there."""
CROWD_S = 3.0
"""How long a call has after a Redirect. Hundreds are calling that server, and would all call twice."""

# After a heal, a node may wait, call a server that is still silent, and shake hands twice.
assert 2 * MAX_BACKOFF_S * SECOND_US < NEWBORN_WAIT_US / 2

_log = logging.getLogger("switchback")


class BusyError(TimeoutError):
    """The server's machine answered, and the server did not. A relay would only add to its load."""


class Connection(Protocol):
    async def read(self) -> bytes:
        """Some bytes, or none at the end. May raise OSError."""

    def write(self, data: bytes) -> None: ...

    def has_unread(self) -> bool:
        """Whether something has arrived that `read` has not returned yet."""

    def has_undelivered(self) -> bool:
        """Whether the other machine has yet to confirm some of what was written."""

    def abort(self) -> None:
        """End the connection now, and with it a pending `read`."""


Opener = Callable[[str], Coroutine[Any, Any, Connection]]
"""Connects to `host:port`, or raises in a bounded time."""


class Dialer:
    def __init__(self, addresses: Iterable[str], open_connection: Opener, random: Random) -> None:
        self.problem = ""
        """Why the node is not connected, for its user."""
        self.unreachable = ""
        """The owner's address, if it has just failed us and no other has."""
        self._configured = list(addresses)
        random.shuffle(self._configured)
        self._order = list(self._configured)
        self._open_connection = open_connection
        self._random = random
        self._calls: dict[str, asyncio.Task[Connection]] = {}
        self._owner = self._connected = self._home = ""
        self._outage_calls = 0
        self.redial_s = 0.0
        """Between rounds of calls in an outage of all."""
        self._outage, self._home_called_s = False, 0.0
        self._pause_s, self._backoff_s, self._patience_s = 0.0, FIRST_BACKOFF_S, MAX_BACKOFF_S
        self._redirected = self._balanced = False

    async def connect(self) -> Connection:
        """Return a new connection, however long that takes."""
        now_s = asyncio.get_running_loop().time
        next_call_s = now_s() + self._pause_s
        while True:
            for address in [address for address, call in self._calls.items() if call.done()]:
                if not (error := (call := self._calls.pop(address)).exception()):
                    self._connected, self._pause_s = address, self._back_off()
                    self.hang_up(keep=self._owner or self._home)
                    return call.result()
                self._failed(address, error)
                if not self._outage:
                    next_call_s = min(next_call_s, now_s() + self._back_off())
            if now_s() >= next_call_s:
                self._call_next()
                next_call_s = now_s() + max(
                    self._patience_s, self.redial_s * self._outage
                ) * self._random.uniform(0.5, 1)
            timer = asyncio.create_task(asyncio.sleep(next_call_s - now_s()))
            try:
                await asyncio.wait([timer, *self._calls.values()], return_when=asyncio.FIRST_COMPLETED)
            finally:
                next_call_s = next_call_s if timer.cancel() else 0

    def _call_next(self) -> None:
        if self._calls:
            self._patience_s = MAX_BACKOFF_S
        now_s = asyncio.get_running_loop().time()
        if self._outage:
            self._outage_calls += 1
            if self._home in self._calls:
                if now_s - self._home_called_s > HOME_RINGS_S[0]:
                    self.hang_up(keep=self._home)
                if now_s - self._home_called_s < HOME_RINGS_S[1]:
                    return
            elif self._outage_calls % HOME_TURNS or self._calls:
                self._order.sort(key=self._home.__ne__)
        address = next((each for each in self._order if each not in self._calls), None)
        if address and (len(self._calls) < MOST_CALLS or address == self._home):
            self._order.sort(key=address.__eq__)
            if address == self._home:
                self._home_called_s = now_s
            self._calls[address] = asyncio.create_task(self._open_connection(address))

    def _back_off(self) -> float:
        wait_s, self._backoff_s = self._backoff_s, min(2 * self._backoff_s, MAX_BACKOFF_S)
        return wait_s * self._random.uniform(0.5, 1)

    def _failed(self, address: str, error: BaseException) -> None:
        self.problem = f"cannot reach {address}: {error!r}"
        _log.debug("%s", self.problem)
        if self._home and address != self._home and not (self._outage or isinstance(error, BusyError)):
            self._outage = True
            self._order.sort(key=self._home.__ne__)
        if address != self._owner or isinstance(error, BusyError):
            self._owner, self._patience_s = "", MAX_BACKOFF_S
        self.unreachable, self._redirected = self._owner, False

    def fell_silent(self) -> None:
        self._owner = self.unreachable = self._connected
        self.turn_away()

    def refused(self) -> None:
        """A relay that failed is not asked for again, until the owner itself has failed us anew."""
        self.unreachable = ""
        self.turn_away()

    def turn_away(self) -> None:
        """After a mere hang-up the same server is called first, which saves a Redirect. Not this time."""
        self._order.sort(key=self._connected.__eq__)
        if self._balanced:  # A load balancer has other servers behind the same address.
            self._order.sort(key=lambda address: address not in self._configured)
        self._pause_s = min(self._pause_s, self._backoff_s)

    def redirected(self, address: str) -> None:
        """It is followed at once, unless the last was too. A call that is still ringing keeps its place."""
        self._balanced, self._outage = False, False
        self.turn_away()
        self._order = list(dict.fromkeys([address, *self._order]))
        self._patience_s = MAX_BACKOFF_S if address == self.unreachable else CROWD_S
        if address in self._calls:
            self._pause_s = self._patience_s * self._random.uniform(0.5, 1)
        elif not self._redirected:
            self._pause_s = 0
        self._owner, self._redirected = address, True

    def welcomed(self, servers: Iterable[str]) -> None:
        """The servers come in the order in which they would take over.

        Should this one hang up, its nodes scatter their calls: they have grants, and a new node has none.
        """
        others = list(servers)
        hosts = {address.rpartition(":")[0] for address in others}
        self._balanced = bool(others) and self._connected.rpartition(":")[0] not in hosts
        others = [*self._configured, *others] if self._balanced else [*others, *self._configured]
        self._order = list(dict.fromkeys([self._connected, *others]))
        self._owner = self._home = self._connected
        self._redirected = self._outage = False
        self.problem = self.unreachable = ""
        self._pause_s = self._random.uniform(FIRST_BACKOFF_S, CROWD_S) / 2
        self._backoff_s, self._patience_s = FIRST_BACKOFF_S, CROWD_S
        self.hang_up()

    def hang_up(self, keep: str = "") -> None:
        """End the calls that were not used."""
        for call in [self._calls.pop(address) for address in list(self._calls) if address != keep]:
            if not call.cancel() and not call.cancelled() and not call.exception():
                call.result().abort()
