"""Which server to call, and when.

A dead server refuses at once, but a paused or cut-off one says nothing, and so does a live one in a
stampede. So a slow call is never given up for another: a second starts beside it, and the first to connect
is used. There is at most one call to each address. If the call that connected was itself slow, the servers
are busy with handshakes: spare calls are dropped before they cost one, and the next call gets more patience.

A node that has just lost a working connection is one of hundreds, and is on the roster already. Its calls get
longer before a second starts, since that would only lengthen the queues. And its first call may be made
ahead, while the owner is still being given time to answer. After a bare hang-up it scatters that call:
it still has its grant, and a new node that would queue behind it has none.

If the owner alone cannot be reached, the next Hello says so, and the server that hears it relays.
"""

import asyncio
import logging
from collections.abc import Callable, Coroutine, Iterable
from random import Random
from typing import Any, Protocol

STAGGER_S = 0.7
CROWD_STAGGER_S = 3.0
MAX_STAGGER_S = 8.0
SCATTER_S = 1.5
"""A dead server's shards take this long to move anyway."""
FIRST_BACKOFF_S = 0.1
MAX_BACKOFF_S = 0.8
"""This, a stagger and two handshakes must fit in `RECONNECT_GRACE_US`."""
MAX_REDIRECTS = 2
"""Followed at once, between two waits."""

_log = logging.getLogger("switchback")


class BusyError(TimeoutError):
    """The server's machine answered, and the server did not. A relay would only add to its load."""


class Connection(Protocol):
    async def read(self) -> bytes:
        """Some bytes, or none at the end. May raise OSError."""

    def write(self, data: bytes) -> None: ...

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
        self._owner = self._connected = ""
        self._configured = list(addresses)
        random.shuffle(self._configured)
        self._order = list(self._configured)
        self._open_connection = open_connection
        self._random = random
        self._calls: dict[str, asyncio.Task[Connection]] = {}
        self._stagger_s = STAGGER_S
        self._redirect: str | None = None
        self._redirects = 0
        self._backoff_s = 0.0
        self._scatter = False
        self._lost = ""
        """The last server to welcome us, until a call to a server that should be up goes wrong."""

    async def connect(self) -> Connection:
        """Return a new connection, however long that takes."""
        owner, self._redirect = self._redirect, None
        if owner in self._calls:  # Still ringing, perhaps since before the network healed.
            await self._wait(self._stagger_s)
        elif owner and self._redirects < MAX_REDIRECTS:
            self._redirects += 1
        elif self._scatter and not self._calls:
            await asyncio.sleep(self._random.uniform(FIRST_BACKOFF_S / 2, SCATTER_S))
        else:
            owner, self._redirects = None, 0
            await (self._ring() if self._lost and self._calls else self._back_off())
        self._scatter = False
        while not (connection := self._collect()):
            address = next((each for each in (owner, *self._order) if each and each not in self._calls), None)
            if address:
                self._move_to_back(address)
                self._calls[address] = asyncio.create_task(self._call(address))
            if address == owner:
                owner = None
            await self._ring()
            if address and self._calls[address].done() and self._calls[address].exception():
                self._forget(address)
                await self._back_off()
        if self._stagger_s > STAGGER_S:
            self.hang_up()
        return connection

    def call_ahead(self) -> None:
        """Ring the next server, for `connect` to use if this one stays silent."""
        address = next((each for each in self._order if each != self._connected), None)
        if address and not self._calls:
            self._calls[address] = asyncio.create_task(self._call(address))

    async def _ring(self) -> None:
        await self._wait(max(self._stagger_s, CROWD_STAGGER_S if self._lost else 0))
        if not any(call.done() for call in self._calls.values()):
            self._lost = ""

    async def _call(self, address: str) -> Connection:
        loop = asyncio.get_running_loop()
        began_s = loop.time()
        connection = await self._open_connection(address)
        took_s = loop.time() - began_s
        self._stagger_s = min(4 * took_s, MAX_STAGGER_S) if took_s > STAGGER_S / 2 else STAGGER_S
        return connection

    async def _back_off(self) -> None:
        await self._wait(self._backoff_s)
        self._backoff_s = min(max(2 * self._backoff_s, FIRST_BACKOFF_S), MAX_BACKOFF_S)

    async def _wait(self, longest_s: float) -> None:
        """Wait for a jittered time, or until a call ends."""
        wait_s = longest_s * self._random.uniform(0.5, 1)
        if self._calls:
            await asyncio.wait(self._calls.values(), timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
        else:
            await asyncio.sleep(wait_s)

    def _collect(self) -> Connection | None:
        for address, call in list(self._calls.items()):
            if call.done():
                self._forget(address)
                if not call.exception():
                    self._connected = address
                    return call.result()
        return None

    def _forget(self, address: str) -> None:
        if error := self._calls.pop(address).exception():
            self.problem = f"cannot reach {address}: {error!r}"
            _log.debug("%s", self.problem)
            if not isinstance(error, BusyError):
                self._stagger_s = STAGGER_S
            if address != self._lost:
                self._lost = ""
            if address != self._owner or isinstance(error, BusyError):
                self._owner = ""
            self.unreachable = self._owner

    def fell_silent(self) -> None:
        self._owner = self.unreachable = self._connected
        self.turn_away()

    def turn_away(self) -> None:
        """After a mere hang-up the same server is called first, which saves a Redirect. Not this time."""
        self._scatter = False
        self._move_to_back(self._connected)

    def _move_to_back(self, address: str) -> None:
        self._order.sort(key=address.__eq__)

    def redirected(self, address: str) -> None:
        self._owner = self._redirect = address
        if address == self._lost:
            self._lost = ""
        self.turn_away()

    def welcomed(self, servers: Iterable[str]) -> None:
        """The servers come in the order in which they would take over."""
        self._order = list(dict.fromkeys([*servers, *self._configured]))
        self._order.sort(key=self._connected.__ne__)
        self._owner = self._lost = self._connected
        self.problem = self.unreachable = ""
        self._redirects, self._scatter = 0, True
        self._backoff_s, self._stagger_s = FIRST_BACKOFF_S, STAGGER_S
        self.hang_up()

    def hang_up(self) -> None:
        """End the calls that were not used."""
        for call in self._calls.values():
            if not call.cancel() and not call.cancelled() and not call.exception():
                call.result().abort()
        self._calls.clear()
