"""Carries the connections of nodes that cannot reach their shard's owner, though this server can.

The owner is healthy, so nobody takes its shards, and other nodes may well reach it. Moving the shard could
only trade one set of stranded nodes for another. A relay holds no state: the owner sees an ordinary
connection, and alone answers it. Each relay ends after a while, so that its node tries the direct way again.

If this server cannot reach the owner either, the owner has probably died. The node then waits here until the
shard has another, which spares it a backoff and spares the survivors a storm of handshakes.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from random import Random
from typing import Protocol

import msgspec

from switchback.clock import SECOND_US
from switchback.node.link import dialer
from switchback.server.ingest.connection import Connection
from switchback.wire.frames import encode_frame
from switchback.wire.messages import Hello, NodeMessage


class Upstream(dialer.Connection, Protocol):
    async def drain(self) -> None:
        """Wait until the kernel has taken all that was written."""


Opener = Callable[[str], Awaitable[Upstream]]
"""Connects to another server's port for nodes."""

LASTS_S = (60, 120)
WAIT_S = 3.5
"""For the owner, or for its successor. A node gives up after 4 s."""
_REDIAL_S = 1.0
_HELD_BYTES = 256 << 10
"""Past this, nothing more is read from the node until the owner has taken it."""


class Relay:
    def __init__(
        self, connection: Connection, address: str, open_connection: Opener, doubted: Callable[[], bool]
    ) -> None:
        """While `doubted`, the owner is not called: a thousand calls would only slow its successor."""
        self.address = address
        self._doubted = doubted
        self._connection = connection
        self._held = bytearray()
        self._holding = asyncio.Event()
        self._reached = self._answered = False
        self._task = asyncio.create_task(self._run(open_connection))

    def forward(self, message: NodeMessage) -> None:
        self._held += encode_frame(message)
        self._holding.set()
        if len(self._held) > _HELD_BYTES:
            self._connection.read_on(False)

    def cancel(self) -> None:
        self._task.cancel()

    def unsent(self) -> bytes | None:
        """All that the node has said since Hello, or None once the owner has been told anything."""
        return None if self._reached else bytes(self._held)

    def end(self) -> None:
        """A refusal must not land in the middle of one of the owner's frames."""
        if self._answered:
            self._connection.hang_up()
        else:
            self._connection.refuse("unavailable", "this server cannot reach the shard's owner either")

    async def _run(self, open_connection: Opener) -> None:
        hello = self._connection.hello
        with contextlib.suppress(OSError):
            async with asyncio.timeout(Random(hello.stream).uniform(*LASTS_S)):
                await self._carry(hello, open_connection)
        self.end()

    async def _carry(self, hello: Hello, open_connection: Opener) -> None:
        loop = asyncio.get_running_loop()
        began_s = loop.time()
        async with asyncio.timeout(WAIT_S):
            owner = await self._dial(open_connection)
        self._reached = True
        age_us = hello.age_us + round((loop.time() - began_s) * SECOND_US)
        owner.write(encode_frame(msgspec.structs.replace(hello, age_us=age_us, unreachable="")))
        uploading = asyncio.create_task(self._upload(owner))
        try:
            while data := await owner.read():
                self._answered = True
                self._connection.write(data)
        finally:
            uploading.cancel()
            owner.abort()

    async def _dial(self, open_connection: Opener) -> Upstream:
        while True:
            if not self._doubted():
                with contextlib.suppress(OSError):
                    return await open_connection(self.address)
            await asyncio.sleep(_REDIAL_S)

    async def _upload(self, owner: Upstream) -> None:
        while await self._holding.wait():
            self._holding.clear()
            owner.write(bytes(self._held))
            self._held.clear()
            await owner.drain()
            self._connection.read_on(True)
