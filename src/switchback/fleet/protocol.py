"""Between app nodes and a cache node: batches of keys, answered in order, with many in flight.

    request   u32 count, then count 64-bit keys
    reply     u32 count, u16 and u16 token lengths, two f32 of `Queueing`, three of `Conditions`, the tokens,
              a byte for each hit

All are little-endian. The tokens are the cache node's stamps from before and after it served the batch.
"""

import asyncio
import ssl
import struct
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from switchback.errors import FormatError
from switchback.fleet.latency import Conditions, Queueing

MAX_KEYS = 16_384
"""In one batch."""
MAX_KEYS_IN_FLIGHT = 8 * MAX_KEYS
REPLY_TIMEOUT_S = 10.0
CONNECT_TIMEOUT_S = 30.0
"""Hundreds of clients may shake hands at once. If they gave up sooner, all would only start again."""
RECONNECT_S = 0.25

_REQUEST = struct.Struct("<I")
_REPLY = struct.Struct("<IHH5f")


class Reply(NamedTuple):
    hits: bytes
    tokens: tuple[bytes, bytes]
    queueing: Queueing
    conditions: Conditions = Conditions()

    def encode(self) -> bytes:
        header = _REPLY.pack(len(self.hits), *map(len, self.tokens), *self.queueing, *self.conditions)
        return b"".join((header, *self.tokens, self.hits))


async def read_request(reader: asyncio.StreamReader) -> list[int]:
    (count,) = _REQUEST.unpack(await reader.readexactly(_REQUEST.size))
    if count > MAX_KEYS:
        raise FormatError(f"a batch of {count} keys is over the limit of {MAX_KEYS}")
    keys: list[int] = np.frombuffer(await reader.readexactly(8 * count), "<i8").tolist()
    return keys


class _Sent(NamedTuple):
    count_keys: int
    at_s: float
    finish: Callable[[Reply | None], None]


class Link:
    """A connection to a cache node, shared by a lane's app nodes as a host's cache proxy would share it."""

    def __init__(self, address: tuple[str, int], tls: ssl.SSLContext | None = None) -> None:
        self.address = address
        self._tls = tls
        self.keys_in_flight = 0
        self._loop = asyncio.get_running_loop()
        self._in_flight: deque[_Sent] = deque()
        self._writer: asyncio.StreamWriter | None = None

    @property
    def connected(self) -> bool:
        return self._writer is not None

    @property
    def full(self) -> bool:
        return self.keys_in_flight >= MAX_KEYS_IN_FLIGHT

    def send(self, keys: NDArray[np.int64], finish: Callable[[Reply | None], None]) -> None:
        """`finish` is called once: with the reply, or with None if the cache node did not give one."""
        self.keys_in_flight += len(keys)
        self._in_flight.append(_Sent(len(keys), self._loop.time(), finish))
        if self._writer is None:
            self._finish(None)
        elif not self._writer.is_closing():
            self._writer.write(_REQUEST.pack(len(keys)) + keys.astype("<i8", copy=False).tobytes())

    def expire(self) -> None:
        """Give up on a cache node that has stopped answering. Call this now and then."""
        if self._writer and self._in_flight and self._loop.time() - self._in_flight[0].at_s > REPLY_TIMEOUT_S:
            self._writer.transport.abort()

    async def run(self) -> None:
        """Stay connected until cancelled."""
        while True:
            try:
                async with asyncio.timeout(CONNECT_TIMEOUT_S):
                    reader, self._writer = await asyncio.open_connection(*self.address, ssl=self._tls)
                while True:
                    self._finish(await self._read_reply(reader))
            except (OSError, EOFError, FormatError):
                pass
            finally:
                if self._writer is not None:
                    self._writer.close()
                    self._writer = None
                while self._in_flight:
                    self._finish(None)
            await asyncio.sleep(RECONNECT_S)

    async def _read_reply(self, reader: asyncio.StreamReader) -> Reply:
        header = await reader.readexactly(_REPLY.size)
        count, before, after, wait_ms, refused, *conditions = _REPLY.unpack(header)
        if not self._in_flight or count != self._in_flight[0].count_keys:
            raise FormatError("a reply does not match its request")
        body = await reader.readexactly(before + after + count)
        tokens = body[:before], body[before : before + after]
        return Reply(body[before + after :], tokens, Queueing(wait_ms, refused), Conditions(*conditions))

    def _finish(self, reply: Reply | None) -> None:
        sent = self._in_flight.popleft()
        self.keys_in_flight -= sent.count_keys
        sent.finish(reply)
